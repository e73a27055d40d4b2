//! When the table is built, fed and given up.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tidemark_fields::FieldsSegment;
use tidemark_segment::verify_reads;
use tidemark_vector::{CellTable, RowId};

use super::{Feed, feed::fields_of};
use crate::Store;

/// An index gets a table once it has this many times the rows at which a segment gets a copy of the fields.
const LEAST_TIMES_PROJECTED: u64 = 16;
/// A table is given up once one row in this many has come since the last search, as in a load, and this many at least. Feeding it
/// those has cost as much as building it again will.
const UNSEARCHED_ONE_IN: u64 = 8;
const LEAST_UNSEARCHED: u64 = 1 << 16;
/// An applier waits this long for the other's step. A longer one is of a move, which must not hold up the keyword index.
const FEEDING_PATIENCE: Duration = Duration::from_millis(50);

impl Store {
    /// How many dense searches have read the table of cells, and not the segments. No answer depends on that.
    pub fn searches_by_table(&self) -> u64 {
        self.tabler.served.load(Relaxed)
    }

    /// Brings the table up to the applied commits.
    pub(crate) fn feed_table(&self) {
        let Some(mut slot) = self.tabler.feed.try_lock_for(FEEDING_PATIENCE) else { return };
        let Some(feed) = &mut *slot else { return };
        if self.tabler.is_wanted.swap(false, Relaxed) {
            feed.unsearched_rows = 0;
        }
        let most_unsearched = LEAST_UNSEARCHED.max(self.dense.snapshot().documents / UNSEARCHED_ONE_IN);
        if feed.unsearched_rows > most_unsearched || self.guard.is_memory_short() || !self.step(feed) {
            *slot = None;
            return self.tabler.published.store(None);
        }
        self.publish_table(feed);
    }

    /// Returns false if the table can't go on, since the commits' numbers have grown too long for it.
    fn step(&self, feed: &mut Feed) -> bool {
        let keyword = Arc::clone(&self.keyword.snapshot());
        let dense = Arc::clone(&self.dense.snapshot());
        let fits = keyword.applied.commit.max(dense.applied.commit).0 < RowId::BIRTHS;
        if fits {
            feed.step(&keyword, &dense);
        }
        fits
    }

    fn publish_table(&self, feed: &Feed) {
        verify_reads();
        self.tabler.published.store(Some(Arc::new(feed.published())));
    }

    /// Builds the table if searches want one and there is memory for it, or again if its tags are out of date.
    pub(crate) fn refresh_table(&self) {
        let Some(_building) = self.tabler.building.try_lock() else { return };
        let keyword = Arc::clone(&self.keyword.snapshot());
        let dense = Arc::clone(&self.dense.snapshot());
        let dims = self.config.shape.dense_dims;
        let table_bytes = dense.documents * CellTable::bytes_a_row(dims) as u64;
        if dense.documents < LEAST_TIMES_PROJECTED * u64::from(self.config.min_projected_rows)
            || keyword.applied.commit.max(dense.applied.commit).0 >= RowId::BIRTHS
            || !dense.assignments.at(dense.applied.commit).suits_table(&dense.assignments.codebooks)
        {
            return;
        }
        let fields = fields_of(&keyword);
        let mut names = FieldsSegment::sorting_fields(&fields).map_or(Vec::new(), Vec::from);
        names.dedup();
        let is_due = match &*self.tabler.feed.lock() {
            Some(feed) => feed.is_outdated(&names),
            None => self.tabler.is_wanted.load(Relaxed),
        };
        // Searches do without an eighth of the files, which is texts and positions that few of them read.
        if !is_due || self.bytes() / 8 * 7 + table_bytes > self.disk.cache_room() {
            return;
        }
        let mut feed = Feed::build(&keyword, &dense, &names, dims, self.crew());
        // The first step is long, so appliers don't wait for it.
        if self.step(&mut feed) {
            let mut slot = self.tabler.feed.lock();
            if self.step(&mut feed) {
                self.publish_table(&feed);
                *slot = Some(feed);
            }
        }
    }
}
