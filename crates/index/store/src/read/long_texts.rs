//! Bounds the long texts whose snippets are being made.
//!
//! One takes up to twelve times its size, and a search keeps that while it waits for its next turn.

use parking_lot::Mutex;

/// A few hundred searches may wait with a shorter text, and all of those together take no more than the long ones.
const LONG_BYTES: usize = 256 << 10;
/// Six of the longest.
const MOST_BYTES: usize = 48 << 20;

#[derive(Default)]
pub struct LongTexts {
    bytes: Mutex<usize>,
}

pub struct Room<'a> {
    texts: &'a LongTexts,
    bytes: usize,
}

pub struct Full;

impl LongTexts {
    /// A short text needs none.
    pub fn room_for(&self, text: &str) -> Result<Option<Room<'_>>, Full> {
        if text.len() < LONG_BYTES {
            return Ok(None);
        }
        let mut taken = self.bytes.lock();
        if *taken + text.len() > MOST_BYTES {
            return Err(Full);
        }
        *taken += text.len();
        Ok(Some(Room { texts: self, bytes: text.len() }))
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        *self.texts.bytes.lock() -= self.bytes;
    }
}
