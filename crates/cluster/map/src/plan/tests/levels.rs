//! The turns in which shards rebuild their words.

use tidemark_core::Level;
use tidemark_wire::upgrade::ClusterLevel;

use super::{super::levels::advance, *};

const RAISED: ClusterLevel =
    ClusterLevel { spoken: Level::REHEARSAL, rules: Level::NEWEST, rebuild_first: BTreeSet::new() };

impl Cluster {
    fn serving(partitions: u16, replicas: u16, shards: &str) -> Self {
        let mut cluster = Self::new(partitions, replicas);
        cluster.start(Role::Shard, shards);
        cluster.settle();
        cluster
    }

    fn advance(&self, level: &ClusterLevel) -> ClusterLevel {
        advance(level.clone(), &self.roster, &self.seen)
    }

    fn rebuild(&mut self, shard: &Address) {
        self.running.get_mut(shard).unwrap().report.words = Level::REHEARSAL.formats().words;
        self.wait(0);
    }
}

#[test]
fn half_of_each_partition_goes_first_and_the_rules_switch_once_all_of_those_are_ready() {
    let mut cluster = Cluster::serving(2, 4, "a1 a2 b1 b2 c1 c2 d1 d2");
    let chosen = cluster.advance(&RAISED);
    let partitions = chosen.rebuild_first.iter().map(|it| cluster.member(it).partition.unwrap().number);
    assert_eq!((chosen.rebuild_first.len(), partitions.sum::<u16>()), (4, 2));
    for shard in &chosen.rebuild_first {
        assert_eq!(cluster.advance(&chosen), chosen);
        cluster.rebuild(shard);
    }
    assert_eq!(cluster.advance(&chosen), ClusterLevel::at(Level::REHEARSAL));
}

#[test]
fn the_last_replica_that_answers_goes_only_if_the_cluster_has_no_other() {
    let mut cluster = Cluster::serving(1, 3, "a1 b1 c1");
    let mut level = RAISED;
    for chosen in [1, 2] {
        level = cluster.advance(&level);
        assert_eq!(level.rebuild_first.len(), chosen);
        level.rebuild_first.iter().for_each(|shard| cluster.stop(shard));
        cluster.wait(5);
    }
    assert_eq!(cluster.advance(&level), level);

    assert_eq!(Cluster::serving(1, 1, "a1").advance(&RAISED).rebuild_first.len(), 1);
}

#[test]
fn with_four_replicas_in_three_zones_each_half_outlives_any_zone() {
    for shards in ["a1 a2 b1 c1", "a1 b1 b2 c1", "a1 b1 c1 c2", "a3 a4 b3 b4 c3"] {
        let first = Cluster::serving(1, 3, shards).advance(&RAISED).rebuild_first;
        for is_first in [true, false] {
            let half = shards.split(' ').filter(|it| first.contains(*it) == is_first);
            assert!(BTreeSet::from_iter(half.map(|it| &it[..1])).len() >= 2, "{first:?} of {shards}");
        }
    }
}
