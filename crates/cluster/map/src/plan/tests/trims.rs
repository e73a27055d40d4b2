//! Stories in which replicas are ahead of each other in different indexes.

use super::*;

/// One partition, and a log that is trimmed as far as any point allows.
struct Trimmed {
    cluster: Cluster,
    log: Commits,
    saved: BTreeMap<&'static str, Commits>,
}

impl Trimmed {
    fn new(replicas: u16, names: &'static str) -> Self {
        let mut cluster = Cluster::new(1, replicas);
        cluster.start(Role::Shard, names);
        cluster.checkpoint(names, "5.5.5");
        let saved = names.split(' ').map(|name| (name, "5.5.5".parse().unwrap())).collect();
        Self { cluster, log: Commits::default(), saved }
    }

    fn checkpoint(&mut self, name: &'static str, commits: &str) {
        self.saved.insert(name, commits.parse().unwrap());
        self.cluster.checkpoint(name, commits);
        self.wait(0);
    }

    fn wait(&mut self, seconds: u64) {
        self.cluster.running.get_mut("a-log").unwrap().report.trimmed = self.log;
        self.cluster.wait(seconds);
        self.log = self.log.merge(trim_point(&self.cluster.roster, &self.cluster.seen).checkpointed);
        let able = self.saved.values().filter(|saved| saved.reaches(&self.log)).count();
        assert!(able >= self.cluster.roster.settings.copies_needed(), "{able} can go on from {}", self.log);
    }

    fn stop(&mut self, name: &str) {
        self.cluster.stop(name);
        self.wait(4);
    }

    fn restart(&mut self, name: &'static str) {
        self.cluster.start(Role::Shard, name);
        self.checkpoint(name, &self.saved[name].to_string());
    }

    fn change_leader(&mut self) {
        self.cluster.seen = Observations::default();
        self.wait(0);
    }
}

#[test]
fn trimming_leaves_two_replicas_able_to_go_on_in_all_three_indexes() {
    let mut trimmed = Trimmed::new(3, "a1 b1 c1");
    trimmed.checkpoint("a1", "10.90.90");
    trimmed.checkpoint("b1", "90.10.90");
    trimmed.checkpoint("c1", "90.90.10");
    trimmed.checkpoint("c1", "90.90.90");
    trimmed.checkpoint("b1", "90.90.90");
    assert_eq!(trimmed.log.to_string(), "90.90.90");
}

#[test]
fn pairs_that_are_up_in_turn_do_not_trim_each_other_out_under_one_leader_or_several() {
    for (changes_leader, leads_for) in [(false, 0), (true, 0), (true, 30)] {
        let mut trimmed = Trimmed::new(3, "a1 b1 c1");
        trimmed.stop("c1");
        trimmed.checkpoint("a1", "10.90.90");
        trimmed.checkpoint("b1", "90.10.90");
        trimmed.saved.insert("c1", "90.90.10".parse().unwrap());
        for (stopping, returning) in [("a1", "c1"), ("b1", "a1")] {
            trimmed.stop(stopping);
            if changes_leader {
                trimmed.change_leader();
            }
            trimmed.restart(returning);
            trimmed.wait(leads_for);
        }
        if changes_leader {
            trimmed.wait(30 - leads_for);
        }
        assert_eq!(trimmed.log.to_string(), "10.10.90");
        trimmed.checkpoint("a1", "99.99.99");
        trimmed.checkpoint("c1", "99.99.99");
        assert_eq!(trimmed.log.to_string(), "99.99.99");
    }
}

#[test]
fn a_new_leader_waits_before_it_trims_without_all_that_an_earlier_one_may_have_counted() {
    let mut trimmed = Trimmed::new(4, "a1 b1 c1 d1");
    ["a1", "b1"].into_iter().for_each(|name| trimmed.checkpoint(name, "10.10.90"));
    ["a1", "b1"].into_iter().for_each(|name| trimmed.stop(name));
    trimmed.change_leader();
    ["c1", "d1"].into_iter().for_each(|name| trimmed.checkpoint(name, "90.90.10"));
    ["c1", "d1"].into_iter().for_each(|name| trimmed.checkpoint(name, "99.99.99"));
    trimmed.wait(30);
    assert_eq!(trimmed.log.to_string(), "99.99.99");
}

#[test]
fn a_new_leader_does_not_trim_by_replicas_that_are_behind_the_log_in_one_index() {
    let mut trimmed = Trimmed::new(4, "a1 b1 c1 d1");
    ["a1", "b1"].into_iter().for_each(|name| trimmed.checkpoint(name, "10.10.90"));
    ["a1", "b1"].into_iter().for_each(|name| trimmed.stop(name));
    trimmed.change_leader();
    ["c1", "d1"].into_iter().for_each(|name| trimmed.checkpoint(name, "90.90.10"));
    trimmed.wait(30);
    ["c1", "d1"].into_iter().for_each(|name| trimmed.checkpoint(name, "90.90.90"));
    assert_eq!(trimmed.log.to_string(), "90.90.90");
}

#[test]
fn a_new_leader_starts_no_lower_than_the_log_although_a_replica_that_had_reached_it_was_wiped() {
    for (is_other_silent, hears_log_late) in [(true, false), (false, false), (true, true)] {
        let mut trimmed = Trimmed::new(4, "a1 b1 c1 d1");
        ["a1", "b1"].into_iter().for_each(|name| trimmed.checkpoint(name, "10.10.90"));
        ["c1", "d1"].into_iter().for_each(|name| trimmed.checkpoint(name, "90.90.10"));
        let Trimmed { mut cluster, log, .. } = trimmed;
        assert_eq!(log.to_string(), "10.10.90");
        cluster.checkpoint("a1", "0.0.0");
        if is_other_silent {
            cluster.stop("b1");
        }
        cluster.seen = Observations::default();
        if hears_log_late {
            let logs = ["a-log", "b-log", "c-log"].map(|name| cluster.running.remove_entry(name).unwrap());
            cluster.wait(1);
            cluster.running.extend(logs);
        }
        cluster.wait(if is_other_silent { 30 } else { 1 });
        // Only b1 can go on, and 90.90.10 would leave it behind too.
        assert_eq!(cluster.trim_point()[0], "0.0.0");
        cluster.checkpoint("c1 d1", "99.99.99");
        assert_eq!(cluster.trim_point()[0], "99.99.99");
    }
}

#[test]
fn a_new_leader_keeps_to_a_point_that_the_log_has_yet_to_act_on_although_a_replica_was_wiped() {
    for is_other_silent in [false, true] {
        let Trimmed { mut cluster, .. } = Trimmed::new(4, "a1 b1 c1 d1");
        cluster.checkpoint("a1 b1", "10.10.90");
        cluster.checkpoint("c1 d1", "90.90.10");
        assert_eq!(cluster.trim_point()[0], "10.10.90");
        cluster.checkpoint("a1", "0.0.0");
        if is_other_silent {
            cluster.stop("b1");
        }
        cluster.seen = Observations::default();
        cluster.wait(20);
        assert_eq!(cluster.trim_point()[0], "0.0.0", "b1 is left behind");
        cluster.running.get_mut("a-log").unwrap().report.trimmed = "10.10.90".parse().unwrap();
        cluster.wait(20);
        assert_eq!(cluster.trim_point()[0], "0.0.0", "b1 is left behind");
        cluster.checkpoint("c1 d1", "99.99.99");
        assert_eq!(cluster.trim_point()[0], "99.99.99");
    }
}

#[test]
fn a_new_leader_soon_trims_by_the_second_replica_although_that_stays_far_behind_the_first() {
    let mut trimmed = Trimmed::new(3, "a1 b1 c1");
    trimmed.checkpoint("a1", "90.90.90");
    trimmed.change_leader();
    trimmed.checkpoint("b1", "10.10.10");
    trimmed.wait(30);
    assert_eq!(trimmed.log.to_string(), "10.10.10");
}

#[test]
fn trimming_goes_on_although_each_replica_always_trails_in_some_index() {
    let mut trimmed = Trimmed::new(3, "a1 b1 c1");
    for now in 20..100 {
        let late = now - 10;
        trimmed.checkpoint("a1", &format!("{late}.{now}.{now}"));
        trimmed.checkpoint("b1", &format!("{now}.{late}.{now}"));
        trimmed.checkpoint("c1", &format!("{now}.{now}.{late}"));
    }
    assert!(trimmed.log.reaches(&"78.78.78".parse().unwrap()), "{}", trimmed.log);
}

#[test]
fn a_drain_waits_for_two_replicas_that_can_go_on_in_all_three_indexes() {
    let mut trimmed = Trimmed::new(3, "a1 b1 c1 d1");
    ["a1", "b1"].into_iter().for_each(|name| trimmed.checkpoint(name, "9.9.9"));
    trimmed.checkpoint("c1", "9.9.5");
    trimmed.checkpoint("d1", "5.9.9");
    trimmed.cluster.administer("a1", NodeAction::Drain).unwrap();
    assert_eq!(trimmed.cluster.layout(), ["a1 b1 c1 d1"]);
    trimmed.checkpoint("d1", "9.9.9");
    assert_eq!(trimmed.cluster.layout(), ["b1 c1 d1"]);
}

#[test]
fn the_zones_of_dead_replicas_count_only_until_those_are_replaced() {
    for (replicas, lost, successors) in [(2, "a1 b1", "c1 c2"), (3, "a1 a2 b1", "c1 c2 c3")] {
        let mut cluster = Cluster::new(1, replicas);
        cluster.start(Role::Shard, lost);
        cluster.checkpoint(lost, "5.5.5");
        lost.split(' ').for_each(|name| cluster.stop(name));
        for name in successors.split(' ') {
            cluster.wait(40);
            assert_eq!(cluster.trim_point()[0], "0.0.0", "before {name}");
            cluster.start(Role::Shard, name);
            cluster.checkpoint(name, "9.9.9");
        }
        cluster.wait(1);
        assert_eq!(cluster.trim_point()[0], "9.9.9");
    }
}
