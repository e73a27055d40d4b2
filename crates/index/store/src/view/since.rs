//! The documents that are new since three earlier commits.
//!
//! A document is *new* if some index holds a revision or content of it that came after that index's earlier commit. That needs
//! only the rows of the present view, so the earlier commits may be of any age.
//!
//! No document can become eligible without being new. Say that it is eligible now, and not new. Each index then had the
//! same revision and content at the earlier commit, and seals only ever grow, so it was eligible there too.
//! A doubt is the one thing that ends, so its settlement makes a document new too.

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Commits, Index};
use tidemark_segment::Stopped;

use super::{Pinned, Reader, check};
use crate::store::with_index;

/// A few milliseconds of work.
const DOCUMENTS_BETWEEN_CHECKS: usize = 1 << 14;

impl Reader<'_> {
    /// The ordinals of the new documents, eligible or not.
    pub fn new_since(&self, since: Commits, stop: &dyn Fn() -> bool) -> Result<FixedBitSet, Stopped> {
        let table = &self.documents.table;
        let mut new = FixedBitSet::new();
        for index in Index::ALL {
            with_index!(self, index, |pinned| pinned.add_new(since[index], &mut new, stop))?;
        }
        if self.documents.last_release() > since.keyword {
            for (count, ordinal) in table.unusual.doubted.members().enumerate() {
                if count % DOCUMENTS_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                if table.lock(ordinal).was_released_since(since.keyword, &self.view) {
                    new.grow_and_insert(ordinal.0 as usize);
                }
            }
        }
        Ok(new)
    }
}

impl<F> Pinned<F> {
    fn add_new(
        &self,
        since: Commit,
        ordinals: &mut FixedBitSet,
        stop: &dyn Fn() -> bool,
    ) -> Result<(), Stopped> {
        // No row was written after its birth, so older segments need no look.
        for segment in self.snapshot.segments.iter().filter(|segment| segment.span().last > since) {
            check(stop)?;
            for row in segment.visible_rows(self.stamp.commit).filter(|&row| segment.born(row) > since) {
                if segment.written(row) > since {
                    ordinals.grow_and_insert(segment.ordinal(row).0 as usize);
                }
            }
        }
        Ok(())
    }
}
