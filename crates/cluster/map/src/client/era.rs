//! The era that a node follows, and its side of the [fence](tidemark_consensus::Fence).
//!
//! A node changes its era only when a recovery tells it to, or when the leader of another era answers its heartbeat. That
//! takes an operator's word, unless the node had an empty folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidemark_consensus::{Barrier, FollowedEra, GroupId, KnownShards};
use tidemark_core::{Level, Since};
use tidemark_env::Env;
use tidemark_rpc::Router;
use tidemark_wire::{
    Address, Call, Refusal,
    fence::{EnterEra, Follower, Inspect, Inspection, Known, LetIn, Voters, VouchFor, WhichEra},
    map::{ClusterMap, Role},
};
use tokio::{
    sync::{Mutex, oneshot, watch},
    time::{Instant, sleep},
};

use super::{MapClient, Shared, notes};
use crate::VOTERS_PATIENCE;

const BARRIER_PATIENCE: Duration = Duration::from_secs(1);

/// The shards that a node would tell a recovery of. Part of the stored format.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shards {
    /// That of the map which `listed` is from.
    era: u64,
    listed: BTreeSet<Address>,
    /// Those that passed the fence on this node's answer, with the era and the map's version then. Each stays until a
    /// later map lists it.
    let_in: BTreeMap<Address, (u64, u64)>,
}

impl Shards {
    fn all(&self) -> BTreeSet<Address> {
        self.listed.iter().chain(self.let_in.keys()).cloned().collect()
    }

    fn follow(&mut self, era: u64, map: &ClusterMap) {
        let listed = BTreeSet::from_iter(map.with_role(Role::Shard).map(|shard| shard.address.clone()));
        self.let_in.retain(|shard, &mut (its_era, version)| {
            its_era == era && !(map.version > version && listed.contains(shard))
        });
        (self.era, self.listed) = (era, listed);
    }
}

/// What the node's files hold.
struct Saved {
    era: Option<u64>,
    shards: Option<Shards>,
    vouched: Vec<Voters>,
}

impl Saved {
    fn known(&self) -> Known {
        Known {
            shards: self.shards.as_ref().map(Shards::all).unwrap_or_default(),
            voters: self.vouched.clone(),
        }
    }
}

pub(super) struct Era {
    pub followed: FollowedEra,
    /// Sent to whenever `followed` is set.
    pub changed: watch::Sender<()>,
    listed: watch::Sender<Option<BTreeSet<Address>>>,
    /// See [`notes::ERA_WITH_SHARD`].
    pub with_shard: watch::Sender<u64>,
    /// Locked throughout each change, so that a shard is either let in before a recovery asks, or not at all.
    saved: Mutex<Saved>,
}

impl Era {
    pub async fn load(env: &Env) -> Self {
        let (with_shard, era, shards, vouched) = tokio::join!(
            notes::load(env, notes::ERA_WITH_SHARD),
            notes::load(env, notes::ERA),
            notes::load::<Shards>(env, notes::SHARDS),
            notes::load(env, notes::VOUCHED)
        );
        Self {
            followed: FollowedEra::new(era),
            changed: watch::Sender::new(()),
            with_shard: watch::Sender::new(with_shard.unwrap_or_default()),
            listed: watch::Sender::new(shards.as_ref().map(|shards| shards.listed.clone())),
            saved: Mutex::new(Saved { era, shards, vouched: vouched.unwrap_or_default() }),
        }
    }

    /// For a folder that has joined a cluster but has no era, as in releases before 0.6.0 or after damage.
    pub fn assume(&self, era: u64) {
        if self.followed.get().is_none() {
            self.followed.set(era);
        }
    }

    pub fn listed_shards(&self) -> KnownShards {
        self.listed.subscribe()
    }
}

impl Shared {
    fn follower(&self) -> Follower {
        let era = self.era.followed.get();
        Follower { role: self.me.role, era, has_had_shard: Since(era == Some(*self.era.with_shard.borrow())) }
    }

    /// Follows the leader that has answered a heartbeat, unless a recovery has moved the node since it `was` sent. A full
    /// disk does not stop that, and the era is saved after a later heartbeat.
    pub(super) async fn follow_leader(&self, was: Option<u64>, era: u64) -> bool {
        let mut saved = match self.era.saved.try_lock() {
            Ok(saved) => saved,
            // Another save may hang with the disk, and heartbeats must go on so that the shard is replaced.
            Err(_) if was == Some(era) => return self.era.followed.get() == was,
            Err(_) => self.era.saved.lock().await,
        };
        if self.era.followed.get() != was {
            return false;
        }
        // An assumed era waits until the shard is ready, so that one which refuses its folder leaves it unchanged.
        let can_wait = was == Some(era) && self.me.role == Role::Shard && !self.report.lock().ready;
        if saved.era != Some(era) && !can_wait && notes::save(&self.env, notes::ERA, era).await {
            saved.era = Some(era);
        }
        self.change_era(era);
        true
    }

    fn change_era(&self, era: u64) {
        let was = self.era.followed.get();
        if was == Some(era) {
            return;
        }
        self.era.followed.set(era);
        if let Some(was) = was {
            tracing::warn!(was, era, "this node follows another log, after a forced recovery");
            self.witness.forget();
        }
        self.era.changed.send_replace(());
    }

    async fn enter(self: Arc<Self>, EnterEra { era, voters }: EnterEra) -> Result<Known, Refusal> {
        let mut saved = self.era.saved.lock().await;
        if saved.era != Some(era) {
            // A sole survivor will ask no shard to vouch for it.
            if self.me.role == Role::Shard {
                let nodes = BTreeSet::from_iter(voters.iter().cloned());
                let forced = GroupId::ALL.map(|it| Voters {
                    era,
                    group: it.to_string(),
                    entry: 0,
                    nodes: nodes.clone(),
                });
                self.save_vouched([&saved.vouched[..], &forced].concat(), &mut saved).await?;
            }
            if !notes::save(&self.env, notes::ERA, era).await {
                return Err(Refusal::DiskFull);
            }
            saved.era = Some(era);
            self.change_era(era);
            self.era.followed.note_forced_on(&voters);
            *self.forced_voters.lock() = voters;
            *self.leader.lock() = None;
            self.leader_version.send_replace(None);
            self.report_now.notify_one();
        }
        Ok(saved.known())
    }

    async fn vouch(self: Arc<Self>, VouchFor(voters): VouchFor) -> Result<Follower, Refusal> {
        let mut saved = self.era.saved.lock().await;
        let covers =
            |own: &Voters| (own.era, &own.group) == (voters.era, &voters.group) && own.entry >= voters.entry;
        if self.follower().is_shard_of(voters.era) && !saved.vouched.iter().any(covers) {
            if saved.era != Some(voters.era) {
                return Err(Refusal::NotReady("the shard has yet to save its era".into()));
            }
            let mut next = saved.vouched.clone();
            next.retain(|own| own.group != voters.group);
            next.push(voters);
            self.save_vouched(next, &mut saved).await?;
        }
        Ok(self.follower())
    }

    async fn save_vouched(&self, voters: Vec<Voters>, saved: &mut Saved) -> Result<(), Refusal> {
        if !notes::save(&self.env, notes::VOUCHED, voters.clone()).await {
            return Err(Refusal::DiskFull);
        }
        saved.vouched = voters;
        Ok(())
    }

    async fn let_in(self: Arc<Self>, LetIn { era, map_version, shards }: LetIn) -> Result<Follower, Refusal> {
        let mut saved = self.era.saved.lock().await;
        if self.era.followed.get() == Some(era) && !shards.is_empty() {
            let mut next = saved.shards.clone().unwrap_or(Shards { era, ..Shards::default() });
            next.let_in.extend(shards.into_iter().map(|shard| (shard, (era, map_version))));
            if saved.shards.as_ref() != Some(&next)
                && !notes::save(&self.env, notes::SHARDS, next.clone()).await
            {
                return Err(Refusal::DiskFull);
            }
            saved.shards = Some(next);
        }
        Ok(self.follower())
    }

    async fn inspect(self: Arc<Self>, _: Inspect) -> Result<Inspection, Refusal> {
        let has_working_voters = self.me.role == Role::Shard
            && self.era.followed.get().is_some()
            && self.answered.lock().elapsed() < VOTERS_PATIENCE
            && self.passes_barrier().await;
        let known = self.era.saved.lock().await.known();
        Ok(Inspection { cluster: self.rpc.cluster(), follower: self.follower(), known, has_working_voters })
    }

    async fn passes_barrier(&self) -> bool {
        let barrier = Barrier::start(self.rpc.clone(), self.log_nodes());
        barrier.follow(self.era.followed.clone());
        barrier.recall(&self.witness.seen_rosters());
        barrier.pass_now(Instant::now() + BARRIER_PATIENCE).await.is_ok()
    }
}

pub(super) fn routes(shared: &Arc<Shared>, router: &Router) {
    let asked = shared.clone();
    router.route(move |_: WhichEra, _| std::future::ready(Ok(asked.follower())));
    route_to_the_end(shared, router, Shared::enter);
    route_to_the_end(shared, router, Shared::let_in);
    route_to_the_end(shared, router, Shared::vouch);
    route_to_the_end(shared, router, Shared::inspect);
}

/// The call is served even if its caller gives up. A save that was left running could undo a later one.
fn route_to_the_end<C: Call, F>(shared: &Arc<Shared>, router: &Router, serve: fn(Arc<Shared>, C) -> F)
where
    F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
{
    let shared = shared.clone();
    router.route(move |call: C, _| {
        let ((reply, replied), served) = (oneshot::channel(), serve(shared.clone(), call));
        shared.env.spawn(async move { drop(reply.send(served.await)) });
        async { replied.await.unwrap_or_else(|_| Err(Refusal::NotReady("the node is stopping".into()))) }
    });
}

pub(super) async fn keep_era_with_shard(client: MapClient) {
    let (env, mut noted) = (&client.0.env, client.0.era.with_shard.subscribe());
    while noted.changed().await.is_ok() {
        let era = *noted.borrow_and_update();
        while env.level() < Level::L8 || !notes::save(env, notes::ERA_WITH_SHARD, era).await {
            sleep(BARRIER_PATIENCE).await;
        }
    }
}

/// Keeps the list of shards as the map has it.
pub(super) async fn keep_shards(client: MapClient) {
    let shared = &*client.0;
    let Ok(mut map) = client.map().await else { return };
    loop {
        let current = map.borrow_and_update().clone();
        if !note_shards(shared, &current).await {
            sleep(BARRIER_PATIENCE).await;
        } else if map.changed().await.is_err() {
            return;
        }
    }
}

/// Returns false if it must be tried again.
async fn note_shards(shared: &Shared, map: &ClusterMap) -> bool {
    let Some(era) = shared.era.followed.get() else { return false };
    let mut next = Shards::default();
    next.follow(era, map);
    shared.era.listed.send_replace(Some(next.listed));
    // A recovery that was cut short is run again, and must then hear of the earlier era's shards. None passes a barrier.
    let is_new_era = shared.era.saved.lock().await.shards.as_ref().is_some_and(|shards| shards.era != era);
    if is_new_era && !shared.passes_barrier().await {
        return false;
    }
    let mut saved = shared.era.saved.lock().await;
    if saved.era != Some(era) {
        return false;
    }
    let mut next = saved.shards.clone().unwrap_or_default();
    next.follow(era, map);
    if saved.shards.as_ref() != Some(&next) && !notes::save(&shared.env, notes::SHARDS, next.clone()).await {
        return false;
    }
    saved.shards = Some(next);
    true
}
