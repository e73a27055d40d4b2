//! Why the store's files could not be read or written.

use std::io;

use tidemark_env::state_file::StateFileError;
use tidemark_segment::Damaged;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Wipe the store and fill it again from a peer or the log.
    #[error("{file} is damaged: {cause}")]
    Damaged { file: String, cause: String },
    /// The store can't go on, but its files may be sound. Opening it again will tell.
    #[error("a read of {file} failed: {cause}")]
    FailedRead { file: String, cause: String },
    /// The file is sound, and must be left alone.
    #[error("{file} has format version {version}, newer than this program reads; upgrade tidemark")]
    Newer { file: String, version: u32 },
    /// The files are of another partition, or of vectors with other dimensions. They must be left alone.
    #[error("{0}")]
    Mismatch(String),
    /// The store is still correct, and the call may be made again.
    #[error("{file}: {source}")]
    Io { file: String, source: io::Error },
}

impl StoreError {
    pub(crate) fn io(file: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { file: file.into(), source }
    }

    /// For a file that the manifest names, and that must therefore exist.
    pub(crate) fn reading(file: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| match source.kind() {
            io::ErrorKind::NotFound => Self::Damaged { file: file.into(), cause: "it is missing".into() },
            _ => Self::io(file)(source),
        }
    }

    pub(crate) fn damaged(file: &str) -> impl FnOnce(Damaged) -> Self {
        move |damage| match damage {
            Damaged::Newer(version) => Self::Newer { file: file.into(), version },
            _ => Self::Damaged { file: file.into(), cause: damage.to_string() },
        }
    }

    pub(crate) fn state_file(file: &str) -> impl FnOnce(StateFileError) -> Self {
        move |error| match error {
            StateFileError::Io(source) => Self::io(file)(source),
            StateFileError::Damaged { .. } => Self::damaged(file)(Damaged::Checksum),
            StateFileError::Newer { found, .. } => Self::damaged(file)(Damaged::Newer(found)),
        }
    }
}
