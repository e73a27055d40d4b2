//! Looking documents up by id, and listing those that an index lacks or a filter matches.

use std::ops::Not;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, PerIndex, Revision, Timestamp};
use utoipa::{IntoParams, ToSchema};

use crate::{ByIndex, Fields, SearchFilter, Session, Stage, Stages};

/// `POST /v1/indexes/{index}/read`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    pub ids: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub at: Option<Commit>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_staleness_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReadResponse {
    #[schema(value_type = u64)]
    pub commit: Commit,
    #[schema(value_type = String, format = DateTime)]
    pub commit_time: Timestamp,
    pub session: Session,
    /// One for each id, in order.
    pub documents: Vec<HeldDocument>,
}

/// A document as one index has it. The content is absent if the revision is sealed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HeldDocument {
    pub id: String,
    /// Null if none is held.
    #[schema(value_type = Option<u64>)]
    pub revision: Option<Revision>,
    /// The highest ever deleted.
    #[schema(value_type = Option<u64>)]
    pub deleted_revision: Option<Revision>,
    /// The content is withheld but not sealed, so an admin can still release it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub veiled: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields: Option<Fields>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vec<f32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<Vec<Vec<f32>>>,
}

/// The query string of `GET /v1/documents/{id}`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DocumentQuery {
    #[param(value_type = Option<String>)]
    pub session: Option<Session>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DocumentResponse {
    pub id: String,
    pub text: String,
    pub fields: Fields,
    #[schema(value_type = ByIndex<u64>)]
    pub revisions: PerIndex<Revision>,
    #[schema(value_type = ByIndex<Stage>)]
    pub stages: Stages,
    pub session: Session,
}

/// The query string of `GET /v1/indexes/{index}/missing`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MissingQuery {
    pub session: Option<Session>,
    pub cursor: Option<String>,
    /// Also list the edits that a vector index lacks, as a search with `same_revision` counts them.
    #[serde(default)]
    pub same_revision: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MissingResponse {
    /// Oldest first.
    pub documents: Vec<MissingDocument>,
    /// The time that the index's waiver reaches, if it has one.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub waived_through: Option<Timestamp>,
    /// A search with it is no older than this page.
    #[serde(default)]
    pub session: Session,
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MissingDocument {
    pub id: String,
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    /// Present if the waiver covers it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waived: bool,
}

/// `POST /v1/indexes/keyword/list`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListRequest {
    pub filter: SearchFilter,
    /// Also list a document if only an earlier revision matches, while `at` or a hold can show that.
    #[serde(skip_serializing_if = "Not::not")]
    pub past_revisions: bool,
    /// In place of the matches, list those that would match by another reading of a date, number or boolean.
    #[serde(skip_serializing_if = "Not::not")]
    pub in_doubt: bool,
    /// With the same filter: the next page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListResponse {
    pub documents: Vec<ListedDocument>,
    /// A search with it is no older than this page.
    #[serde(default)]
    pub session: Session,
    /// Null after the last page.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListedDocument {
    pub id: String,
    /// The last that matches.
    #[schema(value_type = u64)]
    pub revision: Revision,
    /// The index holds a later put, which does not match.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub replaced: bool,
}
