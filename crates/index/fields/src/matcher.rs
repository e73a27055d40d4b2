//! A filter compiled against one segment.

use std::{cell::OnceCell, ops::Range};

use fixedbitset::{Block, FixedBitSet};
use tidemark_core::Filter;
use tidemark_segment::{RowFilter, prefetch};

use crate::{
    FieldsSegment, Sought,
    column_index::Recipe,
    segment::Field,
    sweep::{Codes, Column},
};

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
            match field.column() {
                Some(column) => tests.push(test(column)),
                None => {
                    let mut own = field.rows_of(&terms);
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

    /// Asks for what [`Self::matches`] will read.
    #[inline]
    pub fn prefetch(&self, row: u32) {
        for test in &self.tests {
            if let Test::Column(test) = test {
                test.column.prefetch(row as usize);
            }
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
                Test::Column(test) => test.test(rows, passed),
            }
        }
    }
}

impl Test<'_> {
    #[inline]
    fn matches(&self, row: usize) -> bool {
        match self {
            Self::Column(test) => test.codes.contains(test.column.code(row)),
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
        self.recipe().map_or_else(|| self.codes.sweep(self.column), |recipe| recipe.rows(&self.field))
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        for (rows, passed) in rows.chunks(TESTED_AT_ONCE).zip(passed.chunks_mut(TESTED_AT_ONCE)) {
            rows.iter().for_each(|&row| self.column.prefetch(row as usize));
            for (&row, passed) in rows.iter().zip(passed) {
                *passed &= self.codes.contains(self.column.code(row as usize));
            }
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
