//! Whether the gaps of one index's missing edits are kept.
//!
//! Only a read of a commit with no watermark asks for them, and keeping them takes a third of the work of applying a vector.
//! So they are dropped while all the index's readable commits have a watermark. The applier finds them again before it applies
//! one that has none, so no read waits for them.
//!
//! A view of that commit or a later one needs earlier gaps only for the documents on which the index is behind at that moment.
//! The table marks those. If they become many, the gaps are kept in any case, so finding them never takes long.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, SeqCst},
    fence,
};

use tidemark_core::{Commit, Index, PerIndex};

use super::{GapLog, Gaps, Lack, OpenGaps};
use crate::table::{Document, Ordinal, Table};

/// Finding the gaps of so many documents delays one commit by about a tenth of a second.
pub const MOST_BEHIND: u64 = 1 << 16;

/// Views of the index's commits from this one on have all their gaps. It is [`Commit::NEVER`] while they are dropped.
#[derive(Default)]
pub struct KeptFrom(AtomicU64);

impl KeptFrom {
    #[inline]
    pub fn get(&self) -> Commit {
        Commit(self.0.load(Acquire))
    }

    #[inline]
    pub fn are_kept(&self) -> bool {
        self.get() != Commit::NEVER
    }
}

impl Gaps {
    /// Drops the gaps of the edits that an index lacks, or finds them again. Its applier calls this before the puts of commit `next`.
    /// `are_needed` says that some commit has no watermark, of those that are readable or about to be applied.
    pub fn follow_watermarks(&self, table: &Table, index: Index, next: Commit, are_needed: bool) {
        let (kept_from, behind) = (&self.edits[index], &table.unusual.behind[index]);
        let most = if kept_from.are_kept() { MOST_BEHIND / 2 } else { MOST_BEHIND };
        let keeps = are_needed || behind.count() > most;
        if keeps == kept_from.are_kept() {
            return;
        }
        let clear = || self.behind[index].values().for_each(GapLog::clear);
        if !keeps {
            kept_from.0.store(Commit::NEVER.0, SeqCst);
            return clear();
        }
        // A change that was under way when they were dropped may have left some.
        clear();
        kept_from.0.store(next.0, SeqCst);
        fence(SeqCst);
        behind.members().for_each(|ordinal| self.restore_edits(ordinal, &table.lock(ordinal), index));
    }

    /// Makes a put, which must lock the document and unlock it again. Only then is the document marked, so an index that
    /// begins to keep its gaps meanwhile may miss it.
    #[inline]
    pub fn around_put<T>(&self, table: &Table, ordinal: Ordinal, put: impl FnOnce() -> T) -> T {
        let before = PerIndex::from_fn(|index| self.edits[index].get());
        let outcome = put();
        fence(SeqCst);
        for (index, kept_from) in self.edits.iter() {
            if kept_from.get() != before[index] && kept_from.are_kept() {
                self.restore_edits(ordinal, &table.lock(ordinal), index);
            }
        }
        outcome
    }

    fn restore_edits(&self, ordinal: Ordinal, document: &Document, lacking: Index) {
        let open = OpenGaps::of(document, PerIndex::from_fn(|index| index == lacking));
        for (lead, _) in open.leads.iter().filter(|(lead, _)| lead.lack() == Lack::NewestRevision) {
            self.log_of(lead).open(lead.since, ordinal);
        }
        self.closed(ordinal, document, &open).of_edits(lacking, self.edits[lacking].get());
    }
}
