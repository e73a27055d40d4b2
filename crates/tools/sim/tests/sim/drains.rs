//! A node whose drain has ended can be switched off, and nothing is lost.

use std::sync::Arc;

use tidemark_api::{NodeState, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::{corrections::stamped, support::*};

async fn drain(cluster: &Cluster, node: &Address) {
    cluster.administer(node, NodeAction::Drain).await.unwrap();
    let drained = async || {
        let member = cluster.map().await.ok().and_then(|map| map.member(node).cloned());
        member.filter(|member| !member.voter && member.partition.is_none()).ok_or("the drain has not ended")
    };
    within(seconds(15), drained).await.unwrap();
}

/// A cluster whose only voter has been drained but still runs, with that node and its successor.
async fn with_the_vote_moved() -> (Arc<Cluster>, Client, Address, Address) {
    let (cluster, client) = loaded(Shape { voters: 1, spare_logs: 1, gateways: 1, ..Shape::default() }).await;
    let [old, new] = cluster.with_role(Role::Log).try_into().unwrap();
    drain(&cluster, &old).await;
    (cluster, client, old, new)
}

#[tokio::test(start_paused = true)]
async fn a_drained_log_node_never_gets_the_only_copy_of_a_batch() {
    write_around_a_drained_log_node(stamped).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_without_a_stamp_outlasts_its_voters_restart() {
    write_around_a_drained_log_node(async |_, write| write).await;
}

async fn write_around_a_drained_log_node(prepare: impl AsyncFn(&Client, WriteRequest) -> WriteRequest) {
    let (cluster, client, old, new) = with_the_vote_moved().await;
    sleep(seconds(1)).await;
    let put = |number| filings::put(Index::Keyword, number, 1);
    // A failed write makes the gateway wary of the successor for a while. Without a stamp, the batch would wait to be
    // dated by the voters, and never try the successor while that is down.
    let first = prepare(&client, vec![put(FILINGS.end)].into()).await;
    cluster.kill(&new);
    let (saved, ()) = tokio::join!(client.write(Index::Keyword, first), async {
        sleep(seconds(1)).await;
        cluster.boot(&new);
    });
    saved.unwrap();
    cluster.bed.network.cut(&old, &new);
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.network.cut(&old, shard));
    let session = write(&client, Index::Keyword, put(FILINGS.end + 1)).await.unwrap();
    cluster.retire(&old);
    assert_eq!(count_held(&client, FILINGS.end..FILINGS.end + 2, session).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_log_node_shows_as_drained_only_once_its_batches_are_not_needed() {
    let (cluster, client) = loaded(Shape { voters: 1, spare_logs: 1, gateways: 1, ..Shape::default() }).await;
    let old = cluster.with_role(Role::Log).remove(0);
    let is_drained = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        status.nodes.iter().any(|node| *node.address == *old && node.drained)
    };
    // With one replica of two away, the log may not be trimmed.
    let absent = replicas(&cluster, 0).await.remove(0);
    cluster.cut_power(&absent);
    write(&client, Index::Keyword, filings::put(Index::Keyword, FILINGS.end, 1)).await.unwrap();
    drain(&cluster, &old).await;
    sleep(seconds(20)).await;
    assert!(!is_drained().await);

    cluster.boot(&absent);
    within(seconds(60), async || is_drained().await.then_some(()).ok_or("it is still draining"))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_drain_outlasts_a_restart_and_a_long_cut() {
    let (cluster, _, old, _) = with_the_vote_moved().await;
    let is_draining = async || cluster.map().await.unwrap().member(&old).map(|member| member.draining);
    cluster.kill(&old);
    sleep(seconds(10)).await;
    cluster.boot(&old);
    sleep(seconds(5)).await;
    assert_eq!(is_draining().await, Some(true));

    cluster.bed.network.isolate(&old);
    sleep(seconds(60)).await;
    assert_eq!(is_draining().await, None);
    cluster.bed.network.heal();
    sleep(seconds(5)).await;
    assert_eq!(is_draining().await, Some(true));
}

#[tokio::test(start_paused = true)]
async fn a_drain_outlasts_a_long_stop_until_it_is_called_off() {
    let (cluster, _, old, _) = with_the_vote_moved().await;
    for is_draining in [true, false] {
        cluster.cut_power(&old);
        sleep(seconds(60)).await;
        cluster.administer(&old, NodeAction::Forget).await.unwrap();
        cluster.boot(&old);
        sleep(seconds(5)).await;
        assert_eq!(cluster.map().await.unwrap().member(&old).unwrap().draining, is_draining);
        cluster.administer(&old, NodeAction::Undrain).await.unwrap();
        sleep(seconds(5)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_seed_no_longer_votes_still_joins() {
    let (cluster, ..) = with_the_vote_moved().await;
    cluster.add(Role::Gateway, false);
    cluster.until_healthy(seconds(5)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_shards_drain_ends_although_the_replicas_checkpoint_in_turn() {
    let shape = Shape { voters: 1, partitions: 1, replicas: 3, gateways: 1, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    let shards = replicas(&cluster, 0).await;
    cluster.add(Role::Shard, false);
    for shard in &shards {
        sleep(seconds(1) / 5).await;
        cluster.kill(shard);
        cluster.boot(shard);
    }
    drain(&cluster, &shards[2]).await;
    cluster.retire(&shards[2]);
    assert!(!client.search(filings::query(0)).await.unwrap().hits.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_that_is_restarted_before_it_has_noted_its_successor_finds_it() {
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let old = cluster.with_role(Role::Log).remove(0);
    let disk = cluster.bed.disk(&old);
    let mut notes = disk.snapshot();
    notes.retain(|path, _| path.starts_with("membership") || path == "log-nodes");
    cluster.add(Role::Log, false);
    drain(&cluster, &old).await;
    // The notes follow the node's own copy of the map, so Raft can be ahead of them.
    cluster.kill(&old);
    disk.restore(&disk.snapshot().into_iter().chain(notes).collect());
    cluster.boot(&old);
    sleep(seconds(10)).await;
    let is_drained = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let node = status.nodes.into_iter().find(|node| *node.address == *old).unwrap();
        if node.drained && node.state != NodeState::Down { Ok(()) } else { Err(node) }
    };
    within(seconds(60), is_drained).await.unwrap();
}
