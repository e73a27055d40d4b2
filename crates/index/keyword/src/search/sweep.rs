//! Adds up the bounds of a window's rows, and finds those that reach the threshold.
//!
//! Each row has a byte. The rare lists are [scattered](super::scatter) over those, and the sketches are added a strip
//! of 256 rows at a time, heaviest first. A strip is *alive* while one of its rows that passes the filter could still
//! reach the threshold with all the sketches that are left.
//!
//! The first few sketches are *swept*: each quad goes through them all with its sums in registers, and they are
//! read from end to end. The others are *probed* one after another, only in the strips that are still alive. How many
//! are swept is the sweep's [depth]. It changes the time, never the answer.

mod depth;

use super::{
    kernels::Kernels,
    masks::{self, Masks},
    plan::Plan,
    scatter::Scatter,
    survivors::Survivors,
    swept::{Swept, Task, quads_of},
    window::Window,
};
use crate::postings::{QUAD, STRETCH};

/// Up to this many probes are prefetched early, though most will turn out needless, to wait for memory less often.
const FEW_PROBES: usize = 48;

#[derive(Default)]
pub(super) struct Sweep {
    pub scatter: Scatter,
    masks: Masks,
    /// The segment's rows that pass the filter, if they are few.
    listed: Option<Vec<u32>>,
    alive: Survivors,
    /// How many of the window's strips were alive after the sweep, and after each probe.
    counts: Vec<usize>,
    /// The terms before this rank are swept.
    swept_ranks: usize,
    /// How many sketches were swept in the segment's last window, which left their next quads on their way.
    streaming: usize,
}

impl Sweep {
    pub fn begin_search(&mut self) {
        self.swept_ranks = 1;
        self.masks.begin_search();
    }

    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.streaming = 0;
        self.scatter.begin_segment(plan);
        self.listed = masks::few_rows(plan);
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
        let swept = if self.listed.is_some() { 0 } else { swept };
        let first_quad = window.base_quad() + window.strips().start / QUAD;
        let new = plan.sketches[..swept].iter().skip(std::mem::replace(&mut self.streaming, swept));
        if plan.quads.is_some() {
            sketches.route.enter(first_quad, swept, new.map(|(sketch, _)| sketch));
        } else {
            new.for_each(|(sketch, _)| sketch.prefetch_sweep(first_quad));
            if let Some((next, _)) = plan.sketches.get(swept) {
                next.prefetch_starts(first_quad..window.base_quad() + window.strips().end.div_ceil(QUAD));
            }
        }
        let mut work = 100 * plan.lists.len() + apart!(kernels, self.scatter.load(kernels, plan, window));
        let mut looked_at = None;
        if let Some(listed) = &self.listed {
            let own = &listed[listed.partition_point(|&row| row < window.rows.start)..];
            let own = &own[..own.partition_point(|&row| row < window.rows.end)];
            self.alive.start_from(kernels, own, self.scatter.streams(), window, self.masks.turn_on(window));
        } else {
            self.masks.begin_window(plan, window);
            sketches.begin_window(kernels, &plan.sketches[..swept]);
            looked_at = Some(apart!(kernels, self.sweep(kernels, plan, window, sketches, swept)));
        }
        plan.prefetch_after(window);
        work += swept * looked_at.unwrap_or(0) + window.strips().len();
        work += self.probe(kernels, plan, window, swept, looked_at);
        self.alive.list_rows(kernels, window, self.masks.get(), finalists);
        self.masks.retain(plan, window, finalists);
        work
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
            wanted |= self.scatter.add(kernels, zone, (wanted != zone.strips).then_some(needs)) & zone.strips;
            reaching += if swept == 0 { wanted.count_ones() as usize } else { 0 };
            let passing = self.masks.get().map(|all| all[first_strip..].first_chunk().expect("it is padded"));
            if let Some(passing) = passing.filter(|_| wanted != 0) {
                wanted &= kernels.occupied(passing);
            }
            if wanted != 0 {
                looked_at += QUAD * quads_of(wanted).count_ones() as usize;
                let (scattered, needs) = (self.scatter.sums(), own(&needs_after[zone.quads.start..]));
                let (task, known) = (Task { wanted, scattered, needs, passing }, self.alive.count());
                sketches.enter(kernels, &plan.sketches[..swept], window, zone);
                self.alive.add_zone(
                    first_strip,
                    #[inline(always)]
                    |alive| match swept {
                        0 => task.keep_as_scattered(kernels, alive),
                        _ => {
                            reaching +=
                                apart!(kernels, sketches.run(kernels, &plan.sketches, zone, &task, alive))
                        }
                    },
                );
                // The first sketch to be probed comes from memory while the next zones are swept.
                if let Some(&(next, _)) = plan.sketches.get(swept) {
                    self.alive.strips(known, window).for_each(|strip| next.prefetch_strip(strip));
                }
            } else {
                sketches.pass_over(&plan.sketches[..swept], zone);
            }
            self.scatter.clear(zone);
        }
        self.masks.note_alive(reaching, window);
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
        let (alive, passing) = (&mut self.alive, self.masks.get());
        self.counts.clear();
        self.counts.push(alive.count());
        // The sketches before these places have had their starts asked for, and their strips.
        let (mut with_starts, mut with_strips, mut probes) =
            (swept + 1, swept + usize::from(looked_at.is_some()), 0);
        for (place, &(sketch, _)) in plan.sketches.iter().enumerate().skip(swept) {
            if alive.count() == 0 {
                break;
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
            self.counts.push(alive.count());
        }
        let enough = looked_at.map_or(swept, |strips| depth::choose(plan, swept, strips, &self.counts));
        if enough != swept {
            self.swept_ranks = enough.checked_sub(1).map_or(0, |last| plan.sketch_ranks[last] + 1);
        }
        16 * probes
    }
}
