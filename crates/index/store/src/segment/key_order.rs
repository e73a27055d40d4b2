//! A segment's rows in the order of their keys, so that a page by key costs no more in a large segment.
//!
//! It takes 4 bytes a row, and is made when a request first needs it.

use std::sync::OnceLock;

use tidemark_core::DocKey;
use tidemark_segment::{Stopped, checked_apart};

use super::Segment;
use crate::{shared_work::SharedWork, view::check};

/// Under a millisecond of work.
const ROWS_BETWEEN_CHECKS: usize = 1 << 13;

#[derive(Default)]
pub struct KeyOrder {
    rows: OnceLock<Box<[u32]>>,
    making: SharedWork<Making>,
}

#[derive(Default)]
struct Making {
    /// The first four bytes of each row's key, and then the row.
    marked: Vec<u64>,
    /// The places in `marked` that are still out of order, once all rows are there.
    unsorted: Vec<std::ops::Range<usize>>,
}

impl<F> Segment<F> {
    /// The rows whose keys come after `after`, by key. Dead ones are among them.
    pub fn rows_by_key(&self, after: Option<DocKey>, stop: &dyn Fn() -> bool) -> Result<&[u32], Stopped> {
        let KeyOrder { rows, making } = &self.key_order;
        if rows.get().is_none() {
            let mut making = making.take_turn(stop)?;
            while rows.get().is_none() {
                if self.sort_further(&mut making) {
                    check(stop)?;
                } else {
                    rows.get_or_init(|| {
                        std::mem::take(&mut making.marked).iter().map(|&it| it as u32).collect()
                    });
                }
            }
        }
        let rows = rows.get().expect("it has just been made");
        Ok(&rows[rows.partition_point(|&row| Some(self.catalog.key(row)) <= after)..])
    }

    /// Takes one step, and returns whether there are more.
    fn sort_further(&self, Making { marked, unsorted }: &mut Making) -> bool {
        let (key, all) = (|row| self.catalog.key(row), self.rows() as usize);
        if marked.len() < all {
            let mark = |row| (u128::from_be_bytes(key(row).0) >> 96 << 32) as u64 | u64::from(row);
            let rows = marked.len() as u32..all.min(marked.len() + ROWS_BETWEEN_CHECKS) as u32;
            marked.extend(checked_apart(|| Vec::from_iter(rows.map(mark))));
            unsorted.extend((marked.len() == all).then_some(0..all));
            if marked.len() < all {
                return true;
            }
        }
        let Some(places) = unsorted.pop() else { return false };
        let part = &mut marked[places.clone()];
        // Rows with one mark stay in one part, as only their whole keys can order them.
        let middle =
            (part.len() > ROWS_BETWEEN_CHECKS).then(|| *part.select_nth_unstable(part.len() / 2).1 >> 32);
        let lower = middle.map_or(0, |middle| itertools::partition(&mut *part, |it| it >> 32 < middle));
        if lower > 0 {
            unsorted.extend([places.start..places.start + lower, places.start + lower..places.end]);
            return true;
        }
        part.sort_unstable();
        for alike in part.chunk_by_mut(|one, next| one >> 32 == next >> 32).filter(|it| it.len() > 1) {
            let keys = checked_apart(|| Vec::from_iter(alike.iter().map(|&it| (key(it as u32), it))));
            alike.iter_mut().zip(itertools::sorted(keys)).for_each(|(place, (_, it))| *place = it);
        }
        !unsorted.is_empty()
    }
}
