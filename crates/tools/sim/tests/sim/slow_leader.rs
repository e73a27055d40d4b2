//! A leader whose links or cores are slow hands over, and one that is no slower than the others stays. A slow disk holds up nobody.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_api::{Wait, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, PerIndex};
use tidemark_sim::{Client, Cluster, Shape, filings};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

const SLOW: Duration = Duration::from_millis(400);

async fn leaders(client: &Client) -> PerIndex<String> {
    let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    status.indexes.map(|index| index.leader.clone().unwrap())
}

async fn assert_leaders_stay(client: &Client, expected: &PerIndex<String>, each_second: impl Fn(u32)) {
    for second in 0..30 {
        each_second(second);
        sleep(seconds(1)).await;
        assert_eq!(leaders(client).await, *expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_slow_links_hands_over_for_good() {
    for (voters, delay_ms) in [(3, 200), (3, 400), (3, 450), (3, 500), (5, 400)] {
        let (cluster, client) =
            loaded(Shape { voters, partitions: 1, gateways: 1, ..Shape::default() }).await;
        let slow = leaders(&client).await.keyword;
        cluster.bed.network.set_extra_delay(&slow, Duration::from_millis(delay_ms));
        sleep(seconds(10)).await;
        delete(&client, 0).await.unwrap();
        let sent = Instant::now();
        delete(&client, 1).await.unwrap();
        assert!(sent.elapsed() < SLOW / 4, "a write takes {:?}", sent.elapsed());
        let heirs = leaders(&client).await;
        assert!(heirs.values().all(|heir| *heir != slow));
        assert_leaders_stay(&client, &heirs, |_| {}).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leaders_stay_while_all_links_are_slow() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = leaders(&client).await;
    let slow_down_and_recover = |second| {
        let delay = if second < 20 { SLOW / 2 } else { Duration::ZERO };
        cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.network.set_extra_delay(log, delay));
    };
    assert_leaders_stay(&client, &before, slow_down_and_recover).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_slow_only_in_spells_stays() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = leaders(&client).await;
    let alternate = |second| cluster.bed.network.set_extra_delay(&before.keyword, SLOW * (second % 2));
    assert_leaders_stay(&client, &before, alternate).await;
}

/// Stops the node for two thirds of the time, for up to 60 ms at once, as a host does that has other work.
fn steal_cores(cluster: &Cluster, node: &Address, seed: u64) {
    let (speed, mut random) = (cluster.bed.speed(node), StdRng::seed_from_u64(seed));
    tokio::spawn(async move {
        loop {
            speed.pause();
            sleep(Duration::from_millis(random.random_range(1..60))).await;
            speed.resume();
            sleep(Duration::from_millis(random.random_range(1..30))).await;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_short_of_cores_hands_over_for_good() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let slow = leaders(&client).await.keyword;
    steal_cores(&cluster, &slow.as_str().into(), 0);
    let (began, mut longest, mut number) = (Instant::now(), Duration::ZERO, 0);
    while began.elapsed() < seconds(12) {
        let sent = Instant::now();
        delete(&client, number).await.unwrap();
        (longest, number) = (longest.max(sent.elapsed()), number + 1);
    }
    assert!(longest < 2 * SLOW, "a write took {longest:?}");
    let heirs = leaders(&client).await;
    assert!(heirs.values().all(|heir| *heir != slow));
    assert_leaders_stay(&client, &heirs, |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn leaders_stay_while_all_are_short_of_cores() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = leaders(&client).await;
    (0..).zip(cluster.with_role(Role::Log)).for_each(|(seed, log)| steal_cores(&cluster, &log, seed));
    for _ in 0..4 {
        assert_leaders_stay(&client, &before, |_| {}).await;
    }
}

/// Cuts time into slices, and stops the node for so many tenths of them, at random.
fn steal_tenths(cluster: &Cluster, node: &Address, tenths: u64, slice_ms: u64, seed: u64) {
    let (speed, mut random) = (cluster.bed.speed(node), StdRng::seed_from_u64(seed));
    tokio::spawn(async move {
        loop {
            if random.random_range(0..10) < tenths {
                speed.pause();
            } else {
                speed.resume();
            }
            sleep(Duration::from_millis(slice_ms)).await;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_loses_half_its_cores_in_short_slices_hands_over_within_half_a_minute() {
    for (seed, slice_ms, others_tenths) in [(1, 1, 0), (2, 3, 0), (3, 3, 2), (4, 8, 1)] {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let slow = leaders(&client).await.keyword;
        for (seed, log) in (10 * seed..).zip(cluster.with_role(Role::Log)) {
            steal_tenths(&cluster, &log, if *log == slow { 5 } else { others_tenths }, slice_ms, seed);
        }
        sleep(seconds(30)).await;
        let heirs = leaders(&client).await;
        assert!(heirs.values().all(|heir| *heir != slow), "slices of {slice_ms} ms");
        assert_leaders_stay(&client, &heirs, |_| {}).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leaders_stay_while_all_lose_the_same_share_of_their_cores() {
    for (seed, slice_ms, tenths) in [(1, 3, 5), (2, 3, 3), (3, 15, 5), (4, 15, 3)] {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let before = leaders(&client).await;
        for (seed, log) in (10 * seed..).zip(cluster.with_role(Role::Log)) {
            steal_tenths(&cluster, &log, tenths, slice_ms, seed);
        }
        for _ in 0..4 {
            assert_leaders_stay(&client, &before, |_| {}).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_paused_now_and_then_stays() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = leaders(&client).await;
    let speed = cluster.bed.speed(&before.keyword);
    for _ in 0..10 {
        speed.pause();
        sleep(SLOW).await;
        speed.resume();
        sleep(seconds(3)).await;
        assert_eq!(leaders(&client).await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn one_slow_disk_holds_up_no_write_whether_or_not_its_node_leads() {
    for (place, disk_time) in (0..3).flat_map(|place| [(place, SLOW), (place, seconds(8))]) {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let slow = &cluster.with_role(Role::Log)[place];
        cluster.bed.speed(slow).set_disk_time(disk_time);
        let (began, mut longest, mut revision) = (Instant::now(), Duration::ZERO, 2);
        while began.elapsed() < seconds(15) {
            let (sent, put) = (Instant::now(), vec![filings::put(Index::Keyword, 0, revision)]);
            let write = WriteRequest { wait: Some(Wait::Searchable), ..put.into() };
            client.write(Index::Keyword, write).await.unwrap();
            (longest, revision) = (longest.max(sent.elapsed()), revision + 1);
        }
        assert!(longest < SLOW, "a put took {longest:?} to be searchable, with {disk_time:?} on {slow}");
    }
}
