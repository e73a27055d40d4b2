//! A filter compiled against one segment.

use std::{cell::OnceCell, ops::Range};

use fixedbitset::{Block, FixedBitSet};
use tidemark_core::Filter;
use tidemark_segment::{RowFilter, prefetch, prefetch_far};

use crate::{
    FieldsSegment, Sought,
    column_index::Recipe,
    segment::{Field, Layout},
    sweep::{self, Code, CodeRange},
};

/// Up to this many ranges of terms, a pass over the column for each beats a table look-up for each row.
const MOST_RANGE_PASSES: usize = 12;
const TESTED_AT_ONCE: usize = 256;
/// About how long a pass over a bit for every row takes, for each row. A [`Recipe`] counts its cost in these.
const PASS_NANOS: f32 = 0.005;
const COLUMN_SWEEP_PASSES: f32 = 20.0;
/// A column of up to this many rows is read whole as quickly as its index is consulted, so it gets none.
const FEW_ROWS: usize = 16_384;
/// Sifting by a condition spares a search about this many passes, divided by the share of rows that meet it.
const PASSES_SPARED: f32 = 0.7;
/// A condition that takes more passes than this is widened to the index's cuts for sifting.
const MOST_EXACT_PASSES: f32 = 4.0;

/// Says which rows of one segment pass a filter.
pub struct Matcher<'a> {
    rows: usize,
    at_most: usize,
    /// The most selective first.
    tests: Vec<Test<'a>>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every test is of a column")]
enum Test<'a> {
    Column(ColumnTest<'a>),
    Rows(FixedBitSet),
}

struct ColumnTest<'a> {
    field: Field<'a>,
    column: Column<'a>,
    terms: Vec<Range<usize>>,
    codes: Codes,
    recipe: OnceCell<Option<Recipe>>,
    sieve: OnceCell<Option<Sieve>>,
}

/// Has every row that meets a condition.
struct Sieve {
    recipe: Recipe,
    runs: Option<FixedBitSet>,
    /// It has no others.
    is_exact: bool,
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
    pub fn matcher(&self, filter: &Filter) -> Matcher<'_> {
        self.matcher_of(&Sought::new(filter))
    }

    /// Takes a few dictionary searches for a column, and a step for each matching row of any other field.
    pub fn matcher_of(&self, sought: &Sought<'_>) -> Matcher<'_> {
        let (rows, mut tests) = (self.rows(), Vec::new());
        let mut listed: Option<(usize, FixedBitSet)> = None;
        for (name, condition) in &sought.0 {
            let wanted = self.field(name).map(|field| (field, condition.in_field(&field)));
            let Some((field, terms)) = wanted.filter(|(_, terms)| !terms.is_empty()) else {
                return Matcher { rows, at_most: 0, tests: vec![Test::Rows(FixedBitSet::new())] };
            };
            let at_most: usize = terms.iter().map(|terms| field.span(terms).len()).sum();
            let test = |column| {
                let (codes, terms, (recipe, sieve)) = (Codes::new(&terms), terms.clone(), Default::default());
                (at_most, Test::Column(ColumnTest { field, column, terms, codes, recipe, sieve }))
            };
            match field.layout {
                Layout::Narrow(column) => tests.push(test(Column::Narrow(column))),
                Layout::Wide(column) => tests.push(test(Column::Wide(zerocopy::transmute_ref!(column)))),
                Layout::Lists(lists) => {
                    let mut own = FixedBitSet::with_capacity(rows);
                    let found = terms.iter().flat_map(|terms| &lists[field.span(terms)]);
                    found.for_each(|row| own.insert(row.get() as usize));
                    if let Some((_, earlier)) = &listed {
                        own &= earlier;
                    }
                    listed = Some((listed.map_or(at_most, |(earlier, _)| earlier.min(at_most)), own));
                }
            }
        }
        tests.extend(listed.map(|(at_most, rows)| (at_most, Test::Rows(rows))));
        tests.sort_by_key(|&(at_most, _)| at_most);
        let at_most = tests.first().map_or(rows, |&(at_most, _)| at_most.min(rows));
        Matcher { rows, at_most, tests: tests.into_iter().map(|(_, test)| test).collect() }
    }
}

impl Matcher<'_> {
    #[inline]
    pub fn matches(&self, row: u32) -> bool {
        self.tests.iter().all(|test| test.matches(row as usize))
    }

    /// Sets a bit for each of the rows from `first` on that matches. Bits past the segment's end mean nothing.
    pub fn mark(&self, first: u32, blocks: &mut [Block]) {
        let Some((test, others)) = self.tests.split_first() else { return blocks.fill(Block::MAX) };
        test.mark(first as usize, blocks);
        for test in others {
            let mut passing = vec![0; blocks.len()];
            test.mark(first as usize, &mut passing);
            blocks.iter_mut().zip(passing).for_each(|(block, passing)| *block &= passing);
        }
    }

    /// Asks for the start of what [`Self::mark`] will read for these rows.
    #[inline]
    pub fn prefetch(&self, rows: Range<u32>) {
        /// A longer run is fetched as it is read.
        const MOST_ROWS: usize = 2048;
        let end = rows.start as usize + rows.len().min(MOST_ROWS).next_multiple_of(Block::BITS as usize);
        for test in &self.tests {
            let Test::Column(test) = test else { continue };
            let (start, width) = match test.column {
                Column::Narrow(column) => (column.as_ptr(), 1),
                Column::Wide(column) => (column.as_ptr().cast(), 2),
            };
            let lines = (rows.start as usize * width..end * width + 63).step_by(64);
            lines.for_each(|offset| tidemark_segment::prefetch_far(start.wrapping_add(offset)));
        }
    }

    /// No more rows than this match. It is exact for one condition on a field that is not a list.
    pub fn at_most(&self) -> usize {
        self.at_most
    }

    /// All matching rows, as a set with room for every row of the segment.
    pub fn rows(&self) -> FixedBitSet {
        if self.at_most == 0 {
            return FixedBitSet::with_capacity(self.rows);
        }
        let all = self.tests.iter().map(|test| match test {
            Test::Rows(listed) => listed.clone(),
            Test::Column(test) => test.rows(),
        });
        let both = |mut rows: FixedBitSet, others: FixedBitSet| {
            rows.intersect_with(&others);
            rows
        };
        let every_row = || FixedBitSet::with_capacity_and_blocks(self.rows, std::iter::repeat(Block::MAX));
        all.reduce(both).unwrap_or_else(every_row)
    }
}

impl RowFilter for Matcher<'_> {
    fn share(&self) -> f32 {
        self.at_most as f32 / self.rows.max(1) as f32
    }

    fn listing_cost(&self) -> f32 {
        match self.tests.first() {
            Some(Test::Rows(rows)) => rows.listing_cost(),
            Some(Test::Column(test)) => {
                test.recipe().map_or(COLUMN_SWEEP_PASSES, |recipe| recipe.cost(&test.field)) * PASS_NANOS
            }
            None => 0.0,
        }
    }

    fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>) {
        let Some((first, others)) = self.tests.split_first() else { return passing.extend(rows) };
        let start = passing.len();
        match first {
            Test::Rows(listed) => listed.list(rows, passing),
            Test::Column(test) => match test.recipe().and_then(|recipe| recipe.listed(&test.field)) {
                Some(listed) => passing.extend(listed.into_iter().filter(|row| rows.contains(row))),
                None => test.rows().list(rows, passing),
            },
        }
        if !others.is_empty() {
            let fails = |row: &mut u32| !others.iter().all(|test| test.matches(*row as usize));
            passing.extract_if(start.., fails).for_each(drop);
        }
    }

    fn sift(&self, first_row: u32, blocks: &mut [Block]) -> bool {
        let mut is_sifted = true;
        for test in &self.tests {
            is_sifted &= match test {
                Test::Rows(rows) => rows.sift(first_row, blocks),
                Test::Column(test) => {
                    test.sieve().is_some_and(|sieve| sieve.sift(&test.field, first_row, blocks))
                }
            };
        }
        is_sifted
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        for test in &self.tests {
            match test {
                Test::Rows(listed) => listed.test(rows, passed),
                Test::Column(ColumnTest { column: Column::Narrow(column), codes, .. }) => {
                    codes.test(column, rows, passed)
                }
                Test::Column(ColumnTest { column: Column::Wide(column), codes, .. }) => {
                    codes.test(column, rows, passed)
                }
            }
        }
    }
}

impl Test<'_> {
    fn mark(&self, first: usize, blocks: &mut [Block]) {
        match self {
            Self::Column(test) => match test.column {
                Column::Narrow(column) => test.codes.mark(blocks, &column[first..]),
                Column::Wide(column) => test.codes.mark(blocks, &column[first..]),
            },
            Self::Rows(rows) => {
                let own = |place| rows.as_slice().get(place).map_or(0, |&bits| bits as u128);
                for (place, block) in (first / Block::BITS as usize..).zip(blocks) {
                    let pair = own(place + 1) << Block::BITS | own(place);
                    *block = (pair >> (first % Block::BITS as usize)) as Block;
                }
            }
        }
    }

    #[inline]
    fn matches(&self, row: usize) -> bool {
        match self {
            Self::Column(ColumnTest { column: Column::Narrow(column), codes, .. }) => {
                codes.contains(column[row].get())
            }
            Self::Column(ColumnTest { column: Column::Wide(column), codes, .. }) => {
                codes.contains(column[row].get())
            }
            Self::Rows(rows) => rows.contains(row),
        }
    }
}

impl ColumnTest<'_> {
    /// Nothing, if reading the column is quicker.
    fn recipe(&self) -> Option<&Recipe> {
        let field = &self.field;
        let recipe = || (field.rows() > FEW_ROWS).then(|| field.index().recipe(field, &self.terms));
        self.recipe
            .get_or_init(|| recipe().filter(|recipe| recipe.cost(field) <= COLUMN_SWEEP_PASSES))
            .as_ref()
    }

    fn rows(&self) -> FixedBitSet {
        match (self.recipe(), self.column) {
            (Some(recipe), _) => recipe.rows(&self.field),
            (None, Column::Narrow(column)) => self.codes.sweep(column),
            (None, Column::Wide(column)) => self.codes.sweep(column),
        }
    }

    /// Nothing, if sifting would cost more than it spares.
    fn sieve(&self) -> Option<&Sieve> {
        let field = &self.field;
        let sieve = |terms: &[Range<usize>], is_exact| {
            let rows: usize = terms.iter().map(|terms| field.span(terms).len()).sum();
            let recipe = field.index().recipe(field, terms);
            (recipe.cost(field) * rows as f32 <= PASSES_SPARED * field.rows() as f32).then(|| Sieve {
                runs: recipe.runs(field),
                recipe,
                is_exact,
            })
        };
        let choose = || {
            if field.rows() <= FEW_ROWS {
                return Some(Sieve { recipe: Recipe::default(), runs: Some(self.rows()), is_exact: true });
            }
            let is_dear = self.recipe().is_none_or(|recipe| recipe.cost(field) > MOST_EXACT_PASSES);
            let wide = is_dear.then(|| sieve(&field.index().widen(&self.terms), false)).flatten();
            wide.or_else(|| sieve(&self.terms, true))
        };
        self.sieve.get_or_init(choose).as_ref()
    }
}

impl Sieve {
    fn sift(&self, field: &Field<'_>, first_row: u32, blocks: &mut [Block]) -> bool {
        /// Two cache lines of each set at a time, which SIMD steps take whole.
        const STEP: usize = 16;
        const AHEAD: usize = 256;
        let sets = Vec::from_iter(self.runs.iter().chain(self.recipe.sets(field)));
        let first = (first_row / Block::BITS) as usize;
        let (steps, rest) = blocks.as_chunks_mut::<STEP>();
        for (first, blocks) in (first..).step_by(STEP).zip(steps.iter_mut()) {
            let mut own = [0; STEP];
            for set in &sets {
                let more: &[Block; STEP] = set.as_slice()[first..].first_chunk().expect("it has every row");
                prefetch(more.as_ptr().wrapping_add(AHEAD));
                prefetch(more.as_ptr().wrapping_add(AHEAD + STEP / 2));
                own = std::array::from_fn(|at| own[at] ^ more[at]);
            }
            *blocks = std::array::from_fn(|at| blocks[at] & own[at]);
        }
        for (place, block) in (first + steps.len() * STEP..).zip(rest) {
            *block &= sets.iter().fold(0, |own, set| own ^ set.as_slice()[place]);
        }
        self.is_exact
    }
}

impl Codes {
    fn new(terms: &[Range<usize>]) -> Self {
        if terms.len() <= MOST_RANGE_PASSES {
            Self::Ranges(terms.iter().map(CodeRange::of).collect())
        } else {
            Self::Set(terms.iter().cloned().flatten().collect())
        }
    }

    fn sweep(&self, column: &[impl Code]) -> FixedBitSet {
        let mut rows = FixedBitSet::with_capacity(column.len());
        self.mark(rows.as_mut_slice(), column);
        rows
    }

    fn test(&self, column: &[impl Code], rows: &[u32], passed: &mut [bool]) {
        for (rows, passed) in rows.chunks(TESTED_AT_ONCE).zip(passed.chunks_mut(TESTED_AT_ONCE)) {
            rows.iter().for_each(|&row| prefetch_far(column.as_ptr().wrapping_add(row as usize)));
            let mut codes = [0; TESTED_AT_ONCE];
            codes.iter_mut().zip(rows).for_each(|(code, &row)| *code = column[row as usize].get());
            let tested = passed.iter_mut().zip(codes);
            match self {
                Self::Ranges(ranges) if let [only] = ranges[..] => {
                    tested.for_each(|(passed, code)| *passed &= only.contains(code))
                }
                _ => tested.for_each(|(passed, code)| *passed &= self.contains(code)),
            }
        }
    }

    fn mark(&self, blocks: &mut [Block], column: &[impl Code]) {
        let column = &column[..column.len().min(blocks.len() * Block::BITS as usize)];
        match self {
            Self::Ranges(ranges) => sweep::mark_ranges(blocks, column, ranges),
            Self::Set(set) => sweep::mark_where(blocks, column, |code| set.contains(code.into())),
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
