//! Small files that hold one value: versioned, checksummed and replaced atomically.
//!
//! The layout is the magic `TMSF`, a version, the value in postcard, and a CRC-32 of all that. It is the same
//! in every version, so the checksum is tested first and damage is never mistaken for a newer format.

use std::io;

use serde::{Serialize, de::DeserializeOwned};
use tidemark_core::{Formats, Level};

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

/// Which number a kind of file has.
#[derive(Clone, Copy)]
pub enum Version {
    /// It has not changed since level 7.
    Fixed(u32),
    /// It is written at the level in force, and read at the level that its number stands for.
    ByLevel(fn(Formats) -> u8),
}

impl From<u32> for Version {
    fn from(number: u32) -> Self {
        Self::Fixed(number)
    }
}

impl Version {
    /// The highest that this program reads.
    pub fn readable(self) -> u32 {
        self.at(Level::LAST)
    }

    fn at(self, level: Level) -> u32 {
        match self {
            Self::Fixed(number) => number,
            Self::ByLevel(format) => format(level.formats()).into(),
        }
    }

    fn level_of(self, number: u32) -> Level {
        let Self::ByLevel(format) = self else { return Level::L7 };
        Level::of_format(format, number).unwrap_or(Level::L7)
    }
}

/// Durably replaces the file at `path`.
pub fn save<T: Serialize>(
    disk: &dyn Disk,
    path: &str,
    version: impl Into<Version>,
    value: &T,
) -> io::Result<()> {
    disk.replace(path, &encode(version, value))
}

/// The saved value, or `None` if there is no such file.
pub fn load<T: DeserializeOwned>(
    disk: &dyn Disk,
    path: &str,
    version: impl Into<Version>,
) -> Result<Option<T>, StateFileError> {
    match disk.read(path) {
        Ok(bytes) => decode(path, version, &bytes).map(Some),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// The bytes that [`save`] writes.
pub fn encode<T: Serialize>(version: impl Into<Version>, value: &T) -> Vec<u8> {
    let version = version.into();
    let number = version.at(Level::in_force());
    let header = [*MAGIC, number.to_le_bytes()].concat();
    let encoded = version.level_of(number).apply(|| postcard::to_extend(value, header));
    let mut bytes = encoded.expect("stored values can be encoded");
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Reads what [`encode`] made. `path` only names the file in errors.
pub fn decode<T: DeserializeOwned>(
    path: &str,
    version: impl Into<Version>,
    bytes: &[u8],
) -> Result<T, StateFileError> {
    let version = version.into();
    let supported = version.readable();
    let damaged = || StateFileError::Damaged { path: path.into() };
    let (found, value) = checked_parts(bytes).ok_or_else(damaged)?;
    if found > supported {
        return Err(StateFileError::Newer { path: path.into(), found, supported });
    }
    version.level_of(found).apply(|| postcard::from_bytes(value)).map_err(|_| damaged())
}

/// The version of a file that has been decoded.
pub fn version_of(bytes: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.strip_prefix(MAGIC)?.first_chunk()?))
}

fn checked_parts(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (covered, checksum) = bytes.split_last_chunk()?;
    let (version, value) = covered.strip_prefix(MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(covered) == u32::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), value))
}
