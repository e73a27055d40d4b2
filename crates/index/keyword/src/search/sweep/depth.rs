//! Chooses how many sketches to sweep, from how many rows each left alive in the last window.
//!
//! Sweeping a sketch spares its probes, and also spares keeping the rows that it drops. One of a short query's sketches
//! drops most of the rows, and one of a paragraph's about a third. So a paragraph's sweep stops with far more alive.

use crate::search::plan::Plan;

/// The nanoseconds that it takes to sweep a quad of a coarse sketch and of a full one, to probe a row and to keep one.
const COARSE_COST: usize = 11;
const FULL_COST: usize = 18;
const PROBE_COST: usize = 7;
const KEEP_COST: usize = 18;
/// A swept sketch's bounds are rounded up, and a probed one's are not. That adds to the finalists a share of about this cost.
const ROUNDING_COST: usize = 15;
/// More finalists than this in a quad are near copies, which no bound tells apart.
const MOST_BY_ROUNDING: usize = 4;
/// With one fewer swept of `n` sketches, about `1 + GROWTH / n` times as many rows stay alive, up to the most.
const GROWTH: usize = 12;
const MOST_GROWTH: usize = 5;

/// The last window had `swept` sketches added to this many `quads`. `alive` has how many rows were alive then, and after each probe.
pub(super) fn choose(
    plan: &Plan<'_>,
    next_quad: usize,
    swept: usize,
    quads: usize,
    alive: &[usize],
) -> usize {
    let is_worth_sweeping = |place: usize, before: usize, after: usize| {
        let sweeping = quads
            * if plan.sketches[place].sketch.is_full_at(next_quad) { FULL_COST } else { COARSE_COST }
            + alive[alive.len() - 1].min(MOST_BY_ROUNDING * quads) * ROUNDING_COST;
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
