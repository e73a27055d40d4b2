//! Sends a long message in parts whose size follows the link's speed, and joins them again.
//!
//! A voter that is refilled gets megabytes of entries or a snapshot. Sent at once, they would fill a thin link's queues,
//! and the heartbeats behind them would be late enough to start elections. So one part is sent at a time, and each takes
//! only a small share of a leader's lease to cross. The sender then rests for as long, which leaves half of the link to others.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A link of 1 Mbit/s carries this in 33 ms.
const SMALLEST_BYTES: usize = 4 << 10;
const LARGEST_BYTES: usize = 1 << 20;

/// How long a part should take beyond the link's round trip. All four groups may be refilling at once.
const PART_TIME: Duration = Duration::from_millis(40);

/// A part that took longer met a pause or a cut, which says nothing of the link's speed.
const LONGEST_REST: Duration = Duration::from_millis(500);

/// A part is at most this many times the size of the one before it.
const FASTEST_GROWTH: f64 = 4.0;

#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    /// Of the whole message, so that parts of two are never joined.
    checksum: u32,
    offset: u64,
    bytes: Bytes,
    last: bool,
}

/// The size of one message's parts. Each message starts with small ones, since the link may have changed.
pub(crate) struct Pace {
    part_bytes: usize,
    round_trip: Duration,
}

impl Pace {
    /// If the link's round trip is not known, the quickest part stands for it.
    pub fn new(round_trip: Option<Duration>) -> Self {
        Self { part_bytes: SMALLEST_BYTES, round_trip: round_trip.unwrap_or(Duration::MAX) }
    }

    /// Notes how long a full part took to be answered, and returns how long to rest before the next.
    pub fn note(&mut self, taken: Duration) -> Duration {
        self.round_trip = self.round_trip.min(taken);
        let crossing = taken - self.round_trip;
        let factor = PART_TIME.div_duration_f64(crossing).min(FASTEST_GROWTH);
        self.part_bytes = ((self.part_bytes as f64 * factor) as usize).clamp(SMALLEST_BYTES, LARGEST_BYTES);
        crossing.min(LONGEST_REST)
    }
}

/// What is left to send of a message.
pub(crate) struct Leaving {
    checksum: u32,
    offset: u64,
    rest: Bytes,
}

impl Leaving {
    pub fn new(whole: Bytes) -> Self {
        Self { checksum: crc32fast::hash(&whole), offset: 0, rest: whole }
    }

    pub fn next_part(&mut self, pace: &Pace) -> Part {
        let bytes = self.rest.split_to(self.rest.len().min(pace.part_bytes));
        let offset = self.offset;
        self.offset += bytes.len() as u64;
        Part { checksum: self.checksum, offset, bytes, last: self.rest.is_empty() }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("an earlier part of the message is missing")]
pub(crate) struct MissingPart;

/// What has arrived of a message.
#[derive(Default)]
pub(crate) struct Arriving {
    checksum: u32,
    data: Vec<u8>,
}

impl Arriving {
    /// Returns the whole message if this is its last part.
    pub fn add(
        &mut self,
        Part { checksum, offset, bytes, last }: Part,
    ) -> Result<Option<Vec<u8>>, MissingPart> {
        if offset == 0 {
            *self = Self { checksum, data: Vec::new() };
        }
        if self.checksum != checksum || self.data.len() as u64 != offset {
            return Err(MissingPart);
        }
        self.data.extend_from_slice(&bytes);
        Ok(last.then(|| std::mem::take(&mut self.data)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_follow_the_links_speed_whatever_its_round_trip() {
        for round_trip in [Duration::from_millis(1), Duration::from_millis(80)] {
            let mut pace = Pace::new(Some(round_trip));
            for (bytes_per_second, expected) in [
                (125e3, SMALLEST_BYTES..=12 << 10),
                (125e6, LARGEST_BYTES..=LARGEST_BYTES),
                (1.25e6, 40 << 10..=70 << 10),
            ] {
                for _ in 0..10 {
                    pace.note(
                        round_trip + Duration::from_secs_f64(pace.part_bytes as f64 / bytes_per_second),
                    );
                }
                assert!(expected.contains(&pace.part_bytes), "{} at {bytes_per_second}", pace.part_bytes);
            }
        }
    }
}
