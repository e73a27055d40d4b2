//! A *pass*, which moves the tombstones that are past the floor from the segments to the cold store.
//!
//! Opening works out which rows are dead from their documents' tombstones, and reads no stack. So this must hold of every
//! state that a crash can leave: **if a file has a row of a document, all its saved tombstones are in segments or in the
//! warm file.** Two rules see to that.
//!
//! - A pass puts a document in a [stack](super::cold) only if it has no entry and no dead row. All others go to the new warm file, and the next
//!   pass looks at them again. No entry is freed during a pass, so a row that dies meanwhile still has one.
//! - A put that revives a deleted document [carries](super::Carried) its saved tombstones into the new row's segment.
//!   From there the next pass takes them to the warm file.
//!
//! A stacked tombstone loses its commit once every readable view includes it. Only a waiver looks further back, and then only
//! for a document that arrived before the waiver's time. A stacked document has no version, and a pass waits until every index has
//! passed the times of all waivers, so any version that it gets is too late for them.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, DocKey, Index, PerIndex};

use super::{Carried, Cold, Deleted, Saved, SavedFile, cold::FOLDER, deleted::united, saving::Draft};
use crate::{Store, StoreError, store::with_index};

/// A pass rewrites the warm file, reads the keys of dead rows, and adds a file to each stack. It waits for as many tombstones
/// as make each of those cheap: as many as the warm file has, and these shares of the dead rows and of the stacked tombstones.
const DEAD_ROWS_A_TOMBSTONE: u64 = 4;
const STACKED_A_TOMBSTONE: u64 = 2048;
/// It never waits for more than this, which are 250 MB of segments.
const MOST_AWAITED: u64 = 8 << 20;
/// After an upgrade there may be billions. A pass takes no further file of an index once it has this many: some seconds' work.
const MOST_AT_ONCE: u64 = 16 << 20;
/// About the most that one takes in the cold store.
const TOMBSTONE_BYTES: u64 = 24;

/// The first halves of some keys that must stay warm. Two that share one only stay warm for longer.
#[derive(Default)]
pub struct KeyHalves(Vec<u64>);

impl KeyHalves {
    fn half(key: DocKey) -> u64 {
        u64::from_be_bytes(*key.0.first_chunk().expect("a key has 16 bytes"))
    }

    pub fn add(&mut self, key: DocKey) {
        self.0.push(Self::half(key));
    }

    /// A test of whether a key is among them, for keys that ascend.
    pub(super) fn into_test(mut self) -> impl FnMut(DocKey) -> bool {
        self.0.sort_unstable();
        let mut halves = self.0.into_iter().peekable();
        move |key| {
            while halves.next_if(|&half| half < Self::half(key)).is_some() {}
            halves.peek() == Some(&Self::half(key))
        }
    }
}

/// What a pass takes from one index.
struct Share {
    saved: Arc<Saved>,
    after: Commit,
    through: Commit,
    /// An estimate.
    tombstones: u64,
}

impl Share {
    /// Takes the oldest files, and lowers `room` by their tombstones.
    fn new(saved: Arc<Saved>, after: Commit, room: &mut u64) -> Self {
        let mut share = Self { through: saved.floor.max(after), saved: saved.clone(), after, tombstones: 0 };
        for file in saved.files.iter().filter(|file| file.span.last > after) {
            let count = file.count_through(share.through).saturating_sub(file.count_through(after));
            if count > *room || share.tombstones >= MOST_AT_ONCE {
                share.through = share.through.min(Commit(file.span.first.0 - 1)).max(after);
                break;
            }
            share.tombstones += count;
            *room -= count;
        }
        share
    }

    fn takes(&self, commit: Commit) -> bool {
        self.after < commit && commit <= self.through
    }

    fn files(&self) -> impl Iterator<Item = &SavedFile> {
        self.saved.files.iter().filter(|file| file.span.last > self.after && file.span.first <= self.through)
    }

    fn sources(&self, index: Index) -> impl Iterator<Item = Box<dyn Iterator<Item = Deleted> + '_>> {
        self.files().map(move |file| {
            let taken = file.section.all().iter().filter(|stored| self.takes(stored.commit.get()));
            Box::new(taken.map(move |stored| Deleted::one(DocKey(stored.key), stored.of_index(index)))) as _
        })
    }
}

/// In order of key. Those after `through` are still in their own segments.
fn carried(shares: &PerIndex<Share>, through: &Commits) -> Result<Vec<Carried>, StoreError> {
    let mut all = Vec::new();
    for share in shares.values() {
        for file in share.files() {
            let own = file.carried.read().map_err(StoreError::damaged(FOLDER))?;
            all.extend(
                own.into_iter().filter(|(put, it)| share.takes(*put) && it.is_by(through)).map(|it| it.1),
            );
        }
    }
    all.sort_unstable_by_key(|it| it.key);
    Ok(all)
}

impl Store {
    /// Makes a pass if one is due, and returns whether it did.
    pub(super) fn cool(&self, draft: &mut Draft<'_>) -> Result<bool, StoreError> {
        let old = self.documents.tombstones.cold();
        let Some(shares) = self.due_shares(&old)? else { return Ok(false) };
        let through = shares.map(|share| share.through);
        let oldest = *self.documents.oldest_saved.lock();

        let _keeping_entries = self.documents.keep_entries();
        let mut dead = KeyHalves::default();
        for index in Index::ALL {
            with_index!(self, index, |store| store.visit_dead_keys(|key| dead.add(key)))?;
        }
        let mut has_dead_row = dead.into_test();

        let carried = carried(&shares, &through)?.into_iter().map(|it| Deleted::one(it.key, it.tombstone));
        let fresh = shares.iter().flat_map(|(index, share)| share.sources(index));
        let all = united(fresh.chain(old.warm.iter().map(|file| file.all())).chain([Box::new(carried) as _]));
        let mut write = |all: &mut dyn Iterator<Item = Deleted>| {
            let mut warm = None;
            let mut stacked = None;
            let mut stack = 0;
            for mut deleted in all {
                if has_dead_row(deleted.key) || self.documents.table.find(deleted.key).is_some() {
                    deleted.drop_superseded(&oldest);
                    draft.push(&mut warm, &deleted)?;
                    continue;
                }
                if old.stacks.get(stack + 1).is_some_and(|next| next.from <= deleted.key) {
                    draft.add_to_stack(stack, stacked.take())?;
                    stack = old.stack_of(deleted.key);
                }
                deleted.forget_commits(&oldest);
                draft.push(&mut stacked, &deleted)?;
            }
            draft.add_to_stack(stack, stacked)?;
            draft.finish(warm)
        };
        draft.cold.warm = write(&mut { all }).map_err(StoreError::io(FOLDER))?;
        draft.cold.through = through;
        Ok(true)
    }

    fn due_shares(&self, cold: &Cold) -> Result<Option<PerIndex<Share>>, StoreError> {
        let tombstones = &self.documents.tombstones;
        if tombstones.is_empty() {
            return Ok(None);
        }
        let (warm_bytes, warm) = cold.warm.as_ref().map_or((0, 0), |file| (file.bytes, file.tombstones()));
        let free_bytes = self.disk.space().map_err(StoreError::io(FOLDER))?.free_bytes;
        let mut room = (free_bytes / 2).saturating_sub(warm_bytes) / TOMBSTONE_BYTES;
        let shares =
            PerIndex::from_fn(|index| Share::new(tombstones.of(index), cold.through[index], &mut room));

        let dead_rows = |index| {
            let live = with_index!(self, index, |store| store.snapshot().documents);
            self.layout(index).rows.saturating_sub(live)
        };
        let dead_rows: u64 = Index::ALL.into_iter().map(dead_rows).sum();
        let awaited = warm
            .max(dead_rows / DEAD_ROWS_A_TOMBSTONE)
            .max(cold.files().map(|file| file.tombstones()).sum::<u64>() / STACKED_A_TOMBSTONE)
            .min(MOST_AWAITED)
            .max(self.config.min_cooled_tombstones);
        let is_due = shares.values().map(|share| share.tombstones).sum::<u64>() >= awaited
            && shares.values().any(|share| share.through > share.after);
        // After a great many deletes, most of the warm file may have no reason left to be there.
        let may_be_warm = u64::from(self.documents.table.in_use()) + dead_rows;
        let is_stale = room > 0 && cold.warm.as_ref().is_some_and(|file| file.documents() > 2 * may_be_warm);
        Ok(((is_due || is_stale) && self.has_passed_all_waivers()).then_some(shares))
    }

    fn has_passed_all_waivers(&self) -> bool {
        let waived = Index::ALL.map(|index| with_index!(self, index, |store| store.latest_waiver_time()));
        let applied = Index::ALL.map(|index| with_index!(self, index, |store| store.snapshot().applied.time));
        waived.into_iter().flatten().max() < applied.into_iter().min()
    }
}
