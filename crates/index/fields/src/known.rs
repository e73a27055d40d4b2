//! The rows of the column values that filters have asked for, so that a column is swept once for each.
//!
//! Nothing is evicted. A row has one value in a column, and each value's rows are kept in at most four bytes
//! a row, so even all of a column's values together stay within that.

use std::{collections::BTreeMap, sync::Arc};

use fixedbitset::FixedBitSet;
use parking_lot::RwLock;

enum Rows {
    Many(FixedBitSet),
    Few(Box<[u32]>),
}

/// By the places of the field and of the term.
#[derive(Default)]
pub(crate) struct KnownRows(RwLock<BTreeMap<(usize, u16), Arc<Rows>>>);

impl KnownRows {
    /// Adds the rows with one value to `found`, or makes it from them. `sweep` finds them the first time.
    pub fn add(
        &self,
        value: (usize, u16),
        rows: usize,
        found: &mut Option<FixedBitSet>,
        sweep: impl FnOnce() -> FixedBitSet,
    ) {
        let known = self.0.read().get(&value).cloned();
        let known = known.unwrap_or_else(|| {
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
        });
        match (&*known, found) {
            (Rows::Many(set), Some(found)) => found.union_with(set),
            (Rows::Many(set), found) => *found = Some(set.clone()),
            (Rows::Few(list), found) => {
                let found = found.get_or_insert_with(|| FixedBitSet::with_capacity(rows));
                list.iter().for_each(|&row| found.insert(row as usize));
            }
        }
    }
}
