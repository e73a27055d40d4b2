//! What can go wrong with a request.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Index};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster answered with one of the API's errors.
    #[error("{error}")]
    Refused { status: u16, error: ApiError, retry_after: Option<Duration> },
    /// Nothing was sent.
    #[error("cannot reach {url}: {cause}. Check that the cluster is running, and that --url names a gateway")]
    Unreachable { url: String, cause: String },
    /// The request may have arrived.
    #[error("no answer from {url}: {cause}")]
    NoAnswer { url: String, cause: String },
    /// The answer was not the API's: a proxy's error page, say.
    #[error("{url} answered {status}, but not as a Tidemark gateway does: {cause}")]
    Unexpected { url: String, status: u16, cause: String },
    /// An attempt went unanswered, and could not be waited out.
    #[error(
        "the call may have taken effect, or may yet until {index} commit {last}: {cause}. Send it again after that"
    )]
    MayActLater { index: Index, last: Commit, cause: String },
    /// It has the status and the code of the later attempt's error, but its outcome is unknown.
    #[error(
        "an attempt got no answer, and may have been saved. A later one failed: {}",
        .0.to_string().replace("; nothing in the batch was saved", "")
    )]
    InDoubt(Box<Error>),
    #[error("{0}")]
    Options(String),
}

impl Error {
    /// After an unanswered attempt, no refusal means that nothing was saved.
    pub fn after_unanswered(self, attempts: u32) -> Self {
        if attempts > 0 && !self.outcome_unknown() { Self::InDoubt(self.into()) } else { self }
    }

    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused { error, .. } => Some(error.code),
            Self::InDoubt(later) => later.code(),
            _ => None,
        }
    }

    /// The HTTP status, from a gateway or from a proxy in front of it.
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Refused { status, .. } | Self::Unexpected { status, .. } => Some(*status),
            Self::InDoubt(later) => later.status(),
            _ => None,
        }
    }

    /// Whether a write that ended so may have been saved all the same.
    pub fn outcome_unknown(&self) -> bool {
        match self {
            Self::Refused { status, .. } | Self::Unexpected { status, .. } => !(400..500).contains(status),
            Self::NoAnswer { .. } | Self::MayActLater { .. } | Self::InDoubt(_) => true,
            Self::Unreachable { .. } | Self::Options(_) => false,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Refused { status, .. } | Self::Unexpected { status, .. } => {
                matches!(status, 408 | 429 | 500..)
            }
            Self::Unreachable { .. } | Self::NoAnswer { .. } => true,
            Self::InDoubt(later) => later.is_transient(),
            // A repeat that succeeded at once would hide that the first copy may still act.
            Self::MayActLater { .. } | Self::Options(_) => false,
        }
    }

    /// Whether the fault may lie with this gateway alone. Passing a 429 on to the next would multiply an overload.
    pub(crate) fn is_local(&self) -> bool {
        match self.code() {
            Some(code) => code == ErrorCode::Unavailable,
            None => self.is_transient(),
        }
    }
}
