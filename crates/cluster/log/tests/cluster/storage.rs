//! Spreading, trimming and repair of batches.

use tidemark_core::{Commit, SlotRange, record::BatchId};
use tidemark_env::MemoryDisk;
use tidemark_log::{LogError, Submission};
use tidemark_wire::{Refusal, batch, log::StoreBatch};
use tokio::time::sleep;

use crate::harness::*;

async fn write_batches(cluster: &Cluster, count: u64) -> Vec<BatchId> {
    for number in 0..count {
        cluster.submit(puts([number], 100)).await;
    }
    cluster.batches().await
}

#[tokio::test(start_paused = true)]
async fn batches_spread_over_all_nodes_and_return_to_three_copies_when_one_is_lost() {
    let cluster = Cluster::start(1, 3, 2).await;
    let batches = write_batches(&cluster, 50).await;
    let held = cluster.held(&batches).await;
    assert!(held.iter().sum::<usize>() == 150 && held.iter().all(|&count| count > 15), "{held:?}");

    cluster.bed.crash(&cluster.logs[4]);
    assert_eq!(cluster.saved_puts().await.len(), 50);
    let repaired = async || cluster.held(&batches).await.iter().sum::<usize>() == 150;
    eventually(seconds(30), "every batch has three copies", repaired).await;

    // Some batches now survive only on a node that their record does not name.
    cluster.bed.crash(&cluster.logs[3]);
    cluster.bed.crash(&cluster.logs[2]);
    assert_eq!(cluster.saved_puts().await.len(), 50);
}

#[tokio::test(start_paused = true)]
async fn an_old_empty_or_damaged_disk_gets_its_batches_back() {
    let cluster = Cluster::start(2, 3, 0).await;
    write_batches(&cluster, 5).await;
    let old = cluster.bed.disk(&cluster.logs[0]).snapshot();
    let batches = write_batches(&cluster, 15).await;
    let whole = async || cluster.held(&batches).await == [20; 3];

    for (node, image) in cluster.logs.iter().zip([old, MemoryDisk::new(0).snapshot()]) {
        cluster.bed.crash(node);
        sleep(seconds(1)).await;
        assert_eq!(cluster.client.copies(INDEX, soon()).await.under_replicated, 20);
        cluster.bed.disk(node).restore(&image);
        cluster.restart(node).await;
        eventually(seconds(30), "the node has refilled", whole).await;
        sleep(seconds(2)).await;
        cluster.until_ready().await;
    }

    let node = &cluster.logs[2];
    cluster.bed.crash(node);
    cluster.restart(node).await;
    sleep(seconds(5)).await;
    cluster.bed.disk(node).flip_bit(&cluster.batch_files(node)[0], 4000).unwrap();
    assert_eq!(cluster.held(&batches).await, [20, 20, 19]);
    eventually(seconds(5), "the damage is mended", whole).await;
    sleep(seconds(1)).await;
    assert_eq!(cluster.client.copies(INDEX, soon()).await.under_replicated, 0);
}

#[tokio::test(start_paused = true)]
async fn checkpointed_batches_go_after_the_slack_but_a_follower_keeps_the_deletes() {
    let cluster = Cluster::start(3, 3, 0).await;
    let client = &cluster.client;
    let batches = write_batches(&cluster, 5).await;
    let sealed = cluster.submit(delete(1)).await.commit;
    let before_seal = Commit(sealed.0 - 1);
    client.follow(INDEX, "backup", Some(before_seal), soon()).await.unwrap();
    let history = cluster.history().await;

    cluster.checkpoint(sealed);
    sleep(seconds(25)).await;
    assert_eq!(cluster.held(&batches).await, [5; 3]);
    sleep(seconds(10)).await;
    assert!(cluster.logs.iter().all(|node| cluster.batch_files(node).is_empty()));

    assert!(matches!(client.records(INDEX, before_seal, soon()).await, Err(Refusal::Expired { .. })));
    let changes = client.changes(INDEX, &history, SlotRange::ALL, soon()).await;
    assert!(matches!(changes, Err(Refusal::Expired { .. })));
    assert!(client.records(INDEX, sealed, soon()).await.is_ok());
    let kept = client.kept_records(INDEX, before_seal, soon()).await.unwrap();
    assert_eq!(kept.records[0].deletes, delete(1).deletes);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_never_ordered_goes_at_its_expiry_and_an_ordered_one_stays() {
    let cluster = Cluster::start(4, 1, 0).await;
    let ordered = write_batches(&cluster, 1).await;
    let (orphan, expires) = (BatchId([9; 16]), Commit(cluster.submit(delete(0)).await.commit.0 + 40));
    let batch = batch::encode(orphan, expires, &[put(1, 10)], &[]).unwrap();
    cluster.rpc.call(&cluster.logs[0], &StoreBatch { index: INDEX, batch }, soon()).await.unwrap();
    sleep(seconds(4)).await;
    assert_eq!(cluster.held(&[orphan]).await, [1]);
    sleep(seconds(2)).await;
    assert_eq!(cluster.held(&[orphan]).await, [0]);

    sleep(seconds(200)).await;
    cluster.bed.crash(&cluster.logs[0]);
    cluster.restart(&cluster.logs[0]).await;
    sleep(seconds(10)).await;
    assert_eq!((cluster.held(&ordered).await, cluster.held(&[orphan]).await), (vec![1], vec![0]));
}

#[tokio::test(start_paused = true)]
async fn full_disks_refuse_puts_but_not_deletes_and_recover_once_shards_catch_up() {
    let cluster = Cluster::start(5, 3, 0).await;
    cluster.logs.iter().for_each(|node| cluster.bed.disk(node).set_capacity(20 << 20));
    let write = async || cluster.client.submit(INDEX, puts([1], 1 << 20), soon()).await;
    let mut saved = 0;
    while write().await.is_ok() {
        saved += 1;
    }
    assert_eq!(write().await, Err(LogError::DiskFull));
    let sealed = cluster.submit(delete(1)).await;
    assert!(saved > 10 && cluster.saved_puts().await.len() == saved);

    cluster.checkpoint(sealed.commit);
    eventually(seconds(10), "puts are accepted again", async || write().await.is_ok()).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_never_take_the_space_that_trimming_needs() {
    let cluster = Cluster::start(6, 1, 0).await;
    cluster.bed.disk(&cluster.logs[0]).set_capacity(40 << 20);
    while cluster.client.submit(INDEX, puts([1], 1 << 20), soon()).await.is_ok() {}
    sleep(seconds(130)).await;
    let deletes = (1..=5000).flat_map(|number| delete(number).deletes).collect();
    let seal = Submission { deletes, ..Submission::default() };
    let mut sealed = cluster.submit(seal.clone()).await;
    let refusal = loop {
        sleep(seconds(1)).await;
        match cluster.client.submit(INDEX, seal.clone(), soon()).await {
            Ok(stamp) => sealed = stamp,
            Err(refusal) => break refusal,
        }
    };
    assert!(!refusal.maybe_saved() && refusal.to_string().contains("no room for more deletes"), "{refusal}");

    cluster.checkpoint(sealed.commit);
    let is_taken = async || cluster.client.submit(INDEX, seal.clone(), soon()).await.is_ok();
    eventually(seconds(10), "deletes are accepted again", is_taken).await;
}
