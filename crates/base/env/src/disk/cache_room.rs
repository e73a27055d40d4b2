//! How much memory is left for caching files.

use std::fs;

/// Where a container sees its own limit, under each version of control groups.
const LIMITS: [&str; 2] = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];

/// What is cached now counts as room, unless it is locked. Nothing, where the system does not say.
pub(super) fn bytes() -> Option<u64> {
    let machine = fs::read_to_string("/proc/meminfo").ok()?;
    let available = machine.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"));
    let available = available?.trim().parse::<u64>().ok()? << 10;
    let limit = LIMITS.iter().find_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok());
    let left = |limit: u64| limit.saturating_sub(crate::usage::process_usage().anonymous_bytes);
    Some(limit.map_or(available, |limit| left(limit).min(available)))
}
