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
//!
//! A shard's yes is wrong if its disk is from before the recovery, or if it was named as switched off and runs. So a no outweighs
//! any yes: each voter keeps asking around, and one that finds [its log replaced](is_replaced) confirms no write and answers no
//! barrier. Nor does one that has not asked lately, as after a start or a pause.
//!
//! A cut hides a recovery as a pause does. So a voter that had no yes for a while asks around again before the next one counts.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidemark_core::Level;
use tidemark_env::Env;
use tidemark_rpc::{CallError, Detours, Router, Rpc};
use tidemark_wire::{
    Address, Call,
    fence::{Follower, LetIn, VouchFor, WhichEra},
    map::Role,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::is_counted_era;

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

/// Whether a node's answer shows that a recovery has replaced the log of `era`.
///
/// A recovery that no shard has followed may be a mistake, beside voters that work. Its word counts only while the log
/// does not `have_most_shards`. So does that of a log node with no vote in this log, which may lead a mistake of its own.
pub fn is_replaced(era: u64, answer: Follower, is_voter: bool, have_most_shards: bool) -> bool {
    let is_sure = answer.role == Role::Shard || is_voter && answer.has_had_shard.0;
    answer.era.is_some_and(|later| later > era && (is_sure && !is_counted_era(later) || !have_most_shards))
}

/// What the node's last round of asking has found.
#[derive(Clone, Copy)]
struct Outlook {
    /// The logs of all eras below this have been replaced.
    replaced_below: u64,
    /// When that round began. None before the first.
    asked: Option<Instant>,
}

/// Asks the shards, on behalf of one log node.
pub struct Fence {
    env: Env,
    rpc: Rpc,
    detours: Detours,
    me: Address,
    /// Those that may pass a call on to a shard.
    log_nodes: Arc<Mutex<BTreeSet<Address>>>,
    /// None on a node that does not ask around.
    outlook: Mutex<Option<Outlook>>,
    /// When a shard or all the voters last said yes.
    backed: Mutex<Instant>,
    /// When they last did so after a long silence.
    returned: watch::Sender<Instant>,
    shards: Mutex<KnownShards>,
    /// The shard that answered last is asked first.
    favourite: Mutex<Option<Address>>,
    wary_until: Mutex<Instant>,
}

impl Fence {
    /// How long a round of asking counts. It is less than it takes to force a recovery, open it and seal.
    pub const GOOD_FOR: Duration = Duration::from_secs(3);

    pub(crate) fn new(env: Env, rpc: Rpc, me: Address, log_nodes: Arc<Mutex<BTreeSet<Address>>>) -> Self {
        Self {
            env,
            detours: Detours::new(rpc.clone()),
            rpc,
            me,
            log_nodes,
            outlook: Mutex::default(),
            backed: Mutex::new(Instant::now()),
            returned: watch::Sender::new(Instant::now()),
            shards: Mutex::new(watch::channel(Some(BTreeSet::new())).1),
            favourite: Mutex::default(),
            wary_until: Mutex::new(Instant::now()),
        }
    }

    pub(crate) fn routes(&self, router: &Router) {
        router.pass_on::<WhichEra>(&self.rpc).pass_on::<VouchFor>(&self.rpc).pass_on::<LetIn>(&self.rpc);
    }

    /// Goes round a cut link, through another log node. Those of level 7 can't pass these calls on.
    pub async fn call<C: Call + Clone>(
        &self,
        node: &Address,
        call: &C,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        let helpers = || match self.env.level() >= Level::L8 {
            true => self.log_nodes.lock().iter().filter(|it| **it != self.me).cloned().collect(),
            false => Vec::new(),
        };
        self.detours.call(node, helpers, call, deadline).await.outcome
    }

    /// Says that the logs of all eras below this one have been replaced, and that later ones had not when the node `asked`.
    pub fn set_outlook(&self, replaced_below: u64, asked: Option<Instant>) {
        *self.outlook.lock() = Some(Outlook { replaced_below, asked });
    }

    /// Notes a yes from a shard or from every voter. After a long silence, it shuts the fence until the node has asked around.
    pub fn note_backing(&self) {
        let mut backed = self.backed.lock();
        if backed.elapsed() >= Self::GOOD_FOR {
            self.returned.send_replace(Instant::now());
        }
        *backed = Instant::now();
    }

    pub fn is_backed_since(&self, time: Instant) -> bool {
        *self.backed.lock() > time
    }

    /// Lets a yes that comes within this time pass for one after no silence, since the node is asking everyone anyway.
    pub fn expect_backing(&self, within: Duration) {
        let lapses = Instant::now() + within;
        *self.backed.lock() = lapses.checked_sub(Self::GOOD_FOR).unwrap_or_else(Instant::now);
    }

    /// Changes whenever a yes ends a long silence.
    pub fn returns(&self) -> watch::Receiver<Instant> {
        self.returned.subscribe()
    }

    /// Whether the node has lately asked around, and found no sign that the log of this era has been replaced.
    pub(crate) fn is_clear(&self, era: u64) -> bool {
        let is_fresh = |asked: Instant| asked >= *self.returned.borrow() && asked.elapsed() < Self::GOOD_FOR;
        self.outlook.lock().is_none_or(|it| era >= it.replaced_below && it.asked.is_some_and(is_fresh))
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
    pub async fn ask_shards(&self, era: u64, question: &(impl Call<Reply = Follower> + Clone)) {
        self.ask_among(|| self.shards().unwrap_or_default(), era, question).await;
    }

    /// As [`Self::ask_shards`], for a caller that knows the shards better than the node's map does.
    pub async fn ask_among(
        &self,
        shards: impl Fn() -> BTreeSet<Address>,
        era: u64,
        question: &(impl Call<Reply = Follower> + Clone),
    ) {
        let ask = async |shard: Address| loop {
            match self.call(&shard, question, Instant::now() + PATIENCE).await {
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
                Some(shard) = answers.next() => {
                    *self.favourite.lock() = Some(shard);
                    return self.note_backing();
                }
                () = sleep(HEDGE) => {}
            }
        }
    }

    /// Asks every shard once, whatever they answer.
    pub(crate) async fn tell_shards(&self, news: &(impl Call + Clone)) {
        let (shards, deadline) = (self.shards().unwrap_or_default(), Instant::now() + PATIENCE);
        join_all(shards.iter().map(|shard| self.call(shard, news, deadline))).await;
    }

    /// One that has left the map may have been left out of a recovery.
    fn favourite(&self) -> Option<Address> {
        let shards = self.shards.lock();
        let is_listed = |shard: &Address| shards.borrow().as_ref().is_some_and(|all| all.contains(shard));
        self.favourite.lock().clone().filter(is_listed)
    }
}
