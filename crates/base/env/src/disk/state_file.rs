//! Small files that hold one value: versioned, checksummed and replaced atomically.
//!
//! The layout is the magic `TMSF`, a version, the value in postcard, and a CRC-32 of all that. It is the same
//! in every version, so the checksum is tested first and damage is never mistaken for a newer format.

use std::io;

use serde::{Serialize, de::DeserializeOwned};

use super::Disk;

const MAGIC: &[u8; 4] = b"TMSF";

#[derive(Debug, thiserror::Error)]
pub enum StateFileError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{path} is damaged")]
    Damaged { path: String },
    /// The file is sound. It must not be removed.
    #[error(
        "{path} has format {found}, and this Tidemark reads only up to {supported}; run a newer Tidemark"
    )]
    Newer { path: String, found: u32, supported: u32 },
}

/// Durably replaces the file at `path`.
pub fn save<T: Serialize>(disk: &dyn Disk, path: &str, version: u32, value: &T) -> io::Result<()> {
    disk.replace(path, &encode(version, value))
}

/// The saved value, or `None` if there is no such file.
pub fn load<T: DeserializeOwned>(
    disk: &dyn Disk,
    path: &str,
    version: u32,
) -> Result<Option<T>, StateFileError> {
    match disk.read(path) {
        Ok(bytes) => decode(path, version, &bytes).map(Some),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// The bytes that [`save`] writes.
pub fn encode<T: Serialize>(version: u32, value: &T) -> Vec<u8> {
    let header = [*MAGIC, version.to_le_bytes()].concat();
    let mut bytes = postcard::to_extend(value, header).expect("stored values can be encoded");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Reads what [`encode`] made. `path` only names the file in errors.
pub fn decode<T: DeserializeOwned>(path: &str, supported: u32, bytes: &[u8]) -> Result<T, StateFileError> {
    let damaged = || StateFileError::Damaged { path: path.into() };
    let (found, value) = checked_parts(bytes).ok_or_else(damaged)?;
    if found > supported {
        return Err(StateFileError::Newer { path: path.into(), found, supported });
    }
    postcard::from_bytes(value).map_err(|_| damaged())
}

fn checked_parts(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (covered, checksum) = bytes.split_last_chunk()?;
    let (version, value) = covered.strip_prefix(MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(covered) == u32::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), value))
}
