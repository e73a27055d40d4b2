//! The format number in front of every stored command and snapshot.
//!
//! Postcard has no field tags, so bytes can only be read as the very types that wrote them. The number says which
//! those were. Format 1 has no number.

use serde::{Serialize, de::DeserializeOwned};

use crate::{StateMachine, raft::Encoded, storage::FORMAT_VERSION};

/// Nothing in format 1 begins like this: it is a zero in two bytes, and postcard always writes the shortest form.
const MARK: [u8; 2] = [0x80, 0x00];

/// Why a stored command or snapshot cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("it is in format {0}, which this version of Tidemark cannot read; run the version that wrote it")]
    Unknown(u8),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

pub(crate) fn encode<M: StateMachine>(value: &impl Serialize) -> Encoded {
    const { assert!(M::FORMAT as u32 <= FORMAT_VERSION, "raise the version of the files too") };
    let header = vec![MARK[0], MARK[1], M::FORMAT];
    Encoded(postcard::to_extend(value, header).expect("state machines' values can be encoded").into())
}

pub(crate) fn decode<M: StateMachine, T: DeserializeOwned>(
    bytes: &[u8],
    read_older: fn(u8, &[u8]) -> Result<T, FormatError>,
) -> Result<T, FormatError> {
    match bytes.strip_prefix(&MARK).and_then(<[u8]>::split_first) {
        Some((&format, body)) if format == M::FORMAT => Ok(postcard::from_bytes(body)?),
        Some((&format, body)) => read_older(format, body),
        None => read_older(1, bytes),
    }
}
