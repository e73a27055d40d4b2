//! What this process has used of the machine. No answer may depend on it.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    pub cpu: Duration,
    /// Zero where the system has no `/proc`.
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that can't be paged out: what no file backs, and what is locked.
    pub anonymous_bytes: u64,
}

pub(crate) fn thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

pub(crate) fn process_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

pub(crate) fn process_usage() -> ProcessUsage {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes = |name| {
        status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")?.trim().parse().ok())
    };
    let bytes = |name| kibibytes(name).map_or(0, |count: u64| count << 10);
    ProcessUsage {
        cpu: process_cpu_time(),
        resident_bytes: bytes("VmRSS:"),
        anonymous_bytes: bytes("RssAnon:") + bytes("VmLck:"),
    }
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
