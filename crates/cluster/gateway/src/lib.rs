//! The gateway: the HTTP API, pinning, the stages of a search and the write path.
//!
//! [`Gateway`] has one typed method for each route, and takes all that it needs from an `Env`, so it also
//! runs in a simulation. [`http`] puts it on a socket. A gateway keeps nothing on disk.

mod audit;
mod cluster;
mod error;
mod gateway;
mod holds;
pub mod http;
pub mod keys;
mod listing;
mod metrics;
mod numbering;
mod read;
mod receipts;
mod seals;
mod search;
mod shards;
mod staleness;
mod status;
mod view;
mod waivers;
mod write;

pub use gateway::Gateway;
pub use search::encode::QueryEncoder;
