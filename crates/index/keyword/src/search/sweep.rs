//! Adds up the bounds of a window's rows, and finds those that reach the threshold.
//!
//! Each row has a byte. The rare lists are added to those posting by posting, and the sketches a strip of 256 rows
//! at a time, heaviest first. A strip is *alive* while one of its rows that passes the filter could still reach the
//! threshold with all the sketches that are left.
//!
//! The first few sketches are *swept*: each strip goes through them all with its sums in registers, and they are
//! read from end to end. The others are *probed* one after another, only in the strips that are still alive. How many
//! are swept follows from how many strips stayed alive in the last window. It changes the time, never the answer.

use fixedbitset::Block;

use super::{
    kernels::{Kernels, Sums},
    plan::Plan,
    stream::Stream,
    window::Window,
};
use crate::{
    encoding::ones,
    postings::{QUAD, STRETCH, STRIP_ROWS, Stretch},
};

/// Probing a strip costs about as much as sweeping this many.
const PROBE_COST: usize = 6;
/// One sketch fewer is swept once fewer than one strip in this many stays alive.
const FEW_ALIVE: usize = 32;
/// Up to this many probes are prefetched at once, though most will turn out needless, to wait for memory only twice.
const FEW_PROBES: usize = 96;

/// The strips that are on their way from memory, over all the sketches that are swept.
const STRIPS_AHEAD: usize = 512;
/// The same for each one, however many there are.
const FEWEST_STRIPS_AHEAD: usize = 16;
/// The heads that are on their way from memory before the cells of the first are asked for.
const HEADS_AHEAD: usize = 16;

const FIRST_OF_QUADS: u64 = 0x1111_1111_1111_1111;

/// A bit for each row of a strip.
type Bits = [Block; 4];

#[derive(Clone, Copy)]
struct Alive {
    strip: u16,
    /// Its place in [`Sweep::kept`].
    slot: u16,
}

#[derive(Default)]
pub(super) struct Sweep {
    /// The rare lists' sums in one zone. Between zones they are 0.
    scattered: Vec<Sums>,
    /// One for each rare list.
    pub streams: Vec<Stream>,
    /// For each strip of the window, the rows that may pass the filter.
    passing: Vec<Bits>,
    /// `passing` has every row.
    is_unfiltered: bool,
    alive: Vec<Alive>,
    kept: Vec<Sums>,
    swept: usize,
    /// How many sketches were swept in the segment's last window, which left their next strips on their way.
    streaming: usize,
}

impl Sweep {
    pub fn begin_search(&mut self) {
        self.scattered.resize(STRETCH, Sums::ZERO);
        self.swept = 1;
    }

    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.streaming = 0;
        self.streams.resize_with(self.streams.len().max(plan.rare.len()), Stream::default);
        self.streams[..plan.rare.len()].iter_mut().for_each(Stream::forget);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.kept) + self.streams.iter().map(Stream::bytes).sum::<usize>()
    }

    /// Appends the rows that reach the threshold and pass the filter, ascending. Returns roughly the nanoseconds
    /// that it took.
    #[inline(always)]
    pub fn run(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        finalists: &mut Vec<u32>,
    ) -> usize {
        let swept = self.swept.min(plan.sketches.len());
        for (sketch, _) in plan.sketches[..swept].iter().skip(std::mem::replace(&mut self.streaming, swept)) {
            sketch.prefetch_sweep(window.first_strip(), strips_ahead(swept));
        }
        let is_sifted = self.sift(plan, window);
        let mut work = 100 * plan.lists.len();
        for (&(index, blocks), stream) in plan.rare.iter().zip(&mut self.streams) {
            stream.load(kernels, &plan.lists[index], &blocks, window);
            work += stream.len();
        }
        match self.is_unfiltered {
            true => self.sweep::<false>(kernels, plan, window, swept),
            false => self.sweep::<true>(kernels, plan, window, swept),
        }
        work += (swept + 1) * window.strips();

        if self.alive.len() * FEW_ALIVE < window.strips() {
            self.swept = swept.saturating_sub(1);
        }
        let mut is_prefetched = false;
        for sketch in swept..plan.sketches.len() {
            if self.alive.is_empty() {
                break;
            }
            if self.alive.len() * PROBE_COST > window.strips() {
                self.swept = sketch + 1;
            }
            if !is_prefetched && sketch > swept {
                is_prefetched = self.alive.len() * (plan.sketches.len() - sketch) <= FEW_PROBES;
                let end = if is_prefetched { plan.sketches.len() } else { sketch + 1 };
                self.prefetch(plan, window, sketch..end);
            }
            work += PROBE_COST * self.alive.len();
            self.probe(kernels, plan, window, sketch);
        }

        for &Alive { strip, slot } in &self.alive {
            let (strip, sums) = (usize::from(strip), &self.kept[usize::from(slot)]);
            let words = reaching(kernels, sums, u8::MAX, &self.passing[strip]);
            for (first, word) in (window.rows.start + strip as u32 * STRIP_ROWS..).step_by(64).zip(words) {
                finalists.extend(ones(word).map(|bit| first + bit));
            }
        }
        if !is_sifted {
            plan.filter.inspect(|filter| filter.retain(finalists));
        }
        work
    }

    /// Sets `passing`, and returns whether all its rows do pass.
    #[inline(always)]
    fn sift(&mut self, plan: &Plan<'_>, window: &Window) -> bool {
        let strips = window.strips();
        self.passing.resize(self.passing.len().max(strips + STRETCH), [Block::MAX; 4]);
        if !std::mem::replace(&mut self.is_unfiltered, plan.filter.is_none()) {
            let stale = if self.is_unfiltered { self.passing.len() } else { strips };
            self.passing[..stale].fill([Block::MAX; 4]);
        }
        let blocks = &mut self.passing.as_flattened_mut()[..window.rows.len().div_ceil(64)];
        plan.filter.is_none_or(|filter| filter.sift(window.rows.start, blocks))
    }

    /// Adds up the rare lists and the first sketches, and keeps the strips that are then alive.
    #[inline(always)]
    fn sweep<const IS_FILTERED: bool>(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        swept: usize,
    ) {
        self.alive.clear();
        self.kept.resize(self.kept.len().max(window.strips() + STRETCH), Sums::ZERO);
        let scattered: &mut [Sums; STRETCH] = self.scattered.first_chunk_mut().expect("a search has begun");
        let streams = &mut self.streams[..plan.rare.len()];
        let (mut full, mut packed) = (Vec::with_capacity(swept), Vec::with_capacity(swept));
        let (next, mut prefetched) = (plan.sketches.get(swept).map(|(sketch, _)| sketch), 0);
        let ahead = strips_ahead(swept);
        for (zone, strips) in window.strips_by_zone().enumerate() {
            let first_row = window.rows.start + strips.start as u32 * STRIP_ROWS;
            let end = window.rows.end.min(window.rows.start + strips.end as u32 * STRIP_ROWS);
            let of_zone = |rest| *<[u8]>::first_chunk::<STRETCH>(rest).expect("the rests are padded");
            let all = of_zone(&window.rest(0)[strips.start..]);
            let mut wanted = kernels.at_least(&all, u8::MAX);
            for stream in streams.iter_mut() {
                stream.advance(end, |row, bound| {
                    let sum = sum_of(scattered, row.wrapping_sub(first_row));
                    *sum = sum.saturating_add(bound);
                    let place = (row.wrapping_sub(first_row) / STRIP_ROWS) as usize % STRETCH;
                    wanted |= u64::from(*sum >= !all[place]) << place;
                });
            }
            let passing: &[Bits; STRETCH] = self.passing[strips.start..].first_chunk().expect("it is padded");
            let own = u64::MAX >> (STRETCH - strips.len());
            wanted &= own;
            if IS_FILTERED {
                wanted &= kernels.occupied(passing);
            }
            let rest = of_zone(&window.rest(swept)[strips.start..]);

            full.clear();
            packed.clear();
            for (place, (sketch, _)) in plan.sketches[..swept].iter().enumerate() {
                match sketch.stretch(window.first_strip() + strips.start, ahead) {
                    Stretch::Full(stretch) => full.push((stretch, window.tables(place)[zone])),
                    Stretch::Packed(stretch) => packed.push((stretch, window.tables(place)[zone])),
                }
            }
            let first_slot = self.alive.len();
            let kept: &mut [Sums; STRETCH] = self.kept[first_slot..].first_chunk_mut().expect("it has room");
            let (mut alive, mut count) = ([0; STRETCH], 0);
            let quads = (wanted | wanted >> 1 | wanted >> 2 | wanted >> 3) & FIRST_OF_QUADS;
            // A quad that is passed over must still start loading a later one.
            for first in ones(!quads & FIRST_OF_QUADS & own).filter(|_| swept > 0) {
                packed.iter().for_each(|(stretch, _)| _ = stretch.quad(first as usize / QUAD));
                full.iter().for_each(|(stretch, _)| _ = stretch.quad(first as usize / QUAD));
            }
            for first in ones(quads) {
                let quad = first as usize % STRETCH / QUAD;
                let mut sums: [Sums; QUAD] = scattered.as_chunks().0[quad];
                for (stretch, table) in &packed {
                    for (sums, strip) in sums.iter_mut().zip(stretch.quad(quad)) {
                        kernels.add_strip(sums, strip, table);
                    }
                }
                for (stretch, table) in &full {
                    for (sums, cells) in sums.iter_mut().zip(stretch.quad(quad)) {
                        kernels.add(sums, cells, table);
                    }
                }
                for (at, sums) in sums.iter().enumerate() {
                    let place = QUAD * quad + at;
                    let reaches =
                        kernels.any_reaches(sums, !rest[place], IS_FILTERED.then(|| &passing[place]));
                    (kept[count % STRETCH], alive[count % STRETCH]) = (*sums, place as u8);
                    count += usize::from(reaches) & (wanted >> place) as usize;
                }
            }
            for stream in streams.iter() {
                for row in stream.last_rows() {
                    *sum_of(scattered, row - first_row) = 0;
                }
            }

            // The first sketch to be probed comes from memory while the next zones are swept.
            let strip_of = |alive: &Alive| window.first_strip() + usize::from(alive.strip);
            let arrived = first_slot.saturating_sub(HEADS_AHEAD);
            next.inspect(|next| {
                self.alive[prefetched..arrived].iter().for_each(|alive| next.prefetch_cells(strip_of(alive)))
            });
            prefetched = arrived;
            for (slot, &place) in (first_slot as u16..).zip(&alive[..count]) {
                let alive = Alive { strip: strips.start as u16 + u16::from(place), slot };
                next.inspect(|next| next.prefetch_head(strip_of(&alive)));
                self.alive.push(alive);
            }
        }
        for alive in &self.alive[prefetched..] {
            next.inspect(|next| next.prefetch_cells(window.first_strip() + usize::from(alive.strip)));
        }
    }

    #[inline(always)]
    fn prefetch(&self, plan: &Plan<'_>, window: &Window, sketches: std::ops::Range<usize>) {
        let strips = || self.alive.iter().map(|alive| window.first_strip() + usize::from(alive.strip));
        for (sketch, _) in &plan.sketches[sketches.clone()] {
            strips().for_each(|strip| sketch.prefetch_head(strip));
        }
        for (sketch, _) in &plan.sketches[sketches] {
            strips().for_each(|strip| sketch.prefetch_cells(strip));
        }
    }

    /// Adds one sketch to the strips that are alive, and drops those that then are not.
    #[inline(always)]
    fn probe(&mut self, kernels: impl Kernels, plan: &Plan<'_>, window: &Window, place: usize) {
        let (sketch, tables, rest) = (&plan.sketches[place].0, window.tables(place), window.rest(place + 1));
        let mut count = 0;
        for at in 0..self.alive.len() {
            let alive = self.alive[at];
            let (strip, kept) = (usize::from(alive.strip), &mut self.kept[usize::from(alive.slot)]);
            let mut sums = *kept;
            kernels.add_strip(
                &mut sums,
                sketch.strip(window.first_strip() + strip),
                &tables[window.zone_of(strip)],
            );
            *kept = sums;
            self.alive[count] = alive;
            count += usize::from(kernels.any_reaches(
                &sums,
                !rest[strip],
                (!self.is_unfiltered).then(|| &self.passing[strip]),
            ));
        }
        self.alive.truncate(count);
    }
}

#[inline(always)]
fn strips_ahead(swept: usize) -> usize {
    (STRIPS_AHEAD / (swept + 1)).max(FEWEST_STRIPS_AHEAD)
}

/// A row's sum, by its place in the zone.
#[inline(always)]
fn sum_of(zone: &mut [Sums; STRETCH], row: u32) -> &mut u8 {
    &mut zone[(row / STRIP_ROWS) as usize % STRETCH].0.as_flattened_mut()[(row % STRIP_ROWS) as usize]
}

#[inline(always)]
fn reaching(kernels: impl Kernels, sums: &Sums, need: u8, passing: &Bits) -> [u64; 4] {
    let mut words = [0; 4];
    for (word, (sums, &passing)) in words.iter_mut().zip(sums.0.iter().zip(passing)) {
        *word = kernels.at_least(sums, need) & passing as u64;
    }
    words
}
