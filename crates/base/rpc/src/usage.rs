//! The one call that every role answers alike.

use tidemark_env::Env;
use tidemark_wire::shard::Usage;

/// This process's totals, with no breakdown by kind of work.
pub fn process_usage(env: &Env) -> Usage {
    let process = env.process_usage();
    Usage {
        work_micros: Vec::new(),
        cpu_micros: process.cpu.as_micros() as u64,
        resident_bytes: process.resident_bytes,
        anonymous_bytes: process.anonymous_bytes,
    }
}
