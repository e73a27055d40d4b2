//! Waivers for missing documents.

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use utoipa::ToSchema;

use crate::Session;

/// `POST /v1/indexes/{index}/waiver`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WaiverRequest {
    /// Documents that have been missing since this time or earlier stop counting. By default, all that are missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub through: Option<Timestamp>,
    /// For the audit log.
    pub reason: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// The change is saved within this many of the index's commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WaiverResponse {
    #[schema(value_type = String, format = DateTime)]
    pub waived_through: Timestamp,
}
