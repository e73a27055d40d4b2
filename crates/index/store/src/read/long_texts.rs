//! Bounds the long texts whose snippets are being made.
//!
//! One takes up to twelve times its size, and a search keeps that while it waits for its next turn.

use super::budget::{Budget, Full, Room};

/// A few hundred searches may wait with a shorter text, and all of those together take no more than the long ones.
const LONG_BYTES: usize = 256 << 10;
/// Six of the longest.
const MOST_BYTES: usize = 48 << 20;

#[derive(Default)]
pub struct LongTexts(Budget);

impl LongTexts {
    /// A short text needs none.
    pub fn room_for(&self, text: &str) -> Result<Option<Room<'_>>, Full> {
        (text.len() >= LONG_BYTES).then(|| self.0.take(text.len(), MOST_BYTES)).transpose()
    }
}
