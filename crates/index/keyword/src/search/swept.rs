//! Adds the first sketches to a piece's strips, each with its sums in registers. This is the loop that a search spends
//! most time in.

use zerocopy::{FromBytes, IntoBytes};

use super::{
    kernels::Kernels,
    masks::Passing,
    plan::Sketched,
    route::{MOST_AHEAD, Piece},
    scatter::Strip,
    window::{Table, Window},
};
use crate::{
    encoding::{ones, prefetch},
    postings::{COARSE_CLASSES, Cells, Line, STRETCH, STRIP_ROWS},
};

/// About this many quads of all the swept sketches together are on their way from memory.
const QUADS_IN_FLIGHT: usize = 48;
const LEAST_AHEAD: usize = 3;

/// How many quads ahead so many swept sketches are asked for.
#[inline(always)]
pub(super) fn lead(swept: usize) -> usize {
    (QUADS_IN_FLIGHT / swept.max(1)).clamp(LEAST_AHEAD, MOST_AHEAD)
}

/// The sketches that are swept, as they are read in one piece.
#[derive(Default)]
pub(super) struct Swept<'a> {
    /// With a table for each of a cell's rows.
    coarse: Vec<([Table; 4], &'a [Line])>,
    full: Vec<(Table, &'a [[Line; 2]])>,
}

/// What a piece's rows start from and have to reach.
pub(super) struct Task<'t> {
    pub piece: Piece,
    /// Those of its quads that may have a finalist.
    pub wanted: u16,
    /// For each of its quads, the one to start loading.
    pub later: &'t [u32],
    pub needs: &'t [u8; STRETCH],
    pub passing: Option<&'t Passing>,
}

impl<'a> Swept<'a> {
    #[inline(always)]
    pub fn enter(&mut self, kernels: impl Kernels, swept: &[Sketched<'a>], window: &Window, piece: Piece) {
        self.coarse.clear();
        self.full.clear();
        for Sketched { sketch, list, .. } in swept {
            let table = window.table(*list);
            match sketch.cells_from(piece.first) {
                Cells::Full(strips) => self.full.push((*table, strips)),
                Cells::Coarse(strips) => {
                    let peak = sketch.peaks(piece.first).iter().fold(0, |most, &peak| peak.max(most));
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

    /// Visits the rows that pass and reach their needs, counted from the piece's first, with their sums. It clears the
    /// `scattered` sums of the wanted quads. Returns about how many rows it would visit with no filter.
    #[inline(always)]
    pub fn run<K: Kernels>(
        &self,
        kernels: K,
        task: &Task<'_>,
        scattered: &mut [[Strip; 2]; STRETCH],
        mut visit: impl FnMut(u32, u8),
    ) -> usize {
        let (coarse, full) = (&self.coarse[..], &self.full[..]);
        let mut reaching = 0;
        for (quad, &later) in
            ones(task.piece.quads.into()).map(|quad| quad as usize % STRETCH).zip(task.later)
        {
            let later = 2 * (later as usize).wrapping_sub(task.piece.first);
            if task.wanted >> quad & 1 == 0 {
                coarse.iter().for_each(|(_, strips)| (0..2).for_each(|line| prefetch(strips, later + line)));
                full.iter().for_each(|(_, strips)| {
                    (0..4).for_each(|line| prefetch(strips.as_flattened(), 2 * later + line))
                });
                continue;
            }
            for (half, sums) in scattered[quad].iter_mut().enumerate() {
                let part = Part { coarse, full, task, strip: 2 * quad + half, later: later + half, kernels };
                reaching += part.sweep::<0>(sums, &mut visit);
                if size_of::<K::Bytes>() < size_of::<Line>() {
                    reaching += part.sweep::<32>(sums, &mut visit);
                }
            }
        }
        reaching
    }
}

/// As much of a strip as eight registers hold.
struct Part<'p, K> {
    coarse: &'p [([Table; 4], &'p [Line])],
    full: &'p [(Table, &'p [[Line; 2]])],
    task: &'p Task<'p>,
    /// Both are counted from the piece's first.
    strip: usize,
    later: usize,
    kernels: K,
}

impl<K: Kernels> Part<'_, K> {
    /// Takes the lanes from `FIRST` on.
    #[inline(always)]
    fn sweep<const FIRST: usize>(&self, scattered: &mut Strip, visit: &mut impl FnMut(u32, u8)) -> usize {
        let &Self { coarse, full, task, strip, later, kernels } = self;
        let width = size_of::<K::Bytes>();
        let part = |line: &Line| K::Bytes::read_from_prefix(&line[FIRST..]).expect("it fits").0;
        let mut sums = scattered.each_ref().map(part);
        scattered.iter_mut().for_each(|line| line[FIRST..][..width].fill(0));
        for (tables, strips) in coarse {
            if FIRST == 0 {
                prefetch(strips, later);
            }
            kernels.add_coarse(&mut sums, part(&strips[strip]), tables);
        }
        for (table, strips) in full {
            // Each part asks for as many bytes as it reads.
            (FIRST / 32..(FIRST + width) / 32)
                .for_each(|line| prefetch(strips.as_flattened(), 2 * later + line));
            kernels.add_full(&mut sums, strips[strip].each_ref().map(part), table);
        }
        let need = task.needs[strip / 2 % STRETCH];
        let lanes = kernels.at_least(kernels.most(&sums), need);
        if lanes == 0 {
            return 0;
        }
        let (mut words, kept) = ([0; 8], sums);
        for (word, sums) in words.iter_mut().zip(sums) {
            *word = kernels.at_least(sums, need);
        }
        if let Some(passing) = task.passing {
            for (word, passing) in words.iter_mut().zip(passing.as_flattened()[strip % (2 * STRETCH)]) {
                *word &= passing as u64 >> FIRST;
            }
        }
        // Going straight to the words that have any spares branches that could not be foreseen.
        for word in ones(words.iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0))) {
            for lane in ones(words[word as usize % 8]) {
                let sum = kept[word as usize % 8].as_bytes()[lane as usize % width];
                visit(STRIP_ROWS * strip as u32 + 64 * word + FIRST as u32 + lane, sum);
            }
        }
        lanes.count_ones() as usize
    }
}
