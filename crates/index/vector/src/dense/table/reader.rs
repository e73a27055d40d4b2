//! From some cells of the table to the entries whose sketches pass.
//!
//! Each step misses the cache, so it is taken for many cells before the next is taken for any.

use std::{collections::HashMap, ops::Range};

use foldhash::fast::FixedState;
use tidemark_segment::{Stopped, prefetch, prefetch_all};

use super::{
    ANY_TAG, Cell, CellTable, Records, RowId, Shelf, Sorted, Tail, factor,
    sorted::{BY_FACTOR, WINDOW},
    tail::LINE_ENTRIES,
};
use crate::{
    DenseCollector, Generation,
    dense::{
        Place,
        directory::CellSet,
        merit::{Contest, Entrant, Promises, Source},
    },
    kernel::{BLOCK_ENTRIES, BLOCK_ROWS, Block, Blocks, ByteSet, ColumnBlock, Kernel, Passed, Weighed},
};

/// Cells are read this many at a time: about 50 µs of work.
const BATCH_CELLS: usize = 96;
/// Entries that have passed wait until there are this many, or the round ends.
const MOST_PASSED: usize = 512;
/// A cell of which more entries pass has a crowd. The segments have a crowd's rows side by side, and know which are sealed.
const CROWD: usize = 8192;
/// Fewer entries are sooner read once, with no gate, than twice.
const LEAST_PRIMED: usize = 1024;
/// The processor follows a longer range of tags by itself.
const MOST_ASKED_TAGS: usize = 256;

/// Finds rows among the segments that are being searched.
pub trait RowLocator {
    /// For each id, adds a number that its row's score does not exceed, if that row is visible. It may add none at all.
    fn bounds(&self, _ids: &[RowId], _bounds: &mut Vec<f32>) {}

    /// Gives `rows` each id's place among them, its segment's place and its row there. It may skip those that are not visible.
    fn locate(&self, ids: &[RowId], rows: &mut dyn FnMut(usize, u32, u32));
}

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

#[derive(Clone, Copy)]
struct Probed<'a> {
    cell: &'a Cell,
    tail_length: usize,
    bar: f32,
}

/// The records of the **parts** that are being read. An entry that passes has its part in the place of a segment.
struct Parts<'a> {
    records: Vec<Records<'a>>,
    ids: Vec<RowId>,
    bounds: Vec<f32>,
    /// The greatest lead with which each row has been found in this pass. Both entries of most good rows pass.
    found: HashMap<RowId, f32, FixedState>,
    /// That of each of `ids`, while their rows are found.
    leads: Vec<f32>,
    locator: &'a dyn RowLocator,
}

impl Source for Parts<'_> {
    fn bounds(&mut self, passed: &[Passed]) -> Option<&[f32]> {
        self.ids.clear();
        self.ids.extend(passed.iter().map(|own| self.records[own.segment as usize].id(own.entry)));
        self.bounds.clear();
        self.locator.bounds(&self.ids, &mut self.bounds);
        Some(&self.bounds[..]).filter(|bounds| !bounds.is_empty())
    }

    fn find_rows(&mut self, passed: &[Passed], entrants: &mut Vec<Entrant>) {
        self.ids.clear();
        self.leads.clear();
        for &Passed { segment, entry, lead } in passed {
            let id = self.records[segment as usize].id(entry);
            let greatest = self.found.entry(id).or_insert(f32::NAN);
            if greatest.is_nan() || lead > *greatest {
                *greatest = lead;
                self.ids.push(id);
                self.leads.push(lead);
            }
        }
        self.locator.locate(&self.ids, &mut |place, segment, row| {
            entrants.push(Entrant { segment, row, lead: self.leads[place] })
        });
    }
}

pub struct TableReader<'a> {
    table: &'a CellTable,
    step: u64,
    filter: Option<TagFilter>,
    kernel: Kernel,
    parts: Parts<'a>,
    /// By part: its sketches, if it is read by rows, and its bar.
    sketches: Vec<&'a [u8]>,
    bars: Vec<f32>,
    probed: Vec<Probed<'a>>,
    /// Entries whose other tags have yet to be tested: their part, those tags and their places.
    untested: Vec<(u32, &'a [u8], Range<u32>)>,
    blocks: Blocks,
    columns: Vec<ColumnBlock<'a>>,
    weighed: Vec<Weighed>,
    passed: Vec<Passed>,
}

impl<'a> TableReader<'a> {
    pub fn new(TableView { table, step, filter, locator }: TableView<'a>) -> Self {
        let mut blocks = Blocks::default();
        blocks.runs.reserve(8 * BATCH_CELLS);
        blocks.singles.reserve(16 * BATCH_CELLS);
        Self {
            table,
            step,
            filter,
            kernel: Kernel::best(),
            parts: Parts {
                records: Vec::with_capacity(16 * BATCH_CELLS),
                ids: Vec::with_capacity(MOST_PASSED),
                bounds: Vec::with_capacity(MOST_PASSED),
                found: HashMap::with_capacity_and_hasher(MOST_PASSED * 3 / 4, FixedState::default()),
                leads: Vec::with_capacity(MOST_PASSED),
                locator,
            },
            sketches: Vec::with_capacity(16 * BATCH_CELLS),
            bars: Vec::with_capacity(16 * BATCH_CELLS),
            probed: Vec::with_capacity(BATCH_CELLS),
            untested: Vec::new(),
            blocks,
            columns: Vec::new(),
            weighed: Vec::new(),
            passed: Vec::with_capacity(CROWD / 2),
        }
    }

    pub fn begin_pass(&mut self) {
        self.parts.found.clear();
    }

    /// Enters the strays. Returns false, having entered none, if they are a crowd.
    pub fn strays(
        &mut self,
        bar: f32,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<bool, Stopped> {
        let cells = [(&[Place::STRAY.cell()][..], bar)];
        Ok(self.cells(Place::STRAY.generation(), cells.into_iter(), contest)?.is_empty())
    }

    /// Enters the entries of some groups of cells, each of which has its bar. Returns the cells that it has left out for their
    /// crowds, each with the number of its group.
    pub fn cells<'c>(
        &mut self,
        generation: Generation,
        groups: impl Iterator<Item = (&'c CellSet, f32)> + Clone,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<Vec<(u16, usize)>, Stopped> {
        let mut crowded = Vec::new();
        let Some(shelf) = self.table.shelf(generation) else { return Ok(crowded) };
        let mut later = groups.clone().flat_map(|(cells, _)| cells);
        later.by_ref().take(BATCH_CELLS / 2).for_each(|&cell| ask_for(shelf, cell));
        for (group, (cells, bar)) in groups.enumerate() {
            for &number in cells {
                later.next().inspect(|&&cell| ask_for(shelf, cell));
                let Some(cell) = shelf.cell(number) else { continue };
                let probed =
                    Probed { cell, tail_length: shelf.tail_lengths[usize::from(number)] as usize, bar };
                if self.may_be_crowded(probed) {
                    crowded.extend((!self.read_alone(probed, contest)?).then_some((number, group)));
                    continue;
                }
                self.probed.push(probed);
                if self.probed.len() >= BATCH_CELLS {
                    self.read(contest, usize::MAX);
                    contest.collector.check()?;
                    if self.passed.len() >= MOST_PASSED {
                        self.enter(contest)?;
                    }
                }
            }
        }
        self.prime(contest)?;
        self.read(contest, usize::MAX);
        self.enter(contest).map(|()| crowded)
    }

    /// Until there is a gate, every entry passes. So the batch's likeliest go ahead to make one, and it is then read again.
    fn prime(&mut self, contest: &mut Contest<'_, impl DenseCollector>) -> Result<(), Stopped> {
        let entries: usize = self.probed.iter().map(|it| it.cell.sorted.count()).sum();
        let likely = std::mem::replace(&mut contest.likely_gate, f32::NEG_INFINITY);
        if self.filter.is_some() || entries < LEAST_PRIMED || likely <= contest.gate() {
            return Ok(());
        }
        let probed = self.probed.clone();
        let least = contest.promises.least_lead(likely);
        self.read_from(least, &contest.promises, usize::MAX);
        self.enter(contest)?;
        self.probed = probed;
        self.read(contest, usize::MAX);
        self.passed.retain(|own| own.lead < least);
        Ok(())
    }

    #[inline(always)]
    fn may_be_crowded(&self, Probed { cell, tail_length, .. }: Probed<'_>) -> bool {
        let retired = || self.retired(cell).map(|(_, count)| count).sum::<usize>();
        cell.sorted.count() + tail_length + if cell.retired_at > self.step { retired() } else { 0 } > CROWD
    }

    fn retired<'c>(&self, cell: &'c Cell) -> impl Iterator<Item = (&'c Tail, usize)> + use<'c> {
        let step = self.step;
        let batches = cell.retired.iter().flat_map(|all| all.iter().rev());
        batches.take_while(move |batch| batch.step > step).map(|batch| (&batch.entries, batch.count as usize))
    }

    /// Says whether the cell had no crowd, and was read.
    fn read_alone(
        &mut self,
        probed: Probed<'a>,
        contest: &mut Contest<'_, impl DenseCollector>,
    ) -> Result<bool, Stopped> {
        self.read(contest, usize::MAX);
        self.enter(contest)?;
        self.probed.push(probed);
        self.read(contest, CROWD);
        let is_read = self.passed.len() <= CROWD;
        if !is_read {
            self.passed.clear();
        }
        self.enter(contest).map(|()| is_read)
    }

    fn enter(&mut self, contest: &mut Contest<'_, impl DenseCollector>) -> Result<(), Stopped> {
        contest.enter(&mut self.passed, &mut self.parts)?;
        self.parts.records.clear();
        self.sketches.clear();
        self.bars.clear();
        Ok(())
    }

    /// Asks for what is read first of the batch's cells. Each is in a page of its own, so they go in bursts.
    fn ask_for_heads(&self) {
        let sorted = self.probed.iter().map(|probed| &probed.cell.sorted).filter(|sorted| sorted.count() > 0);
        let Some(filter) = &self.filter else {
            prefetch_all(
                sorted.clone().filter_map(|sorted| sorted.factors().first()).map(std::ptr::from_ref),
            );
            return sorted
                .flat_map(|sorted| sorted.factors().iter().take(8).skip(2))
                .for_each(|it| prefetch(it));
        };
        let starts = sorted.map(|sorted| sorted.starts(filter.leading));
        let tails = self.probed.iter().filter(|probed| probed.tail_length > 0);
        prefetch_all(tails.clone().map(|probed| probed.cell.tail.start()));
        for range in &filter.ranges {
            prefetch_all(starts.clone().map(|starts| &raw const starts[range.start]));
            // A short range mostly ends in the same line.
            if range.len() > 2 {
                prefetch_all(starts.clone().map(|starts| &raw const starts[range.end]));
            }
        }
        tails.for_each(|probed| probed.cell.tail.prefetch_tags(probed.tail_length));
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

    /// Adds the batch's entries that pass to `passed`. It may give up once those are more than `most`.
    fn read(&mut self, contest: &Contest<'_, impl DenseCollector>, most: usize) {
        self.read_from(contest.least_lead(), &contest.promises, most);
    }

    fn read_from(&mut self, least: f32, promises: &Promises, most: usize) {
        self.ask_for_heads();
        let mut probed = std::mem::take(&mut self.probed);
        self.kernel.run(
            #[inline(always)]
            || {
                for &Probed { cell, tail_length, bar } in &probed {
                    self.list_sorted(&cell.sorted, bar, promises, least);
                    self.list_tail(&cell.tail, tail_length, bar);
                    if cell.retired_at > self.step {
                        self.retired(cell).for_each(|(tail, count)| self.list_tail(tail, count, bar));
                    }
                }
                self.test_others();
            },
        );
        probed.clear();
        self.probed = probed;

        let first = self.passed.len();
        self.ask_for_sketches();
        self.kernel.screen(&promises.query, least, (&self.sketches, &self.blocks), &mut self.passed);
        self.blocks.clear();
        self.passed[first..]
            .iter()
            .for_each(|own| self.parts.records[own.segment as usize].prefetch(own.entry));
        self.weigh_columns(promises, least, most);
    }

    #[inline(always)]
    fn add_part(&mut self, sketches: &'a [u8], records: Records<'a>, bar: f32) -> u32 {
        self.parts.records.push(records);
        self.sketches.push(sketches);
        self.bars.push(bar);
        self.bars.len() as u32 - 1
    }

    #[inline(always)]
    fn list_sorted(&mut self, sorted: &'a Sorted, bar: f32, promises: &Promises, least: f32) {
        if sorted.count() == 0 {
            return;
        }
        let Some(leading) = self.filter.as_ref().map(|filter| filter.leading) else {
            if sorted.factors().is_empty() {
                let part = self.add_part(sorted.sketches(0), sorted.records(0), bar);
                return self.blocks.add_entries(part, bar, 0..sorted.count() as u32);
            }
            return self.list_columns(sorted, bar, promises, least);
        };
        let part = self.add_part(sorted.sketches(leading), sorted.records(leading), bar);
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
                self.blocks
                    .add_bits(Block { segment: part, first, count: 1, bar: self.bars[part as usize] }, bits);
            }
        }
    }

    #[inline(always)]
    fn list_tail(&mut self, tail: &'a Tail, count: usize, bar: f32) {
        let (sketches, records) = tail.first(count);
        let part = self.add_part(sketches, records, bar);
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
    fn list_columns(&mut self, sorted: &'a Sorted, bar: f32, promises: &Promises, least: f32) {
        let base = promises.columns.as_ref().expect("a search with conditions has a filter").base;
        let part = self.add_part(&[], sorted.records(BY_FACTOR), bar);
        // An estimate must reach this. The slack is for the roundings of a lead, and of the limits.
        let need = least + bar - 1e-6 * (least.abs() + bar.abs());
        let offset = (base + promises.query.offset + 1) as f32;
        for (block, factors) in sorted.factors().iter().enumerate() {
            let factors = &factors[usize::from(need > 0.0)];
            // A cast takes what is not a number for 0, which passes every entry.
            let limits = factors.map(|bits| (need / factor(u16::from_le_bytes(bits)) - offset) as u16);
            let first = block * BLOCK_ENTRIES;
            let count = (sorted.count() - first).min(BLOCK_ENTRIES) as u32;
            self.columns.push(ColumnBlock {
                columns: sorted.block(block),
                part,
                first: first as u32,
                count,
                limits,
            });
        }
    }

    /// Gives each entry that reaches its group's limit the lead that it would have had as a row.
    fn weigh_columns(&mut self, promises: &Promises, least: f32, most: usize) {
        const AHEAD: usize = 32;
        let Some(query) = &promises.columns else { return };
        let offset = query.base + promises.query.offset;
        for blocks in self.columns.chunks((most / BLOCK_ENTRIES + BLOCK_ROWS).min(self.columns.len().max(1)))
        {
            self.weighed.clear();
            self.kernel.weigh_columns(query, blocks, &mut self.weighed);
            let ask_for = |own: &Weighed| self.parts.records[own.part as usize].prefetch(own.entry);
            self.weighed.iter().take(AHEAD).for_each(ask_for);
            for (place, &Weighed { part, entry, gains }) in self.weighed.iter().enumerate() {
                self.weighed.get(place + AHEAD).into_iter().for_each(ask_for);
                let estimate = (gains as i32 + offset) as f32
                    * factor(self.parts.records[part as usize].factor_bits(entry));
                let lead = estimate - self.bars[part as usize];
                if lead >= least {
                    self.passed.push(Passed { segment: part, entry, lead });
                }
            }
            if self.passed.len() > most {
                break;
            }
        }
        self.columns.clear();
    }
}

#[inline(always)]
fn ask_for(shelf: &Shelf, cell: u16) {
    if let Some(own) = shelf.cell(cell) {
        prefetch(own);
        prefetch(&shelf.tail_lengths[usize::from(cell)]);
    }
}
