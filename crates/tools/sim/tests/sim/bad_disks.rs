//! A shard whose disk can't be read or written stops counting as a copy, and is mended or replaced.

use std::sync::Arc;

use tidemark_api::{ErasurePhase, Op, Session};
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Cluster, Secret, Shape, within};
use tidemark_wire::{
    Address,
    map::{NodeState, Role},
};
use tokio::time::sleep;

use crate::support::*;

/// One partition, whose log has been trimmed, with its replicas.
async fn with_trimmed_log(replica_count: u16, spare_shards: usize) -> (Arc<Cluster>, Client, Vec<Address>) {
    let shape = Shape {
        voters: 1,
        partitions: 1,
        replicas: replica_count,
        spare_shards,
        gateways: 1,
        ..Shape::default()
    };
    let (cluster, client) = loaded(shape).await;
    sleep(seconds(45)).await;
    let shards = replicas(&cluster, 0).await;
    (cluster, client, shards)
}

/// Makes a sector of the shard's largest file with this ending bad, and returns the file.
fn spoil(cluster: &Cluster, shard: &Address, ending: &str) -> String {
    let disk = cluster.bed.disk(shard);
    let files = disk.snapshot().into_iter().filter(|(path, _)| path.ends_with(ending));
    let (path, bytes) = files.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    disk.set_bad_sector(&path, Some(bytes.len() / 2)).unwrap();
    path
}

fn assert_readable(cluster: &Cluster, shard: &Address) {
    let disk = cluster.bed.disk(shard);
    for path in disk.snapshot().keys() {
        tidemark_env::Disk::read(&disk, path).unwrap();
    }
}

async fn ready_replicas(cluster: &Cluster) -> Vec<Address> {
    cluster.map().await.unwrap().scattered_ready(0.into()).map(|member| member.address.clone()).collect()
}

async fn assert_all_held(cluster: &Arc<Cluster>, client: &Client) {
    cluster.until_healthy(seconds(20)).await.unwrap();
    assert_eq!(count_held(client, FILINGS, Session::default()).await, FILINGS.count());
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_scrubbing_meets_an_unreadable_sector_copies_its_peer() {
    let (cluster, client, shards) = with_trimmed_log(2, 0).await;
    spoil(&cluster, &shards[0], ".segment");
    sleep(seconds(30)).await;
    assert_readable(&cluster, &shards[0]);
    cluster.cut_power(&shards[1]);
    cluster.bed.disk(&shards[1]).restore(&DiskImage::default());
    cluster.boot(&shards[1]);
    assert_all_held(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_meets_it_at_a_start() {
    let (cluster, client, shards) = with_trimmed_log(2, 0).await;
    for ending in [".segment", "/manifest", "membership"] {
        cluster.kill(&shards[0]);
        spoil(&cluster, &shards[0], ending);
        cluster.boot(&shards[0]);
        sleep(seconds(10)).await;
        assert_readable(&cluster, &shards[0]);
        assert_all_held(&cluster, &client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_only_replica_serves_again_once_its_sector_can_be_read() {
    let (cluster, client, shards) = with_trimmed_log(1, 0).await;
    let path = spoil(&cluster, &shards[0], ".segment");
    sleep(seconds(30)).await;
    assert!(!cluster.is_ready(&shards[0]));
    cluster.bed.disk(&shards[0]).set_bad_sector(&path, None).unwrap();
    assert_all_held(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn a_spare_takes_over_from_a_disk_that_refuses_writes_and_an_erasure_goes_on_without_it() {
    for replica_count in [1, 2] {
        let (cluster, client, shards) = with_trimmed_log(replica_count, 1).await;
        let (sick, secret) = (&shards[0], Secret(1001));
        write(&client, Index::Keyword, secret.put(Index::Keyword)).await.unwrap();
        sleep(seconds(7)).await;
        cluster.bed.disk(sick).fail_after(0);
        sleep(seconds(45)).await;
        let ready = ready_replicas(&cluster).await;
        assert!(ready.len() == usize::from(replica_count) && !ready.contains(sick), "{ready:?}");

        write(&client, Index::Keyword, Op::delete(secret.id(), Revision(1))).await.unwrap();
        client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
        sleep(seconds(150)).await;
        let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
        assert_eq!(erasure.phase, ErasurePhase::Finished, "{erasure:?}");

        cluster.bed.disk(sick).stop_failing();
        assert_all_held(&cluster, &client).await;
        secret.ensure_gone(&cluster).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_whose_disk_is_full_or_fails_does_not_keep_a_sound_one_from_taking_over() {
    let (cluster, _, shards) = with_trimmed_log(2, 3).await;
    let spares = Vec::from_iter(cluster.with_role(Role::Shard).into_iter().filter(|it| !shards.contains(it)));
    cluster.bed.disk(&spares[0]).fill();
    cluster.retire(&shards[0]);
    // Too late for the map to know before it chooses.
    sleep(seconds(25)).await;
    cluster.bed.disk(&spares[1]).fail_after(0);
    let has_taken_over = async || {
        let map = cluster.map().await.unwrap();
        let spare = map.member(&spares[2]).unwrap();
        if spare.partition.is_some() && spare.state == NodeState::Ready { Ok(()) } else { Err(map) }
    };
    within(seconds(45), has_taken_over).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_spare_takes_over_from_a_disk_that_is_full_though_it_shows_free_bytes() {
    let (cluster, _, shards) = with_trimmed_log(2, 1).await;
    cluster.bed.disk(&shards[0]).use_up_inodes();
    sleep(seconds(50)).await;
    let ready = ready_replicas(&cluster).await;
    assert!(ready.len() == 2 && !ready.contains(&shards[0]), "{ready:?}");
}
