//! A filter compiled against one segment.

use std::{
    cell::{Cell, OnceCell},
    ops::Range,
};

use fixedbitset::{Block, FixedBitSet};
use tidemark_core::Filter;
use tidemark_segment::{GROUP_ROWS, RowFilter, Stopped, prefetch};

use crate::{
    FieldsSegment, Sought,
    column_index::Recipe,
    extents::{GROUP_BLOCKS, Grouped},
    segment::Field,
    sweep::{Codes, Column},
};

const TESTED_AT_ONCE: usize = 256;
/// A test of more rows notes their whole column, which is quicker unless pages are coming in.
const MOST_NOTED_ROWS: usize = 2048;
/// About how long a pass over a bit for every row takes, for each row. A [`Recipe`] counts its cost in these.
const PASS_NANOS: f32 = 0.005;
/// About how long it takes to test a listed row against a column.
const TEST_NANOS: f32 = 4.0;
const COLUMN_SWEEP_PASSES: f32 = 20.0;
/// A column of up to this many rows is read whole as quickly as its index is consulted, so it gets none.
const FEW_ROWS: usize = 16_384;
/// Sifting by a condition spares a search about this many passes, divided by the share of rows that meet it.
const PASSES_SPARED: f32 = 0.7;
/// A condition that takes more passes than this is widened to the index's cuts for sifting.
const MOST_EXACT_PASSES: f32 = 4.0;

/// If one row in this many meets a condition in the groups that it leaves, testing a search's finalists is quicker than sifting.
const UNSIFTED_ONE_IN: usize = 5;

/// Says which rows of one segment pass a filter.
pub struct Matcher<'a> {
    rows: usize,
    at_most: usize,
    /// The share of rows that would pass if the conditions had nothing to do with one another.
    share: f32,
    /// The most selective first.
    tests: Vec<Test<'a>>,
    /// Those that may have a row that passes every test, if some have none.
    groups: OnceCell<Option<FixedBitSet>>,
    /// The extents of their blocks have been asked for, up to this block of their bits.
    asked_through: Cell<usize>,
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
    /// The rows that meet it.
    passing: usize,
    recipe: OnceCell<Option<Recipe>>,
    sieve: OnceCell<Option<Sieve>>,
    groups: OnceCell<Option<Grouped<'a>>>,
    needs_no_sieve: OnceCell<bool>,
}

/// Has every row that meets a condition.
struct Sieve {
    recipe: Recipe,
    /// The recipe's runs of several codes.
    runs: Option<FixedBitSet>,
    /// For each of its runs of one code, the place where the last sifting ended. The next is likely to begin there.
    cursors: Vec<Cell<usize>>,
    /// It has no others.
    is_exact: bool,
}

impl FieldsSegment {
    pub fn matcher(&self, filter: &Filter, stop: &dyn Fn() -> bool) -> Result<Matcher<'_>, Stopped> {
        self.matcher_of(&Sought::new(filter, stop))
    }

    /// Takes a few dictionary searches for a column, and a step for each matching row of any other field.
    pub fn matcher_of(&self, sought: &Sought<'_>) -> Result<Matcher<'_>, Stopped> {
        let (rows, mut tests) = (self.rows(), Vec::new());
        let mut listed: Option<(usize, FixedBitSet)> = None;
        for (name, condition) in &sought.fields {
            let wanted = self
                .unnoted_field(name)
                .map(|field| Ok((field, condition.in_field(&field, sought)?)))
                .transpose()?;
            let Some((field, terms)) = wanted.filter(|(_, terms)| !terms.is_empty()) else {
                return Ok(Matcher {
                    rows,
                    at_most: 0,
                    share: 0.0,
                    tests: vec![Test::Rows(FixedBitSet::new())],
                    groups: OnceCell::new(),
                    asked_through: Cell::new(0),
                });
            };
            let at_most: usize = terms.iter().map(|terms| field.span(terms).len()).sum();
            let test = |column| {
                let (codes, terms, (recipe, sieve, groups, needs_no_sieve)) =
                    (Codes::new(&terms), terms.clone(), Default::default());
                (
                    at_most,
                    Test::Column(ColumnTest {
                        field,
                        column,
                        terms,
                        codes,
                        passing: at_most,
                        recipe,
                        sieve,
                        groups,
                        needs_no_sieve,
                    }),
                )
            };
            match field.column() {
                Some(column) => {
                    if rows > FEW_ROWS {
                        field.note_condition(at_most);
                    }
                    tests.push(test(column));
                }
                None => {
                    let mut own = field.rows_of(&terms);
                    if let Some((_, earlier)) = &listed {
                        own &= earlier;
                    }
                    listed = Some((listed.map_or(at_most, |(earlier, _)| earlier.min(at_most)), own));
                }
            }
        }
        for compound in &sought.compounds {
            sought.check()?;
            let mut own = compound.rows(self)?;
            if let Some((_, earlier)) = &listed {
                own &= earlier;
            }
            listed = Some((own.count_ones(..), own));
        }
        tests.extend(listed.map(|(at_most, rows)| (at_most, Test::Rows(rows))));
        tests.sort_by_key(|&(at_most, _)| at_most);
        let at_most = tests.first().map_or(rows, |&(at_most, _)| at_most.min(rows));
        let shares = tests.iter().map(|&(at_most, _)| (at_most as f32 / rows.max(1) as f32).min(1.0));
        let share = shares.product::<f32>().max(if at_most == 0 { 0.0 } else { f32::MIN_POSITIVE });
        Ok(Matcher {
            rows,
            at_most,
            share,
            tests: tests.into_iter().map(|(_, test)| test).collect(),
            groups: OnceCell::new(),
            asked_through: Cell::new(0),
        })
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

    /// Asks for what sifting will read of the groups from this one on. They are too scattered for the processor to foresee.
    fn prefetch_extents(&self, group: usize) {
        let Some(wanted) = self.groups() else { return };
        let end = wanted.as_slice().len().min(group / 64 + 3);
        for place in self.asked_through.replace(end).max(group / 64)..end {
            for test in &self.tests {
                let Test::Column(test) = test else { continue };
                let Some(own) = test.groups().filter(|own| own.has_blocks()) else { continue };
                let mut unsettled = wanted.as_slice()[place] & !own.all.as_slice()[place];
                while unsettled != 0 {
                    own.prefetch_blocks(64 * place + unsettled.trailing_zeros() as usize);
                    unsettled &= unsettled - 1;
                }
            }
        }
    }

    /// No more rows than this match. It is exact for one condition on a field that is not a list.
    pub fn at_most(&self) -> usize {
        self.at_most
    }

    /// The terms of a column that pass.
    pub(crate) fn terms_of(&self, field: &Field<'_>) -> Option<&[Range<usize>]> {
        self.tests.iter().find_map(|test| match test {
            Test::Column(test) if test.field.place == field.place => Some(&test.terms[..]),
            _ => None,
        })
    }

    /// The costs of two ways to list the rows: testing those of the narrowest condition, and intersecting every condition's set.
    fn listing_costs(&self) -> (f32, f32) {
        let Some((first, others)) = self.tests.split_first() else { return (0.0, 0.0) };
        let tested = self.at_most as f32 / self.rows.max(1) as f32 * others.len() as f32;
        let first = first.listing_cost();
        (first + tested * TEST_NANOS, first + others.iter().map(Test::listing_cost).sum::<f32>())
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
        self.share
    }

    fn groups(&self) -> Option<&FixedBitSet> {
        let find = || {
            let mut each = self.tests.iter().filter_map(|test| match test {
                Test::Column(test) => test.groups(),
                Test::Rows(_) => None,
            });
            let mut some = each.next()?.some.clone();
            each.for_each(|others| some.intersect_with(&others.some));
            Some(some).filter(|some| 5 * some.count_ones(..) < 3 * some.len())
        };
        self.groups.get_or_init(find).as_ref()
    }

    fn listing_cost(&self) -> f32 {
        let (by_tests, by_sets) = self.listing_costs();
        by_tests.min(by_sets)
    }

    fn list(&self, rows: Range<u32>, passing: &mut Vec<u32>) {
        let Some((first, others)) = self.tests.split_first() else { return passing.extend(rows) };
        let ((by_tests, by_sets), start) = (self.listing_costs(), passing.len());
        match first {
            _ if by_sets < by_tests => return self.rows().list(rows, passing),
            Test::Rows(listed) => listed.list(rows, passing),
            Test::Column(test) => match test.recipe().and_then(|recipe| recipe.listed(&test.field)) {
                Some(listed) => passing.extend(listed.into_iter().filter(|row| rows.contains(row))),
                None => test.rows().list(rows, passing),
            },
        }
        if !others.is_empty() {
            let mut passed = vec![true; passing.len() - start];
            others.iter().for_each(|test| test.test(&passing[start..], &mut passed));
            let mut end = start;
            for (place, passed) in (start..).zip(passed) {
                passing[end] = passing[place];
                end += usize::from(passed);
            }
            passing.truncate(end);
        }
    }

    fn sift(&self, first_row: u32, blocks: &mut [Block]) -> bool {
        self.prefetch_extents(first_row as usize / GROUP_ROWS as usize);
        let mut is_sifted = true;
        for test in &self.tests {
            is_sifted &= match test {
                Test::Rows(rows) => rows.sift(first_row, blocks),
                Test::Column(test) => test.sift(first_row, blocks, self.groups()),
            };
        }
        is_sifted
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        self.tests.iter().for_each(|test| test.test(rows, passed));
    }
}

impl Test<'_> {
    fn listing_cost(&self) -> f32 {
        match self {
            Self::Rows(rows) => rows.listing_cost(),
            Self::Column(test) => {
                test.recipe().map_or(COLUMN_SWEEP_PASSES, |recipe| recipe.cost(&test.field)) * PASS_NANOS
            }
        }
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        match self {
            Self::Rows(listed) => listed.test(rows, passed),
            Self::Column(test) => test.test(rows, passed),
        }
    }

    #[inline]
    fn matches(&self, row: usize) -> bool {
        match self {
            Self::Column(test) => {
                test.field.note_row(row);
                test.codes.contains(test.column.code(row))
            }
            Self::Rows(rows) => rows.contains(row),
        }
    }
}

impl<'a> ColumnTest<'a> {
    fn groups(&self) -> Option<&Grouped<'a>> {
        let find =
            || Some((self.field.rows() > FEW_ROWS).then(|| self.field.extents())??.grouped(&self.terms));
        self.groups.get_or_init(find).as_ref()
    }

    /// Whether enough rows meet it in the groups that it leaves.
    fn needs_no_sieve(&self, own: &Grouped<'_>) -> bool {
        *self
            .needs_no_sieve
            .get_or_init(|| self.passing * UNSIFTED_ONE_IN >= own.some.count_ones(..) * GROUP_ROWS as usize)
    }

    /// As [`RowFilter::sift`]. No row passes outside the `wanted` groups.
    fn sift(&self, first_row: u32, mut blocks: &mut [Block], wanted: Option<&FixedBitSet>) -> bool {
        let by_rows = |first_row, blocks: &mut [Block]| {
            self.sieve().is_some_and(|it| it.sift(&self.field, first_row, blocks))
        };
        let Some(wanted) = wanted.or(self.groups().map(|own| &own.some)) else {
            return by_rows(first_row, blocks);
        };
        let outcome = |group: usize| match self.groups() {
            _ if !wanted.contains(group) => Some(false),
            Some(own) if own.all.contains(group) => Some(true),
            _ => None,
        };
        let mut first = (first_row / Block::BITS) as usize;
        let end = first + blocks.len();
        let mut is_sifted = true;
        while first < end {
            let groups = first / GROUP_BLOCKS..end.div_ceil(GROUP_BLOCKS);
            let passes = outcome(groups.start);
            let next =
                groups.skip(1).find(|&group| outcome(group) != passes).map_or(end, |it| it * GROUP_BLOCKS);
            let run = blocks.split_off_mut(..next - first).expect("it ends with the blocks");
            match (passes, self.groups()) {
                (Some(true), _) => {}
                (Some(false), _) => run.fill(0),
                (None, Some(own)) if own.has_blocks() => {
                    own.sift_blocks(first, run);
                    is_sifted = false;
                }
                (None, Some(own)) if self.needs_no_sieve(own) => is_sifted = false,
                (None, _) => is_sifted &= by_rows(first as u32 * Block::BITS, run),
            }
            first = next;
        }
        is_sifted
    }

    /// Nothing, if reading the column is quicker.
    fn recipe(&self) -> Option<&Recipe> {
        let field = &self.field;
        let recipe = || (field.rows() > FEW_ROWS).then(|| field.index().recipe(field, &self.terms));
        self.recipe
            .get_or_init(|| recipe().filter(|recipe| recipe.cost(field) <= COLUMN_SWEEP_PASSES))
            .as_ref()
    }

    fn rows(&self) -> FixedBitSet {
        self.recipe().map_or_else(|| self.field.rows_of(&self.terms), |recipe| recipe.rows(&self.field))
    }

    fn test(&self, rows: &[u32], passed: &mut [bool]) {
        if rows.len() > MOST_NOTED_ROWS {
            self.field.noted();
        } else {
            rows.iter().for_each(|&row| self.field.note_row(row as usize));
        }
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
                runs: recipe.runs(field, 2),
                cursors: recipe.ascending_runs(field).map(|_| Cell::new(0)).collect(),
                recipe,
                is_exact,
            })
        };
        let choose = || {
            if field.rows() <= FEW_ROWS {
                let (recipe, cursors) = Default::default();
                return Some(Sieve { recipe, runs: Some(self.rows()), cursors, is_exact: true });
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
        // The room for a part has to be cleared, so a short run of groups takes less.
        match blocks.len() {
            ..=64 => self.sift_in_parts::<64>(field, first_row, blocks),
            _ => self.sift_in_parts::<512>(field, first_row, blocks),
        }
    }

    /// It puts together `PART` blocks at a time, in the nearest cache.
    fn sift_in_parts<const PART: usize>(
        &self,
        field: &Field<'_>,
        first_row: u32,
        blocks: &mut [Block],
    ) -> bool {
        const LINE: usize = 8;
        const AHEAD: usize = 96 * LINE;
        for (first, blocks) in
            ((first_row / Block::BITS) as usize..).step_by(PART).zip(blocks.chunks_mut(PART))
        {
            let own = &mut [0; PART][..blocks.len()];
            for set in self.runs.iter().chain(self.recipe.sets(field)) {
                let ((lines, rest), more) = (
                    own.as_chunks_mut::<LINE>(),
                    set.as_slice()[first..][..blocks.len()].as_chunks::<LINE>(),
                );
                for (own, more) in lines.iter_mut().zip(more.0) {
                    prefetch(more.as_ptr().wrapping_add(AHEAD));
                    *own = std::array::from_fn(|at| own[at] ^ more[at]);
                }
                rest.iter_mut().zip(more.1).for_each(|(own, more)| *own ^= more);
            }
            let first_row = first as u32 * Block::BITS;
            for (run, cursor) in self.recipe.ascending_runs(field).zip(&self.cursors) {
                let (before, mut place) = (|&row: &u32| row < first_row, cursor.get());
                if run.get(place).is_some_and(before) || !run[..place].last().is_none_or(before) {
                    place = run.partition_point(before);
                }
                while let Some(row) = run.get(place)
                    && let Some(block) = own.get_mut((row.wrapping_sub(first_row) / Block::BITS) as usize)
                {
                    *block ^= 1 << (row % Block::BITS);
                    place += 1;
                }
                prefetch(run.as_ptr().wrapping_add(place + 32));
                cursor.set(place);
            }
            blocks.iter_mut().zip(own).for_each(|(block, own)| *block &= *own);
        }
        self.is_exact
    }
}
