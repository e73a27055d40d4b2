//! What the orders make of a receipt's hit.

use tidemark_core::CommitStamp;

use crate::{EndedOrder, Orders, Row};

/// What is known of a receipt's hit.
#[derive(Clone, Copy, Debug)]
pub struct Citation<'a> {
    pub at: CommitStamp,
    /// The row that a search would show now. It can only clear a hit, so it need be looked up only for those withheld.
    pub shown: Option<Row<'a>>,
}

impl Orders {
    /// An order also covers a cited revision that no index has any more, which its sweep could not find.
    pub fn withholds(&self, row: &Row, Citation { at, shown }: Citation) -> bool {
        let revision = row.version.revision;
        // Only the cited put itself proves that a match came after the order. A later one may be its redaction.
        let is_shown = shown.is_some_and(|shown| {
            shown.version.revision == revision
                && shown.version.stamp <= row.version.stamp
                && shown.fields == row.fields
        });
        let binds = |order: &EndedOrder| revision <= order.through && order.binds_receipt(at) && !is_shown;
        self.standing.matching(row.fields).iter().any(|it| revision <= it.order.extent.through())
            || self.ended.matching(row.fields).iter().any(|(order, _)| binds(order))
    }
}
