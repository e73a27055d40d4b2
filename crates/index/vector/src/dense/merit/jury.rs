//! The two halves of the slots, each of which stops a pass by its own rows.
//!
//! Keys are hashed, so a **jury** is a fair sample of the rows, and has about half of the best. Its bounds never change. A partition
//! that is one whole jury therefore knows where to stop, and need not scan on for fear of being asked again.

use tidemark_core::{SLOTS, SlotRange};

pub const JURIES: usize = 2;
const JURY_SLOTS: u16 = SLOTS / JURIES as u16;

pub(super) fn of_slot(slot: u16) -> u8 {
    (slot / JURY_SLOTS) as u8
}

/// The part of each jury that lies in these slots.
pub(super) fn parts(slots: SlotRange) -> [f64; JURIES] {
    std::array::from_fn(|jury| {
        let first = jury as u16 * JURY_SLOTS;
        let shared = slots.end.min(first + JURY_SLOTS).saturating_sub(slots.start.max(first));
        f64::from(shared) / f64::from(JURY_SLOTS)
    })
}
