//! Raft groups that survive empty and old disks, and the seal barrier.
