//! Filings that are withheld until an admin says whether they are sealed.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::{Cause, Revision};
use utoipa::{IntoParams, ToSchema};

use crate::Session;

/// Why a filing may be sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DoubtCause {
    Rule,
    EndedSeal,
    Value,
    EarlierText,
    ImportedVeil,
    UnknownOutcome,
    /// One that a later release has added.
    #[serde(other)]
    Other,
}

impl From<Cause> for DoubtCause {
    fn from(cause: Cause) -> Self {
        match cause {
            Cause::Rule(_) => Self::Rule,
            Cause::EndedSeal(_) => Self::EndedSeal,
            Cause::Value(_) => Self::Value,
            Cause::EarlierText => Self::EarlierText,
            Cause::ImportedVeil => Self::ImportedVeil,
            Cause::UnknownOutcome => Self::UnknownOutcome,
        }
    }
}

impl fmt::Display for DoubtCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Rule => "it matched a seal rule, but perhaps only before the rule was made",
            Self::EndedSeal => "it matches a seal that has ended, and may be history that the seal covered",
            Self::Value => "one of its values may be another way to write that of a seal",
            Self::EarlierText => "it may be a sealed draft that was sent again",
            Self::ImportedVeil => {
                "another cluster sealed a draft of this revision, and did not show this text"
            }
            Self::UnknownOutcome => "an audit log names its delete, but not whether that was saved",
            Self::Other => "it may be sealed",
        })
    }
}

fn rule_of(cause: Cause) -> Option<String> {
    cause.order().map(|order| format!("{:016x}", order.rule))
}

/// A put that is saved, but not shown until an admin settles its filing's doubt. It need not be sent again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Withheld {
    pub id: String,
    #[schema(value_type = u64)]
    pub revision: Revision,
    pub cause: DoubtCause,
    /// The id of the seal by filter that raised the doubt, if one did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rule: Option<String>,
}

impl Withheld {
    pub fn new(id: String, revision: Revision, cause: Cause) -> Self {
        Self { id, revision, cause: cause.into(), rule: rule_of(cause) }
    }
}

/// `GET /v1/doubts`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DoubtQuery {
    /// Lists only this filing.
    pub id: Option<String>,
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoubtPage {
    pub filings: Vec<DoubtedFiling>,
    /// Null on the last page.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoubtedFiling {
    /// Null if this cluster knows only its `key`.
    pub id: Option<String>,
    /// A hash of its id.
    pub key: String,
    /// That of the text which a settlement decides on. Null if the keyword index holds none that is unsealed.
    #[schema(value_type = Option<u64>)]
    pub revision: Option<Revision>,
    pub doubts: Vec<ListedDoubt>,
    /// A hash of its text, its revision and its `doubts`. Unlike `look`, it stays the same if the text is put again.
    pub digest: String,
    /// Names the filing with its present text and doubts, for a settlement.
    pub look: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListedDoubt {
    pub cause: DoubtCause,
    /// The id of the seal by filter that raised it, if one did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rule: Option<String>,
    /// It hides the revisions up to this one.
    #[schema(value_type = u64)]
    pub through: Revision,
}

impl ListedDoubt {
    pub fn new(cause: Cause, through: Revision) -> Self {
        Self { cause: cause.into(), rule: rule_of(cause), through }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Finding {
    Public,
    Sealed,
}

/// `POST /v1/doubts/settle`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettleRequest {
    pub finding: Finding,
    /// The `look` of each filing, as it was listed. There may be 200.
    pub looks: Vec<String>,
}

impl SettleRequest {
    /// Their keys fit one line of the audit log.
    pub const MAX_LOOKS: usize = 200;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SettleResponse {
    /// The keys of the filings that are not settled so, because they were put, deleted, doubted or settled otherwise since their look.
    pub changed: Vec<String>,
    /// A read with it includes the settlements of the others.
    pub session: Session,
}
