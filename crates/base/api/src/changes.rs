//! `POST /v1/indexes/keyword/changes`

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Index, PerIndex, Revision, Timestamp};
use utoipa::ToSchema;

use crate::{ByIndex, Session};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ChangesRequest {
    /// The `through` of the last listing. 0 lists every filing.
    #[schema(value_type = u64)]
    pub since: Commit,
    /// With the same `since`: the next page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangesResponse {
    pub documents: Vec<ChangedDocument>,
    /// The pages cover every change up to this keyword commit, and may cover later ones.
    #[schema(value_type = u64)]
    pub through: Commit,
    /// With `clock_lead_ms`, the watermark of a writer that has dealt with all the pages.
    #[schema(value_type = String, format = DateTime)]
    pub complete_through: Timestamp,
    pub clock_lead_ms: u64,
    /// `since` is from before a restore or a loss of commits, so every filing is listed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unknown_since: bool,
    /// A read with it is no older than this page.
    #[serde(default)]
    pub session: Session,
    /// Null after the last page.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChangedDocument {
    pub id: String,
    /// Null for an index that shows none.
    #[schema(value_type = ByIndex<Option<u64>>)]
    pub revisions: PerIndex<Option<Revision>>,
    /// The indexes whose vectors need not be made again: by their `text_sha256` they are of this very text. It is left out if
    /// there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub up_to_date: Vec<Index>,
}
