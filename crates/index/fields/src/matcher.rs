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
/// A condition on up to this many values of a column is answered from the rows kept for each.
const MOST_KNOWN_VALUES: usize = 8;

/// Says which rows of one segment pass a filter.
pub struct Matcher<'a> {
    segment: &'a FieldsSegment,
    at_most: usize,
    tests: Vec<Test<'a>>,
}

enum Test<'a> {
    Column { field: usize, column: Column<'a>, codes: Codes },
    Rows(FixedBitSet),
}

#[derive(Clone, Copy)]
enum Column<'a> {
    Narrow(&'a [u8]),
    Wide(&'a [[u8; 2]]),
}

/// The codes that a column must hold.
enum Codes {
    Ranges(Vec<CodeRange>),
    Set(FixedBitSet),
}

impl FieldsSegment {
    /// Takes a few dictionary searches for a column, and a step for each matching row of any other field.
    pub fn matcher(&self, filter: &Filter) -> Matcher<'_> {
        let mut matcher = Matcher { segment: self, at_most: self.rows(), tests: Vec::new() };
        let mut listed: Option<FixedBitSet> = None;
        for (name, condition) in &filter.0 {
            let wanted = self.field(name).map(|field| (field, terms_matching(&field, condition)));
            let Some((field, terms)) = wanted.filter(|(_, terms)| !terms.is_empty()) else {
                return Matcher { at_most: 0, tests: vec![Test::Rows(FixedBitSet::new())], ..matcher };
            };
            matcher.at_most = matcher.at_most.min(terms.iter().map(|terms| field.span(terms).len()).sum());
            let test = |column| Test::Column { field: field.place, column, codes: Codes::new(&terms) };
            match field.layout {
                Layout::Narrow(column) => matcher.tests.push(test(Column::Narrow(column))),
                Layout::Wide(column) => {
                    matcher.tests.push(test(Column::Wide(zerocopy::transmute_ref!(column))))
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
            Test::Column { column: Column::Narrow(column), codes, .. } => codes.contains(column[row].get()),
            Test::Column { column: Column::Wide(column), codes, .. } => codes.contains(column[row].get()),
            Test::Rows(rows) => rows.contains(row),
        })
    }

    /// No more rows than this match. It is exact for one condition on a field that is not a list.
    pub fn at_most(&self) -> usize {
        self.at_most
    }

    /// All matching rows, as a set with room for every row of the segment.
    pub fn rows(&self) -> FixedBitSet {
        let rows = self.segment.rows();
        if self.at_most == 0 {
            return FixedBitSet::with_capacity(rows);
        }
        let all = self.tests.iter().map(|test| match test {
            Test::Rows(listed) => listed.clone(),
            Test::Column { field, column, codes } => {
                let mut found = None;
                for code in codes.few() {
                    let one = Codes::Ranges(vec![CodeRange { first: code, extent: 0 }]);
                    self.segment.known.add((*field, code), rows, &mut found, || column.sweep(&one));
                }
                found.unwrap_or_else(|| column.sweep(codes))
            }
        });
        let both = |mut rows: FixedBitSet, others: FixedBitSet| {
            rows.intersect_with(&others);
            rows
        };
        all.reduce(both).unwrap_or_else(|| FixedBitSet::with_capacity_and_blocks(rows, std::iter::repeat(!0)))
    }
}

impl Column<'_> {
    fn sweep(self, codes: &Codes) -> FixedBitSet {
        match self {
            Self::Narrow(column) => codes.sweep(column),
            Self::Wide(column) => codes.sweep(column),
        }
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

    /// Each of the codes, unless there are too many to keep the rows of.
    fn few(&self) -> Vec<u16> {
        let Self::Ranges(ranges) = self else { return Vec::new() };
        let codes = ranges.iter().flat_map(|range| range.first..=range.first + range.extent);
        Some(codes.take(MOST_KNOWN_VALUES + 1).collect::<Vec<_>>())
            .filter(|codes| codes.len() <= MOST_KNOWN_VALUES)
            .unwrap_or_default()
    }

    fn sweep(&self, column: &[impl Code]) -> FixedBitSet {
        let mut rows = FixedBitSet::with_capacity(column.len());
        match self {
            Self::Ranges(ranges) => sweep::mark_ranges(&mut rows, column, ranges),
            Self::Set(set) => {
                sweep::mark_where(rows.as_mut_slice(), column, |code| set.contains(code.into()))
            }
        }
        rows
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
