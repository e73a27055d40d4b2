//! The token index: each document's token vectors, kept together, and late-interaction scoring.

mod document;
mod max_sim;
mod segment;

pub use document::encode_tokens;
pub use max_sim::MaxSim;
pub use segment::TokenSegment;
