//! The few replicas of each partition that this gateway uses: choosing, following and calling them.

mod call;
mod codebooks;
mod replica;
mod rotation;
mod survey;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_rpc::Rpc;
use tidemark_vector::Codebook;
use tidemark_wire::{
    Address,
    map::{ClusterMap, NodeState, Role},
    shard::GetProgress,
};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

use call::HedgeBudget;
pub use call::Pace;
pub use replica::Replica;
pub use rotation::Rotation;
pub use survey::{Route, Survey};

use crate::metrics::Metrics;

/// A replica that takes longer over a poll is down. An idle one answers within a commit gap, 250 ms.
const POLL_TIMEOUT: Duration = Duration::from_millis(600);
/// The pause between two polls of a replica, which is about the gap between commits under load.
const POLL_GAP: Duration = Duration::from_millis(20);
/// With many replicas the pause grows, to keep a gateway under 1,000 polls a second...
const POLL_GAP_PER_REPLICA: Duration = Duration::from_millis(1);
/// ...but not so far that those which keep up seem to lag.
const LONGEST_POLL_GAP: Duration = Duration::from_millis(120);
/// Answers to searches say how far a replica is, so while they flow, polls are needed only this often.
const BUSY_POLL_GAP: Duration = Duration::from_millis(250);
/// A replica that gave more answers than this between two polls is busy...
const BUSY_ANSWERS: u64 = 12;
/// ...and is polled once it has gone this long without one.
const ANSWER_GAP: Duration = Duration::from_millis(45);
const DOWN_POLL_GAP: Duration = Duration::from_millis(100);

/// The followed replicas of each partition.
pub type Replicas = Vec<Vec<Arc<Replica>>>;

pub struct Shards {
    env: Env,
    rpc: Rpc,
    partitions: u16,
    replicas: ArcSwap<Replicas>,
    followers: Mutex<BTreeMap<(u16, Address), Follower>>,
    codebooks: ArcSwap<Vec<Arc<Codebook>>>,
    hedges: HedgeBudget,
    metrics: Arc<Metrics>,
}

struct Follower {
    replica: Arc<Replica>,
    task: JoinHandle<()>,
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Shards {
    pub fn start(env: Env, rpc: Rpc, partitions: u16, metrics: Arc<Metrics>) -> Arc<Self> {
        let shards = Arc::new(Self {
            env,
            rpc,
            partitions,
            replicas: ArcSwap::from_pointee(vec![Vec::new(); partitions.into()]),
            followers: Mutex::default(),
            codebooks: ArcSwap::default(),
            hedges: HedgeBudget::default(),
            metrics,
        });
        shards.env.spawn(shards.clone().follow_codebooks());
        shards
    }

    pub fn partitions(&self) -> u16 {
        self.partitions
    }

    pub fn replicas(&self) -> Arc<Replicas> {
        self.replicas.load_full()
    }

    /// Starts following the replicas that `map` gives to the gateway at `me`, and stops following others.
    ///
    /// A change to the map can replace all of a partition's at once, so one that is leaving stands in for each
    /// that has not answered yet. Returns whether any does, in which case this should soon be called again.
    pub fn follow(self: &Arc<Self>, map: &ClusterMap, me: &Address) -> bool {
        let mut followers = self.followers.lock();
        let mut previous = std::mem::take(&mut *followers);
        let mut replicas = vec![Vec::new(); self.partitions.into()];
        for (partition, address) in choose(map, me) {
            let follower = previous.remove(&(partition, address.clone())).unwrap_or_else(|| {
                let replica = Arc::new(Replica::new(address.clone(), partition, self.partitions));
                Follower { task: self.env.spawn(self.clone().poll(replica.clone())), replica }
            });
            replicas[usize::from(partition)].push(follower.replica.clone());
            followers.insert((partition, address), follower);
        }
        let now = Instant::now();
        let is_ready = |replica: &Replica| replica.standing(now).is_ready();
        let unready = |chosen: &Vec<Arc<Replica>>| chosen.iter().filter(|replica| !is_ready(replica)).count();
        let (mut gaps, chosen) = (Vec::from_iter(replicas.iter().map(unready)), followers.len());
        for ((partition, address), follower) in previous {
            let (gaps, listed) = (&mut gaps[usize::from(partition)], map.member(&address));
            if *gaps > 0
                && is_ready(&follower.replica)
                && listed.is_some_and(|it| it.partition == Some(partition))
            {
                *gaps -= 1;
                replicas[usize::from(partition)].push(follower.replica.clone());
                followers.insert((partition, address), follower);
            }
        }
        self.replicas.store(Arc::new(replicas));
        followers.len() > chosen
    }

    async fn poll(self: Arc<Self>, replica: Arc<Replica>) {
        let mut answers = 0;
        loop {
            let before = replica.standing(Instant::now());
            let request = GetProgress { beyond: before.is_ready().then_some(before.applied) };
            replica.note_progress(
                self.rpc.call(&replica.address, &request, Instant::now() + POLL_TIMEOUT).await,
            );

            let (polled, mut last) = (Instant::now(), replica.standing(Instant::now()));
            let busy = last.answers - std::mem::replace(&mut answers, last.answers) > BUSY_ANSWERS;
            let gap = match (last.is_ready(), busy) {
                (false, _) => DOWN_POLL_GAP,
                (true, true) => ANSWER_GAP,
                (true, false) => POLL_GAP,
            };
            let gap =
                gap.max(LONGEST_POLL_GAP.min(POLL_GAP_PER_REPLICA * self.followers.lock().len() as u32));
            loop {
                sleep(gap).await;
                let before = std::mem::replace(&mut last, replica.standing(Instant::now()));
                if !busy || last.answers == before.answers || polled.elapsed() >= BUSY_POLL_GAP {
                    break;
                }
            }
        }
    }

    /// Asks every followed replica that is not down for its progress at once.
    pub async fn refresh(&self, deadline: Instant) {
        let (replicas, now) = (self.replicas(), Instant::now());
        let live =
            replicas.iter().flatten().filter(|replica| replica.standing(now).health != Some(NodeState::Down));
        futures::future::join_all(live.map(async |replica| {
            match self.rpc.call(&replica.address, &GetProgress { beyond: None }, deadline).await {
                Ok(progress) => replica.note_progress(Ok(progress)),
                Err(error) => replica.note_error(&error),
            }
        }))
        .await;
    }
}

/// The replicas that the gateway at `me` follows, by partition.
fn choose(map: &ClusterMap, me: &Address) -> Vec<(u16, Address)> {
    let others = || {
        map.with_role(Role::Gateway).filter(|other| other.state != NodeState::Down && other.address != *me)
    };
    let (place, gateways) = (others().filter(|other| other.address < *me).count(), others().count() + 1);
    let mut chosen = Vec::new();
    for partition in 0..map.settings.partitions {
        let ready = Vec::from_iter(map.scattered_ready(partition));
        let rest = map.replicas(partition).filter(|shard| shard.state != NodeState::Ready);
        let places = rotation::followed(ready.len(), place, gateways);
        // The map may be out of date, so a partition with few ready replicas has its others followed too.
        let spare = rotation::MIN_FOLLOWED.saturating_sub(places.len());
        let followed = places.map(|place| ready[place % ready.len()]).chain(rest.take(spare));
        chosen.extend(followed.map(|shard| (partition, shard.address.clone())));
    }
    chosen.sort();
    chosen
}

#[cfg(test)]
mod tests;
