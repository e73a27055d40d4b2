//! The log: where writes are saved and put in order.

pub mod caretaker;
mod client;
mod placement;
pub mod sequencer;
pub mod store;

pub use client::{LogClient, LogError, Submission};
