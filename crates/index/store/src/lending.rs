//! A checkpoint's files, for a peer that copies them all, or for a split's child that takes some of the slots.
//!
//! A child's file is its parent's without the other slots' documents. It has the same name, and the same commits. So
//! the child is the store that would have come of following the log with its slots from the start, holds included.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use tidemark_core::SlotRange;

use crate::{Store, StoreError, index};

type Cutter = dyn Fn() -> Result<Bytes, StoreError> + Send + Sync;

/// Smaller files are sent first. They take little time, and would soon have been merged.
const SMALL_BYTES: usize = 128 << 20;

/// One file of a checkpoint. It stays valid through later compactions.
///
/// A file that was rewritten meanwhile would take its room twice, and under steady writes all of a store is rewritten in
/// about the time that a copy takes. So merges leave it alone until this is dropped.
#[derive(Clone)]
pub struct Exported {
    pub path: String,
    /// Before any cut.
    pub bytes: Bytes,
    cutter: Option<Arc<Cutter>>,
    pub(crate) loan: Arc<()>,
    /// The thousandths of its rows that are dead.
    pub(crate) dead_share: u64,
}

impl Exported {
    pub(crate) fn whole(path: String, bytes: Bytes) -> Self {
        Self { path, bytes, cutter: None, loan: Arc::default(), dead_share: 0 }
    }

    pub(crate) fn set_cutter(
        &mut self,
        cutter: impl Fn() -> Result<Bytes, StoreError> + Send + Sync + 'static,
    ) {
        self.cutter = Some(Arc::new(cutter));
    }

    /// Whether [`Self::bytes`] has other slots' documents too.
    pub fn needs_cut(&self) -> bool {
        self.cutter.is_some()
    }

    /// The file with only the slots that it was exported for. It takes as long as a merge, and is made in memory.
    pub fn cut(&self) -> Result<Bytes, StoreError> {
        self.cutter.as_ref().map_or_else(|| Ok(self.bytes.clone()), |cut| cut())
    }
}

impl Store {
    /// The last checkpoints' files by path, manifests last.
    pub fn export(&self) -> Result<Vec<(String, Bytes)>, StoreError> {
        Ok(self
            .export_for(self.config.shape.slots)?
            .into_iter()
            .map(|file| (file.path, file.bytes))
            .collect())
    }

    /// As [`Self::export`], for a store of all or some of this one's slots. The files that merges want most come first.
    pub fn export_for(&self, slots: SlotRange) -> Result<Vec<Exported>, StoreError> {
        self.ensure_sound()?;
        let indexes = || {
            Ok([self.keyword.export(slots)?, self.dense.export(slots)?, self.token.export(slots)?].concat())
        };
        let mut files = self.export_with_tombstones(slots, indexes)?;
        files.sort_by_key(|file| {
            (index::is_manifest(&file.path), file.bytes.len() > SMALL_BYTES, Reverse(file.dead_share))
        });
        Ok(files)
    }
}
