//! How many of the cluster's best rows one partition is likely to have.

use tidemark_core::{SLOTS, SlotRange};

/// Recall is promised for this many candidates.
pub(crate) const PROMISED_CANDIDATES: usize = 100;
/// The last score of fewer rows than this is too noisy a guide.
pub(super) const LEAST_ROWS: usize = 8;

fn part_of_all(slots: SlotRange) -> f64 {
    f64::from(slots.end - slots.start) / f64::from(SLOTS)
}

/// A partition's share of the promised candidates.
pub(crate) fn promised_share(slots: SlotRange) -> usize {
    ((PROMISED_CANDIDATES as f64 * part_of_all(slots)).ceil() as usize).max(LEAST_ROWS)
}
