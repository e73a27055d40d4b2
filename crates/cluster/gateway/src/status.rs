//! What operators ask: the cluster's state and use, and decisions about nodes.
//!
//! These are needed most when parts are down, so each source gets a short time, and what is last known
//! stands in for one that does not answer.

use std::time::Duration;

use futures::future::{join, join_all, join3, join4};
use tidemark_api::{
    ApiError, IndexStatus, LogRetention, NodeRole, NodeState, NodeStatus, NodeUsage, Status, Usage,
    WriterStatus, ZoneShortfall,
};
use tidemark_core::{Commit, Commits, Index, PerIndex};
use tidemark_map::AdminError;
use tidemark_rpc::CallError;
use tidemark_wire::{
    Address,
    log::{CopiesStatus, IsReady, SequencerStatus},
    map::{self, Member, NodeAction, Role},
    shard::GetUsage,
};
use tokio::time::Instant;

use crate::{
    cluster::Cluster,
    error::{not_found, unavailable},
    holds,
    shards::Survey,
    write::SUBMIT_TIMEOUT,
};

const PATIENCE: Duration = Duration::from_millis(400);
const USAGE_PATIENCE: Duration = Duration::from_secs(1);
/// A gateway whose last barrier is older is not ready.
const BARRIER_AGE: Duration = Duration::from_secs(1);

/// All that the metrics say of the cluster.
pub struct Readings {
    pub status: Status,
    pub sequencers: PerIndex<Option<SequencerStatus>>,
    pub copies: PerIndex<CopiesStatus>,
    pub queued_bytes: PerIndex<usize>,
    /// Summed over the partitions, in one copy.
    pub held_bytes: u64,
    /// On the shard where it is highest.
    pub hold_budget_used: f64,
    pub search_limit: u32,
    pub ready: bool,
}

async fn for_each_index<T, F: Future<Output = T>>(ask: impl Fn(Index) -> F) -> PerIndex<T> {
    let (keyword, dense, token) = join3(ask(Index::Keyword), ask(Index::Dense), ask(Index::Token)).await;
    PerIndex { keyword, dense, token }
}

impl Cluster {
    pub fn ready(&self) -> Result<(), ApiError> {
        self.waves.check_history()?;
        if self.waves.seen().is_none_or(|seen| seen.started.elapsed() > BARRIER_AGE) {
            return Err(self.waves.no_barrier());
        }
        if !self.waves.knows_ages() {
            return Err(unavailable("this gateway has not seen every index commit yet; see /v1/status"));
        }
        let survey = &self.waves.latest().survey;
        if let Some(partition) = survey.dead_partition() {
            return Err(unavailable(format!("partition {partition} has no ready replica; see /v1/status")));
        }
        match survey.watermark.reaches(&Commits::from_fn(|_| Commit(1))) {
            true => Ok(()),
            false => Err(unavailable("the shards have not applied the first commits yet; try again")),
        }
    }

    pub async fn status(&self) -> Status {
        // So that, while the shards keep up, the counts reflect every write acknowledged before this call.
        if let Some(seen) = self.waves.pass_within(PATIENCE).await {
            self.readable(seen.commits(), Instant::now() + PATIENCE).await;
        }
        self.look().await.0
    }

    async fn look(&self) -> (Status, PerIndex<Option<SequencerStatus>>) {
        let deadline = Instant::now() + PATIENCE;
        let sequencers = for_each_index(|index| async move { self.log.status(index, deadline).await.ok() });
        let (sequencers, drained, logs, ()) = join4(
            sequencers,
            self.drained(deadline),
            self.log_states(deadline),
            self.shards.refresh(deadline),
        )
        .await;
        let survey = &self.waves.join().await.wave.survey;
        let map = self.map.borrow().clone();
        let status = Status {
            indexes: PerIndex::from_fn(|index| self.index_status(index, survey, sequencers[index].as_ref())),
            nodes: map.members.iter().map(|member| node_status(member, survey, &drained, &logs)).collect(),
            zone_shortfalls: tidemark_map::zone_shortfalls(&map)
                .into_iter()
                .map(|it| ZoneShortfall { partition: it.partition, zones: it.zones, wanted: it.wanted })
                .collect(),
            partitions: self.settings.partitions,
            replicas: self.settings.replicas,
            dense_dims: self.settings.dense_dims.into(),
            token_dims: self.settings.token_dims.into(),
            models: self.settings.models.clone(),
            cluster: format!("{:032x}", self.id),
        };
        (status, sequencers)
    }

    /// What the log nodes say of themselves. The map can show one as ready for a second after it has restarted,
    /// and an operator who then stopped the next would leave no majority. Without a majority, it stands still.
    async fn log_states(&self, deadline: Instant) -> Vec<(Address, map::NodeState)> {
        let map = self.map.borrow().clone();
        let logs = map.with_role(Role::Log).filter(|node| node.state != map::NodeState::Down);
        join_all(logs.map(|node| async move {
            let state = match self.rpc.call(&node.address, &IsReady, deadline).await {
                Ok(true) => node.state,
                Ok(false) | Err(CallError::Refused(_)) => map::NodeState::CatchingUp,
                Err(_) => map::NodeState::Down,
            };
            (node.address.clone(), state)
        }))
        .await
    }

    /// The nodes whose drain has ended. A log node's batches may be last copies until they are trimmed.
    async fn drained(&self, deadline: Instant) -> Vec<Address> {
        let map = self.map.borrow().clone();
        let relieved = map.members.iter().filter(|it| it.draining && !it.voter && it.partition.is_none());
        let drained = relieved.cloned().collect::<Vec<_>>().into_iter().map(|member| async move {
            (member.role != Role::Log || self.log.is_empty(&member.address, deadline).await)
                .then_some(member.address)
        });
        join_all(drained).await.into_iter().flatten().collect()
    }

    fn index_status(
        &self,
        index: Index,
        survey: &Survey,
        sequencer: Option<&SequencerStatus>,
    ) -> IndexStatus {
        let reports = || survey.furthest(index).flatten();
        let by_barrier = self.waves.seen().map(|seen| seen.newest[index]);
        let stamps = reports().map(|report| report.applied[index]).chain(by_barrier);
        let saved = stamps.chain(sequencer.map(|status| status.saved)).max_by_key(|stamp| stamp.commit);
        let saved = saved.unwrap_or_default();
        let partition_lag_ms: Vec<_> =
            survey.lags_ms(index, saved).map(|lag| lag.unwrap_or(saved.elapsed_ms)).collect();
        let applied =
            survey.furthest(index).map(|report| report.map_or(Commit::ZERO, |r| r.applied[index].commit));
        let writers = sequencer.iter().flat_map(|status| &status.writers);
        IndexStatus {
            saved_commit: saved.commit,
            readable_commit: applied.min().unwrap_or_default(),
            oldest_commit: reports()
                .map(|report| report.oldest[index])
                .max()
                .unwrap_or_default()
                .max(Commit(1)),
            lag_ms: partition_lag_ms.iter().copied().max().unwrap_or_default(),
            partition_lag_ms,
            source_time: saved.source_time,
            documents: reports().map(|report| report.documents[index]).sum(),
            throttled: self.throttle(index).is_some(),
            leader: sequencer.map(|status| status.leader.to_string()).or_else(|| {
                let seen = self.waves.seen().filter(|seen| seen.started.elapsed() <= BARRIER_AGE)?;
                seen.leaders[index].as_deref().map(String::from)
            }),
            writers: writers
                .map(|(name, time)| WriterStatus { name: name.clone(), complete_through: *time })
                .collect(),
            log: sequencer.map(|SequencerStatus { saved, kept, .. }| LogRetention {
                kept_ms: saved.time.millis_since(kept.since),
                archived_bytes: kept.archived_bytes,
                room_bytes: kept.room_bytes,
            }),
        }
    }

    pub async fn readings(&self) -> Readings {
        let deadline = Instant::now() + PATIENCE;
        let ((status, sequencers), copies) =
            join(self.look(), for_each_index(|index| self.log.copies(index, deadline))).await;
        let wave = self.waves.latest();
        Readings {
            status,
            sequencers,
            copies,
            queued_bytes: self.writes.map(|queues| queues.queued_bytes()),
            held_bytes: wave.survey.furthest(Index::Keyword).flatten().map(|report| report.held_bytes).sum(),
            hold_budget_used: wave.survey.reports().map(holds::budget_used).fold(0.0, f64::max),
            search_limit: self.admission.limit(),
            ready: self.ready().is_ok(),
        }
    }

    pub async fn usage(&self) -> Usage {
        let (map, deadline) = (self.map.borrow().clone(), Instant::now() + USAGE_PATIENCE);
        let seconds = |micros| Duration::from_micros(micros).as_secs_f64();
        let others = map
            .members
            .iter()
            .filter(|node| node.role != Role::Gateway && node.state != map::NodeState::Down);
        let others = others.map(|node| (node.address.clone(), node_role(node.role))).collect::<Vec<_>>();
        let others = join_all(others.into_iter().map(|(address, role)| async move {
            let usage = self.rpc.call(&address, &GetUsage, deadline).await.ok()?;
            Some(NodeUsage {
                address: address.to_string(),
                role,
                cpu_seconds: seconds(usage.cpu_micros),
                work_seconds: usage
                    .work_micros
                    .into_iter()
                    .map(|(work, micros)| (work, seconds(micros)))
                    .collect(),
                resident_bytes: usage.resident_bytes,
                anonymous_bytes: usage.anonymous_bytes,
            })
        }));
        let process = self.env.process_usage();
        let own = NodeUsage {
            address: self.keeper.identity().address.to_string(),
            role: NodeRole::Gateway,
            cpu_seconds: process.cpu.as_secs_f64(),
            work_seconds: Default::default(),
            resident_bytes: process.resident_bytes,
            anonymous_bytes: process.anonymous_bytes,
        };
        Usage { nodes: others.await.into_iter().flatten().chain([own]).collect() }
    }

    pub async fn administer(&self, address: &str, action: NodeAction) -> Result<(), ApiError> {
        if self.map.borrow().member(address).is_none() {
            return Err(not_found("no node has this address; /v1/status lists them"));
        }
        let outcome = self.keeper.administer(address.into(), action, Instant::now() + SUBMIT_TIMEOUT).await;
        outcome.map_err(|error| match error {
            AdminError::Invalid(message) => ApiError::invalid(message),
            error => unavailable(format!("the cluster's map could not be changed ({error}); try again")),
        })
    }
}

fn node_role(role: Role) -> NodeRole {
    match role {
        Role::Log => NodeRole::Log,
        Role::Shard => NodeRole::Shard,
        Role::Gateway => NodeRole::Gateway,
    }
}

fn node_status(
    member: &Member,
    survey: &Survey,
    drained: &[Address],
    logs: &[(Address, map::NodeState)],
) -> NodeStatus {
    let standing =
        survey.replicas().find(|(replica, _)| replica.address == member.address).map(|found| found.1);
    // The map learns of a failure a few seconds after this gateway does.
    let state = match (member.state, standing.and_then(|standing| standing.health)) {
        (map::NodeState::Ready, Some(seen)) => seen,
        (state, _) => logs.iter().find(|(log, _)| *log == member.address).map_or(state, |(_, own)| *own),
    };
    NodeStatus {
        address: member.address.to_string(),
        role: node_role(member.role),
        partition: member.partition,
        state: match state {
            map::NodeState::Ready => NodeState::Ready,
            map::NodeState::CatchingUp => NodeState::CatchingUp,
            map::NodeState::Down => NodeState::Down,
        },
        zone: member.zone.clone(),
        disk_bytes: standing.and_then(|standing| Some(standing.progress.as_ref()?.disk_bytes)),
        draining: member.draining,
        drained: member.draining && drained.contains(&member.address),
        voter: member.voter,
    }
}
