//! Stories about the leader's decisions, told with no network and no Raft.

use std::collections::BTreeMap;

use tidemark_core::{Commits, TokenBits};
use tidemark_wire::map::{Claim, Identity, Member, Report, Settings, TrimPoint};

use super::*;

mod disks;
#[cfg(debug_assertions)]
mod levels;
mod phases;
mod trims;
mod zones;

/// A roster, and nodes that keep sending their last heartbeat until they are stopped.
struct Cluster {
    roster: Roster,
    seen: Observations,
    running: BTreeMap<Address, Heartbeat>,
    voters: BTreeSet<Address>,
    version: u64,
}

impl Cluster {
    fn new(partitions: u16, replicas: u16) -> Self {
        let settings = Settings {
            partitions,
            replicas,
            dense_dims: 8,
            token_dims: 8,
            retention_ms: 1,
            lag_bound_ms: 1,
            token_bits: TokenBits::Eight,
            models: None,
        };
        let voters = ["a-log", "b-log", "c-log"].map(Address::from).into();
        let mut cluster = Self {
            roster: Roster::new(settings, &voters),
            seen: Observations::default(),
            running: BTreeMap::new(),
            voters,
            version: 1,
        };
        cluster.start(Role::Log, "a-log b-log c-log");
        cluster
    }

    /// A name's first letter is its zone, and a name with "spare" in it is a spare's.
    fn start(&mut self, role: Role, names: &str) {
        self.boot(role, names);
        self.wait(0);
    }

    /// As [`Self::start`], before the leader has heard of them.
    fn boot(&mut self, role: Role, names: &str) {
        for name in names.split(' ') {
            let identity = Identity {
                address: name.into(),
                role,
                zone: Some(name[..1].into()),
                spare: name.contains("spare"),
            };
            self.running.insert(
                name.into(),
                Heartbeat {
                    rehearsed: Default::default(),
                    build: Default::default(),
                    identity,
                    start: 1,
                    map_version: 0,
                    was_draining: false,
                    allegiance: Default::default(),
                    report: Report::default(),
                    vitals: None,
                },
            );
        }
    }

    fn stop(&mut self, name: &str) {
        self.running.remove(name);
    }

    fn checkpoint(&mut self, names: &str, commits: &str) {
        for name in names.split(' ') {
            let (partition, checkpointed) = (self.member(name).partition, commits.parse().ok());
            let report = &mut self.running.get_mut(name).unwrap().report;
            *report =
                Report { ready: true, partition, checkpointed, claim: Claim::Nothing, ..report.clone() };
        }
        self.wait(0);
    }

    /// Lets each shard become ready for the partition that it has, until nothing moves. Returns the moves.
    fn settle(&mut self) -> usize {
        let (mut moves, names) = (0, self.names(|member| member.role == Role::Shard));
        loop {
            let before = self.roster.clone();
            let running = names.split(' ').filter(|name| self.running.contains_key(*name));
            self.checkpoint(&Vec::from_iter(running).join(" "), "1.1.1");
            if self.roster == before {
                return moves;
            }
            moves += before.members().filter(|it| it.partition != self.member(&it.address).partition).count();
            assert!(moves < 1000, "the moves come to an end");
        }
    }

    /// The zones of each partition's running replicas.
    fn zones(&self) -> Vec<String> {
        let zones = |names: &String| {
            let running = names.split(' ').filter(|name| self.running.contains_key(*name));
            String::from_iter(BTreeSet::from_iter(running.map(|name| &name[..1])))
        };
        self.layout().iter().map(zones).collect()
    }

    fn claim(&mut self, name: &str, claim: Claim) {
        self.running.get_mut(name).unwrap().report.claim = claim;
        self.wait(0);
    }

    fn wait(&mut self, seconds: u64) {
        for second in 0..=seconds {
            self.seen.advance(Duration::from_secs(second.min(1)));
            for heartbeat in self.running.values_mut() {
                heartbeat.map_version = self.version;
                let (serving, report) = (self.roster.partitionings().serving, &mut heartbeat.report);
                let child = report.partition.filter(|it| report.ready && it.factor > 1 && serving.has(*it));
                report.disk.served.extend(child.map(|it| serving.slots(it)));
                self.seen.hear(heartbeat.clone(), started_by(heartbeat, &self.roster, self.version));
            }
            follow_checkpoints(&self.roster, &mut self.seen);
            let next = next_roster(&self.roster, &self.seen, &self.voters);
            self.version += u64::from(next != self.roster);
            self.roster = next;
        }
    }

    fn administer(&mut self, name: &str, action: NodeAction) -> Result<(), String> {
        administer(&mut self.roster, &self.seen, &name.into(), action).map(|()| self.wait(0))
    }

    fn finish_voter_change(&mut self) {
        (self.voters, self.roster.voters_changing) = (self.roster.voters(), false);
    }

    fn member(&self, name: &str) -> &Member {
        &self.roster.nodes[name].member
    }

    fn names(&self, test: impl Fn(&Member) -> bool) -> String {
        self.roster
            .members()
            .filter(|member| test(member))
            .map(|member| &*member.address)
            .collect::<Vec<_>>()
            .join(" ")
    }

    fn chosen_voters(&self) -> String {
        Vec::from_iter(self.roster.voters()).join(" ")
    }

    fn layout(&self) -> Vec<String> {
        self.roster
            .partitionings()
            .partitions()
            .map(|partition| self.names(|member| member.partition == Some(partition)))
            .collect()
    }

    fn trim_point(&self) -> [String; 2] {
        let TrimPoint { checkpointed, unwanted, .. } = trim_point(&self.roster, &self.seen);
        [checkpointed, unwanted].map(|commits: Commits| commits.to_string())
    }
}

#[test]
fn every_order_of_arrival_gives_each_partition_every_zone() {
    for order in 0..720 {
        let (mut cluster, mut rest) = (Cluster::new(2, 3), order);
        let mut waiting = vec!["a1", "a2", "b1", "b2", "c1", "c2"];
        while let count @ 1.. = waiting.len() {
            cluster.start(Role::Shard, waiting.remove(rest % count));
            rest /= count;
        }
        for replicas in cluster.layout() {
            assert_eq!(replicas.replace(['1', '2'], ""), "a b c", "order {order}");
        }
    }
}

#[test]
fn shards_beyond_the_replica_count_are_spread_evenly() {
    let mut cluster = Cluster::new(7, 2);
    for number in 0..40 {
        cluster.start(Role::Shard, &format!("a{number}"));
        let counts: Vec<usize> =
            cluster.layout().iter().map(|names| names.split_whitespace().count()).collect();
        assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "{counts:?}");
    }
}

#[test]
fn a_shard_is_ready_only_for_the_partition_it_was_given_and_keeps_it_across_a_restart() {
    let mut cluster = Cluster::new(2, 1);
    cluster.start(Role::Shard, "a1 a2");
    cluster.checkpoint("a1 a2", "1.1.1");
    cluster.running.get_mut("a1").unwrap().report.partition = Some(1.into());
    cluster.stop("a2");
    cluster.wait(3);
    assert_eq!(
        (cluster.member("a1").state, cluster.member("a2").state),
        (NodeState::CatchingUp, NodeState::Ready)
    );
    cluster.wait(100);
    assert_eq!(cluster.member("a2").state, NodeState::Down);
    cluster.start(Role::Shard, "a2");
    assert_eq!(
        (cluster.member("a2").state, cluster.member("a2").partition),
        (NodeState::CatchingUp, Some(1.into()))
    );
}

#[test]
fn a_new_leader_gives_nodes_time_to_find_it_but_credits_no_checkpoint() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Shard, "a1");
    cluster.checkpoint("a1", "5.5.5");
    cluster.stop("a1");
    cluster.seen = Observations::default();
    cluster.wait(3);
    assert_eq!(
        (cluster.member("a1").state, cluster.trim_point()),
        (NodeState::Ready, ["0.0.0", "0.0.0"].map(String::from))
    );
    cluster.wait(1);
    assert_eq!(cluster.member("a1").state, NodeState::Down);
}

#[test]
fn trimming_needs_two_live_checkpoints_in_every_partition() {
    let mut cluster = Cluster::new(2, 3);
    cluster.start(Role::Shard, "a1 a2 b1 b2 c1 c2");
    cluster.checkpoint("a1 a2 b2 c2", "90.90.90");
    assert_eq!(cluster.trim_point(), ["0.0.0", "0.0.0"]);
    cluster.checkpoint("b1", "50.95.20");
    cluster.checkpoint("c1", "10.60.30");
    assert_eq!(cluster.trim_point(), ["50.90.20", "10.60.20"]);
    cluster.checkpoint("b1", "50.95.30");
    assert_eq!(cluster.trim_point(), ["50.90.30", "10.60.30"]);

    cluster.stop("b1");
    cluster.wait(4);
    assert_eq!(cluster.trim_point(), ["0.0.0", "10.60.30"]);
    cluster.checkpoint("c1", "60.90.40");
    // The log is archived for the one that is away.
    assert_eq!(cluster.trim_point(), ["60.90.40", "50.90.30"]);
    // It comes back, but has yet to verify what its disk holds.
    cluster.start(Role::Shard, "b1");
    assert_eq!(cluster.trim_point(), ["60.90.40", "0.0.0"]);
    cluster.stop("a1");
    cluster.wait(4);
    assert_eq!(cluster.trim_point(), ["0.0.0", "0.0.0"]);
}

#[test]
fn a_replica_that_is_away_is_awaited_for_a_day() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start(Role::Shard, "a1 b1 c1");
    cluster.checkpoint("a1 b1 c1", "5.5.5");
    cluster.stop("c1");
    cluster.checkpoint("a1 b1", "9.9.9");
    cluster.wait(23 * 3600);
    assert_eq!(cluster.trim_point(), ["9.9.9", "5.5.5"]);
    cluster.wait(2 * 3600);
    assert_eq!(cluster.trim_point(), ["9.9.9", "9.9.9"]);
}

#[test]
fn one_checkpoint_is_enough_in_a_cluster_made_with_one_replica() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Shard, "a1");
    cluster.checkpoint("a1", "3.4.5");
    assert_eq!(cluster.trim_point(), ["3.4.5", "3.4.5"]);
}

#[test]
fn a_spare_from_the_missing_zone_replaces_a_dead_replica_but_not_a_restarting_one() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a-spare b-spare");
    cluster.start(Role::Shard, "a1 b1");
    cluster.checkpoint("a1 b1", "1.1.1");
    cluster.stop("b1");
    cluster.wait(29);
    assert_eq!(cluster.layout(), ["a1 b1"]);
    cluster.wait(100);
    assert_eq!(cluster.layout(), ["a1 b-spare b1"]);
}

#[test]
fn a_spare_fills_an_unused_place_once_shards_stop_arriving() {
    let mut cluster = Cluster::new(2, 1);
    cluster.start(Role::Shard, "a1 a-spare");
    cluster.wait(29);
    assert_eq!(cluster.layout(), ["a1", ""]);
    cluster.wait(1);
    assert_eq!(cluster.layout(), ["a1", "a-spare"]);
}

#[test]
fn a_surplus_replica_moves_only_if_its_partition_can_do_without_it() {
    let mut cluster = Cluster::new(2, 2);
    cluster.start(Role::Shard, "a1 a2 a3 a4 a5");
    cluster.checkpoint("a1 a2 a4", "1.1.1");
    cluster.stop("a4");
    cluster.wait(60);
    assert_eq!(cluster.layout(), ["a1 a3 a5", "a2 a4"]);
    cluster.checkpoint("a5", "1.1.1");
    cluster.wait(60);
    assert_eq!(cluster.layout(), ["a1 a5", "a2 a3 a4"]);
}

#[test]
fn nothing_is_spent_on_a_partition_that_has_no_replica_to_copy() {
    let mut cluster = Cluster::new(2, 1);
    cluster.start(Role::Shard, "a1 a2 a3 a-spare");
    cluster.checkpoint("a1 a2 a3", "1.1.1");
    cluster.stop("a2");
    cluster.wait(100);
    assert_eq!(cluster.layout(), ["a1 a3", "a2"]);
    assert!(cluster.administer("a2", NodeAction::Forget).unwrap_err().contains("last replica"));
}

#[test]
fn a_draining_shard_keeps_its_partition_until_its_successor_can_follow_the_log() {
    let mut cluster = Cluster::new(1, 2);
    cluster.start(Role::Shard, "a1 b1 b-spare");
    cluster.checkpoint("a1 b1", "9.9.9");
    cluster.administer("b1", NodeAction::Drain).unwrap();
    cluster.checkpoint("b-spare", "9.8.9");
    assert_eq!(cluster.layout(), ["a1 b-spare b1"]);
    cluster.checkpoint("b-spare", "9.9.9");
    assert_eq!(cluster.layout(), ["a1 b-spare"]);

    assert!(cluster.administer("b1", NodeAction::Forget).unwrap_err().contains("is running"));
    cluster.stop("b1");
    cluster.wait(4);
    assert_eq!(cluster.names(|member| member.role == Role::Shard), "a1 b-spare");
}

#[test]
fn a_drain_ends_although_replicas_checkpoint_at_different_times() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start(Role::Shard, "a1 b1 c1 c-spare");
    cluster.checkpoint("c1", "5.5.5");
    cluster.checkpoint("a1", "7.7.7");
    cluster.checkpoint("b1", "8.8.8");
    cluster.administer("c1", NodeAction::Drain).unwrap();
    assert_eq!(cluster.layout(), ["a1 b1 c-spare c1"]);
    cluster.checkpoint("c-spare", "9.9.9");
    assert_eq!(cluster.layout(), ["a1 b1 c-spare"]);
}

#[test]
fn a_draining_voter_shows_as_one_until_the_groups_have_let_it_go() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Log, "c-new");
    cluster.administer("c-log", NodeAction::Drain).unwrap();
    cluster.wait(5);
    assert_eq!(cluster.chosen_voters(), "a-log b-log c-new");
    assert_eq!(cluster.names(|member| member.voter), "a-log b-log c-log c-new");
    cluster.finish_voter_change();
    cluster.wait(0);
    assert_eq!(cluster.names(|member| member.voter), "a-log b-log c-new");
}

#[test]
fn a_dead_voter_is_replaced_and_so_is_a_newcomer_that_dies_on_the_way() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Log, "a-new c-new");
    cluster.stop("c-log");
    cluster.wait(29);
    assert!(cluster.administer("c-log", NodeAction::Forget).unwrap_err().contains("is a voter"));
    cluster.wait(1);
    assert_eq!(cluster.chosen_voters(), "a-log b-log c-new");
    cluster.stop("c-new");
    cluster.wait(30);
    assert_eq!(cluster.chosen_voters(), "a-log a-new b-log");
    cluster.finish_voter_change();
    cluster.wait(0);
    cluster.administer("c-log", NodeAction::Forget).unwrap();
    assert!(!cluster.roster.nodes.contains_key("c-log") && !cluster.roster.voters_changing);
}

#[test]
fn voters_change_one_at_a_time() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Log, "a-new b-new");
    for name in ["a-log", "b-log"] {
        cluster.administer(name, NodeAction::Drain).unwrap();
    }
    assert_eq!(cluster.chosen_voters(), "a-new b-log c-log");
    cluster.finish_voter_change();
    cluster.wait(0);
    assert_eq!(cluster.chosen_voters(), "a-new b-new c-log");
}

#[test]
fn after_a_forced_recovery_the_voters_grow_back_to_an_odd_number() {
    let mut cluster = Cluster::new(1, 1);
    cluster.stop("c-log");
    cluster.wait(4);
    cluster.voters = ["a-log".into()].into();
    cluster.wait(1);
    assert_eq!(cluster.chosen_voters(), "a-log");
    cluster.start(Role::Log, "c-new");
    assert_eq!(cluster.chosen_voters(), "a-log b-log c-new");
}

#[test]
fn only_gateways_are_forgotten_for_being_away() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Gateway, "a-gateway");
    cluster.start(Role::Shard, "a1");
    ["a-gateway", "a1", "c-log"].into_iter().for_each(|name| cluster.stop(name));
    cluster.wait(3600);
    assert_eq!(cluster.names(|member| member.state == NodeState::Down), "a1 c-log");
}

#[test]
fn a_shard_gets_the_partition_on_its_disk() {
    let mut cluster = Cluster::new(2, 1);
    cluster.start(Role::Shard, "a1 a2");
    cluster.claim("a1", Claim::Partition(1.into()));
    cluster.claim("a2", Claim::Partition(0.into()));
    assert_eq!(cluster.layout(), ["a2", "a1"]);
    cluster.claim("a1", Claim::Partition(2.into()));
    assert_eq!(cluster.layout(), ["a2", "a1"]);
}

#[test]
fn shards_that_arrive_zone_by_zone_in_turn_need_no_move() {
    let mut cluster = Cluster::new(3, 2);
    "a1 b1 c1 a2 b2 c2".split(' ').for_each(|name| cluster.start(Role::Shard, name));
    assert_eq!((cluster.settle(), cluster.zones()), (0, ["ac", "ab", "bc"].map(String::from).into()));
}

#[test]
fn any_placement_comes_to_as_many_zones_as_the_shards_allow() {
    for (partitions, replicas, names) in [
        (3, 2, "a1 a2 b1 b2 c1 c2"),
        (3, 3, "a1 a2 a3 b1 b2 b3 c1 c2 c3"),
        (3, 3, "a1 a2 a3 a4 a5 a6 b1 b2 b3"),
        (4, 2, "a1 a2 a3 a4 b1 b2 c1 d1"),
        (2, 2, "a1 a2 b1 b2 c1 c2"),
    ] {
        for order in 0..200usize {
            let (mut cluster, mut rest) = (Cluster::new(partitions, replicas), order * 1811);
            cluster.start(Role::Shard, names);
            let mut waiting = Vec::from_iter(names.split(' '));
            while let count @ 1.. = waiting.len() {
                let name = waiting.remove(rest % count).into();
                cluster.roster.member_mut(&name).partition =
                    Some(u32::from(count as u16 % partitions).into());
                rest /= count;
            }
            cluster.settle();
            let zones = BTreeSet::from_iter(names.split(' ').map(|name| &name[..1])).len();
            let copies = names.split(' ').count() / usize::from(partitions);
            for (spread, replicas) in cluster.zones().iter().zip(cluster.layout()) {
                assert_eq!(
                    (spread.len(), replicas.split(' ').count()),
                    (zones.min(copies), copies),
                    "{replicas}"
                );
            }
        }
    }
}

#[test]
fn a_zone_that_cannot_be_reached_moves_nothing_and_a_spare_from_it_is_used() {
    let mut cluster = Cluster::new(2, 2);
    cluster.start(Role::Shard, "a1 a2 a3 b1");
    assert_eq!(cluster.settle(), 0);
    cluster.start(Role::Shard, "a-spare b-spare");
    cluster.settle();
    assert_eq!(cluster.zones(), ["ab", "ab"]);
    assert_eq!(cluster.member("a-spare").partition, None);
}

#[test]
fn no_partition_trades_while_one_of_its_replicas_is_away() {
    let mut cluster = Cluster::new(2, 2);
    for names in ["a1 a2", "b1 b2"] {
        cluster.start(Role::Shard, names);
    }
    cluster.roster.member_mut(&"a2".into()).partition = Some(0.into());
    cluster.roster.member_mut(&"b1".into()).partition = Some(1.into());
    cluster.stop("b2");
    cluster.wait(5);
    assert_eq!(cluster.settle(), 0);
    cluster.start(Role::Shard, "b2");
    assert_eq!((cluster.settle(), cluster.zones()), (2, ["ab", "ab"].map(String::from).into()));
}

#[test]
fn a_vote_moves_out_of_a_crowded_zone_once_every_voter_is_ready() {
    let mut cluster = Cluster::new(1, 1);
    cluster.start(Role::Log, "c-new");
    cluster.stop("a-log");
    cluster.wait(30);
    cluster.finish_voter_change();
    cluster.start(Role::Log, "a-log");
    cluster.checkpoint("a-log b-log c-log", "");
    assert_eq!(cluster.chosen_voters(), "b-log c-log c-new");
    cluster.checkpoint("c-new", "");
    assert_eq!(cluster.chosen_voters(), "a-log b-log c-log");
}

#[test]
fn parents_retire_once_two_replicas_of_each_child_can_go_on_from_the_log() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start(Role::Shard, "a1 a2 a3 a-spare1 a-spare2 a-spare3 a-spare4 a-spare5 a-spare6");
    cluster.settle();
    cluster.wait(30);
    splits::begin(&mut cluster.roster, 2).unwrap();
    cluster.settle();
    assert_eq!(cluster.roster.settings.partitions, 2);

    // The trim point follows the two newest checkpoints, so a third replica is nearly always short of it.
    for child in &cluster.layout()[..2] {
        cluster.checkpoint(child.rsplit_once(' ').unwrap().0, "9.9.9");
    }
    cluster.wait(5);
    assert_eq!(cluster.layout()[2], "a1 a2 a3");
    cluster.wait(6);
    assert_eq!(cluster.roster.splits.other, None);
}
