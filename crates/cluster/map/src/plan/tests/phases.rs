//! A split does not rely on children that could not stand alone.

use super::*;
use crate::plan::splits::{begin, cancel};

const PARENTS: &str = "a1 b1";

/// One partition, whose two children have been given two shards each. Returns those shards too.
fn filling() -> (Cluster, String) {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, PARENTS);
    cluster.settle();
    cluster.start(Role::Shard, "a-spare1 a-spare2 b-spare1 b-spare2");
    cluster.wait(40);
    begin(&mut cluster.roster, 2).unwrap();
    cluster.wait(1);
    let children = cluster.names(|member| member.partition.is_some_and(|it| it.factor == 2));
    assert_eq!(children.split(' ').count(), 4);
    (cluster, children)
}

#[test]
fn parents_stay_while_a_childs_second_copy_cannot_follow_the_log() {
    for (saved, may_retire) in [("1.1.1", false), ("9.9.9", true)] {
        let (mut cluster, children) = filling();
        cluster.checkpoint(PARENTS, "9.9.9");
        let (stopped, others) = children.split_once(' ').unwrap();
        cluster.checkpoint(stopped, saved);
        cluster.checkpoint(others, "9.9.9");
        cluster.wait(1);
        assert_eq!(cluster.roster.settings.partitions, 2);

        cluster.stop(stopped);
        cluster.wait(60);
        assert_eq!(cluster.roster.partitionings().retiring().is_none(), may_retire, "it had saved {saved}");

        if !may_retire {
            let child = cluster.member(stopped).partition;
            let successor = cluster.names(|it| it.partition == child && PARENTS.contains(&*it.address));
            cluster.checkpoint(&successor, "1.1.1");
            cluster.wait(5);
            assert!(cluster.roster.partitionings().retiring().is_some());
            cluster.checkpoint(&successor, "9.9.9");
            cluster.wait(1);
        }
        assert!(cluster.roster.partitionings().retiring().is_none());
    }
}

#[test]
fn parents_stay_while_a_child_has_only_dead_replicas() {
    let (mut cluster, children) = filling();
    cluster.checkpoint(&children, "9.9.9");
    cluster.wait(1);
    children.split(' ').for_each(|name| cluster.stop(name));
    cluster.wait(60);
    assert!(cluster.roster.partitionings().retiring().is_some());
}

#[test]
fn parents_that_stand_down_are_not_replaced_by_children_that_have_copied_nothing() {
    let (mut cluster, children) = filling();
    let partitioning = cluster.roster.partitionings().filling().unwrap();
    for name in children.split(' ') {
        let slots = partitioning.slots(cluster.member(name).partition.unwrap());
        cluster.running.get_mut(name).unwrap().report.disk.copies = [slots].into();
    }
    for name in PARENTS.split(' ') {
        cluster.running.get_mut(name).unwrap().report = Report::default();
    }
    cluster.wait(40);
    assert_eq!(cluster.roster.settings.partitions, 1);
}

#[test]
fn a_split_goes_on_while_its_children_have_two_shards_each_between_them() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start(Role::Shard, "a1 a2 a3 a-spare1 a-spare2 a-spare3 a-spare4 a-spare5");
    cluster.settle();
    cluster.wait(40);
    begin(&mut cluster.roster, 2).unwrap();
    cluster.wait(1);
    let pair = cluster.layout().into_iter().find(|names| names.split(' ').count() == 2).unwrap();
    cluster.stop(pair.split_once(' ').unwrap().0);
    for _ in 0..3 {
        cluster.settle();
        cluster.wait(40);
    }
    assert_eq!(cluster.roster.settings.partitions, 2, "the split has not switched");
}

#[test]
fn a_retiring_parent_gives_its_third_shard_to_a_child_that_has_one_but_keeps_two_zones() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start(Role::Shard, "a1 a2 b1 a-spare1 a-spare2 b-spare1 b-spare2");
    cluster.settle();
    cluster.wait(40);
    begin(&mut cluster.roster, 2).unwrap();
    cluster.settle();
    assert_eq!(cluster.layout(), ["a-spare1 b-spare2", "a-spare2 b-spare1", "a1 a2 b1"]);

    // A new leader does not know what the lost shard had saved.
    cluster.stop("b-spare2");
    cluster.seen = Observations::default();
    cluster.wait(40);
    assert_eq!(cluster.layout()[2], "a2 b1");
    cluster.settle();
    assert_eq!(cluster.roster.splits.other, None);
}

/// Only the former leader knew that the lost shard had saved enough, and the parent has no third to give.
#[test]
fn parents_retire_when_a_child_loses_one_of_two_shards_and_the_leader_changes() {
    let (mut cluster, children) = filling();
    cluster.checkpoint(PARENTS, "9.9.9");
    cluster.checkpoint(&children, "9.9.9");
    cluster.wait(1);
    assert!(cluster.roster.partitionings().retiring().is_some());

    let (lost, others) = children.split_once(' ').unwrap();
    cluster.stop(lost);
    cluster.seen = Observations::default();
    for _ in 0..3 {
        cluster.wait(60);
        cluster.checkpoint(&format!("{PARENTS} {others}"), "9.9.9");
    }
    assert!(cluster.roster.partitionings().retiring().is_none(), "the parents have not retired");
}

#[test]
fn a_split_that_has_served_is_not_cancelled_on_a_map_that_was_set_back() {
    let (mut cluster, children) = filling();
    let earlier = cluster.roster.clone();
    cluster.checkpoint(&children, "9.9.9");
    cluster.wait(15);
    assert_eq!((cluster.roster.settings.partitions, cluster.roster.splits.other), (2, None));
    PARENTS.split(' ').for_each(|name| cluster.stop(name));
    cluster.stop(children.split_once(' ').unwrap().0);

    (cluster.roster, cluster.seen) = (earlier, Observations::default());
    cluster.wait(5);
    assert!(cluster.roster.partitionings().filling().is_some());
    let refusal = cancel(&mut cluster.roster, &cluster.seen, 1).unwrap_err();
    assert!(refusal.contains("had switched"), "{refusal}");
    cluster.wait(40);
    assert_eq!(cluster.roster.settings.partitions, 2);
}

#[test]
fn a_split_ends_without_one_replica_of_three_that_trails_or_is_stuck() {
    for is_stuck in [false, true] {
        let mut cluster = Cluster::new(1, 3);
        cluster.start(Role::Shard, "a1 a2 a3 a-spare1 a-spare2 a-spare3 a-spare4 a-spare5 a-spare6");
        cluster.settle();
        cluster.wait(40);
        begin(&mut cluster.roster, 2).unwrap();
        cluster.wait(1);
        let timely = cluster.names(|member| member.role == Role::Shard && &*member.address != "a-spare1");
        for name in timely.split(' ') {
            cluster.running.get_mut(name).unwrap().report.applied_ms =
                tidemark_core::PerIndex::from_fn(|_| 9000);
        }
        cluster.checkpoint(&timely, "1.1.1");
        if !is_stuck {
            cluster.checkpoint("a-spare1", "1.1.1");
        }
        cluster.wait(29);
        assert_eq!(cluster.roster.settings.partitions, 1);
        cluster.wait(15);
        assert_eq!((cluster.roster.settings.partitions, cluster.roster.splits.other), (2, None));
    }
}
