//! Reads the positions of some terms in a batch of rows.
//!
//! A posting's positions are four dependent cache misses away. Each step is taken for the whole batch before the
//! next, so that the misses overlap.

use tidemark_text::{Mark, Places, TermId};

use super::{hits::Hit, part::Part, wide::wide};
use crate::{
    encoding::{ones, prefetch},
    postings::{Decoded, Postings, append_positions, rank_in_block},
};

/// The most rows in a batch. A [`Mask`] has a bit for each.
pub(super) const ROWS: usize = 64;
pub(super) type Mask = u64;

/// Reads are noted up to a multiple of this, so that rows whose positions lie close together share a note.
const NOTED_BYTES: usize = 1024;

/// A part's place, and one of its rows.
pub(super) type Row = (u32, u32);

/// One term's positions in the rows, or one mark's.
struct Column {
    loaded: Mask,
    /// Each row's first and end in [`Batch::positions`].
    ranges: [(u32, u32); ROWS],
    /// The block that was last read of a word's sparse list, and of which part.
    decoded: (u32, Decoded),
}

impl Column {
    #[inline(always)]
    fn has_decoded(&self, part: u32, row: u32) -> bool {
        self.decoded.0 == part && self.decoded.1.covers(row)
    }
}

/// A posting on its way to its positions.
struct Read<'p> {
    column: u32,
    slot: u32,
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
}

impl Batch {
    pub fn new(terms: usize) -> Self {
        let column = || Column { loaded: 0, ranges: [(0, 0); ROWS], decoded: (0, Decoded::default()) };
        let columns = std::iter::repeat_with(column).take(terms + Mark::ALL.len()).collect();
        Self { rows: Vec::new(), columns, positions: Vec::new() }
    }

    pub fn column_of(&self, mark: Mark) -> usize {
        self.columns.len() - Mark::ALL.len() + mark as usize
    }

    /// Starts on other rows, and returns them all.
    pub fn begin(&mut self, rows: &[Row]) -> Mask {
        rows.clone_into(&mut self.rows);
        self.columns.iter_mut().for_each(|column| column.loaded = 0);
        self.positions.clear();
        Mask::MAX.unbounded_shr((ROWS - rows.len()) as u32)
    }

    pub fn loaded(&self, column: usize) -> Mask {
        self.columns[column].loaded
    }

    /// They must have been loaded.
    #[inline(always)]
    pub fn positions(&self, column: usize, slot: usize) -> &[u32] {
        debug_assert!(self.columns[column].loaded >> slot & 1 == 1);
        let (first, end) = self.columns[column].ranges[slot % ROWS];
        &self.positions[first as usize..end as usize]
    }

    pub fn load(&mut self, parts: &[Part<'_>], columns: &[usize], rows: Mask) {
        wide(
            #[inline(always)]
            || {
                let mut reads = self.find_postings(parts, columns, rows);
                for read in &mut reads {
                    if let Some(list) = read.list {
                        read.tf = list.tf(read.start);
                        read.start = list.position_offset(list.positions_before(read.start));
                    }
                    let segment = parts[self.rows[read.slot as usize].0 as usize].segment;
                    prefetch(segment.dictionary.section().unnoted(), read.start);
                }
                let mut noted = (0, 0..0);
                for Read { column, slot, start, tf, .. } in reads {
                    let (part, row) = self.rows[slot as usize];
                    let segment = parts[part as usize].segment;
                    let bytes = tf as usize * segment.lengths.position_width(row);
                    let (first, end) = &mut self.columns[column as usize].ranges[slot as usize % ROWS];
                    let is_first_word = first == end;
                    *first = if is_first_word { self.positions.len() as u32 } else { *first };
                    let section = segment.dictionary.section();
                    if noted.0 != part || start < noted.1.start || start + bytes > noted.1.end {
                        let end = (start + bytes).next_multiple_of(NOTED_BYTES).min(section.len());
                        noted = (part, start..end);
                        section.read(start..end);
                    }
                    append_positions(&section.unnoted()[start..], bytes, tf as usize, &mut self.positions);
                    *end = self.positions.len() as u32;
                    if !is_first_word {
                        self.positions[*first as usize..].sort();
                    }
                }
            },
        );
    }

    /// The postings of one row and column come one after another.
    #[inline(always)]
    fn find_postings<'p>(&mut self, parts: &'p [Part<'p>], columns: &[usize], rows: Mask) -> Vec<Read<'p>> {
        for &column in columns {
            for slot in ones(rows & !self.columns[column].loaded) {
                let (part, row) = self.rows[slot as usize];
                let Part { lists, hits, .. } = &parts[part as usize];
                if lists.terms[column].has_hits {
                    hits.prefetch(row);
                } else if let Some((_, blocks)) = lists.blocks(column).next()
                    && !self.columns[column].has_decoded(part, row)
                {
                    blocks.prefetch_block(blocks.covering(row, 0));
                }
                for (_, bitmap) in lists.bitmaps(column) {
                    prefetch(bitmap.words, row as usize / 64);
                    prefetch(bitmap.ranks, row as usize / 128);
                }
            }
        }
        let mut reads = Vec::with_capacity(ROWS * columns.len().min(4));
        for &term in columns {
            let column = &mut self.columns[term];
            for slot in ones(rows & !column.loaded) {
                column.ranges[slot as usize] = (0, 0);
                let (place, row) = self.rows[slot as usize];
                let Part { lists, hits, .. } = &parts[place as usize];
                let read = |list: usize, posting| {
                    lists.all[list].prefetch_counts(posting);
                    Read { column: term as u32, slot, list: Some(&lists.all[list]), start: posting, tf: 0 }
                };
                for (list, bitmap) in lists.bitmaps(term) {
                    if bitmap.contains(row) {
                        reads.push(read(list, bitmap.rank(row)));
                    }
                }
                if lists.terms[term].has_hits {
                    for hit in hits.of(row, term) {
                        reads.push(match hit.list {
                            Hit::STRAY => {
                                let stray = lists.strays[hit.posting as usize];
                                Read {
                                    column: term as u32,
                                    slot,
                                    list: None,
                                    start: stray.positions_at,
                                    tf: stray.tf,
                                }
                            }
                            list => read(list as usize, hit.posting as usize),
                        });
                    }
                } else if let Some((list, blocks)) = lists.blocks(term).next() {
                    let (of_part, decoded) = &mut column.decoded;
                    if std::mem::replace(of_part, place) != place {
                        decoded.forget();
                    }
                    blocks.seek(row, decoded);
                    let within = rank_in_block(&decoded.rows, row);
                    if decoded.rows.get(within) == Some(&row) {
                        reads.push(read(list, decoded.first_posting() + within));
                    }
                }
            }
            column.loaded |= rows;
        }
        reads
    }
}

/// One row of a batch, for which all that a condition may ask about has been loaded.
pub(super) struct Loaded<'b> {
    pub batch: &'b Batch,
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
}
