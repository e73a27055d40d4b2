//! The log role: a voter, the map's keeper, and for each index a sequencer and a batch store.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use tidemark_consensus::{AddressTaken, Barrier, Group, GroupId, Retention, Status, Voter};
use tidemark_core::{Index, PerIndex};
use tidemark_env::{Env, Lane};
use tidemark_map::{Keeper, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Call, Refusal,
    erasure::{Clean, GetErasures, GetRequiredErasure, Survey},
    log::{
        FetchBatches, GetArchived, GetCopies, GetHolds, GetRecords, GetSequencer, IsReady, StoreBatch, Submit,
    },
    map::{ClusterMap, Report},
    recovery::{GetMissingBatches, GetRecoveries},
    seals::{GetOrders, GetOrdersOf, LastEvents},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    ForLeader, LogClient,
    archive::{self, Archive},
    caretaker::{Caretaker, OwnReplica},
    erasure::{self, Cleaner, DEFAULT_ERASURE_INTERVAL},
    health::Health,
    parking,
    readiness::Readiness,
    sequencer::{Driver, Sequencer, State},
    store::{self, BatchStore},
};

/// How often the node looks at its readiness and its free space.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CLOSING_TIME: Duration = Duration::from_secs(2);

/// Why a log node cannot start. Each needs an operator.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Raft(#[from] tidemark_consensus::OpenError),
    #[error(transparent)]
    Batches(#[from] store::OpenError),
}

/// A running log node. Its tasks end when its environment is stopped.
#[derive(Clone)]
pub struct LogNode {
    env: Env,
    map: MapClient,
    keeper: Arc<Keeper>,
    voter: Voter,
    barrier: Barrier,
    erasure_interval: watch::Sender<Duration>,
}

/// What an index has on disk.
#[derive(Clone)]
struct Opened {
    group: Group<State>,
    store: BatchStore,
}

impl LogNode {
    /// Opens the node's data and adds its routes. It does not wait for the cluster to exist.
    pub async fn start(env: Env, rpc: Rpc, router: &Router, map: MapClient) -> Result<Self, StartError> {
        Self::with_retention(env, rpc, router, map, Retention::default()).await
    }

    /// As [`LogNode::start`]. A simulation keeps little of Raft's log, to reach snapshots within seconds.
    pub async fn with_retention(
        env: Env,
        rpc: Rpc,
        router: &Router,
        map: MapClient,
        retention: Retention,
    ) -> Result<Self, StartError> {
        let voter =
            Voter::with_retention(env.clone(), rpc.clone(), map.identity().address.clone(), retention);
        let keeper = Keeper::start(&env, router, voter.clone(), map.clone()).await?;
        let disk = env.disk();
        let archive = env.run(Lane::Io(Index::Keyword), move || Archive::open(disk)).await;
        let archive =
            Arc::new(archive.map_err(|source| store::OpenError::Io { path: "archive".into(), source })?);
        let open = async |index| {
            let group = voter.host(GroupId::Sequencer(index), State::default()).await?;
            Ok::<_, StartError>(Opened {
                group,
                store: BatchStore::open(&env, archive.clone(), index).await?,
            })
        };
        let (keyword, dense, token) =
            tokio::try_join!(open(Index::Keyword), open(Index::Dense), open(Index::Token))?;
        voter.routes(router);

        let erasure_interval = watch::Sender::new(DEFAULT_ERASURE_INTERVAL);
        let barrier = Barrier::start(rpc.clone(), map.log_nodes());
        barrier.follow(map.followed_era());
        let node = Self { env: env.clone(), map, keeper, voter, barrier, erasure_interval };
        // The map can show the state from before a restart for as long as its own group is slow.
        let asked = node.clone();
        router.route(move |IsReady { as_voter }, _| {
            std::future::ready(Ok(
                asked.map.is_ready() && (!as_voter || asked.voter.is_counted(&asked.barrier))
            ))
        });
        env.spawn(node.clone().serve(rpc, router.clone(), PerIndex { keyword, dense, token }, archive));
        Ok(node)
    }

    /// Sets how often the cluster erases sealed content unasked, while this node leads the keyword index.
    pub fn erase_every(&self, interval: Duration) {
        self.erasure_interval.send_replace(interval);
    }

    /// Completes if another process turns out to have this node's address, after which this one should exit.
    pub async fn refused(&self) -> AddressTaken {
        self.voter.refused().await
    }

    /// Hands over the groups that this node leads, so that a planned stop costs no election.
    pub async fn stop(&self) {
        self.voter.stop().await;
    }

    async fn serve(self, rpc: Rpc, router: Router, opened: PerIndex<Opened>, archive: Arc<Archive>) {
        let me = &self.map.identity().address;
        let (room_sender, room) = watch::channel(0);
        let mut queues = PerIndex::default();
        let sequencers = PerIndex::from_fn(|index| {
            let Opened { group, store } = opened[index].clone();
            let (sequencer, queue) = Sequencer::new(index, me.clone(), group, store);
            queues[index] = Some(queue);
            sequencer
        });
        let stores = opened.map(|opened| opened.store.clone());
        let (archive_room_sender, archive_room) = watch::channel(0);
        route_data(&router, self.voter.clone(), &sequencers, &stores);
        let parts = PerIndex::from_fn(|index| (sequencers[index].clone(), opened[index].group.clone()));
        LeaderRoutes { router: &router, rpc: &rpc, parts }.add_all(archive_room);

        // Whoever started the node gets the same error from the map client, and reports it.
        let Ok(map) = self.map.map().await else { return };
        let mut readiness = Readiness::start(&self.env, self.barrier.clone(), self.map.clone());
        let parked_files_are_safe = parking::start(&self.env, me.clone(), rpc.clone(), &router, map.clone());
        let client = LogClient::new(self.env.clone(), rpc.clone(), map.clone());
        client.barrier().follow(self.map.followed_era());
        self.env.spawn(close_for_waiting_shards(self.keeper.clone(), client.clone()));
        let caretakers = PerIndex::from_fn(|index| {
            let driver = Driver {
                env: self.env.clone(),
                index,
                voter: self.voter.clone(),
                group: opened[index].group.clone(),
                client: client.clone(),
                queue: queues[index].take().expect("each index has a queue"),
                map: map.clone(),
                trim_point: self.map.trim_point(),
                room: room.clone(),
                refuses_deletes: sequencers[index].refuses_deletes.clone(),
            };
            self.env.spawn(driver.run());
            self.env.spawn(sequencers[index].clone().watch_untrimmed_deletes());
            let (store, trim_point) = (stores[index].clone(), self.map.trim_point());
            let own = OwnReplica { me: me.clone(), sequencer: sequencers[index].clone() };
            Caretaker::start(&self.env, index, own, store, client.clone(), map.clone(), trim_point)
        });
        route(&router, &caretakers, |call: &GetCopies| call.index, |it, _| async move { Ok(it.status()) });
        route(
            &router,
            &caretakers,
            |call: &GetArchived| call.index,
            |it, call| async move { Ok(it.archived(call.after).await) },
        );
        route(
            &router,
            &caretakers,
            |call: &GetMissingBatches| call.index,
            |it, _| async move { Ok(it.missing()) },
        );
        let health = Health::start(&self.env);
        let cleaner = Cleaner::start(
            self.env.clone(),
            client.clone(),
            opened.keyword.group.clone(),
            stores.clone(),
            caretakers.clone(),
            archive.clone(),
            self.map.trim_point(),
            health.clone(),
        );
        let group = opened.keyword.group.clone();
        router.route(move |_: GetRequiredErasure, _| {
            // One that has just started may have an old disk, or have yet to apply its log.
            let is_ready = group.status().borrow().ready;
            let required = is_ready.then(|| group.read(|state| state.erasures().required));
            std::future::ready(required.ok_or_else(|| Refusal::NotReady("the voter is recovering".into())))
        });
        let asked = cleaner.clone();
        router.pass_on::<Survey>(&rpc);
        router.route(move |call: Clean, _| asked.clone().clean(call).map(Ok));
        let (group, interval) = (opened.keyword.group.clone(), self.erasure_interval.subscribe());
        self.env.spawn(erasure::Leader { group, client: client.clone(), map: map.clone(), interval }.run());
        let trim_point = self.map.trim_point();
        self.env.spawn(archive::tend(
            self.env.clone(),
            archive,
            me.clone(),
            map.clone(),
            trim_point,
            archive_room_sender,
        ));

        let keyword = opened.keyword.group.status();
        self.env.spawn(client.sweep_holds(move || keyword.borrow().leading.is_some()));

        // In a task of its own, so that a disk that hangs can't keep the node's last report standing.
        self.env.spawn(async move {
            loop {
                room_sender.send_replace(stores.keyword.room().await);
                sleep(CHECK_INTERVAL).await;
            }
        });
        loop {
            let has_batches = readiness.has_batches(caretakers.map(Caretaker::held_through));
            let disk_works = self.voter.disk_works() && !health.is_failing();
            let has_data = has_batches && *parked_files_are_safe.borrow();
            let ready = has_data && cleaner.has_caught_up() && disk_works && self.votes_if_it_should(&map);
            let stored_bytes = caretakers.values().map(|caretaker| caretaker.status().disk_bytes).sum();
            let trimmed = caretakers.map(Caretaker::trimmed);
            let mut report = Report { ready, stored_bytes, trimmed, ..Report::default() };
            report.disk.is_failing = !disk_works;
            self.map.set_report(report);
            sleep(CHECK_INTERVAL).await;
        }
    }

    fn votes_if_it_should(&self, map: &watch::Receiver<Arc<ClusterMap>>) -> bool {
        let map = map.borrow().clone();
        match map.member(&self.map.identity().address).filter(|me| me.voter) {
            None => true,
            Some(me) if me.draining => self.voter.is_ready(),
            Some(_) => self.voter.is_counted(&self.barrier),
        }
    }
}

/// Closes the cluster whenever a shard of another era is kept waiting. It may have the last record of deletes, and can't
/// hand those over until an operator has adopted it.
async fn close_for_waiting_shards(keeper: Arc<Keeper>, log: LogClient) {
    let mut has_closed = false;
    loop {
        sleep(CHECK_INTERVAL).await;
        if !keeper.keeps_shard_waiting() {
            has_closed = false;
        } else if !has_closed && log.close(Instant::now() + CLOSING_TIME).await.is_ok() {
            tracing::error!("a shard that waits to be adopted may hold lost seals, so the cluster is closed");
            has_closed = true;
        }
    }
}

fn route_data(
    router: &Router,
    voter: Voter,
    sequencers: &PerIndex<Sequencer>,
    stores: &PerIndex<BatchStore>,
) {
    route(
        router,
        stores,
        |call: &StoreBatch| call.index,
        |it, call| async move { it.store(call.batch).await },
    );
    route(
        router,
        stores,
        |call: &FetchBatches| call.index,
        |it, call| async move { Ok(it.fetch(&call.batches, call.slots, call.commits).await) },
    );
    let sequencers = sequencers.clone();
    router.route(move |GetRecords { index, after, era }, _| {
        let (voter, sequencer) = (voter.clone(), sequencers[index].clone());
        async move {
            let records = sequencer.records(after).await;
            // Only now, since a recovery may have been forced during the wait.
            if era != u64::MAX && era != voter.era() {
                return Err(Refusal::NotReady("the caller follows another era than this node's log".into()));
            }
            records
        }
    });
}

/// The calls that only an index's leader answers.
struct LeaderRoutes<'a> {
    router: &'a Router,
    rpc: &'a Rpc,
    parts: PerIndex<(Sequencer, Group<State>)>,
}

impl LeaderRoutes<'_> {
    fn add_all(&self, archive_room: watch::Receiver<u64>) {
        self.add(|it, call: Submit| async move { it.submit(call).await });
        self.add(|it, call: GetOrders| async move { it.changed_orders(call).await });
        self.add(|it, GetOrdersOf(rule)| async move { it.orders_of(rule).await });
        self.add(|it, call: GetRecoveries| async move { it.recoveries(call.partition).await });
        self.add(|it, _: GetErasures| async move { it.erasures().await });
        self.add(move |it, _: GetSequencer| std::future::ready(it.status(*archive_room.borrow())));
        self.add(|it, call: GetHolds| async move { it.holds(call.owner).await });
        let heard = Arc::new(parking_lot::Mutex::new(LastEvents::default()));
        self.add(move |_, events: LastEvents| {
            let mut heard = heard.lock();
            heard.unite(events);
            std::future::ready(Ok(heard.clone()))
        });
    }

    fn add<C: Call, F>(&self, handler: impl Fn(Sequencer, C) -> F + Clone + Send + Sync + 'static)
    where
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        let parts = self.parts.clone();
        self.router.pass_on::<ForLeader<C>>(self.rpc);
        self.router.route(move |ForLeader { index, mandate, request }, _| {
            let ((sequencer, group), handler) = (parts[index].clone(), handler.clone());
            async move {
                let Status { leader, leading, .. } = group.status().borrow().clone();
                if leading.is_none() {
                    return Err(Refusal::NotLeader { leader });
                }
                if mandate.is_some_and(|mandate| !group.fulfils(&mandate)) {
                    return Err(Refusal::NotReady(format!(
                        "the {index} index's leader has another log than its voters have shown; if their disks \
                         were set back on purpose, restart the node that asked"
                    )));
                }
                handler(sequencer, request).await
            }
        });
    }
}

/// Gives each call to the part that serves its index.
fn route<Part: Clone + Send + Sync + 'static, C: Call, F>(
    router: &Router,
    parts: &PerIndex<Part>,
    index_of: fn(&C) -> Index,
    handler: fn(Part, C) -> F,
) where
    F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
{
    let parts = parts.clone();
    router.route(move |call: C, _| handler(parts[index_of(&call)].clone(), call));
}
