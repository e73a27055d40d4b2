//! Applies a segment's filter in whichever of three ways costs least. All give the same rows.
//!
//! | Rows that pass | Way |
//! | --- | --- |
//! | Very few | They are listed, and only their strips are probed |
//! | So few that the others would keep many strips alive | Each strip gets a mask |
//! | More | Only the finalists are tested |

use std::ops::Range;

use fixedbitset::Block;

use super::{plan::Plan, scatter::STRIPS, stream::grow, window::Window};
use crate::postings::{QUAD, STRIP_ROWS};

/// Rows are listed if at most one in this many passes, and that takes no more than these nanoseconds for each row of
/// the segment.
const LISTED_ONE_IN: f32 = 1024.0;
const MOST_LISTING_COST: f32 = 0.02;
/// Masks are used if under this share of the swept rows pass, or if without them over one strip in so many stays alive.
const MASKED_SHARE: f32 = 0.004;
const ALIVE_ONE_IN: usize = 6;
/// They stay on once the filter has turned away a finalist for every so many strips of a window.
const FAILING_ONE_IN: usize = 4;
/// Smaller windows come first, when there is no threshold and every row is a finalist.
const TELLING_STRIPS: usize = 256;

/// A bit for each row of a strip.
pub(super) type Bits = [Block; 4];

/// The segment's rows that pass its filter, ascending, if they are few enough to start from.
pub(super) fn few_rows(plan: &Plan<'_>) -> Option<Vec<u32>> {
    let filter = plan.filter.filter(|_| plan.share * LISTED_ONE_IN <= 1.0)?;
    (filter.listing_cost() <= MOST_LISTING_COST).then(|| {
        let mut rows = Vec::new();
        filter.list(0..plan.lengths.rows(), &mut rows);
        rows
    })
}

#[derive(Default)]
pub(super) struct Masks {
    /// For each strip of the window, the rows that may pass. It means something only while `are_on`.
    passing: Vec<Bits>,
    are_on: bool,
    /// Every row that they leave does pass.
    are_exact: bool,
    /// They would have paid in the last window.
    are_needed: bool,
    /// They stay on for the rest of the search.
    are_kept: bool,
}

impl Masks {
    pub fn begin_search(&mut self) {
        (self.are_needed, self.are_kept) = (true, false);
    }

    /// Makes the window's masks, if they are worth it.
    #[inline(always)]
    pub fn begin_window(&mut self, plan: &Plan<'_>, window: &Window) {
        (self.are_on, self.are_exact) = (false, false);
        let swept_share = plan.quads.map_or(1.0, |quads| quads.count_ones(..) as f32 / quads.len() as f32);
        let pays = self.are_needed || self.are_kept || plan.share < MASKED_SHARE * swept_share;
        let Some(filter) = plan.filter.filter(|_| pays) else { return };
        self.turn_on(window);
        let mut sift = |strips: Range<usize>| {
            let first = window.base + strips.start as u32 * STRIP_ROWS;
            let blocks = self.passing[strips].as_flattened_mut();
            blocks.fill(Block::MAX);
            let count = blocks.len().min((window.rows.end - first).div_ceil(64) as usize);
            self.are_exact &= filter.sift(first, &mut blocks[..count]);
        };
        if plan.quads.is_none() {
            return sift(window.strips());
        }
        for zone in window.zones() {
            let mut left = zone.strips;
            while left != 0 {
                let first = left.trailing_zeros() as usize;
                let count = (left >> first).trailing_ones() as usize;
                let start = QUAD * zone.quads.start + first;
                sift(start..start + count);
                left &= left.wrapping_add(1 << first);
            }
        }
    }

    /// The caller must then set the exact mask of every strip that may stay alive.
    #[inline(always)]
    pub fn turn_on(&mut self, window: &Window) -> &mut [Bits] {
        (self.are_on, self.are_exact) = (true, true);
        grow(&mut self.passing, window.strips().end + STRIPS, [0; 4]);
        &mut self.passing
    }

    /// The masks, if they are on. They run on for a zone past the window.
    #[inline(always)]
    pub fn get(&self) -> Option<&[Bits]> {
        self.are_on.then_some(&self.passing)
    }

    /// Says about how many strips a sweep would have left alive with no masks.
    #[inline(always)]
    pub fn note_alive(&mut self, strips: usize, window: &Window) {
        let swept: u32 = window.zones().iter().map(|zone| zone.strips.count_ones()).sum();
        self.are_needed = strips * ALIVE_ONE_IN > swept as usize;
    }

    /// Drops the finalists that fail the filter, and that no mask has kept out.
    #[inline(always)]
    pub fn retain(&mut self, plan: &Plan<'_>, window: &Window, finalists: &mut Vec<u32>) {
        if let Some(filter) = plan.filter.filter(|_| !self.are_exact && !finalists.is_empty()) {
            let before = finalists.len();
            filter.retain(finalists);
            self.are_kept |=
                (before - finalists.len()) * FAILING_ONE_IN > window.strips().len().max(TELLING_STRIPS);
        }
    }
}
