//! What this process has used of the machine. No answer may depend on it.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu: Duration,
    /// Zero where the system has no `/proc`.
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that no file backs, and so can't be paged out.
    pub anonymous_bytes: u64,
}

pub(crate) fn thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

/// Gives the sizes that the kernel lists for this process, by name.
fn sizes() -> impl Fn(&str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    move |name| {
        let kibibytes =
            status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")?.trim().parse().ok());
        kibibytes.map_or(0, |count: u64| count << 10)
    }
}

pub(crate) fn unpageable_bytes() -> u64 {
    ["RssAnon:", "VmLck:"].map(sizes()).iter().sum()
}

pub(crate) fn process_usage() -> ProcessUsage {
    let bytes = sizes();
    ProcessUsage {
        cpu: read_clock(ClockId::ProcessCPUTime),
        resident_bytes: bytes("VmRSS:"),
        anonymous_bytes: bytes("RssAnon:"),
    }
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
