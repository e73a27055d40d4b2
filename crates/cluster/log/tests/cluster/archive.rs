//! Commits that are trimmed while a replica is away.

use std::sync::Arc;

use tidemark_core::{Commit, CommitStamp, Commits, SlotRange, record::Record};
use tidemark_env::Disk;
use tidemark_map::{Identity, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Refusal,
    map::{Report, Role},
};
use tokio::time::sleep;

use crate::harness::*;

const AWAY: &str = "away:1";

/// Adds a second replica, which says that it has checkpointed this far.
async fn join(cluster: &Cluster, keyword: Commit) -> MapClient {
    let env = cluster.bed.env(AWAY);
    let me = Identity { address: AWAY.into(), role: Role::Shard, zone: None, spare: false };
    let (rpc, router) = (Rpc::new(env.clone()), Router::new());
    let shard = MapClient::join(env, rpc.clone(), cluster.logs.clone(), me).await.unwrap();
    shard.routes(&router);
    rpc.listen(AWAY, router).await.unwrap();
    let checkpointed = Some(Commits { keyword, ..Commits::default() });
    shard.set_report(Report { ready: true, partition: Some(0.into()), checkpointed, ..Report::default() });
    sleep(seconds(2)).await;
    shard
}

/// Returns the commit at which a replica left.
async fn leave(cluster: &Cluster) -> CommitStamp {
    let left = cluster.submit(puts([0], 100)).await;
    join(cluster, left.commit).await;
    cluster.bed.kill(AWAY);
    left
}

/// The revisions that a replica would put and delete on its way from `last` to `until`.
async fn replay(cluster: &Cluster, mut last: CommitStamp, until: Commit) -> Result<[Vec<u64>; 2], Refusal> {
    let (mut puts, mut deletes) = (Vec::new(), Vec::new());
    while last.commit < until {
        let records: Vec<Arc<Record>> = cluster.client.records_following(INDEX, last, soon()).await?;
        let changes = cluster.client.changes(INDEX, &records, SlotRange::ALL, soon()).await?;
        puts.extend(changes.iter().flat_map(|changes| &changes.puts).map(|put| put.revision.0));
        deletes.extend(records.iter().flat_map(|record| &record.deletes).map(|delete| delete.revision.0));
        last = records.last().unwrap().stamp;
    }
    Ok([puts, deletes])
}

fn archived_files(cluster: &Cluster) -> usize {
    cluster.logs.iter().map(|node| cluster.bed.disk(node).list("archive/keyword").unwrap().len()).sum()
}

#[tokio::test(start_paused = true)]
async fn a_replica_catches_up_from_archives_that_outlast_restarts_and_a_lost_disk() {
    let cluster = Cluster::start(1, 3, 2).await;
    let left = leave(&cluster).await;
    let mut newest = left.commit;
    for number in 1..=20 {
        cluster.submit(puts([number], 1000)).await;
        newest = cluster.submit(delete(number)).await.commit;
        cluster.checkpoint(newest);
        sleep(seconds(6)).await;
        if number % 5 == 0 {
            cluster.restart(&cluster.logs[number as usize / 5]).await;
        }
    }
    sleep(seconds(45)).await;
    let status = cluster.client.status(INDEX, soon()).await.unwrap();
    assert_eq!((status.trimmed, status.backlog_bytes), (newest, 0), "Raft's state waits for nobody");
    assert!(status.kept.after <= left.commit && status.kept.archived_bytes > 0, "{:?}", status.kept);
    assert!(cluster.batch_files(&cluster.logs[0]).is_empty());

    cluster.bed.crash(&cluster.logs[0]);
    cluster.bed.disk(&cluster.logs[0]).remove("archive").unwrap();
    cluster.restart(&cluster.logs[0]).await;
    let all = Vec::from_iter(1..=20);
    assert_eq!(replay(&cluster, left, newest).await, Ok([all.clone(), all]));

    let stranger = CommitStamp { hash: !left.hash, ..left };
    assert!(matches!(replay(&cluster, stranger, newest).await, Err(Refusal::Expired { .. })));

    let _returned = join(&cluster, newest).await;
    eventually(seconds(20), "the archives are empty", async || archived_files(&cluster) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn the_archive_gives_up_its_oldest_commits_and_never_costs_a_write() {
    const CAPACITY: u64 = 160 << 20;
    let cluster = Cluster::start(2, 1, 0).await;
    let disk = cluster.bed.disk(&cluster.logs[0]);
    disk.set_capacity(CAPACITY);
    let left = leave(&cluster).await;
    let mut stamps = Vec::new();
    for number in 1..=100 {
        cluster.submit(puts([number], 2 << 20)).await;
        stamps.push(cluster.submit(delete(number)).await);
        cluster.checkpoint(stamps.last().unwrap().commit);
        sleep(seconds(8)).await;
        assert!(disk.space().unwrap().free_bytes > CAPACITY / 4, "holds would be refused");
    }
    let newest = stamps[99].commit;
    assert!(matches!(replay(&cluster, left, newest).await, Err(Refusal::Expired { .. })));
    let recent = Vec::from_iter(86..=100);
    assert_eq!(replay(&cluster, stamps[84], newest).await, Ok([recent.clone(), recent]));
}
