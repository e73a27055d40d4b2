//! What the rules make of a receipt's hit.
//!
//! A rule that was swept before the receipt has had its say: the hit was shown then, so an admin had released it. A later rule's
//! sweep may have missed the cited text, which an edit had replaced. So the receipt's own copy of the fields is tested.
//!
//! A rule no longer counts for a filing that an admin has released from it whole, since that shows even the drafts.
//! A lifted rule can be released itself, which also reaches the filings that it never withheld. That release is kept like a filing's,
//! under a key of the rule's own, so backups, exports and audit logs carry it.

use tidemark_core::{CommitStamp, DocKey, OrderRef, Revision, Settled, short_hash};

use crate::{End, EndedOrder, OrderId, Orders, StandingOrder};

/// The rules that match a hit, and came after its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LaterRules {
    None,
    /// As [`Self::Swept`], but all have been lifted, so an admin may yet release them.
    Lifted,
    /// So if searches show the cited text, an admin has released it.
    Swept,
    /// One of them has yet to look through this cluster's rows.
    Unswept,
}

/// The nonce of the release which records that a filing was released whole from an order. No doubt has it. Part of the stored format.
pub(crate) fn nonce_of_whole_release(order: OrderRef) -> u64 {
    short_hash(&("released whole", order))
}

impl OrderId {
    /// Ends what the order does to older receipts. Part of the stored format.
    pub fn release(self) -> Settled {
        let key = DocKey::of(&format!("\0rule {} {:016x}", self.rule, self.nonce));
        Settled::release(key, nonce_of_whole_release(self.into()))
    }
}

impl EndedOrder {
    pub fn is_lifted(&self) -> bool {
        matches!(self.end, End::Lifted(_))
    }
}

impl Orders {
    /// The keys that have any [releases](OrderId::release) of the lifted rules which match these fields.
    pub fn lifted_keys(&self, fields: &str) -> Vec<DocKey> {
        let lifted = self.ended.matches(fields).into_iter().filter(|(it, _)| it.is_lifted());
        lifted.map(|(it, _)| it.id.release().key).collect()
    }

    /// `at` is the receipt's keyword commit, as clients saw it. `settled` are the filing's releases, and those of the rules.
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
        let of_sweep = |is_swept| if is_swept { LaterRules::Swept } else { LaterRules::Unswept };
        let standing = self.standing.matching(fields).into_iter().filter(is_later);
        let standing = standing.map(|it| (it.order.id, of_sweep(it.is_swept)));
        let binds = |it: &&EndedOrder| revision <= it.through && it.binds_receipt(at);
        let ended = self.ended.matches(fields).into_iter().map(|(it, _)| it).filter(binds);
        let ended = ended.map(|it| match it.is_lifted() {
            true => (it.id, LaterRules::Lifted),
            false => (it.id, of_sweep(!it.awaits_sweep())),
        });
        let counts = |&(order, state): &(OrderId, LaterRules)| {
            let nonce = nonce_of_whole_release(order.into());
            state == LaterRules::Unswept || settled.iter().all(|it| it.nonce != nonce)
        };
        standing.chain(ended).filter(counts).map(|(_, state)| state).max().unwrap_or(LaterRules::None)
    }
}
