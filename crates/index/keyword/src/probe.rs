//! Reads where a word stands in a few rows.

use tidemark_text::{Mark, Term};

use crate::{
    KeywordSegment,
    postings::{Decoded, Postings},
};

/// Reads the positions of one term, or of one mark, row by row.
pub struct Probe<'a> {
    lists: Vec<(Postings<'a>, Decoded)>,
    /// The row that `positions` belongs to.
    row: Option<u32>,
    positions: Vec<u32>,
}

impl<'a> Probe<'a> {
    pub fn of_term(segment: &'a KeywordSegment, term: &Term) -> Self {
        Self::new(segment.lists(term))
    }

    pub(crate) fn of_mark(segment: &'a KeywordSegment, mark: Mark) -> Self {
        Self::new(segment.marked(mark).into_iter())
    }

    pub(crate) fn new(lists: impl Iterator<Item = Postings<'a>>) -> Self {
        Self {
            lists: lists.map(|list| (list, Decoded::default())).collect(),
            row: None,
            positions: Vec::new(),
        }
    }

    pub fn has(&mut self, row: u32) -> bool {
        self.lists.iter_mut().any(|(list, decoded)| list.find(row, decoded).is_some())
    }

    /// They ascend.
    pub fn positions(&mut self, row: u32) -> &[u32] {
        if self.row.replace(row) != Some(row) {
            self.positions.clear();
            for (list, decoded) in &mut self.lists {
                if let Some(posting) = list.find(row, decoded) {
                    list.append_positions(posting, &mut self.positions);
                }
            }
            if self.lists.len() > 1 {
                self.positions.sort();
            }
        }
        &self.positions
    }
}
