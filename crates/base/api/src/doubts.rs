//! Filings that are withheld until an admin says whether they are sealed.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_core::{Cause, Doubt, Revision};
use utoipa::{IntoParams, ToSchema};

use crate::Session;

/// Why a filing is withheld.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DoubtCause {
    Rule,
    EndedSeal,
    Value,
    EarlierText,
    ImportedVeil,
    UnknownOutcome,
    Veil,
    Reopened,
    EarlierRevision,
    AfterSeal,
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
            Cause::Veil => Self::Veil,
            Cause::Reopened => Self::Reopened,
            Cause::EarlierRevision | Cause::EarlierRevisionOf { .. } => Self::EarlierRevision,
            Cause::AfterSeal => Self::AfterSeal,
        }
    }
}

impl fmt::Display for DoubtCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Rule => "it matches a rule, or once did",
            Self::EndedSeal => "it matches a seal that has ended, and may be history that the seal covered",
            Self::Value => "one of its values may be another way to write that of a rule",
            Self::EarlierText => "it may be a sealed draft that was sent again",
            Self::ImportedVeil => {
                "another cluster sealed a draft of this revision, and did not show this text"
            }
            Self::UnknownOutcome => "an audit log names its delete, but not whether that was saved",
            Self::Veil => "an earlier release hid a text of this revision",
            Self::Reopened => "an earlier release found it public, or sealed an earlier revision by filter",
            Self::EarlierRevision => "only a later revision was released",
            Self::AfterSeal => "an earlier revision was settled as sealed",
            Self::Other => "it may be sealed",
        })
    }
}

/// A put that is saved, but not shown until an admin releases it. It need not be sent again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Withheld {
    pub id: String,
    #[schema(value_type = u64)]
    pub revision: Revision,
    pub cause: DoubtCause,
    /// The rule that withholds it, if one does. That rule's `id` is this, or this with a suffix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rule: Option<String>,
}

impl Withheld {
    pub fn new(id: String, revision: Revision, doubt: &Doubt) -> Self {
        Self { id, revision, cause: doubt.cause.into(), rule: doubt.rule() }
    }
}

/// `GET /v1/doubts`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DoubtQuery {
    /// Lists only this filing.
    pub id: Option<String>,
    /// Lists what there is to seal of this rule: each filing with the highest `revision` that the rule withholds, also where
    /// a later one is shown.
    pub rule: Option<String>,
    /// With `rule`, lists what there is to release of it instead. That adds the filings of which it withholds only revisions
    /// that are yet to come.
    #[serde(default)]
    pub whole: bool,
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoubtPage {
    pub filings: Vec<DoubtedFiling>,
    /// Null on the last page.
    pub cursor: Option<String>,
    /// With `rule` and `whole`, once that rule is lifted: looks at the rule itself. Settled as wholly public, it withholds nothing more
    /// from older receipts, not even the filings that had left its filter before it was made.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lifted: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoubtedFiling {
    /// Null if this cluster knows only its `key`.
    pub id: Option<String>,
    /// A hash of its id.
    pub key: String,
    /// The one that a settlement decides on: that of its text if that is withheld, and otherwise the highest that is.
    #[schema(value_type = Option<u64>)]
    pub revision: Option<Revision>,
    /// Its text is shown, or it has none. Of what the indexes hold, only vectors may be withheld.
    #[serde(default)]
    pub only_vectors: bool,
    /// No index holds a revision that is withheld, though a hold, a receipt or a backup may. It is listed only by `id` or `rule`.
    #[serde(default)]
    pub only_drafts: bool,
    /// It can be released only `whole`, or once it has a text under a higher revision. With `only_vectors`, newer vectors do too.
    #[serde(default)]
    pub needs_revision: bool,
    pub doubts: Vec<ListedDoubt>,
    /// A hash of its text, its revision and its `doubts`. Unlike `look`, it stays the same if the text is put again.
    pub digest: String,
    /// Names the filing with its present text and doubts, for a settlement.
    pub look: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ListedDoubt {
    pub cause: DoubtCause,
    /// The rule that it is for, if any. That rule's `id` is this, or this with a suffix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rule: Option<String>,
    /// It hides the revisions up to this one.
    #[schema(value_type = u64)]
    pub through: Revision,
}

impl ListedDoubt {
    pub fn new(doubt: &Doubt) -> Self {
        Self { cause: doubt.cause.into(), rule: doubt.rule(), through: doubt.through }
    }

    /// Whether it is for the rule with this id, or an earlier one with the same filter and extent.
    pub fn is_of(&self, id: &str) -> bool {
        self.rule.as_ref().is_some_and(|name| Self::is_name_in(name, id))
    }

    /// Whether `id` is of a rule with this name, which all with one filter and extent share.
    pub fn is_name_in(name: &str, id: &str) -> bool {
        let suffix = id.to_ascii_lowercase().strip_prefix(name).map(String::from);
        suffix.is_some_and(|it| it.is_empty() || it.strip_prefix('-').is_some_and(|it| !it.contains('-')))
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
    /// With `public`: releases every revision that is not sealed, and not only the listed one and those after it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub whole: bool,
    /// The `look` of each filing as it was listed, and any of a page's `lifted`. There may be 200.
    pub looks: Vec<String>,
}

impl SettleRequest {
    /// Their keys fit one line of the audit log.
    pub const MAX_LOOKS: usize = 200;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SettleResponse {
    /// The keys of the filings that are not settled so: those in `refused`, and those that have changed since their look.
    pub changed: Vec<String>,
    /// The keys of those that were not released, since they are listed with `needs_revision`.
    #[serde(default)]
    pub refused: Vec<String>,
    /// A read with it includes the settlements of the others.
    pub session: Session,
}
