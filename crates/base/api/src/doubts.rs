//! Filings that are withheld until an admin says whether they are sealed.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::{Cause, Revision};
use utoipa::ToSchema;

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
