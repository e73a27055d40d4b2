//! A segment's lists for each of a query's terms.

use std::ops::Range;

use fixedbitset::Block;
use tidemark_segment::Stopped;
use tidemark_text::{Mark, TermId};

use super::{
    bits,
    scope::Scope,
    strays::{Stray, Strays},
};
use crate::{
    KeywordSegment, Stop,
    postings::{BLOCK, Bitmap, Blocks, Postings, Rows},
    segment::Entry,
    wide::wide,
};

/// A root may stand for any number of words. It is asked whether to stop after this many.
const WORDS_BETWEEN_CHECKS: usize = 512;
/// Few roots have more lists than this, besides their strays.
const USUAL_LISTS: usize = 6;

/// Which of a term's postings of the candidates are among the part's hits.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum HitsOf {
    #[default]
    Nothing,
    Strays,
    /// Its sparse lists and its strays.
    AllSparse,
}

#[derive(Clone, Default)]
pub(super) struct TermLists {
    /// Places in [`Lists::all`].
    pub dense: Range<usize>,
    pub sparse: Range<usize>,
    /// Places in [`Strays::rows`], in no order.
    pub strays: Range<usize>,
    pub postings: usize,
    /// How many of those are in its sparse lists and strays.
    pub sparse_postings: usize,
    pub hits: HitsOf,
}

#[derive(Default)]
pub(super) struct Lists<'a> {
    pub all: Vec<Postings<'a>>,
    pub strays: Strays<'a>,
    /// Those that hits name.
    pub kept: Vec<Stray>,
    /// For each term, and then for each mark.
    pub terms: Vec<TermLists>,
}

impl<'a> Lists<'a> {
    pub fn with_room_for(terms: usize, roots: usize) -> Self {
        Self {
            all: Vec::with_capacity(terms + USUAL_LISTS * roots.min(8)),
            terms: Vec::with_capacity(terms),
            ..Self::default()
        }
    }

    /// Follows the last term. A mark that is not given has no rows.
    pub fn push_marks(&mut self, marks: impl Iterator<Item = (Mark, Postings<'a>)>) {
        let first = self.terms.len();
        self.terms.reserve(Mark::ALL.len() + 1);
        self.terms.resize(first + Mark::ALL.len(), TermLists::default());
        for (mark, list) in marks {
            self.push_word(Some(list));
            self.terms.swap_remove(first + mark as usize);
        }
    }

    /// Adds the next term, which is a word or a mark.
    pub fn push_word(&mut self, list: Option<Postings<'a>>) {
        let first = self.all.len();
        self.all.extend(list);
        self.end_term(first, self.strays.rows().len());
    }

    pub fn push_root(
        &mut self,
        segment: &'a KeywordSegment,
        words: impl Iterator<Item = Entry<'a>>,
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        let (first, first_stray) = (self.all.len(), self.strays.rows().len());
        for (number, list) in words.map(|entry| segment.postings(entry)).enumerate() {
            if number % WORDS_BETWEEN_CHECKS == WORDS_BETWEEN_CHECKS - 1 {
                stop()?;
            }
            if list.count() >= BLOCK { self.all.push(list) } else { self.strays.push(list) }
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
                blocks.prefetch_table();
            }
        }
        let strays = first_stray..self.strays.rows().len();
        self.terms.push(TermLists {
            dense: first..first_sparse,
            sparse: first_sparse..self.all.len(),
            postings: self.all[first..].iter().map(Postings::count).sum::<usize>() + strays.len(),
            sparse_postings: self.all[first_sparse..].iter().map(Postings::count).sum::<usize>()
                + strays.len(),
            strays,
            hits: HitsOf::Nothing,
        });
    }

    /// Sets the bits of the rows in a term's sparse lists and strays, at least within the scope.
    pub fn add_sparse_rows(
        &self,
        term: TermId,
        scope: Scope<'_>,
        bits: &mut [Block],
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        stop()?;
        wide(
            #[inline(always)]
            || {
                for (_, blocks) in self.blocks(term).take(WORDS_BETWEEN_CHECKS) {
                    bits::prefetch_start(blocks, scope);
                }
                self.strays_of(term).iter().for_each(|&row| bits::insert(bits, row));
                for (_, blocks) in self.blocks(term) {
                    bits::scatter(blocks, scope, bits);
                }
            },
        );
        Ok(())
    }

    /// The rows in the terms' sparse lists and strays, ascending, at least within the scope.
    pub fn sparse_rows(&self, terms: &[TermId], scope: Scope<'_>) -> Vec<u32> {
        let postings: usize = terms.iter().map(|&term| self.terms[term].sparse_postings).sum();
        let (mut rows, mut end, mut runs) = (vec![0; postings + BLOCK], 0, 0);
        for &term in terms {
            for (_, blocks) in self.blocks(term) {
                bits::prefetch_start(blocks, scope);
                let mut ahead = bits::blocks_within(blocks, scope).skip(bits::BLOCKS_AHEAD);
                for block in bits::blocks_within(blocks, scope) {
                    ahead.next().inspect(|&block| blocks.prefetch_block(block));
                    end += blocks
                        .unpack(block, rows[end..].first_chunk_mut().expect("there is a block to spare"));
                }
            }
            rows[end..][..self.terms[term].strays.len()].copy_from_slice(self.strays_of(term));
            end += self.terms[term].strays.len();
            runs += self.terms[term].sparse.len() + self.terms[term].strays.len();
        }
        rows.truncate(end);
        if runs > 1 {
            rows.sort();
            rows.dedup();
        }
        rows
    }

    /// Frees the strays, but for those that hits name.
    pub fn keep_only(&mut self, strays: Vec<Stray>) {
        (self.strays, self.kept) = (Strays::default(), strays);
        self.terms.iter_mut().for_each(|term| term.strays = 0..0);
    }

    /// How many of the roots' lists must be searched for a row's positions.
    pub fn searched(&self) -> usize {
        self.terms.iter().filter(|term| term.hits == HitsOf::Strays).map(|term| term.sparse.len()).sum()
    }

    pub fn term_of(&self, mark: Mark) -> TermId {
        self.terms.len() - Mark::ALL.len() + mark as usize
    }

    pub fn all_bitmaps(&self, terms: &[TermId]) -> Vec<&Bitmap<'a>> {
        terms.iter().flat_map(|&term| self.bitmaps(term)).map(|(_, bitmap)| bitmap).collect()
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

    /// The rows of a term's strays.
    #[inline(always)]
    pub fn strays_of(&self, term: TermId) -> &[u32] {
        &self.strays.rows()[self.terms[term].strays.clone()]
    }
}
