//! `tidemark admin force-recovery`: for lost voters, or for a partition whose replicas have all missed a recovery.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tidemark_consensus::{AdminError::Healthy, Barrier, GroupId};
use tidemark_core::{Commits, Index, ReadTerms, WholeThrough};
use tidemark_env::Env;
use tidemark_map::AdminError;
use tidemark_rpc::Rpc;
use tidemark_wire::{Address, map::ClusterMap, shard::GetProgress};
use tokio::{sync::watch, time::Instant};

use crate::LogClient;

const SHARD_PATIENCE: Duration = Duration::from_secs(2);

/// Returns how far the log is known to be whole by this machine's clock, unless the cluster has been opened meanwhile.
pub async fn force_recovery(
    env: &Env,
    rpc: &Rpc,
    survivors: &[Address],
    deadline: Instant,
) -> Result<Option<WholeThrough>, AdminError> {
    let pass = async || {
        let passed = Barrier::start(rpc.clone(), survivors.to_vec()).pass_now(deadline).await;
        passed.map_err(|error| AdminError::NotResumed(error.index))
    };
    match tidemark_map::force_recovery(env, rpc, survivors, deadline).await {
        Err(healthy @ AdminError::Consensus(Healthy)) => {
            let map = tidemark_map::current_map(rpc, survivors, deadline).await?;
            let applied = stranded(rpc, &map, &pass().await?.terms).await.ok_or(healthy)?;
            let (_sender, map) = watch::channel(Arc::new(map));
            let log = LogClient::new(env.clone(), rpc.clone(), map);
            // The replicas wait for the keyword index, so a call that is cut short leaves them stranded.
            for index in [Index::Token, Index::Dense, Index::Keyword] {
                log.recover_again(index, applied[index], deadline).await.map_err(|error| {
                    let (group, cause) = (GroupId::Sequencer(index), error.to_string());
                    tidemark_consensus::AdminError::Unfinished { group, cause }
                })?;
            }
        }
        forced => forced?,
    }
    Ok(pass().await?.whole_by_clock(env.now()))
}

/// The lowest commits of the replicas that answer, in the partitions where none of those is past the last recovery.
async fn stranded(rpc: &Rpc, map: &ClusterMap, terms: &ReadTerms) -> Option<Commits> {
    let resumed = Commits::from_fn(|index| {
        let own = terms.lost.iter().filter(|(own, _)| *own == index);
        own.map(|(_, lost)| lost.end).max().unwrap_or_default()
    });
    let deadline = Instant::now() + SHARD_PATIENCE;
    let behind = async |partition| {
        let calls = map.replicas(partition).map(|replica| rpc.call(&replica.address, &GetProgress, deadline));
        let answers = join_all(calls).await.into_iter().flatten();
        let applied = Vec::from_iter(answers.map(|progress| progress.applied.map(|stamp| stamp.commit)));
        if applied.iter().any(|it| it.reaches(&resumed)) { Vec::new() } else { applied }
    };
    let all = join_all((0..map.settings.partitions).map(behind)).await.into_iter().flatten();
    all.reduce(|one, other| Commits::from_fn(|index| one[index].min(other[index])))
}
