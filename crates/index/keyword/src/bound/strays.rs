//! The postings of the roots' rare words. Most of a root's words are rare, so their rows are read as one list.
//!
//! Few of those rows are candidates, so tfs and positions are left in the words' own lists until then.

use crate::postings::{BLOCK, Postings, Rows};

/// What is kept of a candidate's.
#[derive(Clone, Copy)]
pub(super) struct Stray {
    pub tf: u32,
    /// In the section of lists.
    pub positions_at: usize,
}

impl Stray {
    #[inline(always)]
    pub fn new((list, posting): (&Postings<'_>, usize)) -> Self {
        let (positions_at, tf) = list.positions_of(posting);
        Self { tf, positions_at }
    }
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

    /// For some ascending places among the rows: each one's list, and its posting there.
    #[inline(always)]
    pub fn postings(
        &self,
        places: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = (&Postings<'a>, usize)> {
        let mut list = 0;
        places.map(move |place| {
            if self.starts.get(list + 1).is_some_and(|&next| next <= place) {
                list += self.starts[list + 1..].partition_point(|&start| start <= place);
            }
            (&self.lists[list], (place - self.starts[list]) as usize)
        })
    }
}
