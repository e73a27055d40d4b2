//! Makes the document table forget what one index's readable commits no longer need.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Index};

use crate::{
    retention::Retention,
    table::{Ordinal, Table},
};

/// A hold that ends may free a version of every document. Each commit then looks at this many: a millisecond.
const RECHECKS_PER_COMMIT: usize = 4096;

#[derive(Default)]
pub struct Pruner {
    /// Documents in which something was superseded, each with a commit by which that had happened, ascending.
    superseded: VecDeque<(Commit, Ordinal)>,
    /// Those documents. Each waits there once, so a much-edited one is not gone through for every edit.
    waiting: FixedBitSet,
    /// Documents that have something which only holds keep.
    held_back: BTreeSet<Ordinal>,
    /// The holds at the last call.
    held: Arc<[Commit]>,
    /// How far the pass over `held_back` has got since a hold ended, and whether another has ended since.
    recheck_from: Option<Ordinal>,
    recheck_again: bool,
}

impl Pruner {
    pub fn note(&mut self, commit: Commit, ordinal: Ordinal) {
        if !self.waiting.contains(ordinal.0 as usize) {
            self.waiting.grow_and_insert(ordinal.0 as usize);
            self.superseded.push_back((commit, ordinal));
        }
    }

    /// `retention` must already be published, so that readers of what is forgotten here are refused. No commit
    /// after `applied` may have been noted.
    pub fn prune(&mut self, table: &Table, index: Index, retention: &Retention, applied: Commit) {
        if index == Index::Keyword {
            table.unusual.raise_floor(retention.floor);
        }
        let mut due = Vec::new();
        while let Some((_, ordinal)) = self.superseded.pop_front_if(|entry| entry.0 <= retention.floor) {
            self.waiting.remove(ordinal.0 as usize);
            due.push(ordinal);
        }
        if self.superseded.len() < self.superseded.capacity() / 4 {
            self.superseded.shrink_to(self.superseded.len() * 2);
        }

        if !Arc::ptr_eq(&self.held, &retention.held) {
            self.recheck_again |= self.held.iter().any(|held| retention.held.binary_search(held).is_err());
            self.held = retention.held.clone();
        }
        if self.recheck_from.is_none() && std::mem::take(&mut self.recheck_again) {
            self.recheck_from = Some(Ordinal(0));
        }
        if let Some(from) = self.recheck_from {
            let mut rest = self.held_back.range(from..).copied();
            due.extend(rest.by_ref().take(RECHECKS_PER_COMMIT));
            self.recheck_from = rest.next();
        }

        for batch in due.chunks(32) {
            batch.iter().for_each(|&ordinal| table.prefetch(ordinal));
            batch.iter().for_each(|&ordinal| table.prefetch_spilled(ordinal));
            for &ordinal in batch {
                let mut document = table.lock(ordinal);
                let is_held_back = document.prune(index, retention);
                if document.successions(index).any(|commit| commit > retention.floor) {
                    self.note(applied, ordinal);
                }
                drop(document);
                if is_held_back {
                    self.held_back.insert(ordinal);
                } else {
                    self.held_back.remove(&ordinal);
                }
            }
        }
    }
}
