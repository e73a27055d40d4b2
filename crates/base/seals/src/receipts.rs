//! What the rules make of a receipt's hit.
//!
//! A rule that was swept before the receipt has had its say: the hit was shown then, so an admin had released it. A later rule's
//! sweep may have missed the cited text, which an edit had replaced. So the receipt's own copy of the fields is tested.
//!
//! A rule no longer counts for a filing that an admin has released from it whole, since that shows even the drafts.

use tidemark_core::{CommitStamp, OrderRef, Revision, Settled, short_hash};

use crate::{EndedOrder, OrderId, Orders, StandingOrder};

/// The rules that match a hit, and came after its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LaterRules {
    None,
    /// So if searches show the cited text, an admin has released it.
    Swept,
    /// One of them has yet to look through this cluster's rows.
    Unswept,
}

/// The nonce of the release which records that a filing was released whole from an order. No doubt has it. Part of the stored format.
pub(crate) fn nonce_of_whole_release(order: OrderRef) -> u64 {
    short_hash(&("released whole", order))
}

impl Orders {
    /// `at` is the receipt's keyword commit, as clients saw it. `settled` are the filing's releases.
    pub fn later_rules(
        &self,
        fields: &str,
        revision: Revision,
        at: CommitStamp,
        settled: &[Settled],
    ) -> LaterRules {
        let is_later = |it: &&StandingOrder| {
            revision <= it.order.extent.through()
                && (!it.is_swept || it.swept_at.is_none_or(|end| at.commit < end))
        };
        let standing =
            self.standing.matching(fields).into_iter().filter(is_later).map(|it| (it.order.id, it.is_swept));
        let binds = |it: &&EndedOrder| revision <= it.through && it.binds_receipt(at);
        let ended = self.ended.matches(fields).into_iter().map(|(it, _)| it).filter(binds);
        let all = standing.chain(ended.map(|it| (it.id, !it.awaits_sweep())));
        let state = |(order, is_swept): (OrderId, bool)| {
            let nonce = nonce_of_whole_release(order.into());
            match is_swept {
                false => LaterRules::Unswept,
                true if settled.iter().any(|it| it.nonce == nonce) => LaterRules::None,
                true => LaterRules::Swept,
            }
        };
        all.map(state).max().unwrap_or(LaterRules::None)
    }
}
