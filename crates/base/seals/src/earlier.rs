//! The rules and past seals of 0.3.0 and earlier, as their logs, backups and files hold them, and the orders that they become.
//!
//! A rule becomes a standing order. A past seal becomes an ended one, which binds by the tests of those releases.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp, Filter, HashedFilter, Revision, Timestamp, short_hash};

use crate::{
    Edition, End, EndedOrder, EndedOrders, Extent, Moment, OrderBook, OrderId, Refused, RuleId, RulesVersion,
    SealOrder, StandingOrder,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub filter: Arc<Filter>,
    pub created: Timestamp,
    pub swept: bool,
}

impl From<Rule> for StandingOrder {
    fn from(Rule { filter, created, swept }: Rule) -> Self {
        let order = SealOrder::of_earlier_rule(filter, created);
        Self { is_swept: swept, swept_at: swept.then_some(Commit::NEVER), ..Self::foreign(order) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RuleBook {
    pub version: RulesVersion,
    pub rules: BTreeMap<RuleId, Rule>,
    pub edition: Edition,
}

/// A seal by filter that left no rule, or whose rule was lifted. Seals with the same filter and `through` shared one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredPastSeal", into = "StoredPastSeal")]
pub struct PastSeal {
    pub id: RuleId,
    pub filter: Arc<HashedFilter>,
    pub through: Revision,
    /// A keyword commit time of the cluster that made it.
    pub ended: Timestamp,
    /// Every matching revision that the keyword index received before this time is sealed or replaced.
    pub swept_before: Option<Timestamp>,
    pub reach: Reach,
}

/// The receipts that came before a past seal, by their keyword commits or those commits' times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    pub commit: Option<Commit>,
    pub time: Option<Timestamp>,
}

impl Reach {
    pub fn through_time(time: Timestamp) -> Self {
        Self { commit: None, time: Some(time) }
    }

    pub fn includes(self, commit: Commit, time: Timestamp) -> bool {
        Some(commit) <= self.commit || Some(time) <= self.time
    }
}

#[derive(Serialize, Deserialize)]
struct StoredPastSeal(RuleId, Arc<HashedFilter>, Revision, Timestamp, StoredRest);

/// The log's format 3 has an optional `swept_before` here, which is encoded as the first two are.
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
    fn from(PastSeal { id, filter, through, ended, swept_before, reach }: PastSeal) -> Self {
        Self(id, filter, through, ended, StoredRest::WithReach(swept_before, reach))
    }
}

impl From<PastSeal> for EndedOrder {
    fn from(PastSeal { id, filter, through, ended, swept_before, reach }: PastSeal) -> Self {
        let past = PastEnd { ended, swept_before, reach };
        let id = OrderId { rule: id, nonce: short_hash(&(through, past)) };
        Self { id, filter, through, binds_before: Commit::NEVER, end: End::Earlier(past) }
    }
}

impl EndedOrder {
    /// Whether it is the end of that order. Earlier releases noted a lift only as a past seal, with no id.
    pub fn ends(&self, order: &SealOrder) -> bool {
        let Some(past) = self.past() else { return self.id == order.id };
        let is_lift = self.through == Extent::Forever.through() && past.swept_before.is_some();
        is_lift && order.is_earlier_rule() && self.id.rule == order.rule() && order.created <= past.ended
    }

    /// Both must have one filter.
    fn has_joined(&self, theirs: &Self) -> bool {
        let (Some(own), End::Earlier(past)) = (self.past(), theirs.end) else { return false };
        // A restore set the time of a sweep to 0.
        let has_sweep = past.swept_before <= own.swept_before || own.swept_before == Some(Timestamp(0));
        self.through == theirs.through
            && has_sweep
            && past.ended <= own.ended
            && past.reach.commit <= own.reach.commit
    }
}

/// The fields of a [`PastSeal`] that say what it binds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastEnd {
    ended: Timestamp,
    swept_before: Option<Timestamp>,
    pub(crate) reach: Reach,
}

impl PastEnd {
    pub(crate) fn swept_at(self) -> Option<Commit> {
        self.swept_before.and(self.reach.commit)
    }

    pub(crate) fn swept_after(self, at: CommitStamp) -> bool {
        Some(at.time) < self.swept_before
    }
}

/// What the logs of those releases have in place of an [`OrderChange`](crate::OrderChange).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RuleChange {
    Add { filter: Arc<Filter>, created: Option<Timestamp> },
    MarkSwept { rule: RuleId, created: Timestamp },
    Lift(RuleId),
    AddPastSeal(PastSeal),
    Import { filter: Arc<Filter>, created: Option<Timestamp> },
    Restore { filter: Arc<Filter>, created: Timestamp, is_imported: bool, swept_by: Commit },
}

impl OrderBook {
    /// Takes over a sequencer's snapshot. `restored` has the commit by which the old cluster had swept for each such rule.
    pub fn of_earlier_release(
        book: RuleBook,
        past: impl IntoIterator<Item = PastSeal>,
        imported: &BTreeSet<RuleId>,
        restored: &BTreeMap<RuleId, Commit>,
    ) -> Self {
        let now = Moment {
            commit: Commit::NEVER,
            time: Timestamp(0),
            edition: book.edition,
            shown_through: None,
            is_earlier: true,
            lifts_for_good: false,
        };
        let mut orders = Self::default();
        for (id, rule) in book.rules {
            let mut standing = StandingOrder::from(rule);
            standing.is_own = !imported.contains(&id) && !restored.contains_key(&id);
            standing.swept_at = standing.swept_at.map(|unknown| *restored.get(&id).unwrap_or(&unknown));
            orders.has_undated_sweeps |= standing.is_swept;
            orders.insert_standing(standing, now).expect("the limits on rules are the same");
        }
        past.into_iter().for_each(|seal| orders.insert_ended(seal.into(), now));
        orders
    }

    /// Applies a change in an old log. The rules' version must follow the course that it took then, since it decided which
    /// writes were saved.
    pub fn replay(&mut self, change: &RuleChange, now: Moment) -> Result<(), Refused> {
        let id_of = |rule| self.rule(rule).next().map(|it| it.order.id).ok_or(Refused::NoSuchRule);
        let (filter, created, is_own, swept_at) = match change {
            RuleChange::Add { filter, created } => (filter, created.unwrap_or(now.time), true, None),
            RuleChange::Import { filter, created } => (filter, created.unwrap_or(now.time), false, None),
            RuleChange::Restore { filter, created, swept_by, .. } => {
                (filter, now.time.min(*created), false, Some(*swept_by).filter(|&it| it != Commit::NEVER))
            }
            RuleChange::MarkSwept { rule, created } => {
                let id = id_of(*rule)?;
                if self.standing[&id].order.created != *created {
                    return Err(Refused::NoSuchRule);
                }
                // A voter that starts from a later snapshot knows no commit for it, and all must agree.
                self.note_swept(id, Moment { commit: Commit::NEVER, ..now });
                self.has_undated_sweeps = true;
                return Ok(());
            }
            RuleChange::Lift(rule) => {
                self.remove_standing(id_of(*rule)?, now);
                return Ok(());
            }
            RuleChange::AddPastSeal(seal) => {
                self.insert_ended(seal.clone().into(), now);
                return Ok(());
            }
        };
        let order = SealOrder::of_earlier_rule(filter.clone(), created);
        match id_of(order.rule()).ok().and_then(|id| self.standing.get_mut(&id)) {
            Some(standing) => {
                standing.is_own |= is_own;
                self.standing_edition = now.edition;
                Ok(())
            }
            None => {
                self.insert_standing(StandingOrder { is_own, swept_at, ..StandingOrder::foreign(order) }, now)
            }
        }
    }

    /// Gives the sweeps of earlier releases a commit. The sequencer calls it with its first commit after the upgrade.
    pub fn date_earlier_sweeps(&mut self, now: Moment) {
        if std::mem::take(&mut self.has_undated_sweeps) {
            for swept_at in self.standing.values_mut().filter_map(|it| it.swept_at.as_mut()) {
                *swept_at = now.commit.min(*swept_at);
                self.standing_edition = now.edition;
            }
        }
    }

    pub fn has_earlier_ends(&self) -> bool {
        self.ended.values().any(|it| matches!(it.end, End::Earlier(_)))
    }

    /// Past seals have one edition if they were replayed, and another if they came with a snapshot.
    pub fn renew_ended_edition(&mut self, edition: Edition) {
        if !self.ended.is_empty() {
            self.ended_edition = edition;
        }
    }

    /// Whether `theirs` is a past seal that has been joined into one which the book has.
    pub(crate) fn has_joined_earlier(&self, theirs: &EndedOrder) -> bool {
        self.ended_of(theirs.id.rule).any(|own| own.has_joined(theirs))
    }
}

impl EndedOrders {
    /// Whether `theirs` is a past seal that has been joined into one of these.
    pub fn has_joined_earlier(&self, theirs: &EndedOrder) -> bool {
        self.of_rule(theirs.id.rule).any(|own| own.has_joined(theirs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_past_seal_of_format_3_goes_by_its_time_also_once_it_is_stored_again() {
        for swept_before in [None, Some(Timestamp(400))] {
            let filter = HashedFilter::of(&Filter::default());
            let stored = (RuleId(7), filter, Revision(5), Timestamp(500), swept_before);
            let seal: PastSeal = postcard::from_bytes(&postcard::to_stdvec(&stored).unwrap()).unwrap();
            assert_eq!(seal.swept_before, swept_before);
            assert_eq!([500, 501].map(|time| seal.reach.includes(Commit(9), Timestamp(time))), [true, false]);
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&seal).unwrap()), Ok(seal));
        }
    }
}
