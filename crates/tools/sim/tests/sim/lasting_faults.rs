//! One fault that never ends stops no write, search, join or erasure.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_api::{ErasurePhase, ErasureState, Op};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Cluster, Shape, block_on, filings, within};
use tidemark_wire::{
    Address,
    map::{NodeState, Role},
};
use tokio::time::sleep;

use crate::support::*;

/// The disk's next jobs take years.
const HUNG_SECONDS: u64 = 1 << 30;

/// A full disk has five minutes to make room, before an erasure goes on without it.
const FULL_DISK_TIME: Duration = Duration::from_secs(300 + 180);

fn small() -> Shape {
    Shape { partitions: 1, gateways: 1, retention: seconds(5), ..Shape::default() }
}

fn sever(cluster: &Cluster, one: &Address, other: &Address) {
    cluster.bed.network.cut(one, other);
    cluster.bed.network.cut(other, one);
}

async fn keyword_leader(client: &Client) -> Address {
    let leader = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(drop)?;
        status.indexes.keyword.leader.ok_or(())
    };
    within(seconds(20), leader).await.unwrap().into()
}

async fn assert_serves(client: &Client) {
    for index in Index::ALL {
        let seal = async || write(client, index, Op::delete(filings::id(0), Revision(1))).await;
        within(seconds(30), seal).await.unwrap();
    }
    let answer = within(seconds(30), async || client.search(filings::query(1)).await).await.unwrap();
    assert!(!answer.hits.is_empty());
}

async fn assert_joins(cluster: &Arc<Cluster>, spare: bool) -> Address {
    let shard = cluster.add(Role::Shard, spare);
    until_ready(cluster, &shard).await;
    shard
}

async fn until_ready(cluster: &Cluster, shard: &Address) {
    let is_ready = async || {
        let member = cluster.map().await.ok().and_then(|map| map.member(shard).cloned());
        if member.as_ref().is_some_and(|it| it.state == NodeState::Ready) { Ok(()) } else { Err(member) }
    };
    within(seconds(60), is_ready).await.expect("a new shard did not become ready");
}

/// Returns the nodes that it went on without.
async fn assert_erases(client: &Client) -> Vec<Address> {
    assert_erases_within(client, seconds(180)).await
}

async fn assert_erases_within(client: &Client, patience: Duration) -> Vec<Address> {
    within(seconds(30), async || client.call(|gateway| async move { gateway.erase().await }).await)
        .await
        .unwrap();
    let finished = async || {
        let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.ok();
        if erasure.as_ref().is_some_and(|it| it.phase == ErasurePhase::Finished) {
            Ok(erasure)
        } else {
            Err(erasure)
        }
    };
    let erasure = within(patience, finished).await.expect("the erasure did not finish").unwrap();
    erasure
        .nodes
        .into_iter()
        .filter(|it| it.state == ErasureState::Away)
        .map(|it| it.address.into())
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_from_the_shards_confirms_and_erases_while_another_voter_is_down() {
    let (cluster, client) = loaded(Shape { voters: 5, ..small() }).await;
    let leader = keyword_leader(&client).await;
    cluster.with_role(Role::Shard).iter().for_each(|shard| sever(&cluster, &leader, shard));
    cluster.kill(cluster.with_role(Role::Log).iter().find(|log| **log != leader).unwrap());
    assert_serves(&client).await;
    assert_erases(&client).await;
    assert_eq!(keyword_leader(&client).await, leader);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_goes_on_without_a_voter_that_is_cut_from_its_leader() {
    let (cluster, client) = loaded(small()).await;
    let leader = keyword_leader(&client).await;
    let far = cluster.with_role(Role::Log).into_iter().find(|log| *log != leader).unwrap();
    sever(&cluster, &leader, &far);
    assert_serves(&client).await;
    assert_eq!(assert_erases(&client).await, std::slice::from_ref(&far));
    sleep(seconds(15)).await;
    assert!(!cluster.is_ready(&far), "it has yet to clean itself");
    cluster.bed.network.heal();
    cluster.until_healthy(seconds(60)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_borrower_whose_disk_hangs_holds_up_no_erasure() {
    let (cluster, client) = loaded(small()).await;
    sleep(seconds(60)).await;
    // Its disk is slow until the copy's first file has begun.
    let borrower = cluster.add(Role::Shard, false);
    cluster.bed.speed(&borrower).set_disk_time(seconds(1));
    let reads = || {
        let methods = cluster
            .with_role(Role::Shard)
            .into_iter()
            .flat_map(|it| cluster.traffic(&it).methods.into_values());
        methods.filter(|method| method.name.ends_with("ReadLentFile")).map(|it| it.calls_served).sum::<u64>()
    };
    while reads() == 0 {
        sleep(seconds(1) / 1000).await;
    }
    cluster.bed.speed(&borrower).set_disk_time(seconds(HUNG_SECONDS));
    assert_serves(&client).await;
    assert_eq!(assert_erases(&client).await, [borrower]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_goes_on_without_a_shard_whose_disk_stays_full() {
    let (cluster, client) = loaded(Shape { voters: 1, spare_shards: 1, ..small() }).await;
    let full = replicas(&cluster, 0).await.remove(0);
    sleep(seconds(10)).await;
    cluster.bed.disk(&full).fill();
    assert_serves(&client).await;
    assert_eq!(assert_erases_within(&client, FULL_DISK_TIME).await, std::slice::from_ref(&full));
    assert!(!cluster.is_ready(&full), "it has yet to clean itself");
    cluster.bed.disk(&full).unfill();
    cluster.until_healthy(seconds(120)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_spare_takes_over_from_a_last_replica_whose_disk_hangs() {
    let (cluster, _) = loaded(Shape { replicas: 1, ..small() }).await;
    sleep(seconds(60)).await;
    cluster.bed.speed(&cluster.with_role(Role::Shard)[0]).set_disk_time(seconds(HUNG_SECONDS));
    sleep(seconds(13)).await;
    let spare = assert_joins(&cluster, true).await;
    sleep(seconds(30)).await;
    until_ready(&cluster, &spare).await;
    assert!(replicas(&cluster, 0).await.contains(&spare));
}

#[tokio::test(start_paused = true)]
async fn a_shard_joins_while_the_others_disks_are_full_and_a_voter_is_down() {
    let (cluster, _) = loaded(small()).await;
    sleep(seconds(5)).await;
    cluster.kill(&cluster.with_role(Role::Log)[2]);
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.disk(shard).fill());
    assert_joins(&cluster, false).await;
}

#[tokio::test(start_paused = true)]
async fn shards_that_have_all_moved_join_beside_a_voter_that_is_emptied_or_down() {
    for is_emptied in [true, false] {
        let (cluster, client) = loaded(small()).await;
        sleep(seconds(5)).await;
        let voter = &cluster.with_role(Role::Log)[2];
        cluster.kill(voter);
        cluster.with_role(Role::Shard).iter().for_each(|shard| drop(cluster.move_shard(shard, None)));
        if is_emptied {
            cluster.bed.disk(voter).restore(&DiskImage::default());
            cluster.boot(voter);
        }
        assert_serves(&client).await;
    }
}

/// `LASTING_FAULTS=100..200` runs other seeds.
#[test]
fn the_cluster_goes_on_beside_any_one_cut_link_or_bad_disk() {
    let seeds = std::env::var("LASTING_FAULTS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |seed: &u64| std::panic::catch_unwind(|| block_on(with_one_fault(*seed))).is_err();
    assert_eq!(
        Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails)),
        [0; 0],
        "these seeds failed"
    );
}

async fn with_one_fault(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let shape =
        Shape { voters: *[3, 5].choose(&mut random).unwrap(), replicas: 3, spare_shards: 1, ..small() };
    let (cluster, client) = loaded(shape).await;
    sleep(seconds(1) * random.random_range(0..50_000) / 1000).await;
    let nodes = [cluster.with_role(Role::Log), cluster.with_role(Role::Shard)].concat();
    let node = nodes.choose(&mut random).unwrap();
    let other = Vec::from_iter(cluster.all().into_iter().filter(|it| it != node))
        .choose(&mut random)
        .unwrap()
        .clone();
    let kind = *["cut", "cut to", "cut from", "hung", "slow", "full"].choose(&mut random).unwrap();
    eprintln!("seed {seed}: {node} {kind} {}", if kind.starts_with("cut") { &*other } else { "" });
    match kind {
        "cut" => sever(&cluster, node, &other),
        "cut to" => cluster.bed.network.cut(node, &other),
        "cut from" => cluster.bed.network.cut(&other, node),
        "hung" => cluster.bed.speed(node).set_disk_time(seconds(HUNG_SECONDS)),
        "slow" => cluster.bed.speed(node).set_disk_time(seconds(1)),
        _ => cluster.bed.disk(node).fill(),
    }
    assert_serves(&client).await;
    assert_joins(&cluster, false).await;
    assert_erases_within(&client, if kind == "full" { FULL_DISK_TIME } else { seconds(180) }).await;
    assert_serves(&client).await;
}
