//! Bounds on how wrong the commit times and the watermarks may be, for gateways to add to staleness.
//!
//! The time between two ticks of one leader is known from its monotonic clock. Across an election or an outage,
//! each voter's wall clock is compared with its own earlier reading, so a clock that is wrong throughout does no
//! harm. The longest of those counts, or what the leader's monotonic clock saw if its process ran throughout.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Allowances, CommitStamp, Timestamp};
use tidemark_wire::Address;

/// Stands for an outage that nothing measured: ten years.
const UNKNOWN_GAP_MS: u64 = 10 * 365 * 24 * 3600 * 1000;

/// Another voter's clock is carried forward from its last answer, in whole milliseconds.
const READING_ERROR_MS: i64 = 5;

/// What the leader knew of clocks when it proposed a tick.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    /// The leader's monotonic clock.
    pub monotonic_ms: u64,
    /// The wall clocks of a majority of the voters, or more.
    pub voters: Vec<(Address, Timestamp)>,
    /// At least this long has passed since the previous commit, by the leader's monotonic clock.
    pub watched_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clocks {
    pub(super) last: Readings,
    pub(super) writers: BTreeMap<String, WriterClock>,
    pub allowances: Allowances,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriterClock {
    /// Its highest watermark so far, and how far that may be ahead of the moment that it stands for.
    pub highest: Timestamp,
    pub highest_lead_ms: u64,
    /// The same for its last watermark.
    pub lead_ms: u64,
    /// The commit time at which the highest arrived.
    pub arrived: Timestamp,
}

impl Readings {
    /// How far each voter's clock has moved since these readings.
    fn advances_ms(&self, voters: &[(Address, Timestamp)]) -> impl Iterator<Item = i64> {
        voters.iter().filter_map(|(voter, now)| {
            self.voters.iter().find(|(other, _)| other == voter).map(|(_, then)| now.0 - then.0)
        })
    }
}

impl Clocks {
    /// The shortest time since the last tick that a voter's clock shows, leaving out those that were set back.
    pub fn least_passed_ms(&self, voters: &[(Address, Timestamp)]) -> Option<u64> {
        self.last.advances_ms(voters).next()?;
        Some(self.last.advances_ms(voters).filter_map(|ms| u64::try_from(ms).ok()).min().unwrap_or(0))
    }

    pub fn note_tick(&mut self, previous: Timestamp, time: Timestamp, same_leader: bool, readings: Readings) {
        let last = std::mem::replace(&mut self.last, readings);
        let passed_ms = match last.advances_ms(&self.last.voters).max() {
            _ if same_leader => self.last.monotonic_ms.saturating_sub(last.monotonic_ms),
            Some(longest) if longest < -READING_ERROR_MS => UNKNOWN_GAP_MS,
            longest => longest.unwrap_or(0).max(0) as u64,
        };
        self.allowances.note_tick(previous, time, passed_ms.max(self.last.watched_ms));
    }

    /// Notes a watermark that arrived by `now`, from a clock that is said to be at most `lead_ms` ahead.
    /// Whatever it says, it stands for no later moment than its arrival.
    ///
    /// The writer measured its lead against an answer no older than that to its last watermark, if it had one.
    /// Whatever commit times have lost since then has added to the lead.
    pub fn note_watermark(&mut self, writer: &str, watermark: Timestamp, lead_ms: u64, now: Timestamp) {
        let known = self.writers.get(writer).copied();
        let clock = match known {
            // Sent again, a watermark is no fresher than it was the first time.
            Some(known) if watermark == known.highest => {
                WriterClock { lead_ms: known.highest_lead_ms, ..known }
            }
            // An older one may be a late duplicate, or come from another machine with a lead of its own.
            Some(known) if watermark < known.highest => {
                WriterClock { lead_ms: lead_ms.max(known.highest_lead_ms), ..known }
            }
            _ => {
                let answered = known.map(|known| known.arrived).unwrap_or_default();
                let lead_ms = lead_ms.saturating_add(self.allowances.lost_since_ms(answered));
                let vouched = watermark.minus_millis(lead_ms).min(now);
                let earlier = known.map(|known| known.highest.minus_millis(known.highest_lead_ms));
                let lead_ms = watermark.millis_since(earlier.map_or(vouched, |earlier| earlier.max(vouched)));
                WriterClock { highest: watermark, highest_lead_ms: lead_ms, lead_ms, arrived: now }
            }
        };
        self.writers.insert(writer.into(), clock);
    }

    pub fn remove_writer(&mut self, writer: &str) {
        self.writers.remove(writer);
    }

    pub fn note_commit(&mut self, stamp: &CommitStamp, writers: &BTreeMap<String, Timestamp>) {
        let vouched = writers.iter().map(|(writer, watermark)| self.vouched(writer, *watermark)).min();
        if let Some((claimed, vouched)) = stamp.source_time.zip(vouched) {
            self.allowances.note_lead(stamp.commit, claimed.millis_since(vouched));
        }
    }

    fn vouched(&self, writer: &str, watermark: Timestamp) -> Timestamp {
        watermark.minus_millis(self.writers.get(writer).map_or(0, |clock| clock.lead_ms))
    }
}
