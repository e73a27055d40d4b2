//! No decision makes the loss of a zone fatal, where the cluster has the zones to avoid that.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_core::Partition;
use tidemark_wire::map::ClusterMap;

use super::*;
use crate::{stopping::check_whole, zone_shortfalls};

fn zones<'a>(names: impl IntoIterator<Item = &'a Address>) -> usize {
    BTreeSet::from_iter(names.into_iter().map(|name| &name[..1])).len()
}

fn outlive_any_zone(voters: &BTreeSet<Address>) -> bool {
    let outside = |lost: &Address| voters.iter().filter(|voter| voter[..1] != lost[..1]).count();
    voters.iter().all(|lost| 2 * outside(lost) > voters.len())
}

impl Cluster {
    /// Log nodes with these names, all ready, of which the first `count` vote.
    fn of_logs(names: &str, count: usize) -> Self {
        let mut cluster = Self::new(1, 2);
        cluster.voters = names.split(' ').take(count).map(Address::from).collect();
        cluster.roster = Roster::new(cluster.roster.settings.clone(), &cluster.voters);
        (cluster.running, cluster.seen) = Default::default();
        cluster.start(Role::Log, names);
        cluster.checkpoint(names, "");
        cluster
    }

    fn map(&self) -> ClusterMap {
        let Roster { settings, splits, .. } = self.roster.clone();
        let members = self.roster.members().cloned().collect();
        ClusterMap { cluster: 1, version: 1, settings, splits, level: Default::default(), members }
    }

    fn kept(&self, role: Role) -> Vec<Address> {
        let kept = self.roster.members().filter(|it| it.role == role && !it.draining);
        kept.map(|it| it.address.clone()).collect()
    }

    /// The shards that have lately reported a whole copy of a partition, and that `roster` gives it to.
    fn copies(&self, roster: &Roster, partition: Partition) -> Vec<Address> {
        let has_copy = |it: &&Member| {
            it.partition == Some(partition)
                && self.seen.report(&it.address).is_some_and(|it| it.partition == Some(partition))
        };
        roster.members().filter(has_copy).map(|it| it.address.clone()).collect()
    }

    /// Lets the leader decide once, and checks what that takes from each serving partition and from the voters.
    fn checked_round(&mut self, seed: u64) {
        let before = self.roster.clone();
        self.wait(0);
        let was_serving = before.partitionings().serving;
        for partition in self.roster.partitionings().serving.partitions() {
            let earlier = was_serving.partitions().find(|it| it.covers(partition)).unwrap();
            let (had, has) = (self.copies(&before, earlier), self.copies(&self.roster, partition));
            // A trader keeps its copy on disk, until the shard that comes in return is ready.
            let comes_from = |gone: &Address| {
                let goes_to = self.roster.nodes[gone].member.partition;
                let was_there = |it: &&Member| goes_to.is_some() && it.partition == goes_to;
                let is_ready =
                    |it: &&Member| self.seen.report(&it.address).is_some_and(|it| it.ready) && !it.draining;
                let in_return =
                    Vec::from_iter(before.members().filter(was_there).filter(is_ready).map(|it| &it.address));
                let needed_it = zones(in_return.clone()) == 1;
                in_return.into_iter().any(|it| needed_it && self.member(it).partition == Some(partition))
            };
            let is_trade = earlier == partition && had.iter().filter(|it| !has.contains(it)).any(comes_from);
            assert!(
                zones(&had) < 2 || zones(&has) >= 2 || is_trade || zones(&self.kept(Role::Shard)) < 2,
                "seed {seed}: partition {partition} went from {had:?} to {has:?}"
            );
        }
        self.check_voters(&before, seed);
    }

    fn check_voters(&self, before: &Roster, seed: u64) {
        let (had, has) = (before.voters(), self.roster.voters());
        let were_running = had.iter().all(|voter| self.running.contains_key(voter));
        assert!(
            !(were_running && !before.voters_changing && outlive_any_zone(&had) && has.len() > 1)
                || outlive_any_zone(&has)
                || zones(&self.kept(Role::Log)) < 3,
            "seed {seed}: the voters went from {had:?} to {has:?}"
        );
    }
}

#[test]
fn no_step_leaves_a_partition_or_most_voters_in_one_zone() {
    let (mut splits, mut drains, mut votes) = (0, 0, 0);
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::new(random.random_range(1..=2), random.random_range(2..=3));
        let zones =
            *[&["a", "b"][..], &["a", "a", "b", "c"], &["a", "b", "c", "d"]].choose(&mut random).unwrap();
        for step in 0..150 {
            let zone = zones.choose(&mut random).unwrap();
            let running = Vec::from_iter(cluster.running.keys().cloned());
            let node = running.choose(&mut random).unwrap();
            let before = cluster.roster.clone();
            match if step < 8 { 0 } else { random.random_range(0..40) } {
                0 => cluster.boot(Role::Shard, &format!("{zone}{step}")),
                1..=3 => cluster.boot(Role::Shard, &format!("{zone}-spare{step}")),
                4..=5 => cluster.boot(Role::Log, &format!("{zone}-log{step}")),
                6..=8 => drop(administer(&mut cluster.roster, &cluster.seen, node, NodeAction::Drain)),
                9 => drop(splits::begin(&mut cluster.roster, before.settings.partitions * 2)),
                10 => drop(set_voter_count(&mut cluster.roster, *[3, 5].choose(&mut random).unwrap())),
                11 if running.len() > 8 => cluster.stop(node),
                _ => {}
            }
            cluster.check_voters(&before, seed);
            for (name, Heartbeat { report, .. }) in &mut cluster.running {
                let Some(Node { member, .. }) = cluster.roster.nodes.get(name) else { continue };
                if report.partition != member.partition {
                    *report = Report { disk: report.disk.clone(), ..Report::default() };
                }
                if random.random_ratio(1, 4) {
                    (report.ready, report.partition) = (true, member.partition);
                    report.checkpointed = "1.1.1".parse().ok();
                }
            }
            cluster.seen.advance(Duration::from_secs(2));
            cluster.checked_round(seed);
            if cluster.roster.voters_changing && random.random() {
                cluster.finish_voter_change();
                votes += 1;
            }
        }
        splits += usize::from(cluster.roster.splits.serving > 1);
        let is_drained = |it: &&Member| it.role == Role::Shard && it.draining && it.partition.is_none();
        drains += cluster.roster.members().filter(is_drained).count();
    }
    assert!(
        splits > 100 && drains > 300 && votes > 300,
        "{splits} splits, {drains} drains and {votes} votes ended"
    );
}

#[test]
fn a_drain_of_the_second_zone_ends_once_another_is_ready_or_the_zone_is_given_up() {
    for gives_up_zone in [false, true] {
        let mut cluster = Cluster::new(1, 2);
        cluster.start(Role::Shard, "a1 a2 b1 b-spare");
        cluster.checkpoint("a1 a2 b1", "1.1.1");
        cluster.administer("b1", NodeAction::Drain).unwrap();
        cluster.checkpoint("a1 a2", "9.9.9");
        cluster.wait(60);
        assert_eq!(cluster.layout(), ["a1 a2 b-spare b1"]);
        assert_eq!(cluster.trim_point()[0], "1.1.1");
        match gives_up_zone {
            true => cluster.administer("b-spare", NodeAction::Drain).unwrap(),
            false => cluster.checkpoint("b-spare", "9.9.9"),
        }
        assert_eq!(cluster.member("b1").partition, None);
    }
}

#[test]
fn two_new_voters_come_from_different_zones() {
    let mut cluster = Cluster::of_logs("a1 b1 c1 a2 a3", 3);
    assert!(set_voter_count(&mut cluster.roster, 5).unwrap_err().contains("another zone"));
    cluster.start(Role::Log, "b2");
    cluster.checkpoint("b2", "");
    set_voter_count(&mut cluster.roster, 5).unwrap();
    cluster.wait(0);
    assert_eq!(cluster.chosen_voters(), "a1 a2 b1 b2 c1");
}

#[test]
fn fewer_voters_keep_a_ready_majority_before_they_keep_their_zones() {
    for (unready, kept) in [("b1 c1", "a1 a2 b1"), ("c1", "a1 b1 c1")] {
        let mut cluster = Cluster::of_logs("a1 a2 a3 b1 c1", 5);
        for name in unready.split(' ') {
            cluster.roster.node_mut(&name.into()).member.state = NodeState::CatchingUp;
        }
        set_voter_count(&mut cluster.roster, 3).unwrap();
        assert_eq!(cluster.chosen_voters(), kept);
    }
}

#[test]
fn voters_that_a_zone_would_take_with_it_are_a_shortfall() {
    for (names, is_short) in [
        ("a1 a2 a3 b1 c1", true),
        ("a1 a2 b1", true),
        ("a1 a2 b1 b2 c1", false),
        ("a1 b1 c1", false),
        ("a1 a2 a3", false),
    ] {
        let cluster = Cluster::of_logs(names, names.split(' ').count());
        assert_eq!(!zone_shortfalls(&cluster.map()).is_empty(), is_short, "{names}");
    }
}

#[test]
fn it_is_not_safe_to_stop_the_last_gateway_a_needed_voter_or_beside_a_zone_that_is_away() {
    let with = |logs: &str, gateways| {
        let mut cluster = Cluster::of_logs(logs, logs.split(' ').count());
        cluster.start(Role::Shard, "a1 a2 b1");
        cluster.start(Role::Gateway, gateways);
        cluster.checkpoint(&format!("a1 a2 b1 {gateways}"), "1.1.1");
        cluster
    };
    let reason = |cluster: &Cluster| check_whole(&cluster.map()).unwrap_err();
    assert!(reason(&with("a-log b-log c-log", "a-gate")).contains("no second gateway"));
    assert!(reason(&with("a-log", "a-gate b-gate")).contains("1 of the 3 voters"));
    let mut whole = with("a-log b-log c-log", "a-gate b-gate");
    check_whole(&whole.map()).unwrap();
    whole.stop("b1");
    whole.wait(4);
    assert!(reason(&whole).contains("only one of its zones"));
}

#[test]
fn elections_do_not_put_off_replacing_the_dead() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start(Role::Log, "d-log");
    cluster.start(Role::Shard, "a1 b1 c1 d-spare1 d-spare2");
    cluster.checkpoint("a1 b1 c1", "1.1.1");
    ["a-log", "a1"].into_iter().for_each(|name| cluster.stop(name));
    cluster.running.get_mut("b1").unwrap().report.disk.is_failing = true;
    let mut absences = Absences::default();
    for second in 1..=40 {
        cluster.wait(1);
        absences.advance(&cluster.roster, Duration::from_secs(1));
        if second % 10 == 0 {
            cluster.seen = Observations::after(absences.clone());
        }
        assert!(second >= 30 || !cluster.member("d-log").voter, "replaced after {second} s");
    }
    assert_eq!(cluster.chosen_voters(), "b-log c-log d-log");
    assert_eq!(cluster.layout(), ["a1 b1 c1 d-spare1 d-spare2"]);
}
