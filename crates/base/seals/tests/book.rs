//! The book's limits, and its reading of what earlier releases left.

use std::sync::Arc;

use tidemark_core::{
    Commit, CommitStamp, Condition, Digest, DocKey, Doubt, Filter, HashedFilter, PutVersion, Revision,
    Scalar, Timestamp,
};
use tidemark_seals::{earlier::*, *};

fn docket(number: u64) -> Arc<Filter> {
    Arc::new(Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(number.into())]))]))
}

fn at(commit: u64) -> Moment {
    Moment {
        commit: Commit(commit),
        time: Timestamp(commit as i64),
        edition: commit,
        shown_through: None,
        is_earlier: false,
        lifts_for_good: true,
    }
}

fn before_upgrade(commit: u64) -> Moment {
    Moment { lifts_for_good: false, ..at(commit) }
}

/// The facts that a writer's put in docket 1 is saved with.
fn caught(book: &OrderBook) -> Vec<Doubt> {
    let row =
        Row { key: DocKey::of("a"), version: PutVersion::whole(Revision(1)), fields: r#"{"docket": 1}"# };
    book.orders().catch(&row, Digest::default, None)
}

fn place(number: u64, extent: Extent, nonce: u64) -> OrderChange {
    OrderChange::Place { filter: docket(number), extent, nonce }
}

fn import(book: &mut OrderBook, standing: &[StandingOrder], ended: &[EndedOrder], commit: u64) {
    let union =
        OrderChange::Unite { standing: standing.into(), ended: ended.into(), kinship: Kinship::Stranger };
    book.change(&union, at(commit)).unwrap();
}

/// Whether no order binds a receipt of a first revision in docket 1, which the cluster no longer has.
fn shows(book: &OrderBook, commit: u64, time: i64) -> bool {
    let row =
        Row { key: DocKey::of("a"), version: PutVersion::whole(Revision(1)), fields: r#"{"docket": 1}"# };
    let at = CommitStamp { commit: Commit(commit), time: Timestamp(time), ..CommitStamp::default() };
    book.orders().catch_with(&row, Digest::default, |it| it.binds_receipt(at)).is_empty()
}

/// In the log's format 3, which has no commit.
fn past_seal(through: Revision, ended: i64) -> PastSeal {
    let filter = HashedFilter::of(&docket(1));
    let stored = (RuleId::of(&docket(1)), filter, through, Timestamp(ended), Some(Timestamp(ended)));
    postcard::from_bytes(&postcard::to_stdvec(&stored).unwrap()).unwrap()
}

#[test]
fn a_book_that_is_full_of_rules_takes_only_those_and_another_clusters() {
    let mut book = OrderBook::default();
    (0..10_000).for_each(|number| book.change(&place(number, Extent::Forever, 1), at(1)).unwrap());
    assert_eq!(book.change(&place(0, Extent::Forever, 2), at(2)), Ok(()));
    let refused = book.change(&place(10_000, Extent::Forever, 2), at(2));
    assert!(matches!(refused, Err(Refused::TooManyStanding { .. })));
    let through = place(10_000, Extent::Through(Revision(1)), 2);
    assert_eq!(book.change(&through, at(2)), refused);
    assert_eq!(book.clone().change(&through, before_upgrade(2)), Ok(()));
    let theirs = SealOrder::new(docket(10_000), Extent::Through(Revision(1)), Timestamp(0), 2);
    import(&mut book, &[StandingOrder::foreign(theirs)], &[], 2);
    assert_eq!(book.standing().len(), 10_001);
}

#[test]
fn a_rule_that_is_lifted_before_its_sweep_ends_binds_no_receipt_and_stays_lifted() {
    let mut book = OrderBook::default();
    book.change(&place(1, Extent::Forever, 1), at(10)).unwrap();
    let exported = Vec::from_iter(book.standing().cloned());
    assert!(!shows(&book, 5, 5));
    book.change(&OrderChange::Lift(RuleId::of(&docket(1))), at(11)).unwrap();
    import(&mut book, &exported, &[], 12);
    assert!(shows(&book, 5, 5));
    assert_eq!(caught(&book), []);
}

#[test]
fn a_past_seal_goes_by_its_time_in_its_own_cluster_and_by_its_import_in_another() {
    let mut own = OrderBook::default();
    own.replay(&RuleChange::AddPastSeal(past_seal(Revision(5), 500)), at(9)).unwrap();
    assert_eq!([shows(&own, 10, 500), shows(&own, 8, 501)], [false, true]);

    let mut other = OrderBook::default();
    for commit in [20, 30] {
        import(&mut other, &[], &[past_seal(Revision(5), 500).into()], commit);
        assert_eq!([shows(&other, 19, 900), shows(&other, 20, 400)], [false, true]);
    }
}

#[test]
fn voters_agree_whether_they_replay_an_old_rule_or_find_it_in_a_snapshot() {
    let rule = RuleId::of(&docket(1));
    let mut replayed = OrderBook::default();
    replayed.replay(&RuleChange::Add { filter: docket(1), created: None }, at(3)).unwrap();
    replayed.replay(&RuleChange::MarkSwept { rule, created: Timestamp(3) }, at(4)).unwrap();

    let rules = [(rule, Rule { filter: docket(1), created: Timestamp(3), swept: true })].into();
    let snapshot = RuleBook { version: replayed.earlier_version(), rules, edition: 4 };
    let mut read = OrderBook::of_earlier_release(snapshot, [], &[].into(), &[].into());
    read.date_earlier_sweeps(at(50));
    replayed.date_earlier_sweeps(at(50));
    assert_eq!(read, replayed);
    assert_eq!(
        postcard::to_stdvec(&read.earlier_version()),
        postcard::to_stdvec(&rule),
        "old writes name this version"
    );

    read.change(&OrderChange::Lift(rule), at(60)).unwrap();
    assert_eq!([shows(&read, 2, 2), shows(&read, 61, 61)], [false, true]);
}

#[test]
fn an_old_lift_keeps_out_the_old_rules_from_before_it_and_no_others() {
    let lift = past_seal(Extent::Forever.through(), 500);
    for (order, stands) in [
        (SealOrder::of_earlier_rule(docket(1), Timestamp(400)), false),
        (SealOrder::of_earlier_rule(docket(1), Timestamp(600)), true),
        (SealOrder::new(docket(1), Extent::Forever, Timestamp(400), 7), true),
    ] {
        let mut book = OrderBook::default();
        book.replay(&RuleChange::AddPastSeal(lift.clone()), at(9)).unwrap();
        import(&mut book, &[StandingOrder::foreign(order)], &[], 700);
        assert_eq!(book.standing().len() == 1, stands);
    }
}

#[test]
fn an_imported_end_binds_at_once_and_awaits_one_sweep() {
    let order = SealOrder::new(docket(1), Extent::Through(Revision(1)), Timestamp(0), 7);
    let theirs =
        [StandingOrder { swept_at: Some(Commit(3)), ..StandingOrder::foreign(order) }.ended().imported()];
    let awaits_sweep = |book: &OrderBook| book.orders().ended.iter().any(EndedOrder::awaits_sweep);
    let mut book = OrderBook::default();
    import(&mut book, &[], &theirs, 10);
    assert!(awaits_sweep(&book) && !shows(&book, 9, 9));
    book.change(&OrderChange::NoteSwept(vec![theirs[0].id]), at(11)).unwrap();
    import(&mut book, &[], &theirs, 12);
    assert!(!awaits_sweep(&book) && !shows(&book, 9, 9) && shows(&book, 10, 10));
}

#[test]
fn a_book_that_is_full_of_ends_still_makes_and_lifts_rules_and_can_be_restored() {
    let long = |number: u64, extent| {
        let dockets = (0..10_000).map(|it| Scalar::Integer((number * 10_000 + it).into())).collect();
        let filter = Arc::new(Filter(vec![("docket".into(), Condition::AnyOf(dockets))]));
        (OrderId { rule: RuleId::of(&filter), nonce: 1 }, OrderChange::Place { filter, extent, nonce: 1 })
    };
    let (mut book, mut numbers) = (OrderBook::default(), 0..1000);
    let mut fill = |extent, end: fn(Vec<OrderId>) -> OrderChange, at: fn(u64) -> Moment| {
        let is_taken = |(id, order): &(OrderId, OrderChange)| {
            book.change(order, at(1)).map(|()| book.change(&end(vec![*id]), at(2)).unwrap()).is_ok()
        };
        numbers.by_ref().map(|number| long(number, extent)).take_while(is_taken).count()
    };
    assert_eq!(fill(Extent::Through(Revision(1)), OrderChange::NoteSwept, before_upgrade), 210);
    assert_eq!(fill(Extent::Forever, OrderChange::LiftOrders, at), 105);
    let mut restored = OrderBook::default();
    import(&mut restored, &[], &Vec::from_iter(book.orders().ended.iter().cloned()), 3);
    assert_eq!(restored.counts(), book.counts());
}

#[test]
fn a_rule_through_a_revision_stands_until_it_is_lifted() {
    let (mut book, id) = (OrderBook::default(), OrderId { rule: RuleId::of(&docket(1)), nonce: 1 });
    book.change(&place(1, Extent::Through(Revision(3)), 1), at(10)).unwrap();
    book.change(&OrderChange::NoteSwept(vec![id]), at(11)).unwrap();
    let (version, facts) = (book.version(), caught(&book));
    assert_eq!(Vec::from_iter(facts.iter().map(|it| it.through)), [Revision(3)]);
    book.change(&place(1, Extent::Through(Revision(3)), 2), at(12)).unwrap();
    assert_eq!((book.version(), caught(&book)), (version, facts), "a repeated rule does nothing");
    book.change(&OrderChange::LiftOrders(vec![id]), at(13)).unwrap();
    assert_ne!(book.version(), version);
    assert_eq!((caught(&book), shows(&book, 10, 10), shows(&book, 11, 11)), (vec![], false, true));
}

#[test]
fn what_had_ended_before_the_upgrade_tests_puts_until_it_is_lifted_anew() {
    let id = OrderId { rule: RuleId::of(&docket(1)), nonce: 1 };
    let (mut through, mut lifted, mut past) = <(OrderBook, OrderBook, OrderBook)>::default();
    for (book, extent) in [(&mut through, Extent::Through(Revision(1))), (&mut lifted, Extent::Forever)] {
        book.change(&place(1, extent, 1), before_upgrade(4)).unwrap();
        book.change(&OrderChange::NoteSwept(vec![id]), before_upgrade(5)).unwrap();
    }
    lifted.change(&OrderChange::LiftOrders(vec![id]), before_upgrade(6)).unwrap();
    past.replay(&RuleChange::AddPastSeal(past_seal(Revision(5), 4)), before_upgrade(5)).unwrap();
    for mut book in [through, lifted, past] {
        let ends = |book: &OrderBook| Vec::from_iter(book.orders().ended.iter().map(EndedOrder::imported));
        let (old, version, mut other) = (ends(&book), book.version(), OrderBook::default());
        import(&mut other, &[], &old, 20);
        assert!(book.standing().len() == 0 && book.tests_puts());
        assert_eq!((caught(&book).len(), caught(&other)), (1, caught(&book)));

        let lift = OrderChange::LiftOrders(vec![old[0].id]);
        book.change(&lift, at(21)).unwrap();
        assert_eq!(book.change(&lift, at(22)), Err(Refused::NoSuchRule));
        assert_ne!(book.version(), version);
        assert_eq!([shows(&book, 4, 4), shows(&book, 5, 5)], [false, true], "it binds the same receipts");
        import(&mut other, &[], &ends(&book), 23);
        for book in [&mut book, &mut other] {
            import(book, &[], &old, 24);
            assert!(caught(book).is_empty() && !book.tests_puts());
        }
    }
}

#[test]
fn a_rule_that_two_clusters_made_undoes_no_release_and_outlives_the_others_lift() {
    let theirs = StandingOrder::foreign(SealOrder::new(docket(1), Extent::Forever, Timestamp(0), 7));
    let mut book = OrderBook::default();
    import(&mut book, std::slice::from_ref(&theirs), &[], 10);
    let facts = caught(&book);
    book.change(&place(1, Extent::Forever, 1), at(11)).unwrap();
    assert_eq!((facts.len(), caught(&book)), (1, facts));
    import(&mut book, &[], &[theirs.lifted()], 12);
    assert_eq!(caught(&book).len(), 1);
}

#[test]
fn a_copy_that_was_named_before_a_lift_makes_no_rule() {
    let (mut book, rule) = (OrderBook::default(), RuleId::of(&docket(1)));
    let name = |book: &OrderBook, step| book.orders().next_name(rule, Extent::Forever, (7, Commit(step)));
    let (stalled, retry) = (name(&book, 0), name(&book, 0));
    assert_ne!(name(&book, 5), retry, "a recovery may have lost that order, and its lift");
    book.change(&place(1, Extent::Forever, retry), at(1)).unwrap();
    book.change(&OrderChange::LiftOrders(vec![OrderId { rule, nonce: retry }]), at(2)).unwrap();
    for (nonce, standing) in [(stalled, 0), (name(&book, 0), 1)] {
        book.change(&place(1, Extent::Forever, nonce), at(3)).unwrap();
        assert_eq!(book.standing().len(), standing);
    }
}
