//! Stories about which disks count as copies, and which can take one.

use super::*;

impl Cluster {
    fn report(&mut self, name: &str) -> &mut Report {
        &mut self.running.get_mut(name).unwrap().report
    }

    /// Stops a shard, and starts its folder at another address.
    fn move_folder(&mut self, from: &str, to: &str) -> Heartbeat {
        let last = self.running.remove(from).unwrap();
        self.start(Role::Shard, to);
        *self.report(to) = last.report.clone();
        self.wait(0);
        last
    }

    /// Two partitions of 100 bytes that only a trade can spread, on disks with this much room.
    fn before_a_trade(room_bytes: u64) -> Self {
        let mut cluster = Self::new(2, 2);
        cluster.start(Role::Shard, "a1 a2 b1 b2");
        for (name, partition) in [("a1", 0), ("a2", 0), ("b1", 1), ("b2", 1)] {
            let serving = cluster.roster.partitionings().serving;
            let partition = serving.partition(partition);
            cluster.roster.member_mut(&name.into()).partition = Some(partition);
            let report = cluster.report(name);
            (report.stored_bytes, report.disk.room_bytes) = (100, Some(room_bytes));
            report.disk.copies = [serving.slots(partition)].into();
        }
        cluster
    }
}

#[test]
fn a_folder_that_moves_to_a_new_address_is_one_copy_however_late_its_old_heartbeats_arrive() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a1 b1");
    cluster.stop("b1");
    cluster.wait(5);
    cluster.checkpoint("a1", "9.9.9");
    let late = cluster.move_folder("a1", "a2");
    for _ in 0..8 {
        assert_eq!(cluster.trim_point()[0], "0.0.0");
        cluster.seen.hear(late.clone(), cluster.version);
        cluster.wait(1);
    }
    cluster.start(Role::Shard, "b1");
    cluster.checkpoint("b1", "7.7.7");
    assert_eq!(cluster.trim_point()[0], "7.7.7");
}

#[test]
fn a_folder_that_moves_is_no_successor_for_a_draining_shard() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a1 b1");
    cluster.checkpoint("a1 b1", "9.9.9");
    cluster.administer("b1", NodeAction::Drain).unwrap();
    cluster.move_folder("a1", "a2");
    cluster.wait(10);
    assert_eq!(cluster.member("b1").partition, Some(0.into()));
}

#[test]
fn a_trade_begins_only_if_both_shards_have_room_for_two_copies() {
    assert_eq!(Cluster::before_a_trade(99).settle(), 0);
    assert_eq!(Cluster::before_a_trade(101).settle(), 2);
}

#[test]
fn a_drain_waits_for_the_partition_that_a_trader_left() {
    let mut cluster = Cluster::before_a_trade(1000);
    cluster.checkpoint("a1 a2 b1 b2", "1.1.1");
    assert_eq!(cluster.layout(), ["a1 b1", "a2 b2"]);
    cluster.report("a2").disk.copies.insert(tidemark_core::SlotRange::of_partition(1, 2));
    cluster.administer("a2", NodeAction::Drain).unwrap();
    cluster.start(Role::Shard, "a3");
    cluster.checkpoint("a2 a3", "1.1.1");
    assert_eq!(cluster.layout(), ["a1 b1", "a2 a3 b2"]);
    cluster.checkpoint("b1", "1.1.1");
    assert_eq!(cluster.layout(), ["a1 b1", "a3 b2"]);
}

#[test]
fn a_shard_is_forgotten_only_once_its_partition_has_a_ready_one() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a1 b1");
    cluster.checkpoint("a1 b1", "1.1.1");
    ["a1", "b1"].into_iter().for_each(|name| cluster.stop(name));
    cluster.start(Role::Shard, "a2");
    cluster.wait(5);
    assert!(cluster.administer("a1", NodeAction::Forget).unwrap_err().contains("last replica"));
    cluster.checkpoint("a2", "1.1.1");
    cluster.administer("a1", NodeAction::Forget).unwrap();
}

#[test]
fn a_trader_is_not_forgotten_while_it_keeps_the_last_copy_of_the_partition_that_it_left() {
    let mut cluster = Cluster::before_a_trade(1000);
    cluster.checkpoint("a1 a2 b1 b2", "1.1.1");
    ["a1", "a2"].into_iter().for_each(|name| cluster.stop(name));
    cluster.wait(5);
    assert!(cluster.administer("a2", NodeAction::Forget).unwrap_err().contains("partition 0"));
}

#[test]
fn a_spare_with_no_room_is_passed_over_and_one_whose_disk_fails_is_replaced() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a1 b1 b-spare1 b-spare2 b-spare3");
    cluster.report("a1").stored_bytes = 100;
    cluster.report("b-spare1").disk.room_bytes = Some(50);
    cluster.checkpoint("a1 b1", "1.1.1");
    cluster.stop("b1");
    cluster.wait(30);
    assert_eq!(cluster.layout(), ["a1 b-spare2 b1"]);
    cluster.report("b-spare2").disk.is_failing = true;
    cluster.wait(20);
    assert_eq!(cluster.layout(), ["a1 b-spare2 b-spare3 b1"]);
}

#[test]
fn a_replica_whose_disk_fails_is_no_copy_and_serves_only_if_no_other_can() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a1 b1");
    cluster.report("b1").disk.is_failing = true;
    cluster.checkpoint("a1 b1", "1.1.1");
    assert_eq!((cluster.member("b1").state, &*cluster.trim_point()[0]), (NodeState::CatchingUp, "0.0.0"));
    cluster.stop("a1");
    cluster.wait(4);
    assert_eq!(cluster.member("b1").state, NodeState::Ready);
}

#[test]
fn a_partition_with_no_replica_to_copy_is_filled_from_a_log_that_is_whole() {
    let mut cluster = Cluster::new(2, 1);
    cluster.start(Role::Shard, "a1 a2 a3");
    cluster.checkpoint("a1 a3", "1.1.1");
    cluster.stop("a2");
    cluster.report("a1").log_is_whole = true;
    cluster.wait(30);
    assert_eq!(cluster.layout(), ["a3", "a1 a2"]);
}
