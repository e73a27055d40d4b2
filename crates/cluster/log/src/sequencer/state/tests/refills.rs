//! What begins and ends a refill.

use super::*;

impl Log {
    fn refilling_since(&self) -> Option<Timestamp> {
        self.state.screen().refilling_since
    }

    fn screened_puts(&self) -> Action {
        let Action::Write(mut puts) = write(1) else { unreachable!() };
        puts.screening.version = Some(self.state.screen().orders().standing.version);
        Action::Write(puts)
    }
}

#[test]
fn a_put_lands_only_in_the_state_in_which_it_was_tested() {
    let mut log = Log::default();
    for change in [Action::BeginRefill, Action::EndRefill(Timestamp(i64::MAX))] {
        let stale = log.screened_puts();
        log.run_now(change).unwrap();
        assert_eq!(log.run_now(stale), Err(Rejection::RulesChanged));
        log.run_now(log.screened_puts()).unwrap();
    }
}

#[test]
fn no_watermark_opening_or_late_copy_ends_a_refill() {
    let accept = || Action::RemoveWriter(StandIn::Loss.to_string());
    let mut log = Log::default();
    log.run_now(watermark("a", 1)).unwrap();
    log.force_recovery();
    let first = log.refilling_since().unwrap();
    log.run_now(watermark("a", first.0 + 20)).unwrap();
    log.run_now(Action::Open(first)).unwrap();
    assert_eq!(log.refilling_since(), Some(first));
    log.run_now(accept()).unwrap();
    assert_eq!(log.refilling_since(), None);

    let second = log.run_now(Action::BeginRefill).unwrap().time;
    log.run_now(accept()).unwrap_err();
    log.run_now(Action::EndRefill(first)).unwrap();
    assert_eq!(log.refilling_since(), Some(second));
    log.run_now(Action::EndRefill(second)).unwrap();
    assert_eq!(log.refilling_since(), None);
}

#[test]
fn an_earlier_releases_restore_replays_as_it_ran_and_leaves_a_refill() {
    let mut log = Log::default();
    let puts = log.screened_puts();
    log.run(Action::MarkRestored { through: Timestamp(7), awaited: Awaited::Admin }).unwrap();
    log.run(puts.clone()).unwrap();
    log.run(Action::RemoveWriter(StandIn::Backup.to_string())).unwrap();
    assert!(log.refilling_since().is_some(), "its snapshots say so, and all voters must agree");
    assert_eq!(log.run_now(puts), Err(Rejection::RulesChanged));
}

#[test]
fn a_cluster_that_is_upgraded_while_it_waits_for_its_writers_waits_for_an_admin() {
    let mut log = Log::default();
    let closed = log.run(Action::AwaitWriters).unwrap().time;
    log.idle(5000);
    log.run_now(watermark("a", closed.0 + 2000)).unwrap();
    assert!(log.state.read_terms().closure.is_some());
    log.run_now(Action::Open(closed)).unwrap();
    assert_eq!(log.state.read_terms().closure, None);
}
