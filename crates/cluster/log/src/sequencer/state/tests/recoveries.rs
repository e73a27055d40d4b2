//! Restarts and forced recoveries, under the present rules.

use super::*;

impl Log {
    pub(super) fn run_now(&mut self, action: Action) -> Outcome {
        let order = self.order(action);
        let tick = self.next_tick(20, &[order]);
        let leads = vec![("fast".into(), 60_000)];
        self.state.tick(Tick { level: Level::L6, retention_ms: 60_000, leads, ..tick }).outcomes.remove(0)
    }

    fn after_100_seconds() -> Self {
        let mut log = Self::default();
        log.idle(100_000);
        log
    }

    /// Returns the time from which writers are told to deliver again.
    pub(super) fn force_recovery(&mut self) -> Timestamp {
        self.state.tick(Tick::interruption(INDEX, BTreeSet::new()));
        let (commit, lost_batches) = (Commit(self.state.newest().commit.0 + 5), BTreeSet::new());
        let writes_through = self.state.writes_whole_through(&lost_batches);
        self.run_now(Action::Resume { commit, lost_batches, writes_through }).unwrap();
        writes_through
    }
}

#[test]
fn a_readable_commit_keeps_its_number_through_many_restarts_and_an_unused_one_is_never_held() {
    let mut log = Log::default();
    let mut shown = Vec::new();
    for restart in 1..=40 {
        let commit = log.run_now(Action::PlaceFence).unwrap().commit;
        shown.push((commit, log.state.numbering().outer(INDEX, commit)));
        log.trim = Trim { checkpointed: commit, unwanted: commit, slack_bytes: 0 };
        log.state.tick(Tick::without_commit(INDEX, sole_order(restart, Action::Skip(commit))));
    }
    assert!(log.status().trimmed > shown[30].0 && log.status().floor <= shown[0].0);
    for (commit, outer) in shown {
        assert_eq!(log.state.numbering().outer(INDEX, commit), outer);
        assert!(log.run_now(hold("unused", commit.0 + 1, 1000)).is_err());
    }
}

/// The lost commits may have had another writer, or a watermark that went back. A late copy looks like going back.
#[test]
fn after_a_recovery_only_an_admin_can_vouch_for_any_source_time() {
    for writers in [&[][..], &["known"]] {
        let mut log = Log::after_100_seconds();
        writers.iter().for_each(|writer| assert!(log.run_now(watermark(writer, 90_000)).is_ok()));
        log.force_recovery();
        for action in
            [watermark("known", 80_000), Action::Open(Timestamp(200_000)), watermark("known", 100_000)]
        {
            assert_eq!(log.run_now(action).unwrap().source_time, Some(Timestamp(0)));
        }
        let accepted = log.run_now(Action::RemoveWriter(StandIn::Loss.to_string())).unwrap();
        assert_eq!(accepted.source_time, Some(Timestamp(100_000)));
    }
}

#[test]
fn a_second_loss_sends_writers_back_to_the_first_unless_one_has_claimed_nothing_since() {
    for (has_new_writer, expected) in [(false, 90_000), (true, 0)] {
        let mut log = Log::after_100_seconds();
        log.run_now(watermark("known", 90_000)).unwrap();
        log.force_recovery();
        let commit = log.run_now(write(1)).unwrap().commit;
        log.trim = Trim { checkpointed: commit, unwanted: commit, slack_bytes: 0 };
        log.run_now(write(2)).unwrap();
        log.run_now(Action::RemoveWriter(StandIn::Loss.to_string())).unwrap();
        has_new_writer.then(|| log.run_now(watermark("new", 0)).unwrap());
        let lost = log.state.untrimmed_batches().into_iter().map(|batch| batch.id).next_back();
        assert_eq!(log.state.writes_whole_through(&lost.into_iter().collect()), Timestamp(expected));
    }
}

#[test]
fn an_opening_does_not_vouch_for_a_first_writer_that_only_the_lost_commits_knew() {
    let mut log = Log::after_100_seconds();
    log.force_recovery();
    let opened = log.run_now(Action::Open(Timestamp(200_000))).unwrap();
    assert!(opened.source_time.is_some(), "the opening hid the loss");
    assert_eq!(log.run_now(Action::RemoveWriter(StandIn::Loss.to_string())).unwrap().source_time, None);
}

#[test]
fn a_first_watermark_does_not_vouch_for_the_other_writers_of_a_backup_that_knew_none() {
    let mut log = Log::after_100_seconds();
    let awaited = Awaited::Writers(BTreeSet::new());
    log.run_now(Action::MarkRestored { through: Timestamp(7), awaited }).unwrap();
    assert_eq!(log.run_now(watermark("first", 900)).unwrap().source_time, Some(Timestamp(7)));
    let accepted = log.run_now(Action::RemoveWriter(StandIn::Backup.to_string())).unwrap();
    assert_eq!(accepted.source_time, Some(Timestamp(900)));
}

#[test]
fn a_recovery_takes_no_writers_place() {
    let mut log = Log::default();
    let writers = Vec::from_iter((1..MAX_WRITERS).map(|n| log.order(watermark(&n.to_string(), 1))));
    assert!(log.tick(20, &writers).iter().all(Result::is_ok));
    log.force_recovery();
    log.run_now(watermark("last", 1)).unwrap();
    log.run_now(write(1)).unwrap();
    assert!(matches!(log.run_now(watermark("extra", 1)), Err(Rejection::TooManyWriters { .. })));
}

#[test]
fn writers_are_sent_back_by_their_clocks_lead_too_and_no_further_by_a_second_recovery() {
    let mut log = Log::after_100_seconds();
    log.run_now(watermark("fast", 130_000)).unwrap();
    assert_eq!([log.force_recovery(), log.force_recovery()], [Timestamp(70_000); 2]);
    log.run_now(watermark("backfill", 5_000)).unwrap();
    assert_eq!(log.force_recovery(), Timestamp(5_000));
}
