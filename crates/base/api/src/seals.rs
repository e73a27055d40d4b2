//! `/v1/seal-orders`, `/v1/seal-rules` and `/v1/seals`

use std::ops::Not;

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, DocKey, Index, PerIndex, Revision, Timestamp, limits::MAX_REVISION, record::Delete,
};
use utoipa::{IntoParams, ToSchema};

use crate::{ByIndex, ListedDocument, SearchFilter, Session};

/// `POST /v1/seal-orders`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealOrderRequest {
    pub filter: SearchFilter,
    /// Withholds the filings that match through this revision. Give this or `forever`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub through: Option<Revision>,
    /// Withholds all their revisions.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub forever: bool,
    /// From the last answer. The request then goes on with that order, and places no new one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// The order is saved within this many of the keyword index's commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SealOrderResponse {
    /// It stands until it is lifted.
    pub rule: Option<SealRule>,
    /// One page of the matching filings that the rule withholds.
    pub documents: Vec<ListedDocument>,
    /// The keyword commit that withheld them, or null if they all were already. The other two are null.
    #[schema(value_type = ByIndex<Option<u64>>)]
    pub commits: PerIndex<Option<Commit>>,
    /// Null once the seal is complete. Until then, send the request again with it. The cluster completes the seal either way.
    pub cursor: Option<String>,
}

/// The answer to `POST /v1/seal-orders/sweep`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SweepProgress {
    /// How many rules have yet to reach all the filings that came before them.
    pub unswept: usize,
}

/// `POST /v1/seal-rules`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealRuleRequest {
    pub filter: SearchFilter,
    #[serde(default)]
    pub sweep: Sweep,
    /// The rule's, from an earlier answer. The request then makes no rule, and fails if that one was lifted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub created: Option<Timestamp>,
    /// The filter is from a rule of 0.3.0 or earlier, so it is read as those were.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub imported: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// The change is saved within this many of the keyword index's commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
}

/// What becomes of the filings that match already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Sweep {
    /// The request withholds a page of them.
    #[default]
    #[serde(alias = "matching")]
    Forever,
    /// They are left to a later request, or to the cluster, which takes over after a few seconds.
    None,
}

/// Withholds every filing that matches, now or later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SealRule {
    pub id: String,
    pub filter: SearchFilter,
    /// The highest revision that it withholds. It is left out for a rule that withholds all.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub through: Option<Revision>,
    #[schema(value_type = String, format = DateTime)]
    pub created: Timestamp,
    /// The matching filings that came before the rule have all been withheld.
    pub swept: bool,
}

/// A seal by filter that had ended, or a rule that was lifted, before 0.6.0. Only hashes of its values are known. It withholds
/// the puts that match until it is lifted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct OldSeal {
    pub id: String,
    /// As for a rule.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub through: Option<Revision>,
}

/// The answer to `DELETE /v1/seal-rules/{id}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Lifted {
    Rule(SealRule),
    OldSeal(OldSeal),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SealRuleResponse {
    /// To wait until it is `swept`, send the request again with its `created`.
    pub rule: SealRule,
    /// Some of the matching filings that the rule withholds.
    pub documents: Vec<ListedDocument>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SealRuleList {
    /// Oldest first.
    pub rules: Vec<SealRule>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub old_seals: Vec<OldSeal>,
}

impl SealRuleList {
    pub fn find(self, id: &str) -> Option<Lifted> {
        let rule = self.rules.into_iter().find(|it| it.id.eq_ignore_ascii_case(id));
        let old = self.old_seals.into_iter().find(|it| it.id.eq_ignore_ascii_case(id));
        rule.map(Lifted::Rule).or(old.map(Lifted::OldSeal))
    }
}

/// `POST /v1/receipts/withhold`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WithholdRequest {
    pub filter: SearchFilter,
    /// The highest keyword revision to withhold.
    #[schema(value_type = u64)]
    pub through: Revision,
    /// For a seal that is recorded late: when it was made, or its rule lifted. Later receipts are left alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// The change is saved within this many of the keyword index's commits after the one in `session`, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub land_within: Option<u64>,
}

/// One index's highest delete of one document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    #[schema(value_type = String)]
    pub index: Index,
    /// The first 16 bytes of the id's BLAKE3 hash, in hex. A cluster does not keep the ids of sealed documents.
    pub key: String,
    #[schema(value_type = u64)]
    pub revision: Revision,
}

impl Seal {
    pub fn new(index: Index, Delete { key, revision }: Delete) -> Self {
        Self { index, key: format!("{:032x}", u128::from_be_bytes(key.0)), revision }
    }

    /// The delete that it stands for, or what is wrong with it.
    pub fn delete(&self) -> Result<Delete, &'static str> {
        let is_whole = self.key.len() == 32 && !self.key.starts_with('+');
        let key = u128::from_str_radix(&self.key, 16).ok().filter(|_| is_whole);
        let key = DocKey(key.ok_or("`key` must be 32 hex digits")?.to_be_bytes());
        match self.revision.0 {
            1..=MAX_REVISION => Ok(Delete { key, revision: self.revision }),
            _ => Err("`revision` must be from 1 to 2^53-1"),
        }
    }
}

/// The query string of `GET /v1/seals`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SealQuery {
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SealPage {
    /// May be empty before the last page.
    pub seals: Vec<Seal>,
    /// Rules, lifts, withholdings and releases. Only `POST /v1/seals` reads them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub past_seals: Vec<String>,
    /// Null after the last page.
    pub cursor: Option<String>,
}

/// `POST /v1/seals`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealImport {
    pub seals: Vec<Seal>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub past_seals: Vec<String>,
}
