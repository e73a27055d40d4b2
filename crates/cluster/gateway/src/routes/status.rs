//! The cluster's state.
//!
//! It is needed most when parts are down, so each source gets a short time, and what is last known
//! stands in for one that does not answer.

use std::{collections::BTreeMap, time::Duration};

use futures::future::{join, join_all, join3, join5};
use tidemark_api::{
    ApiError, IndexStatus, LogRetention, MigrationStatus, NodeRole, NodeState, NodeStatus, SplitPhase,
    SplitShard, SplitStatus, Status, WriterStatus, ZoneShortfall,
};
use tidemark_core::{Commit, CommitStamp, Index, Partitioning, PerIndex};
use tidemark_log::LogClient;
use tidemark_rpc::{CallError, Rpc};
use tidemark_wire::{
    Address,
    log::{CopiesStatus, IsReady, SequencerStatus},
    map::{self, ClusterMap, Member, Role, Vitals},
    replica::{DiskFails, GetMigration},
    shard::{Migration, Progress},
};
use tokio::time::Instant;

use crate::{fanout::Survey, gateway::Gateway, services::Services};

pub(super) const PATIENCE: Duration = Duration::from_millis(400);
/// A gateway whose last barrier is older is not ready.
pub(super) const BARRIER_AGE: Duration = Duration::from_secs(1);

pub(super) async fn for_each_index<T, F: Future<Output = T>>(ask: impl Fn(Index) -> F) -> PerIndex<T> {
    let (keyword, dense, token) = join3(ask(Index::Keyword), ask(Index::Dense), ask(Index::Token)).await;
    PerIndex { keyword, dense, token }
}

impl Gateway {
    pub async fn status(&self) -> Result<Status, ApiError> {
        let services @ Services { views, .. } = self.services()?;
        // So that, while the shards keep up, the counts reflect every write acknowledged before this call.
        if let Ok(seen) = views.pass_within(PATIENCE).await {
            views.readable(seen.commits(), Instant::now() + PATIENCE).await;
        }
        let (status, ..) = look(services).await;
        Ok(views.numbering().outward(status))
    }
}

pub(super) async fn look(
    services: &Services,
) -> (Status, PerIndex<Option<SequencerStatus>>, PerIndex<CopiesStatus>) {
    let Services { cluster, settings, rpc, keeper, map, log, shards, views, .. } = services;
    let (map, deadline) = (map.borrow().clone(), Instant::now() + PATIENCE);
    let sequencers = for_each_index(|index| async move { log.status(index, deadline).await.ok() });
    let ((sequencers, copies), (drained, migrations), logs, (vitals, strangers, upgrade), ()) = join5(
        join(sequencers, for_each_index(|index| log.copies(index, deadline))),
        join(drained(log, rpc, &map, deadline), migrations(rpc, &map, deadline)),
        log_states(rpc, &map, deadline),
        join3(keeper.all_vitals(deadline), keeper.awaiting_adoption(deadline), keeper.upgrade(deadline)),
        shards.refresh(deadline),
    )
    .await;
    let survey = &views.waves.next().await.survey;
    let saved = PerIndex::from_fn(|index| saved(services, index, survey, sequencers[index].as_ref()));
    let build = |node: &Member| upgrade.as_ref()?.builds.get(&node.address);
    let mut status = Status {
        doubts: survey.furthest(Index::Keyword).flatten().map(|it| it.doubts).sum(),
        doubts_of_upgrade: survey.furthest(Index::Keyword).flatten().map(|it| it.doubts_of_upgrade).sum(),
        documents_to_resplit: migrations.values().map(|it| it.rows_left).sum(),
        resplit_lacks_room: migrations.values().any(|it| it.lacking_bytes > 0),
        level: map.level.spoken.number(),
        indexes: PerIndex::from_fn(|index| {
            index_status(services, index, survey, saved[index], sequencers[index].as_ref(), &copies[index])
        }),
        nodes: map
            .members
            .iter()
            .map(|member| NodeStatus {
                migration: migrations.get(&member.address).copied(),
                version: build(member).map(|it| it.version.clone()),
                newest_level: build(member).map(|it| it.newest.number()),
                ..node_status(
                    member,
                    map.serving(),
                    vitals.get(&member.address),
                    survey,
                    &saved,
                    &drained,
                    &logs,
                )
            })
            .collect(),
        awaiting_adoption: strangers.iter().map(Address::to_string).collect(),
        zone_shortfalls: tidemark_map::zone_shortfalls(&map)
            .into_iter()
            .map(|it| ZoneShortfall { partition: it.partition, zones: it.zones, wanted: it.wanted })
            .collect(),
        partitions: map.settings.partitions,
        split: split_status(&map),
        replicas: settings.replicas,
        dense_dims: settings.dense_dims.into(),
        token_dims: settings.token_dims.into(),
        token_bits: settings.token_bits,
        models: settings.models.clone(),
        cluster: format!("{cluster:032x}"),
        closed: views.closed(),
        headroom: None,
    };
    status.headroom = super::headroom::headroom(&status.nodes, &vitals);
    (status, sequencers, copies)
}

/// The split that a map shows, if one is under way.
pub fn split_status(map: &ClusterMap) -> Option<SplitStatus> {
    let partitionings = map.partitionings();
    let other = partitionings.other?;
    let shards = map.members.iter().filter_map(|member| {
        Some(SplitShard {
            address: member.address.to_string(),
            partition: member.partition.filter(|it| other.has(*it))?.number,
            ready: member.state == map::NodeState::Ready,
        })
    });
    Some(SplitStatus {
        phase: if partitionings.filling().is_some() { SplitPhase::Filling } else { SplitPhase::Retiring },
        from: other.count().min(map.settings.partitions),
        to: other.count().max(map.settings.partitions),
        shards: shards.collect(),
    })
}

/// What the log nodes say of themselves. The map can show one as ready for a second after it has restarted,
/// and an operator who then stopped the next would leave no majority. Without a majority, it stands still.
async fn log_states(rpc: &Rpc, map: &ClusterMap, deadline: Instant) -> Vec<(Address, map::NodeState)> {
    let logs = map.with_role(Role::Log).filter(|node| node.state != map::NodeState::Down);
    join_all(logs.map(|node| async move {
        let request = IsReady { as_voter: node.voter && !node.draining };
        let state = match rpc.call(&node.address, &request, deadline).await {
            Ok(true) => node.state,
            Ok(false) | Err(CallError::Refused(_)) => map::NodeState::CatchingUp,
            Err(_) => map::NodeState::Down,
        };
        (node.address.clone(), state)
    }))
    .await
}

/// The nodes whose drain has ended. A log node's batches may be last copies until they are trimmed. So may a shard's
/// files until it is ready as a spare, which it never is on a disk that fails.
async fn drained(log: &LogClient, rpc: &Rpc, map: &ClusterMap, deadline: Instant) -> Vec<Address> {
    let relieved = map.members.iter().filter(|it| it.draining && !it.voter && it.partition.is_none());
    let drained = relieved.cloned().collect::<Vec<_>>().into_iter().map(|member| async move {
        let can_stop = match member.role {
            Role::Log => log.is_empty(&member.address, deadline).await,
            Role::Shard if member.state == map::NodeState::CatchingUp => {
                matches!(rpc.call(&member.address, &DiskFails, deadline).await, Ok(true))
            }
            Role::Shard | Role::Gateway => true,
        };
        can_stop.then_some(member.address)
    });
    join_all(drained).await.into_iter().flatten().collect()
}

/// The shards that are rebuilding the keyword files of an earlier version.
async fn migrations(rpc: &Rpc, map: &ClusterMap, deadline: Instant) -> BTreeMap<Address, MigrationStatus> {
    let opening = map.with_role(Role::Shard).filter(|node| node.state == map::NodeState::CatchingUp);
    let asked = opening.map(|node| async move {
        let Migration { rows, rows_left, lacking_bytes } =
            rpc.call(&node.address, &GetMigration, deadline).await.ok()??;
        Some((node.address.clone(), MigrationStatus { rows, rows_left, lacking_bytes }))
    });
    join_all(asked).await.into_iter().flatten().collect()
}

/// The newest commit that anyone has told of.
fn saved(
    services: &Services,
    index: Index,
    survey: &Survey,
    sequencer: Option<&SequencerStatus>,
) -> CommitStamp {
    let by_barrier = services.views.barriers.seen().map(|seen| seen.newest[index]);
    let stamps = survey.furthest(index).flatten().map(|report| report.applied[index]).chain(by_barrier);
    stamps.chain(sequencer.map(|status| status.saved)).max_by_key(|stamp| stamp.commit).unwrap_or_default()
}

fn index_status(
    Services { views, ingest, .. }: &Services,
    index: Index,
    survey: &Survey,
    saved: CommitStamp,
    sequencer: Option<&SequencerStatus>,
    copies: &CopiesStatus,
) -> IndexStatus {
    let reports = || survey.furthest(index).flatten();
    let partition_lag_ms: Vec<_> =
        survey.lags_ms(index, saved).map(|lag| lag.unwrap_or(saved.elapsed_ms)).collect();
    let applied =
        survey.furthest(index).map(|report| report.map_or(Commit::ZERO, |r| r.applied[index].commit));
    let stand_ins =
        sequencer.iter().flat_map(|status| &status.stand_ins).map(|(it, time)| (it.to_string(), *time));
    let mut writers =
        Vec::from_iter(sequencer.iter().flat_map(|status| status.writers.clone()).chain(stand_ins));
    writers.sort();
    let refusal = ingest.throttle(index);
    IndexStatus {
        saved_commit: saved.commit,
        readable_commit: applied.min().unwrap_or_default(),
        oldest_commit: reports().map(|report| report.oldest[index]).max().unwrap_or_default().max(Commit(1)),
        lag_ms: partition_lag_ms.iter().copied().max().unwrap_or_default(),
        partition_lag_ms,
        source_time: saved.source_time,
        documents: reports().map(|report| report.documents[index]).sum(),
        throttled: refusal.is_some(),
        throttled_because: refusal.map(|error| error.message),
        lost_batches: copies.unfound,
        leader: sequencer.map(|status| status.leader.to_string()).or_else(|| {
            let seen = views.barriers.seen().filter(|seen| seen.started.elapsed() <= BARRIER_AGE)?;
            seen.leaders[index].as_deref().map(String::from)
        }),
        writers: writers
            .into_iter()
            .map(|(name, complete_through)| WriterStatus { name, complete_through })
            .collect(),
        log: sequencer.map(|SequencerStatus { saved, kept, .. }| LogRetention {
            kept_ms: saved.time.millis_since(kept.since),
            archived_bytes: kept.archived_bytes,
            room_bytes: kept.room_bytes,
        }),
    }
}

pub(super) fn node_role(role: Role) -> NodeRole {
    match role {
        Role::Log => NodeRole::Log,
        Role::Shard => NodeRole::Shard,
        Role::Gateway => NodeRole::Gateway,
    }
}

fn node_status(
    member: &Member,
    serving: Partitioning,
    vitals: Option<&Vitals>,
    survey: &Survey,
    saved: &PerIndex<CommitStamp>,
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
    let progress = standing.and_then(|standing| standing.progress.as_deref());
    let ready = standing.filter(|standing| standing.is_ready());
    let lag_ms = |progress: &Progress| {
        saved
            .iter()
            .map(|(index, saved)| saved.elapsed_ms.saturating_sub(progress.applied[index].elapsed_ms))
            .max()
    };
    NodeStatus {
        address: member.address.to_string(),
        role: node_role(member.role),
        partition: member.partition.filter(|it| serving.has(*it)).map(|it| it.number),
        state: match state {
            map::NodeState::Ready => NodeState::Ready,
            map::NodeState::CatchingUp => NodeState::CatchingUp,
            map::NodeState::Down => NodeState::Down,
        },
        zone: member.zone.clone(),
        disk_bytes: progress.map(|progress| progress.disk_bytes),
        queue_wait_ms: ready.map(|it| it.queue_wait.as_millis() as u64),
        delay_ms: ready.map(|it| it.delay(1).as_micros() as f64 / 1000.0),
        lag_ms: progress.and_then(lag_ms),
        disk_free_bytes: vitals.and_then(|vitals| vitals.disk_free_bytes),
        disk_total_bytes: vitals.and_then(|vitals| vitals.disk_total_bytes),
        warnings: vitals.map(|vitals| vitals.warnings),
        stolen_ms: vitals.and_then(|vitals| vitals.stolen_ms),
        draining: member.draining,
        drained: member.draining && drained.contains(&member.address),
        voter: member.voter,
        migration: None,
        version: None,
        newest_level: None,
    }
}
