//! Changing the cold store on disk: new files first, then the manifest that names them, then the removal of old files.
//! And lending and scrubbing those files.

use std::{collections::BTreeSet, io, sync::Arc};

use bytes::Bytes;
use tidemark_core::SlotRange;
use tidemark_env::{Disk, MemoryDisk, state_file};
use tidemark_segment::Guard;

use super::{
    Cold, Deleted, TombstoneFile,
    cold::{FOLDER, MANIFEST, VERSION, file_path},
    file::FileWriter,
};
use crate::{Exported, Store, StoreError, index};

/// The cold store as a job will leave it.
pub(super) struct Draft<'a> {
    store: &'a Store,
    pub cold: Cold,
}

impl Draft<'_> {
    /// Adds to a file, which is made with its first document.
    pub fn push(&mut self, file: &mut Option<FileWriter>, deleted: &Deleted) -> io::Result<()> {
        let writer = match file {
            Some(writer) => writer,
            None => {
                self.cold.last_number += 1;
                file.insert(FileWriter::create(&*self.store.disk, self.cold.last_number)?)
            }
        };
        writer.push(deleted)
    }

    /// Finishes a file, and puts it on top of a stack's.
    pub fn add_to_stack(&mut self, place: usize, file: Option<FileWriter>) -> io::Result<()> {
        let file = self.finish(file)?;
        self.cold.stacks[place].files.extend(file);
        Ok(())
    }

    pub fn finish(&self, file: Option<FileWriter>) -> io::Result<Option<Arc<TombstoneFile>>> {
        file.map(|writer| writer.finish(&self.store.guard).map(Arc::new)).transpose()
    }
}

impl Store {
    /// Makes one change to the cold store, if one is due. Returns whether it did.
    pub(crate) fn maintain_tombstones(&self) -> Result<bool, StoreError> {
        let Some(mut is_in_doubt) = self.documents.tombstones.changing.try_lock() else { return Ok(false) };
        if *is_in_doubt {
            *is_in_doubt = !self.save_cold(self.documents.tombstones.cold())?;
        }
        let mut draft = Draft { store: self, cold: Cold::clone(&self.documents.tombstones.cold()) };
        let mut write = || Ok(self.merge_a_stack(&mut draft)? || self.cool(&mut draft)?);
        // Unchecked, a file that had been read only in part would be replaced by that part.
        match index::checked_in_order(&self.guard, &mut write).flatten() {
            Ok(false) => return Ok(false),
            Ok(true) => {}
            Err(error) => {
                *is_in_doubt = self.remove_unnamed_tombstone_files().is_err();
                return Err(error);
            }
        }
        // A write that fails may have happened all the same, so the files of both manifests stay until one succeeds.
        *is_in_doubt = true;
        *is_in_doubt = !self.save_cold(Arc::new(draft.cold))?;
        Ok(true)
    }

    /// Returns whether all other files are gone. If not, the next job tries again.
    fn save_cold(&self, cold: Arc<Cold>) -> Result<bool, StoreError> {
        let tombstones = &self.documents.tombstones;
        self.disk.sync_dir(FOLDER).map_err(StoreError::io(FOLDER))?;
        state_file::save(&*self.disk, MANIFEST, VERSION, &cold.manifest())
            .map_err(StoreError::io(MANIFEST))?;
        let naming = tombstones.naming.lock();
        tombstones.publish_cold(cold);
        drop(naming);
        Ok(self.remove_unnamed_tombstone_files().is_ok())
    }

    /// No other manifest than the published one may be on the disk.
    pub(crate) fn remove_unnamed_tombstone_files(&self) -> Result<(), StoreError> {
        index::remove_others(
            &*self.disk,
            FOLDER,
            &BTreeSet::from_iter(self.documents.tombstones.cold().paths()),
        )
    }

    /// The cold store's files, followed by those of the indexes. No tombstone moves between the two meanwhile.
    pub(crate) fn export_with_tombstones(
        &self,
        slots: SlotRange,
        indexes: impl FnOnce() -> Result<Vec<Exported>, StoreError>,
    ) -> Result<Vec<Exported>, StoreError> {
        let _naming = self.documents.tombstones.naming.lock();
        let cold = self.documents.tombstones.cold();
        let export = |path: String| {
            let bytes = match path == MANIFEST {
                true => state_file::encode(VERSION, &cold.manifest()).into(),
                false => self.disk.map(&path).map_err(StoreError::reading(&path))?,
            };
            let source = cold.files().find(|file| file_path(file.number) == path).cloned();
            let mut file = Exported::whole(path, bytes);
            if let Some(source) = source.filter(|_| slots != self.config.shape.slots) {
                let guard = self.guard.clone();
                file.set_cutter(move || cut(&guard, &source, slots));
            }
            Ok::<_, StoreError>(file)
        };
        Ok([cold.paths().map(export).collect::<Result<_, _>>()?, indexes()?].concat())
    }

    /// Verifies one of the cold store's files on the device, unless it has been replaced.
    pub(crate) fn scrub_tombstones(&self, path: &str) -> Result<(), StoreError> {
        let naming = self.documents.tombstones.naming.lock();
        if !self.documents.tombstones.cold().paths().any(|own| own == path) {
            return Ok(());
        }
        let file = self.disk.open(path).map_err(StoreError::reading(path))?;
        drop(naming);
        index::verify_on_device(path, &*file)
    }
}

/// A file with only the documents of these slots. It may have none.
fn cut(guard: &Arc<Guard>, source: &TombstoneFile, slots: SlotRange) -> Result<Bytes, StoreError> {
    let path = file_path(source.number);
    let write = || {
        let memory = MemoryDisk::default();
        let mut writer = FileWriter::create(&memory, source.number)?;
        source.all().filter(|it| slots.contains(it.key)).try_for_each(|it| writer.push(&it))?;
        writer.finish(guard)?;
        memory.map(&path)
    };
    index::checked_in_order(guard, write)?.map_err(StoreError::io(&path))
}
