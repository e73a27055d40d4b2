//! Finds the puts that another filing of the input replaces: a later one of their revision, or one of a higher.
//!
//! They are not sent. An import has one stamp, which can't order two batches, and a higher one could beat a correction.
//! And a seal rule would act on an old revision that came in an earlier batch than the new one.

use tidemark_core::{DocKey, Index, PerIndex, Revision};

use crate::Filing;

/// Each filing's id and revision, its number in the input, and the indexes that it feeds.
#[derive(Default)]
pub struct Puts(Vec<((DocKey, Revision), u64, PerIndex<bool>)>);

impl Puts {
    /// Zeros replace no vectors, so `has_models` says whether a text brings any.
    pub fn add(&mut self, filing: &Filing, has_models: bool) {
        let feeds =
            PerIndex::from_fn(|it| filing.has_content_for(it) || (has_models && filing.text.is_some()));
        self.0.push(((DocKey::of(&filing.id), filing.revision), self.0.len() as u64, feeds));
    }

    pub fn replaced(mut self) -> Replaced {
        self.0.sort_unstable_by_key(|&(version, number, _)| (version, number));
        Replaced(PerIndex::from_fn(|index| {
            let filings = self.0.chunk_by(|one, other| one.0.0 == other.0.0);
            let earlier = filings.flat_map(|puts| puts.iter().rev().filter(|put| put.2[index]).skip(1));
            let mut numbers = Vec::from_iter(earlier.map(|put| put.1));
            numbers.sort_unstable();
            numbers
        }))
    }
}

/// For each index, the numbers of the filings whose put is replaced, ascending.
#[derive(Clone, Debug)]
pub struct Replaced(PerIndex<Vec<u64>>);

impl Replaced {
    pub fn texts(&self) -> u64 {
        self.0[Index::Keyword].len() as u64
    }

    pub(crate) fn of(&self, number: u64) -> PerIndex<bool> {
        self.0.map(|numbers| numbers.binary_search(&number).is_ok())
    }
}
