//! Checks that a log node which says that it is ready has its batches.
//!
//! Each time that one begins to say so, its files are copied at once. They must hold every untrimmed batch that was
//! acknowledged before the node started, and whose record names the node as a holder.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tidemark_core::{Commit, Commits, Index};
use tidemark_env::disk::DiskImage;
use tidemark_rpc::CallError;
use tidemark_wire::{
    Address, Refusal,
    log::GetRecords,
    map::{ClusterMap, Role},
};
use tokio::time::{Instant, sleep};

use crate::{Cluster, trace};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIME: Duration = Duration::from_millis(300);

/// Returns the first breach, and otherwise never.
pub(crate) async fn watch(cluster: &Arc<Cluster>) -> String {
    let (mut were_ready, mut checks) = (BTreeMap::new(), FuturesUnordered::new());
    loop {
        for node in cluster.with_role(Role::Log) {
            let is_ready = cluster.is_ready(&node);
            if were_ready.insert(node.clone(), is_ready) == Some(false)
                && let Some(process) = cluster.process(&node).filter(|_| is_ready)
            {
                checks.push(check(cluster, cluster.bed.disk(&node).snapshot(), node, process.owed));
            }
        }
        tokio::select! {
            biased;
            Some(Some(breach)) = checks.next() => return breach,
            () = sleep(LOOK_INTERVAL) => {}
        }
    }
}

async fn check(cluster: &Cluster, disk: DiskImage, node: Address, owed: Commits) -> Option<String> {
    let keeps_copies =
        |map: ClusterMap| map.member(&node).is_some_and(|member| member.voter || !member.draining);
    if !cluster.map().await.is_ok_and(keeps_copies) {
        return None;
    }
    for index in Index::ALL {
        let files = disk.iter().filter(|(path, _)| path.starts_with(&format!("batches/{index}/")));
        let heads = files.flat_map(|(_, bytes)| bytes.windows(32)).filter(|head| head.starts_with(b"TMBA"));
        let held: BTreeSet<&[u8]> = heads.map(|head| &head[16..]).collect();
        let mut after = Commit::ZERO;
        while after < owed[index] {
            let request = GetRecords { index, after, era: u64::MAX };
            let reply = match cluster.operator.call(&node, &request, Instant::now() + CALL_TIME).await {
                Ok(reply) => reply,
                Err(CallError::Refused(Refusal::Expired { oldest, .. })) => {
                    after = Commit(oldest.0 - 1);
                    continue;
                }
                // A spare has no records, and another fault may have struck since.
                Err(_) => return None,
            };
            for record in &reply.records {
                after = record.stamp.commit;
                let is_owed = reply.trimmed < after && after <= owed[index];
                for batch in record.batches.iter().filter(|batch| is_owed && batch.holders.contains(&node)) {
                    trace::add("batches sought on a node that became ready".into(), 1);
                    if !held.contains(&batch.id.0[..]) && !is_trimmed(cluster, index, after).await {
                        return Some(format!(
                            "{node} said that it was ready without a batch of {index} commit {after}"
                        ));
                    }
                }
            }
        }
    }
    None
}

/// A node that is back from a cut may learn of a trim from another voter, before its own copy of the log has it.
async fn is_trimmed(cluster: &Cluster, index: Index, commit: Commit) -> bool {
    let (request, deadline) =
        (GetRecords { index, after: Commit(commit.0 - 1), era: u64::MAX }, Instant::now() + CALL_TIME);
    let nodes = cluster.with_role(Role::Log);
    let replies = join_all(nodes.iter().map(|node| cluster.operator.call(node, &request, deadline))).await;
    replies.into_iter().any(|reply| match reply {
        Ok(reply) => commit <= reply.trimmed,
        Err(error) => matches!(error, CallError::Refused(Refusal::Expired { .. })),
    })
}
