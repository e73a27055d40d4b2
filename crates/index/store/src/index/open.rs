//! Reading an index back from its last checkpoint.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU64},
};

use arc_swap::ArcSwap;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidemark_core::{Commit, DocKey, Index};
use tidemark_env::{Disk, state_file};
use tidemark_segment::Guard;
use tidemark_vector::{Codebook, Generation};

use super::{
    IndexStore, Pruner, Saved, Snapshot,
    files::{self, Manifest},
};
use crate::{
    Shape, StoreConfig, StoreError,
    assignments::Assignments,
    documents::Documents,
    formats::IndexFormat,
    segment::{self, Catalog, Segment},
    table::Table,
};

impl<F: IndexFormat> IndexStore<F> {
    /// Verifies every file, and enters the index's versions and tombstones in the table.
    pub fn open(
        disk: Arc<dyn Disk>,
        guard: Arc<Guard>,
        config: StoreConfig,
        documents: Arc<Documents>,
    ) -> Result<Self, StoreError> {
        let manifest = read_manifest(&*disk, F::INDEX, &config)?;
        let table = &documents.table;
        let segments =
            manifest.segments.iter().map(|&number| read_segment(&*disk, &guard, number, table).map(Arc::new));
        let segments: Arc<[Arc<Segment<F>>]> = segments.collect::<Result<_, _>>()?;
        let codebooks = manifest.codebooks.iter().map(|&generation| {
            read_codebook(&*disk, F::INDEX, generation).map(|codebook| (generation, Arc::new(codebook)))
        });
        let assignments = Assignments {
            history: manifest.assignments.clone(),
            codebooks: codebooks.collect::<Result<_, _>>()?,
        };
        let paths = manifest.paths(F::INDEX).collect();
        remove_others(&*disk, F::INDEX, &paths)?;

        let mut pruner = restore_deaths(&segments, table);
        pruner.prune(table, F::INDEX, &manifest.retention);

        let applied = manifest.timeline.newest();
        let snapshot = Snapshot {
            applied,
            retention: manifest.retention.clone(),
            documents: segments
                .iter()
                .map(|segment| segment.visible_rows(applied.commit).count() as u64)
                .sum(),
            segments,
            assignments: Arc::new(assignments),
        };
        Ok(Self {
            checkpointing: Mutex::new(()),
            replaced: Mutex::default(),
            frozen: Mutex::new(applied.commit),
            writer: Mutex::new(pruner),
            sealing: Mutex::new(()),
            timeline: RwLock::new(manifest.timeline.clone()),
            snapshot: ArcSwap::from_pointee(snapshot),
            sealed: AtomicU64::new(applied.commit.0),
            decided: AtomicU64::new(applied.commit.0),
            checkpointed: AtomicU64::new(applied.commit.0),
            next_file: AtomicU64::new(manifest.segments.iter().max().map_or(1, |last| last + 1)),
            held_bytes: AtomicU64::new(0),
            saved: Mutex::new(Saved::new(manifest, paths)),
            disk,
            guard,
            config,
            documents,
        })
    }
}

fn load_manifest(disk: &dyn Disk, index: Index) -> Result<Option<Manifest>, StoreError> {
    let path = files::manifest_path(index);
    state_file::load(disk, &path, files::VERSION).map_err(StoreError::state_file(&path))
}

/// What the index's last checkpoint is of, if it has one.
pub fn saved_shape(disk: &dyn Disk, index: Index) -> Result<Option<Shape>, StoreError> {
    Ok(load_manifest(disk, index)?.map(|manifest| manifest.shape))
}

fn read_manifest(disk: &dyn Disk, index: Index, config: &StoreConfig) -> Result<Manifest, StoreError> {
    let path = files::manifest_path(index);
    match load_manifest(disk, index)? {
        Some(Manifest { shape, .. }) if shape != config.shape => {
            Err(StoreError::Mismatch(format!("{path} belongs to {shape:?}, not to {:?}", config.shape)))
        }
        found => Ok(found.unwrap_or_else(|| Manifest::empty(config.shape))),
    }
}

fn read_segment<F: IndexFormat>(
    disk: &dyn Disk,
    guard: &Arc<Guard>,
    number: u64,
    table: &Table,
) -> Result<Segment<F>, StoreError> {
    let path = files::segment_path(F::INDEX, number);
    // This brings the file into the cache far faster than page faults would.
    files::verify(&path, &*disk.open(&path).map_err(StoreError::reading(&path))?)?;
    let sections = files::map_segment(guard, &path)?;
    let segment = Catalog::open(&sections).and_then(|catalog| {
        let ordinals = table.find_or_add_all(catalog.keys().iter().copied().map(DocKey));
        let lives = ordinals.zip(catalog.versions()?).map(|(ordinal, version)| {
            table.lock(ordinal).insert_version(F::INDEX, version);
            (ordinal, version.born(), Commit::NEVER)
        });
        Segment::open(&sections, Some(number), lives)
    });
    let segment = segment.map_err(StoreError::damaged(&path))?;
    for stored in segment.catalog.tombstones() {
        let ordinal = table.find_or_add(DocKey(stored.key));
        table.lock(ordinal).insert_tombstone(F::INDEX, stored.commit.get(), stored.revision.get());
    }
    Ok(segment)
}

fn read_codebook(disk: &dyn Disk, index: Index, generation: Generation) -> Result<Codebook, StoreError> {
    let path = files::codebook_path(index, generation);
    let file = disk.read(&path).map_err(StoreError::reading(&path))?;
    let bytes: Bytes =
        state_file::decode(&path, files::VERSION, &file).map_err(StoreError::state_file(&path))?;
    Codebook::open(bytes).map_err(StoreError::damaged(&path))
}

/// Removes what a crash left half written, or replaced but not yet removed.
fn remove_others(disk: &dyn Disk, index: Index, named: &BTreeSet<String>) -> Result<(), StoreError> {
    let folder = files::folder(index);
    let names = disk.list(&folder).map_err(StoreError::io(&folder))?;
    if !names.is_empty() {
        // The manifest may have been renamed and not synced. A power loss must not bring back the one before.
        disk.sync_dir(&folder).map_err(StoreError::io(&folder))?;
    }
    let mut paths = names.iter().map(|name| format!("{folder}/{name}"));
    paths.try_for_each(|path| match named.contains(&path) || files::is_manifest(&path) {
        true => Ok(()),
        false => disk.remove(&path).map_err(StoreError::io(&path)),
    })
}

/// Ends the rows that later versions and tombstones ended, and queues what can be forgotten in time.
fn restore_deaths<F: IndexFormat>(segments: &[Arc<Segment<F>>], table: &Table) -> Pruner {
    let (mut deaths, mut successions) = (Vec::new(), Vec::new());
    for ordinal in table.ordinals().filter(|&ordinal| table.has_past(ordinal)) {
        let document = table.lock(ordinal);
        deaths.extend(document.deaths(F::INDEX).map(|(born, died)| (died, ordinal, born)));
        successions.extend(document.successions(F::INDEX).map(|commit| (commit, ordinal)));
    }
    deaths.sort_unstable();
    for (died, ordinal, born) in deaths {
        let location = segment::locate(segments, ordinal, born).expect("every version came from a row");
        segments[location.segment].end(location.row, died);
    }
    successions.sort_unstable();
    let mut pruner = Pruner::default();
    successions.into_iter().for_each(|(commit, ordinal)| pruner.note(commit, ordinal));
    pruner
}
