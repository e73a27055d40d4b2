//! The real code under faults, on simulated machines and paused time.

mod barrier;
mod clones;
#[path = "../../../../tools/sim/src/entropy.rs"]
mod entropy;
mod farewells;
mod harness;
mod membership;
mod random_faults;
mod recovery;
mod service;
