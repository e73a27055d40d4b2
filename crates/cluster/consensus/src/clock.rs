//! The voters' median wall clock, which a minority of wrong clocks can't drag away.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidemark_core::Timestamp;
use tidemark_wire::Address;
use tokio::time::Instant;

use crate::{raft::LEASE, roster::Roster};

/// How often the other voters are asked.
pub(crate) const INTERVAL: Duration = Duration::from_millis(250);

/// Bounds how late a reading can be. A link on which a leader keeps its place must also carry the clocks.
pub(crate) const TIMEOUT: Duration = LEASE;

/// A silent voter's clock counts for this long, carried forward by the monotonic clock.
const MEMORY: Duration = Duration::from_secs(30);

/// The wall clocks of a quorum of the voters, or more.
pub struct VoterClocks {
    /// Of two middle clocks, the earlier: commit times never go back, so running ahead is the lasting harm.
    pub median: Timestamp,
    pub voters: Vec<(Address, Timestamp)>,
}

#[derive(Default)]
pub(crate) struct Clocks(Mutex<BTreeMap<Address, (Timestamp, Instant)>>);

impl Clocks {
    /// The voter read `clock` at some moment since `asked`. Its earlier reading moves only as far as that demands, so
    /// that a slow reply does not look like a clock that was set back.
    ///
    /// For the same reason a first reading is this node's `own` clock, if the reply allows that. Otherwise the delay would
    /// count as time that commit times have lost, and be added to the staleness of every earlier commit for good.
    pub fn note(&self, voter: Address, clock: Timestamp, asked: Instant, own: Timestamp) {
        let mut readings = self.0.lock();
        readings.retain(|_, (_, heard)| heard.elapsed() < MEMORY);
        let possible = clock..=clock.plus_millis(asked.elapsed().as_millis() as u64);
        let carried =
            readings.get(&voter).map(|(clock, heard)| clock.plus_millis(heard.elapsed().as_millis() as u64));
        let first = if possible.contains(&own) { own } else { clock };
        let clock = carried.map_or(first, |carried| carried.clamp(*possible.start(), *possible.end()));
        readings.insert(voter, (clock, Instant::now()));
    }

    pub fn read(&self, roster: &Roster, me: &Address, own: Timestamp) -> Option<VoterClocks> {
        let readings = self.0.lock();
        let reading = |voter: &Address| {
            let (clock, heard) = readings.get(voter).filter(|(_, heard)| heard.elapsed() < MEMORY)?;
            Some(clock.plus_millis(heard.elapsed().as_millis() as u64))
        };
        let clock = |voter: &Address| Some((voter.clone(), if voter == me { own } else { reading(voter)? }));
        let mut clocks: Vec<_> = roster.voters().iter().filter_map(clock).collect();
        clocks.sort_by_key(|(_, clock)| *clock);
        roster
            .is_quorum(|voter| clocks.iter().any(|(heard, _)| heard == voter))
            .then(|| VoterClocks { median: clocks[(clocks.len() - 1) / 2].1, voters: clocks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_reply_does_not_set_a_clock_back_but_a_real_step_does() {
        let (clocks, origin, voter) = (Clocks::default(), Instant::now(), Address::from("voter"));
        let true_ms = || origin.elapsed().as_millis() as i64;
        for (delay_ms, skew_ms, error_ms) in [(5, 0, -5), (120, 0, -5), (5, 0, -5), (5, -9000, -9000)] {
            let (asked, clock) = (Instant::now(), Timestamp(true_ms() + skew_ms));
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            clocks.note(voter.clone(), clock, asked, Timestamp(-60_000));
            let read = clocks.read(&Roster::of([voter.clone()].into()), &"me".into(), Timestamp(0)).unwrap();
            assert_eq!(read.median.0 - true_ms(), error_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_first_reply_does_not_set_a_right_clock_back() {
        for (own_error_ms, error_ms) in [(0, 0), (5000, -800), (-5000, -800)] {
            let (clocks, asked, voter) = (Clocks::default(), Instant::now(), Address::from("voter"));
            tokio::time::sleep(Duration::from_millis(900)).await;
            let own = Timestamp(900 + own_error_ms);
            clocks.note(voter.clone(), Timestamp(100), asked, own);
            let read = clocks.read(&Roster::of([voter].into()), &"me".into(), own).unwrap();
            assert_eq!(read.median.0 - 900, error_ms);
        }
    }
}
