//! What an operator asks of the map. Any process with an [`Rpc`] can make these calls.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tidemark_consensus::{Barrier, GroupId};
use tidemark_core::{Index, Level, SLOTS, limits::MAX_DIMS};
use tidemark_env::Env;
use tidemark_rpc::{CallError, Rpc};
use tidemark_wire::{
    Address, Call, Refusal,
    map::{Administer, ClusterMap, InitCluster, InitOutcome, NodeAction, SetVoterCount, Settings, WatchMap},
    splits::{BeginSplit, CancelSplit},
    upgrade::{GetUpgrade, RaiseLevel, Upgrade},
};
use tokio::time::Instant;

use crate::leader_finder::LeaderFinder;

/// Long enough for one commit on slow disks.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

/// As many as the largest cluster has machines.
const MAX_REPLICAS: u16 = 1000;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// Asking again won't help.
    #[error("{0}")]
    Invalid(String),
    #[error(
        "the cluster already exists, with {} partitions and {} replicas; init runs only once, and new nodes just join",
        .0.partitions, .0.replicas
    )]
    AlreadyExists(Settings),
    /// The change may or may not have been made. Asking again is safe.
    #[error("the log nodes did not answer; {address}: {cause}")]
    Unavailable { address: Address, cause: CallError },
    #[error("the {0} index is still looking for its batches; it resumes once every survivor has answered")]
    NotResumed(Index),
    #[error(
        "the shard {0} still reaches a majority of its voters, so the recovery was refused; if they are to be given up, \
         stop them first"
    )]
    VotersWork(Address),
    #[error(
        "the recovery needs every shard, and got no answer from {shards}. Start those that have their disks, and run this \
         again. Make sure that the rest are switched off, and name them: --without {shards}",
        shards = .0.join(",")
    )]
    SilentShards(Vec<Address>),
    #[error(
        "no survivor is among the cluster's latest voters, so those would not learn of the recovery. Force it on one of them \
         if you can. Otherwise make sure that they are lost or switched off, and name them too: --without {voters}",
        voters = .0.join(",")
    )]
    LaterVoters(Vec<Address>),
    #[error(
        "{node} has not saved the recovery ({cause}). Mend it, or switch it off and name it in --without if it is a \
         shard, and run this again"
    )]
    EraNotSaved { node: Address, cause: CallError },
    #[error(
        "these nodes were adopted, but do not follow the log: {}. They may have found the replaced voters, and make a \
         second cluster with them. Stop the shards that the recovery went without, and run this again",
        .0.join(", ")
    )]
    NotFollowing(Vec<Address>),
    #[error(transparent)]
    Consensus(#[from] tidemark_consensus::AdminError),
}

/// Creates a cluster whose voters are `seeds`, once they are all running, and returns its id. If it is cut
/// short, running it again finishes the job.
pub async fn init(
    env: &Env,
    rpc: &Rpc,
    seeds: &[Address],
    settings: Settings,
    deadline: Instant,
) -> Result<u128, AdminError> {
    check_settings(&settings).map_err(AdminError::Invalid)?;
    let voters: BTreeSet<Address> = seeds.iter().cloned().collect();
    if ![1, 3, 5].contains(&seeds.len()) || voters.len() != seeds.len() {
        return Err(AdminError::Invalid(format!(
            "a cluster starts with 1, 3 or 5 different log nodes, not {}",
            seeds.join(", ")
        )));
    }

    // A live cluster may have lost or replaced some of its seeds, and those would be waited for in vain.
    let (request, soon) = (WatchMap { known: 0, wait_ms: 0 }, deadline.min(Instant::now() + ATTEMPT_TIMEOUT));
    for (seed, reply) in
        seeds.iter().zip(join_all(seeds.iter().map(|seed| rpc.call(seed, &request, soon))).await)
    {
        match reply {
            Ok(Some(update)) => return Err(AdminError::AlreadyExists(update.map.settings)),
            Err(CallError::Unreachable(error)) if error.needs_operator() => {
                return Err(AdminError::Invalid(format!("{seed}: {error}")));
            }
            _ => {}
        }
    }

    let cluster = match tidemark_consensus::create(rpc, &voters, env.random_id(), deadline).await {
        Err(joined @ tidemark_consensus::AdminError::AlreadyJoined(_)) => {
            return Err(existing_settings(rpc, seeds, deadline)
                .await
                .map_or(joined.into(), AdminError::AlreadyExists));
        }
        created => created?,
    };
    match ask_leader(rpc, seeds, &InitCluster { cluster, attempt: env.random(), settings, voters }, deadline)
        .await?
    {
        InitOutcome::Created => Ok(cluster),
        InitOutcome::AlreadyExists(settings) => Err(AdminError::AlreadyExists(settings)),
    }
}

/// The settings of the cluster that `nodes` belong to, if a voter that they point to answers soon.
async fn existing_settings(rpc: &Rpc, nodes: &[Address], deadline: Instant) -> Option<Settings> {
    let soon = deadline.min(Instant::now() + ATTEMPT_TIMEOUT);
    let update = ask_leader(rpc, nodes, &WatchMap { known: 0, wait_ms: 0 }, soon).await.ok()??;
    Some(update.map.settings)
}

pub(crate) fn check_settings(settings: &Settings) -> Result<(), String> {
    let ranges = [
        ("partitions", settings.partitions, SLOTS),
        ("replicas", settings.replicas, MAX_REPLICAS),
        ("dense dimensions", settings.dense_dims, MAX_DIMS as u16),
        ("token dimensions", settings.token_dims, MAX_DIMS as u16),
    ];
    match ranges.into_iter().find(|(_, value, most)| !(1..=*most).contains(value)) {
        Some((name, value, most)) => Err(format!("{name} must be from 1 to {most}, not {value}")),
        None => Ok(()),
    }
}

/// Drains, undrains or forgets the node at `address`. It returns once the decision is saved; the map shows
/// how a drain is getting on.
pub async fn administer(
    rpc: &Rpc,
    log_nodes: &[Address],
    address: Address,
    action: NodeAction,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &Administer { address, action }, deadline).await
}

/// Has 1, 3 or 5 log nodes vote. It returns once the decision is saved; the map shows who votes.
pub async fn set_voter_count(
    rpc: &Rpc,
    log_nodes: &[Address],
    count: u8,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &SetVoterCount(count), deadline).await
}

/// Begins to split the cluster into this many partitions. It returns once the decision is saved; the map shows how the
/// split is getting on.
pub async fn begin_split(
    rpc: &Rpc,
    log_nodes: &[Address],
    partitions: u16,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &BeginSplit { partitions }, deadline).await
}

/// Cancels any split that is under way. It succeeds only if the cluster stays at this many partitions.
pub async fn cancel_split(
    rpc: &Rpc,
    log_nodes: &[Address],
    partitions: u16,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &CancelSplit { partitions, is_repeated: false }, deadline).await
}

/// As [`cancel_split`], if that split is from before the last forced recovery.
pub(crate) async fn cancel_split_again(
    rpc: &Rpc,
    log_nodes: &[Address],
    partitions: u16,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &CancelSplit { partitions, is_repeated: true }, deadline).await
}

/// Raises the cluster's level, if every node can follow. It returns once the decision is saved.
pub async fn raise_level(
    rpc: &Rpc,
    log_nodes: &[Address],
    to: Level,
    deadline: Instant,
) -> Result<(), AdminError> {
    ask_leader(rpc, log_nodes, &RaiseLevel(to), deadline).await
}

/// The nodes' programs, and how far an upgrade is.
pub async fn upgrade(rpc: &Rpc, log_nodes: &[Address], deadline: Instant) -> Result<Upgrade, AdminError> {
    ask_leader(rpc, log_nodes, &GetUpgrade, deadline).await
}

/// Lets a majority of the voters go on without the others, on the operator's word that none of their disks was set back.
/// Returns the voters that were waiting, once the log answers again.
pub async fn trust_disks(
    rpc: &Rpc,
    log_nodes: &[Address],
    deadline: Instant,
) -> Result<BTreeSet<Address>, AdminError> {
    let waiting =
        tidemark_consensus::vouch_for_disks(rpc, &log_nodes.iter().cloned().collect(), deadline).await?;
    if !waiting.is_empty() {
        let passed = Barrier::start(rpc.clone(), waiting.iter().cloned().collect()).pass_now(deadline).await;
        passed.map_err(|error| tidemark_consensus::AdminError::Unfinished {
            group: GroupId::Sequencer(error.index),
            cause: error.to_string(),
        })?;
    }
    Ok(waiting)
}

/// The map of a voter that `log_nodes` lead to.
pub async fn current_map(
    rpc: &Rpc,
    log_nodes: &[Address],
    deadline: Instant,
) -> Result<ClusterMap, AdminError> {
    let update = ask_leader(rpc, log_nodes, &WatchMap { known: 0, wait_ms: 0 }, deadline).await?;
    Ok(update.expect("every map is newer than version 0").map)
}

pub(crate) async fn ask_leader<C: Call + Clone>(
    rpc: &Rpc,
    log_nodes: &[Address],
    request: &C,
    deadline: Instant,
) -> Result<C::Reply, AdminError> {
    if log_nodes.is_empty() {
        return Err(AdminError::Invalid("name at least one log node".into()));
    }
    let mut finder = LeaderFinder::new(rpc.clone(), log_nodes.to_vec());
    loop {
        let (address, cause) = match finder.attempt(request, ATTEMPT_TIMEOUT).await {
            Ok(reply) => return Ok(reply),
            Err((_, CallError::Refused(Refusal::Invalid(reason)))) => {
                return Err(AdminError::Invalid(reason));
            }
            Err(failure) => failure,
        };
        if finder.rejection_among(log_nodes).is_some() || Instant::now() >= deadline {
            return Err(AdminError::Unavailable { address, cause });
        }
    }
}
