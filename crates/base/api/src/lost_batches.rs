//! Batches of puts that no log node has any more, and giving them up.

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Index, Timestamp};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostBatch {
    pub id: String,
    #[schema(value_type = String)]
    pub index: Index,
    /// The commit that the batch was saved in.
    #[schema(value_type = u64)]
    pub commit: Commit,
    #[schema(value_type = String, format = DateTime)]
    pub commit_time: Timestamp,
    pub bytes: u32,
    /// The log nodes that it was sent to.
    pub holders: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostBatches {
    /// By index, and then oldest first.
    pub batches: Vec<LostBatch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GiveUpRequest {
    /// The ids of the batches. One that is not lost, or has been given up already, is passed over.
    pub ids: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GiveUpResponse {
    /// Those that this call gave up.
    pub batches: Vec<LostBatch>,
    /// Writers must deliver again from before this time. Null if no loss is outstanding.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub deliver_from: Option<Timestamp>,
}
