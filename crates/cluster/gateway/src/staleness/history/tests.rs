use proptest::prelude::*;

use super::*;

const EPOCH_MS: i64 = 1_800_000_000_000;
const COMMIT_GAP_MS: u64 = 250;
const BARRIER_GAP_MS: u64 = 50;

/// A sequencer that commits steadily until it stalls, watched by one gateway. Times are true ones.
#[derive(Clone, Copy, Debug)]
struct World {
    gateway_skew: i64,
    voter_skew: i64,
    lone_voter: bool,
    stalls_at: u64,
    gateway_starts: u64,
    source_lag: u64,
    origin: Instant,
}

impl World {
    fn stamp(&self, commit: u64) -> CommitStamp {
        let made = commit * COMMIT_GAP_MS;
        // Among several voters, commit times follow the median, which is right.
        let skew = if self.lone_voter { self.voter_skew } else { 0 };
        CommitStamp {
            commit: Commit(commit),
            time: Timestamp(EPOCH_MS + made as i64 + skew),
            source_time: Some(Timestamp(EPOCH_MS + made as i64 - self.source_lag as i64)),
            elapsed_ms: made,
            hash: commit,
        }
    }

    fn newest(&self, time: u64) -> u64 {
        time.min(self.stalls_at) / COMMIT_GAP_MS
    }

    fn now(&self, time: u64) -> Now {
        let wall = Timestamp(EPOCH_MS + time as i64 + self.gateway_skew);
        Now { monotonic: self.origin + Duration::from_millis(time), wall }
    }

    fn observe(&self, history: &mut History, time: u64, stamp: CommitStamp) -> Result<(), Diverged> {
        self.observe_with(history, time, stamp, &Allowances::default())
    }

    fn observe_with(
        &self,
        history: &mut History,
        time: u64,
        stamp: CommitStamp,
        allowances: &Allowances,
    ) -> Result<(), Diverged> {
        let clocks = [self.voter_skew, 0].map(|skew| Timestamp(EPOCH_MS + time as i64 + skew));
        let sighting = Sighting {
            started: self.now(time).monotonic,
            newest: PerIndex::from_fn(|_| stamp),
            allowances: &PerIndex::from_fn(|_| Arc::new(allowances.clone())),
            ceiling: PerIndex::from_fn(|_| stamp.commit),
            heard_leader: PerIndex::from_fn(|_| true),
            clocks: &clocks[..if self.lone_voter { 1 } else { 2 }],
        };
        history.observe(&sighting, self.now(time))
    }

    fn history_until(&self, end: u64) -> History {
        let mut history = History::default();
        for time in (self.gateway_starts..=end).step_by(BARRIER_GAP_MS as usize) {
            self.observe(&mut history, time, self.stamp(self.newest(time))).unwrap();
        }
        history
    }
}

fn healthy() -> World {
    World {
        gateway_skew: 0,
        voter_skew: 0,
        lone_voter: false,
        stalls_at: u64::MAX,
        gateway_starts: 1000,
        source_lag: 0,
        origin: Instant::now(),
    }
}

proptest! {
    #[test]
    fn one_wrong_clock_never_understates_and_right_ones_barely_overstate(
        (gateway_skew, voter_skew) in prop::sample::select(
            &[(0, 0), (60_000, 0), (-60_000, 0), (0, 60_000), (0, -60_000)]
        ),
        lone_voter: bool,
        stalls_at in 1000u64..40_000,
        gateway_starts in 1000u64..20_000,
        running in prop_oneof![0u64..300, 0u64..20_000],
        source_lag in prop_oneof![Just(0u64), 0u64..90_000],
        commit in any::<prop::sample::Index>(),
    ) {
        let world =
            World { gateway_skew, voter_skew, lone_voter, stalls_at, gateway_starts, source_lag, ..healthy() };
        let time = gateway_starts + running;
        let commit = 1 + commit.index(world.newest(time) as usize) as u64;
        let history = world.history_until(time);
        let reported = history.staleness_ms(Index::Dense, &world.stamp(commit), None, world.now(time));
        let last_barrier = time - running % BARRIER_GAP_MS;
        prop_assert!(reported.is_some() || world.newest(last_barrier) == world.newest(gateway_starts));
        let Some(reported) = reported else { return Ok(()) };
        let truth = time - commit * COMMIT_GAP_MS + source_lag;
        prop_assert!(reported >= truth, "{reported} < {truth}");
        let before_the_gateway = commit <= world.newest(gateway_starts);
        let clocks_overstate =
            gateway_skew > 0 || (lone_voter && voter_skew != 0) || (voter_skew > 0 && before_the_gateway);
        let skew = if clocks_overstate { (gateway_skew + voter_skew).unsigned_abs() } else { 0 };
        let unseen = if commit > world.newest(last_barrier) { COMMIT_GAP_MS } else { 0 };
        prop_assert!(reported <= truth + skew + unseen + BARRIER_GAP_MS, "{reported} for {truth}");
    }
}

#[test]
fn commit_times_from_the_future_are_not_believed() {
    let world = healthy();
    let frozen =
        |commit| CommitStamp { time: Timestamp(EPOCH_MS + 60_000), source_time: None, ..world.stamp(commit) };
    let mut history = History::default();
    world.observe(&mut history, 1200, frozen(4)).unwrap();
    assert_eq!(history.age_ms(Index::Token, &frozen(4), world.now(1200)), None);
    world.observe(&mut history, 1250, frozen(5)).unwrap();
    assert_eq!(history.age_ms(Index::Token, &frozen(5), world.now(9250)), Some(8050));
    assert_eq!(history.age_ms(Index::Token, &frozen(1), world.now(9250)), Some(9050));
}

#[test]
fn a_missing_document_counts_whatever_the_source_time_says() {
    let world = healthy();
    let (history, since) = (world.history_until(5000), Some(Timestamp(EPOCH_MS + 1000)));
    let staleness = |stamp| history.staleness_ms(Index::Token, &stamp, since, world.now(5000));
    assert_eq!(staleness(world.stamp(20)), Some(4050));
    assert_eq!(staleness(CommitStamp { source_time: None, ..world.stamp(20) }), Some(4050));
}

#[test]
fn a_log_that_lost_or_changed_a_commit_is_noticed() {
    let world = healthy();
    let diverged = Err(Diverged { index: Index::Keyword, commit: Commit(20) });
    let mut history = world.history_until(5000);
    assert_eq!(world.observe(&mut history, 5100, world.stamp(19)), diverged);
    assert_eq!(world.observe(&mut history, 5100, CommitStamp { hash: 1, ..world.stamp(20) }), diverged);
    // A slow barrier that began earlier may show less.
    assert_eq!(world.observe(&mut history, 4900, world.stamp(19)), Ok(()));
}

#[test]
fn no_age_is_given_before_the_index_is_seen_to_commit() {
    // Every clock says that the commit is new, but they were set back during an outage of 8 s.
    let world = World { gateway_skew: -8000, voter_skew: -8000, lone_voter: true, ..healthy() };
    let mut history = History::default();
    world.observe(&mut history, 9000, healthy().stamp(4)).unwrap();
    assert_eq!(history.age_ms(Index::Dense, &healthy().stamp(4), world.now(9000)), None);
}

#[test]
fn a_commit_from_before_the_gateway_is_as_old_as_the_one_right_clock_says() {
    // Commit 5 ends an outage of 8 s. Its time follows the slow voter, and no allowance makes up for that.
    let world = World { gateway_skew: -60_000, voter_skew: -800, ..healthy() };
    let (old, mut history) = (world.stamp(4), History::default());
    world.observe(&mut history, 8950, old).unwrap();
    world
        .observe(&mut history, 9000, CommitStamp { time: old.time.plus_millis(7200), ..world.stamp(5) })
        .unwrap();
    assert_eq!(history.age_ms(Index::Dense, &old, world.now(9000)), Some(8000));
}

#[test]
fn time_that_the_commit_times_lost_counts_though_every_clock_is_slow() {
    // After commit 4 came an outage of 40 s, and every clock was set back by 30 s.
    let world = World { gateway_skew: -30_000, voter_skew: -30_000, lone_voter: true, ..healthy() };
    let old = healthy().stamp(4);
    let later = |commit| CommitStamp {
        elapsed_ms: commit * COMMIT_GAP_MS - 40_000,
        source_time: None,
        ..world.stamp(commit)
    };
    let (mut history, mut allowances) = (History::default(), Allowances::default());
    allowances.note_tick(old.time, later(164).time, 40_000);
    world.observe_with(&mut history, 49_950, later(199), &allowances).unwrap();
    world.observe_with(&mut history, 50_000, later(200), &allowances).unwrap();
    let staleness = |stamp, since| history.staleness_ms(Index::Dense, &stamp, since, world.now(50_000));
    assert_eq!(history.age_ms(Index::Dense, &old, world.now(50_000)), Some(49_050));
    assert_eq!(staleness(later(200), Some(old.time)), Some(49_050));
    assert_eq!(staleness(CommitStamp { source_time: Some(old.time), ..later(200) }, None), Some(49_050));
    assert_eq!(staleness(later(200), None), Some(50));
}

#[test]
fn a_writers_lead_is_added_also_to_a_commit_newer_than_the_barrier() {
    let world = World { source_lag: 1000, ..healthy() };
    let (mut history, mut allowances) = (world.history_until(4950), Allowances::default());
    allowances.note_lead(Commit(20), 23);
    world.observe_with(&mut history, 5000, world.stamp(20), &allowances).unwrap();
    let staleness =
        |commit, at| history.staleness_ms(Index::Dense, &world.stamp(commit), None, world.now(at));
    assert_eq!(staleness(20, 5000), Some(1073));
    assert!(staleness(21, 5250) >= Some(1023));
    let with_a_new_writer = CommitStamp { source_time: Some(Timestamp(EPOCH_MS)), ..world.stamp(21) };
    assert_eq!(history.staleness_ms(Index::Dense, &with_a_new_writer, None, world.now(5250)), None);
}

#[test]
fn an_outage_counts_though_the_gateway_and_a_voter_are_slow() {
    let world = World { gateway_skew: -60_000, voter_skew: -60_000, ..healthy() };
    // The sequencers' monotonic time stood still for 40 s, some time after commit 4.
    let later = |commit| CommitStamp { elapsed_ms: commit * COMMIT_GAP_MS - 40_000, ..world.stamp(commit) };
    let mut history = History::default();
    world.observe(&mut history, 49_950, later(199)).unwrap();
    world.observe(&mut history, 50_000, later(200)).unwrap();
    assert_eq!(history.age_ms(Index::Dense, &world.stamp(4), world.now(50_000)), Some(49_050));
}

#[test]
fn a_slow_gateway_takes_the_time_of_day_from_the_voters() {
    let world = World { gateway_skew: -3_600_000, ..healthy() };
    assert_eq!(world.history_until(2000).wall(world.now(2010)), Timestamp(EPOCH_MS + 2010));
}

#[test]
fn a_pause_of_the_gateway_does_not_age_the_commits_made_meanwhile() {
    let world = healthy();
    let mut history = world.history_until(5000);
    for time in (15_000..=15_250).step_by(BARRIER_GAP_MS as usize) {
        world.observe(&mut history, time, world.stamp(world.newest(time))).unwrap();
        assert_eq!(history.is_settling(world.now(time)), time < 15_250);
    }
    let age = |commit| history.age_ms(Index::Dense, &world.stamp(commit), world.now(15_250));
    assert_eq!([21, 59, 60].map(age), [Some(10_050), Some(550), Some(300)]);
}

#[test]
fn a_gap_in_the_barriers_leaves_ages_in_doubt_only_if_the_newest_commit_was_made_well_into_it() {
    let world = healthy();
    for (last_made, is_in_doubt) in [(5250, false), (14_000, true)] {
        let mut history = world.history_until(5000);
        // The index makes no further commit.
        let stamp = world.stamp(world.newest(last_made));
        for time in [15_000, 20_000] {
            world.observe(&mut history, time, stamp).unwrap();
            assert_eq!(history.is_settling(world.now(time)), is_in_doubt);
        }
    }
}

#[test]
fn a_tick_that_a_cut_held_up_hides_none_of_the_cut_though_every_clock_was_set_back() {
    let before = healthy();
    let mut history = before.history_until(5000);
    let after = World { gateway_skew: -20_000, voter_skew: -20_000, lone_voter: true, ..before };
    // Commit 21 is stamped at 5250, but no voter that answers has it until 8250.
    for (time, commit) in [(8150, 20), (8200, 20), (8250, 21)] {
        after.observe(&mut history, time, before.stamp(commit)).unwrap();
    }
    // The shards may already have the next, whose time stood still.
    let next = CommitStamp { commit: Commit(22), elapsed_ms: 8250, ..before.stamp(21) };
    let missing_since = Some(before.stamp(8).time);
    for stamp in [before.stamp(21), next] {
        let staleness =
            |missing_since| history.staleness_ms(Index::Dense, &stamp, missing_since, after.now(8260));
        assert!((6260..6400).contains(&staleness(missing_since).unwrap()), "{:?}", staleness(missing_since));
        assert!((3010..3150).contains(&staleness(None).unwrap()), "{:?}", staleness(None));
    }
}

#[test]
fn an_election_adds_nothing_to_the_age_of_the_commit_that_ends_it() {
    let world = healthy();
    let mut history = world.history_until(5000);
    let first = CommitStamp { commit: Commit(21), elapsed_ms: 5000, ..world.stamp(32) };
    for (time, stamp) in [(7950, world.stamp(20)), (8000, first)] {
        world.observe(&mut history, time, stamp).unwrap();
    }
    assert_eq!(history.age_ms(Index::Dense, &first, world.now(8000)), Some(50));
}

#[test]
fn an_outage_that_follows_a_stall_adds_nothing_to_the_age_of_the_commit_that_ends_it() {
    let world = healthy();
    let mut history = world.history_until(5000);
    let first = CommitStamp { commit: Commit(21), elapsed_ms: 5000, ..world.stamp(60) };
    let second = CommitStamp { commit: Commit(22), elapsed_ms: 5250, ..world.stamp(61) };
    for (time, stamp) in [(5700, world.stamp(20)), (15_100, first), (15_200, first), (15_250, second)] {
        world.observe(&mut history, time, stamp).unwrap();
    }
    let age = history.age_ms(Index::Dense, &first, world.now(15_250)).unwrap();
    assert!((250..400).contains(&age), "{age}");
}

#[test]
fn a_gateway_knows_that_its_clock_is_ahead_of_a_lone_voters() {
    let world = World { gateway_skew: 60_000, lone_voter: true, ..healthy() };
    assert_eq!(world.history_until(5000).own_clock_ahead_ms(world.now(5000)), Some(60_000));
}

#[test]
fn the_time_that_a_tick_takes_to_leave_a_slow_leader_counts_whatever_the_clocks_say() {
    const DELAY_MS: u64 = 100;
    let skews = [(0, [0, 0]), (-60_000, [-60_000, 0]), (-60_000, [-60_000; 2]), (-100, [-100; 2])];
    for (gateway_skew, voter_skews) in skews {
        let (world, mut history) = (World { gateway_skew, ..healthy() }, History::default());
        for time in (1000..=5100).step_by(BARRIER_GAP_MS as usize) {
            let newest = world.stamp(world.newest(time - DELAY_MS));
            let sighting = Sighting {
                started: world.now(time).monotonic,
                newest: PerIndex::from_fn(|_| newest),
                allowances: &PerIndex::default(),
                ceiling: PerIndex::from_fn(|_| newest.commit),
                heard_leader: PerIndex::from_fn(|_| false),
                clocks: &voter_skews.map(|skew| Timestamp(EPOCH_MS + time as i64 + skew)),
            };
            history.observe(&sighting, world.now(time)).unwrap();
            for commit in 1..=newest.commit.0 {
                let Some(age) = history.age_ms(Index::Dense, &world.stamp(commit), world.now(time)) else {
                    assert!(newest.commit < Commit(5), "no age at {time}");
                    continue;
                };
                let truth = time - commit * COMMIT_GAP_MS;
                assert!(
                    (truth..=truth + COMMIT_GAP_MS).contains(&age),
                    "{age} for {truth}, by {voter_skews:?}"
                );
            }
        }
    }
}
