//! How much memory is left for caching files.

use std::fs;

/// Where a container sees its own limit and its use, under each version of control groups.
const CONTAINERS: [[&str; 2]; 2] = [
    ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory.current"],
    ["/sys/fs/cgroup/memory/memory.limit_in_bytes", "/sys/fs/cgroup/memory/memory.usage_in_bytes"],
];

/// With one part in this many unused, programs can grow for some seconds before the kernel evicts anything.
const UNUSED_ONE_IN: u64 = 32;

fn number_in(path: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// One line of `/proc/meminfo`.
fn machine_bytes(figures: &str, name: &str) -> Option<u64> {
    let kibibytes = figures.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

/// What is cached now counts as room, unless it is locked. Nothing, where the system does not say.
pub(super) fn bytes() -> Option<u64> {
    let available = machine_bytes(&fs::read_to_string("/proc/meminfo").ok()?, "MemAvailable:")?;
    let limit = CONTAINERS.iter().find_map(|[limit, _]| number_in(limit));
    let left = |limit: u64| limit.saturating_sub(crate::usage::process_usage().anonymous_bytes);
    Some(limit.map_or(available, |limit| left(limit).min(available)))
}

/// How much would have to leave the cache, for the machine or the container to be well clear of evicting.
pub(super) fn excess_bytes() -> u64 {
    let figures = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let machine = machine_bytes(&figures, "MemTotal:").zip(machine_bytes(&figures, "MemFree:"));
    let container = CONTAINERS.iter().find_map(|[limit, used]| {
        let limit = number_in(limit)?;
        Some((limit, limit.saturating_sub(number_in(used)?)))
    });
    let excess = |(total, unused): (u64, u64)| (total / UNUSED_ONE_IN).saturating_sub(unused);
    machine.into_iter().chain(container).map(excess).max().unwrap_or(0)
}
