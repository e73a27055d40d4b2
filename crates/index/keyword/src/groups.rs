//! Finds the rows that have a group, such as an unquoted citation.

use tidemark_segment::Stopped;
use tidemark_text::{Mark, Pattern, Places, Query, Term, TermId};

use crate::{KeywordSegment, Probe, Stop};

/// Tells which of a segment's rows have each of a query's groups, whose words score only there.
pub(crate) struct Groups<'a> {
    patterns: &'a [Pattern],
    places: RowPlaces<'a>,
}

impl<'a> Groups<'a> {
    /// `None` if the query has no group.
    pub fn new(segment: &'a KeywordSegment, query: &'a Query) -> Option<Self> {
        (!query.groups().is_empty())
            .then(|| Self { patterns: query.groups(), places: RowPlaces::new(segment, query.terms()) })
    }

    pub fn count(&self) -> usize {
        self.patterns.len()
    }

    pub fn is_in(&mut self, group: usize, row: u32, stop: Stop<'_>) -> Result<bool, Stopped> {
        self.places.row = row;
        self.patterns[group].is_found(&mut self.places, stop)
    }
}

/// Each list is looked up when it is first needed. A citation has many spellings and marks that few rows call for.
struct RowPlaces<'a> {
    segment: &'a KeywordSegment,
    row: u32,
    terms: Vec<(&'a Term, Option<Probe<'a>>)>,
    marks: [Option<Probe<'a>>; Mark::ALL.len()],
}

impl<'a> RowPlaces<'a> {
    fn new(segment: &'a KeywordSegment, terms: &'a [Term]) -> Self {
        Self {
            segment,
            row: 0,
            terms: terms.iter().map(|term| (term, None)).collect(),
            marks: Default::default(),
        }
    }

    fn probe(&mut self, term: TermId) -> &mut Probe<'a> {
        let (term, probe) = &mut self.terms[term];
        probe.get_or_insert_with(|| Probe::new(term.group.into_iter().flat_map(|_| self.segment.lists(term))))
    }
}

impl Places for RowPlaces<'_> {
    fn has(&mut self, term: TermId) -> bool {
        let row = self.row;
        self.probe(term).has(row)
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        let row = self.row;
        self.probe(term).positions(row)
    }

    fn marked(&mut self, mark: Mark) -> &[u32] {
        self.marks[mark as usize]
            .get_or_insert_with(|| Probe::of_mark(self.segment, mark))
            .positions(self.row)
    }
}
