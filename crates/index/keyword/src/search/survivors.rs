//! The strips of a window that are alive, and the probes that drop them.

use fixedbitset::Block;

use super::{
    kernels::{Kernels, Sums},
    masks::Bits,
    scatter::STRIPS,
    stream::{Stream, grow},
    window::Window,
};
use crate::{
    encoding::ones,
    postings::{QUAD, STRIP_ROWS, Sketch},
};

#[derive(Clone, Copy, Default)]
struct Alive {
    strip: u16,
    /// Its place in [`Survivors::sums`].
    slot: u16,
}

#[derive(Default)]
pub(super) struct Survivors {
    /// The first `count` ascend. The others mean nothing.
    strips: Vec<Alive>,
    count: usize,
    sums: Vec<Sums>,
}

/// Room for the survivors of one zone.
pub(super) struct Room<'a> {
    sums: &'a mut [Sums; STRIPS],
    /// Counted from the zone's first quad.
    strips: [u8; STRIPS],
    count: usize,
}

impl Room<'_> {
    /// To be called at most once for each strip. It stores the strip in any case, which is quicker than a branch.
    #[inline(always)]
    pub fn push_if(&mut self, is_alive: bool, strip: usize, sums: &Sums) {
        (self.strips[self.count % STRIPS], self.sums[self.count % STRIPS]) = (strip as u8, *sums);
        self.count += usize::from(is_alive);
    }
}

impl Survivors {
    pub fn clear(&mut self) {
        self.count = 0;
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sums)
    }

    /// Adds those that `find` pushes, of the zone that begins with `first_strip`.
    #[inline(always)]
    pub fn add_zone(&mut self, first_strip: usize, find: impl FnOnce(&mut Room<'_>)) {
        grow(&mut self.strips, self.count + STRIPS, Alive::default());
        grow(&mut self.sums, self.count + STRIPS, Sums::ZERO);
        let sums = self.sums[self.count..].first_chunk_mut().expect("it has grown");
        let mut room = Room { sums, strips: [0; STRIPS], count: 0 };
        find(&mut room);
        // Sixteen at a time, so that the number of steps is nearly always one.
        let strips = self.strips[self.count..][..STRIPS].as_chunks_mut::<16>().0.iter_mut();
        let steps = strips.zip(room.strips.as_chunks::<16>().0).zip((self.count..).step_by(16));
        for ((strips, own), first_slot) in steps.take(room.count.div_ceil(16).max(1)) {
            *strips = std::array::from_fn(|at| Alive {
                strip: first_strip as u16 + u16::from(own[at]),
                slot: (first_slot + at) as u16,
            });
        }
        self.count += room.count;
    }

    /// Starts over with the strips that some ascending rows of the window keep alive, before any sketch is added.
    /// It sets `passing` for those.
    #[inline(always)]
    pub fn start_from(
        &mut self,
        kernels: impl Kernels,
        rows: &[u32],
        streams: &[Stream],
        window: &Window,
        passing: &mut [Bits],
    ) {
        let strips = rows.chunk_by(|a, b| a / STRIP_ROWS == b / STRIP_ROWS);
        let (mut rare, mut first) = (vec![0_u8; rows.len()], 0);
        for stream in streams {
            stream.find(kernels, rows, window, |place, _, bound| {
                rare[place] = rare[place].saturating_add(bound)
            });
        }
        grow(&mut self.strips, rows.len().min(window.strips().len()), Alive::default());
        grow(&mut self.sums, rows.len().min(window.strips().len()), Sums::ZERO);
        self.count = 0;
        for own in strips {
            let (strip, sums) = (((own[0] - window.base) / STRIP_ROWS) as usize, &mut self.sums[self.count]);
            (*sums, passing[strip]) = (Sums::ZERO, [0; 4]);
            let mut most = 0;
            for (row, &sum) in own.iter().zip(&rare[first..]) {
                let (quarter, cell) = ((row / 64 % 4) as usize, (row % 64) as usize);
                passing[strip][quarter] |= 1 << cell;
                (sums.0[quarter][cell], most) = (sum, most.max(sum));
            }
            self.strips[self.count] = Alive { strip: strip as u16, slot: self.count as u16 };
            self.count += usize::from(most >= window.needs(0)[strip / QUAD]);
            first += own.len();
        }
    }

    /// The numbers in the segment of the strips that are alive, leaving out the first `known`.
    #[inline(always)]
    pub fn strips(&self, known: usize, window: &Window) -> impl Iterator<Item = usize> {
        let base = window.base_strip();
        self.strips[known..self.count].iter().map(move |alive| base + usize::from(alive.strip))
    }

    /// Adds the sketch that has this place, and drops the strips that then are not alive.
    #[inline(always)]
    pub fn probe<K: Kernels>(
        &mut self,
        kernels: K,
        sketch: Sketch<'_>,
        place: usize,
        window: &Window,
        passing: Option<&[Bits]>,
    ) {
        let (tables, needs) = (window.tables(place), window.needs(place + 1));
        let (base, zone_of) = (window.base_strip(), window.zone_of());
        let (strips, all_sums, mut left) = (&mut self.strips[..self.count], &mut self.sums[..], 0);
        for at in 0..strips.len() {
            let alive = strips[at];
            let (strip, kept) = (usize::from(alive.strip), &mut all_sums[usize::from(alive.slot)]);
            let (mut sums, table) = (*kept, kernels.adder(&tables[zone_of(strip)]));
            match sketch.full() {
                Some(cells) => kernels.add(&mut sums, &cells[base + strip], &table),
                None => kernels.add_strip(&mut sums, sketch.packed_strip(base + strip), &table),
            }
            (*kept, strips[left.min(at)]) = (sums, alive);
            left +=
                usize::from(kernels.any_reaches(&sums, needs[strip / QUAD], passing.map(|all| &all[strip])));
        }
        self.count = left;
    }

    /// Appends the rows that pass and whose sums have reached the threshold.
    #[inline(always)]
    pub fn list_rows(
        &self,
        kernels: impl Kernels,
        window: &Window,
        passing: Option<&[Bits]>,
        rows: &mut Vec<u32>,
    ) {
        for &Alive { strip, slot } in &self.strips[..self.count] {
            let passing = passing.map_or([Block::MAX; 4], |all| all[usize::from(strip)]);
            let sums = &self.sums[usize::from(slot)].0;
            let words: [u64; 4] = std::array::from_fn(
                #[inline(always)]
                |quarter| kernels.at_least(&sums[quarter], u8::MAX) & passing[quarter] as u64,
            );
            // Going straight to the quarters that have any spares branches that could not be foreseen.
            for quarter in ones(words.iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0))) {
                let first = window.base + u32::from(strip) * STRIP_ROWS + 64 * quarter;
                ones(words[quarter as usize % 4]).for_each(|bit| rows.push(first + bit));
            }
        }
    }
}
