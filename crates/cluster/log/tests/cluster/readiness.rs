//! A log node that the map shows as ready has its batches.

use std::time::Duration;

use tidemark_env::{Disk, disk::DiskImage};
use tidemark_wire::{Address, map::NodeState};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Forty are more than a node keeps in memory.
const BATCH_BYTES: usize = 1 << 20;

async fn write_batches(cluster: &Cluster, count: u64) {
    for number in 0..count {
        cluster.submit(puts([number], BATCH_BYTES)).await;
    }
}

async fn until_state(cluster: &Cluster, node: &Address, state: NodeState) {
    let mut map = cluster.shard.map().await.unwrap();
    let shown = map.wait_for(|map| map.member(node).is_some_and(|member| member.state == state));
    let shown = tokio::time::timeout_at(Instant::now() + seconds(60), shown).await;
    assert!(shown.is_ok(), "{node} never showed as {state:?}");
}

/// How many batches' worth its files hold. Asking the node would give it time to fetch more.
fn on_disk(cluster: &Cluster, node: &Address) -> u64 {
    let disk = cluster.bed.disk(node);
    let bytes = cluster.batch_files(node).into_iter().map(|path| disk.open(&path).unwrap().size().unwrap());
    bytes.sum::<u64>() / BATCH_BYTES as u64
}

#[tokio::test(start_paused = true)]
async fn slow_disks_that_are_replaced_in_turn_lose_no_batch() {
    for (seed, is_old) in [(1, false), (2, true)] {
        let cluster = Cluster::start(seed, 3, 0).await;
        write_batches(&cluster, 2).await;
        let image =
            |node: &Address| if is_old { cluster.bed.disk(node).snapshot() } else { DiskImage::new() };
        let images: Vec<_> = cluster.logs.iter().map(image).collect();
        write_batches(&cluster, 38).await;

        for (node, image) in cluster.logs.iter().zip(images) {
            cluster.bed.crash(node);
            cluster.bed.disk(node).restore(&image);
            sleep(seconds(7)).await;
            until_state(&cluster, node, NodeState::Down).await;
            cluster.restart(node).await;
            for other in cluster.logs.iter().filter(|other| *other != node) {
                cluster.bed.speed(other).set_disk_time(Duration::from_millis(1500));
            }
            cluster.bed.speed(node).set_disk_time(Duration::from_millis(100));
            until_state(&cluster, node, NodeState::Ready).await;
            assert_eq!(on_disk(&cluster, node), 40, "{node}, old disk: {is_old}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_batches_while_cut_off_is_not_ready_until_it_has_them() {
    let cluster = Cluster::start(1, 3, 0).await;
    let node = &cluster.logs[0];
    cluster.bed.network.isolate(node);
    sleep(seconds(6)).await;
    write_batches(&cluster, 20).await;
    sleep(seconds(15)).await;
    cluster.bed.network.heal();
    until_state(&cluster, node, NodeState::Ready).await;
    assert_eq!(on_disk(&cluster, node), 20);
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_disk_hangs_or_fails_is_not_ready() {
    for (victim, hangs) in (0..3).flat_map(|victim| [(victim, false), (victim, true)]) {
        let cluster = Cluster::start(1, 3, 0).await;
        let node = &cluster.logs[victim];
        if hangs {
            cluster.bed.speed(node).set_disk_time(seconds(1_000_000));
        } else {
            cluster.bed.disk(node).fail_after(0);
        }
        let broke = Instant::now();
        until_state(&cluster, node, NodeState::CatchingUp).await;
        assert!(broke.elapsed() < seconds(7), "it took {:?}", broke.elapsed());
        cluster.submit(delete(1)).await;

        if !hangs {
            cluster.bed.disk(node).fail_after(u64::MAX);
            until_state(&cluster, node, NodeState::Ready).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_disks_are_replaced_before_it_is_ordered_is_saved_with_its_copies() {
    for replaced in [2, 3] {
        let cluster = Cluster::start(replaced, 3, 0).await;
        cluster.submit(puts([0], 100)).await;
        let mut paused =
            Box::pin(cluster.client.submit(INDEX, puts([1], 100), Instant::now() + seconds(120)));
        assert!(futures::poll!(&mut paused).is_pending());
        sleep(seconds(1)).await;
        for node in &cluster.logs[..replaced as usize] {
            cluster.bed.crash(node);
            cluster.bed.disk(node).restore(&DiskImage::new());
            until_state(&cluster, node, NodeState::Down).await;
            cluster.restart(node).await;
            cluster.until_ready().await;
        }
        assert_eq!(cluster.batches().await.len(), 1);

        paused.await.unwrap();
        let copies = cluster.held(&cluster.batches().await[1..]).await;
        assert!(copies.iter().sum::<usize>() >= 2, "{copies:?}");
    }
}
