//! A cluster that analysts may not read, and `POST /v1/open`.

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Closed {
    /// When a forced recovery or a restore may have lost seals. Null while a restore is unfinished, when the cluster
    /// can't be opened.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// The cause, and what to do.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenRequest {
    /// `closed.since` from the status. It keeps a late copy of this call from ending a later closure.
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
}
