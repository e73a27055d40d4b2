//! Finds the rows that have a group, such as an unquoted citation.

use tidemark_segment::Stopped;
use tidemark_text::{Mark, Pattern, Places, Query, Rules, Term, TermId};

use crate::{KeywordSegment, Probe, Stop};

/// Tells which of a segment's rows have each of a query's groups, whose words score only there.
pub(crate) struct Groups<'a> {
    patterns: &'a [Pattern],
    places: RowPlaces<'a>,
}

impl<'a> Groups<'a> {
    /// `None` if the query has no group.
    pub fn new(segment: &'a KeywordSegment, query: &'a Query) -> Option<Self> {
        let probe = |term: &Term| Probe::new(term.group.into_iter().flat_map(|_| segment.lists(term)));
        (!query.groups().is_empty()).then(|| Self {
            patterns: query.groups(),
            places: RowPlaces::new(segment, query.terms().iter().map(probe).collect()),
        })
    }

    pub fn count(&self) -> usize {
        self.patterns.len()
    }

    pub fn is_in(&mut self, group: usize, row: u32, stop: Stop<'_>) -> Result<bool, Stopped> {
        self.places.row = row;
        self.patterns[group].is_found(&mut self.places, stop)
    }
}

struct RowPlaces<'a> {
    segment: &'a KeywordSegment,
    row: u32,
    terms: Vec<Probe<'a>>,
    marks: [Probe<'a>; Mark::ALL.len()],
}

impl<'a> RowPlaces<'a> {
    fn new(segment: &'a KeywordSegment, terms: Vec<Probe<'a>>) -> Self {
        Self { segment, row: 0, terms, marks: Mark::ALL.map(|mark| Probe::of_mark(segment, mark)) }
    }
}

impl Places for RowPlaces<'_> {
    fn has(&mut self, term: TermId) -> bool {
        self.terms[term].has(self.row)
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        self.terms[term].positions(self.row)
    }

    fn marked(&mut self, mark: Mark) -> &[u32] {
        self.marks[mark as usize].positions(self.row)
    }

    fn rules(&self) -> Rules {
        self.segment.rules(self.row)
    }
}
