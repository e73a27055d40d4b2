//! All that a keyword put is tested against: the orders, and whether the cluster is being refilled.
//!
//! During a *refill* writers deliver history again, so a revision that is new here may have been replaced long ago, or may be
//! one that an ended order covered. A restore, a forced recovery, an import or an admin begins it. Only an admin ends it.

use std::sync::Arc;

use tidemark_core::{Timestamp, short_hash};

use crate::{Edition, EndedOrders, OrderBook, Orders, RuleId, RulesVersion, StandingOrder, StandingOrders};

#[derive(Clone, Copy)]
pub struct Screen<'a> {
    pub book: &'a OrderBook,
    pub refilling_since: Option<Timestamp>,
    /// A forced recovery may have lost every order, while the shards still have their veils and doubts.
    pub was_recovered: bool,
}

impl Screen<'_> {
    pub fn version(self) -> RulesVersion {
        RulesVersion(self.book.version().0 ^ self.salt())
    }

    /// A copy of the standing orders, unless the caller has their edition.
    pub fn standing_unless(self, known: Edition) -> Option<Arc<StandingOrders>> {
        let copy = || self.copy(self.book.standing()).with(self.book.conversions.clone());
        (known != self.edition()).then(copy).map(Arc::new)
    }

    pub fn orders(self) -> Orders {
        Orders {
            standing: self.standing_unless(0).unwrap_or_default(),
            ended: self.book.ended_unless(0).unwrap_or_default(),
        }
    }

    /// The orders with one filter. Their version is that of them all.
    pub fn orders_of(self, rule: RuleId) -> Orders {
        let ended = self.book.ended_of(rule).cloned().collect();
        Orders {
            standing: Arc::new(self.copy(self.book.standing_of(rule))),
            ended: Arc::new(EndedOrders::new(self.book.ended_edition, ended)),
        }
    }

    fn copy<'a>(self, orders: impl Iterator<Item = &'a StandingOrder>) -> StandingOrders {
        let mut copy = StandingOrders::new(self.version(), self.edition(), orders.cloned().collect());
        copy.is_refilling = self.refilling_since.is_some();
        copy.has_ended = self.has_ended();
        copy
    }

    fn has_ended(self) -> bool {
        !self.book.ended.is_empty() || self.was_recovered
    }

    fn edition(self) -> Edition {
        self.book.standing_edition ^ self.salt()
    }

    /// During a refill puts are tested against the ended orders too, so a change to those must turn earlier tests away.
    fn salt(self) -> u64 {
        self.refilling_since
            .map_or(self.has_ended().into(), |since| short_hash(&(since, self.book.ended_edition)))
    }
}
