//! Finds the postings that a term's lists have of some ascending rows.

use std::cell::Cell;

use fixedbitset::Block;
use tidemark_text::TermId;

use super::{
    bits::{self, has, insert},
    lists::Lists,
    seek::{Found, Seeks},
};
use crate::{
    Source,
    encoding::prefetch,
    postings::{BLOCK, Bitmap, Blocks, Postings, Rows},
};

/// Stands for a term's strays among the lists that are found. Their postings are places among the rows of [`Lists::strays`].
pub(super) const STRAYS: u32 = u32::MAX;
/// How many rows ahead a line is asked for.
pub(super) const AHEAD: usize = 48;
/// A thread keeps buffers for so many postings, and the bits of a segment of some eight million rows.
const MOST_SPARE: usize = 1 << 17;

thread_local! {
    /// The last search's joiner, so that the next need not grow and clear buffers of its own.
    static SPARE: Cell<Option<Joiner>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(super) struct Joiner {
    pub found: Found,
    row_bits: RowBits,
}

/// The rows as bits, for a list with fewer postings than there are rows. They are set when first needed.
#[derive(Default)]
struct RowBits {
    bits: Vec<Block>,
    /// For every word that has a row, the rows before it.
    before: Vec<u32>,
    are_set: bool,
}

impl RowBits {
    #[inline(always)]
    fn set(&mut self, rows: &[u32]) {
        if !std::mem::replace(&mut self.are_set, true) {
            for (place, &row) in rows.iter().enumerate().rev() {
                insert(&mut self.bits, row);
                self.before[row as usize / 64] = place as u32;
            }
        }
    }

    #[inline(always)]
    fn place_of(&self, row: u32) -> u32 {
        let word = row as usize / 64;
        self.before[word] + (self.bits[word] & ((1 << (row % 64)) - 1)).count_ones()
    }
}

impl Joiner {
    pub fn new(sources: &[Source<'_>]) -> Self {
        let most_rows = sources.iter().map(|source| source.segment.rows()).max().unwrap_or(0);
        let (mut joiner, words) = (SPARE.take().unwrap_or_default(), most_rows.div_ceil(64) as usize);
        if joiner.row_bits.bits.len() < words {
            joiner.row_bits = RowBits { bits: vec![0; words], before: vec![0; words], are_set: false };
        }
        joiner
    }

    /// Leaves it for the thread's next search. One that was stopped may have left bits set, and must not call this.
    pub fn put_back(mut self) {
        assert!(!self.row_bits.are_set);
        if self.found.places.capacity() > MOST_SPARE {
            self.found = Found::default();
        }
        SPARE.set(Some(self).filter(|joiner| joiner.row_bits.bits.len() <= MOST_SPARE));
    }

    /// Bits that are clear, and must be left so.
    pub fn spare_bits(&mut self) -> &mut [Block] {
        assert!(!self.row_bits.are_set);
        &mut self.row_bits.bits
    }

    /// The rows as bits, which may run on past their segment's.
    #[inline(always)]
    pub fn bits_of(&mut self, rows: &[u32]) -> &[Block] {
        self.row_bits.set(rows);
        &self.row_bits.bits
    }

    /// Must follow the joins of some rows, before any of other rows.
    #[inline(always)]
    pub fn end_rows(&mut self, rows: &[u32]) {
        if std::mem::take(&mut self.row_bits.are_set) {
            rows.iter().for_each(|&row| self.row_bits.bits[row as usize / 64] = 0);
        }
    }

    /// Leaves in [`Self::found`] what the terms' sparse lists and strays have of the rows.
    #[inline(always)]
    pub fn join_sparse(&mut self, lists: &Lists<'_>, terms: &[TermId], rows: &[u32]) {
        self.found.clear();
        let mut seeks = Seeks::default();
        for &term in terms {
            for (list, blocks) in lists.blocks(term) {
                if rows.len() <= lists.all[list].count() * if self.row_bits.are_set { 1 } else { 4 } {
                    seeks.add(list as u32, blocks, rows, 0);
                } else {
                    self.row_bits.set(rows);
                    self.scan(blocks);
                    self.found.end_list(list as u32);
                }
            }
            if !lists.terms[term].strays.is_empty() {
                self.row_bits.set(rows);
                self.add_marked(lists.strays_of(term), lists.terms[term].strays.start);
            }
            self.found.end_list(STRAYS);
        }
        seeks.run(rows, &mut self.found);
    }

    /// Leaves in [`Self::found`] what a word or a mark has of the rows, and returns its list. It sets no bits.
    #[inline(always)]
    pub fn join_word<'l>(
        &mut self,
        lists: &'l Lists<'l>,
        term: TermId,
        rows: &[u32],
    ) -> Option<&'l Postings<'l>> {
        let own = &lists.terms[term];
        let place = (own.dense.start..own.sparse.end).next()?;
        self.found.clear();
        match &lists.all[place].rows {
            Rows::Dense(bitmap) => {
                prefetch_probe(bitmap, rows);
                self.join_dense(place, bitmap, rows);
            }
            Rows::Sparse(blocks) => {
                let mut seeks = Seeks::default();
                seeks.add(place as u32, blocks, rows, 0);
                seeks.run(rows, &mut self.found);
            }
        }
        Some(&lists.all[place])
    }

    /// Adds the postings whose rows are marked.
    #[inline(always)]
    fn scan(&mut self, blocks: &Blocks<'_>) {
        let mut rows = [0; BLOCK];
        for block in 0..blocks.blocks() {
            blocks.prefetch_block(block + bits::BLOCKS_AHEAD);
            let count = blocks.unpack(block, &mut rows);
            self.add_marked(&rows[..count], block * BLOCK);
        }
    }

    /// The same for the rows of the postings from `first` on.
    #[inline(always)]
    fn add_marked(&mut self, rows: &[u32], first: usize) {
        let mut kept = [0; 2 * BLOCK];
        for (first, rows) in (first..).step_by(BLOCK).zip(rows.chunks(BLOCK)) {
            let mut end = 0_u8;
            for (at, &row) in rows.iter().enumerate() {
                kept[usize::from(end)] = at as u8;
                end += u8::from(has(&self.row_bits.bits, row));
            }
            for &at in &kept[..usize::from(end)] {
                self.found.places.push(self.row_bits.place_of(rows[usize::from(at)]));
                self.found.postings.push(first as u32 + u32::from(at));
            }
        }
    }

    /// Adds what a dense list has of the rows.
    #[inline(always)]
    pub fn join_dense(&mut self, list: usize, bitmap: &Bitmap<'_>, rows: &[u32]) {
        let Found { places, postings, .. } = &mut self.found;
        let (first, mut end) = (places.len(), places.len());
        places.resize(first + rows.len(), 0);
        probe(bitmap, rows, |place, is_there| {
            places[end] = place as u32;
            end += usize::from(is_there);
        });
        places.truncate(end);
        let fetch = |&place: &u32| prefetch(bitmap.ranks, rows[place as usize] as usize / 128);
        places[first..].iter().take(AHEAD).for_each(fetch);
        postings.resize(end, 0);
        for at in first..end {
            fetch(&places[(at + AHEAD).min(end - 1)]);
            postings[at] = bitmap.rank(rows[places[at] as usize]) as u32;
        }
        self.found.end_list(list as u32);
    }
}

/// Starts loading what [`probe`] reads first.
#[inline(always)]
pub(super) fn prefetch_probe(bitmap: &Bitmap<'_>, rows: &[u32]) {
    rows.iter().take(AHEAD).for_each(|&row| prefetch(bitmap.words, row as usize / 64));
}

/// Visits each row's place, and whether a dense list has the row.
#[inline(always)]
pub(super) fn probe(bitmap: &Bitmap<'_>, rows: &[u32], mut visit: impl FnMut(usize, bool)) {
    for (place, &row) in rows.iter().enumerate() {
        prefetch(bitmap.words, rows[(place + AHEAD).min(rows.len() - 1)] as usize / 64);
        visit(place, bitmap.contains(row));
    }
}

/// Keeps the rows that a dense list has, or if not `wanted`, those that it lacks.
#[inline(always)]
pub(super) fn retain(bitmap: &Bitmap<'_>, wanted: bool, rows: &mut Vec<u32>) {
    let (all, mut kept) = (&mut rows[..], 0);
    for place in 0..all.len() {
        prefetch(bitmap.words, all[(place + AHEAD).min(all.len() - 1)] as usize / 64);
        let row = all[place];
        all[kept.min(place)] = row;
        kept += usize::from(bitmap.contains(row) == wanted);
    }
    rows.truncate(kept);
}
