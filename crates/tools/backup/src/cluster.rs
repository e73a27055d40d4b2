//! Calls to a cluster's nodes, from outside its map. Each is repeated, on other replicas too, until it works or
//! the patience is spent.

use std::{fmt::Display, sync::Arc, time::Duration};

use futures::future::try_join_all;
use tidemark_consensus::{Barrier, Passed};
use tidemark_core::{
    Closure, Commit, CommitStamp, Commits, FieldRoles, Index, Level, Partitioning, PerIndex, SlotRange,
    Stake, View,
};
use tidemark_env::Env;
use tidemark_log::{LogClient, LogError, Submission};
use tidemark_rpc::{CallError, LinkError, Rpc};
use tidemark_seals::Orders;
use tidemark_wire::{
    Address, Refusal,
    log::{Rejection, SequencerStatus},
    map::{ClusterMap, NodeState, Role, Settings, WatchMap},
    receipts::ReceiptKey,
    shard::{self, Addressed, GetProgress, Guarded, Progress, ShardCall},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    error::{Error, Result},
    window::Window,
};

/// Far longer than any one page takes to make. After it, a node that sends nothing is given up for another.
const ATTEMPT_TIME: Duration = Duration::from_secs(20);
/// For the calls that a node answers at once.
const GLANCE_TIME: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const MAP_INTERVAL: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub(crate) env: Env,
    pub(crate) log: LogClient,
    pub(crate) id: u128,
    pub(crate) settings: Settings,
    pub(crate) window: Window,
    rpc: Rpc,
    barrier: Barrier,
    map: watch::Receiver<Arc<ClusterMap>>,
    patience: Duration,
}

/// Why one attempt failed.
pub(crate) struct Failure {
    cause: String,
    /// Trying again would not help.
    is_final: bool,
}

impl Failure {
    pub fn passing(cause: impl Display) -> Self {
        Self { cause: cause.to_string(), is_final: false }
    }

    /// For a removal, which an earlier attempt may have made.
    pub fn unless_gone(outcome: Result<CommitStamp, LogError>) -> Result<(), Self> {
        match outcome {
            Ok(_) | Err(LogError::Rejected(Rejection::NotFound)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn of_call(node: &Address, error: CallError) -> Self {
        let is_final = match &error {
            CallError::Unreachable(link) => link.needs_operator(),
            CallError::Refused(refusal) => matches!(refusal, Refusal::Invalid(_)),
            CallError::Timeout => false,
        };
        Self { cause: format!("{node}: {error}"), is_final }
    }
}

impl From<LogError> for Failure {
    fn from(error: LogError) -> Self {
        let is_final = matches!(
            error,
            LogError::TooLarge { .. }
                | LogError::Rejected(
                    Rejection::TooManyFollowers { .. }
                        | Rejection::TooManyRules { .. }
                        | Rejection::TooManyPastSeals { .. }
                        | Rejection::TooManyHolds { .. }
                )
        );
        Self { cause: error.to_string(), is_final }
    }
}

impl Cluster {
    /// `patience` is how long any one step may keep failing.
    pub async fn connect(env: Env, rpc: Rpc, seeds: Vec<Address>, patience: Duration) -> Result<Self> {
        let first = persist("reach the cluster", patience, async |turn, _| {
            fetch_map(&rpc, &seeds[turn % seeds.len()]).await
        });
        let first = first.await?;
        let (id, settings) = (first.cluster, first.settings.clone());
        rpc.set_cluster(id);
        let (publisher, map) = watch::channel(Arc::new(first));
        let barrier = Barrier::start(rpc.clone(), seeds);
        env.spawn(keep_map_current(rpc.clone(), barrier.clone(), publisher));
        let log = LogClient::new(env.clone(), rpc.clone(), map.clone());
        let window = Window::new(ATTEMPT_TIME.min(patience));
        Ok(Self { env, log, id, settings, window, rpc, barrier, map, patience })
    }

    /// Has `work` write its files at the cluster's level.
    pub async fn at_level<T>(&self, work: impl Future<Output = T>) -> T {
        self.env.at_level(work).await
    }

    /// Returns once the log is in an earlier era than it was, as when a recovery that was forced by mistake is undone. A
    /// connection that has seen that recovery trusts neither the true log's leaders nor its map, so it must be made anew.
    pub async fn until_recovery_is_undone(&self) {
        let mut latest = 0;
        loop {
            let pass = async |barrier: &Barrier| barrier.pass_now(Instant::now() + GLANCE_TIME).await;
            let passed = match pass(&self.barrier).await {
                // It may be waiting for the voter that the recovery was forced on.
                Err(_) => {
                    let seeds = log_nodes(&self.map.borrow());
                    pass(&Barrier::start(self.rpc.clone(), seeds)).await
                }
                passed => passed,
            };
            match passed.map(|it| it.terms.era) {
                Ok(era) if era < latest => return,
                era => latest = era.unwrap_or(latest),
            }
            sleep(MAP_INTERVAL).await;
        }
    }

    /// A name that no other backup or run has.
    pub(crate) fn unique_name(&self) -> String {
        format!("{:016x}", self.env.random())
    }

    /// Repeats an attempt, which is given its deadline.
    pub(crate) async fn retry<T>(
        &self,
        task: &str,
        attempt: impl AsyncFn(Instant) -> Result<T, Failure>,
    ) -> Result<T> {
        persist(task, self.patience, async |_, deadline| attempt(deadline).await).await
    }

    /// Commits at or after every write that has been acknowledged.
    pub(crate) async fn newest(&self) -> Result<PerIndex<CommitStamp>> {
        self.retry("learn the newest commits", async |deadline| self.pass_barrier(deadline).await).await
    }

    /// The same, from a log that no forced recovery had replaced when this was called. Replaced voters still pass barriers,
    /// and their commits still get later, without the seals since. But they [confirm no write](tidemark_consensus::Fence).
    pub(crate) async fn newest_past_the_fence(&self) -> Result<PerIndex<CommitStamp>> {
        let ask = async |deadline| {
            let confirmed = self.log.submit(Index::Keyword, Submission::default(), deadline).await?;
            let newest = Some(self.pass_barrier(deadline).await?);
            let newest = newest.filter(|it| it.keyword.commit >= confirmed.commit);
            newest.ok_or_else(|| Failure::passing("a forced recovery has replaced the voters that answer"))
        };
        self.retry("have the log confirm its newest commits", ask).await
    }

    pub(crate) async fn pass_barrier(&self, deadline: Instant) -> Result<PerIndex<CommitStamp>, Failure> {
        Ok(self.barrier.pass_now(deadline).await.map_err(Failure::passing)?.stamps)
    }

    /// Why analysts are kept out, if they are.
    pub async fn closure(&self) -> Result<Option<Closure>> {
        Ok(self.passed().await?.terms.closure)
    }

    pub async fn may_lack_seals(&self) -> Result<bool> {
        Ok(self.passed().await?.terms.may_lack_seals())
    }

    pub(crate) fn has_gateway(&self) -> bool {
        self.map.borrow().with_role(Role::Gateway).any(|node| node.state != NodeState::Down)
    }

    pub(crate) async fn submit(&self, index: Index, submission: Submission) -> Result<CommitStamp> {
        self.retry("write to the log", async |_| Ok(self.try_submit(index, submission.clone()).await?)).await
    }

    pub(crate) async fn try_submit(
        &self,
        index: Index,
        submission: Submission,
    ) -> Result<CommitStamp, LogError> {
        self.window.carry(async |deadline| self.log.submit(index, submission, deadline).await).await
    }

    /// All that a barrier reports.
    pub(crate) async fn passed(&self) -> Result<Arc<Passed>> {
        let pass = async |deadline| self.barrier.pass_now(deadline).await.map_err(Failure::passing);
        self.retry("reach the log's voters", pass).await
    }

    pub(crate) async fn roles(&self) -> Result<FieldRoles> {
        Ok(self.passed().await?.terms.ranking.newest_roles().as_ref().clone())
    }

    pub(crate) async fn seal_orders(&self) -> Result<Orders> {
        let ask = async |deadline| self.log.seal_orders(deadline).await.map_err(Failure::passing);
        self.retry("read the seal rules", ask).await
    }

    /// Adds `inherited` to the cluster's receipt keys, and returns them all.
    pub(crate) async fn receipt_keys(&self, inherited: &[ReceiptKey]) -> Result<Vec<ReceiptKey>> {
        let ask = async |deadline| {
            let log_nodes = log_nodes(&self.map.borrow());
            let keys =
                tidemark_map::receipt_keys(&self.env, &self.rpc, &log_nodes, inherited.into(), deadline);
            keys.await.map_err(Failure::passing)
        };
        self.retry("reach the keys for receipts", ask).await
    }

    pub(crate) async fn sequencer(&self, index: Index) -> Result<SequencerStatus> {
        let ask = async |deadline| self.log.status(index, deadline).await.map_err(Failure::passing);
        self.retry("reach the log's leader", ask).await
    }

    /// The partitions that serve just now. A split may replace them at any time, so calls name a slot instead.
    pub(crate) fn serving(&self) -> Partitioning {
        self.map.borrow().serving()
    }

    pub(crate) fn slot_ranges(&self) -> impl Iterator<Item = SlotRange> {
        let serving = self.serving();
        serving.partitions().map(move |partition| serving.slots(partition))
    }

    /// Asks any replica that has this slot, and shares the history of `at`. `call` is given that replica's slots, which also
    /// come with the reply.
    pub(crate) async fn ask<C: ShardCall>(
        &self,
        slot: u16,
        at: &PerIndex<CommitStamp>,
        call: impl Fn(SlotRange) -> C,
    ) -> Result<(SlotRange, C::Reply)> {
        self.on_replicas("read", slot, async |replica, slots, _| {
            let request = addressed(self.env.level(), slots, at, call(slots));
            Ok((
                slots,
                self.window.carry(async |deadline| self.call(replica, &request, deadline).await).await?,
            ))
        })
        .await
    }

    /// As [`Self::ask`], about the replica's newest view, once that has reached `least`. It needs no hold.
    pub(crate) async fn ask_newest<C: ShardCall>(
        &self,
        slot: u16,
        least: Commits,
        call: impl Fn(SlotRange, View) -> C,
    ) -> Result<C::Reply> {
        self.on_replicas("read", slot, async |replica, slots, deadline| {
            let applied = self.progress(slots, replica, behind(least)).await?.applied;
            let at = applied.map(|stamp| stamp.commit);
            self.call(
                replica,
                &addressed(self.env.level(), slots, &applied, call(slots, View { at, seals: at })),
                deadline,
            )
            .await
        })
        .await
    }

    async fn call<C: ShardCall>(
        &self,
        replica: &Address,
        request: &Addressed<C>,
        deadline: Instant,
    ) -> Result<C::Reply, Failure> {
        let reply = async {
            let answer = self.rpc.transfer(replica, request, deadline).await?.answers.pop();
            let reply = answer.ok_or(LinkError::Malformed)?.1?;
            Ok(shard::decode(&reply).ok_or(LinkError::Malformed)?)
        };
        reply.await.map_err(|error| Failure::of_call(replica, error))
    }

    /// Each partition's progress, once it has applied all that has been acknowledged.
    pub(crate) async fn current_progress(&self) -> Result<Vec<Progress>> {
        let newest = self.newest().await?.map(|stamp| stamp.commit);
        try_join_all(self.slot_ranges().map(|slots| self.wait_for(slots.start, behind(newest)))).await
    }

    /// Waits until a replica that has this slot is ready, and `obstacle` finds nothing in its progress.
    pub(crate) async fn wait_for(
        &self,
        slot: u16,
        obstacle: impl Fn(&Progress) -> Option<&'static str>,
    ) -> Result<Progress> {
        self.on_replicas("wait for", slot, async |replica, slots, _| {
            self.progress(slots, replica, &obstacle).await
        })
        .await
    }

    async fn progress(
        &self,
        slots: SlotRange,
        replica: &Address,
        obstacle: impl Fn(&Progress) -> Option<&'static str>,
    ) -> Result<Progress, Failure> {
        let call = self.rpc.call(replica, &GetProgress, Instant::now() + GLANCE_TIME);
        let progress = call.await.map_err(|error| Failure::of_call(replica, error))?;
        let is_ready = progress.ready && progress.slots == Some(slots);
        match if is_ready { obstacle(&progress) } else { Some("it is catching up") } {
            Some(obstacle) => Err(Failure::passing(format_args!("{replica}: {obstacle}"))),
            None => Ok(progress),
        }
    }

    /// Tries the ready replicas in turn, from one chosen at random so that they share the work.
    async fn on_replicas<T>(
        &self,
        verb: &str,
        slot: u16,
        attempt: impl AsyncFn(&Address, SlotRange, Instant) -> Result<T, Failure>,
    ) -> Result<T> {
        let first = usize::from(self.env.random() as u16);
        let task = format!("{verb} partition {}", self.serving().of_slot(slot));
        persist(&task, self.patience, async |turn, deadline| {
            let map = self.map.borrow().clone();
            let partition = map.serving().of_slot(slot);
            let ready: Vec<_> = map.holders(partition).filter(|it| it.state == NodeState::Ready).collect();
            let place = (first + turn).checked_rem(ready.len());
            let place = place.ok_or_else(|| Failure::passing("it has no ready replica"))?;
            attempt(&ready[place].address, map.slots(partition), deadline).await
        })
        .await
    }
}

fn addressed<C: ShardCall>(
    level: Level,
    slots: SlotRange,
    at: &PerIndex<CommitStamp>,
    call: C,
) -> Addressed<C> {
    let history = at.map(|stamp| (stamp.commit, stamp.hash));
    Addressed::new(
        slots,
        vec![shard::encode(
            level,
            &Guarded {
                history,
                fence: Commit::ZERO,
                rules: None,
                stake: Stake::CLUSTER,
                scope: shard::Scope::Whole,
                call,
            },
        )],
    )
}

fn behind(least: Commits) -> impl Fn(&Progress) -> Option<&'static str> {
    move |progress| {
        (!progress.applied.map(|stamp| stamp.commit).reaches(&least)).then_some("it is behind the log")
    }
}

async fn persist<T>(
    task: &str,
    patience: Duration,
    attempt: impl AsyncFn(usize, Instant) -> Result<T, Failure>,
) -> Result<T> {
    let (started, mut turn) = (Instant::now(), 0);
    loop {
        match attempt(turn, Instant::now() + ATTEMPT_TIME.min(patience)).await {
            Ok(outcome) => return Ok(outcome),
            Err(Failure { cause, is_final }) if is_final || started.elapsed() >= patience => {
                return Err(Error::Cluster { task: task.into(), cause });
            }
            Err(_) => sleep(RETRY_PAUSE).await,
        }
        turn += 1;
    }
}

async fn fetch_map(rpc: &Rpc, node: &Address) -> Result<ClusterMap, Failure> {
    let update = rpc.call(node, &WatchMap { known: 0, wait_ms: 0 }, Instant::now() + GLANCE_TIME).await;
    let update = update.map_err(|error| Failure::of_call(node, error))?;
    update.map(|update| update.map).ok_or_else(|| Failure::passing("`tidemark init` has not been run"))
}

fn log_nodes(map: &ClusterMap) -> Vec<Address> {
    map.with_role(Role::Log).map(|node| node.address.clone()).collect()
}

async fn keep_map_current(rpc: Rpc, barrier: Barrier, publisher: watch::Sender<Arc<ClusterMap>>) {
    while !publisher.is_closed() {
        sleep(MAP_INTERVAL).await;
        let known = publisher.borrow().clone();
        let log_nodes = log_nodes(&known);
        for node in &log_nodes {
            if let Ok(map) = fetch_map(&rpc, node).await
                && map.version > known.version
            {
                publisher.send_replace(Arc::new(map));
                break;
            }
        }
        barrier.set_seeds(log_nodes);
    }
}
