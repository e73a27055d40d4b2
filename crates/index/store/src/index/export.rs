//! One index's part of [lending](crate::lending) a checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_core::SlotRange;
use tidemark_env::state_file;
use tidemark_segment::{Guard, SectionWriter};

use super::{
    IndexStore, checked_in_order,
    files::{self, Manifest},
};
use crate::{
    Exported, StoreError,
    formats::IndexFormat,
    segment::{Merge, Segment},
};

impl<F: IndexFormat> IndexStore<F> {
    /// The last checkpoint's files for a store of these slots, ending with the manifest. A peer gets them even while a
    /// later checkpoint hangs with the disk.
    pub fn export(&self, slots: SlotRange) -> Result<Vec<Exported>, StoreError> {
        let is_for_child = slots != self.config.shape.slots;
        let (lendable, snapshot) = loop {
            let (lendable, snapshot) = (self.lendable.lock(), self.snapshot.load_full());
            // Only an open segment can be cut, and a merge may have replaced some that the manifest still names.
            let is_open = |&file| snapshot.segments.iter().any(|it| it.file == Some(file));
            if !is_for_child || lendable.segments.iter().all(is_open) {
                break (lendable, snapshot);
            }
            drop(lendable);
            self.save(&mut self.saved.lock())?;
        };
        let mut manifest = Manifest::clone(&lendable);
        manifest.shape.slots = slots;
        let manifest = Arc::new(manifest);
        let export = |path: String| {
            // While a segment was mapped a second time, it would count as open to changes.
            let bytes = match snapshot.mapped(&path) {
                Some(file) => file.bytes().clone(),
                None => self.disk.map(&path).map_err(StoreError::reading(&path))?,
            };
            let segment = snapshot
                .segments
                .iter()
                .find(|it| it.file.is_some_and(|file| files::segment_path(F::INDEX, file) == path));
            let mut file = Exported::whole(path, bytes);
            if let Some(segment) = segment {
                let rows = u64::from(segment.rows());
                file.dead_share = 1000 * (rows - segment.live_rows() as u64) / rows.max(1);
                self.lent.lock().extend(segment.file.map(|number| (number, Arc::downgrade(&file.loan))));
            }
            if let Some(segment) = segment.filter(|_| is_for_child).cloned() {
                let guard = self.guard.clone();
                let manifest = manifest.clone();
                file.set_cutter(move || Self::cut(&guard, &segment, &manifest));
            }
            Ok(file)
        };
        let last = Exported::whole(
            files::manifest_path(F::INDEX),
            state_file::encode(files::VERSION, &*manifest).into(),
        );
        manifest.paths(F::INDEX).map(export).chain([Ok(last)]).collect()
    }

    /// Whether a peer has yet to copy this segment's file.
    pub(super) fn is_lent(&self, segment: &Segment<F>) -> bool {
        let mut lent = self.lent.lock();
        lent.retain(|(_, loan)| loan.strong_count() > 0);
        lent.iter().any(|&(file, _)| segment.file == Some(file))
    }

    /// A merge with one input, which keeps what the child's manifest promises.
    fn cut(guard: &Arc<Guard>, segment: &Arc<Segment<F>>, manifest: &Manifest) -> Result<Bytes, StoreError> {
        let mut merge = Merge::new(std::slice::from_ref(segment), &manifest.retention);
        merge.cooled = manifest.cooled;
        merge.only = Some(manifest.shape.slots);
        Self::verify_inputs(&merge)?;
        let mut bytes = Vec::new();
        let written =
            checked_in_order(guard, || merge.write(SectionWriter::with_block_checksums(&mut bytes)))?;
        written.map_err(StoreError::io(&files::folder(F::INDEX)))?;
        Ok(bytes.into())
    }
}
