//! The messages that nodes send each other, encoded with postcard.
//!
//! Postcard has no field tags, so a released message never changes shape: a change takes a new level, and
//! then a [`Since`](tidemark_core::Since) field, or a variant or method that is sent only from that level on.

pub mod batch;
mod call;
pub mod erasure;
pub mod fence;
pub mod log;
pub mod map;
pub mod parking;
pub mod receipts;
pub mod recovery;
pub mod replica;
#[cfg(test)]
mod samples;
pub mod seals;
pub mod shard;
pub mod shedding;
pub mod splits;
pub mod upgrade;

pub use call::{Call, Link, PROTOCOL_VERSION, Refusal};
pub use tidemark_core::Address;
