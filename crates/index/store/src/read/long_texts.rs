//! Bounds the long texts whose snippets are being made.
//!
//! One takes up to twelve times its size, and a search keeps that while it waits for its next turn.

use tidemark_core::Stake;

use super::budget::{Budget, Room};
use crate::view::Halt;

/// A few hundred searches may wait with a shorter text, and all of those together take no more than the long ones.
const LONG_BYTES: usize = 256 << 10;
/// Six of the longest.
const MOST_BYTES: usize = 48 << 20;

#[derive(Default)]
pub struct LongTexts(Budget);

impl LongTexts {
    /// A short text needs none.
    pub fn room_for(
        &self,
        stake: Stake,
        text: &str,
        stop: &dyn Fn() -> bool,
    ) -> Result<Option<Room<'_>>, Halt> {
        (text.len() >= LONG_BYTES).then(|| self.0.take(stake, text.len(), MOST_BYTES, stop)).transpose()
    }
}
