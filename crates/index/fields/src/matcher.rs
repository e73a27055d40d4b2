//! A filter compiled against one segment.

use std::ops::{Bound, Range};

use fixedbitset::FixedBitSet;
use tidemark_core::{Condition, Filter, Scalar};

use crate::{
    FieldsSegment,
    segment::{Field, Layout},
    sweep::{self, Code, CodeRange},
    term,
};

/// Up to this many ranges of terms, a pass over the column for each beats a table look-up for each row.
const MOST_RANGE_PASSES: usize = 12;

/// Says which rows of one segment pass a filter.
pub struct Matcher<'a> {
    rows: usize,
    at_most: usize,
    tests: Vec<Test<'a>>,
}

enum Test<'a> {
    Narrow(&'a [u8], Codes),
    Wide(&'a [[u8; 2]], Codes),
    Rows(FixedBitSet),
}

/// The codes that a column must hold.
enum Codes {
    Ranges(Vec<CodeRange>),
    Set(FixedBitSet),
}

impl FieldsSegment {
    /// Takes a few dictionary searches for a column, and a step for each matching row of any other field.
    pub fn matcher(&self, filter: &Filter) -> Matcher<'_> {
        let mut matcher = Matcher { rows: self.rows(), at_most: self.rows(), tests: Vec::new() };
        let mut listed: Option<FixedBitSet> = None;
        for (name, condition) in &filter.0 {
            let wanted = self.field(name).map(|field| (field, terms_matching(&field, condition)));
            let Some((field, terms)) = wanted.filter(|(_, terms)| !terms.is_empty()) else {
                return Matcher { at_most: 0, tests: vec![Test::Rows(FixedBitSet::new())], ..matcher };
            };
            matcher.at_most = matcher.at_most.min(terms.iter().map(|terms| field.span(terms).len()).sum());
            match field.layout {
                Layout::Narrow(column) => matcher.tests.push(Test::Narrow(column, Codes::new(&terms))),
                Layout::Wide(column) => {
                    matcher.tests.push(Test::Wide(zerocopy::transmute_ref!(column), Codes::new(&terms)));
                }
                Layout::Lists(lists) => {
                    let mut rows = FixedBitSet::with_capacity(self.rows());
                    let found = terms.iter().flat_map(|terms| &lists[field.span(terms)]);
                    found.for_each(|row| rows.insert(row.get() as usize));
                    if let Some(earlier) = &listed {
                        rows &= earlier;
                    }
                    listed = Some(rows);
                }
            }
        }
        matcher.tests.extend(listed.map(Test::Rows));
        matcher
    }
}

impl Matcher<'_> {
    #[inline]
    pub fn matches(&self, row: u32) -> bool {
        let row = row as usize;
        self.tests.iter().all(|test| match test {
            Test::Narrow(column, codes) => codes.contains(column[row].get()),
            Test::Wide(column, codes) => codes.contains(column[row].get()),
            Test::Rows(rows) => rows.contains(row),
        })
    }

    /// No more rows than this match. It is exact for one condition on a field that is not a list.
    pub fn at_most(&self) -> usize {
        self.at_most
    }

    /// All matching rows, as a set with room for every row of the segment.
    pub fn rows(&self) -> FixedBitSet {
        let mut rows = FixedBitSet::with_capacity(self.rows);
        if self.at_most > 0 {
            rows.insert_range(..);
            for test in &self.tests {
                match test {
                    Test::Narrow(column, codes) => codes.retain(&mut rows, column),
                    Test::Wide(column, codes) => codes.retain(&mut rows, column),
                    Test::Rows(listed) => rows.intersect_with(listed),
                }
            }
        }
        rows
    }
}

impl Codes {
    fn new(terms: &[Range<usize>]) -> Self {
        if terms.len() <= MOST_RANGE_PASSES {
            let range = |terms: &Range<usize>| CodeRange {
                first: terms.start as u16,
                extent: (terms.len() - 1) as u16,
            };
            Self::Ranges(terms.iter().map(range).collect())
        } else {
            Self::Set(terms.iter().cloned().flatten().collect())
        }
    }

    fn retain(&self, rows: &mut FixedBitSet, column: &[impl Code]) {
        match self {
            Self::Ranges(ranges) => sweep::retain_ranges(rows, column, ranges),
            Self::Set(set) => {
                sweep::retain_where(rows.as_mut_slice(), column, |code| set.contains(code.into()))
            }
        }
    }

    #[inline]
    fn contains(&self, code: u16) -> bool {
        match self {
            Self::Ranges(ranges) => ranges.iter().any(|range| range.contains(code)),
            Self::Set(set) => set.contains(code.into()),
        }
    }
}

/// The places of the field's terms that meet the condition, as ranges that are disjoint and not empty.
fn terms_matching(field: &Field<'_>, condition: &Condition) -> Vec<Range<usize>> {
    let mut ranges = match condition {
        Condition::AnyOf(values) => values.iter().map(|value| locate(field, value).0).collect(),
        Condition::Range(lower, upper) => {
            let mut range = 0..field.term_count();
            for (bound, is_lower) in [(lower, true), (upper, false)] {
                let (Bound::Included(value) | Bound::Excluded(value)) = bound else { continue };
                let (equal, kind) = locate(field, value);
                let allowed = match (is_lower, matches!(bound, Bound::Included(_))) {
                    (true, true) => equal.start..kind.end,
                    (true, false) => equal.end..kind.end,
                    (false, true) => kind.start..equal.end,
                    (false, false) => kind.start..equal.start,
                };
                range = range.start.max(allowed.start)..range.end.min(allowed.end);
            }
            Vec::from([range])
        }
    };
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup();
    ranges
}

/// The places of the terms equal to a value (one at most), and of all terms of its kind.
fn locate(field: &Field<'_>, value: &Scalar) -> (Range<usize>, Range<usize>) {
    let wanted = term::of_scalar(value);
    (
        field.seek(|term| term < &wanted[..])..field.seek(|term| term <= &wanted[..]),
        field.seek(|term| term[0] < wanted[0])..field.seek(|term| term[0] <= wanted[0]),
    )
}
