//! Errors, sorted by what the caller should do about them.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::Numbering;
use utoipa::ToSchema;

use crate::{ByIndex, CommitFault, Stage, Stages};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    TooLarge,
    Unauthenticated,
    Forbidden,
    NotFound,
    /// `at` or `cursor` is older than `session`.
    SessionAhead,
    /// A put without `stamp` has other content than the index holds under its revision, or a patch has no recent `stamp`.
    NeedsStamp,
    /// The keyword index does not show the revision that a patch names.
    RevisionDiffers,
    /// The commit is no longer kept.
    ViewExpired,
    IndexLagging,
    Overloaded,
    HoldBudget,
    TooStale,
    Unavailable,
    /// A code from a newer cluster. No gateway sends it.
    #[serde(other)]
    Unknown,
}

impl ErrorCode {
    pub const fn http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::SessionAhead | Self::NeedsStamp | Self::RevisionDiffers => 409,
            Self::ViewExpired => 410,
            Self::TooLarge => 413,
            Self::IndexLagging | Self::Overloaded | Self::HoldBudget => 429,
            Self::Unknown => 500,
            Self::TooStale | Self::Unavailable => 503,
        }
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    /// Names the cause and what to do.
    pub message: String,
    /// How stale each stage was. Only with `too_stale`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<ByIndex<Stage>>)]
    pub stages: Option<Box<Stages>>,
    /// The session names a commit that this cluster has lost or never had, so the client must start a new one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unknown_session: bool,
    /// What `message` says of commits, while it still counts them as the log does.
    #[serde(skip)]
    pub fault: Option<Box<CommitFault>>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), stages: None, unknown_session: false, fault: None }
    }

    /// An error whose message is the fault, and then `advice`.
    pub fn about(code: ErrorCode, fault: CommitFault, advice: &str) -> Self {
        Self { fault: Some(Box::new(fault)), ..Self::new(code, format!("{fault}. {advice}")) }
    }

    /// Gives the commits in the message the numbers that clients see.
    pub fn renumber_message(&mut self, numbering: &Numbering) {
        if let Some(fault) = self.fault.take() {
            self.message = self.message.replacen(&fault.to_string(), &fault.outer(numbering).to_string(), 1);
        }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    pub fn too_large(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::TooLarge, message)
    }

    /// Says which op of a batch caused the error.
    pub fn in_op(self, place: usize, id: &str) -> Self {
        let id = crate::parse::shortened(id, tidemark_core::limits::MAX_ID_BYTES);
        let message = format!("ops[{place}] (id {id:?}): {}; nothing in the batch was saved", self.message);
        Self { message, ..self }
    }
}

impl fmt::Display for ApiError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for ApiError {}

/// The body of every response that is not a success.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: ApiError,
}
