//! A segment's lists for each of a query's terms.

use std::ops::Range;

use tidemark_segment::Stopped;
use tidemark_text::{Term, TermId};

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
}

#[derive(Default)]
pub(super) struct Lists<'a> {
    pub all: Vec<Postings<'a>>,
    pub strays: Vec<Stray>,
    /// For each term, and then for each mark.
    pub terms: Vec<TermLists>,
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
        root: &Term,
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        let (first, first_stray) = (self.all.len(), self.strays.len());
        for (number, list) in segment.lists(root).enumerate() {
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
        let strays = first_stray..self.strays.len();
        self.terms.push(TermLists {
            dense: first..first_sparse,
            sparse: first_sparse..self.all.len(),
            postings: self.all[first..].iter().map(Postings::count).sum::<usize>() + strays.len(),
            strays,
        });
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
