//! A whole cluster in one thread, on simulated time, disks and network.
//!
//! The nodes are the real ones. A [`Cluster`] starts and stops them, [`faults`] harms them, and the clients
//! and oracle of `tidemark check` judge their answers. [`simulate`] draws all of that from one seed.

mod callers;
mod client;
mod cluster;
mod erasures;
mod faults;
pub mod filings;
pub mod growth;
mod holdings;
mod ledger;
mod panics;
mod recovery;
mod rules;
mod run;
mod secrets;
mod shape;
mod splits;
mod stories;
pub mod trace;
mod upgrades;

pub use client::Client;
pub use cluster::{Cluster, within};
pub use panics::leave_panics_to_caller;
pub use run::{Load, Outcome, block_on, simulate};
pub use secrets::Secret;
pub use shape::{DIMENSIONS, Shape};
