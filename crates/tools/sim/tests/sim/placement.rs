//! Copies follow their disks, and return to as many zones as there are.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::ensure;
use tidemark_api::{ErasurePhase, Session, ZoneShortfall};
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_env::disk::DiskImage;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Secret, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::{strays::recover_while_working, support::*};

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
    cluster.map().await.unwrap().member(shard)?.partition.map(|it| it.number)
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
        assert!(!keeps_a_copy(&cluster, &shard));
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_whose_other_disk_is_lost_during_a_trade_gets_the_left_copy_back() {
    let (cluster, client) = with_trimmed_log(0).await;
    let shards = crowd_partition_zero(&cluster).await;
    let has_left = |shard: &Address| keeps_a_copy(&cluster, shard);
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

fn keeps_a_copy(cluster: &Cluster, shard: &Address) -> bool {
    cluster.bed.disk(shard).snapshot().keys().any(|path| path.starts_with("kept"))
}

/// A trade whose copies cannot be made until the network heals. Returns the shard that has left partition 0, and
/// the one that stays.
async fn stalled_trade(cluster: &Arc<Cluster>) -> (Address, Address) {
    let shards = crowd_partition_zero(cluster).await;
    for one in &shards {
        shards.iter().filter(|other| *other != one).for_each(|other| cluster.bed.network.cut(one, other));
    }
    loop {
        if let Some(place) = shards[..2].iter().position(|shard| keeps_a_copy(cluster, shard)) {
            return (shards[place].clone(), shards[1 - place].clone());
        }
        sleep(seconds(1) / 100).await;
    }
}

async fn assert_survives_losing(cluster: &Arc<Cluster>, client: &Client, shard: &Address) {
    cluster.cut_power(shard);
    cluster.bed.disk(shard).restore(&DiskImage::default());
    cluster.bed.network.heal();
    cluster.boot(shard);
    sleep(seconds(5)).await;
    cluster.until_healthy(seconds(60)).await.unwrap();
    assert_all_held(client).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_waits_for_a_trade() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (_, staying) = stalled_trade(&cluster).await;
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    let phase = async || client.call(|gateway| async move { gateway.erasure().await }).await.unwrap().phase;
    sleep(seconds(120)).await;
    assert_eq!(phase().await, ErasurePhase::Cleaning);
    assert_survives_losing(&cluster, &client, &staying).await;
    sleep(seconds(100)).await;
    assert_eq!(phase().await, ErasurePhase::Finished);
}

#[tokio::test(start_paused = true)]
async fn traders_that_miss_an_erasure_are_ready_only_once_their_old_copies_have_gone() {
    let (cluster, client) = with_trimmed_log(0).await;
    stalled_trade(&cluster).await;
    sleep(seconds(1)).await;
    let traders = Vec::from_iter(cluster.all().into_iter().filter(|shard| keeps_a_copy(&cluster, shard)));
    let old_disks = Vec::from_iter(traders.iter().map(|shard| cluster.bed.disk(shard).snapshot()));
    assert_eq!(traders.len(), 2);
    cluster.bed.network.heal();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    sleep(seconds(150)).await;
    let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
    assert_eq!(erasure.phase, ErasurePhase::Finished);

    // Each needs the other's new copy before its own old one may go.
    for (shard, old_disk) in traders.iter().zip(&old_disks) {
        cluster.cut_power(shard);
        cluster.bed.disk(shard).restore(old_disk);
        cluster.boot(shard);
    }
    for _ in 0..300 {
        sleep(seconds(1) / 10).await;
        assert!(!traders.iter().any(|shard| cluster.is_ready(shard) && keeps_a_copy(&cluster, shard)));
    }
    assert!(traders.iter().all(|shard| cluster.is_ready(shard)));
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn an_unerased_copy_that_the_log_has_left_behind_goes_once_its_partition_has_one_ready_replica() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (trader, staying) = stalled_trade(&cluster).await;
    sleep(seconds(1)).await;
    let old_disk = cluster.bed.disk(&trader).snapshot();
    cluster.bed.network.heal();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    sleep(seconds(150)).await;

    cluster.cut_power(&trader);
    replicas(&cluster, 0).await.iter().filter(|it| **it != staying).for_each(|it| cluster.cut_power(it));
    sleep(seconds(5)).await;
    cluster.bed.disk(&trader).restore(&old_disk);
    cluster.boot(&trader);
    assert!(keeps_a_copy(&cluster, &trader));
    sleep(seconds(20)).await;
    assert!(cluster.is_ready(&trader) && !keeps_a_copy(&cluster, &trader));
    assert_all_held(&client).await;
}

/// Boots a trader whose kept copy of partition 0 has missed an erasure and can still follow the log. That partition has
/// one other replica. Returns the trader, that replica, and a sealed filing that the copy has.
async fn trader_with_unerased_copy(cluster: &Arc<Cluster>, client: &Client) -> (Address, Address, Secret) {
    let secrets = Vec::from_iter((5000..5012).map(Secret));
    for index in Index::ALL {
        client.write(index, Vec::from_iter(secrets.iter().map(|it| it.put(index))).into()).await.unwrap();
    }
    sleep(seconds(7)).await;
    let first_partition = cluster.bed.disk(&replicas(cluster, 0).await[0]).snapshot();
    let secret = *secrets.iter().find(|it| !it.traces(&first_partition).is_empty()).unwrap();
    delete(client, secret.0).await.unwrap();

    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    let phase = async || client.call(|gateway| async move { gateway.erasure().await }).await.unwrap().phase;
    sleep(seconds(20)).await;
    let (trader, staying) = stalled_trade(cluster).await;
    sleep(seconds(1)).await;
    assert_eq!(phase().await, ErasurePhase::Expiring);
    let old_disk = cluster.bed.disk(&trader).snapshot();
    assert!(!secret.traces(&old_disk).is_empty());
    cluster.bed.network.heal();
    while phase().await != ErasurePhase::Finished {
        sleep(seconds(1)).await;
    }

    cluster.cut_power(&trader);
    replicas(cluster, 0).await.iter().filter(|it| **it != staying).for_each(|it| cluster.cut_power(it));
    cluster.bed.disk(&trader).restore(&old_disk);
    cluster.boot(&trader);
    (trader, staying, secret)
}

#[tokio::test(start_paused = true)]
async fn a_shard_serves_once_it_has_erased_a_kept_copy_that_can_still_follow_the_log() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (trader, staying, secret) = trader_with_unerased_copy(&cluster, &client).await;
    let is_ready = async || cluster.is_ready(&trader).then_some(()).ok_or("its own partition lacks it");
    within(seconds(20), is_ready).await.unwrap();
    assert_eq!(secret.traces(&cluster.bed.disk(&trader).snapshot()), [""; 0]);

    // The erased copy is whole: the partition can go on from it alone.
    assert!(keeps_a_copy(&cluster, &trader));
    cluster.cut_power(&staying);
    sleep(seconds(20)).await;
    assert_eq!(partition_of(&cluster, &trader).await, Some(0));
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn an_unerased_copy_that_meets_a_forced_recovery_goes_once_its_partition_has_one_ready_replica() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (trader, _, secret) = trader_with_unerased_copy(&cluster, &client).await;
    cluster.cut_power(&trader);
    recover_while_working(&cluster, &client).await;
    cluster.boot(&trader);
    let is_ready = async || cluster.is_ready(&trader).then_some(()).ok_or("its own partition lacks it");
    within(seconds(60), is_ready).await.unwrap();
    assert_eq!(secret.traces(&cluster.bed.disk(&trader).snapshot()), [""; 0]);
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_kept_copy_that_is_claimed_back_on_its_way_through_an_erasure_is_whole_and_clean() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (trader, staying, secret) = trader_with_unerased_copy(&cluster, &client).await;
    cluster.cut_power(&staying);
    sleep(seconds(20)).await;
    assert_eq!(partition_of(&cluster, &trader).await, Some(0));
    assert_all_held(&client).await;
    assert_eq!(secret.traces(&cluster.bed.disk(&trader).snapshot()), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_fills_during_a_trade_keeps_its_old_copy() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (trader, staying) = stalled_trade(&cluster).await;
    let disk = cluster.bed.disk(&trader);
    disk.set_capacity(disk.used_bytes() * 11 / 10);
    sleep(seconds(10)).await;
    disk.set_capacity(1 << 40);
    assert_survives_losing(&cluster, &client, &staying).await;
}

#[tokio::test(start_paused = true)]
async fn a_trade_is_undone_if_both_disks_turn_out_to_have_no_room_for_the_new_copies() {
    let (cluster, client) = with_trimmed_log(0).await;
    let (trader, _) = stalled_trade(&cluster).await;
    sleep(seconds(1)).await;
    for shard in cluster.all().iter().filter(|shard| keeps_a_copy(&cluster, shard)) {
        cluster.bed.disk(shard).fill();
    }
    cluster.bed.network.heal();
    cluster.until_healthy(seconds(90)).await.unwrap();
    assert_eq!(partition_of(&cluster, &trader).await, Some(0));
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_trader_is_not_drained_while_the_partition_that_it_left_needs_its_copy() {
    let (cluster, _) = with_trimmed_log(0).await;
    let (trader, _) = stalled_trade(&cluster).await;
    cluster.administer(&trader, NodeAction::Drain).await.unwrap();
    cluster.add_in_zone(Role::Shard, true, Some("a".into()));
    sleep(seconds(40)).await;
    assert!(partition_of(&cluster, &trader).await.is_some());
    cluster.bed.network.heal();
    sleep(seconds(40)).await;
    assert_eq!(partition_of(&cluster, &trader).await, None);
}

fn single_replicas() -> Shape {
    Shape { voters: 1, partitions: 2, replicas: 1, gateways: 1, ..Shape::default() }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_moves_soon_after_it_was_first_ready_keeps_its_partition() {
    let (cluster, client) = loaded(single_replicas()).await;
    sleep(seconds(1) / 2).await;
    let moved = cluster.move_shard(&replicas(&cluster, 1).await[0], None);
    cluster.until_healthy(seconds(15)).await.unwrap();
    assert_eq!(partition_of(&cluster, &moved).await, Some(1));
    assert_all_held(&client).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_machine_takes_the_place_of_a_partitions_only_shard_while_the_log_is_whole() {
    let (cluster, client) = loaded(single_replicas()).await;
    cluster.retire(&replicas(&cluster, 1).await[0]);
    cluster.add(Role::Shard, false);
    sleep(seconds(40)).await;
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
