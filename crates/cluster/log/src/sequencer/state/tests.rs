use proptest::{collection::vec, prelude::*};
use tidemark_core::{
    Commits, DocKey, Level, Revision,
    record::{BatchId, BatchRef, Delete},
};

use tidemark_core::record::HeldChange;
use tidemark_seals::{Extent, OrderChange, RuleId, RulesVersion, earlier::RuleChange};
use tidemark_wire::log::{Awaited, Screening};

use super::{holds::MAX_OWN_HOLDS, *};

const INDEX: Index = Index::Dense;
const RETENTION_MS: u64 = 1000;

/// A sequencer with a leader that never changes.
#[derive(Default)]
struct Log {
    state: State,
    trim: Trim,
    orders_made: u128,
}

impl Log {
    fn next_tick(&self, passed_ms: u64, orders: &[Arc<Order>]) -> Tick {
        let newest = self.state.newest();
        Tick {
            level: Level::L3,
            index: INDEX,
            time: newest.time.plus_millis(passed_ms),
            since: Some((newest.commit, passed_ms)),
            retention_ms: RETENTION_MS,
            trim: self.trim,
            orders: orders.to_vec(),
            leads: Leads::new(),
            readings: Readings { monotonic_ms: newest.elapsed_ms + passed_ms, ..Readings::default() },
        }
    }

    fn tick(&mut self, passed_ms: u64, orders: &[Arc<Order>]) -> Vec<Outcome> {
        self.state.tick(self.next_tick(passed_ms, orders)).outcomes
    }

    fn idle(&mut self, millis: u64) {
        for _ in 0..millis / 100 {
            self.tick(100, &[]);
        }
    }

    fn order(&mut self, action: Action) -> Arc<Order> {
        self.orders_made += 1;
        Arc::new(Order { id: self.orders_made, expires: Commit(self.state.newest().commit.0 + 10), action })
    }

    fn run(&mut self, action: Action) -> Outcome {
        let order = self.order(action);
        self.tick(20, &[order]).remove(0)
    }

    fn newest(&self) -> Arc<Record> {
        self.state.records(INDEX, Commit(self.state.newest().commit.0 - 1)).unwrap().records.remove(0)
    }

    fn status(&self) -> SequencerStatus {
        self.state.status("leader".into(), Default::default())
    }
}

fn write(number: u8) -> Action {
    Action::Write(Write {
        batch: Some(BatchRef { id: BatchId([number; 16]), holders: vec!["a".into()], bytes: 100 }),
        deletes: vec![Delete { key: DocKey([number; 16]), revision: Revision(1) }],
        ..Write::default()
    })
}

fn watermark(name: &str, time: i64) -> Action {
    Action::Write(Write { watermarks: vec![(name.into(), Timestamp(time))], ..Write::default() })
}

fn release(id: &str, owner: Option<Owner>) -> Action {
    Action::ReleaseHold { id: id.into(), owner }
}

fn key(name: &str) -> Owner {
    Owner::Key(name.into())
}

fn hold(id: &str, commit: u64, ttl_ms: u64) -> Action {
    hold_of(key("ann"), id, commit, ttl_ms)
}

fn hold_of(owner: Owner, id: &str, commit: u64, ttl_ms: u64) -> Action {
    Action::PlaceHold {
        owner,
        id: id.into(),
        label: "brief".into(),
        at: Commits::from_fn(|_| Commit(commit)),
        ttl_ms,
    }
}

fn follow(copied: Option<u64>) -> Action {
    Action::Follow { name: "backup".into(), copied: copied.map(Commit) }
}

#[test]
fn a_repeated_order_lands_once_and_keeps_its_commit() {
    let mut log = Log::default();
    let order = log.order(write(1));
    let first = log.tick(20, &[order.clone(), order.clone()]);
    assert_eq!(first, [Ok(log.state.newest()), Ok(log.state.newest())]);
    assert_eq!((log.newest().batches.len(), log.newest().deletes.len()), (1, 1));

    for commit in 2..=15 {
        let expected = if commit <= 10 { first[0].clone() } else { Err(Rejection::OrderExpired) };
        assert_eq!(log.tick(20, std::slice::from_ref(&order)), [expected]);
        assert!(log.newest().batches.is_empty() && log.newest().deletes.is_empty());
    }
}

#[test]
fn a_delayed_order_lands_up_to_its_expiry_and_no_later() {
    let mut log = Log::default();
    let (in_time, late) = (log.order(write(1)), log.order(write(2)));
    log.idle(900);
    assert_eq!(log.tick(20, &[in_time])[0].as_ref().unwrap().commit, Commit(10));
    assert_eq!(log.tick(20, &[late]), [Err(Rejection::OrderExpired)]);
}

#[test]
fn source_time_is_the_least_of_the_writers_last_watermarks() {
    let mut log = Log::default();
    let mut source_time = |action| log.run(action).map(|stamp| stamp.source_time.map(|time| time.0));
    assert_eq!(source_time(write(1)), Ok(None));
    assert_eq!(source_time(watermark("a", 50)), Ok(Some(50)));
    assert_eq!(source_time(watermark("a", 40)), Ok(Some(40)));
    assert_eq!(source_time(watermark("a", 50)), Ok(Some(50)));
    assert_eq!(source_time(watermark("b", 30)), Ok(Some(30)));
    assert_eq!(source_time(Action::RemoveWriter("b".into())), Ok(Some(50)));
    assert_eq!(source_time(Action::RemoveWriter("b".into())), Err(Rejection::NotFound));
    assert_eq!(source_time(Action::RemoveWriter("a".into())), Ok(None));
}

#[test]
fn a_rejected_write_stays_rejected_when_a_delayed_copy_arrives() {
    let mut log = Log::default();
    let writers: Vec<_> = (0..MAX_WRITERS).map(|n| log.order(watermark(&n.to_string(), 1))).collect();
    assert!(log.tick(20, &writers).iter().all(Result::is_ok));
    let Action::Write(content) = write(1) else { unreachable!() };
    let extra =
        log.order(Action::Write(Write { watermarks: vec![("extra".into(), Timestamp(1))], ..content }));

    for _ in 0..2 {
        let outcomes = log.tick(20, std::slice::from_ref(&extra));
        assert!(matches!(outcomes[..], [Err(Rejection::TooManyWriters { .. })]));
        assert!(log.newest().batches.is_empty() && log.newest().deletes.is_empty());
        let _ = log.run(Action::RemoveWriter("0".into()));
    }
    assert!(log.run(watermark("extra", 1)).is_ok());
}

#[test]
fn a_hold_is_announced_and_outlives_the_floor() {
    let mut log = Log::default();
    log.idle(500);
    assert!(matches!(log.run(hold("ahead", 6, 10_000)), Err(Rejection::CommitAhead { .. })));
    log.run(hold("first", 2, 10_000)).unwrap();
    assert_eq!(log.newest().held, HeldChange::Some { added: vec![Commit(2)], removed: vec![] });

    log.idle(3000);
    assert!(log.newest().floor > Commit(3) && log.newest().held == HeldChange::Same);
    assert!(matches!(log.run(hold("late", 3, 10_000)), Err(Rejection::CommitExpired { .. })));
    log.run(hold("second", 2, 10_000)).unwrap();
    log.run(release("first", None)).unwrap();
    assert_eq!(log.newest().held, HeldChange::Same);
    log.run(release("second", None)).unwrap();
    assert_eq!(log.newest().held.applied_to(&[Commit(2)]), Some(vec![]));
    assert!(matches!(log.run(hold("third", 2, 10_000)), Err(Rejection::CommitExpired { .. })));
}

#[test]
fn a_clock_that_jumps_ahead_ends_no_hold_and_moves_no_floor() {
    let mut log = Log::default();
    log.idle(500);
    log.run(hold("cited", 2, 2000)).unwrap();
    log.state.tick(Tick { time: Timestamp(1 << 50), ..log.next_tick(100, &[]) });
    assert_eq!(log.newest().floor, Commit::ZERO);
    log.idle(1800);
    assert_eq!(log.state.holds(None).len(), 1);
    log.idle(100);
    assert_eq!((log.state.holds(None), log.newest().held.applied_to(&[Commit(2)])), (vec![], Some(vec![])));
}

#[test]
fn a_key_cannot_use_up_the_room_of_others_or_of_backups() {
    let mut log = Log::default();
    let mut take_all = |owner: Owner| {
        let action = |n| hold_of(owner.clone(), &format!("{owner:?} {n}"), 0, 1000);
        let orders: Vec<_> = (0..=MAX_OWN_HOLDS).map(|n| log.order(action(n))).collect();
        let outcomes = log.tick(20, &orders);
        assert!(matches!(outcomes.last(), Some(Err(Rejection::TooManyHolds { .. }))));
        outcomes.iter().flatten().count()
    };
    assert_eq!(
        ["a", "b", "c", "d", "e"].map(|name| take_all(key(name))),
        [10_000, 10_000, 10_000, 5000, 2500]
    );
    assert_eq!(take_all(Owner::Backup), MAX_OWN_HOLDS);
    log.idle(1100);
    assert!(log.run(hold_of(key("a"), "again", log.newest().stamp.commit.0, 1000)).is_ok());
}

#[test]
fn a_key_lists_and_ends_only_its_own_holds() {
    let mut log = Log::default();
    log.run(hold("hers", 0, 10_000)).unwrap();
    assert_eq!([key("ann"), key("bob")].map(|owner| log.state.holds(Some(&owner)).len()), [1, 0]);
    assert_eq!(log.run(release("hers", Some(key("bob")))), Err(Rejection::NotFound));
    assert!(log.run(release("hers", Some(key("ann")))).is_ok());
}

#[test]
fn a_record_names_only_the_held_commits_that_change() {
    let (mut log, mut held) = (Log::default(), Vec::new());
    for n in 0..400 {
        let mut orders = vec![log.order(hold(&n.to_string(), n, 1_000_000))];
        orders.extend(n.checked_sub(300).map(|old| log.order(release(&old.to_string(), None))));
        assert!(log.tick(20, &orders).iter().all(Result::is_ok));
        assert_eq!(log.newest().held.listed(), orders.len());
        held = log.newest().held.applied_to(&held).unwrap();
    }
    assert_eq!(held, Vec::from_iter((100..400).map(Commit)));
}

#[test]
fn trimming_keeps_its_slack_unless_the_backlog_is_large() {
    let mut log = Log::default();
    (1..=10).for_each(|number| drop(log.run(write(number))));
    log.trim = Trim { checkpointed: Commit(8), unwanted: Commit::ZERO, slack_bytes: 1000 };
    log.idle(1000);
    assert_eq!((log.status().trimmed, log.status().backlog_bytes), (Commit::ZERO, 1000));
    log.trim.slack_bytes = 700;
    log.idle(100);
    assert_eq!((log.status().trimmed, log.status().backlog_bytes), (Commit(3), 700));
    log.trim.unwanted = Commit(9);
    log.idle(100);
    assert_eq!((log.status().trimmed, log.status().backlog_bytes), (Commit(8), 200));

    let expired = Refusal::Expired { index: INDEX, wanted: Commit(8), oldest: Commit(9) };
    assert_eq!(log.state.records(INDEX, Commit(7)), Err(expired));
    assert_eq!(log.state.records(INDEX, Commit(8)).unwrap().records[0].stamp.commit, Commit(9));
    assert!(log.state.records(INDEX, Commit(1 << 60)).unwrap().records.is_empty());
}

#[test]
fn a_follower_keeps_records_but_not_batches() {
    let mut log = Log::default();
    (1..=5).for_each(|number| drop(log.run(write(number))));
    log.run(follow(Some(2))).unwrap();
    log.trim.checkpointed = Commit(5);
    log.idle(100);
    assert_eq!((log.status().trimmed, log.status().backlog_bytes), (Commit(5), 0));
    assert_eq!(log.state.records(INDEX, Commit(2)).unwrap().records[0].deletes[0].key, DocKey([3; 16]));
    assert!(matches!(log.run(follow(Some(1))), Err(Rejection::CommitExpired { .. })));
    log.run(follow(None)).unwrap();
    assert!(log.state.records(INDEX, Commit(2)).is_err());
}

#[test]
fn an_idle_sequencer_does_not_grow() {
    let mut log = Log::default();
    let mut size_after = |minutes| {
        for _ in 0..minutes {
            log.idle(60_000);
            let newest = log.state.newest().commit;
            log.trim = Trim { checkpointed: newest, unwanted: newest, slack_bytes: 0 };
        }
        postcard::to_stdvec(&log.state).unwrap().len()
    };
    // Only the numbers get longer.
    assert!(size_after(60) * 11 / 10 > size_after(120));
}

proptest! {
    /// Ticks take any time to commit, under leaders that come and go and clocks that say anything.
    #[test]
    fn history_is_chained_and_every_commit_gets_its_retention(
        steps in vec((0..300u64, 0..700u64, any::<i32>(), prop::bool::weighted(0.1)), 1..150),
    ) {
        let mut log = Log::default();
        let (mut now_ms, mut counted_from, mut committed_at) = (0, 0, vec![0]);
        let mut previous = Arc::new(Record::default());
        for (pause_ms, commit_ms, clock, new_leader) in steps {
            now_ms += pause_ms;
            let mut tick = Tick { time: Timestamp(clock.into()), ..log.next_tick(now_ms - counted_from, &[]) };
            if new_leader {
                tick.since = Some((Commit::NEVER, u64::MAX));
                log.state = postcard::from_bytes(&postcard::to_stdvec(&log.state).unwrap()).unwrap();
            }
            log.state.tick(tick);
            let record = log.newest();
            prop_assert_eq!(record.previous_hash, previous.stamp.hash);
            prop_assert_eq!(record.stamp.hash, record.digest());
            prop_assert!(record.stamp.time >= previous.stamp.time && record.floor >= previous.floor);
            if record.floor > Commit::ZERO {
                prop_assert!(now_ms - committed_at[record.floor.0 as usize] >= RETENTION_MS);
            }
            counted_from = if new_leader { now_ms + commit_ms } else { now_ms };
            now_ms += commit_ms;
            committed_at.push(now_ms);
            previous = record;
        }
        log.idle(RETENTION_MS + 300);
        prop_assert!(log.newest().floor > previous.stamp.commit);
    }
}

#[test]
fn a_watermark_stands_for_no_later_than_its_arrival_or_its_lead_allows() {
    let mut log = Log::default();
    let lead_ms = |log: &Log| log.state.clock_allowances().lead_ms(log.state.newest().commit);
    log.idle(1000);
    log.run(watermark("fast", 61_020)).unwrap();
    assert_eq!((log.state.newest().source_time, lead_ms(&log)), (Some(Timestamp(61_020)), 60_000));

    // Neither sending it again nor another writer's progress hides that the writer has stopped.
    log.idle(5000);
    log.run(watermark("fast", 61_020)).unwrap();
    log.run(watermark("right", 6000)).unwrap();
    assert_eq!((log.state.newest().source_time, lead_ms(&log)), (Some(Timestamp(6000)), 4980));
    log.run(Action::RemoveWriter("fast".into())).unwrap();
    assert_eq!(lead_ms(&log), 0);

    log.idle(5000);
    let order = log.order(watermark("right", 7000));
    log.state.tick(Tick { leads: vec![("right".into(), 23)], ..log.next_tick(20, &[order]) });
    assert_eq!((log.state.newest().source_time, lead_ms(&log)), (Some(Timestamp(7000)), 23));
}

#[test]
fn a_late_watermark_is_aged_by_the_time_lost_since_its_writer_was_answered() {
    let age_ms = |log: &Log| {
        let (newest, allowances) = (log.state.newest(), log.state.clock_allowances());
        let complete = newest.source_time.unwrap().minus_millis(allowances.lead_ms(newest.commit));
        newest.time.millis_since(complete) + allowances.lost_since_ms(complete)
    };
    for is_new in [false, true] {
        let mut log = Log::default();
        log.idle(1000);
        log.run(if is_new { write(1) } else { watermark("late", 1000) }).unwrap();
        // The writer reads its clock 300 ms after that answer, and its batch takes 12 s. Meanwhile the voters'
        // clocks are set back, and commit times stand still for 10 s.
        log.state.tick(Tick { time: Timestamp(0), ..log.next_tick(10_000, &[]) });
        log.idle(2300);
        log.run(watermark("late", 1320)).unwrap();
        assert!(age_ms(&log) >= 12_020, "{} ms", age_ms(&log));

        log.run(watermark("late", log.state.newest().time.0)).unwrap();
        assert_eq!(age_ms(&log), 20);
    }
}

/// How old the commit before an outage seems after it, given three voters' clocks on either side.
fn age_across_an_outage(before: [i64; 3], after: [i64; 3]) -> u64 {
    let mut log = Log::default();
    let mut stamps = [before, after].into_iter().map(|mut clocks| {
        let voters = ["a", "b", "c"].map(Address::from).into_iter().zip(clocks.map(Timestamp)).collect();
        clocks.sort_unstable();
        let readings = Readings { voters, ..Readings::default() };
        log.state
            .tick(Tick { time: Timestamp(clocks[1]), since: None, readings, ..log.next_tick(0, &[]) })
            .stamp
    });
    let (old, new) = (stamps.next().unwrap().time, stamps.next().unwrap().time);
    new.millis_since(old) + log.state.clock_allowances().lost_since_ms(old)
}

#[test]
fn an_outage_is_timed_by_any_clock_that_was_not_set_back() {
    assert_eq!(age_across_an_outage([100_000, 100_000, 900_000], [140_000, 140_000, 940_000]), 40_000);
    assert_eq!(age_across_an_outage([100_000, 100_000, 10_000], [80_000, 101_000, 50_000]), 40_000);
    let unknown = age_across_an_outage([100_000; 3], [80_000; 3]);
    assert!(unknown > 365 * 24 * 3600 * 1000);
}

#[test]
fn an_outage_is_timed_by_a_leader_that_ran_throughout_though_every_clock_was_set_back() {
    let mut log = Log::default();
    let tick = |log: &Log, time, watched_ms| {
        let readings = Readings { monotonic_ms: 0, voters: vec![("a".into(), Timestamp(time))], watched_ms };
        Tick { time: Timestamp(time), since: None, readings, ..log.next_tick(0, &[]) }
    };
    log.state.tick(tick(&log, 100_000, 0));
    log.state.tick(tick(&log, 110_000, 40_000));
    assert_eq!(log.state.clock_allowances().lost_since_ms(Timestamp(100_000)), 30_000);
}

#[test]
fn a_new_leader_expects_the_time_by_the_clock_that_moved_least_but_not_back() {
    let mut log = Log::default();
    let voters = |clocks: [i64; 3]| {
        Vec::from_iter(["a", "b", "c"].map(Address::from).into_iter().zip(clocks.map(Timestamp)))
    };
    assert_eq!(log.state.expected_time(&voters([5000; 3])), None);
    let readings = Readings { voters: voters([5000, 5000, 90_000]), ..Readings::default() };
    log.state.tick(Tick { time: Timestamp(5000), readings, ..log.next_tick(0, &[]) });
    assert_eq!(log.state.expected_time(&voters([907_000, 907_000, 92_000])), Some(Timestamp(7000)));
    assert_eq!(log.state.expected_time(&voters([7000, 7000, 7000])), Some(Timestamp(7000)));
}

#[test]
fn a_late_duplicate_from_a_fast_clock_is_no_fresher_than_it_was() {
    let mut log = Log::default();
    log.idle(1000);
    log.run(watermark("fast", 61_020)).unwrap();
    log.run(watermark("fast", 61_040)).unwrap();
    log.idle(90_000);
    for time in [61_020, 61_040] {
        let stamp = log.run(watermark("fast", time)).unwrap();
        let lead_ms = log.state.clock_allowances().lead_ms(stamp.commit);
        assert_eq!((stamp.source_time, lead_ms), (Some(Timestamp(time)), 60_000));
    }
}

#[test]
fn a_restored_index_is_as_old_as_its_backup_until_all_its_writers_are_back_or_an_admin_says_so() {
    let source_times = |awaited, actions: Vec<Action>| {
        let mut log = Log::default();
        log.idle(1000);
        log.run(Action::MarkRestored { through: Timestamp(7), awaited }).unwrap();
        Vec::from_iter(actions.into_iter().map(|action| log.run(action).unwrap().source_time.unwrap().0))
    };
    let writers = |names: &[&str]| Awaited::Writers(names.iter().map(|name| name.to_string()).collect());
    let all_report = || vec![watermark("new", 900), watermark("a", 900), watermark("b", 800)];
    assert_eq!(source_times(writers(&["a", "b"]), all_report()), [7, 7, 800]);
    assert_eq!(source_times(writers(&[]), all_report()), [900, 900, 800]);
    let accepted = [all_report(), vec![Action::RemoveWriter(StandIn::Backup.to_string())]].concat();
    assert_eq!(source_times(Awaited::Admin, accepted), [7, 7, 7, 800]);
}

#[test]
fn an_index_that_awaits_its_writers_opens_when_all_have_passed_that_time_or_an_admin_says_so() {
    let stays_closed = |actions: Vec<Action>| {
        let mut log = Log::default();
        log.idle(1000);
        let awaited = Awaited::Writers(["a", "b"].map(String::from).into());
        log.run(Action::MarkRestored { through: Timestamp(7), awaited }).unwrap();
        log.run(Action::AwaitWriters).unwrap();
        log.idle(5000);
        let last = actions.into_iter().map(|action| log.run(action).unwrap().commit).max();
        let terms = log.state.read_terms();
        assert_eq!(
            terms.closure.is_none(),
            Some(terms.restored_at.keyword) == last,
            "earlier views are refused"
        );
        terms.closure.is_some()
    };
    assert!(stays_closed(vec![watermark("a", 2000)]));
    assert!(stays_closed(vec![watermark("a", 2000), watermark("b", 900)]));
    assert!(stays_closed(vec![watermark("new", 900), watermark("a", 2000), watermark("b", 2000)]));
    assert!(stays_closed(vec![Action::Open(Timestamp(900))]));
    assert!(!stays_closed(vec![watermark("a", 2000), watermark("b", 900), watermark("b", 2000)]));
    assert!(!stays_closed(vec![Action::Open(Timestamp(2000))]));
    assert!(!stays_closed(vec![Action::RemoveWriter(StandIn::Backup.to_string())]));
}

fn restore_rule(created: Timestamp, swept_by: u64) -> Action {
    let (filter, swept_by) = (Arc::default(), Commit(swept_by));
    Action::ChangeRules(RuleChange::Restore { filter, created, is_imported: false, swept_by })
}

#[test]
fn an_old_logs_rule_is_the_clusters_own_only_if_it_was_made_here() {
    let add = || Action::ChangeRules(RuleChange::Add { filter: Arc::default(), created: None });
    let restore = || restore_rule(Timestamp(600_000), 7);
    for (actions, is_own) in
        [(vec![restore(), restore()], false), (vec![add(), restore()], true), (vec![restore(), add()], true)]
    {
        let mut log = Log::default();
        actions.into_iter().for_each(|action| assert!(log.run(action).is_ok()));
        assert_eq!(Vec::from_iter(log.state.seal_orders().standing().map(|it| it.is_own)), [is_own]);
    }
}

#[test]
fn puts_land_only_under_the_orders_that_they_were_tested_against() {
    let Action::Write(unscreened) = write(1) else { unreachable!() };
    let puts =
        |version| Write { screening: Screening { version, ..Screening::default() }, ..unscreened.clone() };
    let place = |nonce| {
        Action::ChangeOrders(OrderChange::Place { filter: Arc::default(), extent: Extent::Forever, nonce })
    };
    let mut log = Log::default();
    log.run(Action::Write(puts(None))).unwrap();

    log.run(place(1)).unwrap();
    let with_rule = Some(log.state.seal_orders().earlier_version());
    log.run(place(2)).unwrap();
    log.run(Action::Write(puts(with_rule))).unwrap();
    log.run(Action::Write(Write { batch: None, ..puts(None) })).expect("deletes need no test");
    for stale in [None, Some(RulesVersion::default())] {
        assert_eq!(log.run(Action::Write(puts(stale))), Err(Rejection::RulesChanged));
    }

    log.run(Action::ChangeOrders(OrderChange::Lift(RuleId::of(&Default::default())))).unwrap();
    let deletes_by_rule = Write { batch: None, ..puts(with_rule) };
    assert_eq!(log.run(Action::Write(deletes_by_rule)), Err(Rejection::RulesChanged));
}

fn snapshot_without_levels(state: &State) -> Vec<u8> {
    let mut bytes = postcard::to_extend(state, Vec::new()).unwrap();
    assert_eq!(bytes.split_off(bytes.len() - 3), [6, 0, 0], "level 7, no other rules since, and no follower");
    bytes
}

#[test]
fn a_snapshot_of_format_6_is_read_with_no_lifts_and_no_legal_ranking() {
    let mut log = Log::default();
    log.run(write(1)).unwrap();
    let mut bytes = snapshot_without_levels(&log.state);
    assert_eq!(bytes.split_off(bytes.len() - 3), [0, 0, 1], "no cause of a refill, and one earlier commit");
    assert_eq!(
        bytes.split_off(bytes.len() - 5),
        [0, 1, 0, 0, 1],
        "no lifts, one unranked commit, no change of roles, no lack and one earlier commit"
    );
    assert_eq!(
        <State as tidemark_consensus::StateMachine>::read_older_snapshot(6, &bytes).unwrap(),
        log.state
    );
}

#[test]
fn a_snapshot_of_format_7_or_8_is_read_with_its_legal_ranking() {
    let mut log = Log::default();
    log.run(write(1)).unwrap();
    log.state.ranking.last_without_formula = Commit::ZERO;
    let mut bytes = snapshot_without_levels(&log.state);
    assert_eq!(bytes.split_off(bytes.len() - 3), [0, 0, 1], "no cause of a refill, and one earlier commit");
    assert_eq!(bytes.pop(), Some(1), "one earlier commit");
    assert_eq!(
        <State as tidemark_consensus::StateMachine>::read_older_snapshot(8, &bytes).unwrap(),
        log.state
    );
    assert_eq!(bytes.pop(), Some(0), "no lack");
    assert_eq!(
        <State as tidemark_consensus::StateMachine>::read_older_snapshot(7, &bytes).unwrap(),
        log.state
    );
}

#[test]
fn a_snapshot_of_format_9_is_read_with_all_its_commits_as_earlier_ones() {
    let mut log = Log::default();
    log.run(write(1)).unwrap();
    log.run_now(write(1)).unwrap();
    let mut bytes = snapshot_without_levels(&log.state);
    assert_eq!(bytes.pop(), Some(2), "two earlier commits");
    assert_eq!(
        <State as tidemark_consensus::StateMachine>::read_older_snapshot(9, &bytes).unwrap(),
        log.state
    );
}

#[test]
fn one_step_serves_every_lift_that_it_is_long_enough_for() {
    let mut log = Log::default();
    log.state.take_step(Level::L3, INDEX, Commit(1), LEAST_STEP);
    let mut sum_after = |least| {
        log.run(Action::Step { first: Commit(1), least }).unwrap();
        log.idle(200);
        log.state.provenance.steps[INDEX].sum()
    };
    let first = sum_after(1000);
    assert!(first > LEAST_RECOVERY_STEP);
    assert_eq!(sum_after(2000), first);
    assert!(sum_after(2 * LEAST_RECOVERY_STEP) > first + 2 * LEAST_RECOVERY_STEP);
}

mod recoveries;
mod refills;
