//! With more lost than the copies cover, the cluster refuses and says why.

use std::{collections::BTreeSet, sync::Arc};

use tidemark_api::ErrorCode;
use tidemark_check::{Failure, Gateway};
use tidemark_core::Index;
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

fn swap_disks(cluster: &Arc<Cluster>, nodes: &[Address], images: &[DiskImage]) {
    nodes.iter().for_each(|node| cluster.cut_power(node));
    for (node, image) in nodes.iter().zip(images) {
        cluster.bed.disk(node).restore(image);
        cluster.boot(node);
    }
}

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(outcome: Result<T, Failure>, cause: &str) {
    let failure = outcome.unwrap_err();
    assert_eq!(failure.code(), Some(ErrorCode::Unavailable), "{failure}");
    assert!(failure.to_string().contains(cause), "{failure}");
}

#[tokio::test(start_paused = true)]
async fn with_two_of_three_log_disks_lost_nothing_is_answered_until_a_recovery_is_forced() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let session = delete(&client, 0).await.unwrap();
    sleep(seconds(1)).await;
    let logs = cluster.with_role(Role::Log);
    swap_disks(&cluster, &logs[1..], &[DiskImage::default(), DiskImage::default()]);
    sleep(seconds(10)).await;
    assert_unavailable(client.search(filings::query(0)).await, "no majority");
    assert_unavailable(delete(&client, 1).await, "the log");

    logs[1..].iter().for_each(|log| cluster.kill(log));
    let survivors = BTreeSet::from([logs[0].clone()]);
    tidemark_consensus::force_recovery(&cluster.operator, &survivors, Instant::now() + seconds(20))
        .await
        .unwrap();
    within(seconds(20), async || client.search(filings::query(0)).await).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
    within(seconds(20), async || write(&client, Index::Keyword, filings::put(Index::Keyword, 0, 2)).await)
        .await
        .unwrap();

    // The others return as spares and get their votes back, so that the survivor may fail in its turn.
    logs[1..].iter().for_each(|log| cluster.boot(log));
    sleep(seconds(10)).await;
    cluster.until_healthy(seconds(20)).await.unwrap();
    cluster.kill(&logs[0]);
    let session = within(seconds(20), async || delete(&client, 2).await).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
}

#[tokio::test(start_paused = true)]
async fn with_every_log_disk_rolled_back_a_sealed_filing_does_not_return() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let logs = cluster.with_role(Role::Log);
    let old_disks = Vec::from_iter(logs.iter().map(|log| cluster.bed.disk(log).snapshot()));
    delete(&client, 0).await.unwrap();
    sleep(seconds(1)).await;
    swap_disks(&cluster, &logs, &old_disks);
    sleep(seconds(10)).await;
    assert_unavailable(client.search(filings::query(0)).await, "more was lost than the copies cover");

    // A new gateway has no memory of the lost commits, but the shards have.
    cluster.kill(&client.address);
    cluster.boot(&client.address);
    sleep(seconds(5)).await;
    assert_unavailable(client.search(filings::query(0)).await, "partition");
}

#[tokio::test(start_paused = true)]
async fn with_every_replica_of_a_partition_lost_searches_are_refused_until_one_disk_is_found() {
    let (cluster, client) = loaded(Shape { voters: 1, gateways: 1, ..Shape::default() }).await;
    // Long enough for the log to be trimmed.
    sleep(seconds(45)).await;
    let lost = replicas(&cluster, 1).await;
    let found = cluster.bed.disk(&lost[0]).snapshot();
    swap_disks(&cluster, &lost, &[DiskImage::default(), DiskImage::default()]);
    sleep(seconds(5)).await;
    assert_unavailable(client.search(filings::query(0)).await, "partition 1");
    let session = delete(&client, 0).await.unwrap();

    swap_disks(&cluster, &lost[..1], &[found]);
    cluster.until_healthy(seconds(20)).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
}

#[tokio::test(start_paused = true)]
async fn spares_take_the_places_of_a_destroyed_voter_and_replica_so_that_more_may_be_lost() {
    let shape = Shape { partitions: 1, gateways: 1, spare_logs: 1, spare_shards: 1, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    cluster.retire(&logs[0]);
    cluster.retire(&shards[0]);
    sleep(seconds(45)).await;
    cluster.retire(&logs[1]);
    cluster.retire(&shards[1]);
    let session = within(seconds(10), async || delete(&client, 0).await).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
}
