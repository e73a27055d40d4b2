//! An admin can give up a batch that is gone while the voters work, and loses nothing else.

use std::sync::Arc;

use tidemark_api::{GiveUpRequest, GiveUpResponse, LostBatch, Op, Session};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Cluster, Shape, filings};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::{beyond_the_copies::open, support::*};

fn shape() -> Shape {
    Shape { partitions: 1, gateways: 1, ..Shape::default() }
}

/// While the `absent` shards are down, one write puts filing 100 and seals filing 0. Every log node then loses that
/// index's batches. Returns the write's commit, and the first log node's disk from before the loss.
async fn lose_a_batch(
    cluster: &Arc<Cluster>,
    client: &Client,
    index: Index,
    absent: &[Address],
) -> (Commit, DiskImage) {
    sleep(seconds(45)).await;
    absent.iter().for_each(|shard| cluster.kill(shard));
    let ops = vec![filings::put(index, 100, 1), Op::delete(filings::id(0), Revision(1))];
    let commit = client.write(index, ops.into()).await.unwrap().commit;
    sleep(seconds(2)).await;
    let logs = cluster.with_role(Role::Log);
    logs.iter().for_each(|log| cluster.kill(log));
    let whole = cluster.bed.disk(&logs[0]).snapshot();
    for disk in logs.iter().map(|log| cluster.bed.disk(log)) {
        let mut image = disk.snapshot();
        image.retain(|path, _| !path.starts_with(&format!("batches/{index}")));
        disk.restore(&image);
    }
    logs.iter().for_each(|log| cluster.boot(log));
    sleep(seconds(10)).await;
    (commit, whole)
}

async fn lost(client: &Client) -> Vec<LostBatch> {
    client.call(|gateway| async move { gateway.lost_batches().await }).await.unwrap().batches
}

async fn lost_in_status(client: &Client, index: Index) -> u64 {
    client.call(|gateway| async move { gateway.status().await }).await.unwrap().indexes[index].lost_batches
}

async fn give_up(client: &Client, batches: &[LostBatch]) -> GiveUpResponse {
    let request = GiveUpRequest { ids: batches.iter().map(|batch| batch.id.clone()).collect() };
    client.call(|gateway| async move { gateway.give_up_batches(request).await }).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_index_goes_on_without_a_batch_that_is_given_up_and_keeps_its_deletes() {
    for index in [Index::Keyword, Index::Dense] {
        let (cluster, client) = loaded(shape()).await;
        let shards = cluster.with_role(Role::Shard);
        let (commit, _) = lose_a_batch(&cluster, &client, index, &shards).await;
        shards.iter().for_each(|shard| cluster.boot(shard));
        delete(&client, 1).await.unwrap();
        sleep(seconds(15)).await;
        let batches = lost(&client).await;
        assert_eq!(Vec::from_iter(batches.iter().map(|it| (it.index, it.commit))), [(index, commit)]);
        assert_eq!(lost_in_status(&client, index).await, 1);

        let given_up = give_up(&client, &batches).await;
        assert_eq!(given_up.batches, batches);
        assert!(given_up.deliver_from.unwrap() < batches[0].commit_time);
        open(&client).await;
        cluster.until_healthy(seconds(60)).await.unwrap();
        assert_eq!(count_held(&client, 0..101, Session::default()).await, 98);
        assert_eq!(lost_in_status(&client, index).await, 0);
        assert_eq!(
            give_up(&client, &batches).await,
            GiveUpResponse { batches: Vec::new(), deliver_from: None }
        );
        write(&client, index, filings::put(index, 100, 1)).await.unwrap();
        let session = write(&client, Index::Keyword, filings::put(Index::Keyword, 100, 1)).await.unwrap();
        assert_eq!(count_held(&client, 0..101, session).await, 99);
    }
}

#[tokio::test(start_paused = true)]
async fn puts_that_one_replica_has_applied_outlive_their_batch() {
    let (cluster, client) = loaded(shape()).await;
    let shards = cluster.with_role(Role::Shard);
    lose_a_batch(&cluster, &client, Index::Keyword, &shards[..1]).await;
    assert_eq!(give_up(&client, &lost(&client).await).await.batches.len(), 1);
    cluster.boot(&shards[0]);
    open(&client).await;
    cluster.until_healthy(seconds(60)).await.unwrap();
    cluster.kill(&shards[1]);
    assert_eq!(count_held(&client, 100..101, Session::default()).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_has_turned_up_since_it_was_listed_is_not_given_up() {
    let (cluster, client) = loaded(shape()).await;
    let (_, whole) = lose_a_batch(&cluster, &client, Index::Keyword, &cluster.with_role(Role::Shard)).await;
    let batches = lost(&client).await;
    assert_eq!(batches.len(), 1);
    let holder = cluster.with_role(Role::Log).remove(0);
    cluster.kill(&holder);
    cluster.bed.disk(&holder).restore(&whole);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(3)).await;
    assert_eq!(give_up(&client, &batches).await.batches, []);
    cluster.until_healthy(seconds(30)).await.unwrap();
    assert_eq!(count_held(&client, 100..101, Session::default()).await, 1);
}
