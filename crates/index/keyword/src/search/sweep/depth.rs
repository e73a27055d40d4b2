//! Chooses how many sketches to sweep, from how many strips each left alive in the last window.
//!
//! Sweeping a sketch spares its probes, and also spares keeping the strips that it drops. One of a short query's sketches
//! drops most of the strips, and one of a paragraph's about a fifth. So a paragraph's sweep stops with far more alive.

use crate::search::plan::Plan;

/// What it costs to sweep a strip besides its bytes, to probe one and to keep one, as the bytes that are swept in that time.
const SWEEP_COST: usize = 16;
const PROBE_COST: usize = 110;
const KEEP_COST: usize = 330;
/// With one fewer swept of `n` sketches, about `1 + GROWTH / n` times as many strips stay alive, up to the most.
const GROWTH: usize = 12;
const MOST_GROWTH: usize = 4;

/// The last window had `swept` sketches added to this many `strips`. `alive` has how many were alive then, and after each probe.
pub(super) fn choose(plan: &Plan<'_>, swept: usize, strips: usize, alive: &[usize]) -> usize {
    let is_worth_sweeping = |place: usize, before: usize, after: usize| {
        let sweeping = strips * (SWEEP_COST + plan.sketches[place].0.bytes_per_strip());
        before * PROBE_COST + (before - after) * KEEP_COST > sweeping
    };
    let more = (1..alive.len()).rfind(|&at| is_worth_sweeping(swept + at - 1, alive[at - 1], alive[at]));
    if more.is_some() || swept == 0 {
        return swept + more.unwrap_or(0);
    }
    let after = alive[0];
    let before = (after + after * GROWTH / swept).min(MOST_GROWTH * after);
    swept - usize::from(!is_worth_sweeping(swept - 1, before, after))
}
