//! `/v1/holds`

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, Timestamp};
use utoipa::ToSchema;

use crate::{ByIndex, Session};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    pub ttl_seconds: u64,
    #[serde(default)]
    pub label: String,
    /// The newest readable commits by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<ByIndex<u64>>)]
    pub at: Option<Commits>,
    /// Without `at`, no older commits than these are held.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
}

/// Keeps three commits readable until it expires.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    pub id: String,
    #[schema(value_type = ByIndex<u64>)]
    pub at: Commits,
    #[schema(value_type = String, format = DateTime)]
    pub expires: Timestamp,
    #[serde(default)]
    pub label: String,
    /// The name of the key that placed it. Null for a backup's hold, and for one placed by version 0.1.0.
    pub owner: Option<String>,
    /// Null for a hold placed by version 0.1.0.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created: Option<Timestamp>,
    /// The size of the replaced rows that it keeps, in one copy. Only in the list.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
    /// The request's, raised to `at`. Only when the hold is placed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HoldList {
    pub holds: Vec<Hold>,
    /// A search with it is no older than any of them. Only from `GET /v1/holds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
}
