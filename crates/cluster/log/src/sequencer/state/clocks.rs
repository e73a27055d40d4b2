//! Bounds on how wrong the commit times and the watermarks may be, for gateways to add to staleness.
//!
//! The time between two ticks of one leader is known from its monotonic clock. Across an election or an outage,
//! each voter's wall clock is compared with its own earlier reading, so a clock that is wrong throughout does no
//! harm. The longest of those counts, which is enough unless every one of them was set back meanwhile.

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
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clocks {
    pub(super) last: Readings,
    /// How far each writer's watermark may be ahead of the moment that it stands for.
    pub(super) leads_ms: BTreeMap<String, u64>,
    /// The commit time at which each writer's watermark arrived.
    pub(super) arrivals: BTreeMap<String, Timestamp>,
    pub allowances: Allowances,
}

impl Clocks {
    pub fn note_tick(&mut self, previous: Timestamp, time: Timestamp, same_leader: bool, readings: Readings) {
        let last = std::mem::replace(&mut self.last, readings);
        let by_own_clock = |(voter, now): &(Address, Timestamp)| {
            last.voters.iter().find(|(other, _)| other == voter).map(|(_, then)| now.0 - then.0)
        };
        let passed_ms = match self.last.voters.iter().filter_map(by_own_clock).max() {
            _ if same_leader => self.last.monotonic_ms.saturating_sub(last.monotonic_ms),
            Some(longest) if longest < -READING_ERROR_MS => UNKNOWN_GAP_MS,
            longest => longest.unwrap_or(0).max(0) as u64,
        };
        self.allowances.note_tick(previous, time, passed_ms);
    }

    /// Notes a watermark that arrived by `now`, from a clock that is said to be at most `lead_ms` ahead.
    /// Whatever it says, it stands for no later moment than its arrival.
    ///
    /// The writer measured its lead against an answer no older than that to its last watermark, if it had one.
    /// Whatever commit times have lost since then has added to the lead.
    pub fn note_watermark(
        &mut self,
        writer: &str,
        before: Option<Timestamp>,
        watermark: Timestamp,
        lead_ms: u64,
        now: Timestamp,
    ) {
        // Sent again, a watermark is no fresher than it was the first time.
        if before.is_none_or(|before| before < watermark) {
            let earlier = before.map(|before| self.vouched(writer, before));
            let answered = self.arrivals.insert(writer.into(), now).unwrap_or_default();
            let lead_ms = lead_ms.saturating_add(self.allowances.lost_since_ms(answered));
            let vouched = watermark.minus_millis(lead_ms).min(now);
            let lead_ms = watermark.millis_since(earlier.map_or(vouched, |earlier| earlier.max(vouched)));
            self.leads_ms.insert(writer.into(), lead_ms);
        }
    }

    pub fn remove_writer(&mut self, writer: &str) {
        self.leads_ms.remove(writer);
        self.arrivals.remove(writer);
    }

    pub fn note_commit(&mut self, stamp: &CommitStamp, writers: &BTreeMap<String, Timestamp>) {
        let vouched = writers.iter().map(|(writer, watermark)| self.vouched(writer, *watermark)).min();
        if let Some((claimed, vouched)) = stamp.source_time.zip(vouched) {
            self.allowances.note_lead(stamp.commit, claimed.millis_since(vouched));
        }
    }

    fn vouched(&self, writer: &str, watermark: Timestamp) -> Timestamp {
        watermark.minus_millis(self.leads_ms.get(writer).copied().unwrap_or(0))
    }
}
