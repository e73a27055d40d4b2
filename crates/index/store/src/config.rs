//! What a store holds, and how eagerly it merges.

use serde::{Deserialize, Serialize};
use tidemark_core::{Level, SlotRange};

/// What a store's files are files of. They cannot be opened as anything else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub slots: SlotRange,
    pub dense_dims: usize,
    pub token_dims: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct StoreConfig {
    pub shape: Shape,
    /// Opening gives the keyword files this level's words, unless they have a later one's.
    pub level: Level,
    /// The largest merge in memory. It must hold seven of a busy partition's keyword steps, or those pile up until
    /// the checkpoint; and it takes about 50 ms, which on a small machine delays the next step.
    pub max_memory_merge_bytes: u64,
    /// A file may always grow to this size, however small the store is.
    pub min_file_cap_bytes: u64,
    /// Token files stay within this size, or an 80th of the store, so that their merges take little room.
    pub token_file_cap_bytes: u64,
    /// No file may grow past this share of the store. A merge needs room for its output beside its inputs, and a shard
    /// keeps an eighth of the store free.
    pub file_cap_permille: u64,
    /// A merge of more takes a core for over a second. The three indexes take turns at those, to leave searches the rest.
    pub large_merge_bytes: u64,
    /// An index is compacted once this much of its files is garbage. Halving it about doubles the rewriting,
    /// but searches go through garbage too: see `journal/merging-by-demand.md`.
    pub max_garbage_percent: u64,
    /// Tombstones leave the segments once this many are old enough, at the least. A large store waits for far more.
    pub min_cooled_tombstones: u64,
    /// One range of keys in the cold store may always grow to this many documents, which take about 70 MB.
    pub min_stack_documents: u64,
    /// A dense segment gets a copy of the common fields at this size. Smaller ones are soon merged away.
    pub min_projected_rows: u32,
    /// An index of up to this many documents is scarce, and searches look each of them up: a few milliseconds.
    /// Every replica must have the same value, as it can change how many are reported left out.
    pub scarce_documents: usize,
    /// One key in this many is in the sample that tells whether a search's matches are few enough to score them all.
    /// It changes answers, so every replica and every later release must have the same value.
    pub sampled_one_in: usize,
    /// A wall that hides more than one row in this many joins a search's filter. No answer depends on it.
    pub walled_one_in: usize,
    /// What the sorts, groups and facets under way may take together. It is part of the 3.5 GB that a shard is sized for.
    pub ordering_bytes: usize,
    /// Opening, training, building the table of cells and a step of a dense move may each use this many threads.
    /// With 1, the store starts none.
    pub most_threads: usize,
    /// Whether it has all of the cluster's first partition from before any split, whose rows trained the earliest codebooks.
    pub is_first_trainer: bool,
}

impl StoreConfig {
    /// Keeps offsets within 32 bits, and a merge under a minute.
    const MAX_FILE_BYTES: u64 = 3 << 30;

    pub fn new(slots: SlotRange, dense_dims: usize, token_dims: usize) -> Self {
        Self {
            shape: Shape { slots, dense_dims, token_dims },
            level: Level::NEWEST,
            max_memory_merge_bytes: 16 << 20,
            min_file_cap_bytes: 16 << 20,
            token_file_cap_bytes: 256 << 20,
            file_cap_permille: 120,
            large_merge_bytes: 256 << 20,
            max_garbage_percent: 10,
            min_cooled_tombstones: 32,
            min_stack_documents: 4 << 20,
            min_projected_rows: 4096,
            scarce_documents: 16_384,
            sampled_one_in: 2048,
            walled_one_in: 4,
            ordering_bytes: 1536 << 20,
            most_threads: 1,
            is_first_trainer: slots.start == 0,
        }
    }

    /// Varies the limits a little. Replicas get the same commits, and would otherwise all make each large merge
    /// at the same moment.
    pub fn staggered(self, random: u64) -> Self {
        Self {
            file_cap_permille: self.file_cap_permille * (85 + random % 16) / 100,
            max_garbage_percent: (self.max_garbage_percent + (random >> 32) % 3).saturating_sub(1),
            ..self
        }
    }

    /// The largest file that a disk of this size can still rewrite when it is nine tenths full, and puts are refused.
    pub fn rewritable_bytes(disk_bytes: u64) -> u64 {
        disk_bytes / 16
    }

    pub(crate) fn file_cap_bytes(&self, store_bytes: u64) -> u64 {
        (store_bytes * self.file_cap_permille / 1000).max(self.min_file_cap_bytes).min(Self::MAX_FILE_BYTES)
    }
}
