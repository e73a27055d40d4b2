//! Merging segments, in memory and on disk.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use tidemark_segment::{SectionWriter, Sections};

use super::{
    IndexStore, Snapshot, files,
    policy::{self, Weight},
};
use crate::{
    StoreError,
    formats::IndexFormat,
    retention::Retention,
    segment::{Merge, Segment},
};

/// Replaced files take up room until the searches that hold them end, and the next call lets go of them.
/// After a merge this large, that should happen before another begins.
const PAUSE_AFTER_BYTES: u64 = 64 << 20;
/// A merge of more takes a core for over a second. The three indexes take turns at those, to leave searches the rest.
const LARGE_BYTES: u64 = 256 << 20;

impl<F: IndexFormat> IndexStore<F> {
    /// Makes one merge in memory, if one is due.
    pub fn merge_in_memory(&self) -> bool {
        let frozen = self.frozen.lock();
        let snapshot = self.snapshot.load_full();
        let first = snapshot.count_through(*frozen);
        let segments = &snapshot.segments[first..];
        let weights = self.weigh(&snapshot, first..snapshot.segments.len(), &snapshot.retention);
        // The next checkpoint merges them all anyway, so only searches make a merge urgent.
        let Some(run) = policy::in_memory(&weights, 2 * F::GROWTH, self.config.max_memory_merge_bytes) else {
            return false;
        };

        let mut merge = Merge::new(&segments[run], &snapshot.retention);
        let mut bytes = Vec::with_capacity(merge.inputs.iter().map(|input| input.bytes as usize).sum());
        merge.write(SectionWriter::new(&mut bytes)).expect("writing to memory cannot fail");
        let merged = Sections::open(bytes.into()).and_then(|sections| merge.open(&sections, None));
        let merged = merged.expect("a segment reads back as it was written");
        self.replace(&mut merge, Arc::new(merged));
        true
    }

    /// Makes one merge of checkpointed files, if one is due. Returns whether another may follow at once.
    /// `warm` sees the result before any search does.
    pub fn merge_on_disk(
        &self,
        store_bytes: u64,
        warm: impl FnOnce(&Arc<Segment<F>>),
    ) -> Result<bool, StoreError> {
        let mut replaced = self.replaced.lock();
        replaced.retain(|segment| Arc::strong_count(segment) > 1);
        self.save_if_outdated()?;

        // A restart begins at the last checkpoint, so the files must go on serving that commit.
        let checkpointed = self.checkpointed();
        let snapshot = self.snapshot.load_full();
        let retention = snapshot.retention.keeping(checkpointed);
        let segments = snapshot.segments[..snapshot.count_through(checkpointed)].to_vec();
        let weights = self.weigh(&snapshot, 0..segments.len(), &retention);
        drop(snapshot);

        segments.iter().flat_map(|segment| &segment.mapped).for_each(|file| file.verify_cached_if_due());
        let held_bytes = segments.iter().map(|segment| segment.waste(&retention).held_bytes).sum();
        self.held_bytes.store(held_bytes, Ordering::Relaxed);

        let free_bytes = self.disk.space().map_err(StoreError::io(files::FOLDER))?.free_bytes;
        let cap_bytes = self.config.file_cap_bytes(store_bytes);
        let garbage_percent = self.config.max_garbage_percent;
        let turn = self.large_merge_turn.try_lock();
        let run = match turn {
            Some(_) => policy::on_disk(&weights, F::GROWTH, cap_bytes, free_bytes, garbage_percent),
            None => policy::meanwhile(
                &weights,
                F::GROWTH,
                cap_bytes.min(LARGE_BYTES),
                free_bytes,
                garbage_percent,
            ),
        };
        let Some(run) = run else { return Ok(false) };
        let _turn =
            turn.filter(|_| weights[run.clone()].iter().map(|it| it.kept_bytes).sum::<u64>() > LARGE_BYTES);
        let inputs = segments[run].to_vec();
        drop(segments);

        let mut merge = Merge::new(&inputs, &retention);
        let merged = Arc::new(self.write_file(&mut merge)?);
        warm(&merged);
        let mut saved = self.saved.lock();
        self.replace(&mut merge, merged);
        let is_small = inputs.iter().map(|input| input.bytes).sum::<u64>() < PAUSE_AFTER_BYTES;
        replaced.extend(inputs);
        self.save(&mut saved).map(|()| is_small)
    }

    /// Publishes a merge's result in place of its inputs.
    pub(super) fn replace(&self, merge: &mut Merge<'_, F>, merged: Arc<Segment<F>>) {
        // A long merge has many deaths to catch up with, and applying should wait only for the last few.
        merge.catch_up(&merged);
        let _writer = self.writer.lock();
        merge.catch_up(&merged);
        let mut next = Snapshot::clone(&self.snapshot());
        let mut segments = next.segments.to_vec();
        let start = segments.iter().position(|segment| Arc::ptr_eq(segment, &merge.inputs[0]));
        let start = start.expect("no two jobs take the same segment");
        segments.splice(start..start + merge.inputs.len(), [merged]);
        next.segments = segments.into();
        self.snapshot.store(Arc::new(next));
    }

    fn weigh(&self, snapshot: &Snapshot<F>, places: Range<usize>, retention: &Retention) -> Vec<Weight> {
        let searches = self.demand.searches_since(snapshot.segments.iter().map(|it| it.span().first));
        let weigh = |place: usize| {
            let segment = &snapshot.segments[place];
            let garbage_bytes = segment.waste(retention).garbage_bytes.min(segment.bytes);
            Weight {
                span: segment.span(),
                kept_bytes: segment.bytes - garbage_bytes,
                garbage_bytes,
                searched_bytes: searches[place] * F::VISIT_BYTES,
                is_outdated: segment.format.is_outdated(),
            }
        };
        places.map(weigh).collect()
    }
}
