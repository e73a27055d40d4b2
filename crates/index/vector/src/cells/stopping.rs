//! When a search stops: once the cells no longer yield.
//!
//! A search scans cells from the highest level down, in rounds, and notes for each of its best rows how many cells
//! came before that row's own. While many of the best were found late, more are likely to come. A filter, sealed
//! neighbours, more candidates, a query unlike the documents and documents unlike the centroids all make them
//! come later, so this one rule widens the search for each. The trainer fits its one number, the *tolerance*,
//! of which a query gets less if it is not [near](nearness) any centres.
//!
//! Cells also fail to yield if they have no eligible rows, which says nothing of those beyond them. So a search
//! also goes on while the cells that are left [could yield](possible_yield).
//!
//! The search and the trainer's trials both follow this module.

use std::ops::Range;

use super::Ruler;

/// A search follows at least this many of its best rows. Fewer would often stop it by chance.
pub(crate) const LEAST_FOLLOWED: usize = 24;
/// A few cells cannot show what the rest hold. No search stops within this many, and soon after only if none yield.
const DOUBT_CELLS: f32 = 12.0;
/// So many are added if all the best rows are strays,
const STRAYED_DOUBT_CELLS: f32 = 350.0;
/// and at least this share of them is taken to be in cells, so that one late row is not the end of all trust.
const LEAST_IN_CELLS: f32 = 0.125;
/// Its [opening](opening_cells) has one cell in so many. On real text that is about a twelfth of those that it scans.
const OPENING_ONE_IN: usize = 768;
const OPENING_ONE_IN_WITH_CONDITIONS: usize = 256;
/// A search is early until it has scanned this many cells.
const EARLY_CELLS: usize = 8;
/// An early round multiplies the cells scanned by this, and a later one adds two fifths. Each round waits for memory
/// about ten times over, and shorter ones save few rows.
const EARLY_GROWTH: usize = 3;
/// The tolerance is twice as high once this many cells have been scanned.
const DOUBLING_CELLS: f32 = 4096.0;
/// The last row followed must outscore every centre that is left by this many times the rows' scatter,
const CLEARANCE: f32 = 2.0;
/// and by so many more if all that are followed are strays, when the cells have shown nothing.
const STRAYED_CLEARANCE: f32 = 3.0;
/// The late yield of cells that all yield alike. It is far above any tolerance that the trainer sets.
const EVEN_YIELD: f32 = 0.4;

/// A query's nearness is judged by the centre at this part of the ranking: the 16th of 16,384.
const NEAR_ONE_IN: usize = 1024;
/// It is whole if that centre outscores the mean by this many times the scatter,
const NEAR_SCATTERS: f32 = 3.2;
/// and is never less than this. Among wide vectors some queries are far from every centre, and would scan nearly all cells.
const LEAST_NEARNESS: f32 = 0.7;

/// No search stops before it has scanned this many cells. Their entries can therefore be read together and tested best first, which
/// spares over a third of the tests. With conditions, searches go further anyway.
pub(crate) fn opening_cells(all_cells: usize, has_conditions: bool) -> usize {
    let one_in = if has_conditions { OPENING_ONE_IN_WITH_CONDITIONS } else { OPENING_ONE_IN };
    (all_cells / one_in).max(DOUBT_CELLS as usize + 1).min(all_cells)
}

/// The tolerance is multiplied by this. The best rows of a query that is far from every centre lie thinly over many cells, so
/// more of them are left at any yield.
pub(crate) fn nearness(
    (ruler, scatter): (Ruler, Option<f32>),
    all_cells: usize,
    mut cells_at: impl FnMut(u16) -> usize,
) -> f32 {
    let mut cells = 0;
    let level = (0..=u8::MAX).rev().find(|&level| {
        cells += cells_at(level.into());
        cells >= all_cells.div_ceil(NEAR_ONE_IN)
    });
    let Some((level, scatter)) = level.zip(scatter) else { return 1.0 };
    let standing = ruler.above_mean(level) / (NEAR_SCATTERS * scatter);
    // It is not a number if all centres score alike.
    if standing > 0.0 { (standing * standing.sqrt()).clamp(LEAST_NEARNESS, 1.0) } else { LEAST_NEARNESS }
}

/// The levels of the next round, below those from `scanned` up, which have `cells` cells. Also returns how many cells
/// will then have been scanned.
pub(crate) fn next_round(
    scanned: u16,
    mut cells: usize,

    mut cells_at: impl FnMut(u16) -> usize,
) -> (Range<u16>, usize) {
    let is_early = cells < EARLY_CELLS;
    let goal = if is_early { EARLY_GROWTH * cells.max(1) } else { cells + 2 * cells / 5 };
    let mut levels = scanned..scanned;
    while levels.start > 0 && cells_at(levels.start - 1) == 0 {
        levels = levels.start - 1..levels.start - 1;
    }
    while levels.start > 0 && cells < goal {
        levels.start -= 1;
        cells += cells_at(levels.start);
    }
    (levels, cells)
}

/// About how many cells came before that of a row, if it was found between these counts.
pub(crate) fn found_after(before: usize, after: usize) -> f32 {
    (before + after) as f32 / 2.0
}

/// A search stops once this is within the tolerance. Of the `followed` rows, so many are `strays`. `found` has [`found_after`] for
/// those in this generation's cells.
///
/// Strays tell nothing of the cells, and must not hide that they still yield. On the contrary: where the best rows are
/// strays, others like them are likely to lie thinly over many cells.
pub(crate) fn late_yield(
    found: impl Iterator<Item = f32>,
    (followed, strays): (usize, usize),

    scanned: usize,
) -> f32 {
    let (inverse, strayed) = (1.0 / scanned as f32, strays as f32 / followed as f32);
    let late: f32 = found.map(|cells| cells * inverse).map(|lateness| lateness * lateness.sqrt()).sum();
    let expected = followed as f32 * (1.0 - strayed).max(LEAST_IN_CELLS);
    let trust = 1.0 - (DOUBT_CELLS + STRAYED_DOUBT_CELLS * strayed * strayed) * inverse;
    if trust > 0.0 { (late / expected).max(f32::MIN_POSITIVE) / trust } else { f32::INFINITY }
}

/// This too must be within the tolerance. It is high until the cells that are left could hardly yield, even if all their rows were
/// eligible. The last of the `followed` rows scores `lead` more than any of their centres.
///
/// Rows' scores differ from their centres' by `scatter`.
pub(crate) fn possible_yield(lead: f32, scatter: Option<f32>, (followed, strays): (usize, usize)) -> f32 {
    let clearance = CLEARANCE + STRAYED_CLEARANCE * strays as f32 / followed as f32;
    if scatter.is_some_and(|scatter| lead < clearance * scatter) { EVEN_YIELD } else { 0.0 }
}

/// The tolerance is multiplied by this. The fewer cells are left, the less they can hold.
pub(crate) fn growth(scanned: usize) -> f32 {
    1.0 + scanned as f32 / DOUBLING_CELLS
}

#[test]
fn a_query_gets_less_of_the_tolerance_the_less_its_best_centres_stand_out() {
    let scores = Vec::from_iter((0..2048).map(|cell| cell as f32 / 1024.0 - 1.0));
    let nearness_of = |scores: &[f32], scatter| {
        let (ruler, levels) = Ruler::measure(scores, 1.0);
        let counts = super::count_levels(levels.into_iter());
        nearness((ruler, scatter), scores.len(), |level| counts[usize::from(level)] as usize)
    };
    let [near, far, lost] = [0.25, 0.35, 5.0].map(|scatter| nearness_of(&scores, Some(scatter)));
    assert!(near == 1.0 && (0.82..0.88).contains(&far) && lost == LEAST_NEARNESS, "{near} {far} {lost}");
    assert_eq!(nearness_of(&scores, None), 1.0);
    assert_eq!(nearness_of(&[0.5; 16], Some(0.0)), LEAST_NEARNESS);
}

#[test]
fn the_openings_by_which_holds_replay_stay_as_they_are() {
    for (all_cells, opening) in [(1, [1, 1]), (512, [13, 13]), (4096, [13, 16]), (16_384, [21, 64])] {
        assert_eq!([false, true].map(|has_conditions| opening_cells(all_cells, has_conditions)), opening);
    }
}
