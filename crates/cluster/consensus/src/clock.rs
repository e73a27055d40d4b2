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

#[derive(Default)]
pub(crate) struct Clocks(Mutex<BTreeMap<Address, (Timestamp, Instant)>>);

impl Clocks {
    pub fn note(&self, voter: Address, clock: Timestamp) {
        let mut readings = self.0.lock();
        readings.retain(|_, (_, heard)| heard.elapsed() < MEMORY);
        readings.insert(voter, (clock, Instant::now()));
    }

    /// Of two middle clocks it takes the earlier: commit times never go back, so running ahead is the lasting harm.
    pub fn median(&self, voters: &BTreeSet<Address>, me: &Address, own: Timestamp) -> Option<Timestamp> {
        let readings = self.0.lock();
        let reading = |voter: &Address| {
            let (clock, heard) = readings.get(voter).filter(|(_, heard)| heard.elapsed() < MEMORY)?;
            Some(clock.plus_millis(heard.elapsed().as_millis() as u64))
        };
        let mut clocks: Vec<_> =
            voters.iter().filter_map(|voter| if voter == me { Some(own) } else { reading(voter) }).collect();
        clocks.sort_unstable();
        (clocks.len() > voters.len() / 2).then(|| clocks[(clocks.len() - 1) / 2])
    }
}
