//! A change of voters always ends, stops no write, and shows as ready only what a lost disk would leave.

use std::{sync::Arc, time::Duration};

use tidemark_api::{NodeState, Op};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{
    Address,
    map::{GetVitals, Role},
};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// At this speed, each batch of [`add_history`] takes a newcomer two seconds or more.
const THIN_LINK: Option<u64> = Some(1_000_000);

async fn start(spare_logs: usize) -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client) =
        loaded(Shape { spare_logs, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let logs = cluster.with_role(Role::Log);
    (cluster, client, logs)
}

/// Makes the keyword group's log long, while the other three stay short.
async fn add_history(client: &Client, batches: u64) {
    for first in (1..=batches).map(|batch| batch * 10_000) {
        let deletes = (first..first + 10_000).map(|number| Op::delete(filings::id(number), Revision(1)));
        client.write(Index::Keyword, Vec::from_iter(deletes).into()).await.unwrap();
    }
}

/// Waits until status shows this many voters, all ready and none draining, and returns them.
async fn until_ready_voters(client: &Client, count: usize, patience: Duration) -> Vec<Address> {
    let voters = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await;
        let mut nodes = status.map_err(|error| error.to_string())?.nodes;
        nodes.retain(|node| node.voter);
        if nodes.len() == count && nodes.iter().all(|node| node.state == NodeState::Ready && !node.draining) {
            return Ok(Vec::from_iter(nodes.iter().map(|node| Address::from(&*node.address))));
        }
        Err(format!("{:?}", Vec::from_iter(nodes.iter().map(|node| (&node.address, node.state)))))
    };
    within(patience, voters).await.unwrap()
}

async fn set_voter_count(cluster: &Cluster, count: u8) {
    let (logs, deadline) = (cluster.with_role(Role::Log), Instant::now() + seconds(5));
    tidemark_map::set_voter_count(&cluster.operator, &logs, count, deadline).await.unwrap();
}

/// Restarts the keyword leader until another node leads the map, and returns it.
async fn part_keyword_leader_from_the_maps(cluster: &Arc<Cluster>, client: &Client) -> Address {
    loop {
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let leader = Address::from(status.indexes.keyword.leader.as_deref().unwrap());
        if cluster.operator.call(&leader, &GetVitals, Instant::now() + seconds(1)).await.is_err() {
            return leader;
        }
        cluster.kill(&leader);
        sleep(seconds(3)).await;
        cluster.boot(&leader);
        sleep(seconds(3)).await;
    }
}

fn replace_disk(cluster: &Arc<Cluster>, node: &Address) {
    cluster.cut_power(node);
    cluster.bed.disk(node).restore(&DiskImage::default());
    cluster.boot(node);
}

#[tokio::test(start_paused = true)]
async fn the_disks_of_draining_voters_can_be_replaced_in_turn() {
    let (cluster, client, logs) = start(0).await;
    for log in &logs[1..] {
        cluster.administer(log, NodeAction::Drain).await.unwrap();
    }
    sleep(seconds(1)).await;
    let shards = cluster.with_role(Role::Shard);
    shards.iter().for_each(|shard| cluster.kill(shard));
    let session = write(&client, Index::Keyword, filings::put(Index::Keyword, 100, 1)).await.unwrap();
    // With no shard up, the fence lets an emptied voter in only on an operator's word.
    cluster.keep_adopting(&logs);
    for log in logs.iter().rev() {
        replace_disk(&cluster, log);
        within(seconds(20), async || cluster.is_ready(log).then_some(()).ok_or("not ready")).await.unwrap();
    }
    shards.iter().for_each(|shard| cluster.boot(shard));
    cluster.until_healthy(seconds(20)).await.unwrap();
    assert_eq!(count_held(&client, 100..101, session).await, 1);
}

#[tokio::test(start_paused = true)]
async fn voters_that_are_called_back_show_as_ready_only_once_a_disk_may_be_lost() {
    let (cluster, client, logs) = start(0).await;
    set_voter_count(&cluster, 1).await;
    let sole = until_ready_voters(&client, 1, seconds(20)).await.remove(0);
    add_history(&client, 2).await;
    sleep(seconds(3)).await;
    for other in logs.iter().filter(|log| **log != sole) {
        cluster.bed.network.set_bandwidth(other, THIN_LINK);
    }
    set_voter_count(&cluster, 3).await;
    until_ready_voters(&client, 3, seconds(60)).await;
    replace_disk(&cluster, &sole);
    // For a moment the map still shows it as ready.
    let is_refilled = async || {
        anyhow::ensure!(cluster.is_ready(&sole), "{sole} is not ready");
        cluster.health().await
    };
    within(seconds(60), is_refilled).await.unwrap();
    delete(&client, 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_refill_over_thin_links_leaves_writes_their_usual_pause() {
    let (cluster, client, logs) = start(0).await;
    add_history(&client, 4).await;
    logs[1..].iter().for_each(|log| cluster.bed.network.set_bandwidth(log, THIN_LINK));
    replace_disk(&cluster, &logs[0]);
    for number in 0..10 {
        let saved = tokio::time::timeout(seconds(2), delete(&client, number)).await;
        assert!(matches!(saved, Ok(Ok(_))), "the refill stalls writes");
        sleep(seconds(1) / 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_that_dies_between_two_groups_stops_no_write_and_is_replaced() {
    for old_voter_dies in [true, false] {
        let (cluster, client, logs) = start(2).await;
        // The map's group takes the newcomer, and the keyword group can't.
        let keyword_leader = part_keyword_leader_from_the_maps(&cluster, &client).await;
        cluster.bed.network.cut(&keyword_leader, &logs[3]);
        let old = logs[..3].iter().find(|log| **log != keyword_leader).unwrap();
        cluster.administer(old, NodeAction::Drain).await.unwrap();
        sleep(seconds(6)).await;
        assert!(cluster.map().await.unwrap().member(&logs[3]).unwrap().voter);
        cluster.retire(&logs[3]);
        if old_voter_dies {
            cluster.retire(old);
        }
        for number in 0..12 {
            sleep(seconds(3)).await;
            for index in Index::ALL {
                write(&client, index, Op::delete(filings::id(number), Revision(1))).await.unwrap();
            }
        }
        assert!(until_ready_voters(&client, 3, seconds(20)).await.contains(&logs[4]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_whose_disk_takes_no_writes_gives_way_to_a_sound_one() {
    let (cluster, client, logs) = start(2).await;
    cluster.bed.disk(&logs[3]).fail_after(0);
    cluster.retire(&logs[2]);
    sleep(seconds(10)).await;
    assert!(until_ready_voters(&client, 3, seconds(60)).await.contains(&logs[4]));
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_nobody_can_call_gives_way_to_a_sound_one() {
    let (cluster, client, logs) = start(2).await;
    cluster.bed.network.deafen(&logs[3]);
    cluster.retire(&logs[2]);
    sleep(seconds(10)).await;
    assert!(until_ready_voters(&client, 3, seconds(60)).await.contains(&logs[4]));
}

#[tokio::test(start_paused = true)]
async fn a_growth_whose_newcomer_dies_is_given_up_if_nobody_can_stand_in() {
    let (cluster, client, logs) = start(2).await;
    cluster.retire(&logs[4]);
    set_voter_count(&cluster, 5).await;
    sleep(seconds(2)).await;
    assert!(cluster.map().await.unwrap().member(&logs[4]).unwrap().voter);
    until_ready_voters(&client, 3, seconds(40)).await;
    cluster.add(Role::Log, false);
    until_ready_voters(&client, 5, seconds(20)).await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_whose_snapshot_takes_a_minute_joins() {
    let mut shape = Shape { spare_logs: 1, partitions: 1, gateways: 1, ..Shape::default() };
    (shape.raft_retention.log_bytes, shape.raft_retention.entries_kept) = (1 << 20, 0);
    let (cluster, client) = loaded(shape).await;
    let logs = cluster.with_role(Role::Log);
    // With a replica away the deletes stay in the snapshot.
    cluster.kill(&replicas(&cluster, 0).await[0]);
    add_history(&client, 20).await;
    sleep(seconds(3)).await;
    cluster.bed.network.set_bandwidth(&logs[3], THIN_LINK);
    let began = Instant::now();
    cluster.administer(&logs[2], NodeAction::Drain).await.unwrap();
    until_ready_voters(&client, 3, seconds(90)).await;
    assert!(began.elapsed() > seconds(25), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn commits_go_on_over_links_with_long_round_trips() {
    let (cluster, client, _) = start(0).await;
    cluster.bed.network.set_delay(Duration::from_millis(150));
    sleep(seconds(40)).await;
    delete(&client, 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_spare_whose_disk_is_from_when_it_voted_alone_finds_the_cluster_though_it_is_its_own_only_seed() {
    let (cluster, client) =
        loaded(Shape { voters: 1, spare_logs: 3, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let logs = cluster.with_role(Role::Log);
    let (first, disk) = (&logs[0], cluster.bed.disk(&logs[0]));
    let image = disk.snapshot();
    tidemark_map::set_voter_count(&cluster.operator, &logs, 3, Instant::now() + seconds(5)).await.unwrap();
    cluster.administer(first, NodeAction::Drain).await.unwrap();
    assert!(!until_ready_voters(&client, 3, seconds(30)).await.contains(first));
    cluster.cut_power(first);
    disk.restore(&image);
    cluster.boot(first);
    sleep(seconds(5)).await;
    cluster.until_healthy(seconds(15)).await.unwrap();
}
