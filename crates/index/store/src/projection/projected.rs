//! A filter, compiled against one dense segment's copy of the fields.
//!
//! There are two ways to the entries of a cell that pass. A **sweep** tests the cell's part of each column. Or the search
//! starts from the **bands** of one condition, each of which has its own directory of cells, and tests only their entries.

use std::sync::Arc;

use tidemark_core::Commit;
use tidemark_fields::{FieldTest, Overlap, Sought};
use tidemark_vector::{DenseSegment, Matching, Part, Subset};

use super::copy::FieldsCopy;

/// Costs are counted in the time that scanning one row takes. This is that of asking a directory for a cell,
const CELL_COST: f32 = 3.0;
/// of starting on a run of entries,
const RUN_COST: f32 = 12.0;
/// and of reading a byte of the run.
const BYTE_COST: f32 = 0.06;
/// A field that is not a column is tested by a set of its rows. It is made whole, however few cells are scanned.
const SET_COST: f32 = 12.0;

pub struct Projected<'a> {
    /// No more rows than this are listed.
    pub at_most: usize,
    /// The cost of listing them, if every cell is scanned.
    pub cost: f32,
    segment: &'a DenseSegment,
    copy: &'a FieldsCopy,
    unknown: &'a Arc<Subset>,
    /// The tests of the conditions on fields that were copied. Nothing, if no copied row passes.
    tests: Option<Vec<FieldTest<'a>>>,
    /// The tests are all of columns, and the filter has no other condition.
    is_whole: bool,
    /// The test whose bands to start from, unless the columns are swept.
    start: Option<(usize, Vec<Overlap>)>,
}

impl<'a> Projected<'a> {
    /// Nothing, if no condition is on a field that was copied, or the search has been stopped.
    pub(super) fn new(
        segment: &'a DenseSegment,
        copy: &'a FieldsCopy,
        unknown: &'a Arc<Subset>,
        sought: &Sought<'_>,
    ) -> Option<Self> {
        let mut is_whole = !sought.has_compounds();
        let copied = copy.fields.tests_of(sought).ok()?.into_iter().filter(|(name, _)| {
            is_whole &= copy.has_field(name);
            copy.has_field(name)
        });
        let tests: Option<Vec<_>> = copied.map(|(_, test)| test).collect();
        if tests.as_ref().is_some_and(Vec::is_empty) {
            return None;
        }
        is_whole &= tests.as_ref().is_some_and(|tests| tests.iter().all(|test| test.width().is_some()));
        // The copy counts entries, of which most rows have two.
        let entries =
            tests.iter().flatten().map(FieldTest::at_most).min().unwrap_or(0) + unknown.entries().len();
        let at_most = entries * segment.rows() as usize / segment.entries().max(1) as usize;
        let mut projected = Self { at_most, cost: 0.0, segment, copy, unknown, tests, is_whole, start: None };
        (projected.cost, projected.start) = projected.cheapest_way();
        Some(projected)
    }

    fn cheapest_way(&self) -> (f32, Option<(usize, Vec<Overlap>)>) {
        let Some(tests) = &self.tests else { return (0.0, None) };
        let (runs, entries) = (self.segment.cells() as f32, self.segment.entries() as usize);
        let cost_of = |test: &FieldTest<'_>, entries: usize| {
            test.width()
                .map_or(test.at_most() as f32 * SET_COST, |width| (entries * width) as f32 * BYTE_COST)
        };
        let sweep =
            runs * (CELL_COST + RUN_COST) + tests.iter().map(|test| cost_of(test, entries)).sum::<f32>();
        let mut cheapest = (sweep, None);
        for (place, test) in tests.iter().enumerate() {
            let (overlaps, cells) = (self.copy.bands(test).overlapping(test), runs / 2.0);
            let band = |&overlap: &Overlap| {
                let others = self.tests_within(place, overlap);
                let listing = cells * CELL_COST
                    + cells.min(overlap.rows as f32) * RUN_COST
                    + (overlap.rows * size_of::<u32>()) as f32 * BYTE_COST;
                let testing: f32 = others.clone().map(|other| cost_of(other, overlap.rows)).sum();
                self.copy.may_use(self.segment, (test, overlap.band), others).then_some(listing + testing)
            };
            if let Some(cost) =
                overlaps.iter().map(band).sum::<Option<f32>>().filter(|&cost| cost < cheapest.0)
            {
                cheapest = (cost, Some((place, overlaps)));
            }
        }
        cheapest
    }

    /// The tests that the entries of one test's band have yet to pass.
    fn tests_within(&self, start: usize, overlap: Overlap) -> impl Iterator<Item = &FieldTest<'a>> + Clone {
        let tests = self.tests.iter().flatten().enumerate();
        tests.filter(move |&(place, _)| place != start || !overlap.is_whole).map(|(_, test)| test)
    }

    /// The rows that may pass, apart from those of keyword rows that the projections have not accounted for.
    pub fn matching(&self) -> Matching<'_> {
        let mut parts = Vec::new();
        match (&self.tests, &self.start) {
            (None, _) => {}
            (Some(tests), None) => {
                parts.push(Part { among: None, markers: tests.iter().map(FieldTest::marker).collect() })
            }
            (Some(tests), Some((start, overlaps))) => parts.extend(overlaps.iter().map(|&overlap| {
                let band = self.copy.band(self.segment, &tests[*start], overlap.band);
                let others = self.tests_within(*start, overlap);
                let markers = others
                    .map(|test| test.marker_of_list(band.subset.entries(), self.copy.codes(band, test)));
                Part { among: Some(band.subset.clone()), markers: markers.collect() }
            })),
        }
        if !self.unknown.entries().is_empty() {
            parts.push(Part { among: Some(self.unknown.clone()), markers: Vec::new() });
        }
        Matching::of(parts)
    }

    /// Asks for what [`Self::proves`] reads.
    #[inline]
    pub fn prefetch(&self, row: u32) {
        self.tests.iter().flatten().filter(|_| self.is_whole).for_each(|test| test.marker().prefetch(row));
    }

    /// Whether a visible row is sure to pass the filter, given the birth of its document's keyword row. If that was by
    /// the time of the copy, it is the row that was copied, unless none was. And a row with no fields passes no test.
    #[inline]
    pub fn proves(&self, row: u32, keyword_born: Commit) -> bool {
        self.is_whole
            && keyword_born <= self.copy.at
            && self.tests.iter().flatten().all(|test| test.marker().passes(row))
    }
}
