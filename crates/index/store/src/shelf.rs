//! Stores of other partitions that a disk keeps, closed, beside the one in use.
//!
//! Each move is one rename of a folder, so a power loss leaves a store whole in one place or the other.

use std::sync::Arc;

use tidemark_core::{Commits, Index, SlotRange};
use tidemark_env::{Disk, disk::is_unreadable};

use crate::{Store, StoreConfig, StoreError, index, kept_disk::KeptDisk};

const KEPT_PREFIX: &str = "kept-slots-";

/// Which stores a disk holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Shelf {
    /// The one that [`Store::open`] would find, if it has a sound checkpoint of any index.
    pub in_use: Option<SlotRange>,
    pub kept: Vec<SlotRange>,
}

/// Which folders a disk has, whatever is in them.
pub struct Folders {
    /// That of the store in use.
    pub has_store: bool,
    pub has_kept: bool,
}

impl Shelf {
    pub fn read(disk: &dyn Disk) -> Result<Self, StoreError> {
        let (mut in_use, mut unread) = (None, Ok(()));
        for index in Index::ALL {
            match index::saved_shape(disk, index) {
                Err(StoreError::Damaged { .. }) => {}
                Err(StoreError::Io { file, source }) if is_unreadable(&source) => {
                    unread = Err(StoreError::Io { file, source })
                }
                shape => in_use = in_use.or(shape?.map(|shape| shape.slots)),
            }
        }
        // A disk that reads nothing just now is not an empty one.
        if in_use.is_none() {
            unread?;
        }
        let names = disk.list("").map_err(StoreError::io("the data folder"))?;
        Ok(Self { in_use, kept: names.iter().filter_map(|name| slots_in(name)).collect() })
    }

    /// Keeps any store of other slots, and brings back a kept one of these. No store may be open on the disk.
    pub fn switch_to(disk: &dyn Disk, slots: SlotRange) -> Result<(), StoreError> {
        let shelf = Self::read(disk)?;
        match shelf.in_use {
            Some(in_use) if in_use == slots => return Ok(()),
            Some(other) => rename(disk, index::FOLDER, &folder(other))?,
            None => {}
        }
        if shelf.kept.contains(&slots) {
            // Without a checkpoint, whatever is here is the start of a copy.
            Store::wipe(disk)?;
            rename(disk, &folder(slots), index::FOLDER)?;
        }
        Ok(())
    }

    /// Unlike [`Self::read`], it opens no file.
    pub fn folders(disk: &dyn Disk) -> Result<Folders, StoreError> {
        let names = disk.list("").map_err(StoreError::io("the data folder"))?;
        Ok(Folders {
            has_store: names.iter().any(|name| name == index::FOLDER),
            has_kept: names.iter().any(|name| slots_in(name).is_some()),
        })
    }

    /// Makes a kept store of the one in use, or removes it if it is only the start of a copy. None may be open.
    pub fn put_away(disk: &dyn Disk) -> Result<(), StoreError> {
        match Self::read(disk)?.in_use {
            Some(slots) => rename(disk, index::FOLDER, &folder(slots)),
            None => Store::wipe(disk),
        }
    }

    /// Opens a kept store where it lies. It must be closed again before it is brought back or discarded.
    pub fn open_kept(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Store, StoreError> {
        Store::open(Arc::new(KeptDisk { disk, folder: folder(config.shape.slots) }), config)
    }

    /// As [`Store::erased`], of a kept store. An index whose manifest can't be read has been through none.
    pub fn erased(disk: &dyn Disk, slots: SlotRange) -> Commits {
        Commits::from_fn(|index| index::saved_erasure(disk, &folder(slots), index))
    }

    /// Whether a kept store is known to lack one of these commits.
    pub fn is_behind(disk: &dyn Disk, slots: SlotRange, commits: Commits) -> bool {
        let saved = |index| index::saved_commit(disk, &folder(slots), index);
        commits.iter().any(|(index, commit)| saved(index).is_some_and(|saved| saved < *commit))
    }

    /// A kept store's last commits, with 0 for an index whose manifest can't be read.
    pub fn saved(disk: &dyn Disk, slots: SlotRange) -> Commits {
        Commits::from_fn(|index| index::saved_commit(disk, &folder(slots), index).unwrap_or_default())
    }

    /// Where the store of these slots is kept.
    pub fn folder(slots: SlotRange) -> String {
        folder(slots)
    }

    pub fn discard(disk: &dyn Disk, slots: SlotRange) -> Result<(), StoreError> {
        let folder = folder(slots);
        disk.remove(&folder).and_then(|()| disk.sync_dir("")).map_err(StoreError::io(&folder))
    }
}

fn rename(disk: &dyn Disk, from: &str, to: &str) -> Result<(), StoreError> {
    disk.rename(from, to).and_then(|()| disk.sync_dir("")).map_err(StoreError::io(from))
}

fn folder(slots: SlotRange) -> String {
    format!("{KEPT_PREFIX}{}-{}", slots.start, slots.end)
}

fn slots_in(folder: &str) -> Option<SlotRange> {
    let (start, end) = folder.strip_prefix(KEPT_PREFIX)?.split_once('-')?;
    Some(SlotRange { start: start.parse().ok()?, end: end.parse().ok()? })
}
