//! The rows of the column values that filters have asked for, so that a column is swept once for each.
//!
//! Nothing is evicted. A row has one value in a column, and each value's rows are kept in at most four bytes
//! a row, so even all of a column's values together stay within that.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use parking_lot::RwLock;
use tidemark_segment::RowFilter;

pub(crate) enum Rows {
    Many(FixedBitSet),
    Few(Box<[u32]>),
}

/// By the places of the field and of the term.
#[derive(Default)]
pub(crate) struct KnownRows(RwLock<BTreeMap<(usize, u16), Arc<Rows>>>);

impl KnownRows {
    /// The rows with one value. `sweep` finds them the first time.
    pub fn get(&self, value: (usize, u16), rows: usize, sweep: impl FnOnce() -> FixedBitSet) -> Arc<Rows> {
        let known = self.0.read().get(&value).cloned();
        known.unwrap_or_else(|| {
            let set = sweep();
            tidemark_segment::verify_reads();
            let is_few = set.count_ones(..) * (u32::BITS as usize) < rows;
            let known = Arc::new(if is_few {
                Rows::Few(set.ones().map(|row| row as u32).collect())
            } else {
                Rows::Many(set)
            });
            self.0.write().insert(value, known.clone());
            known
        })
    }
}

impl Rows {
    /// Appends those within a range that starts at a multiple of 64.
    pub fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>) {
        match self {
            Self::Many(set) => set.list(rows, passing),
            Self::Few(list) => {
                let before = |end| list.partition_point(|&row| row < end);
                passing.extend_from_slice(&list[before(rows.start)..before(rows.end)]);
            }
        }
    }

    /// Adds them to `found`, or makes it from them with room for `rows`.
    pub fn add_to(&self, found: &mut Option<FixedBitSet>, rows: usize) {
        match (self, found) {
            (Rows::Many(set), Some(found)) => found.union_with(set),
            (Rows::Many(set), found) => *found = Some(set.clone()),
            (Rows::Few(list), found) => {
                let found = found.get_or_insert_with(|| FixedBitSet::with_capacity(rows));
                list.iter().for_each(|&row| found.insert(row as usize));
            }
        }
    }
}
