//! Putting one index together again from its last checkpoint, once [`super::reopen`] has read its segments.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU64},
};

use arc_swap::ArcSwap;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidemark_core::{Commit, Index};
use tidemark_env::{Disk, state_file};
use tidemark_segment::Guard;
use tidemark_vector::{Codebook, Generation};

use super::{
    IndexStore, Pruner, Saved, Snapshot,
    files::{self, Manifest},
};
use crate::{
    Shape, StoreConfig, StoreError, assignments::Assignments, documents::Documents, formats::IndexFormat,
    segment::Segment,
};

/// What the three indexes of a store have in common.
#[derive(Clone)]
pub struct Shared {
    pub disk: Arc<dyn Disk>,
    pub guard: Arc<Guard>,
    pub config: StoreConfig,
    pub documents: Arc<Documents>,
    pub large_merge_turn: Arc<Mutex<()>>,
}

impl<F: IndexFormat> IndexStore<F> {
    /// The table must have the segments' versions and tombstones, and `pruner` what can be forgotten of them.
    pub(super) fn open(
        Shared { disk, guard, config, documents, large_merge_turn }: Shared,
        manifest: Manifest,
        segments: Arc<[Arc<Segment<F>>]>,
        mut pruner: Pruner,
    ) -> Result<Self, StoreError> {
        let codebooks = manifest.codebooks.iter().map(|&generation| {
            read_codebook(&*disk, F::INDEX, generation).map(|codebook| (generation, Arc::new(codebook)))
        });
        let assignments = Assignments {
            history: manifest.assignments.clone(),
            codebooks: codebooks.collect::<Result<_, _>>()?,
        };
        let paths = manifest.paths(F::INDEX).collect();
        remove_others(&*disk, &files::folder(F::INDEX), &paths)?;

        let applied = manifest.timeline.newest();
        pruner.prune(&documents.table, F::INDEX, &manifest.retention, applied.commit);
        documents.tombstones.publish(F::INDEX, applied.commit, manifest.retention.floor, &segments);
        documents.oldest_saved.lock()[F::INDEX] = manifest.retention.oldest();
        let has_saved_old_codebook = !assignments.under_old_codebooks().is_empty();
        let snapshot = Snapshot {
            applied,
            retention: manifest.retention.clone(),
            documents: segments.iter().map(|segment| segment.live_rows() as u64).sum(),
            segments,
            assignments: Arc::new(assignments),
        };
        Ok(Self {
            checkpointing: Mutex::new(()),
            compacting: Mutex::default(),
            frozen: Mutex::new(applied.commit),
            writer: Mutex::new(pruner),
            sealing: Mutex::new(manifest.retention.clone()),
            timeline: RwLock::new(manifest.timeline.clone()),
            waiver_times: Mutex::new(manifest.waiver_times.clone()),
            snapshot: ArcSwap::from_pointee(snapshot),
            sealed: AtomicU64::new(applied.commit.0),
            decided: AtomicU64::new(applied.commit.0),
            checkpointed: AtomicU64::new(applied.commit.0),
            erased: AtomicU64::new(manifest.erased.0),
            has_saved_old_codebook: has_saved_old_codebook.into(),
            next_file: AtomicU64::new(manifest.segments.iter().max().map_or(1, |last| last + 1)),
            held_bytes: AtomicU64::new(0),
            doubled_bytes: AtomicU64::new(0),
            lent: Default::default(),
            demand: Default::default(),
            lendable: Mutex::new(Arc::new(manifest.clone())),
            saved: Mutex::new(Saved::new(manifest, paths)),
            disk,
            guard,
            config,
            documents,
            large_merge_turn,
        })
    }
}

pub(super) fn load_manifest(disk: &dyn Disk, index: Index) -> Result<Option<Manifest>, StoreError> {
    let path = files::manifest_path(index);
    state_file::load(disk, &path, files::VERSION).map_err(StoreError::state_file(&path))
}

/// What the index's last checkpoint is of, if it has one.
pub fn saved_shape(disk: &dyn Disk, index: Index) -> Result<Option<Shape>, StoreError> {
    Ok(load_manifest(disk, index)?.map(|manifest| manifest.shape))
}

/// The cut of the last erasure that the index of the store in `folder` is known to have been through.
pub fn saved_erasure(disk: &dyn Disk, folder: &str, index: Index) -> Commit {
    manifest_in(disk, folder, index).map_or(Commit::ZERO, |manifest| manifest.erased)
}

/// The last checkpoint of the index of the store in `folder`, if that can be read.
pub fn saved_commit(disk: &dyn Disk, folder: &str, index: Index) -> Option<Commit> {
    manifest_in(disk, folder, index).map(|manifest| manifest.timeline.newest().commit)
}

fn manifest_in(disk: &dyn Disk, folder: &str, index: Index) -> Option<Manifest> {
    let path = files::manifest_path(index).replacen(files::FOLDER, folder, 1);
    state_file::load(disk, &path, files::VERSION).ok().flatten()
}

pub(super) fn read_manifest(
    disk: &dyn Disk,
    index: Index,
    config: &StoreConfig,
) -> Result<Manifest, StoreError> {
    let path = files::manifest_path(index);
    match load_manifest(disk, index)? {
        Some(Manifest { shape, .. }) if shape != config.shape => {
            Err(StoreError::Mismatch(format!("{path} belongs to {shape:?}, not to {:?}", config.shape)))
        }
        Some(manifest) => Ok(manifest),
        // Opened as empty, the index would remove them, and they may be the last copy.
        None if has_segments(disk, index)? => {
            Err(StoreError::Damaged { file: path, cause: "it is missing".into() })
        }
        None => Ok(Manifest::empty(config)),
    }
}

fn has_segments(disk: &dyn Disk, index: Index) -> Result<bool, StoreError> {
    let folder = files::folder(index);
    Ok(disk.list(&folder).map_err(StoreError::io(&folder))?.iter().any(|name| files::is_segment(name)))
}

fn read_codebook(disk: &dyn Disk, index: Index, generation: Generation) -> Result<Codebook, StoreError> {
    let path = files::codebook_path(index, generation);
    let file = disk.read(&path).map_err(StoreError::reading(&path))?;
    let bytes: Bytes =
        state_file::decode(&path, files::VERSION, &file).map_err(StoreError::state_file(&path))?;
    Codebook::open(bytes).map_err(StoreError::damaged(&path))
}

/// Removes what a crash left half written, or replaced but not yet removed.
pub fn remove_others(disk: &dyn Disk, folder: &str, named: &BTreeSet<String>) -> Result<(), StoreError> {
    let names = disk.list(folder).map_err(StoreError::io(folder))?;
    if !names.is_empty() {
        // The manifest may have been renamed and not synced. A power loss must not bring back the one before.
        disk.sync_dir(folder).map_err(StoreError::io(folder))?;
    }
    let mut paths = names.iter().map(|name| format!("{folder}/{name}"));
    paths.try_for_each(|path| match named.contains(&path) || files::is_manifest(&path) {
        true => Ok(()),
        false => disk.remove(&path).map_err(StoreError::io(&path)),
    })
}
