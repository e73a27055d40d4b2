//! Reads the positions of some terms in a batch of rows.
//!
//! A posting's positions are four dependent cache misses away. Each step is taken for the whole batch before the
//! next, so that the misses overlap.

use tidemark_text::{Mark, Places, Rules, TermId};

use super::{
    join::STRAYS,
    lists::{HitsOf, Stray},
    part::Part,
    seek::{Found, Seeks},
};
use crate::{
    KeywordSegment,
    encoding::prefetch,
    postings::{Postings, append_positions},
    wide::wide,
};

/// The most rows in a batch. A [`Mask`] has a bit for each.
pub(super) const ROWS: usize = 128;
pub(super) type Mask = u128;

/// The places of a mask's rows, ascending.
#[inline(always)]
pub(super) fn slots(mut rows: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = std::num::NonZero::new(rows)?.trailing_zeros();
        rows &= rows - 1;
        Some(slot as usize)
    })
}

/// Reads are noted up to a multiple of this, so that rows whose positions lie close together share a note.
const NOTED_BYTES: usize = 1024;

/// A part's place, and one of its rows.
pub(super) type Row = (u32, u32);

/// One term's positions in the rows, or one mark's.
struct Column {
    loaded: Mask,
    /// While it is being loaded: the rows that have several of a root's words.
    unsorted: Mask,
    /// Each row's first and end in [`Batch::positions`].
    ranges: [(u32, u32); ROWS],
}

/// A posting on its way to its positions.
struct Read<'p> {
    column: u32,
    slot: u32,
    segment: &'p KeywordSegment,
    /// Without one, `start` and `tf` are known from the beginning.
    list: Option<&'p Postings<'p>>,
    /// The posting at first, and then where its positions start in their section.
    start: usize,
    tf: u32,
}

pub(super) struct Batch {
    pub rows: Vec<Row>,
    /// For each term, and then for each mark.
    columns: Vec<Column>,
    positions: Vec<u32>,
    found: Found,
}

impl Batch {
    pub fn new(terms: usize) -> Self {
        let column = || Column { loaded: 0, unsorted: 0, ranges: [(0, 0); ROWS] };
        let columns = std::iter::repeat_with(column).take(terms + Mark::ALL.len()).collect();
        Self { rows: Vec::new(), columns, positions: Vec::new(), found: Found::default() }
    }

    pub fn column_of(&self, mark: Mark) -> usize {
        self.columns.len() - Mark::ALL.len() + mark as usize
    }

    /// Starts on other rows, which ascend, and returns them all.
    pub fn begin(&mut self, rows: &[Row]) -> Mask {
        rows.clone_into(&mut self.rows);
        self.columns.iter_mut().for_each(|column| column.loaded = 0);
        self.positions.clear();
        Mask::MAX.unbounded_shr((ROWS - rows.len()) as u32)
    }

    /// They must have been loaded.
    #[inline(always)]
    pub fn positions(&self, column: usize, slot: usize) -> &[u32] {
        debug_assert!(self.columns[column].loaded >> slot & 1 == 1);
        let (first, end) = self.columns[column].ranges[slot % ROWS];
        &self.positions[first as usize..end as usize]
    }

    pub fn load(&mut self, parts: &[Part<'_>], columns: &[usize], rows: Mask) {
        if columns.iter().all(|&column| rows & !self.columns[column].loaded == 0) {
            return;
        }
        wide(
            #[inline(always)]
            || {
                let mut reads = self.find_postings(parts, columns, rows);
                for read in &mut reads {
                    if let Some(list) = read.list {
                        read.tf = list.tf(read.start);
                        read.start = list.position_offset(list.positions_before(read.start));
                    }
                    prefetch(read.segment.dictionary.section().unnoted(), read.start);
                }
                let mut noted = (0, 0..0);
                for &Read { column, slot, segment, start, tf, .. } in &reads {
                    let (part, row) = self.rows[slot as usize];
                    let bytes = tf as usize * segment.lengths.position_width(row);
                    let (first, end) = &mut self.columns[column as usize].ranges[slot as usize % ROWS];
                    // Another of a root's words may have come before.
                    let earlier = *first as usize..*end as usize;
                    if earlier.is_empty() || earlier.end < self.positions.len() {
                        *first = self.positions.len() as u32;
                        if !earlier.is_empty() {
                            self.positions.extend_from_within(earlier.clone());
                        }
                    }
                    let section = segment.dictionary.section();
                    if noted.0 != part || start < noted.1.start || start + bytes > noted.1.end {
                        let end = (start + bytes).next_multiple_of(NOTED_BYTES).min(section.len());
                        noted = (part, start..end);
                        section.read(start..end);
                    }
                    append_positions(&section.unnoted()[start..], bytes, tf as usize, &mut self.positions);
                    *end = self.positions.len() as u32;
                    self.columns[column as usize].unsorted |= Mask::from(!earlier.is_empty()) << slot;
                }
                for &column in columns {
                    let Column { unsorted, ranges, .. } = &mut self.columns[column];
                    for (first, end) in slots(std::mem::take(unsorted)).map(|slot| ranges[slot]) {
                        self.positions[first as usize..end as usize].sort();
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn find_postings<'p>(&mut self, parts: &'p [Part<'p>], columns: &[usize], rows: Mask) -> Vec<Read<'p>> {
        // What is sought in sparse lists: the rows, and for each its column, slot and part.
        let (mut seeks, mut sought, mut seekers) = (Seeks::default(), Vec::new(), Vec::new());
        // The rows whose hits are wanted, for each column and for any.
        let (mut from_hits, mut with_hits): (_, Mask) = (vec![0; self.columns.len()], 0);
        let mut dense = Vec::with_capacity(columns.len() * 4);
        for &column in columns {
            let mut left = rows & !self.columns[column].loaded;
            self.columns[column].loaded |= rows;
            while let Some(first) = slots(left).next() {
                let part = self.rows[first].0;
                let later = Mask::MAX.unbounded_shl(self.rows.partition_point(|row| row.0 <= part) as u32);
                let (own, Part { segment, lists, hits, .. }) = (left & !later, &parts[part as usize]);
                let (term, first_sought) = (&lists.terms[column], sought.len());
                left &= later;
                slots(own).for_each(|slot| self.columns[column].ranges[slot % ROWS] = (0, 0));
                if term.hits != HitsOf::Nothing {
                    slots(own & !with_hits).for_each(|slot| hits.prefetch(self.rows[slot].1));
                    (from_hits[column], with_hits) = (from_hits[column] | own, with_hits | own);
                }
                if term.hits != HitsOf::AllSparse && !term.sparse.is_empty() {
                    sought.extend(slots(own).map(|slot| self.rows[slot].1));
                    seekers.extend(slots(own).map(|slot| (column as u32, slot as u32, *segment, &lists.all)));
                    for (list, blocks) in lists.blocks(column) {
                        seeks.add(list as u32, blocks, &sought, first_sought);
                    }
                }
                for (_, bitmap) in lists.bitmaps(column) {
                    for row in slots(own).map(|slot| self.rows[slot].1 as usize) {
                        prefetch(bitmap.words, row / 64);
                        prefetch(bitmap.ranks, row / 128);
                    }
                }
                dense.extend((!term.dense.is_empty()).then_some((column, part, own)));
            }
        }
        let mut reads = Vec::with_capacity(rows.count_ones() as usize * columns.len().min(4));
        let read = |column, slot, segment, list: &'p Postings<'p>, posting| {
            list.prefetch_counts(posting);
            Read { column, slot, segment, list: Some(list), start: posting, tf: 0 }
        };
        self.found.clear();
        seeks.run(&sought, &mut self.found);
        for (list, places, postings) in self.found.lists() {
            for (&place, &posting) in places.iter().zip(postings) {
                let (column, slot, segment, lists) = seekers[place as usize];
                reads.push(read(column, slot, segment, &lists[list as usize], posting as usize));
            }
        }
        for (term, part, own) in dense {
            let (Part { segment, lists, .. }, column) = (&parts[part as usize], term as u32);
            for (list, bitmap) in lists.bitmaps(term) {
                let is_there = |slot: usize| Mask::from(bitmap.contains(self.rows[slot].1)) << slot;
                for slot in slots(slots(own).fold(0, |mask, slot| mask | is_there(slot))) {
                    reads.push(read(
                        column,
                        slot as u32,
                        segment,
                        &lists.all[list],
                        bitmap.rank(self.rows[slot].1),
                    ));
                }
            }
        }
        for slot in slots(with_hits) {
            let (part, row) = self.rows[slot];
            let Part { segment, lists, hits, .. } = &parts[part as usize];
            for hit in hits.of(row).filter(|hit| from_hits[hit.term as usize] >> slot & 1 == 1) {
                let (column, slot) = (hit.term, slot as u32);
                reads.push(if hit.list == STRAYS {
                    let Stray { positions_at: start, tf, .. } = lists.strays[hit.posting as usize];
                    Read { column, slot, segment, list: None, start, tf }
                } else {
                    read(column, slot, segment, &lists.all[hit.list as usize], hit.posting as usize)
                });
            }
        }
        reads
    }
}

/// One row of a batch, for which all that a condition may ask about has been loaded.
pub(super) struct Loaded<'b> {
    pub batch: &'b Batch,
    pub segment: &'b KeywordSegment,
    pub slot: usize,
}

impl Places for Loaded<'_> {
    fn has(&mut self, term: TermId) -> bool {
        !self.positions(term).is_empty()
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        self.batch.positions(term, self.slot)
    }

    fn marked(&mut self, mark: Mark) -> &[u32] {
        self.batch.positions(self.batch.column_of(mark), self.slot)
    }

    fn rules(&self) -> Rules {
        self.segment.rules(self.batch.rows[self.slot].1)
    }
}
