//! What began and ended a refill in 0.5.0, whose ticks must replay as they ran, and what the upgrade makes of its orders.

use tidemark_core::{Filter, HashedFilter};
use tidemark_seals::{
    Kinship, OrderId, SealOrder, StandingOrder,
    earlier::{PastSeal, Reach, RuleBook},
};

use super::*;

fn accept(stand_in: StandIn) -> Action {
    Action::RemoveWriter(stand_in.to_string())
}

fn import(kinship: Kinship) -> Action {
    let rule = StandingOrder::foreign(SealOrder::new(Arc::default(), Extent::Forever, Timestamp(0), 7));
    Action::ChangeOrders(OrderChange::Unite { standing: vec![rule], ended: Vec::new(), kinship })
}

fn restore() -> Action {
    Action::MarkRestored { through: Timestamp(7), awaited: Awaited::Writers(["a".into()].into()) }
}

impl Log {
    fn refilling_since(&self) -> Option<Timestamp> {
        self.state.provenance.door.refilled_since
    }

    fn screened_puts(&self) -> Action {
        let Action::Write(mut puts) = write(1) else { unreachable!() };
        let was_recovered = self.state.recoveries.has_survivor();
        puts.screening.version =
            Some(self.state.seal_orders.version_of_refills(self.refilling_since(), was_recovered));
        Action::Write(puts)
    }

    fn run_upgraded(&mut self, action: Action) -> Outcome {
        let order = self.order(action);
        let tick = self.next_tick(20, &[order]);
        self.state.tick(Tick { level: Level::L7, ..tick }).outcomes.remove(0)
    }

    fn puts_under_the_rules(&self) -> Action {
        let Action::Write(mut puts) = write(1) else { unreachable!() };
        puts.screening.version = Some(self.state.seal_orders.orders().version());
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

#[test]
fn accepting_a_loss_or_a_backup_leaves_the_refill_of_a_backfill() {
    let (stranger, related) = (import(Kinship::Stranger), import(Kinship::Related));
    let before = [Action::BeginRefill, stranger.clone(), related].map(|it| (Some(it), None));
    let after = [Action::BeginRefill, stranger].map(|it| (None, Some(it)));
    for (before, after) in before.into_iter().chain(after) {
        let mut log = Log::default();
        before.into_iter().chain([restore()]).for_each(|it| _ = log.run_now(it).unwrap());
        log.force_recovery();
        for action in after.into_iter().chain([StandIn::Loss, StandIn::Backup].map(accept)) {
            log.run_now(action).unwrap();
        }
        log.run_now(Action::EndRefill(log.refilling_since().expect("the backfill goes on"))).unwrap();

        log.force_recovery();
        log.run_now(accept(StandIn::Loss)).unwrap();
        assert_eq!(log.refilling_since(), None);
    }
}

#[test]
fn accepting_a_loss_leaves_the_refill_of_a_restore_whose_writers_have_only_begun() {
    let mut log = Log::default();
    for action in [restore(), import(Kinship::Restored), watermark("a", 1)] {
        log.run_now(action).unwrap();
    }
    log.force_recovery();
    log.run_now(import(Kinship::Related)).unwrap();
    log.run_now(accept(StandIn::Loss)).unwrap();
    assert!(log.refilling_since().is_some());
    log.run_now(accept(StandIn::Backup)).unwrap_err();
    assert_eq!(log.refilling_since(), None);
}

#[test]
fn importing_the_lost_seals_is_part_of_a_recovery() {
    let mut log = Log::default();
    log.force_recovery();
    log.run_now(import(Kinship::Related)).unwrap();
    log.run_now(accept(StandIn::Loss)).unwrap();
    assert_eq!(log.refilling_since(), None);
}

#[test]
fn accepting_a_loss_leaves_the_refill_of_an_earlier_releases_import() {
    let mut log = Log::default();
    log.run(import(Kinship::Stranger)).unwrap();
    log.force_recovery();
    log.run_now(accept(StandIn::Loss)).unwrap();
    assert!(log.refilling_since().is_some());
}

#[test]
fn voters_agree_on_a_put_whether_they_have_an_old_past_seal_from_the_log_or_from_a_snapshot() {
    let seal = PastSeal {
        id: RuleId::of(&Filter::default()),
        filter: HashedFilter::of(&Filter::default()).into(),
        through: Revision(1),
        ended: Timestamp(5),
        swept_before: Some(Timestamp(4)),
        reach: Reach::through_time(Timestamp(5)),
    };
    let mut replayed = Log::default();
    replayed.run(Action::ChangeRules(RuleChange::AddPastSeal(seal.clone()))).unwrap();
    let mut loaded = Log { state: replayed.state.clone(), ..replayed };
    loaded.state.seal_orders = OrderBook::of_earlier_release(
        RuleBook { edition: 99, ..RuleBook::default() },
        [seal],
        &BTreeSet::new(),
        &BTreeMap::new(),
    );
    loaded.state.provenance.door.refilled_since = None;

    for step in [Action::PlaceFence, Action::EndRefill(Timestamp(i64::MAX)), Action::BeginRefill] {
        assert_eq!(loaded.run_now(step.clone()), replayed.run_now(step));
        let puts = replayed.screened_puts();
        assert_eq!(loaded.run_now(puts.clone()), Ok(replayed.run_now(puts).unwrap()));
    }
    assert_eq!(loaded.run_upgraded(Action::PlaceFence), replayed.run_upgraded(Action::PlaceFence));
    let puts = replayed.puts_under_the_rules();
    assert_eq!(loaded.run_upgraded(puts.clone()), Ok(replayed.run_upgraded(puts).unwrap()));
}

#[test]
fn the_upgrade_sweeps_each_rule_again_and_tests_puts_against_the_seals_that_had_ended() {
    let mut log = Log::default();
    let id = |nonce| OrderId { rule: RuleId::of(&Filter::default()), nonce };
    let swept = |nonce| Action::ChangeOrders(OrderChange::NoteSwept(vec![id(nonce)]));
    for (nonce, extent) in [(1, Extent::Forever), (2, Extent::Through(Revision(1)))] {
        log.run_now(Action::ChangeOrders(OrderChange::Place { filter: Arc::default(), extent, nonce }))
            .unwrap();
        log.run_now(swept(nonce)).unwrap();
    }
    let are_swept = |log: &Log| Vec::from_iter(log.state.seal_orders.standing().map(|it| it.is_swept));
    assert_eq!(are_swept(&log), [true]);
    log.run_upgraded(Action::PlaceFence).unwrap();
    assert_eq!(are_swept(&log), [false]);
    log.run_upgraded(swept(1)).unwrap();
    log.run_upgraded(Action::PlaceFence).unwrap();
    assert_eq!(are_swept(&log), [true]);

    for nonce in [1, 2] {
        let stale = log.puts_under_the_rules();
        assert_eq!(log.run_upgraded(write(1)), Err(Rejection::RulesChanged));
        log.run_upgraded(stale.clone()).unwrap();
        log.run_upgraded(Action::ChangeOrders(OrderChange::LiftOrders(vec![id(nonce)]))).unwrap();
        assert_eq!(log.run_upgraded(stale), Err(Rejection::RulesChanged));
    }
    log.run_upgraded(write(1)).unwrap();
}
