//! Merging segments, in memory and on disk.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use parking_lot::MutexGuard;
use tidemark_core::{Commit, Index};
use tidemark_segment::Sections;

use super::{
    IndexStore, Snapshot, files,
    limits::Headroom,
    policy::{self, Weight},
};
use crate::{
    Store, StoreError,
    formats::IndexFormat,
    retention::Retention,
    segment::{Blanks, Merge, Segment},
    store::with_index,
    tombstones::StoredTombstone,
};

/// Replaced files take up room until the searches that hold them end, and the next call lets go of them.
/// After a merge this large, that should happen before another begins.
const PAUSE_AFTER_BYTES: u64 = 64 << 20;
/// A smaller store has so little to rewrite that it is better off with few files.
const LARGE_STORE_BYTES: u64 = 1 << 30;

pub struct Compacting<F> {
    /// They are kept until no search has them, since freeing a large one would stall that search.
    pub(super) replaced: Vec<Arc<Segment<F>>>,
    /// The last commit of the large merge that is being written. Only later files may be merged meanwhile.
    taken_through: Option<Commit>,
}

impl<F> Default for Compacting<F> {
    fn default() -> Self {
        Self { replaced: Vec::new(), taken_through: None }
    }
}

impl Store {
    /// How far an index's merges of files are behind. Above 1, they are not keeping up.
    pub fn merge_backlog(&self, index: Index) -> Result<f64, StoreError> {
        self.checked(|| with_index!(self, index, |store| Ok(store.merge_backlog(self.headroom()?))))?
    }

    /// The disk space that a large merge has taken, and will give back when it ends.
    pub fn doubled_bytes(&self) -> u64 {
        let of_index = |index| with_index!(self, index, |store| store.doubled_bytes.load(Ordering::Relaxed));
        Index::ALL.into_iter().map(of_index).sum()
    }

    /// As it will be once a large merge that is running has ended.
    pub(crate) fn headroom(&self) -> Result<Headroom, StoreError> {
        let mut space = self.disk.space().map_err(StoreError::io(files::FOLDER))?;
        space.free_bytes += self.doubled_bytes();
        // Where memory is short, merges keep out of the cache.
        let cache_bytes = if self.guard.is_memory_short() { u64::MAX } else { self.disk.cache_room() };
        Ok(Headroom {
            store_bytes: self.bytes(),
            sealing_bytes: self.room_to_seal(),
            space,
            cache_bytes,
            has_table: self.tabler.has_table(),
        })
    }
}

impl<F: IndexFormat> IndexStore<F> {
    fn merge_backlog(&self, headroom: Headroom) -> f64 {
        let checkpointed = self.checkpointed();
        let snapshot = self.snapshot.load_full();
        let files = 0..snapshot.count_through(checkpointed);
        let weights = self.weigh(&snapshot, files, &snapshot.retention.keeping(checkpointed));
        let growth = Self::file_growth(headroom.store_bytes);
        let max_garbage_percent = headroom.usual_garbage_percent(F::INDEX, &self.config);
        policy::backlog(&weights, growth, self.cap_bytes(headroom), max_garbage_percent)
    }

    fn file_growth(store_bytes: u64) -> u64 {
        if store_bytes >= LARGE_STORE_BYTES { F::LARGE_GROWTH } else { F::GROWTH }
    }

    /// The size that files should not grow past.
    fn cap_bytes(&self, headroom: Headroom) -> u64 {
        match F::INDEX {
            Index::Token => headroom.token_cap_bytes(&self.config),
            Index::Keyword | Index::Dense => headroom.cap_bytes(&self.config),
        }
    }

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
        let input_bytes = merge.inputs.iter().map(|input| input.bytes as usize).sum();
        let sections =
            Sections::in_memory(input_bytes, |out| merge.write(out)).expect("writing to memory cannot fail");
        let merged = merge.open(&sections, None).expect("a segment reads back as it was written");
        self.replace(&mut merge, Arc::new(merged));
        true
    }

    pub fn is_in_large_merge(&self) -> bool {
        self.compacting.try_lock().is_some_and(|state| state.taken_through.is_some())
    }

    /// The most that a merge will write to rid one file of dead rows, once those have expired and no hold sees them.
    /// Only merges that need no further checkpoint and no more room count, since a checkpoint may wait for them.
    pub fn freeing_merge_bytes(&self, free_bytes: u64, headroom: Headroom) -> u64 {
        let (checkpointed, snapshot) = (self.checkpointed(), self.snapshot.load_full());
        let files = &snapshot.segments[..snapshot.count_through(checkpointed)];
        let mut weights = self.weigh(&snapshot, 0..files.len(), &snapshot.retention.keeping(checkpointed));
        for (weight, file) in weights.iter_mut().zip(files) {
            let dead_bytes = file.dead_bytes(checkpointed);
            let bytes = weight.kept_bytes + weight.garbage_bytes;
            (weight.kept_bytes, weight.garbage_bytes) = (bytes.saturating_sub(dead_bytes), dead_bytes);
        }
        let max_garbage_percent = headroom.usual_garbage_percent(F::INDEX, &self.config);
        let due = policy::wasteful(&weights, free_bytes / 8 * 7, max_garbage_percent);
        due.map(|(_, weight)| 1 + weight.kept_bytes).max().unwrap_or(0)
    }

    /// Makes one merge of checkpointed files, if one is due. Returns whether another may follow at once.
    /// `warm` sees the result before any search does. During a large merge, another call may merge newer files.
    pub fn merge_on_disk(
        &self,
        headroom: Headroom,
        warm: impl FnOnce(&Arc<Segment<F>>),
    ) -> Result<bool, StoreError> {
        let mut state = self.compacting.lock();
        state.replaced.retain(|segment| Arc::strong_count(segment) > 1);
        if state.taken_through.is_none() {
            self.doubled_bytes.store(0, Ordering::Relaxed);
        }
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

        let first =
            state.taken_through.map_or(0, |last| segments.partition_point(|it| it.span().last <= last));
        let weights = &weights[first..];
        let large_merge_bytes = self.config.large_merge_bytes;
        let max_garbage_percent = headroom.max_garbage_percent(F::INDEX, &self.config);
        let free_bytes = self.disk.space().map_err(StoreError::io(files::FOLDER))?.free_bytes;
        let cap_bytes = self.cap_bytes(headroom);
        let growth = Self::file_growth(headroom.store_bytes);
        let turn = self.large_merge_turn.try_lock();
        let small_bytes = cap_bytes.min(large_merge_bytes);
        let kept_bytes =
            |run: &Range<usize>| weights[run.clone()].iter().map(|it| it.kept_bytes).sum::<u64>();
        let run = match turn {
            Some(_) => policy::on_disk(weights, growth, cap_bytes, free_bytes, max_garbage_percent),
            None if first > 0 => {
                policy::meanwhile(weights, growth, small_bytes, free_bytes, max_garbage_percent)
            }
            // Another index has the turn. Garbage would gather until its merge ends, so what is small goes on.
            None => policy::on_disk(weights, growth, cap_bytes, free_bytes / 2, max_garbage_percent)
                .filter(|run| kept_bytes(run) <= large_merge_bytes)
                .or_else(|| policy::meanwhile(weights, growth, small_bytes, free_bytes, max_garbage_percent)),
        };
        let Some(run) = run else { return Ok(false) };
        let turn = turn.filter(|_| kept_bytes(&run) > large_merge_bytes);
        let inputs = segments[first..][run].to_vec();
        drop(segments);
        self.merge_files(state, turn, (inputs, Blanks::default()), &retention, warm)
    }

    /// Replaces neighbouring files by one. With the turn for large merges, newer files can be merged meanwhile.
    pub(super) fn merge_files(
        &self,
        mut state: MutexGuard<'_, Compacting<F>>,
        turn: Option<MutexGuard<'_, ()>>,
        (inputs, blanks): (Vec<Arc<Segment<F>>>, Blanks),
        retention: &Retention,
        warm: impl FnOnce(&Arc<Segment<F>>),
    ) -> Result<bool, StoreError> {
        let mut merge = Merge::new(&inputs, retention);
        merge.blanks = blanks;
        let write =
            |on_growth: &dyn Fn(u64)| self.write_file(&mut merge, on_growth).map(Arc::new).inspect(warm);
        let merged = if turn.is_some() {
            state.taken_through = inputs.last().map(|input| input.span().last);
            let note_doubled = |bytes| self.doubled_bytes.store(bytes, Ordering::Relaxed);
            let merged = MutexGuard::unlocked(&mut state, || write(&note_doubled));
            state.taken_through = None;
            merged.inspect_err(|_| note_doubled(0))?
        } else {
            write(&|_| ())?
        };
        let mut saved = self.saved.lock();
        self.replace(&mut merge, merged);
        let is_small = inputs.iter().map(|input| input.bytes).sum::<u64>() < PAUSE_AFTER_BYTES;
        state.replaced.extend(inputs);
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
        let cooled = self.documents.tombstones.cooled(F::INDEX);
        let weigh = |place: usize| {
            let segment = &snapshot.segments[place];
            let cooled_bytes = segment.catalog.tombstones.count_through(segment.span(), cooled)
                * size_of::<StoredTombstone>() as u64;
            let garbage_bytes = (segment.waste(retention).garbage_bytes + cooled_bytes).min(segment.bytes);
            Weight {
                span: segment.span(),
                kept_bytes: segment.bytes - garbage_bytes,
                garbage_bytes,
                is_lent: self.is_lent(segment),
                searched_bytes: searches[place] * F::VISIT_BYTES,
            }
        };
        places.map(weigh).collect()
    }
}
