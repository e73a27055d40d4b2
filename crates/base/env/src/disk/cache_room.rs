//! How much memory is left for caching files.

use std::{fs, path::Path};

use rustix::process::{Resource, getrlimit};

use super::control_groups::{self, Limit};

/// With one part in this many of the room left over, programs can grow for some seconds before a mapped page must go.
const LEFT_OVER_ONE_IN: u64 = 32;

/// One line of `/proc/meminfo`.
fn machine_bytes(name: &str) -> Option<u64> {
    let figures = fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes = figures.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
    Some(kibibytes.trim().parse::<u64>().ok()? << 10)
}

fn limits() -> impl Iterator<Item = Limit> {
    control_groups::limits(Path::new("/")).into_iter()
}

/// The least of the machine's memory, its control groups' limits and the process's own.
pub fn most_memory_bytes() -> Option<u64> {
    let own = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    own.into_iter().chain([machine_bytes("MemTotal:")]).flatten().chain(limits().map(|it| it.bytes)).min()
}

/// The part of the room that the mapped files of all programs can do without.
pub(super) fn unneeded_bytes() -> u64 {
    let room = bytes().unwrap_or(0);
    (room - room / LEFT_OVER_ONE_IN).saturating_sub(machine_bytes("Mapped:").unwrap_or(0))
}

/// What is cached now counts as room, unless it is locked. Nothing, where the system does not say.
pub(super) fn bytes() -> Option<u64> {
    let available = machine_bytes("MemAvailable:")?;
    let own = || crate::usage::process_usage().anonymous_bytes;
    let left = |limit: Limit| limit.bytes.saturating_sub(limit.taken_bytes().unwrap_or_else(own));
    Some(limits().map(left).fold(available, u64::min))
}
