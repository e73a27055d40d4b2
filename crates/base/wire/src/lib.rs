//! The messages that nodes send each other, encoded with postcard.
//!
//! Postcard has no field tags, so a released message never changes shape: a change takes a new method
//! number, or a new [`PROTOCOL_VERSION`], which nodes compare when they connect. The one exception is a field
//! [`appended`] to the very end.

pub mod batch;
mod call;
pub mod log;
pub mod map;
pub mod replica;
pub mod shard;

pub use call::{Call, Link, PROTOCOL_VERSION, Refusal};
pub use tidemark_core::Address;

/// Reads a field that was added at the very end of a message or file. An older reader stops before it, and what
/// an older writer made gives the default.
pub fn appended<'de, D: serde::Deserializer<'de>, T: serde::Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}
