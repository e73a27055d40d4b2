//! Ridding one index's files of the rows that no readable commit sees.
//!
//! Any of them may be sealed: a rule leaves no mark on a text that had expired before its sweep.
//!
//! Ordinary merges drop such rows too, but only once a file has enough of them. This goes through the files once, in
//! commit order, and rewrites each that has any. Whatever is merged from clean files is clean, so the merges that run
//! meanwhile undo nothing. The manifest then notes the erasure's cut, and so carries that fact to every copy.

use std::{io::Write, sync::Arc};

use tidemark_core::Commit;
use tidemark_env::disk;
use tidemark_segment::SectionWriter;

use super::{IndexStore, Replacement, files, replacement::Rebuilder, soundness::checked_in_order};
use crate::{
    StoreError,
    formats::IndexFormat,
    retention::Retention,
    segment::{Blanks, Merge, Segment},
};

/// What one step of erasing did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Erasing {
    /// One more file is clean. The next step starts at this commit.
    Next(Commit),
    /// A merge or a search is using the files, or the floor or the checkpoint has yet to reach the cut. Take the same step again shortly.
    Busy,
    /// The disk has no room to rewrite this file beside itself.
    NeedsRoom(Replacement),
    /// The file has sealed rows, and this makes the clean one. The store is unchanged.
    Rebuild(Rebuilder),
    Done,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StepKind {
    /// All files before this step's are clean, so the last step notes the cut in the manifest.
    InOrder,
    AfterASkip,
    /// The caller makes the clean file, and finds a place for it.
    InMemory,
}

/// The free bytes that it takes to write a file. Like any merge that frees space, an erasure leaves an eighth of them for checkpoints.
pub fn room_to_write(file_bytes: u64) -> u64 {
    file_bytes.div_ceil(7) * 8
}

impl<F: IndexFormat> IndexStore<F> {
    /// Cleans the file that has the commit `from`, if that is not past `cut`. `blanks` chooses among the rows that
    /// only holds keep, and `warm` is as for a merge.
    pub fn erase_step(
        &self,
        kind: StepKind,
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
            if kind != StepKind::InOrder {
                return Ok(Erasing::Done);
            } else if state.replaced.iter().any(|segment| segment.span().first <= cut) {
                return Ok(Erasing::Busy);
            }
            return self.save_as_erased(cut).map(|()| Erasing::Done);
        };
        let after = segment.span().last.next();
        let is_only_held = |&row: &u32| {
            let (born, died) = (segment.born(row), segment.died(row));
            born <= cut && died <= retention.floor && retention.sees(born, died)
        };
        let mut blanks = blanks(&segment, &mut (0..segment.rows()).filter(is_only_held));
        blanks.facts = self.facts_without_spent_ids(&segment, cut)?;
        let is_garbage =
            |row| segment.born(row) <= cut && !retention.sees(segment.born(row), segment.died(row));
        if blanks.rows.is_empty() && blanks.facts.is_none() && !(0..segment.rows()).any(is_garbage) {
            return Ok(Erasing::Next(after));
        }
        let file = Replacement {
            index: F::INDEX,
            next: after,
            old_bytes: segment.bytes,
            kept_bytes: segment.bytes.saturating_sub(segment.waste(&retention).garbage_bytes),
            number: segment.file.expect("the cut has been checkpointed"),
        };
        let free_bytes = self.disk.space().map_err(StoreError::io(files::FOLDER))?.free_bytes;
        if kind == StepKind::InMemory {
            return self.rebuilder(file, segment, blanks, retention).map(Erasing::Rebuild);
        } else if free_bytes < room_to_write(file.kept_bytes) {
            return Ok(Erasing::NeedsRoom(file));
        }
        match self.merge_files(state, Some(turn), (vec![segment], blanks), &retention, warm) {
            // What a file keeps is only an estimate.
            Err(StoreError::Io { source, .. })
                if disk::is_full(&source) && free_bytes < file.room_beside() =>
            {
                Ok(Erasing::NeedsRoom(file))
            }
            merged => merged.map(|_| Erasing::Next(after)),
        }
    }

    fn rebuilder(
        &self,
        file: Replacement,
        segment: Arc<Segment<F>>,
        blanks: Blanks,
        retention: Retention,
    ) -> Result<Rebuilder, StoreError> {
        // The manifest on disk must promise no commit that the new file does not serve.
        self.save(&mut self.saved.lock())?;
        let guard = self.guard.clone();
        // A row that dies from now on dies above this floor, so every call keeps the same rows.
        let writer = move |out: &mut dyn Write| {
            let mut merge = Merge::new(std::slice::from_ref(&segment), &retention);
            merge.blanks = blanks.clone();
            Self::verify_inputs(&merge)?;
            let written = checked_in_order(&guard, || merge.write(SectionWriter::with_block_checksums(out)))?;
            written.map_err(StoreError::io(&file.path()))
        };
        Ok(Rebuilder { file, writer: Arc::new(writer) })
    }
}
