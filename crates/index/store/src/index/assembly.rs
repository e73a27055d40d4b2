//! Making one store of several replicas' checkpoints, so that an empty shard can copy from all its peers at once.
//!
//! Replicas' files differ, so a [`Part`] comes whole from one of them. The indexes are saved apart, and any three checkpoints of
//! one history make a store, as after a crash. But they share the cold store, which comes from one replica too. It [fits](Assembly::fits)
//! another's index if these hold:
//!
//! - It has every tombstone that the index's segments have dropped, and none from after their checkpoint.
//! - It has forgotten the commit of no tombstone that one of the index's readable commits comes before.
//!
//! Opening reads no stack, and its replica may have stacked a document of which another replica still has a dead row. That row would
//! come back to life. So [`Assembly::finish`] first copies to the warm file the tombstones of every document that has a row.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidemark_core::{Index, PerIndex};
use tidemark_env::{Disk, state_file};
use tidemark_segment::Guard;

use super::{
    checked_in_order,
    files::{self, Manifest},
};
use crate::{
    Store, StoreError,
    segment::Catalog,
    tombstones::{self, Cold, KeyHalves},
};

/// The files of a store that must all come from one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Index(Index),
    Tombstones,
}

impl Part {
    pub fn all() -> impl Iterator<Item = Self> {
        Index::ALL.into_iter().map(Self::Index).chain([Self::Tombstones])
    }

    pub fn folder(self) -> String {
        match self {
            Self::Index(index) => files::folder(index),
            Self::Tombstones => tombstones::FOLDER.into(),
        }
    }

    pub fn of(path: &str) -> Result<Self, StoreError> {
        let folder = path.rsplit_once('/').map_or("", |(folder, _)| folder);
        let part = Self::all().find(|part| part.folder() == folder);
        part.ok_or_else(|| StoreError::Mismatch(format!("{path:?} is not a file of a store")))
    }
}

/// The manifests of one [export](Store::export), by path.
#[derive(Clone, Default)]
pub struct Manifests(pub BTreeMap<String, Bytes>);

impl Manifests {
    pub fn is_one(path: &str) -> bool {
        files::is_manifest(path)
    }

    fn of_index(&self, index: Index) -> Result<Manifest, StoreError> {
        let path = files::manifest_path(index);
        let bytes = self.0.get(&path).map_or(&[][..], |bytes| bytes);
        state_file::decode(&path, files::VERSION, bytes).map_err(StoreError::state_file(&path))
    }

    fn of_cold_store(&self) -> Result<Cold<u64>, StoreError> {
        self.0.get(tombstones::MANIFEST).map_or_else(|| Ok(Cold::default()), |bytes| Cold::decode(bytes))
    }
}

/// The export that each part comes from.
#[derive(Clone)]
pub struct Assembly {
    pub indexes: PerIndex<Arc<Manifests>>,
    pub tombstones: Arc<Manifests>,
}

impl Assembly {
    fn is_of_one_export(&self) -> bool {
        self.indexes.values().all(|it| Arc::ptr_eq(it, &self.tombstones))
    }

    /// Whether these parts make a store.
    pub fn fits(&self) -> Result<bool, StoreError> {
        if self.is_of_one_export() {
            return Ok(true);
        }
        let through = self.tombstones.of_cold_store()?.through;
        for (index, export) in self.indexes.iter() {
            let (taken, through) = (export.of_index(index)?, through[index]);
            let forgotten = through.min(self.tombstones.of_index(index)?.retention.oldest());
            if !(taken.cooled..=taken.timeline.newest().commit).contains(&through)
                || taken.retention.oldest() < forgotten
            {
                return Ok(false);
            }
            for other in self.indexes.values().chain([&self.tombstones]) {
                if !are_alike(&taken, &other.of_index(index)?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Installs the manifests, on a disk that has the parts' other files and no open store. Until it ends, they count as damaged.
    pub fn finish(&self, disk: &Arc<dyn Disk>) -> Result<(), StoreError> {
        if !self.fits()? {
            return Err(StoreError::Mismatch("these replicas' files do not make one store".into()));
        }
        let install = |export: &Manifests, path: &str| {
            export.0.get(path).map_or(Ok(()), |bytes| Store::install(&**disk, path, 0, bytes, true))
        };
        let cold = self.tombstones.of_cold_store()?;
        if self.is_of_one_export() || cold.stacks.iter().all(|stack| stack.files.is_empty()) {
            install(&self.tombstones, tombstones::MANIFEST)?;
        } else {
            let guard = Arc::new(Guard::new(disk.clone()));
            let rows = self.keys_of_rows(&guard)?;
            cold.save_with_warm(&**disk, &guard, rows)?;
        }
        self.indexes.iter().try_for_each(|(index, export)| install(export, &files::manifest_path(index)))
    }

    fn keys_of_rows(&self, guard: &Arc<Guard>) -> Result<KeyHalves, StoreError> {
        let mut keys = KeyHalves::default();
        for (index, export) in self.indexes.iter() {
            for number in export.of_index(index)?.segments {
                let path = files::segment_path(index, number);
                checked_in_order(guard, || {
                    let sections = files::map_segment(guard, &path)?;
                    let catalog = Catalog::open(&sections).map_err(StoreError::damaged(&path))?;
                    (0..catalog.rows()).for_each(|row| keys.add(catalog.key(row)));
                    Ok::<_, StoreError>(())
                })??;
            }
        }
        Ok(keys)
    }
}

/// Whether two checkpoints of an index are of one history, and so near that both can still read the earlier's last commit.
fn are_alike(one: &Manifest, other: &Manifest) -> bool {
    let commit = one.timeline.newest().commit.min(other.timeline.newest().commit);
    let readable = |it: &Manifest| it.timeline.get(commit).filter(|_| commit >= it.retention.floor);
    (one.shape, one.words) == (other.shape, other.words)
        && readable(one).is_some_and(|stamp| readable(other) == Some(stamp))
}
