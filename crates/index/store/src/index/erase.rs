//! Ridding one index's files of sealed rows that no readable commit sees.
//!
//! Ordinary merges drop such rows too, but only once a file has enough of them. This goes through the files once, in
//! commit order, and rewrites each that has any. Whatever is merged from clean files is clean, so the merges that run
//! meanwhile undo nothing. The manifest then notes the erasure's cut, and so carries that fact to every copy.

use std::sync::Arc;

use tidemark_core::Commit;

use super::{IndexStore, files};
use crate::{
    StoreError,
    formats::IndexFormat,
    retention::Retention,
    segment::{Blanks, Segment},
};

/// What one step of erasing did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Erasing {
    /// One more file is clean. The next step starts at this commit.
    Next(Commit),
    /// A merge or a search is using the files, or the floor or the checkpoint has yet to reach the cut. Take the same step again shortly.
    Busy,
    /// The disk needs this many free bytes for the step.
    NeedsRoom(u64),
    Done,
}

impl<F: IndexFormat> IndexStore<F> {
    /// Cleans the file that has the commit `from`, if that is not past `cut`. `blanks` chooses among the rows that
    /// only holds keep, and `warm` is as for a merge.
    pub fn erase_step(
        &self,
        cut: Commit,
        from: Commit,
        blanks: impl FnOnce(&Segment<F>, &mut dyn Iterator<Item = u32>) -> Blanks,
        warm: impl FnOnce(&Arc<Segment<F>>),
    ) -> Result<Erasing, StoreError> {
        let mut state = self.compacting.lock();
        state.replaced.retain(|segment| Arc::strong_count(segment) > 1);
        // With the turn, no large merge is running that began under an older retention.
        let Some(turn) = self.large_merge_turn.try_lock() else { return Ok(Erasing::Busy) };
        let (retention, next) = {
            let (checkpointed, snapshot) = (self.checkpointed(), self.snapshot());
            // A manifest's floor is at most its checkpoint, so after a restart it may pass the cut only as the log is replayed.
            if cut > checkpointed.min(snapshot.retention.floor) {
                return Ok(Erasing::Busy);
            }
            let next = snapshot.segments.iter().find(|segment| segment.span().last >= from);
            (snapshot.retention.keeping(checkpointed), next.filter(|it| it.span().first <= cut).cloned())
        };
        let Some(segment) = next else {
            if state.replaced.iter().any(|segment| segment.span().first <= cut) {
                return Ok(Erasing::Busy);
            }
            return self.save_as_erased(cut).map(|()| Erasing::Done);
        };
        let after = segment.span().last.next();
        let is_only_held = |&row: &u32| {
            let (born, died) = (segment.born(row), segment.died(row));
            born <= cut && died <= retention.floor && retention.sees(born, died)
        };
        let blanks = blanks(&segment, &mut (0..segment.rows()).filter(is_only_held));
        if !blanks.rows.is_empty() || self.has_sealed_garbage(&segment, cut, &retention)? {
            // Like any merge that frees space, it leaves an eighth of the free space for checkpoints.
            if self.disk.space().map_err(StoreError::io(files::FOLDER))?.free_bytes / 8 * 7 < segment.bytes {
                return Ok(Erasing::NeedsRoom(segment.bytes / 7 * 8));
            }
            self.merge_files(state, Some(turn), (vec![segment], blanks), &retention, warm)?;
        }
        Ok(Erasing::Next(after))
    }

    fn has_sealed_garbage(
        &self,
        segment: &Segment<F>,
        cut: Commit,
        retention: &Retention,
    ) -> Result<bool, StoreError> {
        let is_garbage =
            |&row: &u32| segment.born(row) <= cut && !retention.sees(segment.born(row), segment.died(row));
        let mut garbage = (0..segment.rows()).filter(is_garbage).peekable();
        if garbage.peek().is_none() {
            return Ok(false);
        }
        // The table has forgotten these versions, and may have given their ordinals to other documents.
        let versions = segment.catalog.versions().map_err(StoreError::damaged(&files::folder(F::INDEX)))?;
        Ok(garbage.any(|row| {
            self.documents.look_up(segment.catalog.key(row), |document, _| {
                let veiled = document.veiled_through(Commit::NEVER).vectors;
                versions[row as usize].revision() <= document.all_sealed().max(veiled)
            })
        }))
    }
}
