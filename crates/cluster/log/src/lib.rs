//! The log: where writes are saved and put in order.
//!
//! A [`LogClient`] stores a batch on some log nodes, and then has the index's sequencer order it into a commit.
//! Only that small order goes through Raft. Readers follow the commit records, and fetch their slots of the
//! batches. [`LogNode`] is the other end. `docs/internals/log.md` has the protocol and the file formats.

mod archive;
mod caretaker;
mod client;
mod erasure;
mod for_leader;
mod force;
mod health;
mod node;
mod parking;
mod placement;
mod readiness;
mod sequencer;
mod store;
mod upgrade;

pub use client::{LastCommit, LogClient, LogError, Submission};
pub use for_leader::ForLeader;
pub use force::force_recovery;
pub use node::{LogNode, StartError};
pub use placement::copies_needed;
pub use store::OpenError;
pub use upgrade::{Remaining, Upgrader};
