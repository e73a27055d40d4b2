//! The real code under faults, on simulated machines and paused time.

mod barrier;
mod harness;
mod membership;
mod recovery;
mod service;
