//! Bounds on how wrong the commit times and the watermarks may be, for gateways to add to staleness.
//!
//! The time between two ticks of one leader is known from its monotonic clock. Across an election or an outage,
//! each voter's wall clock is compared with its own earlier reading, so a clock that is wrong throughout does no
//! harm. The longest of those counts, or what the leader's monotonic clock saw if its process ran throughout.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Allowances, CommitStamp, Level, Timestamp};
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
    /// Its highest watermark since it last went back with a declared lead, and how far that may be ahead of the moment that it stands for.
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

    /// Notes a watermark that arrived by `now`, from a clock that is said to be at most `declared_ms` ahead.
    ///
    /// It stands for no later moment than itself less that lead, or than its first arrival. A name can pass to
    /// another machine at any time, so what came before under it never lowers a lead, and raises only an undeclared one
    /// or that of a repeated watermark.
    ///
    /// The writer measured its lead against an answer no older than that to its last watermark, if it had one.
    /// Whatever commit times have lost since then has added to the lead.
    pub fn note_watermark(
        &mut self,
        level: Level,
        writer: &str,
        watermark: Timestamp,
        declared_ms: Option<u64>,
        now: Timestamp,
    ) {
        let known = self.writers.get(writer).copied();
        let lost_ms = self.allowances.lost_since_ms(known.map(|known| known.arrived).unwrap_or_default());
        let lead_ms = declared_ms.unwrap_or(0);
        let is_older_format = level < Level::L3;
        let clock = match known {
            // Sent again, a watermark is no fresher than it was the first time.
            Some(known) if watermark == known.highest => {
                let lead_ms = if is_older_format { 0 } else { lead_ms }.max(known.highest_lead_ms);
                WriterClock { highest_lead_ms: lead_ms, lead_ms, ..known }
            }
            // An older one that gives no lead may be a late duplicate from the same fast clock.
            Some(known) if watermark < known.highest && (is_older_format || declared_ms.is_none()) => {
                WriterClock { lead_ms: lead_ms.max(known.highest_lead_ms), ..known }
            }
            _ => {
                let mut vouched = watermark.minus_millis(lead_ms.saturating_add(lost_ms)).min(now);
                if let Some(known) = known.filter(|_| is_older_format) {
                    vouched = vouched.max(known.highest.minus_millis(known.highest_lead_ms));
                }
                let lead_ms = watermark.millis_since(vouched);
                // After a late duplicate, the writer's next lead is still measured against the earlier answer.
                let arrived =
                    known.filter(|known| watermark < known.highest).map_or(now, |known| known.arrived);
                WriterClock { highest: watermark, highest_lead_ms: lead_ms, lead_ms, arrived }
            }
        };
        self.writers.insert(writer.into(), clock);
    }

    pub fn remove_writer(&mut self, writer: &str) {
        self.writers.remove(writer);
    }

    pub fn note_commit(
        &mut self,
        stamp: &CommitStamp,
        writers: &BTreeMap<String, Timestamp>,
        doubted_from: Option<Timestamp>,
    ) {
        let vouched = self.all_vouched(writers).chain(doubted_from).min();
        if let Some((claimed, vouched)) = stamp.source_time.zip(vouched) {
            self.allowances.note_lead(stamp.commit, claimed.millis_since(vouched));
        }
    }

    /// Each writer's watermark, less its clock's lead.
    pub fn all_vouched(&self, writers: &BTreeMap<String, Timestamp>) -> impl Iterator<Item = Timestamp> {
        writers.iter().map(|(writer, watermark)| self.vouched(writer, *watermark))
    }

    fn vouched(&self, writer: &str, watermark: Timestamp) -> Timestamp {
        watermark.minus_millis(self.writers.get(writer).map_or(0, |clock| clock.lead_ms))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        /// Machines with any clock and any backlog take turns under one name, and their batches take any time.
        /// The figures are whole seconds, so that watermarks often repeat.
        #[test]
        fn a_watermark_never_stands_for_more_than_its_writer_has_delivered(
            sends in vec((0..3i64, -9..9i64, 0..9i64, 0..3i64), 1..40),
        ) {
            let (mut clocks, mut now) = (Clocks::default(), 1000);
            let time = |seconds: i64| Timestamp(1000 * seconds);
            for (pause, skew, behind, delay) in sends {
                now += pause;
                let delivered = now - delay - behind;
                let (watermark, lead_ms) = (time(delivered + skew), 1000 * skew.max(0) as u64);
                clocks.note_watermark(Level::L3, "fleet", watermark, Some(lead_ms), time(now));
                prop_assert!(clocks.vouched("fleet", watermark) <= time(delivered));
            }
        }
    }

    #[test]
    fn a_fast_clock_that_is_set_right_counts_as_right_at_once() {
        let mut clocks = Clocks::default();
        clocks.note_watermark(Level::L3, "fleet", Timestamp(640_000), Some(540_000), Timestamp(100_000));
        clocks.note_watermark(Level::L3, "fleet", Timestamp(101_000), Some(0), Timestamp(101_000));
        assert_eq!(clocks.vouched("fleet", Timestamp(101_000)), Timestamp(101_000));
    }

    #[test]
    fn a_fast_machine_that_takes_over_with_a_backlog_is_as_far_behind_as_it_says() {
        let vouched = |level| {
            let mut clocks = Clocks::default();
            clocks.note_watermark(level, "fleet", Timestamp(100_000), Some(0), Timestamp(100_000));
            clocks.note_watermark(level, "fleet", Timestamp(130_000), Some(60_000), Timestamp(100_000));
            clocks.vouched("fleet", Timestamp(130_000))
        };
        assert_eq!(vouched(Level::L3), Timestamp(70_000));
        assert_eq!(vouched(Level::L2), Timestamp(100_000), "old ticks replay as they ran");
    }
}
