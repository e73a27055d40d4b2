//! Adds up the bounds of a window's rows, and finds those that reach the threshold.
//!
//! Each row has a byte. The rare lists are [scattered](super::scatter) over those, and the sketches are added a strip
//! of 256 rows at a time, heaviest first. A strip is *alive* while one of its rows that passes the filter could still
//! reach the threshold with all the sketches that are left.
//!
//! The first few sketches are *swept*: each quad goes through them all with its sums in registers, and they are
//! read from end to end. The others are *probed* one after another, only in the strips that are still alive. How many
//! are swept follows from how many strips stayed alive in the last window. It changes the time, never the answer.

use fixedbitset::Block;

use super::{
    kernels::Kernels,
    plan::Plan,
    scatter::{STRIPS, Scatter},
    stream::grow,
    survivors::{Bits, Survivors},
    swept::{Swept, Task, quads_of},
    window::Window,
};
use crate::{
    encoding::ones,
    postings::{QUAD, STRETCH, STRIP_ROWS},
};

/// What sweeping a strip costs besides its bytes, and what probing one costs, as the bytes that are swept in that time.
const SWEEP_COST: usize = 16;
const PROBE_COST: usize = 200;
/// With one sketch fewer swept, about this many times more strips stay alive.
const ALIVE_GROWTH: usize = 4;
/// A filter is applied as masks if it passes under this share of the rows, or if without them more than one strip in
/// so many stays alive. Otherwise it is cheaper to test the finalists.
const MASKED_SHARE: f32 = 0.004;
const MASKED_ONE_IN: usize = 12;
/// Masks stay on once the filter has turned away a finalist for every so many strips of a window.
const FAILING_ONE_IN: usize = 4;
/// A search starts from a filter's rows if at most one row in this many passes, and listing them takes no more than
/// these nanoseconds for each row of the segment.
const LISTED_ONE_IN: u32 = 1024;
const MOST_LISTING_COST: f32 = 0.02;
/// Up to this many probes are prefetched early, though most will turn out needless, to wait for memory less often.
const FEW_PROBES: usize = 48;

#[derive(Default)]
pub(super) struct Sweep {
    pub scatter: Scatter,
    /// For each strip of the window, the rows that may pass the filter, if it is masked.
    passing: Vec<Bits>,
    is_masked: bool,
    /// So many strips of the last window were alive, or would have been without masks, that masks are worth their cost.
    needs_masks: bool,
    keeps_masks: bool,
    /// The segment's rows that pass the filter, if they are few.
    listed: Option<Vec<u32>>,
    alive: Survivors,
    /// The terms before this rank are swept.
    swept_ranks: usize,
    /// How many sketches were swept in the segment's last window, which left their next quads on their way.
    streaming: usize,
}

impl Sweep {
    pub fn begin_search(&mut self) {
        (self.swept_ranks, self.needs_masks, self.keeps_masks) = (1, true, false);
    }

    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.streaming = 0;
        self.scatter.begin_segment(plan);
        let is_scarce = plan.share * LISTED_ONE_IN as f32 <= 1.0;
        let scarce = plan.filter.filter(|filter| is_scarce && filter.listing_cost() <= MOST_LISTING_COST);
        self.listed = scarce.map(|filter| {
            let mut rows = Vec::new();
            filter.list(0..plan.lengths.rows(), &mut rows);
            rows
        });
    }

    pub fn bytes(&self) -> usize {
        self.alive.bytes() + self.scatter.bytes()
    }

    /// Appends the rows that reach the threshold and pass the filter, ascending. Returns roughly the nanoseconds
    /// that it took.
    #[inline(always)]
    pub fn run<'a, K: Kernels>(
        &mut self,
        kernels: K,
        plan: &Plan<'a>,
        window: &Window,
        sketches: &mut Swept<'a, K>,
        finalists: &mut Vec<u32>,
    ) -> usize {
        let mut work = 100 * plan.lists.len();
        if let Some(listed) = &self.listed {
            let own = &listed[listed.partition_point(|&row| row < window.rows.start)..];
            let own = &own[..own.partition_point(|&row| row < window.rows.end)];
            if let Some((first, _)) = plan.sketches.first() {
                own.iter().for_each(|row| first.prefetch_start((row / STRIP_ROWS) as usize));
            }
            work += apart!(kernels, self.scatter.load(kernels, plan, window));
            grow(&mut self.passing, window.strips().end, [0; 4]);
            self.alive.start_from(kernels, own, self.scatter.streams(), window, &mut self.passing);
            self.is_masked = true;
            plan.prefetch_after(window);
            work += self.probe(kernels, plan, window, 0, None);
            self.alive.list_rows(kernels, window, Some(&self.passing), finalists);
            return work;
        }
        let swept = plan.sketch_ranks.partition_point(|&rank| rank < self.swept_ranks);
        let first_quad = window.base_quad() + window.strips().start / QUAD;
        for (sketch, _) in plan.sketches[..swept].iter().skip(std::mem::replace(&mut self.streaming, swept)) {
            sketch.prefetch_sweep(first_quad);
        }
        if let Some((next, _)) = plan.sketches.get(swept) {
            next.prefetch_starts(first_quad..window.base_quad() + window.strips().end.div_ceil(QUAD));
        }
        self.is_masked =
            plan.filter.is_some() && (self.needs_masks || self.keeps_masks || plan.share < MASKED_SHARE);
        let is_sifted = if self.is_masked { self.sift(plan, window) } else { plan.filter.is_none() };
        work += apart!(kernels, self.scatter.load(kernels, plan, window));
        sketches.begin_window(kernels, &plan.sketches[..swept]);
        let looked_at = apart!(kernels, self.sweep(kernels, plan, window, sketches, swept));
        plan.prefetch_after(window);
        work += swept * looked_at
            + window.strips().len()
            + self.probe(kernels, plan, window, swept, Some(looked_at));

        self.alive.list_rows(kernels, window, self.is_masked.then_some(&self.passing), finalists);
        if let Some(filter) = plan.filter.filter(|_| !is_sifted && !finalists.is_empty()) {
            let before = finalists.len();
            filter.retain(finalists);
            self.keeps_masks |= (before - finalists.len()) * FAILING_ONE_IN > window.strips().len().max(256);
        }
        work
    }

    /// Sets `passing`, and returns whether all its rows do pass.
    #[inline(always)]
    fn sift(&mut self, plan: &Plan<'_>, window: &Window) -> bool {
        let strips = window.strips();
        grow(&mut self.passing, strips.end + STRIPS, [0; 4]);
        let blocks = self.passing[strips].as_flattened_mut();
        blocks.fill(Block::MAX);
        let blocks = &mut blocks[..window.rows.len().div_ceil(64)];
        plan.filter.is_none_or(|filter| filter.sift(window.rows.start, blocks))
    }

    /// Adds up the rare lists and the first sketches, and keeps the strips that are then alive. Returns how many
    /// strips were in the quads that had to be looked at.
    #[inline(always)]
    fn sweep<'a, K: Kernels>(
        &mut self,
        kernels: K,
        plan: &Plan<'a>,
        window: &Window,
        sketches: &mut Swept<'a, K>,
        swept: usize,
    ) -> usize {
        self.alive.clear();
        let (needs_at_first, needs_after) = (window.needs(0), window.needs(swept));
        let (mut looked_at, mut reaching) = (0, 0);
        for zone in window.zones() {
            let own = |needs| <[u8]>::first_chunk::<STRETCH>(needs).expect("the needs are padded");
            let (first_strip, needs) = (QUAD * zone.quads.start, own(&needs_at_first[zone.quads.start..]));
            let mut wanted = kernels.strips_of_zeros(needs) & zone.strips;
            wanted |=
                self.scatter.add(kernels, &zone, (wanted != zone.strips).then_some(needs)) & zone.strips;
            reaching += if swept == 0 { wanted.count_ones() as usize } else { 0 };
            let passing =
                self.is_masked.then(|| self.passing[first_strip..].first_chunk().expect("it is padded"));
            if let Some(passing) = passing.filter(|_| wanted != 0) {
                wanted &= kernels.occupied(passing);
            }
            if wanted != 0 {
                looked_at += QUAD * quads_of(wanted).count_ones() as usize;
                let (scattered, needs) = (self.scatter.sums(), own(&needs_after[zone.quads.start..]));
                let known = self.alive.count();
                sketches.enter(kernels, &plan.sketches[..swept], window, &zone);
                self.alive.add_zone(
                    first_strip,
                    #[inline(always)]
                    |alive| {
                        if swept > 0 {
                            let task = Task { wanted, scattered, needs, passing };
                            reaching += apart!(kernels, sketches.run(kernels, &zone, &task, alive));
                            return;
                        }
                        for strip in ones(wanted).map(|strip| strip as usize % STRIPS) {
                            let (sums, rows) =
                                (&scattered[strip / QUAD][strip % QUAD], passing.map(|all| &all[strip]));
                            alive.push_if(
                                rows.is_none() || kernels.any_reaches(sums, needs[strip / QUAD], rows),
                                strip,
                                sums,
                            );
                        }
                    },
                );
                // The first sketch to be probed comes from memory while the next zones are swept.
                if let Some(&(next, _)) = plan.sketches.get(swept) {
                    self.alive.strips(known, window).for_each(|strip| next.prefetch_strip(strip));
                }
            }
            self.scatter.clear(&zone);
        }
        self.needs_masks = reaching * MASKED_ONE_IN > window.strips().len();
        looked_at
    }

    /// Adds the sketches that were not swept, and if a sweep has `looked_at` some strips, chooses how many to sweep in
    /// the next window. Returns roughly the nanoseconds that it took.
    #[inline(always)]
    fn probe(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        swept: usize,
        looked_at: Option<usize>,
    ) -> usize {
        let (alive, passing) = (&mut self.alive, self.is_masked.then_some(&self.passing[..]));
        let is_worth_sweeping = |place: usize, alive: usize| {
            let cost = |strips| strips * (SWEEP_COST + plan.sketches[place].0.bytes_per_strip());
            looked_at.is_some_and(|strips| alive * PROBE_COST > cost(strips))
        };
        let mut enough =
            swept - usize::from(swept > 0 && !is_worth_sweeping(swept - 1, ALIVE_GROWTH * alive.count()));
        // The sketches before these places have had their starts asked for, and their strips.
        let (mut with_starts, mut with_strips, mut probes) =
            (swept + 1, swept + usize::from(looked_at.is_some()), 0);
        for (place, &(sketch, _)) in plan.sketches.iter().enumerate().skip(swept) {
            if alive.count() == 0 {
                break;
            }
            if is_worth_sweeping(place, alive.count()) {
                enough = place + 1;
            }
            let few = FEW_PROBES / alive.count();
            let end = with_starts.min(place + 1 + few).max(with_strips);
            for &(later, _) in &plan.sketches[with_strips..end] {
                alive.strips(0, window).for_each(|strip| later.prefetch_strip(strip));
            }
            with_strips = end;
            let end = plan.sketches.len().min(place + 2 + few).max(with_starts);
            for &(later, _) in &plan.sketches[with_starts..end] {
                alive.strips(0, window).for_each(|strip| later.prefetch_start(strip));
            }
            with_starts = end;
            probes += alive.count();
            apart!(kernels, alive.probe(kernels, sketch, place, window, passing));
        }
        if enough != swept {
            self.swept_ranks = enough.checked_sub(1).map_or(0, |last| plan.sketch_ranks[last] + 1);
        }
        16 * probes
    }
}
