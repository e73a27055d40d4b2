//! `POST /v1/receipts/open`

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::{ByIndex, CheckRequest, CheckedCitation, Hit, SearchRequest, Session, Stage, Stages, Unchecked};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptRequest {
    /// As a search or a check with `receipt` returned it.
    pub receipt: String,
}

/// A search's answer as it was given, less the hits that may not be shown any more.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenedReceipt {
    /// The search or the check that was answered.
    #[schema(value_type = AnsweredRequest)]
    pub request: Box<RawValue>,
    /// For a check, the filings that `citations` name.
    pub hits: Vec<Hit>,
    /// Only for a check, as `unchecked` is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub citations: Option<Vec<CheckedCitation>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked: Option<Vec<Unchecked>>,
    /// The places in the answer, from 1 and ascending, of what is left out of `hits`, or for a check out of `citations`.
    pub withheld: Vec<u32>,
    /// As they were when the search was answered.
    #[schema(value_type = ByIndex<Stage>)]
    pub stages: Stages,
    /// The commits of `stages`, or 0 for those from before a restore or a loss of commits.
    #[serde(default)]
    pub session: Session,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only its schema is used")]
enum AnsweredRequest {
    Search(Box<SearchRequest>),
    Check(CheckRequest),
}

impl OpenedReceipt {
    /// Each hit with its place in the answer.
    pub fn ranked(&self) -> impl Iterator<Item = (u32, &Hit)> {
        (1..).filter(|rank| self.withheld.binary_search(rank).is_err()).zip(&self.hits)
    }
}
