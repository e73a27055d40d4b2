//! What the rules make of a receipt's hit.
//!
//! A rule that was swept before the receipt has had its say: the hit was shown then, so an admin had released it. A later rule's
//! sweep may have missed the cited text, which an edit had replaced. So the receipt's own copy of the fields is tested.

use tidemark_core::{CommitStamp, Revision};

use crate::{EndedOrder, Orders, StandingOrder};

/// The rules that match a hit, and came after its receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LaterRules {
    None,
    /// So if searches show the cited text, an admin has released it.
    Swept,
    /// One of them has yet to look through this cluster's rows.
    Unswept,
}

impl Orders {
    /// `at` is the receipt's keyword commit, as clients saw it.
    pub fn later_rules(&self, fields: &str, revision: Revision, at: CommitStamp) -> LaterRules {
        let is_later = |it: &&StandingOrder| {
            revision <= it.order.extent.through()
                && (!it.is_swept || it.swept_at.is_none_or(|end| at.commit < end))
        };
        let standing = self.standing.matching(fields).into_iter().filter(is_later).map(|it| it.is_swept);
        let binds = |it: &&EndedOrder| revision <= it.through && it.binds_receipt(at);
        let ended = self.ended.matches(fields).into_iter().map(|(it, _)| it).filter(binds);
        let all = standing.chain(ended.map(|it| !it.awaits_sweep()));
        let state = |is_swept| if is_swept { LaterRules::Swept } else { LaterRules::Unswept };
        all.map(state).max().unwrap_or(LaterRules::None)
    }
}
