//! Seal rules, which the keyword index's sequencer keeps.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    num::ParseIntError,
    str::FromStr,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Filter, HashedFilter, Revision, Timestamp, ValueHash, limits::MAX_REVISION};

use crate::Call;

/// A hash of a rule's filter, so that a rule which is made twice is kept once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RuleId(u64);

impl RuleId {
    pub fn of(filter: &Filter) -> Self {
        let encoded = postcard::to_stdvec(filter).expect("a filter is plain data");
        Self(u64::from_le_bytes(
            *blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes"),
        ))
    }
}

impl fmt::Display for RuleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for RuleId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// Names a set of rules. It depends on the set alone, so it keeps its meaning even if a forced recovery takes the
/// log back. The default is that of no rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesVersion(u64);

impl RulesVersion {
    /// Accounts for a rule that was added or lifted.
    pub fn toggle(&mut self, rule: RuleId) {
        self.0 ^= rule.0;
    }
}

/// Seals every filing whose fields match, when the keyword index receives it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub filter: Arc<Filter>,
    pub created: Timestamp,
    /// The matching filings that the index had before the rule have all been sealed.
    pub swept: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RuleBook {
    pub version: RulesVersion,
    pub rules: BTreeMap<RuleId, Rule>,
    /// Differs after any change, so that a caller who has the book is not sent it again. 0 for an empty book.
    pub edition: u64,
}

/// A seal by filter that left no rule, or whose rule was lifted. It could not delete the matching revisions that had
/// expired, and receipts may still cite those.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredPastSeal", into = "StoredPastSeal")]
pub struct PastSeal {
    /// That of a rule with its filter.
    pub id: RuleId,
    pub filter: Arc<HashedFilter>,
    pub through: Revision,
    /// A keyword commit time of the cluster that made it.
    pub ended: Timestamp,
    /// Every revision that matches and that the keyword index received before this time is sealed or replaced.
    pub swept_before: Option<Timestamp>,
    pub reach: Reach,
}

/// The receipts that came before a past seal, by their keyword commits.
///
/// Commit times order only one cluster's commits. The numbers that clients see also rise across every restore and forced
/// recovery, whatever the clocks say. So a time is needed only by a seal that has no number: an exported one, or an old one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    commit: Option<Commit>,
    time: Option<Timestamp>,
}

impl Reach {
    pub fn through_commit(commit: Commit) -> Self {
        Self { commit: Some(commit), time: None }
    }

    pub fn through_time(time: Timestamp) -> Self {
        Self { commit: None, time: Some(time) }
    }

    pub fn commit(self) -> Option<Commit> {
        self.commit
    }

    pub fn with_commit(self, commit: Option<Commit>) -> Self {
        Self { commit, ..self }
    }

    pub fn includes(self, commit: Commit, time: Timestamp) -> bool {
        Some(commit) <= self.commit || Some(time) <= self.time
    }
}

impl PastSeal {
    /// The same seal, once a restore has added `offset` to its cluster's commit numbers.
    pub fn offset_by(&self, offset: u64) -> Self {
        let commit = self.reach.commit.map(|commit| Commit(commit.0 + offset));
        Self { reach: Reach { commit, ..self.reach }, ..self.clone() }
    }

    /// The same seal in a restored cluster, all of whose backups come after it, whatever its clocks say.
    pub fn inherited(self) -> Self {
        Self { swept_before: self.swept_before.map(|_| Timestamp(0)), ..self }
    }

    /// For each keyword revision, with its fields as JSON, whether any of the seals would have covered it.
    pub fn cover<'a>(
        seals: impl Iterator<Item = &'a Self>,
        revisions: impl Iterator<Item = (Revision, &'a str)>,
    ) -> Vec<bool> {
        let read = |(revision, json)| {
            let fields = Filter::read_fields(json);
            (revision, ValueHash::all_of(&fields), fields)
        };
        let revisions = Vec::from_iter(revisions.map(read));
        let of_any = revisions.iter().flat_map(|(_, hashes, _)| hashes).copied().collect();
        let relevant = Vec::from_iter(seals.filter(|seal| seal.filter.may_match(&of_any)));
        let is_covered = |(revision, hashes, fields)| {
            relevant.iter().any(|seal| revision <= seal.through && seal.filter.matches(&fields, &hashes))
        };
        revisions.into_iter().map(is_covered).collect()
    }

    /// Adds another use of the same filter, through the same revision.
    pub fn join(&mut self, other: &Self) {
        self.ended = self.ended.max(other.ended);
        self.swept_before = self.swept_before.max(other.swept_before);
        self.reach.commit = self.reach.commit.max(other.reach.commit);
        self.reach.time = self.reach.time.max(other.reach.time);
    }

    /// Whether it records that this rule, of the same filter, was lifted.
    pub fn ends(&self, rule: &Rule) -> bool {
        self.through == Revision(MAX_REVISION) && rule.created <= self.ended
    }
}

/// The form that logs and backups hold.
#[derive(Serialize, Deserialize)]
struct StoredPastSeal(RuleId, Arc<HashedFilter>, Revision, Timestamp, StoredRest);

/// Format 3 has an optional `swept_before` here, which is encoded as the first two are.
#[derive(Serialize, Deserialize)]
enum StoredRest {
    Unswept,
    Swept(Timestamp),
    WithReach(Option<Timestamp>, Reach),
}

impl From<StoredPastSeal> for PastSeal {
    fn from(StoredPastSeal(id, filter, through, ended, rest): StoredPastSeal) -> Self {
        let (swept_before, reach) = match rest {
            StoredRest::Unswept => (None, Reach::through_time(ended)),
            StoredRest::Swept(before) => (Some(before), Reach::through_time(ended)),
            StoredRest::WithReach(swept_before, reach) => (swept_before, reach),
        };
        Self { id, filter, through, ended, swept_before, reach }
    }
}

impl From<PastSeal> for StoredPastSeal {
    /// An old seal keeps its size, on which the outcome of an old tick may depend.
    fn from(PastSeal { id, filter, through, ended, swept_before, reach }: PastSeal) -> Self {
        let rest = match reach == Reach::through_time(ended) {
            true => swept_before.map_or(StoredRest::Unswept, StoredRest::Swept),
            false => StoredRest::WithReach(swept_before, reach),
        };
        Self(id, filter, through, ended, rest)
    }
}

/// All that the sequencer keeps of seals by filter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FilterSeals {
    pub book: RuleBook,
    pub past: Vec<PastSeal>,
    /// The rules that came by [`RuleChange::Import`], and have not been made here since.
    pub imported: BTreeSet<RuleId>,
    /// The rules that came by [`RuleChange::Restore`], each with its `swept_by`.
    pub restored: BTreeMap<RuleId, Commit>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RuleChange {
    /// A rule that exists stops counting as imported, and loses its `swept_by` unless `created` is its own. A new one is
    /// dated now, unless `created` says otherwise.
    Add {
        filter: Arc<Filter>,
        created: Option<Timestamp>,
    },
    /// Names when the rule was made, since a sweep says nothing of a rule that was lifted and made again.
    MarkSwept {
        rule: RuleId,
        created: Timestamp,
    },
    Lift(RuleId),
    AddPastSeal(PastSeal),
    /// As `Add`, for another cluster's rule. A rule that exists does not become imported.
    Import {
        filter: Arc<Filter>,
        created: Option<Timestamp>,
    },
    /// As one of those, for a backup's rule. It is dated no later than now, so that all that happens here comes after it.
    Restore {
        filter: Arc<Filter>,
        created: Timestamp,
        is_imported: bool,
        /// A keyword commit of the old cluster, as its clients see it, by which it had swept for the rule. A later receipt
        /// can cite a match only if the rule had been lifted there. [`Commit::NEVER`] if none is known.
        swept_by: Commit,
    },
}

/// Asks the keyword index's leader for its rules. The reply covers every change that has been acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRules {
    pub known_edition: u64,
}

impl Call for GetRules {
    const METHOD: u16 = 340;
    /// `None` if the caller's edition is the newest.
    type Reply = Option<FilterSeals>;
}

/// As [`GetRules`], for what concerns one filter. The book's version is that of all the rules.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRule(pub RuleId);

impl Call for GetRule {
    const METHOD: u16 = 341;
    type Reply = FilterSeals;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_past_seal_of_format_3_goes_by_its_time_also_when_it_is_made_again() {
        for swept_before in [None, Some(Timestamp(400))] {
            let filter = HashedFilter::of(&Filter::default());
            let stored = (RuleId(7), filter, Revision(5), Timestamp(500), swept_before);
            let stored = postcard::to_stdvec(&stored).unwrap();
            let mut seal: PastSeal = postcard::from_bytes(&stored).unwrap();
            assert_eq!((seal.swept_before, postcard::to_stdvec(&seal).unwrap()), (swept_before, stored));

            seal.join(&PastSeal { reach: Reach::through_commit(Commit(9)), ..seal.clone() });
            let seal: PastSeal = postcard::from_bytes(&postcard::to_stdvec(&seal).unwrap()).unwrap();
            let receipts = [(10, 500), (9, 501), (10, 501)];
            let bound = receipts.map(|(commit, time)| seal.reach.includes(Commit(commit), Timestamp(time)));
            assert_eq!(bound, [true, true, false]);
        }
    }
}
