//! Requests that pass over a whole index: what holds cost, and a scan for backups.

use tidemark_core::{Commit, Index};
use tidemark_wire::{
    Refusal,
    record::{Delete, Put},
    shard::HoldCosts,
};

use super::Pinned;
use crate::{Store, formats::IndexFormat, index::IndexStore, store::with_index};

pub enum Scanned {
    Put(Put),
    /// A document's highest deleted revision.
    Delete(Delete),
}

impl Store {
    /// One pass over the dead rows, however many holds there are.
    pub fn hold_costs(&self, request: &HoldCosts) -> Result<Vec<u64>, Refusal> {
        let mut costs = vec![0; request.holds.len()];
        for index in Index::ALL {
            let mut commits: Vec<_> = request.holds.iter().map(|hold| hold[index]).zip(0..).collect();
            commits.sort_unstable();
            let place = |commit| commits.partition_point(|entry| entry.0 < commit);
            // A row adds its bytes to a run of holds: these are the differences between neighbours.
            let mut steps = vec![0_i64; commits.len() + 1];
            with_index!(self, index, |store| {
                let snapshot = store.snapshot();
                for (born, died, bytes) in snapshot.segments.iter().flat_map(|segment| segment.dead_rows()) {
                    steps[place(born)] += bytes as i64;
                    steps[place(died)] -= bytes as i64;
                }
            });
            let mut bytes = 0;
            for (&(_, hold), step) in commits.iter().zip(steps) {
                bytes += step;
                costs[hold] += bytes as u64;
            }
        }
        Ok(costs)
    }

    /// Visits what one index holds at a commit, and its tombstones then, in no particular order. Other indexes'
    /// seals are not applied. On a refusal, what was visited must be thrown away; a hold prevents that.
    pub fn scan(&self, index: Index, commit: Commit, visit: impl FnMut(Scanned)) -> Result<(), Refusal> {
        with_index!(self, index, |store| self.scan_index(store, commit, visit))
    }

    fn scan_index<F: IndexFormat>(
        &self,
        store: &IndexStore<F>,
        commit: Commit,
        mut visit: impl FnMut(Scanned),
    ) -> Result<(), Refusal> {
        for segment in Pinned::new(store, commit)?.snapshot.segments.iter() {
            let puts = segment
                .visible_rows(commit)
                .filter_map(|row| segment.put(row, &self.documents.table, commit));
            puts.for_each(|put| visit(Scanned::Put(put)));
        }
        for ordinal in self.documents.table.ordinals() {
            let document = self.documents.table.lock(ordinal);
            let delete = document
                .tombstone_at(F::INDEX, commit)
                .map(|tombstone| Delete { key: document.key, revision: tombstone.revision.get() });
            drop(document);
            delete.map(Scanned::Delete).into_iter().for_each(&mut visit);
        }
        store.snapshot().check_readable(commit)
    }
}
