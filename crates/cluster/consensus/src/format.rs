//! The format number in front of every stored command and snapshot.
//!
//! Postcard has no field tags, so bytes can only be read as the very types that wrote them. The number says which
//! those were. Format 1 has no number.

use serde::{Serialize, de::DeserializeOwned};
use tidemark_core::Level;

use crate::{StateMachine, raft::Encoded};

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

pub(crate) fn encode<M: StateMachine>(level: Level, value: &impl Serialize) -> Encoded {
    let format = M::FORMAT(level.formats());
    assert!(format <= level.formats().raft, "raise the version of the files too");
    let encoded = level.apply(|| postcard::to_extend(value, vec![MARK[0], MARK[1], format]));
    Encoded(encoded.expect("state machines' values can be encoded").into())
}

pub(crate) fn decode<M: StateMachine, T: DeserializeOwned>(
    bytes: &[u8],
    read_older: fn(u8, &[u8]) -> Result<T, FormatError>,
) -> Result<T, FormatError> {
    let read_older = |format, bytes| Level::L7.apply(|| read_older(format, bytes));
    let Some((&format, body)) = bytes.strip_prefix(&MARK).and_then(<[u8]>::split_first) else {
        return read_older(1, bytes);
    };
    match Level::of_format(M::FORMAT, format.into()) {
        Some(level) => Ok(level.apply(|| postcard::from_bytes(body))?),
        None => read_older(format, body),
    }
}
