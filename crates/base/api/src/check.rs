//! `POST /v1/check`

use std::{fmt, ops::Not};

use serde::{Deserialize, Serialize};
use tidemark_core::Commits;
use utoipa::ToSchema;

use crate::{ByIndex, Part, Session, Stage, Stages, StarPage};

/// A draft whose case citations are to be checked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CheckRequest {
    /// Up to 1 MiB, with up to 2,000 case citations.
    pub text: String,
    /// The answer gains a receipt, which has the draft too.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub receipt: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// Exactly these commits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<ByIndex<u64>>)]
    pub at: Option<Commits>,
    /// A staler answer is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_staleness_ms: Option<u64>,
    /// The deadline; 20,000 by default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
}

impl CheckRequest {
    pub const DEFAULT_TIMEOUT_MS: u64 = 20_000;

    pub fn timeout_ms(&self) -> u64 {
        self.timeout_ms.unwrap_or(Self::DEFAULT_TIMEOUT_MS)
    }
}

/// It says nothing of whether a case is good law.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CheckResponse {
    /// In the order of the draft. Parallel citations are one each.
    pub citations: Vec<CheckedCitation>,
    /// What a reader must still check. It may be part of a citation that is found.
    #[serde(default)]
    pub unchecked: Vec<Unchecked>,
    /// `left_out` counts the cited filings that an index has not received.
    #[schema(value_type = ByIndex<Stage>)]
    pub stages: Stages,
    /// The largest of the stages' figures.
    pub staleness_ms: u64,
    pub session: Session,
    /// For `POST /v1/receipts/open`, if the check asked for one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CheckedCitation {
    /// In code points of the draft, from the name to the date.
    pub start: u32,
    pub end: u32,
    /// The full citation that it is or stands for. Failing that, as it is written.
    pub citation: String,
    pub status: CitationStatus,
    /// With `name_differs`: the name resembles the title, so it is no fault, and `unchecked` lists it. Otherwise the key is absent.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub name_in_doubt: bool,
    /// The filing that has the citation.
    pub id: Option<String>,
    pub title: Option<String>,
    /// `wrong`, if the case has no such page as the draft gives. Otherwise the key is absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pin: Option<PinStatus>,
    /// The filing's year, if the draft's is more than one off. Otherwise the key is absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub other_year: Option<i16>,
    /// The nearest of its quotations, unless another has a fault.
    pub quotation: Option<CheckedQuotation>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_quotations: Vec<CheckedQuotation>,
}

impl CheckedCitation {
    pub fn quotations(&self) -> impl Iterator<Item = &CheckedQuotation> {
        self.quotation.iter().chain(&self.other_quotations)
    }

    pub fn has_fault(&self) -> bool {
        (self.status != CitationStatus::Found && !self.name_in_doubt)
            || self.pin.is_some_and(|it| it != PinStatus::Right)
            || self.other_year.is_some()
            || self.quotations().any(CheckedQuotation::has_fault)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CitationStatus {
    Found,
    /// A filing has the citation, under another name.
    NameDiffers,
    /// Among the filings that the caller may see.
    NotFound,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CheckedQuotation {
    /// In code points of the draft, without the quotation marks.
    pub start: u32,
    pub end: u32,
    pub status: QuotationStatus,
    /// The page on which it begins, if the filing has those of the cited reporter.
    pub page: Option<StarPage>,
    /// The page on which it ends, if that is a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_page: Option<StarPage>,
    /// Null if either page is unknown.
    pub pin: Option<PinStatus>,
    pub part: Option<Part>,
    /// The filing's own words. For a quotation that is not found, those that are most like it, if any are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<QuotedSource>,
}

impl CheckedQuotation {
    pub fn has_fault(&self) -> bool {
        self.status != QuotationStatus::Found || self.pin.is_some_and(|it| it != PinStatus::Right)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QuotationStatus {
    Found,
    NotFound,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PinStatus {
    Right,
    Wrong,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QuotedSource {
    /// In code points of the filing's text.
    pub start: u32,
    pub end: u32,
    /// The first 2,000 bytes at most.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Unchecked {
    /// In code points of the draft.
    pub start: u32,
    pub end: u32,
    pub kind: UncheckedKind,
    /// Absent if the whole could not be read, or given to a case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<UncheckedReason>,
}

impl Unchecked {
    /// If so, the draft is not known to be sound.
    pub fn may_be_of_a_case(&self) -> bool {
        self.reason != Some(UncheckedReason::OtherSource)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UncheckedReason {
    /// The citation has no name, or one that may be another case's.
    Name,
    /// The filing does not show that it has the page, or that the quotation is on it.
    Page,
    /// The filing has no date, or is of the year before or after.
    Year,
    /// The filing does not show that it is this court's.
    Court,
    /// The words or the page are a separate opinion's and the draft does not say so, or the reverse.
    Part,
    /// The citation before it is another filing's.
    Parallel,
    /// Brackets or an ellipsis may change the quotation's sense.
    Altered,
    /// The quotation is of a statute, a rule or the record, or is a mere term.
    OtherSource,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UncheckedKind {
    /// All or part of what may be a case's citation.
    Citation,
    /// A quotation that was not borne out, and is not surely false.
    Quotation,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

impl fmt::Display for Unchecked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match (self.reason, self.kind) {
            (Some(UncheckedReason::Name), _) => "a name that is missing or in doubt",
            (Some(UncheckedReason::Page), _) => "a page that the filing does not show",
            (Some(UncheckedReason::Year), _) => "a year that the filing does not show",
            (Some(UncheckedReason::Court), _) => "a court that the filing does not show",
            (Some(UncheckedReason::Part), _) => "another of the case's opinions than the draft says",
            (Some(UncheckedReason::Parallel), _) => "a parallel citation of another filing",
            (Some(UncheckedReason::Altered), _) => "a quotation whose sense may be changed",
            (Some(UncheckedReason::OtherSource), _) => "a term, or a quotation of no case",
            (_, UncheckedKind::Citation) => "what may cite a case",
            (_, UncheckedKind::Quotation) => "a quotation whose case is in doubt",
            (_, UncheckedKind::Other) => "something else",
        })
    }
}
