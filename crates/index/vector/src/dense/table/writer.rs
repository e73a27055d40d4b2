//! Building the table from segments, and keeping it up with the rows that are born and die.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidemark_segment::{prefetch, prefetch_all};

use super::{
    ANY_TAG, Cell, CellTable, Entry, PAGE_CELLS, Page, Pool, Retired, RowId, Shelf, Sorted, Tags, Tail,
};
use crate::{
    Codebook, Crew, DenseSegment, Generation,
    dense::{Place, sketch::screened_bytes},
};

/// A tail has room for one entry in this many of its cell. Less room has cells rewritten more often, and more has searches
/// read more entries that are not sorted.
const TAIL_ONE_IN: usize = 16;
const LEAST_TAIL: usize = 32;
/// A cell is also rewritten once one of its entries in this many has died, as all do when their rows move or settle.
const DEAD_ONE_IN: usize = 8;
/// A thread builds this many pages at a time.
const PIECE_PAGES: usize = 4;
/// A step asks for the tails of this many cells at a time.
const BURST_CELLS: usize = 40;

/// The deaths in one cell.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Deaths {
    count: u32,
    /// A bit for each of their documents, which others share.
    marks: [u32; 15],
}

impl Deaths {
    #[inline]
    fn bit(document: u32) -> (usize, u32) {
        let hash = document.wrapping_mul(0x9e37_79b9);
        (((hash >> 16) as usize * 15) >> 16, 1 << ((hash >> 11) % 32))
    }

    #[inline]
    fn mark(&mut self, document: u32) {
        let (word, bit) = Self::bit(document);
        self.marks[word] |= bit;
    }

    #[inline]
    fn may_have(&self, document: u32) -> bool {
        let (word, bit) = Self::bit(document);
        self.marks[word] & bit != 0
    }
}

pub struct TableWriter {
    table: CellTable,
    pool: Pool,
    step: u64,
    /// What the next step adds: each entry's place, and its sketch's start in `sketches`.
    staged: Vec<(Place, usize, RowId, Tags)>,
    sketches: Vec<u8>,
    /// For each generation and cell, the deaths since it was rewritten.
    deaths: BTreeMap<Generation, Vec<Deaths>>,
    /// Cells that the next step rewrites for their deaths.
    dying: Vec<Place>,
    /// Each batch of retired entries, oldest first.
    retired: VecDeque<(u64, Place)>,
}

/// Entries that any filter passes stay in the tail, so that it is the only part to be read whatever the tags.
fn new_cell(pool: &Pool, entries: &mut Vec<Entry<'_>>, width: usize, eighths_of_room: usize) -> (Cell, u32) {
    let unsorted = Vec::from_iter(entries.extract_if(.., |entry| entry.tags.contains(&ANY_TAG)));
    let room = ((entries.len() + unsorted.len()) / TAIL_ONE_IN).max(LEAST_TAIL) * eighths_of_room / 8;
    let cell = Cell {
        sorted: Sorted::new(pool, entries, width),
        tail: Tail::new(pool, &unsorted, room, width),
        ..Cell::default()
    };
    (cell, unsorted.len() as u32)
}

impl TableWriter {
    /// Makes step 0, from the strays and the rows under these codebooks. `describe` takes a segment's place and a row, and
    /// gives nothing for one that is to be left out.
    pub fn build(
        segments: &[&DenseSegment],
        (codebooks, dims): (&[&Codebook], usize),
        crew: Crew,
        describe: impl Fn(usize, u32) -> Option<(RowId, Tags)> + Sync,
    ) -> Self {
        let width = screened_bytes(dims);
        let pool = Pool::default();
        let build_cell = |generation: Generation, cell: usize| {
            let mut entries = Vec::new();
            let is_wanted =
                generation != Place::STRAY.generation() || cell == usize::from(Place::STRAY.cell());
            for (place, segment) in segments.iter().enumerate().filter(|_| is_wanted) {
                for run in segment.directory.find(generation, &[cell as u16]) {
                    // With no branch between them, the cache misses of a run overlap.
                    let rows =
                        Vec::from_iter(run.clone().map(|entry| describe(place, segment.row_of(entry))));
                    entries.extend(run.zip(rows).filter_map(|(entry, row)| {
                        let ((id, tags), sketch) = row.zip(segment.screened(entry))?;
                        Some(Entry { sketch, id, tags })
                    }));
                }
            }
            // Tails of one length would all fill at about the same time.
            new_cell(&pool, &mut entries, width, 1 + cell % 8)
        };
        let cells = codebooks.iter().map(|codebook| (codebook.generation().trained(), codebook.cells()));
        let shelves = cells.chain([(Place::STRAY.generation(), PAGE_CELLS)]).map(|(generation, cells)| {
            let mut shelf = Shelf { generation, ..Shelf::default() };
            shelf.make_room(cells);
            let lengths = shelf.tail_lengths.chunks_mut(PIECE_PAGES * PAGE_CELLS);
            let pieces = shelf.pages.chunks_mut(PIECE_PAGES).zip(lengths).enumerate();
            let build = |(piece, (pages, lengths)): (usize, (&mut [Page], &mut [u32]))| {
                let cells = pages.iter_mut().flat_map(Arc::make_mut).zip(lengths);
                tidemark_segment::checked(|| {
                    for (number, (cell, length)) in (piece * PIECE_PAGES * PAGE_CELLS..).zip(cells) {
                        (*cell, *length) = build_cell(generation, number);
                    }
                });
            };
            crew.share(pieces, build, &|| false);
            shelf
        });
        Self {
            table: CellTable { width, shelves: shelves.collect() },
            pool,
            step: 0,
            staged: Vec::new(),
            sketches: Vec::new(),
            deaths: BTreeMap::new(),
            dying: Vec::new(),
            retired: VecDeque::new(),
        }
    }

    pub fn table(&self) -> &CellTable {
        &self.table
    }

    /// Has the next step add a row's entries. A row may be added again, with other tags.
    pub fn add(&mut self, segment: &DenseSegment, row: u32, id: RowId, tags: Tags) {
        assert!(id.born < RowId::BIRTHS);
        for (place, entry) in segment.filed_entries(row) {
            if let Some(sketch) = segment.screened(entry) {
                self.staged.push((place, self.sketches.len(), id, tags));
                self.sketches.extend_from_slice(sketch);
            }
        }
    }

    pub fn note_death(&mut self, segment: &DenseSegment, row: u32, document: u32) {
        for (place, _) in segment.filed_entries(row) {
            let deaths = self.deaths_in(place);
            deaths.count += 1;
            deaths.mark(document);
            let deaths = deaths.count as usize;
            // Reading the cell's size would miss the cache, so that is done only now and then.
            let size =
                || self.table.shelf(place.generation())?.cell(place.cell()).map(|it| it.sorted.count());
            if deaths.is_multiple_of(LEAST_TAIL) && size().is_some_and(|size| deaths * DEAD_ONE_IN > size) {
                self.dying.push(place);
            }
        }
    }

    fn deaths_in(&mut self, place: Place) -> &mut Deaths {
        let deaths = self.deaths.entry(place.generation()).or_default();
        deaths.resize(deaths.len().max(usize::from(place.cell()) + 1), Deaths::default());
        &mut deaths[usize::from(place.cell())]
    }

    /// Takes the next step, and returns its number. A cell that it rewrites keeps the entries that are `current`, and retires the rest.
    /// An entry may cease to be so only by a noted death, or when its row is added again.
    pub fn step(&mut self, is_current: impl Fn(RowId, Tags) -> bool) -> u64 {
        self.step += 1;
        let mut staged = std::mem::take(&mut self.staged);
        let sketches = std::mem::take(&mut self.sketches);
        let width = self.table.width;
        let mut dying = std::mem::take(&mut self.dying);
        dying.sort_unstable();
        dying.dedup();
        dying.into_iter().for_each(|place| self.rewrite(place, std::iter::empty(), &is_current));

        staged.sort_unstable_by_key(|&(place, ..)| (place.generation().0, place.cell()));
        let cells = Vec::from_iter(staged.chunk_by(|a, b| a.0 == b.0));
        for (number, own) in cells.iter().enumerate() {
            if number.is_multiple_of(BURST_CELLS) {
                self.prefetch_tails(cells[number..].iter().take(BURST_CELLS).map(|own| own[0].0));
            }
            let place = own[0].0;
            let entries = own.iter().map(|&(_, start, id, tags)| Entry {
                sketch: &sketches[start..][..width],
                id,
                tags,
            });
            let shelf = self.shelf_for(place);
            let length = shelf.tail_lengths[usize::from(place.cell())] as usize;
            let tail = &shelf.cell(place.cell()).expect("room was made").tail;
            if length + own.len() > tail.room() {
                self.rewrite(place, entries, &is_current);
                continue;
            }
            // SAFETY: only this writer has put in the tail, and each clone of its table has a length of no more than this.
            (length..).zip(entries).for_each(|(at, entry)| unsafe { tail.put(at, &entry) });
            shelf.tail_lengths[usize::from(place.cell())] += own.len() as u32;
        }
        self.step
    }

    /// Asks for the ends of these cells' tails.
    fn prefetch_tails(&self, places: impl Iterator<Item = Place> + Clone) {
        let ends = places.filter_map(|place| {
            let shelf = self.table.shelf(place.generation())?;
            Some((&shelf.cell(place.cell())?.tail, shelf.tail_lengths[usize::from(place.cell())]))
        });
        prefetch_all(ends.clone().map(|(tail, _)| std::ptr::from_ref(tail)));
        prefetch_all(ends.flat_map(|(tail, length)| tail.addresses(length as usize)));
    }

    fn shelf_for(&mut self, place: Place) -> &mut Shelf {
        let shelves = &mut self.table.shelves;
        let found =
            shelves.iter().position(|shelf| shelf.generation == place.generation()).unwrap_or_else(|| {
                shelves.push(Shelf { generation: place.generation(), ..Shelf::default() });
                shelves.len() - 1
            });
        shelves[found].make_room(usize::from(place.cell()) + 1);
        &mut shelves[found]
    }

    fn rewrite<'e>(
        &mut self,
        place: Place,
        added: impl Iterator<Item = Entry<'e>>,
        is_current: impl Fn(RowId, Tags) -> bool,
    ) {
        let step = self.step;
        let width = self.table.width;
        let pool = self.pool.clone();
        let mut changed = std::mem::take(self.deaths_in(place));
        let shelf = self.shelf_for(place);
        let old = shelf.cell(place.cell()).expect("room was made").clone();
        let length = &mut shelf.tail_lengths[usize::from(place.cell())];
        let mut entries = Vec::with_capacity(old.sorted.count() + old.tail.room() + LEAST_TAIL);
        old.sorted.add_entries(&mut entries);
        entries.extend(old.tail.entries(*length as usize));
        added.for_each(|entry| entries.push(entry));
        entries[old.sorted.count()..].iter().for_each(|entry| changed.mark(entry.id.document));
        // Asking about an entry misses the cache. With no branch between them, those misses overlap.
        let (mut doubted, mut count) = (vec![0; entries.len()], 0);
        for (at, entry) in entries.iter().enumerate() {
            doubted[count] = at;
            count += usize::from(changed.may_have(entry.id.document));
        }
        let current =
            Vec::from_iter(doubted[..count].iter().map(|&at| is_current(entries[at].id, entries[at].tags)));
        let outdated = doubted[..count].iter().zip(current).rev().filter(|(_, is_current)| !is_current);
        let left_out = Vec::from_iter(outdated.map(|(&at, _)| entries.swap_remove(at)));

        let mut cell;
        (cell, *length) = new_cell(&pool, &mut entries, width, 8);
        (cell.retired, cell.retired_at) = (old.retired.clone(), old.retired_at);
        if !left_out.is_empty() {
            let batch = Retired {
                step,
                entries: Tail::new(&pool, &left_out, 0, width),
                count: left_out.len() as u32,
            };
            Arc::make_mut(cell.retired.get_or_insert_default()).push(batch);
            cell.retired_at = step;
        }
        *shelf.cell_mut(place.cell()) = cell;
        self.retired.extend((!left_out.is_empty()).then_some((step, place)));
    }

    /// Frees what only searches from before this step would read, and the cells of all other generations than these.
    pub fn forget(&mut self, before_step: u64, generations: &[Generation]) {
        let is_kept = |own: Generation| {
            own == Place::STRAY.generation() || generations.iter().any(|kept| kept.trained() == own)
        };
        self.table.shelves.retain(|shelf| is_kept(shelf.generation));
        self.deaths.retain(|&generation, _| is_kept(generation));
        while let Some((_, place)) = self.retired.pop_front_if(|&mut (step, _)| step <= before_step) {
            if is_kept(place.generation()) {
                let cell = self.shelf_for(place).cell_mut(place.cell());
                let later =
                    cell.retired.iter().flat_map(|all| all.iter()).filter(|batch| batch.step > before_step);
                cell.retired =
                    Some(Vec::from_iter(later.cloned())).filter(|later| !later.is_empty()).map(Arc::new);
            }
        }
    }
}

impl Shelf {
    fn make_room(&mut self, cells: usize) {
        if cells > self.tail_lengths.len() {
            self.pages.resize_with(cells.div_ceil(PAGE_CELLS), Arc::default);
            self.tail_lengths.resize(self.pages.len() * PAGE_CELLS, 0);
        }
    }

    fn cell_mut(&mut self, cell: u16) -> &mut Cell {
        let page = &mut self.pages[usize::from(cell) / PAGE_CELLS];
        // A copy counts itself among the holders of each part. Those steps are atomic, so their cache misses can't overlap.
        for cell in page.iter().filter(|_| Arc::strong_count(page) > 1) {
            cell.sorted.prefetch_holders();
            cell.tail.prefetch_holders();
            cell.retired.iter().for_each(|retired| prefetch(Arc::as_ptr(retired)));
        }
        &mut Arc::make_mut(page)[usize::from(cell) % PAGE_CELLS]
    }
}
