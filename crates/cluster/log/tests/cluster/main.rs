//! Real log nodes and clients on a simulated network and disks, under paused time.

mod archive;
mod faults;
mod harness;
mod readiness;
mod reserve;
mod rules;
mod storage;
mod writes;
