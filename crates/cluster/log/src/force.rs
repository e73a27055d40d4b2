//! `tidemark admin force-recovery`: for lost voters, or for a partition whose replicas have all missed a recovery.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tidemark_consensus::{AdminError::Healthy, Barrier, GroupId};
use tidemark_core::{Commit, Commits, Index, PerIndex, ReadTerms, WholeThrough};
use tidemark_env::Env;
use tidemark_map::AdminError;
use tidemark_rpc::Rpc;
use tidemark_wire::{
    Address,
    map::ClusterMap,
    recovery::{GetLacks, Lack},
    shard::GetProgress,
};
use tokio::{sync::watch, time::Instant};

use crate::{LogClient, placement};

const SHARD_PATIENCE: Duration = Duration::from_secs(2);

/// Returns how far the log is known to be whole by this machine's clock, unless the cluster has been opened meanwhile.
pub async fn force_recovery(
    env: &Env,
    rpc: &Rpc,
    survivors: &[Address],
    without: &[Address],
    deadline: Instant,
) -> Result<Option<WholeThrough>, AdminError> {
    let pass = async |voters| {
        let passed = Barrier::start(rpc.clone(), voters).pass_now(deadline).await;
        passed.map_err(|error| AdminError::NotResumed(error.index))
    };
    let mut voters = survivors.to_vec();
    match tidemark_map::force_recovery(env, rpc, survivors, without, deadline).await {
        Err(healthy @ AdminError::Consensus(Healthy)) => {
            let map = tidemark_map::current_map(rpc, survivors, deadline).await?;
            // The named nodes may be former voters, which answer no barrier.
            voters = placement::voters(&map);
            let replicas = stranded(rpc, &map, &pass(voters.clone()).await?.terms).await;
            if replicas.is_empty() {
                return Err(healthy);
            }
            let (_sender, map) = watch::channel(Arc::new(map));
            let log = LogClient::new(env.clone(), rpc.clone(), map);
            // The replicas wait for the keyword index, so a call that is cut short leaves them stranded.
            for index in [Index::Token, Index::Dense, Index::Keyword] {
                let lowest = replicas.iter().map(|it| it.applied[index]).fold(Commit::NEVER, Commit::min);
                let lack = replicas.iter().filter_map(|it| it.lacks[index]).reduce(Lack::merge);
                log.recover_again(index, lowest, lack, deadline).await.map_err(|error| {
                    let (group, cause) = (GroupId::Sequencer(index), error.to_string());
                    tidemark_consensus::AdminError::Unfinished { group, cause }
                })?;
            }
        }
        forced => forced?,
    }
    Ok(pass(voters).await?.whole_by_clock(env.now()))
}

/// How far a replica has come.
struct Position {
    applied: Commits,
    lacks: PerIndex<Option<Lack>>,
}

impl Position {
    fn lacks_nothing(&self) -> bool {
        self.lacks.values().all(Option::is_none)
    }
}

/// The replicas that answer, in the partitions where none of those is past the last recovery.
async fn stranded(rpc: &Rpc, map: &ClusterMap, terms: &ReadTerms) -> Vec<Position> {
    let resumed = Commits::from_fn(|index| {
        let own = terms.lost.iter().filter(|(own, _)| *own == index);
        own.map(|(_, lost)| lost.end).max().unwrap_or_default()
    });
    let deadline = Instant::now() + SHARD_PATIENCE;
    let ask = async |shard: &Address| {
        let applied = rpc.call(shard, &GetProgress, deadline).await.ok()?.applied.map(|stamp| stamp.commit);
        Some(Position { applied, lacks: rpc.call(shard, &GetLacks, deadline).await.ok()? })
    };
    let ask_all = async |partition| {
        let answers = join_all(map.holders(partition).map(|replica| ask(&replica.address))).await;
        Vec::from_iter(answers.into_iter().flatten())
    };
    let is_past = |it: &Position| it.applied.reaches(&resumed) && it.lacks_nothing();
    let behind = async |partition| {
        let mut positions = ask_all(partition).await;
        // A split's child with no copy goes on from its retiring parent.
        if let Some(parent) = map.partitionings().parent(partition).filter(|_| positions.is_empty()) {
            positions = ask_all(parent).await;
        }
        if positions.iter().any(is_past) {
            positions.clear();
        } else if positions.iter().any(Position::lacks_nothing) {
            // The partition goes on from one of those, and the others copy it.
            positions.retain(Position::lacks_nothing);
        }
        positions
    };
    join_all(map.serving().partitions().map(behind)).await.into_iter().flatten().collect()
}
