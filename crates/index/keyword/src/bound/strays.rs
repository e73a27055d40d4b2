//! The postings of the roots' rare words. Most of a root's words are rare, so their rows are read as one list.
//!
//! Mostly few of those rows are candidates, so tfs and positions are left in the words' own lists until then. Under a root
//! as short as `co!` nearly all are, so a stray that follows another must take only a step.

use std::ops::Range;

use crate::postings::{BLOCK, Postings, Rows};

/// What is kept of a candidate's.
#[derive(Clone, Copy)]
pub(super) struct Stray {
    pub tf: u32,
    /// In the section of lists.
    pub positions_at: usize,
}

#[derive(Default)]
pub(super) struct Strays<'a> {
    /// Only the first `count` are meant.
    rows: Vec<u32>,
    count: usize,
    lists: Vec<Postings<'a>>,
    /// Where each list's rows start.
    starts: Vec<u32>,
}

impl<'a> Strays<'a> {
    /// Takes a list of under a block.
    #[inline(always)]
    pub fn push(&mut self, list: Postings<'a>) {
        if self.rows.len() < self.count + BLOCK {
            self.rows.resize((2 * self.rows.len()).max(4 * BLOCK), 0);
            self.lists.reserve(32);
            self.starts.reserve(32);
        }
        let rows = self.rows[self.count..].first_chunk_mut().expect("there is a block to spare");
        match &list.rows {
            Rows::Sparse(blocks) => _ = blocks.unpack(0, rows),
            Rows::Dense(_) => list.for_each(|posting, row| rows[posting] = row),
        }
        self.starts.push(self.count as u32);
        self.count += list.count();
        self.lists.push(list);
    }

    #[inline(always)]
    pub fn rows(&self) -> &[u32] {
        &self.rows[..self.count]
    }

    /// The lists of a term's strays, each with its rows.
    #[inline(always)]
    pub fn lists_of(&self, places: Range<usize>) -> impl Iterator<Item = (&Postings<'a>, &[u32])> {
        let [first, end] =
            [places.start, places.end].map(|place| self.starts.partition_point(|&it| (it as usize) < place));
        let own = self.lists[first..end].iter().zip(&self.starts[first..end]);
        own.map(|(list, &start)| (list, &self.rows[start as usize..][..list.count()]))
    }

    /// For some ascending places among the rows: each one's list, and its posting there.
    #[inline(always)]
    pub fn postings(
        &self,
        places: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = (&Postings<'a>, usize)> {
        let mut list = 0;
        places.map(move |place| {
            let is_past = |list: usize| self.starts.get(list + 1).is_some_and(|&next| next <= place);
            list += usize::from(is_past(list));
            if is_past(list) {
                list += self.starts[list + 1..].partition_point(|&start| start <= place);
            }
            (&self.lists[list], (place - self.starts[list]) as usize)
        })
    }

    /// What is kept of each of those.
    #[inline(always)]
    pub fn to_keep(&self, places: &[u32]) -> impl Iterator<Item = Stray> {
        // The place after the last one, and how many positions its list has up to there.
        let (mut next, mut counted) = (0, 0);
        self.postings(places.iter().copied()).zip(places).map(move |((list, posting), &place)| {
            let before = match place == next {
                true => counted * usize::from(posting > 0),
                false => list.positions_before(posting),
            };
            let tf = list.tf(posting);
            (next, counted) = (place + 1, before + tf as usize);
            Stray { tf, positions_at: list.position_offset(before) }
        })
    }
}
