//! The few replicas of each partition that this gateway uses: choosing them, and following their progress.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidemark_core::{Level, Partition, Partitioning};
use tidemark_env::Env;
use tidemark_rpc::Rpc;
use tidemark_vector::Codebook;
use tidemark_wire::{
    Address,
    map::{ClusterMap, NodeState, Role},
    shard::WatchProgress,
};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until},
};

use super::{
    codebooks,
    replica::{Replica, Replicas},
    rotation,
    shedding::{HedgeBudget, Shedding},
};
use crate::metrics::Metrics;

/// A replica that takes longer over a poll is down. An idle one answers within a commit gap, 250 ms.
const POLL_TIMEOUT: Duration = Duration::from_millis(600);
/// A replica is polled once it has said nothing for this long, which is about the gap between commits under load.
const POLL_GAP: Duration = Duration::from_millis(20);
/// With many replicas the gap grows, to keep a gateway at 250 polls a second...
const POLL_GAP_PER_REPLICA: Duration = Duration::from_millis(4);
/// ...but not so far that those which keep up seem to lag.
const LONGEST_POLL_GAP: Duration = Duration::from_millis(100);
/// Answers to searches say how far a replica is, but not the rest of its progress. That is asked for this often.
const BUSY_POLL_GAP: Duration = Duration::from_millis(250);
const DOWN_POLL_GAP: Duration = Duration::from_millis(100);

pub struct Shards {
    pub(super) env: Env,
    pub(super) rpc: Rpc,
    /// Shards of any other refuse to read.
    pub(super) era: Option<u64>,
    pub(super) hedges: HedgeBudget,
    pub(super) shedding: Arc<Shedding>,
    pub(super) metrics: Arc<Metrics>,
    /// Those of the partitioning that this gateway uses.
    replicas: Arc<ArcSwap<Replicas>>,
    followers: Mutex<BTreeMap<(Partition, Address), Follower>>,
    codebooks: Arc<ArcSwap<Vec<Arc<Codebook>>>>,
    gateways_per_replica: AtomicU32,
    /// The level that searches follow.
    rules: Mutex<Level>,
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
    pub fn start(
        env: Env,
        rpc: Rpc,
        era: Option<u64>,
        partitioning: Partitioning,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let shards = Arc::new(Self {
            env,
            rpc,
            era,
            replicas: Arc::new(ArcSwap::from_pointee(vec![Vec::new(); partitioning.count().into()])),
            followers: Mutex::default(),
            codebooks: Arc::default(),
            gateways_per_replica: 1.into(),
            rules: Mutex::new(Level::OLDEST),
            hedges: HedgeBudget::default(),
            shedding: Arc::default(),
            metrics,
        });
        shards.env.spawn(codebooks::follow(
            shards.rpc.clone(),
            shards.replicas.clone(),
            shards.codebooks.clone(),
        ));
        shards
    }

    /// From their next polls on, only replicas with this level's words count as ready.
    pub fn follow_rules(&self, level: Level) {
        *self.rules.lock() = level;
    }

    pub fn partitions(&self) -> u16 {
        self.replicas.load().len() as u16
    }

    pub fn replicas(&self) -> Arc<Replicas> {
        self.replicas.load_full()
    }

    /// How many gateways, this one among them, use each replica that it follows.
    pub(super) fn gateways_per_replica(&self) -> u32 {
        self.gateways_per_replica.load(Relaxed)
    }

    /// Those of the codebooks in use that have been fetched.
    pub fn codebooks(&self) -> Arc<Vec<Arc<Codebook>>> {
        self.codebooks.load_full()
    }

    /// Starts following the replicas that `map` gives to the gateway at `me`, and stops following others.
    ///
    /// A change to the map can replace all of a partition's at once, so one that is leaving stands in for each
    /// that has not answered yet. Likewise a split's parents stand in until every child has answered. Returns whether any
    /// does, in which case this should soon be called again.
    pub fn follow(self: &Arc<Self>, map: &ClusterMap, me: &Address) -> bool {
        let mut followers = self.followers.lock();
        let mut previous = std::mem::take(&mut *followers);
        let partitionings = map.partitionings();
        let ((place, gateways), copies) =
            (place_among_gateways(map, me), map.settings.replicas.max(1).into());
        let sharing = gateways * rotation::followed(copies, place, gateways).len() / copies;
        self.gateways_per_replica.store(sharing.max(1) as u32, Relaxed);
        let mut replicas = BTreeMap::<Partition, Vec<Arc<Replica>>>::new();
        for (partition, address) in choose(map, me) {
            let follower = previous.remove(&(partition, address.clone())).unwrap_or_else(|| {
                let replica = Arc::new(Replica::new(address.clone(), partition.number, map.slots(partition)));
                Follower { task: self.env.spawn(self.clone().poll(replica.clone())), replica }
            });
            replicas.entry(partition).or_default().push(follower.replica.clone());
            followers.insert((partition, address), follower);
        }
        let is_ready = |replica: &Replica| replica.standing().is_ready();
        let unready = |chosen: &Vec<Arc<Replica>>| chosen.iter().filter(|replica| !is_ready(replica)).count();
        let mut gaps =
            BTreeMap::from_iter(replicas.iter().map(|(partition, chosen)| (*partition, unready(chosen))));
        let chosen = followers.len();
        for ((partition, address), follower) in previous {
            let gaps = gaps.entry(partition).or_default();
            let listed = map.member(&address);
            if *gaps > 0
                && is_ready(&follower.replica)
                && listed.is_some_and(|it| it.partition == Some(partition))
            {
                *gaps -= 1;
                replicas.entry(partition).or_default().push(follower.replica.clone());
                followers.insert((partition, address), follower);
            }
        }
        let is_live = |partition| replicas.get(&partition).into_iter().flatten().any(|it| is_ready(it));
        let stand_in = partitionings.retiring().filter(|parents| {
            parents.count() == self.partitions() && !partitionings.serving.partitions().all(is_live)
        });
        let used = stand_in.unwrap_or(partitionings.serving).partitions();
        self.replicas.store(Arc::new(used.map(|it| replicas.remove(&it).unwrap_or_default()).collect()));
        followers.len() > chosen || stand_in.is_some()
    }

    async fn poll(self: Arc<Self>, replica: Arc<Replica>) {
        loop {
            let (before, asked) = (replica.standing(), Instant::now());
            // A replica that is avoided for its queue must soon be able to say that the queue has gone.
            let may_wait = before.is_ready() && before.queue_wait < POLL_GAP / 4;
            let request = WatchProgress { beyond: may_wait.then_some(before.applied) };
            let reply = self.rpc.call(&replica.address, &request, asked + POLL_TIMEOUT).await;
            replica.note_progress(reply, asked, *self.rules.lock());
            if !replica.standing().is_ready() {
                sleep(DOWN_POLL_GAP).await;
                continue;
            }
            let gap =
                (POLL_GAP_PER_REPLICA * self.followers.lock().len() as u32).clamp(POLL_GAP, LONGEST_POLL_GAP);
            let latest = Instant::now() + BUSY_POLL_GAP;
            while let Some(due) = replica.standing().heard.map(|heard| latest.min(heard + gap))
                && due > Instant::now()
            {
                sleep_until(due).await;
            }
        }
    }

    /// Asks every followed replica that is not down for its progress at once.
    pub async fn refresh(&self, deadline: Instant) {
        let (replicas, now) = (self.replicas(), Instant::now());
        let live =
            replicas.iter().flatten().filter(|replica| replica.standing().health != Some(NodeState::Down));
        futures::future::join_all(live.map(async |replica| {
            match self.rpc.call(&replica.address, &WatchProgress { beyond: None }, deadline).await {
                Ok(progress) => replica.note_progress(Ok(progress), now, *self.rules.lock()),
                Err(error) => replica.note_error(&error),
            }
        }))
        .await;
    }
}

/// The place of the gateway at `me` among those that are up, and their number.
fn place_among_gateways(map: &ClusterMap, me: &Address) -> (usize, usize) {
    let others = || {
        map.with_role(Role::Gateway).filter(|other| other.state != NodeState::Down && other.address != *me)
    };
    (others().filter(|other| other.address < *me).count(), others().count() + 1)
}

/// The replicas that the gateway at `me` follows, by partition.
fn choose(map: &ClusterMap, me: &Address) -> Vec<(Partition, Address)> {
    let (place, gateways) = place_among_gateways(map, me);
    let mut chosen = Vec::new();
    for partition in map.partitionings().partitions() {
        let ready = Vec::from_iter(map.scattered_ready(partition));
        let rest = map.holders(partition).filter(|shard| shard.state != NodeState::Ready);
        let places = rotation::followed(ready.len(), place, gateways);
        // The map may be out of date, so a partition with few ready replicas has its others followed too.
        let spare = rotation::MIN_FOLLOWED.saturating_sub(places.len());
        let followed = places.map(|place| ready[place % ready.len()]).chain(rest.take(spare));
        chosen.extend(followed.map(|shard| (partition, shard.address.clone())));
    }
    chosen.sort();
    chosen
}
