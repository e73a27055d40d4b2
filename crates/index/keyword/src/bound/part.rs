//! One segment's candidates, and what is known of them.

use super::{hits::Hits, lists::Lists, row_set::RowSet};
use crate::KeywordSegment;

/// The plain search passes over most rows. It takes as long as scoring one row in this many, or these few.
const SCORED_ONE_IN: usize = 256;
const ALWAYS_SCORED: usize = 256;
/// With roots it has more lists to sweep, and must merge their rarer words first.
const SCORED_WITH_ROOTS_ONE_IN: usize = 150;
const ALWAYS_SCORED_WITH_ROOTS: usize = 2048;

pub(super) struct Part<'a> {
    /// Its place among the sources.
    pub place: usize,
    pub segment: &'a KeywordSegment,
    pub lists: Lists<'a>,
    pub candidates: RowSet,
    /// For each listed candidate, if they have been scored.
    pub scores: Vec<f32>,
    pub hits: Hits,
}

impl<'a> Part<'a> {
    pub fn new(place: usize, segment: &'a KeywordSegment, lists: Lists<'a>, candidates: RowSet) -> Self {
        Self { place, segment, lists, candidates, scores: Vec::new(), hits: Hits::default() }
    }

    pub fn is_worth_scoring(&self) -> bool {
        self.candidates.count() <= ALWAYS_SCORED + self.segment.rows() as usize / SCORED_ONE_IN
    }

    pub fn is_worth_scoring_with_roots(&self) -> bool {
        self.candidates.count()
            <= ALWAYS_SCORED_WITH_ROOTS + self.segment.rows() as usize / SCORED_WITH_ROOTS_ONE_IN
    }
}
