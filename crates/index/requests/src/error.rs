//! Why a store gave no answer.

use tidemark_core::{Commit, Index};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ReadError {
    #[error("{index} commit {wanted} has not been reached; the store is at {reached}")]
    Behind { index: Index, wanted: Commit, reached: Commit },
    #[error("{index} commit {wanted} is no longer kept; the oldest is {oldest}")]
    Expired { index: Index, wanted: Commit, oldest: Commit },
    #[error("the caller asked for a stop")]
    Stopped,
    #[error("the searches under way have taken all the memory that they may")]
    Overloaded,
    /// A file is damaged, so only another copy can answer.
    #[error("{0}")]
    Unsound(String),
    /// No store will accept this request.
    #[error("{0}")]
    Invalid(String),
}
