//! The voters' median wall clock, which a minority of wrong clocks can't drag away.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_core::Timestamp;
use tidemark_wire::Address;
use tokio::time::Instant;

/// How often the other voters are asked. It also bounds how late a reading can be.
pub(crate) const INTERVAL: Duration = Duration::from_millis(250);

/// A silent voter's clock counts for this long, carried forward by the monotonic clock.
const MEMORY: Duration = Duration::from_secs(30);

/// The wall clocks of a majority of the voters, or more.
pub struct VoterClocks {
    /// Of two middle clocks, the earlier: commit times never go back, so running ahead is the lasting harm.
    pub median: Timestamp,
    pub voters: Vec<(Address, Timestamp)>,
}

#[derive(Default)]
pub(crate) struct Clocks(Mutex<BTreeMap<Address, (Timestamp, Instant)>>);

impl Clocks {
    pub fn note(&self, voter: Address, clock: Timestamp) {
        let mut readings = self.0.lock();
        readings.retain(|_, (_, heard)| heard.elapsed() < MEMORY);
        readings.insert(voter, (clock, Instant::now()));
    }

    pub fn read(&self, voters: &BTreeSet<Address>, me: &Address, own: Timestamp) -> Option<VoterClocks> {
        let readings = self.0.lock();
        let reading = |voter: &Address| {
            let (clock, heard) = readings.get(voter).filter(|(_, heard)| heard.elapsed() < MEMORY)?;
            Some(clock.plus_millis(heard.elapsed().as_millis() as u64))
        };
        let clock = |voter: &Address| Some((voter.clone(), if voter == me { own } else { reading(voter)? }));
        let mut clocks: Vec<_> = voters.iter().filter_map(clock).collect();
        clocks.sort_by_key(|(_, clock)| *clock);
        (clocks.len() > voters.len() / 2)
            .then(|| VoterClocks { median: clocks[(clocks.len() - 1) / 2].1, voters: clocks })
    }
}
