//! Counts an index's searches, by which the [policy](super::policy) knows what a segment costs.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidemark_core::Commit;

/// Aligned, so that counting disturbs no neighbour in the processor's cache.
#[derive(Default)]
#[repr(align(128))]
pub struct Demand {
    searches: AtomicU64,
    /// By a segment's first commit: the count when a segment that began there was first seen.
    counts_then: Mutex<BTreeMap<Commit, u64>>,
}

impl Demand {
    pub fn count_search(&self) {
        self.searches.fetch_add(1, Relaxed);
    }

    /// The searches since each of all the index's segments began, given their first commits in order.
    pub fn searches_since(&self, firsts: impl Iterator<Item = Commit>) -> Vec<u64> {
        let mut known = self.counts_then.lock();
        let now = self.searches.load(Relaxed);
        *known = firsts.map(|first| (first, known.get(&first).copied().unwrap_or(now))).collect();
        known.values().map(|then| now - then).collect()
    }
}
