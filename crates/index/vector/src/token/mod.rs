//! The token index: each document's token vectors, kept together, and late-interaction scoring.

mod document;
mod max_sim;
mod packed;
mod scales;
mod segment;

pub(crate) use document::Document;
pub use document::{encode_byte_tokens, encode_tokens, encode_tokens_in, is_same_tokens, reduce_tokens};
pub use max_sim::MaxSim;
pub use segment::TokenSegment;
