//! Adds the first sketches to a piece's strips, each with its sums in registers. This is the loop that a search spends
//! most time in.
//!
//! About one strip in three has a row that is alive, and a branch on that would often be guessed wrong. So each step
//! here stores what it has in any case, and moves on in its list only if that is wanted. Where such rows are rare, it
//! does branch, since the stores take as long as two sketches.

use std::{array, ops::Range};

use tidemark_segment::prefetch;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::{
    kernels::Kernels,
    masks::Passing,
    plan::Sketched,
    route::{MOST_AHEAD, SLOTS},
    scatter::{Strip, Sums},
    window::{Table, Window},
};
use crate::{
    encoding::ones,
    postings::{COARSE_CLASSES, Cells, Line, QUAD_ROWS, STRIP_ROWS},
};

/// About this many quads of all the swept sketches together are on their way from memory.
const QUADS_IN_FLIGHT: usize = 24;
const LEAST_AHEAD: usize = 3;
/// If the last piece had under one part that reached its need for so many quads, a branch on that is guessed well enough.
const CALM_QUADS: usize = 2;
/// A *part* is as much of a strip as eight registers hold, which is all or half of it. A piece has so many at most.
const PARTS: usize = 4 * SLOTS;

/// How many quads ahead so many swept sketches are asked for.
#[inline(always)]
pub(super) fn lead(swept: usize) -> usize {
    (QUADS_IN_FLIGHT / swept.max(1)).clamp(LEAST_AHEAD, MOST_AHEAD)
}

/// The sketches that are swept, by quad from the current piece's first on.
#[derive(Default)]
pub(super) struct Swept<'a> {
    /// With a table for each of a cell's rows.
    coarse: Vec<([Table; 4], &'a [[Line; 2]])>,
    full: Vec<(Table, &'a [[[Line; 2]; 2]])>,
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
    /// For each of their registers, a bit for each row that does.
    lanes: [[u64; 8]; PARTS],
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Aligned(Strip);

impl<'a> Swept<'a> {
    #[inline(always)]
    pub fn enter(&mut self, kernels: impl Kernels, swept: &[Sketched<'a>], window: &Window) {
        self.coarse.clear();
        self.full.clear();
        for Sketched { sketch, list, .. } in swept {
            let table = window.table(*list);
            match sketch.cells_from(window.piece().first) {
                Cells::Full(strips) => self.full.push((*table, strips.as_chunks().0)),
                Cells::Coarse(strips) => {
                    let peak = window.peaks(kernels, sketch).into_iter().fold(0, u8::max);
                    let most = table[usize::from(peak % 16)];
                    let (table, mut tables) = (table.map(|bound| bound.min(most)), COARSE_CLASSES);
                    for own in &mut tables {
                        *own = kernels.look_up(&table, own);
                    }
                    self.coarse.push((tables, strips.as_chunks().0));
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
        let is_calm = CALM_QUADS * reaching.count < task.quads.len();
        for (slot, ((&quad, &later), (scattered, &need))) in quads.enumerate() {
            let [quad, later] = [quad, later].map(|quad| (quad - task.quads[0]) as usize);
            if task.wanted >> slot & 1 == 0 {
                coarse.iter().for_each(|(_, quads)| prefetch_lines(quads, later, 0..2));
                full.iter().for_each(|(_, quads)| prefetch_lines(quads, later, 0..4));
                continue;
            }
            let offset = slot as u16 * QUAD_ROWS as u16;
            macro_rules! keep {
                ($sums:expr, $offset:expr) => {
                    let (sums, at) = ($sums, count % kept.len());
                    (kept[at], reaching.offsets[at]) = (sums, $offset);
                    count += usize::from(reaches(kernels, &sums, need));
                };
            }
            if size_of::<K::Bytes>() == size_of::<Line>() {
                let [early, late] = self.add::<K, 0, 2>(kernels, [quad, later], 0, scattered);
                if is_calm
                    && kernels.at_least(kernels.most(&early), need)
                        | kernels.at_least(kernels.most(&late), need)
                        == 0
                {
                    continue;
                }
                keep!(early, offset);
                keep!(late, offset + STRIP_ROWS as u16);
                continue;
            }
            for strip in 0..2 {
                let offset = offset + strip as u16 * STRIP_ROWS as u16;
                keep!(self.add::<K, 0, 1>(kernels, [quad, later], strip, scattered)[0], offset);
                keep!(self.add::<K, 32, 1>(kernels, [quad, later], strip, scattered)[0], offset + 32);
            }
        }
        reaching.count = count;
    }

    /// The sums of as many of a quad's strips as the registers hold, in the lanes from `LANE` on.
    #[inline(always)]
    fn add<K: Kernels, const LANE: usize, const STRIPS: usize>(
        &self,
        kernels: K,
        [quad, later]: [usize; 2],
        first: usize,
        scattered: &mut [Strip; 2],
    ) -> [[K::Bytes; 8]; STRIPS] {
        let (width, strips) = (size_of::<K::Bytes>(), first..first + STRIPS);
        let part = |line: &Line| K::Bytes::read_from_prefix(&line[LANE..]).expect("it fits").0;
        let mut sums = [[K::Bytes::new_zeroed(); 8]; STRIPS];
        for strip in 0..STRIPS {
            for (sum, line) in sums[strip].iter_mut().zip(&mut scattered[first + strip]) {
                *sum = part(line);
                line[LANE..][..width].fill(0);
            }
        }
        for (tables, quads) in &self.coarse {
            if LANE == 0 {
                prefetch_lines(quads, later, strips.clone());
            }
            for strip in 0..STRIPS {
                kernels.add_coarse(&mut sums[strip], part(&quads[quad][first + strip]), tables);
            }
        }
        for (table, quads) in &self.full {
            // Each part asks for as many bytes as it reads.
            let line = 2 * first + LANE / 32;
            prefetch_lines(quads, later, line..line + STRIPS * width / 32);
            for strip in 0..STRIPS {
                let [early, late] = &quads[quad][first + strip];
                kernels.add_full(&mut sums[strip], [part(early), part(late)], table);
            }
        }
        sums
    }
}

#[inline(always)]
fn reaches<K: Kernels>(kernels: K, sums: &[K::Bytes; 8], need: u8) -> bool {
    kernels.at_least(kernels.most(sums), need) != 0
}

/// Starts loading some lines of a quad, which need not exist.
#[inline(always)]
fn prefetch_lines<Quad>(quads: &[Quad], quad: usize, lines: Range<usize>) {
    for line in lines {
        prefetch(quads.as_ptr().wrapping_add(quad).cast::<Line>().wrapping_add(line));
    }
}

impl Default for Reaching {
    fn default() -> Self {
        Self { sums: [Aligned([[0; _]; _]); _], offsets: [0; _], count: 0, lanes: [[0; _]; _] }
    }
}

impl Reaching {
    /// Visits the offsets of the rows that pass and reach their needs, with their sums. Returns the parts, of which
    /// most have one such row but for the filter.
    #[inline(always)]
    pub fn rows<K: Kernels>(&mut self, kernels: K, task: &Task<'_>, mut visit: impl FnMut(u32, u8)) -> usize {
        let kept = <[[K::Bytes; 8]]>::ref_from_bytes(self.sums.as_bytes()).expect("they are aligned");
        for ((sums, &offset), lanes) in kept[..self.count].iter().zip(&self.offsets).zip(&mut self.lanes) {
            let need = task.needs[usize::from(offset) / QUAD_ROWS as usize % SLOTS];
            for (lanes, &sums) in lanes.iter_mut().zip(sums) {
                *lanes = kernels.at_least(sums, need);
            }
        }
        // A bit for each register that has a row.
        let mut filled = [0; PARTS];
        for ((lanes, &offset), filled) in
            self.lanes[..self.count].iter_mut().zip(&self.offsets).zip(&mut filled)
        {
            if let Some(passing) = task.passing {
                let passing = passing[usize::from(offset) / STRIP_ROWS as usize % (2 * SLOTS)];
                *lanes = array::from_fn(|at| lanes[at] & passing[at] as u64 >> (offset % 64));
            }
            *filled = kernels.filled(lanes);
        }
        for (eight, &filled) in filled.as_chunks().0[..self.count.div_ceil(8)].iter().enumerate() {
            for register in ones(u64::from_le_bytes(filled)).map(|bit| 64 * eight + bit as usize) {
                let first = u32::from(self.offsets[register / 8]) + register as u32 % 8 * 64;
                let sums = kept.as_flattened()[register].as_bytes();
                for lane in ones(self.lanes.as_flattened()[register]) {
                    visit(first + lane, sums[lane as usize % sums.len()]);
                }
            }
        }
        self.count
    }
}
