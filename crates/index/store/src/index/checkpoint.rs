//! Saving an index: new files first, then the manifest that names them, then the removal of old files.
//!
//! A crash between any two steps leaves the old manifest or the new one, each with all its files. A failed
//! write of the manifest may have happened all the same, so no file is removed until a later one succeeds.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    sync::{Arc, atomic::Ordering},
};

use tidemark_core::{Commit, DocKey};
use tidemark_env::{File, state_file};
use tidemark_segment::SectionWriter;

use super::{
    IndexStore, Snapshot,
    files::{self, Manifest, PageWriter},
    soundness::checked_in_order,
};
use crate::{
    StoreConfig, StoreError,
    assignments::Assignments,
    formats::IndexFormat,
    retention::Retention,
    segment::{Merge, Segment, Span},
};

/// For the manifest, and for what a file takes beyond its rows.
const MERGE_SLACK_BYTES: u64 = 1 << 20;
/// Half of the most that a shard has free when it begins to refuse puts. The other half is for those already saved in the log.
const MOST_KEPT_FREE_ONE_IN: u64 = 20;

pub struct Saved {
    /// The last one known to be on disk.
    pub(super) manifest: Manifest,
    /// Every file that this or a later, failed manifest names.
    paths: BTreeSet<String>,
    /// The last write of the manifest failed, so replaced files may still take up room.
    is_outdated: bool,
}

impl Saved {
    pub fn new(manifest: Manifest, paths: BTreeSet<String>) -> Self {
        Self { manifest, paths, is_outdated: false }
    }
}

impl<F: IndexFormat> IndexStore<F> {
    /// Makes every applied commit durable. It writes only what is new since the last time. New rows may not take the room
    /// that a coming merge needs: `merge_bytes` gives its size, from the bytes that are free.
    pub fn checkpoint(&self, merge_bytes: &dyn Fn(u64) -> u64) -> Result<Commit, StoreError> {
        let _checkpointing = self.checkpointing.lock();
        self.save_applied(merge_bytes).inspect_err(|_| self.keep_only_promised())
    }

    /// Takes the floor and the holds from the last sealed commit, not the last applied one. Applying may be waiting for a
    /// checkpoint, and that for the room which only expiry can make.
    fn keep_only_promised(&self) {
        let _writer = self.writer.lock();
        let mut next = Snapshot::clone(&self.snapshot());
        next.retention = self.sealing.lock().keeping(next.applied.commit);
        self.snapshot.store(Arc::new(next));
    }

    fn save_applied(&self, merge_bytes: &dyn Fn(u64) -> u64) -> Result<Commit, StoreError> {
        let (snapshot, timeline) = {
            let mut frozen = self.frozen.lock();
            let _writer = self.writer.lock();
            let snapshot = self.snapshot.load_full();
            *frozen = snapshot.applied.commit;
            (snapshot, self.timeline.read().through(*frozen))
        };
        let commit = snapshot.applied.commit;
        if commit == self.checkpointed() {
            return Ok(commit);
        }

        let mut rest =
            &snapshot.segments[snapshot.segments.partition_point(|segment| segment.file.is_some())..];
        let file_bytes = self.checkpoint_file_bytes(rest);
        while let Some(first) = rest.first() {
            // Skipped numbers can make them too far apart for one file.
            let is_near =
                |segment: &Arc<Segment<F>>| segment.span().last.0 - first.span().first.0 <= Span::MAX_COMMITS;
            let mut bytes = 0;
            let in_one_file = rest.iter().take_while(|segment| {
                bytes += segment.bytes;
                is_near(segment) && bytes <= file_bytes
            });
            let unsaved;
            (unsaved, rest) = rest.split_at(in_one_file.count().max(1));
            let mut merge = Merge::new(unsaved, &snapshot.retention);
            // After a failure they go back to the merges in memory, or a full disk would pile them up.
            let thaw = |_: &StoreError| *self.frozen.lock() = Commit(unsaved[0].span().first.0 - 1);
            self.leave_room(unsaved, &snapshot.retention, merge_bytes).inspect_err(thaw)?;
            if self.checkpointed() == Commit::ZERO {
                // An empty manifest comes first, so that segments without one always mean damage.
                self.save(&mut self.saved.lock()).inspect_err(thaw)?;
            }
            let merged = self.write_file(&mut merge, &|_| ()).inspect_err(thaw)?;
            self.replace(&mut merge, Arc::new(merged));
        }

        let replaced_drafts = tidemark_core::Since(self.replaced_drafts());
        let mut saved = self.saved.lock();
        self.write_codebooks(&snapshot.assignments, &mut saved)?;
        let assignments = snapshot.assignments.history.clone();
        let codebooks = snapshot.assignments.codebooks.keys().copied().collect();
        let (erased, empty) = (saved.manifest.erased, Manifest::empty(&self.config));
        let waiver_times = self.waiver_times.lock().clone();
        let manifest =
            Manifest { timeline, assignments, codebooks, erased, waiver_times, replaced_drafts, ..empty };
        self.write_manifest(manifest, &mut saved)?;
        let has_old_codebook = !snapshot.assignments.under_old_codebooks().is_empty();
        self.has_saved_old_codebook.store(has_old_codebook, Ordering::Release);
        self.checkpointed.store(commit.0, Ordering::Release);
        Ok(commit)
    }

    /// The size at which a checkpoint starts another file, so that the disk can rewrite each when it is full. A checkpoint
    /// that may not fit stays one file, because its first parts would take up room that no merge could free.
    fn checkpoint_file_bytes(&self, unsaved: &[Arc<Segment<F>>]) -> u64 {
        let bytes: u64 = unsaved.iter().map(|segment| segment.bytes).sum();
        match self.disk.space() {
            Ok(space) if bytes + space.total_bytes / MOST_KEPT_FREE_ONE_IN <= space.free_bytes => {
                StoreConfig::rewritable_bytes(space.total_bytes)
            }
            _ => u64::MAX,
        }
    }

    /// Fails as a full disk would, if saving these rows would leave too little for the merge that is to free dead ones.
    /// Deletes alone are always saved. Those behind a put wait with it, so no room is kept for a merge that cannot come.
    fn leave_room(
        &self,
        unsaved: &[Arc<Segment<F>>],
        retention: &Retention,
        merge_bytes: &dyn Fn(u64) -> u64,
    ) -> Result<(), StoreError> {
        if unsaved.iter().all(|segment| segment.rows() == 0) {
            return Ok(());
        }
        let folder = files::folder(F::INDEX);
        let space = self.disk.space().map_err(StoreError::io(&folder))?;
        let new_bytes = unsaved
            .iter()
            .map(|segment| segment.bytes.saturating_sub(segment.waste(retention).garbage_bytes));
        let left_free = space.free_bytes.saturating_sub(new_bytes.sum());
        let most_kept_free = space.total_bytes / MOST_KEPT_FREE_ONE_IN;
        if left_free >= most_kept_free {
            return Ok(());
        }
        let kept_free = match merge_bytes(space.free_bytes) {
            0 => 0,
            bytes => (bytes / 7 * 8 + MERGE_SLACK_BYTES).min(most_kept_free),
        };
        if left_free >= kept_free {
            return Ok(());
        }
        let cause = format!(
            "the disk is full, but for up to {kept_free} bytes that are kept for freeing replaced rows"
        );
        Err(StoreError::io(&folder)(io::Error::new(io::ErrorKind::StorageFull, cause)))
    }

    /// The check at a merge's end would find damage too, but nonsense might stop the process before then.
    pub(super) fn verify_inputs(merge: &Merge<'_, F>) -> Result<(), StoreError> {
        let mut files = merge.inputs.iter().filter_map(|input| input.mapped.as_ref());
        files.try_for_each(|file| file.verify_before_use().map_err(StoreError::io(file.path())))
    }

    /// Writes a merge's result to a durable file, which no manifest names yet.
    pub(super) fn write_file(
        &self,
        merge: &mut Merge<'_, F>,
        on_growth: &dyn Fn(u64),
    ) -> Result<Segment<F>, StoreError> {
        Self::verify_inputs(merge)?;
        merge.cooled = self.documents.tombstones.cooled(F::INDEX);
        let number = self.next_file.fetch_add(1, Ordering::Relaxed);
        let path = files::segment_path(F::INDEX, number);
        let write = || {
            let file = self.disk.create(&path)?;
            let mut out = PageWriter::new(&*file, !self.guard.is_memory_short(), on_growth);
            merge.write(SectionWriter::with_block_checksums(&mut out))?;
            out.flush()?;
            file.sync()?;
            self.disk.sync_dir(&files::folder(F::INDEX))
        };
        // Unchecked, damage to an input would be copied under a fresh checksum, and never be noticed.
        let written =
            checked_in_order(&self.guard, write).and_then(|written| written.map_err(StoreError::io(&path)));
        let open = || {
            let sections = files::map_segment(&self.guard, &path)?;
            sections.rank(F::COLD_SECTIONS, F::IDLE_SECTIONS);
            // Where memory is short, a pass over all of it would make its cold parts seem to be in use.
            if self.guard.is_memory_short() || !sections.file().is_some_and(|file| file.verify_cached()) {
                sections.warm(F::COLD_SECTIONS);
            }
            merge.open(&sections, Some(number)).map_err(StoreError::damaged(&path))
        };
        let merged = written.and_then(|()| checked_in_order(&self.guard, open)?);
        if merged.is_err() && self.disk.remove(&path).is_err() {
            self.saved.lock().paths.insert(path);
        }
        merged
    }

    fn write_codebooks(&self, assignments: &Assignments, saved: &mut Saved) -> Result<(), StoreError> {
        for (generation, codebook) in &assignments.codebooks {
            if !saved.manifest.codebooks.contains(generation) {
                let path = files::codebook_path(F::INDEX, *generation);
                saved.paths.insert(path.clone());
                state_file::save(&*self.disk, &path, files::VERSION, codebook.bytes())
                    .map_err(StoreError::io(&path))?;
            }
        }
        Ok(())
    }

    /// Saves the last checkpoint again, with the files that now hold it.
    pub(super) fn save(&self, saved: &mut Saved) -> Result<(), StoreError> {
        self.write_manifest(saved.manifest.clone(), saved)
    }

    /// Notes an erasure in the manifest, and makes sure that the files which it replaced are gone for good.
    pub(super) fn save_as_erased(&self, cut: Commit) -> Result<(), StoreError> {
        let (mut saved, folder) = (self.saved.lock(), files::folder(F::INDEX));
        self.write_manifest(Manifest { erased: cut, ..saved.manifest.clone() }, &mut saved)?;
        let in_use = Vec::from_iter(self.snapshot().segments.iter().filter_map(|segment| segment.file));
        let named = saved.manifest.paths(F::INDEX);
        let kept =
            BTreeSet::from_iter(named.chain(in_use.iter().map(|&it| files::segment_path(F::INDEX, it))));
        let removed = saved.paths.difference(&kept).try_for_each(|path| self.disk.remove(path));
        removed.and_then(|()| self.disk.sync_dir(&folder)).map_err(StoreError::io(&folder))?;
        self.erased.store(cut.0, Ordering::Release);
        Ok(())
    }

    pub(super) fn save_if_outdated(&self) -> Result<(), StoreError> {
        let mut saved = self.saved.lock();
        if saved.is_outdated { self.save(&mut saved) } else { Ok(()) }
    }

    /// Visits the key of every dead row that a crash could leave in a file.
    pub fn visit_dead_keys(&self, mut visit: impl FnMut(DocKey)) -> Result<(), StoreError> {
        let mut saved = self.saved.lock();
        if saved.is_outdated {
            self.save(&mut saved)?;
        }
        let segments = self.snapshot().segments.clone();
        drop(saved);
        for segment in segments.iter() {
            let dead = (0..segment.rows()).filter(|&row| segment.died(row) != Commit::NEVER);
            dead.for_each(|row| visit(segment.catalog.key(row)));
        }
        Ok(())
    }

    /// Fills in the newest segments and retention that fit the manifest's commit, and writes it.
    fn write_manifest(&self, mut manifest: Manifest, saved: &mut Saved) -> Result<(), StoreError> {
        let commit = manifest.timeline.newest().commit;
        let snapshot = self.snapshot.load_full();
        let segments = &snapshot.segments[..snapshot.count_through(commit)];
        manifest.segments =
            segments.iter().map(|segment| segment.file.expect("a checkpoint wrote it")).collect();
        // The newest retention promises no more than any merge has kept.
        manifest.retention = snapshot.retention.keeping(commit);
        manifest.cooled = self.documents.tombstones.cooled(F::INDEX);

        let named: BTreeSet<String> = manifest.paths(F::INDEX).collect();
        saved.paths.extend(named.iter().cloned());
        saved.is_outdated = true;
        let path = files::manifest_path(F::INDEX);
        state_file::save(&*self.disk, &path, files::VERSION, &manifest).map_err(StoreError::io(&path))?;
        *self.lendable.lock() = Arc::new(manifest.clone());
        (saved.manifest, saved.is_outdated) = (manifest, false);
        self.documents.tombstones.publish(F::INDEX, commit, saved.manifest.retention.floor, segments);
        self.documents.oldest_saved.lock()[F::INDEX] = saved.manifest.retention.oldest();

        // Files that a checkpoint has written for a later manifest are still in use.
        let in_use = snapshot.segments.iter().filter_map(|segment| segment.file);
        let in_use: BTreeSet<String> = in_use.map(|number| files::segment_path(F::INDEX, number)).collect();
        saved
            .paths
            .retain(|path| named.contains(path) || in_use.contains(path) || self.disk.remove(path).is_err());
        Ok(())
    }

    /// Those of the files that are saved just now.
    pub fn paths(&self) -> Vec<String> {
        self.saved_paths(&self.saved.lock()).collect()
    }

    /// Opens a saved file, unless it has been replaced.
    pub fn open_saved(&self, path: &str) -> Result<Option<Arc<dyn File>>, StoreError> {
        let saved = self.saved.lock();
        let is_saved = self.saved_paths(&saved).any(|own| own == path);
        is_saved.then(|| self.disk.open(path).map_err(StoreError::reading(path))).transpose()
    }

    fn saved_paths(&self, saved: &Saved) -> impl Iterator<Item = String> {
        let manifest = (self.checkpointed() > Commit::ZERO).then(|| files::manifest_path(F::INDEX));
        saved.manifest.paths(F::INDEX).chain(manifest)
    }
}
