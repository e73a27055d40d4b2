//! Applies a segment's filter in whichever of three ways costs least. All give the same rows.
//!
//! | Rows that pass | Way |
//! | --- | --- |
//! | Very few | They are listed, and only they are probed |
//! | So few that many others would stay alive | Each piece gets a mask |
//! | More | Only the finalists are tested |

use fixedbitset::Block;

use super::{
    plan::Plan,
    route::{Piece, Route, SLOTS},
};
use crate::postings::QUAD_ROWS;

/// Rows are listed if at most one in this many passes, and that takes no more than these nanoseconds for each row of
/// the segment.
const LISTED_ONE_IN: f32 = 1024.0;
const MOST_LISTING_COST: f32 = 0.02;
/// If under this share of the route's rows pass, they are *scarce*. Probing them all is then no dearer than a sweep.
const SCARCE_SHARE: f32 = 0.004;
/// Masks are also used if without them over so many rows of a quad stay alive.
const ALIVE_A_QUAD: f32 = 1.0;
/// They stay on once the filter has turned away a finalist for each quad of a window. Windows smaller than this come
/// first, when there is no threshold and every row is a finalist.
const TELLING_QUADS: usize = 64;

/// A bit for each row of a piece, by strip.
pub(super) type Passing = [[Block; 8]; 2 * SLOTS];

#[derive(Default)]
pub(super) struct Masks {
    /// The segment's rows that pass, ascending, if they are few enough to start from; and how many have been passed.
    listed: Option<Vec<u32>>,
    next: usize,
    are_scarce: bool,
    /// The rows of the current piece that may pass. It means something only while `are_on`.
    passing: Passing,
    are_on: bool,
    /// Every row that they leave in this window does pass.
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

    /// It also sets the route.
    pub fn begin_segment(&mut self, plan: &Plan<'_>, route: &mut Route) {
        let rows = plan.lengths.rows();
        let filter = plan.filter.filter(|_| plan.share * LISTED_ONE_IN <= 1.0);
        self.listed = filter.filter(|filter| filter.listing_cost() <= MOST_LISTING_COST).map(|filter| {
            let mut listed = Vec::new();
            filter.list(0..rows, &mut listed);
            listed
        });
        route.begin_segment(plan, self.listed.as_deref());
        let routed = (route.count() * QUAD_ROWS as usize).min(rows as usize);
        self.are_scarce = self.listed.is_some() || plan.passing_rows() < SCARCE_SHARE * routed as f32;
        self.next = 0;
    }

    /// If so, the masks are on.
    #[inline(always)]
    pub fn are_scarce(&self) -> bool {
        self.are_scarce
    }

    pub fn begin_window(&mut self, plan: &Plan<'_>) {
        self.are_on = plan.filter.is_some() && (self.are_needed || self.are_kept || self.are_scarce);
        self.are_exact = self.are_on;
    }

    pub fn are_listed(&self) -> bool {
        self.listed.is_some()
    }

    /// The rows of the next piece that pass, if they are listed.
    #[inline(always)]
    pub fn take_listed(&mut self, piece: Piece) -> Option<&[u32]> {
        let left = &self.listed.as_ref()?[self.next..];
        let count = left.iter().take_while(|&&row| row < piece.rows().end).count();
        self.next += count;
        Some(&left[..count])
    }

    /// Makes a piece's masks, if they are on.
    #[inline(always)]
    pub fn of(&mut self, plan: &Plan<'_>, piece: Piece) -> Option<&Passing> {
        let (filter, mut left) = (plan.filter.filter(|_| self.are_on)?, self.passing.as_flattened_mut());
        left.fill(Block::MAX);
        for rows in piece.runs() {
            let count = (rows.end.min(plan.lengths.rows()) - rows.start).div_ceil(64) as usize;
            self.are_exact &=
                filter.sift(rows.start, left.split_off_mut(..count).expect("the piece has room"));
        }
        Some(&self.passing)
    }

    /// Says about how many rows of a window would have been alive with no masks.
    #[inline(always)]
    pub fn note_alive(&mut self, rows: usize, quads: usize) {
        self.are_needed = rows as f32 > ALIVE_A_QUAD * quads as f32;
    }

    /// Drops the finalists of a window that fail the filter, and that no mask has kept out.
    #[inline(always)]
    pub fn retain(&mut self, plan: &Plan<'_>, quads: usize, finalists: &mut Vec<u32>) {
        if let Some(filter) = plan.filter.filter(|_| !self.are_exact && !finalists.is_empty()) {
            let before = finalists.len();
            filter.retain(finalists);
            self.are_kept |= before - finalists.len() > quads.max(TELLING_QUADS);
        }
    }
}
