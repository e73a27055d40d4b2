//! `POST /v1/receipts/open`

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::{ByIndex, Hit, SearchRequest, Stage, Stages};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptRequest {
    /// As a search with `receipt` returned it.
    pub receipt: String,
}

/// A search's answer as it was given, less the hits that may not be shown any more.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenedReceipt {
    /// The search that was answered.
    #[schema(value_type = SearchRequest)]
    pub request: Box<RawValue>,
    pub hits: Vec<Hit>,
    /// The places in the answer, from 1 and ascending, of the hits that are left out of `hits`.
    pub withheld: Vec<u32>,
    /// As they were when the search was answered.
    #[schema(value_type = ByIndex<Stage>)]
    pub stages: Stages,
}

impl OpenedReceipt {
    /// Each hit with its place in the answer.
    pub fn ranked(&self) -> impl Iterator<Item = (u32, &Hit)> {
        (1..).filter(|rank| self.withheld.binary_search(rank).is_err()).zip(&self.hits)
    }
}
