//! Real log nodes and clients on a simulated network and disks, under paused time.

mod archive;
#[path = "../../../../tools/sim/src/entropy.rs"]
mod entropy;
mod faults;
mod harness;
mod readiness;
mod reserve;
mod rules;
mod storage;
mod writes;
