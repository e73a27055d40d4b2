//! The fence, which keeps a log that a forced recovery has replaced from confirming writes.
//!
//! The replaced voters may only have been frozen or cut off. They never hear of the recovery, and no clock tells them
//! that they have been away. So it rests on two sets that must meet:
//!
//! - A write is confirmed only if, asked after its commit, every voter or any one shard is still in its era.
//! - A recovery ends only once a voter and every shard have saved the new era, but for shards that are switched off.
//!
//! Say that A and B are frozen, a recovery is forced on C, and they wake. They commit a write, but C and every shard
//! say no. Changes of voters and new shards pass the fence too, or A and B could find others to ask.
//! A voter's yes counts only once a shard has vouched for it, as `replica/vouching.rs` explains.
//!
//! The voters answer in their replies to `Confirm`, which a write waits for anyway. A shard is asked only if one is late.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidemark_rpc::Rpc;
use tidemark_wire::{Address, Call, fence::Follower};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// How long the last voters have once a majority has answered, before a shard is asked.
pub(crate) const GRACE: Duration = Duration::from_millis(2);
/// Once a voter has been late, shards are asked at once for this long. So a dead voter delays one write a second.
const WARY_FOR: Duration = Duration::from_secs(1);

/// How long the shards that were asked have, before twice as many more are.
const HEDGE: Duration = Duration::from_millis(20);
/// A shard that was silent for this long is asked again.
const PATIENCE: Duration = Duration::from_secs(2);
/// And one that has said no or is down, after this.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The shards on a node's map, or none while it does not know.
pub type KnownShards = watch::Receiver<Option<BTreeSet<Address>>>;

/// Asks the shards, on behalf of one log node.
pub struct Fence {
    rpc: Rpc,
    shards: Mutex<KnownShards>,
    /// The shard that answered last is asked first.
    favourite: Mutex<Option<Address>>,
    wary_until: Mutex<Instant>,
}

impl Fence {
    pub(crate) fn new(rpc: Rpc) -> Self {
        let shards = Mutex::new(watch::channel(Some(BTreeSet::new())).1);
        Self { rpc, shards, favourite: Mutex::default(), wary_until: Mutex::new(Instant::now()) }
    }

    pub fn set_shards(&self, shards: KnownShards) {
        *self.shards.lock() = shards;
    }

    fn shards(&self) -> Option<BTreeSet<Address>> {
        self.shards.lock().borrow().clone()
    }

    /// A cluster that has yet to get a shard has no fence. It holds no filing, and must outlast a voter to get one.
    pub(crate) fn is_open(&self) -> bool {
        self.shards.lock().borrow().as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub(crate) fn is_wary(&self) -> bool {
        Instant::now() < *self.wary_until.lock()
    }

    pub(crate) fn note_late_voter(&self) {
        *self.wary_until.lock() = Instant::now() + WARY_FOR;
    }

    /// Returns once any one shard has answered that it follows `era`, however long that takes.
    pub async fn ask_shards(&self, era: u64, question: &impl Call<Reply = Follower>) {
        self.ask_among(|| self.shards().unwrap_or_default(), era, question).await;
    }

    /// As [`Self::ask_shards`], for a caller that knows the shards better than the node's map does.
    pub async fn ask_among(
        &self,
        shards: impl Fn() -> BTreeSet<Address>,
        era: u64,
        question: &impl Call<Reply = Follower>,
    ) {
        let ask = async |shard: Address| loop {
            match self.rpc.call(&shard, question, Instant::now() + PATIENCE).await {
                Ok(answer) if answer.is_shard_of(era) => return shard,
                _ => sleep(RETRY_PAUSE).await,
            }
        };
        let (mut asked, mut answers) = (BTreeSet::new(), FuturesUnordered::new());
        let mut next = Vec::from_iter(self.favourite());
        loop {
            if next.is_empty() {
                let others = shards().into_iter().filter(|shard| !asked.contains(shard));
                next.extend(others.take(asked.len() + 1));
            }
            asked.extend(next.iter().cloned());
            answers.extend(next.drain(..).map(ask));
            tokio::select! {
                biased;
                Some(shard) = answers.next() => return *self.favourite.lock() = Some(shard),
                () = sleep(HEDGE) => {}
            }
        }
    }

    /// Asks every shard once, whatever they answer.
    pub(crate) async fn tell_shards(&self, news: &impl Call) {
        let (shards, deadline) = (self.shards().unwrap_or_default(), Instant::now() + PATIENCE);
        join_all(shards.iter().map(|shard| self.rpc.call(shard, news, deadline))).await;
    }

    /// One that has left the map may have been left out of a recovery.
    fn favourite(&self) -> Option<Address> {
        let shards = self.shards.lock();
        let is_listed = |shard: &Address| shards.borrow().as_ref().is_some_and(|all| all.contains(shard));
        self.favourite.lock().clone().filter(is_listed)
    }
}
