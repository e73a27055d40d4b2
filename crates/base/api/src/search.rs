//! `POST /v1/search`

use std::{collections::BTreeMap, fmt, ops::Not};

use serde::{Deserialize, Deserializer, Serialize};
use tidemark_core::{Commit, Commits, PerIndex, Revision, Timestamp};
use utoipa::ToSchema;

use crate::{ByIndex, Fields, MadeBy, SearchFilter, Session, Tokens, Vector};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Syntax {
    /// Terms and connectors.
    #[default]
    Legal,
    /// Words alone, with no operators or quotes.
    Plain,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Ranking {
    /// By the token score, or else by the gathering stages' own.
    #[default]
    Stages,
    /// The case that `text` cites or names comes first, and then the filings that have its citation.
    Legal,
}

/// Why the legal ranking put a hit ahead of the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The query has one of the filing's own citations.
    CitedCase,
    /// Its title is the name in the query.
    NamedCase,
    /// Its title has a part of that name. The case that was meant may be absent.
    SimilarName,
    /// It has one of the query's citations as its own, but another name than the query gives. It is not the cited case.
    NameDiffers,
    /// The filing's text has one of the query's citations.
    HasCitation,
    /// Its text has another citation of a case that the query cites, or names while it is counted.
    HasParallelCitation,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    Asc,
    Desc,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "`collapse` takes a field's name, or a list of names")]
pub enum CollapseBy {
    Field(String),
    /// Such as `["docket", "court"]`.
    Fields(Vec<String>),
}

impl CollapseBy {
    pub fn into_fields(self) -> Vec<String> {
        match self {
            Self::Field(field) => vec![field],
            Self::Fields(fields) => fields,
        }
    }
}

/// A search. With no `text` or `vector`, it lists the documents that match `filter`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SearchRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<Tokens>,
    /// Only the other filings that cite the one with this id, under any of its citations.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cites: Option<String>,
    /// In place of `text` and vectors: the filings that are like the one with this id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub like: Option<String>,
    /// What made `vector` and `tokens`. A cluster that records its models needs it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub models: Option<MadeBy>,
    /// Keeps a cluster that has models from making `vector` and `tokens` out of `text`, and `like` from using vectors.
    #[serde(skip_serializing_if = "Not::not")]
    pub keyword_only: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<SearchFilter>,
    /// Hits returned; 10 by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u64>,
    /// Candidates per gathering stage; 100 by default, or `limit` if that is larger.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidates: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
    /// A staler answer is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_staleness_ms: Option<u64>,
    /// Staleness ignores this many of each stage's oldest missing documents; 0 to 100.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tolerate_missing: Option<u64>,
    /// The deadline; 2,000 by default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Exactly these commits.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<ByIndex<u64>>)]
    pub at: Option<Commits>,
    /// With the same query: the next page of the same ranking.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub syntax: Option<Syntax>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ranking: Option<Ranking>,
    /// Each word of `text` also finds its plural or singular, unless it has a `#` before it.
    #[serde(skip_serializing_if = "Not::not")]
    pub plurals: bool,
    /// The answer gains the words that `text` seeks, in all their forms.
    #[serde(skip_serializing_if = "Not::not")]
    pub forms: bool,
    /// Only the first hit for each value of this field is listed. Further fields tell equal values apart.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collapse: Option<CollapseBy>,
    /// With `collapse`: the answer gains the number of matches that are not the first of their group.
    #[serde(skip_serializing_if = "Not::not")]
    pub folded: bool,
    /// Each hit gains up to this many passages; 1 to 10.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passages: Option<u64>,
    /// Also leave out documents whose three revisions differ.
    #[serde(skip_serializing_if = "Not::not")]
    pub same_revision: bool,
    /// The dense stage scans every vector.
    #[serde(skip_serializing_if = "Not::not")]
    pub exact: bool,
    #[serde(skip_serializing_if = "Not::not")]
    pub snippets: bool,
    /// As `snippets`, and each snippet gains `elsewhere` if it lacks something that the query requires.
    #[serde(skip_serializing_if = "Not::not")]
    pub elsewhere: bool,
    /// The answer gains a receipt, which reopens it after its commits have expired.
    #[serde(skip_serializing_if = "Not::not")]
    pub receipt: bool,
    /// The answer gains the number of eligible documents that match `text` and `filter`. With this, `facets`, `sort` or
    /// `since`, a case's name or full citation in `text` matches only as a whole.
    #[serde(skip_serializing_if = "Not::not")]
    pub total: bool,
    /// The answer gains the values that those documents have in these fields; up to 16.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<Vec<String>>,
    /// One field. The hits are all those documents, in its order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sort: Option<BTreeMap<String, Direction>>,
    /// The hits are all the matches of `text` and `filter` that became eligible, or that a writer changed, after these
    /// commits. Words such as `when` match nothing by themselves. The first page's `session` is the next search's `since`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<Session>,
}

impl SearchRequest {
    pub const DEFAULT_LIMIT: u64 = 10;
    pub const DEFAULT_CANDIDATES: u64 = 100;
    pub const DEFAULT_TIMEOUT_MS: u64 = 2000;

    pub fn limit(&self) -> u64 {
        self.limit.unwrap_or(Self::DEFAULT_LIMIT)
    }

    pub fn candidates(&self) -> u64 {
        self.candidates.unwrap_or(Self::DEFAULT_CANDIDATES.max(self.limit()))
    }

    pub fn timeout_ms(&self) -> u64 {
        self.timeout_ms.unwrap_or(Self::DEFAULT_TIMEOUT_MS)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse {
    pub hits: Vec<Hit>,
    #[schema(value_type = ByIndex<Stage>)]
    pub stages: Stages,
    #[schema(value_type = String, format = DateTime)]
    pub oldest_commit_time: Timestamp,
    /// The largest of the stages' figures.
    pub staleness_ms: u64,
    pub session: Session,
    /// Null once the candidates run out.
    pub cursor: Option<String>,
    /// The value of `candidates`, if a gathering stage reached it. More documents may then match than the pages
    /// list. Null if they list every match.
    pub cut_at: Option<u32>,
    /// If the search has `text`: the query as it was read, with each citation in braces and each group in parentheses.
    /// Sent as `text` with the same `syntax`, it gives the same answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub understood: Option<String>,
    /// If the search asked: each word that `text` seeks, followed by the other forms that `plurals` finds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forms: Option<Vec<Vec<String>>>,
    /// For `POST /v1/receipts/open`, if the search asked for one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// If the search asked: how many eligible documents match `text` and `filter`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub total: Option<u64>,
    /// If the search asked: how many of those documents `collapse` leaves out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub folded: Option<u64>,
    /// If the search asked: each field's 1,000 commonest values, and how many of those documents have each.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<BTreeMap<String, BTreeMap<String, u64>>>,
    /// With `facets`: the fields that have more values than it lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets_cut: Option<Vec<String>>,
    /// Why the search may have found nothing by mistake. Show these wherever its hits or its total are shown.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<Warning>,
    /// The filings that `like` and `cites` name, in that order. Only a receipt keeps them.
    #[serde(skip)]
    pub sources: Vec<Hit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Warning {
    pub code: WarningCode,
    /// The field of the filter that it is about.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// Whole sentences, for the person who searched.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WarningCode {
    /// `text` has no words.
    NoWords,
    /// No eligible document has the field.
    UnknownField,
    /// Some have the field, but none meets the filter's conditions on it.
    UnmatchedValue,
    /// There was no time to check the filter.
    FilterUnchecked,
    /// The commits in `at` are from before an upgrade. They are searched by today's rules, so the answer may differ from one given then.
    MayDiffer,
    /// `since` is from before a restore or a change of the searched field, or names commits that were lost, so every match is listed.
    UnknownSince,
    /// With `collapse`, a seal since the first page has taken a group from the list, although it still has a match.
    GroupsLeftOut,
    /// Under the legal ranking, no eligible filing has a case citation of `text` as its own. Or the filing of `cites` has no citation.
    UnknownCitation,
    /// One has, but under another name than `text` gives it.
    NameDiffers,
    /// An `&` in `text` may be part of a case's name or may mean `AND`. The message says which was taken.
    TwoReadings,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

impl SearchResponse {
    /// The commits that repeat this search.
    pub fn at(&self) -> Commits {
        self.stages.map(|stage| stage.commit)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    pub id: String,
    /// The value that orders the hits, or 0 under `sort`.
    pub score: f32,
    /// A gathering stage's score is null if it did not put this hit forward.
    #[schema(value_type = StageScores)]
    pub scores: Scores,
    #[schema(value_type = ByIndex<u64>)]
    pub revisions: PerIndex<Revision>,
    pub fields: Fields,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snippet: Option<Snippet>,
    /// If the search asked. The best is first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passages: Option<Vec<Passage>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// That of the keyword row. Only a receipt keeps it.
    #[serde(skip)]
    pub stamp: tidemark_core::TextStamp,
}

pub type Scores = PerIndex<Option<f32>>;

#[derive(ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
struct StageScores {
    keyword: Option<f32>,
    dense: Option<f32>,
    token: Option<f32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snippet {
    pub text: String,
    /// Start and end in code points of `text`, the end exclusive.
    #[schema(value_type = Vec<Vec<u32>>)]
    pub highlights: Vec<(u32, u32)>,
    /// If the search asked: up to two more passages, each with a part of the query that this one lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub elsewhere: Vec<Snippet>,
}

/// A part of a filing's text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    pub text: String,
    /// Start and end in code points of this `text`, the end exclusive.
    #[schema(value_type = Vec<Vec<u32>>)]
    pub highlights: Vec<(u32, u32)>,
    /// In code points of the filing's text.
    pub start: u32,
    pub end: u32,
    /// The page on which it begins, if the filing's own star page marks leave no doubt.
    pub page: Option<StarPage>,
    /// The page on which it ends, if that is a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_page: Option<StarPage>,
    /// The one of the filing's citations that `page` belongs to, or null. Only a receipt from before 0.6.0 lacks the key.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reporter: Option<Option<String>>,
    /// Null where the text does not say, or says both. Only a receipt from before 0.6.0 lacks the key.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Part>)]
    pub part: Option<Option<Part>>,
}

/// Tells a null from a key that is absent, so that a receipt opens as it was made.
fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(value: D) -> Result<Option<T>, D::Error> {
    T::deserialize(value).map(Some)
}

/// Whose words a passage has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    Majority,
    Concurrence,
    Dissent,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Majority => "majority",
            Self::Concurrence => "concurrence",
            Self::Dissent => "dissent",
            Self::Other => "another part",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum StarPage {
    Number(u32),
    /// Such as `364A`.
    Lettered(String),
}

impl fmt::Display for StarPage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(page) => page.fmt(f),
            Self::Lettered(page) => page.fmt(f),
        }
    }
}

pub type Stages = PerIndex<Stage>;

/// The pinned view of one index, and how stale it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stage {
    #[schema(value_type = u64)]
    pub commit: Commit,
    #[schema(value_type = String, format = DateTime)]
    pub commit_time: Timestamp,
    /// The least watermark among the index's writers.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub source_time: Option<Timestamp>,
    /// When another index first got the oldest unsealed document that this view lacks and no waiver covers.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub missing_since: Option<Timestamp>,
    pub staleness_ms: u64,
    /// The commit up to which this index's deletes were checked.
    #[schema(value_type = u64)]
    pub deletes_through: Commit,
    /// How many documents would have been candidates, had this index received them, or under `same_revision` their
    /// newest revision. Null only in a refusal.
    pub left_out: Option<u32>,
}
