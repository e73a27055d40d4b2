//! A segment's lists for each of a query's terms.

use std::ops::Range;

use fixedbitset::Block;
use tidemark_segment::Stopped;
use tidemark_text::TermId;

use super::{
    join::{self, Found},
    wide::wide,
};
use crate::{
    KeywordSegment, Stop,
    postings::{BLOCK, Bitmap, Blocks, Postings, Rows},
};

/// A root may stand for any number of words. It is asked whether to stop after this many.
const WORDS_BETWEEN_CHECKS: usize = 512;

/// A posting of one of a root's rare words. Most of a root's words are rare, so they are read as one list.
#[derive(Clone, Copy)]
pub(super) struct Stray {
    pub row: u32,
    pub tf: u32,
    /// In the section of lists.
    pub positions_at: usize,
}

#[derive(Clone, Default)]
pub(super) struct TermLists {
    /// Places in [`Lists::all`].
    pub dense: Range<usize>,
    pub sparse: Range<usize>,
    /// Places in [`Lists::strays`], in no order.
    pub strays: Range<usize>,
    pub postings: usize,
    /// The part's hits have all that its sparse lists and strays hold of the candidates.
    pub has_hits: bool,
}

#[derive(Default)]
pub(super) struct Lists<'a> {
    pub all: Vec<Postings<'a>>,
    pub strays: Vec<Stray>,
    /// For each term, and then for each mark.
    pub terms: Vec<TermLists>,
    /// For some sparse lists, by place: where `found` has their postings of all the candidates, and of other rows.
    joined: Vec<Option<Range<usize>>>,
    found: Vec<Found>,
}

impl<'a> Lists<'a> {
    /// Adds the next term, which is a word or a mark.
    pub fn push_word(&mut self, list: Option<Postings<'a>>) {
        let first = self.all.len();
        self.all.extend(list);
        self.end_term(first, self.strays.len());
    }

    pub fn push_root(
        &mut self,
        segment: &'a KeywordSegment,
        root: &[u8],
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        let (first, first_stray) = (self.all.len(), self.strays.len());
        for (number, list) in
            segment.dictionary.of_root(root).map(|entry| segment.postings(entry)).enumerate()
        {
            if number % WORDS_BETWEEN_CHECKS == WORDS_BETWEEN_CHECKS - 1 {
                stop()?;
            }
            if list.count() >= BLOCK {
                self.all.push(list);
                continue;
            }
            let mut positions_at = list.position_offset(0);
            list.for_each(|posting, row| {
                let tf = list.tf(posting);
                self.strays.push(Stray { row, tf, positions_at });
                positions_at += tf as usize * segment.lengths.position_width(row);
            });
        }
        self.end_term(first, first_stray);
        Ok(())
    }

    fn end_term(&mut self, first: usize, first_stray: usize) {
        let is_sparse = |list: &Postings<'_>| matches!(list.rows, Rows::Sparse(_));
        let mut first_sparse = first;
        for place in first..self.all.len() {
            if !is_sparse(&self.all[place]) {
                self.all.swap(first_sparse, place);
                first_sparse += 1;
            }
        }
        for list in &self.all[first_sparse..] {
            if let Rows::Sparse(blocks) = &list.rows {
                [0, 2, 4, 6].into_iter().for_each(|block| blocks.prefetch_block(block));
            }
        }
        let strays = first_stray..self.strays.len();
        self.terms.push(TermLists {
            dense: first..first_sparse,
            sparse: first_sparse..self.all.len(),
            postings: self.all[first..].iter().map(Postings::count).sum::<usize>() + strays.len(),
            strays,
            has_hits: false,
        });
    }

    /// Sets the bits of a term's rows.
    pub fn add_rows(&self, term: TermId, bits: &mut [Block]) {
        self.add_sparse_rows(term, bits);
        wide(
            #[inline(always)]
            || {
                for (_, bitmap) in self.bitmaps(term) {
                    bits.iter_mut().zip(bitmap.words).for_each(|(own, word)| *own |= word.get() as Block);
                }
            },
        );
    }

    /// The same, but for its dense lists.
    pub fn add_sparse_rows(&self, term: TermId, bits: &mut [Block]) {
        wide(
            #[inline(always)]
            || {
                for (_, blocks) in self.blocks(term) {
                    join::scatter(blocks, bits);
                }
                self.strays_of(term).iter().for_each(|stray| join::insert(bits, stray.row));
            },
        );
    }

    /// Leaves in `found` the postings that a sparse list has of the rows in `bits`. If those are listed, `bits` may
    /// have others, which may be found too.
    pub fn join(&self, place: usize, rows: Option<&[u32]>, bits: &[Block], found: &mut Vec<Found>) {
        found.clear();
        let Rows::Sparse(blocks) = &self.all[place].rows else { unreachable!("the list is sparse") };
        wide(
            #[inline(always)]
            || match (self.joined.get(place).cloned().flatten(), rows) {
                (Some(known), _) => {
                    found.extend_from_slice(&self.found[known]);
                    join::retain(found, |_, it| join::has(bits, it.row));
                }
                (None, Some(rows)) if join::is_worth_seeking(blocks, rows.len()) => {
                    join::seek(blocks, rows, found)
                }
                (None, _) => join::scan(blocks, bits, found),
            },
        );
    }

    /// Spares later joins of a list the decoding, if there is room. They must be with no rows but this one's.
    pub fn keep_joined(&mut self, place: usize, found: &[Found], segment_rows: usize) {
        if self.found.len() + found.len() <= segment_rows / 2 {
            self.joined.resize(self.all.len(), None);
            self.joined[place] = Some(self.found.len()..self.found.len() + found.len());
            self.found.extend_from_slice(found);
        }
    }

    /// Frees what only finding and scoring the candidates needed. `strays` are those that hits name.
    pub fn keep_only(&mut self, strays: Vec<Stray>) {
        (self.strays, self.joined, self.found) = (strays, Vec::new(), Vec::new());
        self.terms.iter_mut().for_each(|term| term.strays = 0..0);
    }

    /// A term's dense lists, each with its place.
    #[inline(always)]
    pub fn bitmaps(&self, term: TermId) -> impl Iterator<Item = (usize, &Bitmap<'a>)> {
        self.terms[term].dense.clone().filter_map(|place| match &self.all[place].rows {
            Rows::Dense(bitmap) => Some((place, bitmap)),
            Rows::Sparse(_) => None,
        })
    }

    /// A term's sparse lists, each with its place.
    #[inline(always)]
    pub fn blocks(&self, term: TermId) -> impl Iterator<Item = (usize, &Blocks<'a>)> {
        self.terms[term].sparse.clone().filter_map(|place| match &self.all[place].rows {
            Rows::Sparse(blocks) => Some((place, blocks)),
            Rows::Dense(_) => None,
        })
    }

    #[inline(always)]
    pub fn strays_of(&self, term: TermId) -> &[Stray] {
        &self.strays[self.terms[term].strays.clone()]
    }
}
