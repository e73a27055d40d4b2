//! How much memory is left for caching files.

use std::fs;

use rustix::process::{Resource, getrlimit};

/// Where a container sees its own limit, under each version of control groups.
const LIMITS: [&str; 2] = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];

/// With one part in this many of the room left over, programs can grow for some seconds before a mapped page must go.
const LEFT_OVER_ONE_IN: u64 = 32;

/// One line of `/proc/meminfo`.
fn machine_bytes(name: &str) -> Option<u64> {
    let figures = fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes = figures.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

fn container_bytes() -> Option<u64> {
    LIMITS.iter().find_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok())
}

/// The least of the machine's memory, a container's limit and the process's own.
pub fn most_memory_bytes() -> Option<u64> {
    let own = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    [machine_bytes("MemTotal:"), container_bytes()].into_iter().chain(own).flatten().min()
}

/// The part of the room that the mapped files of all programs can do without.
pub(super) fn unneeded_bytes() -> u64 {
    let room = bytes().unwrap_or(0);
    (room - room / LEFT_OVER_ONE_IN).saturating_sub(machine_bytes("Mapped:").unwrap_or(0))
}

/// What is cached now counts as room, unless it is locked. Nothing, where the system does not say.
pub(super) fn bytes() -> Option<u64> {
    let available = machine_bytes("MemAvailable:")?;
    let left = |limit: u64| limit.saturating_sub(crate::usage::process_usage().anonymous_bytes);
    Some(container_bytes().map_or(available, |limit| left(limit).min(available)))
}
