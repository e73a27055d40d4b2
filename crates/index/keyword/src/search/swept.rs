//! Adds the first sketches to a piece's strips, each with its sums in registers. This is the loop that a search spends
//! most time in.
//!
//! About one strip in three has a row that is alive, and a branch on that would often be guessed wrong. So each step
//! here stores what it has in any case, and moves on in its list only if that is wanted.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{
    kernels::Kernels,
    masks::Passing,
    plan::Sketched,
    route::{MOST_AHEAD, SLOTS},
    scatter::{Strip, Sums},
    window::{Table, Window},
};
use crate::{
    encoding::prefetch,
    postings::{COARSE_CLASSES, Cells, Line, QUAD_ROWS, STRIP_ROWS},
};

/// About this many quads of all the swept sketches together are on their way from memory.
const QUADS_IN_FLIGHT: usize = 24;
const LEAST_AHEAD: usize = 3;
/// A *part* is as much of a strip as eight registers hold, which is all or half of it. A piece has so many at most.
const PARTS: usize = 4 * SLOTS;

/// How many quads ahead so many swept sketches are asked for.
#[inline(always)]
pub(super) fn lead(swept: usize) -> usize {
    (QUADS_IN_FLIGHT / swept.max(1)).clamp(LEAST_AHEAD, MOST_AHEAD)
}

/// The sketches that are swept, from the current piece's first quad on.
#[derive(Default)]
pub(super) struct Swept<'a> {
    /// With a table for each of a cell's rows.
    coarse: Vec<([Table; 4], &'a [Line])>,
    full: Vec<(Table, &'a [[Line; 2]])>,
}

/// What a piece's rows have to reach.
pub(super) struct Task<'t> {
    /// Its quads, and for each the one to start loading.
    pub quads: &'t [u32],
    pub later: &'t [u32],
    /// A bit for each slot that may have a finalist.
    pub wanted: u16,
    pub needs: &'t [u8; SLOTS],
    pub passing: Option<&'t Passing>,
}

/// The parts of a piece in which some row reaches its need.
pub(super) struct Reaching {
    sums: [Aligned; 2 * SLOTS],
    /// Each one's first offset.
    offsets: [u16; PARTS],
    count: usize,
    registers: [Register; 8 * PARTS],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Aligned(Strip);

/// The rows of one register that are alive.
#[derive(Clone, Copy, Default)]
struct Register {
    lanes: u64,
    first_offset: u32,
    /// Where its sums start.
    first_sum: u32,
}

impl<'a> Swept<'a> {
    #[inline(always)]
    pub fn enter(&mut self, kernels: impl Kernels, swept: &[Sketched<'a>], window: &Window) {
        self.coarse.clear();
        self.full.clear();
        for Sketched { sketch, list, .. } in swept {
            let table = window.table(*list);
            match sketch.cells_from(window.piece().first) {
                Cells::Full(strips) => self.full.push((*table, strips)),
                Cells::Coarse(strips) => {
                    let peak = window.peaks(kernels, sketch).into_iter().fold(0, u8::max);
                    let most = table[usize::from(peak % 16)];
                    let (table, mut tables) = (table.map(|bound| bound.min(most)), COARSE_CLASSES);
                    for own in &mut tables {
                        *own = kernels.look_up(&table, own);
                    }
                    self.coarse.push((tables, strips));
                }
            }
        }
    }

    /// Adds them to the `scattered` sums of the wanted slots, which it clears.
    #[inline(always)]
    pub fn run<K: Kernels>(
        &self,
        kernels: K,
        task: &Task<'_>,
        scattered: &mut Sums,
        reaching: &mut Reaching,
    ) {
        let (coarse, full, mut count) = (&self.coarse[..], &self.full[..], 0);
        let kept = <[[K::Bytes; 8]]>::mut_from_bytes(reaching.sums.as_mut_bytes()).expect("they are aligned");
        let quads = task.quads.iter().zip(task.later).zip(scattered.iter_mut().zip(task.needs));
        for (slot, ((&quad, &later), (scattered, &need))) in quads.enumerate() {
            let [strip, later] = [quad, later].map(|quad| 2 * (quad - task.quads[0]) as usize);
            if task.wanted >> slot & 1 == 0 {
                coarse.iter().for_each(|(_, strips)| (0..2).for_each(|line| prefetch(strips, later + line)));
                full.iter().for_each(|(_, strips)| {
                    (0..4).for_each(|line| prefetch(strips.as_flattened(), 2 * later + line))
                });
                continue;
            }
            for (half, scattered) in scattered.iter_mut().enumerate() {
                let (strips, offset) =
                    ([strip + half, later + half], (2 * slot + half) as u16 * STRIP_ROWS as u16);
                let sums = self.add::<K, 0>(kernels, strips, scattered);
                (kept[count], reaching.offsets[count]) = (sums, offset);
                count += usize::from(kernels.at_least(kernels.most(&sums), need) != 0);
                if size_of::<K::Bytes>() < size_of::<Line>() {
                    let sums = self.add::<K, 32>(kernels, strips, scattered);
                    (kept[count], reaching.offsets[count]) = (sums, offset + 32);
                    count += usize::from(kernels.at_least(kernels.most(&sums), need) != 0);
                }
            }
        }
        reaching.count = count;
    }

    /// The sums of a strip's part that has the lanes from `FIRST` on.
    #[inline(always)]
    fn add<K: Kernels, const FIRST: usize>(
        &self,
        kernels: K,
        [strip, later]: [usize; 2],
        scattered: &mut Strip,
    ) -> [K::Bytes; 8] {
        let width = size_of::<K::Bytes>();
        let part = |line: &Line| K::Bytes::read_from_prefix(&line[FIRST..]).expect("it fits").0;
        let mut sums = scattered.each_ref().map(part);
        scattered.iter_mut().for_each(|line| line[FIRST..][..width].fill(0));
        for (tables, strips) in &self.coarse {
            if FIRST == 0 {
                prefetch(strips, later);
            }
            kernels.add_coarse(&mut sums, part(&strips[strip]), tables);
        }
        for (table, strips) in &self.full {
            // Each part asks for as many bytes as it reads.
            (FIRST / 32..(FIRST + width) / 32)
                .for_each(|line| prefetch(strips.as_flattened(), 2 * later + line));
            kernels.add_full(&mut sums, strips[strip].each_ref().map(part), table);
        }
        sums
    }
}

impl Default for Reaching {
    fn default() -> Self {
        Self {
            sums: [Aligned([[0; _]; _]); _],
            offsets: [0; _],
            count: 0,
            registers: [Register::default(); _],
        }
    }
}

impl Reaching {
    /// Visits the offsets of the rows that pass and reach their needs, with their sums. Returns the parts, of which
    /// most have one such row but for the filter.
    #[inline(always)]
    pub fn rows<K: Kernels>(&mut self, kernels: K, task: &Task<'_>, mut visit: impl FnMut(u32, u8)) -> usize {
        let kept = <[[K::Bytes; 8]]>::ref_from_bytes(self.sums.as_bytes()).expect("they are aligned");
        let mut count = 0;
        for (part, (sums, &offset)) in (0..).zip(kept[..self.count].iter().zip(&self.offsets)) {
            let (offset, need) =
                (u32::from(offset), task.needs[usize::from(offset) / QUAD_ROWS as usize % SLOTS]);
            let strip = (offset / STRIP_ROWS) as usize % (2 * SLOTS);
            let passing = task.passing.map_or(&[usize::MAX; 8], |passing| &passing[strip]);
            for (at, (&sums, &passing)) in (0..).zip(sums.iter().zip(passing)) {
                let lanes = kernels.at_least(sums, need);
                let (lanes, first_sum) =
                    (lanes & passing as u64 >> (offset % 64), (8 * part + at) * size_of::<K::Bytes>() as u32);
                self.registers[count % (8 * PARTS)] =
                    Register { lanes, first_offset: offset + 64 * at, first_sum };
                count += usize::from(lanes != 0);
            }
        }
        let mut next = 0;
        while let Some(Register { lanes, first_offset, first_sum }) = self.registers[..count].get_mut(next) {
            let lane = lanes.trailing_zeros();
            visit(*first_offset + lane, self.sums.as_bytes()[(*first_sum + lane) as usize]);
            *lanes &= *lanes - 1;
            next += usize::from(*lanes == 0);
        }
        self.count
    }
}
