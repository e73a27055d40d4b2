//! Orders to seal by filter, while they stand and after they have ended. All of these types are stored.
//!
//! Every commit here is a keyword commit as clients see it. Those numbers go on rising across restores and forced
//! recoveries, so no verdict compares two clusters' clocks.

use std::{fmt, num::ParseIntError, ops::RangeInclusive, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, Filter, HashedFilter, OrderRef, Revision, Timestamp, limits::MAX_REVISION,
    short_hash,
};

use crate::earlier::PastEnd;

/// A hash of a filter. A rule's [public id](crate::Orders::public_id) begins with it, so a rule that is made twice is listed once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RuleId(pub(crate) u64);

impl RuleId {
    pub fn of(filter: &Filter) -> Self {
        Self(short_hash(filter))
    }

    /// The ids that orders with this filter can have.
    pub(crate) fn orders(self) -> RangeInclusive<OrderId> {
        OrderId { rule: self, nonce: 0 }..=OrderId { rule: self, nonce: u64::MAX }
    }
}

impl fmt::Display for RuleId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for RuleId {
    type Err = ParseIntError;

    /// Takes a public id too.
    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text.split_once('-').map_or(text, |(rule, _)| rule), 16).map(Self)
    }
}

/// Names one order in every cluster that learns of it. A rule that is lifted and made again is two orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OrderId {
    pub rule: RuleId,
    /// As good as random, except for what earlier releases made.
    pub nonce: u64,
}

impl OrderId {
    /// The top bits of every nonce since 0.5.0. An import hides an order's age from all else.
    const NEW: u64 = 0x7e05 << 48;
    /// Those of a rule that was made from an old rule's filter alone.
    const ADOPTED: u64 = 0x7e06 << 48;
    const RANDOM_BITS: u64 = (1 << 48) - 1;

    pub fn new_nonce(random: u64) -> u64 {
        Self::NEW | random & Self::RANDOM_BITS
    }

    pub fn adopted_nonce(random: u64) -> u64 {
        Self::ADOPTED | random & Self::RANDOM_BITS
    }

    pub(crate) fn has_new_nonce(self) -> bool {
        self.nonce & !Self::RANDOM_BITS == Self::NEW
    }
}

impl From<OrderId> for OrderRef {
    fn from(OrderId { rule, nonce }: OrderId) -> Self {
        Self { rule: rule.0, nonce }
    }
}

impl From<OrderRef> for OrderId {
    fn from(OrderRef { rule, nonce }: OrderRef) -> Self {
        Self { rule: RuleId(rule), nonce }
    }
}

/// Which revisions an order withholds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    Through(Revision),
    Forever,
}

impl Extent {
    pub fn through(self) -> Revision {
        match self {
            Self::Through(revision) => revision,
            Self::Forever => Revision(MAX_REVISION),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealOrder {
    pub id: OrderId,
    pub filter: Arc<Filter>,
    pub extent: Extent,
    /// The commit time at which this cluster, or the one that it was restored from, learnt of it.
    pub created: Timestamp,
}

impl SealOrder {
    pub fn new(filter: Arc<Filter>, extent: Extent, created: Timestamp, nonce: u64) -> Self {
        Self { id: OrderId { rule: RuleId::of(&filter), nonce }, filter, extent, created }
    }

    /// The order for a rule of 0.3.0 or earlier. A cluster, its backups and its files all arrive at the same id.
    pub fn of_earlier_rule(filter: Arc<Filter>, created: Timestamp) -> Self {
        Self::new(filter, Extent::Forever, created, short_hash(&created))
    }

    /// Whether it is such an order. An import gives it another `created`, and then this can't tell.
    pub(crate) fn is_earlier_rule(&self) -> bool {
        self.id.nonce == short_hash(&self.created)
    }

    pub fn rule(&self) -> RuleId {
        self.id.rule
    }

    pub fn is_forever(&self) -> bool {
        self.extent == Extent::Forever
    }
}

/// An order that every keyword put is tested against.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandingOrder {
    pub order: SealOrder,
    /// An operator gave it to this cluster.
    pub is_own: bool,
    /// This cluster has withheld the matching rows that it had before the order.
    pub is_swept: bool,
    /// It came with a restore, and the old cluster had ended its sweep.
    pub is_swept_by_ancestor: bool,
    /// The commit from which no match was shown, here or in the cluster that this one was restored from.
    pub swept_at: Option<Commit>,
}

impl StandingOrder {
    /// Another cluster's order, of which nothing more is known.
    pub fn foreign(order: SealOrder) -> Self {
        Self { order, is_own: false, is_swept: false, is_swept_by_ancestor: false, swept_at: None }
    }

    /// What it leaves if it is lifted now.
    pub fn lifted(&self) -> EndedOrder {
        EndedOrder { filter: self.hashed_filter(), ..self.ended() }.lifted()
    }

    /// Whether 0.2.0 may have made it of a long whole number, of which it kept only the nearest double.
    pub(crate) fn may_be_rounded(&self) -> bool {
        let hides_its_age = !self.is_own && !self.order.id.has_new_nonce();
        self.order.is_forever() && (hides_its_age || self.order.is_earlier_rule())
    }

    /// It matches all that this order does.
    pub fn hashed_filter(&self) -> Arc<HashedFilter> {
        let hash = if self.may_be_rounded() { HashedFilter::of_rounded } else { HashedFilter::of };
        Arc::new(hash(&self.order.filter))
    }

    /// What it left when it ended before 0.6.0.
    pub fn ended(&self) -> EndedOrder {
        EndedOrder {
            id: self.order.id,
            filter: Arc::new(HashedFilter::of_spellings(&self.order.filter)),
            through: self.order.extent.through(),
            binds_before: self.swept_at.unwrap_or_default(),
            end: self.swept_at.map_or(End::Withdrawn, End::Swept),
        }
    }
}

/// An order that is over. Its sweep could not find the matching revisions that had expired, and receipts and backups may
/// still have those. So it is kept for ever, with its filter's values hashed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndedOrder {
    pub id: OrderId,
    pub filter: Arc<HashedFilter>,
    pub through: Revision,
    /// It concerns only the receipts and backups from before this commit. That is the end of its sweep if it stood here,
    /// and otherwise the commit at which this cluster learnt of it.
    pub binds_before: Commit,
    pub end: End,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum End {
    /// A rule was lifted before its sweep ended. That makes it a mistake, and it binds nothing.
    Withdrawn,
    /// Every match that this cluster or an ancestor had before this commit was by then sealed or replaced.
    Swept(Commit),
    /// Neither this cluster nor an ancestor swept for it, so they may rightly show a match.
    Unswept,
    /// It is a past seal of 0.3.0 or earlier.
    Earlier(PastEnd),
    /// An admin recorded it while matches were shown, as for a seal that was lost. Unlike an imported order, it may lack
    /// its deletes, so a later revision that matches may be the redaction of a cited one.
    Recorded,
    /// It is another cluster's, and this one has yet to look through its own rows for it. Then it becomes [`Self::Swept`] at
    /// this commit, or [`Self::Unswept`] if there is none. It binds as those do.
    Imported(Option<Commit>),
    /// An admin has lifted it since 0.6.0. If it was [`Self::Earlier`], it still binds by that.
    Lifted(Option<PastEnd>),
}

impl EndedOrder {
    /// Whether it is an *old seal*, which withholds the puts that match. Releases before 0.6.0 ended an order with its sweep, or
    /// let it be lifted while its docket was still sealed, so only an admin can say that it is over.
    pub fn stands(&self) -> bool {
        !matches!(self.end, End::Withdrawn | End::Lifted(_))
    }

    /// It then binds only the rows from before it.
    pub fn lifted(&self) -> Self {
        Self { end: if self.stands() { End::Lifted(self.past()) } else { self.end }, ..self.clone() }
    }

    pub(crate) fn past(&self) -> Option<PastEnd> {
        match self.end {
            End::Earlier(past) | End::Lifted(Some(past)) => Some(past),
            _ => None,
        }
    }

    /// Whether a receipt of this keyword commit came before it.
    pub fn binds_receipt(&self, at: CommitStamp) -> bool {
        at.commit < self.binds_before
            && self.end != End::Withdrawn
            && self.past().is_none_or(|past| past.reach.includes(at.commit, at.time))
    }

    /// Whether its sweep may have missed a row that a backup or a stranded replica had at this keyword commit.
    pub(crate) fn binds_row(&self, at: CommitStamp) -> bool {
        self.binds_receipt(at)
            || at.commit < self.binds_before && self.past().is_some_and(|it| it.swept_after(at))
    }

    /// As it is handed to a cluster that may have rows which it covered.
    pub fn imported(&self) -> Self {
        let end = match self.end {
            End::Swept(commit) => End::Imported(Some(commit)),
            End::Unswept => End::Imported(None),
            End::Earlier(past) => End::Imported(past.swept_at()),
            End::Withdrawn | End::Recorded | End::Imported(_) | End::Lifted(_) => self.end,
        };
        Self { end, ..self.clone() }
    }

    pub fn awaits_sweep(&self) -> bool {
        matches!(self.end, End::Imported(_))
    }
}
