//! Adds up the sparse lists' bounds in one piece, posting by posting, and keeps the postings until the window ends.

use std::array;

use super::{
    cursor::{Cursor, Room},
    grow,
    kernels::{Kernels, SOUGHT_AT_ONCE},
    plan::Plan,
    route::SLOTS,
    window::Window,
};
use crate::{
    encoding::{ones, prefetch},
    postings::{BLOCK, CLASSES, LAST_CLASS, Line, QUAD_ROWS},
};

/// The postings that are added between two tests for the end.
const STEP: usize = 8;
/// The postings of the last list that are compared at a time.
const LANES: usize = 16;
/// The lines that memory delivers in the time of one such step.
const LINES_A_STEP: usize = 4;
/// With fewer postings than this for each quad, clearing their sums is quicker than clearing all.
const FEW_TO_CLEAR: usize = 24;
/// With more rows than this sought in a piece, one pass over its postings is quicker than a search for each.
const MANY_SOUGHT: usize = 10;
/// What one list may write for one piece.
const MOST_WRITTEN: usize = SLOTS * QUAD_ROWS as usize + BLOCK;

/// A byte for each row of a strip, and for each of a piece.
pub(super) type Strip = [Line; 8];
pub(super) type Sums = [[Strip; 2]; SLOTS];

/// There is a sum for any offset of 16 bits, so that none has to be checked.
#[repr(C, align(64))]
struct ByOffset([u8; 1 << u16::BITS]);

impl Default for ByOffset {
    fn default() -> Self {
        Self([0; _])
    }
}

/// Some postings among which a row was found.
#[derive(Clone, Copy, Default)]
struct Found {
    /// A bit for each from the `first` on that is the row's. The last may be past its piece's.
    lanes: u64,
    first: u32,
    piece: u16,
    /// That of the row, among those sought.
    place: u16,
}

#[derive(Default)]
pub(super) struct Scatter {
    /// One for each sparse list, and any that other segments needed.
    cursors: Vec<Cursor>,
    /// They have taken or passed the postings before this.
    next_row: u32,
    /// The window's postings, by piece and then by list. Tfs are capped as in the lists.
    offsets: Vec<u16>,
    tfs: Vec<u8>,
    /// A 0, and then where the postings of each piece and list end.
    ends: Vec<u32>,
    /// Where the current piece's start, and their bounds.
    start: usize,
    bounds: Vec<u8>,
    /// Between pieces they are 0.
    sums: Box<ByOffset>,
    found: Vec<Found>,
}

impl Scatter {
    #[inline(always)]
    pub fn begin_segment(&mut self, kernels: impl Kernels, plan: &Plan<'_>, first_row: u32) {
        grow(&mut self.cursors, plan.sparse.len(), Cursor::default());
        for (cursor, list) in self.cursors.iter_mut().zip(&plan.sparse) {
            cursor.begin(kernels, list, first_row);
        }
        self.next_row = 0;
    }

    pub fn begin_window(&mut self) {
        self.ends.clear();
        self.ends.push(0);
    }

    pub fn bytes(&self) -> usize {
        let postings = size_of_val(&*self.offsets) + self.tfs.len() + self.bounds.len();
        size_of_val(&*self.cursors)
            + postings
            + size_of_val(&*self.found)
            + self.ends.capacity() * size_of::<u32>()
    }

    /// Those of the whole window.
    #[inline(always)]
    pub fn postings(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    /// Takes the postings of the window's current piece, and starts loading the lists from a later row on.
    #[inline(always)]
    pub fn take(&mut self, kernels: impl Kernels, plan: &Plan<'_>, window: &Window, later_row: u32) {
        // A tf of 15 stands for all larger ones.
        let classes = array::from_fn(|tf| if tf < 15 { CLASSES[tf] } else { LAST_CLASS });
        let (piece, start, mut count) = (window.piece(), self.postings(), 0);
        let follows_gap = std::mem::replace(&mut self.next_row, piece.rows().end) != piece.rows().start;
        let slots = if piece.has_gaps() { Some(piece.slots(kernels)) } else { None };
        for (cursor, list) in self.cursors.iter_mut().zip(&plan.sparse) {
            if follows_gap {
                cursor.seek(kernels, list, piece.rows().start);
            }
            grow(&mut self.offsets, start + count + MOST_WRITTEN, 0);
            grow(&mut self.tfs, start + count + MOST_WRITTEN, 0);
            grow(&mut self.bounds, count + MOST_WRITTEN, 0);
            let room = Room {
                offsets: &mut self.offsets[start + count..],
                tfs: &mut self.tfs[start + count..],
                bounds: &mut self.bounds[count..],
                table: kernels.look_up(window.table(list.list), &classes),
            };
            count += cursor.take(kernels, list, piece.rows(), slots.as_ref(), room);
            self.ends.push((start + count) as u32);
            cursor.expect(list, later_row);
        }
        self.start = start;
    }

    /// Those of the current piece.
    #[inline(always)]
    pub fn taken(&self) -> usize {
        self.postings() - self.start
    }

    /// No row of the current piece gets more than this from so many lists.
    #[inline(always)]
    pub fn most(&self, lists: usize) -> u8 {
        self.ends[self.ends.len() - 1 - lists..].array_windows().fold(0, |sum, &[start, end]| {
            let own =
                &self.bounds[start as usize - self.start..][..(end - start).next_multiple_of(32) as usize];
            let most = own
                .as_chunks::<32>()
                .0
                .iter()
                .fold([0; 32], |most, own| array::from_fn(|lane| own[lane].max(most[lane])));
            sum.saturating_add(most.into_iter().fold(0, u8::max))
        })
    }

    /// Adds the current piece's bounds to the sums. Memory has little to do meanwhile, so it starts loading as many of
    /// some `coming` lines as that leaves time for.
    #[inline(always)]
    pub fn add<'l>(&mut self, coming: impl Iterator<Item = &'l [Line]>) {
        let count = self.taken();
        if count == 0 {
            return;
        }
        self.bounds[count..][..STEP].fill(0);
        let mut offsets = &self.offsets[self.start..].as_chunks().0[..count.div_ceil(STEP)];
        let mut bounds = self.bounds.as_chunks().0;
        for lines in coming {
            let steps = offsets.len().min(lines.len() / LINES_A_STEP);
            add_each::<true>(&mut self.sums, &offsets[..steps], bounds, lines);
            (offsets, bounds) = (&offsets[steps..], &bounds[steps..]);
        }
        add_each::<false>(&mut self.sums, offsets, bounds, &[]);
    }

    /// How many of the current piece's postings come before the last list's.
    #[inline(always)]
    pub fn before_last(&self) -> usize {
        if self.taken() == 0 { 0 } else { self.ends[self.ends.len() - 2] as usize - self.start }
    }

    /// In place of [`Self::add`]: visits each row whose sum reaches what its slot needs, which must not be 0.
    ///
    /// The last list is the commonest word's. Its bounds are only compared, so they need no adding and no clearing.
    #[inline(always)]
    pub fn reaching_alone(
        &mut self,
        kernels: impl Kernels,
        needs: &[u8; SLOTS],
        mut visit: impl FnMut(u32, u8),
    ) {
        let (before, count) = (self.before_last(), self.taken());
        let (offsets, sums) = (&self.offsets[self.start..], &mut self.sums.0);
        for (&offset, &bound) in offsets[..before].iter().zip(&self.bounds) {
            sums[usize::from(offset)] = sums[usize::from(offset)].saturating_add(bound);
        }
        let last =
            offsets[before..].as_chunks::<LANES>().0.iter().zip(self.bounds[before..].as_chunks::<LANES>().0);
        for ((offsets, bounds), first) in last.zip((before..count).step_by(LANES)) {
            let others =
                if before == 0 { [0; LANES] } else { offsets.map(|offset| sums[usize::from(offset)]) };
            let own: [u8; LANES] = array::from_fn(|lane| others[lane].saturating_add(bounds[lane]));
            let needs = kernels
                .look_up(needs, &offsets.map(|offset| (offset / QUAD_ROWS as u16) as u8 % SLOTS as u8));
            let reaching = kernels.zeros(&array::from_fn(|lane| needs[lane].saturating_sub(own[lane])));
            for lane in ones((reaching & u16::MAX >> LANES.saturating_sub(count - first)).into()) {
                let offset = offsets[lane as usize % LANES];
                let others = std::mem::take(&mut sums[usize::from(offset)]);
                visit(offset.into(), others.saturating_add(bounds[lane as usize % LANES]));
            }
        }
        for &offset in &offsets[..before] {
            let sum = std::mem::take(&mut sums[usize::from(offset)]);
            if sum >= needs[usize::from(offset) / QUAD_ROWS as usize % SLOTS] {
                visit(offset.into(), sum);
            }
        }
    }

    /// Visits each posting's offset if its sum reaches what its slot needs.
    #[inline(always)]
    pub fn reaching(&self, needs: &[u8; SLOTS], mut visit: impl FnMut(u32)) {
        for &offset in &self.offsets[self.start..self.postings()] {
            if self.sum(offset) >= needs[usize::from(offset) / QUAD_ROWS as usize % SLOTS] {
                visit(offset.into());
            }
        }
    }

    #[inline(always)]
    pub fn sums(&mut self) -> &mut Sums {
        let strips = self.sums.0.as_chunks_mut().0.as_chunks_mut().0;
        strips.as_chunks_mut().0.first_chunk_mut().expect("they have a piece")
    }

    #[inline(always)]
    pub fn sum(&self, offset: u16) -> u8 {
        self.sums.0[usize::from(offset)]
    }

    /// Undoes [`Self::add`], at least in these slots.
    #[inline(always)]
    pub fn clear(&mut self, slots: u16) {
        if self.taken() < FEW_TO_CLEAR * slots.count_ones() as usize {
            self.offsets[self.start..self.postings()]
                .iter()
                .for_each(|&offset| self.sums.0[usize::from(offset)] = 0);
        } else {
            ones(slots.into()).for_each(|slot| self.sums()[slot as usize % SLOTS] = [[[0; _]; _]; _]);
        }
    }

    /// Visits each posting that one of so many `lists` has of one of the window's `rows`: the places of those two, and
    /// its capped tf. The rows are under 256, and best come piece by piece.
    #[inline(always)]
    pub fn find(
        &mut self,
        kernels: impl Kernels,
        window: &Window,
        lists: usize,
        rows: &[u32],
        mut visit: impl FnMut(usize, usize, u8),
    ) {
        let (mut count, mut place) = (0, 0);
        while let Some(&row) = rows.get(place).filter(|_| lists > 0) {
            let (number, piece) = window.piece_of(kernels, row);
            let ends = &self.ends[number * lists..][..=lists];
            if rows.get(place + MANY_SOUGHT).is_some_and(|row| piece.rows().contains(row)) {
                let own = rows[place..].iter().take_while(|row| piece.rows().contains(row));
                let own = own.map(|&row| usize::from(piece.offset_of(row)));
                // The sums are free to say which row each is.
                own.clone().zip(1..).for_each(|(offset, mark)| self.sums.0[offset] = mark);
                for (list, &[start, end]) in ends.array_windows().enumerate() {
                    let postings = start as usize..end as usize;
                    for (&offset, &tf) in self.offsets[postings.clone()].iter().zip(&self.tfs[postings]) {
                        if let Some(later) = self.sums.0[usize::from(offset)].checked_sub(1) {
                            visit(list, place + usize::from(later), tf);
                        }
                    }
                }
                place += own.map(|offset| self.sums.0[offset] = 0).count();
                continue;
            }
            let (sought, steps) =
                (piece.offset_of(row), (ends[lists] - ends[0]).div_ceil(SOUGHT_AT_ONCE as u32));
            grow(&mut self.found, count + steps as usize + 1, Found::default());
            let found = &mut self.found[..];
            for (step, offsets) in (0..steps).zip(self.offsets[ends[0] as usize..].as_chunks().0) {
                let (lanes, first) = (kernels.equal(offsets, sought), ends[0] + step * SOUGHT_AT_ONCE as u32);
                found[count] = Found { lanes, first, piece: number as u16, place: place as u16 };
                count += usize::from(lanes != 0);
            }
            place += 1;
        }
        // Apart from the search, which then takes no branch that could not be foreseen, these overlap.
        for &Found { lanes, first, piece, place } in &self.found[..count] {
            let ends = &self.ends[usize::from(piece) * lists + 1..][..lists];
            for at in ones(lanes).map(|lane| first + lane) {
                let list = ends.partition_point(|&end| end <= at);
                if list < lists {
                    visit(list, place.into(), self.tfs[at as usize]);
                }
            }
        }
    }
}

#[inline(never)]
fn add_each<const FETCHES: bool>(
    ByOffset(sums): &mut ByOffset,
    offsets: &[[u16; STEP]],
    bounds: &[[u8; STEP]],
    lines: &[Line],
) {
    for (step, (offsets, bounds)) in offsets.iter().zip(bounds).enumerate() {
        if FETCHES {
            (0..LINES_A_STEP).for_each(|line| prefetch(lines, LINES_A_STEP * step + line));
        }
        // With these loads ahead of the stores, none has to be checked against those.
        let (offsets, mut bounds) = (offsets.map(usize::from), u64::from_le_bytes(*bounds));
        for offset in offsets {
            let sum = &mut sums[offset];
            let is_over;
            (*sum, is_over) = sum.overflowing_add(bounds as u8);
            bounds >>= 8;
            // A saturating sum takes twice the instructions, and nearly none is too large.
            if is_over {
                std::hint::cold_path();
                // SAFETY: it is a reference. A plain write would be joined with the addition.
                unsafe { std::ptr::write_volatile(sum, u8::MAX) };
            }
        }
    }
}
