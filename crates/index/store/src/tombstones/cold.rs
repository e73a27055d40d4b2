//! The tombstones that have left the segments, and the manifest that names their files.
//!
//! The keys are cut into ranges. Each range has a *stack* of a few [files](TombstoneFile), each many times
//! the size of the next. A merge takes files of one stack, so it needs little room however many tombstones there are. A store
//! that gives up a range of keys can drop whole stacks, and need rewrite only the one that the cut falls in.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, DocKey};
use tidemark_env::{Disk, state_file};
use tidemark_segment::Guard;

use super::{Deleted, KeyHalves, TombstoneFile, deleted::united, file::FileWriter};
use crate::{StoreError, index};

pub const FOLDER: &str = "store/tombstones";
pub const MANIFEST: &str = "store/tombstones/manifest";
/// Of the manifest and its files.
pub const VERSION: u32 = 1;

pub fn file_path(number: u64) -> String {
    format!("{FOLDER}/{number:010}.tombstones")
}

/// The keys from `from` up to the next stack's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stack<F = Arc<TombstoneFile>> {
    pub from: DocKey,
    /// Oldest first.
    pub files: Vec<F>,
}

/// The manifest is this with each file's number in its place.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cold<F = Arc<TombstoneFile>> {
    /// It has each index's tombstones up to these commits, so merges drop those from segments.
    pub through: Commits,
    /// Those of the documents that may still have a row. It is the only file that opening reads through.
    pub warm: Option<F>,
    /// Ascending. The first begins at the lowest key.
    pub stacks: Vec<Stack<F>>,
    pub last_number: u64,
}

impl<F> Default for Cold<F> {
    fn default() -> Self {
        let stacks = vec![Stack { from: DocKey::default(), files: Vec::new() }];
        Self { through: Commits::default(), warm: None, stacks, last_number: 0 }
    }
}

impl<F> Cold<F> {
    pub fn files(&self) -> impl Iterator<Item = &F> {
        self.warm.iter().chain(self.stacks.iter().flat_map(|stack| &stack.files))
    }

    pub fn stack_of(&self, key: DocKey) -> usize {
        self.stacks[1..].partition_point(|stack| stack.from <= key)
    }

    fn try_map<G, E>(&self, map: impl Fn(&F) -> Result<G, E>) -> Result<Cold<G>, E> {
        let map_stack = |stack: &Stack<F>| {
            Ok(Stack { from: stack.from, files: stack.files.iter().map(&map).collect::<Result<_, _>>()? })
        };
        Ok(Cold {
            through: self.through,
            warm: self.warm.as_ref().map(&map).transpose()?,
            stacks: self.stacks.iter().map(map_stack).collect::<Result<_, _>>()?,
            last_number: self.last_number,
        })
    }
}

impl Cold<u64> {
    pub fn decode(manifest: &[u8]) -> Result<Self, StoreError> {
        state_file::decode(MANIFEST, VERSION, manifest).map_err(StoreError::state_file(MANIFEST))
    }

    /// Saves this manifest beside its files, with a new warm file that also has what the stacks have of `keys`.
    pub fn save_with_warm(
        mut self,
        disk: &dyn Disk,
        guard: &Arc<Guard>,
        keys: KeyHalves,
    ) -> Result<(), StoreError> {
        let cold = self.try_map(|&number| TombstoneFile::open(disk, guard, number))?;
        let (number, mut is_wanted) = (self.last_number + 1, keys.into_test());
        let write = || {
            let stacked = cold.stacks.iter().flat_map(|it| united(it.files.iter().map(TombstoneFile::all)));
            let wanted = Box::new(stacked.filter(move |it| is_wanted(it.key)));
            let mut all = united(cold.warm.iter().map(TombstoneFile::all).chain([wanted as _])).peekable();
            if all.peek().is_none() {
                return Ok(None);
            }
            let mut writer = FileWriter::create(disk, number)?;
            all.try_for_each(|it| writer.push(&it))?;
            writer.finish(guard)?;
            disk.sync_dir(FOLDER).map(|()| Some(number))
        };
        self.warm = index::checked_in_order(guard, write)?.map_err(StoreError::io(FOLDER))?;
        self.last_number = number;
        state_file::save(disk, MANIFEST, VERSION, &self).map_err(StoreError::io(MANIFEST))
    }
}

impl Cold {
    /// Verifies each file, since an open store counts as a copy, and keeps only its directory. With no manifest it is empty.
    pub fn open(disk: &dyn Disk, guard: &Arc<Guard>) -> Result<Self, StoreError> {
        let manifest: Option<Cold<u64>> =
            state_file::load(disk, MANIFEST, VERSION).map_err(StoreError::state_file(MANIFEST))?;
        let manifest = manifest.unwrap_or_default();
        if manifest.stacks.is_empty() {
            return Err(StoreError::Damaged { file: MANIFEST.into(), cause: "it has no stack".into() });
        }
        for path in manifest.files().copied().map(file_path) {
            index::verify_on_device(&path, &*disk.open(&path).map_err(StoreError::reading(&path))?)?;
        }
        manifest.try_map(|&number| TombstoneFile::open(disk, guard, number).map(Arc::new))
    }

    pub fn manifest(&self) -> Cold<u64> {
        let Ok(manifest) = self.try_map(|file| Ok::<_, std::convert::Infallible>(file.number));
        manifest
    }

    /// The paths of its files, and then of the manifest, if one has been saved.
    pub fn paths(&self) -> impl Iterator<Item = String> {
        let manifest = (self.through != Commits::default()).then(|| MANIFEST.into());
        self.files().map(|file| file_path(file.number)).chain(manifest)
    }

    pub fn bytes(&self) -> u64 {
        self.files().map(|file| file.bytes).sum()
    }

    /// What each file has of a key. The parts may overlap.
    pub fn find(&self, key: DocKey) -> impl Iterator<Item = Deleted> {
        let files = self.warm.iter().chain(&self.stacks[self.stack_of(key)].files);
        files.filter_map(move |file| file.find(key))
    }

    /// The documents from a key on.
    pub fn starting_at(&self, key: DocKey) -> impl Iterator<Item = Deleted> {
        let stacks = self.stacks[self.stack_of(key)..].iter();
        let stacked =
            stacks.flat_map(move |stack| united(stack.files.iter().map(move |it| it.starting_at(key))));
        let warm = self.warm.iter().map(move |file| file.starting_at(key));
        united(warm.chain([Box::new(stacked) as _]))
    }
}
