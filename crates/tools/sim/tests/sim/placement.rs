//! Copies follow their disks, and return to as many zones as there are.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::ensure;
use tidemark_api::{Session, ZoneShortfall};
use tidemark_check::Gateway;
use tidemark_env::disk::DiskImage;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::support::*;

/// Three partitions of two replicas, whose log has been trimmed, so that the shards' files are the only copies.
async fn with_trimmed_log(zones: usize) -> (Arc<Cluster>, Client) {
    let loaded = loaded(Shape { voters: 1, partitions: 3, gateways: 1, zones, ..Shape::default() }).await;
    sleep(seconds(45)).await;
    loaded
}

async fn assert_all_held(client: &Client) {
    within(seconds(20), async || client.search(filings::query(0)).await).await.unwrap();
    assert_eq!(count_held(client, FILINGS, Session::default()).await, FILINGS.count());
}

async fn partition_of(cluster: &Cluster, shard: &Address) -> Option<u16> {
    cluster.map().await.unwrap().member(shard)?.partition
}

async fn until_spread(cluster: &Arc<Cluster>, zones: usize) {
    let check = async || {
        cluster.health().await?;
        let map = cluster.map().await?;
        for partition in 0..map.settings.partitions {
            let live = map.replicas(partition).filter(|member| cluster.all().contains(&member.address));
            let spread = BTreeSet::from_iter(live.map(|member| &member.zone));
            ensure!(spread.len() == zones, "partition {partition} is in {spread:?}");
        }
        Ok(())
    };
    within(seconds(60), check).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn shards_that_start_at_new_addresses_keep_their_partitions() {
    let (cluster, client) = with_trimmed_log(0).await;
    let mut moved = Vec::new();
    let map = cluster.map().await.unwrap();
    for partition in [2, 1, 0] {
        moved.extend(map.replicas(partition).map(|it| (cluster.move_shard(&it.address, None), partition)));
    }
    cluster.until_healthy(seconds(15)).await.unwrap();
    for (shard, partition) in moved {
        assert_eq!(partition_of(&cluster, &shard).await, Some(partition));
    }
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn swapped_disks_are_used_where_they_are_and_can_be_swapped_back() {
    let (cluster, client) = with_trimmed_log(0).await;
    let [first, second] = replicas(&cluster, 2).await.try_into().unwrap();
    let pairs =
        [(first, replicas(&cluster, 0).await.remove(0)), (second, replicas(&cluster, 1).await.remove(0))];
    for expected in [[0, 1], [2, 2]] {
        for (one, other) in &pairs {
            cluster.swap_disks(one, other);
        }
        sleep(seconds(10)).await;
        assert_all_held(&client).await;
        for ((shard, _), partition) in pairs.iter().zip(expected) {
            assert_eq!(partition_of(&cluster, shard).await, Some(partition));
        }
    }
}

/// Replaces each shard's machine by one in its own zone. With `all_at_once`, the new ones all start before the first drain.
async fn replace_every_machine(all_at_once: bool) {
    let shape = Shape { voters: 1, partitions: 3, replicas: 3, gateways: 1, zones: 3, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    let mut old = Vec::from_iter(cluster.map().await.unwrap().with_role(Role::Shard).cloned());
    if all_at_once {
        for member in &old {
            cluster.add_in_zone(Role::Shard, false, member.zone.clone());
            cluster.until_healthy(seconds(20)).await.unwrap();
        }
    } else {
        old.sort_by_key(|member| member.partition);
    }
    for member in old {
        if !all_at_once {
            cluster.add_in_zone(Role::Shard, false, member.zone);
        }
        cluster.administer(&member.address, NodeAction::Drain).await.unwrap();
        while partition_of(&cluster, &member.address).await.is_some() {
            sleep(seconds(1)).await;
        }
        cluster.retire(&member.address);
    }
    until_spread(&cluster, 3).await;
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn replacing_every_machine_in_its_own_zone_leaves_each_partition_in_every_zone() {
    replace_every_machine(false).await;
}

#[tokio::test(start_paused = true)]
async fn starting_all_the_new_machines_before_the_first_drain_does_too() {
    replace_every_machine(true).await;
}

/// Restarts partition 0's shards in one zone and the others in a second and third, which only a trade can mend.
async fn crowd_partition_zero(cluster: &Arc<Cluster>) -> Vec<Address> {
    let map = cluster.map().await.unwrap();
    let mut moved = Vec::new();
    for (partition, zones) in [(0, ["a", "a"]), (1, ["b", "c"]), (2, ["b", "c"])] {
        for (member, zone) in map.replicas(partition).zip(zones) {
            moved.push(cluster.move_shard(&member.address, Some(zone.into())));
        }
    }
    moved
}

#[tokio::test(start_paused = true)]
async fn partitions_trade_replicas_and_then_remove_the_copies_that_they_left() {
    let (cluster, client) = with_trimmed_log(0).await;
    let shards = crowd_partition_zero(&cluster).await;
    until_spread(&cluster, 2).await;
    sleep(seconds(7)).await;
    assert_all_held(&client).await;
    for shard in shards {
        assert!(!cluster.bed.disk(&shard).snapshot().keys().any(|path| path.starts_with("kept")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_whose_other_disk_is_lost_during_a_trade_gets_the_left_copy_back() {
    let (cluster, client) = with_trimmed_log(0).await;
    let shards = crowd_partition_zero(&cluster).await;
    let has_left =
        |shard: &Address| cluster.bed.disk(shard).snapshot().keys().any(|path| path.starts_with("kept"));
    while !shards[..2].iter().any(has_left) {
        sleep(seconds(1) / 100).await;
    }
    let staying = shards[..2].iter().find(|shard| !has_left(shard)).unwrap();
    cluster.cut_power(staying);
    cluster.bed.disk(staying).restore(&DiskImage::default());
    cluster.boot(staying);
    until_spread(&cluster, 2).await;
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn votes_return_to_a_zone_that_was_away_so_that_another_may_be_lost() {
    let shape = Shape { partitions: 1, replicas: 3, gateways: 1, zones: 3, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    let logs = cluster.with_role(Role::Log);
    let [second_in_a, second_in_c] =
        ["zone0", "zone2"].map(|zone| cluster.add_in_zone(Role::Log, false, Some(zone.into())));
    cluster.until_healthy(seconds(20)).await.unwrap();
    let shortfalls =
        async || client.call(|it| async move { it.status().await }).await.unwrap().zone_shortfalls;
    assert_eq!(shortfalls().await, []);

    let zone_a = [&logs[0], &second_in_a];
    zone_a.iter().for_each(|log| cluster.kill(log));
    sleep(seconds(45)).await;
    assert_eq!(shortfalls().await, [ZoneShortfall { partition: None, zones: 2, wanted: 3 }]);
    zone_a.iter().for_each(|log| cluster.boot(log));
    sleep(seconds(20)).await;
    assert_eq!(shortfalls().await, []);

    [&logs[2], &second_in_c].iter().for_each(|log| cluster.kill(log));
    within(seconds(10), async || delete(&client, 0).await).await.unwrap();
}
