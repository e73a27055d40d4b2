//! From some cells of the table to the entries whose sketches pass.
//!
//! Each step misses the cache, so it is taken for many cells before the next is taken for any.

mod crowds;

use std::ops::Range;

use tidemark_segment::{Stopped, prefetch, prefetch_all};

use super::{
    ANY_TAG, Cell, CellTable, Records, Shelf, Tail, factor,
    parts::{Part, Parts, RowLocator},
    sorted::{BY_FACTOR, Factors, WINDOW},
    tail::LINE_ENTRIES,
};
use crate::{
    DenseCollector, Generation,
    buffer::Buffer,
    dense::{
        Place,
        directory::CellSet,
        merit::{Contest, Promises},
    },
    kernel::{
        BLOCK_ENTRIES, BLOCK_GROUPS, Block, Blocks, ByteSet, ColumnBlock, GROUP_ENTRIES, Kernel, Passed,
        Weighed,
    },
    near_rank,
};

/// Cells are read this many at a time: about 50 µs of work.
const BATCH_CELLS: usize = 96;
/// Entries that have passed wait until there are this many, or the round ends.
const MOST_PASSED: usize = 512;
/// A cell of more entries is likely to have a [crowd](crowds), and is read by itself once the others have made a gate.
const LARGE_CELL: usize = 8192;
/// More entries than this pass guessed bars only in a crowd.
const MOST_GUESSED: usize = 6144;
/// The entries that reach a gate are seldom more than this many times the rows that make it.
const PASSED_A_LEADER: f32 = 24.0;
/// The processor follows a longer range of tags by itself.
const MOST_ASKED_TAGS: usize = 256;

/// The entries that may pass a filter.
pub struct TagFilter {
    /// The tag whose order is read, and its values.
    leading: usize,
    ranges: Vec<Range<usize>>,
    /// For each tag.
    sets: [ByteSet; 2],
    tests_other: bool,
}

impl TagFilter {
    /// Takes the values that each tag may have, unless it may have any. The `leading` one should pass fewer entries.
    pub fn new(values: [Option<Vec<u8>>; 2], leading: usize) -> Self {
        let sets = values.each_ref().map(|values| {
            let Some(values) = values else { return ByteSet::ALL };
            let mut set = ByteSet::default();
            values.iter().chain(&[ANY_TAG]).for_each(|&value| set.insert(value));
            set
        });
        let wanted =
            Vec::from_iter((0..ANY_TAG).filter(|&value| sets[leading].contains(value)).map(usize::from));
        let ranges = wanted.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len());
        Self { leading, ranges: ranges.collect(), sets, tests_other: values[1 - leading].is_some() }
    }
}

/// A table, as one search reads it.
pub struct TableView<'a> {
    pub table: &'a CellTable,
    /// Entries that were retired by this step or an earlier one are of no use to the search.
    pub step: u64,
    /// It must have one if it has conditions.
    pub filter: Option<TagFilter>,
    pub locator: &'a dyn RowLocator,
}

/// Cells of one level.
pub struct Group<'c> {
    pub cells: &'c CellSet,
    pub bar: f32,
    pub round: u8,
}

/// A cell, and the number of its group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupedCell {
    pub group: u16,
    pub cell: u16,
}

#[derive(Clone, Copy)]
struct Probed<'a> {
    cell: &'a Cell,
    place: GroupedCell,
    /// Its place in the list of cells to read.
    number: u16,
    tail_length: u32,
    /// With the retired ones that the search reads.
    entries: u32,
    bar: f32,
    round: u8,
}

pub struct TableReader<'a> {
    table: &'a CellTable,
    step: u64,
    filter: Option<TagFilter>,
    kernel: Kernel,
    parts: Parts<'a>,
    /// By part: its sketches, if it is read by rows.
    sketches: Buffer<&'a [u8]>,
    /// Entries whose other tags have yet to be tested: their part, those tags and their places.
    untested: Buffer<(u32, &'a [u8], Range<u32>)>,
    blocks: Blocks,
    columns: Buffer<ColumnBlock<'a>>,
    /// By block of columns, whose place here is its [name](ColumnBlock::part).
    factors: Buffer<(&'a Factors, u32)>,
    weighed: Buffer<Weighed>,
    passed: Buffer<Passed>,
    /// The cells that are left to the segments.
    crowded: Vec<GroupedCell>,
    /// What an entry that passes has cost in the last crowd.
    entry_cost: Option<usize>,
    /// Whether it gave up most of the last batch.
    is_amid_crowd: bool,
}

impl<'a> TableReader<'a> {
    pub fn new(TableView { table, step, filter, locator }: TableView<'a>) -> Self {
        Self {
            table,
            step,
            filter,
            kernel: Kernel::best(),
            parts: Parts::new(locator),
            sketches: Buffer::default(),
            untested: Buffer::default(),
            blocks: Blocks::default(),
            columns: Buffer::default(),
            factors: Buffer::default(),
            weighed: Buffer::default(),
            passed: Buffer::default(),
            crowded: Vec::new(),
            entry_cost: None,
            is_amid_crowd: false,
        }
    }

    pub fn begin_pass(&mut self) {
        self.parts.begin_pass();
    }

    /// Enters the strays. Returns false, having entered only some, if they are a crowd.
    pub fn strays(
        &mut self,
        bar: f32,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<bool, Stopped> {
        let cells = [Place::STRAY.cell()];
        let groups = [()].into_iter().map(|()| Group { cells: &cells, bar, round: 0 });
        Ok(self.cells(Place::STRAY.generation(), groups, contest)?.is_empty())
    }

    /// Enters the entries of some groups of cells. Returns, in order, the cells that it has not finished for their crowds.
    pub fn cells<'c>(
        &mut self,
        generation: Generation,
        groups: impl Iterator<Item = Group<'c>> + Clone,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<Vec<GroupedCell>, Stopped> {
        let Some(shelf) = self.table.shelf(generation) else { return Ok(Vec::new()) };
        let mut later = groups.clone().flat_map(|group| group.cells);
        let (mut usual, mut large) = (Buffer::default(), Buffer::default());
        later.by_ref().take(BATCH_CELLS / 2).for_each(|&cell| ask_for(shelf, cell));
        for (group, Group { cells, bar, round }) in (0..).zip(groups) {
            for &number in cells {
                later.next().inspect(|&&cell| ask_for(shelf, cell));
                let Some(cell) = shelf.cell(number) else { continue };
                let tail_length = shelf.tail_lengths[usize::from(number)];
                let (place, entries) = (GroupedCell { group, cell: number }, self.entries(cell, tail_length));
                let own = if entries > LARGE_CELL { &mut large } else { &mut usual };
                let number = own.len() as u16;
                own.push(Probed { cell, place, number, tail_length, entries: entries as u32, bar, round });
            }
        }
        if contest.lacking() > 0 {
            self.read_by_guesses(&usual, contest)?;
        } else {
            usual
                .chunks(BATCH_CELLS)
                .try_for_each(|batch| self.read_warily(batch, f32::INFINITY, contest))?;
        }
        self.enter(contest)?;
        large.iter().try_for_each(|&probed| self.read_large(probed, contest))?;
        self.crowded.sort_unstable();
        self.crowded.dedup();
        Ok(std::mem::take(&mut self.crowded))
    }

    /// Until there is a gate, every entry would pass. So each batch is screened by a guess from the entries before it, and all
    /// that pass enter together. A batch whose guess proves too high is read again, for the entries below that.
    fn read_by_guesses(
        &mut self,
        cells: &[Probed<'a>],
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<(), Stopped> {
        let wanted = PASSED_A_LEADER * contest.lacking() as f32;
        let mut guesses = Vec::new();
        let mut start = 0;
        while start < cells.len() {
            let batch = &cells[start..cells.len().min(start + (2 * start).clamp(1, BATCH_CELLS))];
            // The first cells have more than their share of the best.
            let rank = wanted * (start as f32 / cells.len() as f32).sqrt();
            let guess = near_rank(&self.passed, rank as usize, |own| own.lead).max(contest.least_lead());
            self.read(batch, guess, &contest.promises, usize::MAX);
            guesses.push((batch, guess));
            start += batch.len();
            if self.passed.len() > MOST_GUESSED.max(2 * wanted as usize) {
                self.enter_crowd(&cells[..start], 0, contest)?;
                self.enter(contest)?;
            }
            contest.collector.check()?;
        }
        self.enter(contest)?;
        for (batch, guess) in guesses {
            if contest.least_lead() < guess {
                self.read_warily(batch, guess, contest)?;
                self.enter(contest)?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn entries(&self, cell: &Cell, tail_length: u32) -> usize {
        let retired = || self.retired(cell).map(|(_, count)| count).sum::<usize>();
        let retired = if cell.retired_at > self.step { retired() } else { 0 };
        cell.sorted.count() + tail_length as usize + retired
    }

    fn retired<'c>(&self, cell: &'c Cell) -> impl Iterator<Item = (&'c Tail, usize)> + use<'c> {
        let step = self.step;
        let batches = cell.retired.iter().flat_map(|all| all.iter().rev());
        batches.take_while(move |batch| batch.step > step).map(|batch| (&batch.entries, batch.count as usize))
    }

    fn enter_if_over(
        &mut self,
        most: usize,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<(), Stopped> {
        contest.collector.check()?;
        if self.passed.len() > most { self.enter(contest) } else { Ok(()) }
    }

    fn enter(&mut self, contest: &mut Contest<'_, impl DenseCollector>) -> Result<(), Stopped> {
        contest.enter(&mut self.passed, &mut self.parts)?;
        self.parts.all.clear();
        self.sketches.clear();
        Ok(())
    }

    /// Asks for what is read first of the batch's cells. Each is in a page of its own, so they go in bursts.
    fn ask_for_heads(&self, batch: &[Probed<'_>]) {
        let sorted = batch.iter().map(|probed| &probed.cell.sorted).filter(|sorted| sorted.count() > 0);
        let Some(filter) = &self.filter else {
            prefetch_all(
                sorted.clone().filter_map(|sorted| sorted.factors().first()).map(std::ptr::from_ref),
            );
            return sorted
                .flat_map(|sorted| sorted.factors().iter().take(8).skip(2))
                .for_each(|it| prefetch(it));
        };
        let starts = sorted.map(|sorted| sorted.starts(filter.leading));
        let tails = batch.iter().filter(|probed| probed.tail_length > 0);
        prefetch_all(tails.clone().map(|probed| probed.cell.tail.start()));
        for range in &filter.ranges {
            prefetch_all(starts.clone().map(|starts| &raw const starts[range.start]));
            // A short range mostly ends in the same line.
            if range.len() > 2 {
                prefetch_all(starts.clone().map(|starts| &raw const starts[range.end]));
            }
        }
        tails.for_each(|probed| probed.cell.tail.prefetch_tags(probed.tail_length as usize));
    }

    /// Asks for the first sketch of each part, so that the kernel need not wait for their pages one by one.
    fn ask_for_sketches(&self) {
        let start = |own: &[Block]| {
            self.sketches[own[0].segment as usize]
                .as_ptr()
                .wrapping_add(own[0].first as usize * self.table.width)
        };
        for blocks in [&self.blocks.runs, &self.blocks.singles] {
            prefetch_all(blocks.chunk_by(|a, b| a.segment == b.segment).map(start));
        }
    }

    /// Adds the batch's entries that pass to `passed`. It may give up once those are more than `most`, and then returns false.
    fn read(&mut self, batch: &[Probed<'a>], least: f32, promises: &Promises, most: usize) -> bool {
        self.ask_for_heads(batch);
        self.kernel.run(
            #[inline(always)]
            || {
                for probed @ &Probed { cell, tail_length, .. } in batch {
                    self.list_sorted(probed, promises, least);
                    self.list_tail(&cell.tail, tail_length as usize, probed);
                    if cell.retired_at > self.step {
                        self.retired(cell).for_each(|(tail, count)| self.list_tail(tail, count, probed));
                    }
                }
                self.test_others();
            },
        );

        self.ask_for_sketches();
        self.kernel.screen(&promises.query, least, (&self.sketches, &self.blocks), &mut self.passed);
        self.blocks.clear();
        self.weigh_columns(promises, most)
    }

    #[inline(always)]
    fn add_part(&mut self, sketches: &'a [u8], records: Records<'a>, probed: &Probed<'_>) -> u32 {
        self.parts.all.push(Part { records, bar: probed.bar, round: probed.round, cell: probed.number });
        self.sketches.push(sketches);
        self.sketches.len() as u32 - 1
    }

    #[inline(always)]
    fn list_sorted(&mut self, probed: &Probed<'a>, promises: &Promises, least: f32) {
        let (sorted, bar) = (&probed.cell.sorted, probed.bar);
        if sorted.count() == 0 {
            return;
        }
        let Some(leading) = self.filter.as_ref().map(|filter| filter.leading) else {
            if sorted.factors().is_empty() {
                let part = self.add_part(sorted.sketches(0), sorted.records(0), probed);
                return self.blocks.add_entries(part, bar, 0..sorted.count() as u32);
            }
            return self.list_columns(probed, promises, least);
        };
        let part = self.add_part(sorted.sketches(leading), sorted.records(leading), probed);
        let filter = self.filter.as_ref().expect("it was there above");
        let starts = sorted.starts(leading);
        for range in &filter.ranges {
            let entries = u32::from_ne_bytes(starts[range.start])..u32::from_ne_bytes(starts[range.end]);
            if !filter.tests_other {
                self.blocks.add_entries(part, bar, entries);
            } else if !entries.is_empty() {
                let others = sorted.others(leading);
                let asked = entries.len().next_multiple_of(WINDOW).min(MOST_ASKED_TAGS);
                crate::kernel::prefetch(&others[entries.start as usize..][..asked]);
                prefetch(&others[entries.end as usize - 1]);
                self.untested.push((part, others, entries));
            }
        }
    }

    #[inline(always)]
    fn test_others(&mut self) {
        let Some(filter) = &self.filter else { return };
        for (part, others, entries) in self.untested.drain(..) {
            for first in entries.clone().step_by(WINDOW) {
                let window = others[first as usize..].first_chunk().expect("a window follows every entry");
                let wanted = u32::MAX >> (first + WINDOW as u32).saturating_sub(entries.end);
                let bits = self.kernel.members(&filter.sets[1 - filter.leading], window) & wanted;
                self.blocks.add_bits(
                    Block { segment: part, first, count: 1, bar: self.parts.all[part as usize].bar },
                    bits,
                );
            }
        }
    }

    #[inline(always)]
    fn list_tail(&mut self, tail: &'a Tail, count: usize, probed: &Probed<'_>) {
        if count == 0 {
            return;
        }
        let bar = probed.bar;
        let (sketches, records) = tail.first(count);
        let part = self.add_part(sketches, records, probed);
        let Some(filter) = &self.filter else { return self.blocks.add_entries(part, bar, 0..count as u32) };
        for first in (0..count).step_by(LINE_ENTRIES) {
            let tags = tail.tags(first / LINE_ENTRIES);
            let wanted = u32::MAX >> (first + LINE_ENTRIES).saturating_sub(count);
            let bits = self.kernel.members(&filter.sets[0], &tags[0])
                & self.kernel.members(&filter.sets[1], &tags[1]);
            self.blocks.add_bits(Block { segment: part, first: first as u32, count: 1, bar }, bits & wanted);
        }
    }

    #[inline(always)]
    fn list_columns(&mut self, probed: &Probed<'a>, promises: &Promises, least: f32) {
        let (sorted, bar) = (&probed.cell.sorted, probed.bar);
        let part = self.add_part(&[], sorted.records(BY_FACTOR), probed);
        // An estimate must reach this. The slack is for the roundings of a lead, and of the limits.
        let need = least + bar - 1e-6 * (least.abs() + bar.abs());
        let offset = (promises.columns_offset() + 1) as f32;
        for (block, factors) in sorted.factors().iter().enumerate() {
            let mut limits = [0; BLOCK_GROUPS];
            for (limit, &bits) in limits.iter_mut().zip(&factors[usize::from(need > 0.0)]) {
                *limit = rounded_down(need / factor(u16::from_le_bytes(bits)) - offset);
            }
            let first = block * BLOCK_ENTRIES;
            self.columns.push(ColumnBlock {
                columns: sorted.block(block),
                part: self.factors.len() as u32,
                first: first as u32,
                count: (sorted.count() - first).min(BLOCK_ENTRIES) as u32,
                limits,
            });
            self.factors.push((factors, part));
        }
    }

    /// Gives each entry that reaches its group's limit the most lead that the group's factors allow. Its own factor is in its record,
    /// which most entries are dropped too soon to need.
    fn weigh_columns(&mut self, promises: &Promises, most: usize) -> bool {
        let Some(query) = &promises.columns else { return true };
        let offset = promises.columns_offset();
        // The greatest factors come last, and have the best rows.
        let mut rest =
            self.columns.rchunks(if most == usize::MAX { most } else { LARGE_CELL / BLOCK_ENTRIES });
        for blocks in rest.by_ref() {
            self.weighed.clear();
            self.kernel.weigh_columns(query, blocks, &mut self.weighed);
            self.passed.extend(self.weighed.iter().map(|&Weighed { part: block, entry, gains }| {
                let (factors, part) = self.factors[block as usize];
                let dot = gains as i32 + offset;
                let bits = factors[usize::from(dot > 0)][entry as usize / GROUP_ENTRIES % BLOCK_GROUPS];
                let lead = dot as f32 * factor(u16::from_le_bytes(bits)) - self.parts.all[part as usize].bar;
                Passed { segment: part, entry, lead, gains }
            }));
            if self.passed.len() > most {
                break;
            }
        }
        let is_whole = rest.len() == 0;
        self.columns.clear();
        self.factors.clear();
        is_whole
    }
}

/// No more than the number, or 0 if it is negative or no number. Unlike a cast, this compiles to SIMD.
#[inline(always)]
fn rounded_down(number: f32) -> u16 {
    let number = if number > 0.5 { number - 0.5 } else { 0.0 };
    let number = if number < 65_535.0 { number } else { 65_535.0 };
    // Adding 2^23 leaves the rounded number in the low bits.
    (number + 8_388_608.0).to_bits() as u16
}

#[inline(always)]
fn ask_for(shelf: &Shelf, cell: u16) {
    if let Some(own) = shelf.cell(cell) {
        prefetch(own);
        prefetch(&shelf.tail_lengths[usize::from(cell)]);
    }
}
