//! The part of the API that the driver uses.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_api::{
    ApiError, DocumentResponse, Erasure, ErrorCode, Hold, HoldRequest, MissingResponse, ReadRequest,
    ReadResponse, SearchRequest, SearchResponse, Session, WriteRequest, WriteResponse,
};
use tidemark_client::{Client, Error, Request};
use tidemark_core::Index;

/// Why a request has no answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    Refused(ApiError),
    /// The request certainly never reached a gateway.
    NotSent(String),
    /// The request may have arrived.
    Unknown(String),
}

impl Failure {
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(error) => Some(error.code),
            Self::NotSent(_) | Self::Unknown(_) => None,
        }
    }

    /// Whether a write that ended so may have been saved, or may be yet.
    pub fn may_be_saved(&self) -> bool {
        match self {
            Self::Refused(error) => error.code.http_status() >= 500,
            Self::NotSent(_) => false,
            Self::Unknown(_) => true,
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused(error) => error.fmt(f),
            Self::NotSent(cause) | Self::Unknown(cause) => f.write_str(cause),
        }
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused { error, .. } => Self::Refused(error),
            error if error.outcome_unknown() => Self::Unknown(error.to_string()),
            error => Self::NotSent(error.to_string()),
        }
    }
}

/// One gateway. Each call sends its request once. The driver drops a call that takes too long.
#[expect(async_fn_in_trait, reason = "the driver is a single task, so its futures need not be Send")]
pub trait Gateway {
    /// For the report.
    fn name(&self) -> String;
    async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, Failure>;
    async fn search(&self, request: SearchRequest) -> Result<SearchResponse, Failure>;
    async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse, Failure>;
    async fn document(&self, id: &str, session: Session) -> Result<DocumentResponse, Failure>;
    /// The first page.
    async fn missing(&self, index: Index) -> Result<MissingResponse, Failure>;
    async fn place_hold(&self, request: HoldRequest) -> Result<Hold, Failure>;
    async fn release_hold(&self, id: &str) -> Result<(), Failure>;
    async fn remove_writer(&self, index: Index, name: &str) -> Result<(), Failure>;

    /// The latest erasure. Where a gateway tells of none, an erasure's effects count as violations.
    async fn erasure(&self) -> Result<Option<Erasure>, Failure> {
        Ok(None)
    }
}

/// A gateway's URL, with a client for it alone: one that failed over would send a write twice.
impl Gateway for (String, Client) {
    fn name(&self) -> String {
        self.0.clone()
    }

    async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, Failure> {
        // The driver chooses which batches have a stamp.
        Ok(self.1.call(&Request::write(index, &request)).await?)
    }

    async fn search(&self, request: SearchRequest) -> Result<SearchResponse, Failure> {
        Ok(self.1.search(&request).await?)
    }

    async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse, Failure> {
        Ok(self.1.read(index, &request).await?)
    }

    async fn document(&self, id: &str, session: Session) -> Result<DocumentResponse, Failure> {
        Ok(self.1.document(id, Some(session)).await?)
    }

    async fn missing(&self, index: Index) -> Result<MissingResponse, Failure> {
        Ok(self.1.missing(index, None).await?)
    }

    async fn place_hold(&self, request: HoldRequest) -> Result<Hold, Failure> {
        Ok(self.1.place_hold(&request).await?)
    }

    async fn release_hold(&self, id: &str) -> Result<(), Failure> {
        Ok(self.1.end_hold(id).await?)
    }

    async fn remove_writer(&self, index: Index, name: &str) -> Result<(), Failure> {
        Ok(self.1.remove_writer(index, name).await?)
    }

    async fn erasure(&self) -> Result<Option<Erasure>, Failure> {
        match self.1.erasure().await.map_err(Failure::from) {
            Err(failure) if failure.code() == Some(ErrorCode::NotFound) => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
