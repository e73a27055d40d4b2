//! `tidemark bench`: drives a cluster with a generated workload, and checks its answers against brute force.
//!
//! It knows the cluster only through the public API. A run has three steps:
//!
//! 1. `drive` follows a `plan` and keeps a `record` of what was sent and received, on one machine or many.
//! 2. `verify` works out from the records what each commit held, and judges the sampled answers.
//! 3. `report` merges the records into figures, and says whether the run counts.

mod commands;
mod contention;
mod drive;
mod kinds;
mod latency;
mod ledger;
mod options;
mod plan;
mod record;
mod report;
mod requests;
mod verify;

pub use commands::{Args, run};
