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
    postings::{QUAD, STRETCH},
};

/// Probing a strip costs about as much as sweeping this many.
const PROBE_COST: usize = 6;
/// One sketch fewer is swept once fewer than one strip in this many stays alive.
const FEW_ALIVE: usize = 24;
/// A filter that passes less than this share of the rows is applied as masks. So is any other, once it has turned
/// away a finalist for every so many strips of a window. Until then, testing the finalists is cheaper.
const MASKED_SHARE: f32 = 0.04;
const FAILING_ONE_IN: usize = 8;
/// Up to this many probes are prefetched early, though most will turn out needless, to wait for memory less often.
const FEW_PROBES: usize = 48;

#[derive(Default)]
pub(super) struct Sweep {
    pub scatter: Scatter,
    /// For each strip of the window, the rows that may pass the filter, if it is masked.
    passing: Vec<Bits>,
    is_masked: bool,
    /// The filter has turned away so many rows that masks are worth their cost.
    needs_masks: bool,
    alive: Survivors,
    /// The terms before this rank are swept.
    swept_ranks: usize,
    /// How many sketches were swept in the segment's last window, which left their next quads on their way.
    streaming: usize,
}

impl Sweep {
    pub fn begin_search(&mut self) {
        (self.swept_ranks, self.needs_masks) = (1, false);
    }

    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.streaming = 0;
        self.scatter.begin_segment(plan);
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
        let swept = plan.sketch_ranks.partition_point(|&rank| rank < self.swept_ranks);
        let first_quad = window.base_quad() + window.strips().start / QUAD;
        for (sketch, _) in plan.sketches[..swept].iter().skip(std::mem::replace(&mut self.streaming, swept)) {
            sketch.prefetch_sweep(first_quad);
        }
        if let Some((next, _)) = plan.sketches.get(swept) {
            next.prefetch_starts(first_quad..window.base_quad() + window.strips().end.div_ceil(QUAD));
        }
        self.is_masked = plan.filter.is_some() && (self.needs_masks || plan.share < MASKED_SHARE);
        let is_sifted = if self.is_masked { self.sift(plan, window) } else { plan.filter.is_none() };
        let mut work = 100 * plan.lists.len() + apart!(kernels, self.scatter.load(kernels, plan, window));
        sketches.begin_window(kernels, &plan.sketches[..swept]);
        let looked_at = apart!(kernels, self.sweep(kernels, plan, window, sketches, swept));
        plan.prefetch_after(window);
        work +=
            swept * looked_at + window.strips().len() + self.probe(kernels, plan, window, swept, looked_at);

        self.alive.list_rows(kernels, window, self.is_masked.then_some(&self.passing), finalists);
        if let Some(filter) = plan.filter.filter(|_| !is_sifted && !finalists.is_empty()) {
            let before = finalists.len();
            filter.retain(finalists);
            self.needs_masks |= (before - finalists.len()) * FAILING_ONE_IN > window.strips().len().max(1024);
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
        let (needs_at_first, needs_after, mut looked_at) = (window.needs(0), window.needs(swept), 0);
        for zone in window.zones() {
            let own = |needs| <[u8]>::first_chunk::<STRETCH>(needs).expect("the needs are padded");
            let (first_strip, needs) = (QUAD * zone.quads.start, own(&needs_at_first[zone.quads.start..]));
            let mut wanted = kernels.strips_of_zeros(needs) & zone.strips;
            wanted |=
                self.scatter.add(kernels, &zone, (wanted != zone.strips).then_some(needs)) & zone.strips;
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
                            return apart!(kernels, sketches.run(kernels, &zone, &task, alive));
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
        looked_at
    }

    /// Adds the sketches that were not swept, and chooses how many to sweep in the next window. Returns roughly the
    /// nanoseconds that it took.
    #[inline(always)]
    fn probe(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        swept: usize,
        looked_at: usize,
    ) -> usize {
        let (alive, passing) = (&mut self.alive, self.is_masked.then_some(&self.passing[..]));
        let mut enough = swept - usize::from(swept > 0 && alive.count() * FEW_ALIVE < looked_at);
        // The sketches before these places have had their starts asked for, and their strips.
        let (mut with_starts, mut with_strips, mut probes) = (swept + 1, swept + 1, 0);
        for (place, &(sketch, _)) in plan.sketches.iter().enumerate().skip(swept) {
            if alive.count() == 0 {
                break;
            }
            if alive.count() * PROBE_COST > looked_at {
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
