//! A document is missing since its first unsealed revision reached another index, however many edits follow.

use tidemark_core::{Index, Timestamp, View, Waiver};
use tidemark_env::MemoryDisk;
use tidemark_requests::{LackedDeletes, Missing, WaiverNotice};
use tidemark_store::Store;

use crate::history::{History, Op, compact, key, open, put, restart};

fn missing_from_token(store: &Store, view: View) -> Timestamp {
    let request = Missing {
        view,
        index: Index::Token,
        waiver: None,
        after: None,
        limit: 10,
        with_edits: Default::default(),
    };
    let [missing] = &store.missing(&request).unwrap()[..] else { panic!("one document is missing") };
    missing.since
}

/// Puts a revision into the keyword and dense indexes, a second after the last commit. Returns its time.
fn edit(history: &mut History, revision: u64) -> Timestamp {
    history.now = history.now.plus_millis(1000);
    history.commit(Index::Keyword, [put(0, revision)]);
    history.commit(Index::Dense, [put(0, revision)]).time
}

fn is_waived(store: &Store, view: View, waiver: Waiver) -> bool {
    let request = Missing {
        view,
        index: Index::Token,
        waiver: Some(waiver),
        after: None,
        limit: 10,
        with_edits: Default::default(),
    };
    store.missing(&request).unwrap()[0].is_waived
}

/// Whether a waiver of revision 5 covers the document after each of three seals of earlier revisions, and again once all
/// that the store may forget is gone. `before` comes before the waiver, and `after` before the seals.
fn waived_after_seals(before: fn(&mut History), after: fn(&mut History)) -> Vec<bool> {
    let in_all = waived_until(before, after, |history| {
        history.commit_to_all([Op::Delete(0, 5)]);
        edit(history, 9);
    });
    let in_one_commit = waived_until(before, after, |history| {
        history.commit(Index::Keyword, [Op::Delete(0, 5), put(0, 9)]);
    });
    assert_eq!(in_all, in_one_commit);
    in_all
}

/// `replace` seals revision 5 and puts a later one, which must end the waiver.
fn waived_until(before: fn(&mut History), after: fn(&mut History), replace: fn(&mut History)) -> Vec<bool> {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let mut store = open(&disk);
    before(&mut history);
    let waiver = Waiver { through: edit(&mut history, 5), granted_at: history.view().at };
    after(&mut history);
    let mut verdicts = Vec::new();
    for sealed in [2, 3, 4] {
        history.commit_to_all([Op::Delete(0, sealed)]);
        history.feed(&store);
        verdicts.push(is_waived(&store, history.view(), waiver));
        history.expire();
        history.feed(&store);
        verdicts.push(is_waived(&store, history.view(), waiver));
        compact(&store);
        store = restart(store, &disk);
        verdicts.push(is_waived(&store, history.view(), waiver));
    }
    history.now = history.now.plus_millis(1000);
    replace(&mut history);
    history.feed(&store);
    assert!(!is_waived(&store, history.view(), waiver), "only revisions from after the waiver are left");
    verdicts
}

#[test]
fn sealing_an_earlier_revision_ends_a_waiver_only_if_it_may_have_made_the_document_missing() {
    fn nothing(_: &mut History) {}
    fn put_in_all(history: &mut History) {
        history.commit_to_all([put(0, 1)]);
    }
    fn put_and_seal(history: &mut History) {
        put_in_all(history);
        history.commit_to_all([Op::Delete(0, 1)]);
    }
    fn edit_twice(history: &mut History) {
        edit(history, 6);
        edit(history, 7);
    }
    fn put_in_token(history: &mut History) {
        history.commit(Index::Token, [put(0, 2)]);
    }
    assert_eq!(waived_after_seals(nothing, nothing), [true; 9]);
    assert_eq!(waived_after_seals(put_and_seal, nothing), [true; 9]);
    assert_eq!(waived_after_seals(put_and_seal, edit_twice), [true; 9]);
    assert_eq!(waived_after_seals(put_in_all, nothing), [false; 9]);
    assert_eq!(waived_after_seals(put_and_seal, put_in_token), [false; 9]);
}

#[test]
fn a_waiver_that_follows_a_seal_covers_no_revision_from_after_its_time() {
    for (revisions, sealed) in [20, 70, 200].into_iter().flat_map(|count| [1, 2, 5, 18].map(|it| (count, it)))
    {
        let (disk, mut history) = (MemoryDisk::new(0), History::new());
        let times = Vec::from_iter((1..=revisions).map(|revision| edit(&mut history, revision)));
        history.commit(Index::Keyword, [Op::Delete(0, sealed as u64)]);
        let store = open(&disk);
        history.feed(&store);
        let (store, view) = (restart(store, &disk), history.view());
        history.feed(&store);
        let covers = |through| is_waived(&store, view, Waiver { through, granted_at: view.at });
        assert!(!covers(times[sealed - 1]), "{sealed} of {revisions}");
        assert!(
            covers(times[if revisions < 64 { sealed } else { times.len() - 33 }]),
            "{sealed} of {revisions}"
        );
    }
}

#[test]
fn a_waiver_outlasts_edits_after_a_seal_between_two_of_many_revisions() {
    for sealed_in in [&[Index::Token][..], &Index::ALL] {
        let (disk, mut history) = (MemoryDisk::new(0), History::new());
        let times = Vec::from_iter((1..=70).map(|count| edit(&mut history, 10 * count)));
        for &index in sealed_in {
            history.commit(index, [Op::Delete(0, 699)]);
        }
        let (mut store, granted_at) = (open(&disk), history.view().at);
        for count in 71..=102 {
            edit(&mut history, 10 * count);
            history.feed(&store);
            store = restart(store, &disk);
            history.feed(&store);
            let covers = |through| is_waived(&store, history.view(), Waiver { through, granted_at });
            assert_eq!([times[68], times[69]].map(covers), [false, true], "{count}, {sealed_in:?}");
        }
    }
}

#[test]
fn a_waiver_lasts_until_its_highest_revision_is_sealed_however_many_edits_surround_it() {
    for (before, sealed, expected) in
        [(1, 9, true), (70, 15, true), (70, 699, true), (70, 700, false), (70, 705, false)]
    {
        let disk = MemoryDisk::new(0);
        let mut history = History::new();
        let through = (1..=before).map(|count| edit(&mut history, 10 * count)).max().unwrap();
        for index in Index::ALL {
            history.commit(index, []);
            let notice = WaiverNotice { lacking: Index::Token, through };
            history.commits[index].last_mut().unwrap().1.directives.push(notice.encode());
        }
        let waiver = Waiver { through, granted_at: history.newest() };
        let store = open(&disk);
        history.feed(&store);
        compact(&store);
        let store = restart(store, &disk);
        // The next edit comes 1 ms after the last that is waived, so only the notice keeps the two from being joined.
        history.now = through.minus_millis(999);
        for count in before + 1..500 {
            edit(&mut history, 10 * count);
        }
        // A seal that the store already knew of would keep them apart too.
        history.feed(&store);
        history.commit_to_all([Op::Delete(0, sealed)]);
        history.feed(&store);
        assert_eq!(
            is_waived(&store, history.view(), waiver),
            expected,
            "{before} edits, sealed through {sealed}"
        );
    }
}

#[test]
fn an_index_is_told_the_deletes_of_the_documents_that_it_lacks_and_of_no_others() {
    let store = open(&MemoryDisk::new(0));
    let mut history = History::new();
    history.commit_to_all([put(0, 1), put(1, 1), put(2, 5)]);
    history.commit(Index::Keyword, [Op::Delete(0, 2), Op::Delete(1, 2), Op::Delete(2, 2), put(3, 1)]);
    edit(&mut history, 5);
    for expected in [vec![(key(0), 2)], vec![]] {
        history.feed(&store);
        let request = LackedDeletes { view: history.view(), index: Index::Token, limit: 10 };
        let found = store.lacked_deletes(&request, &|| false).unwrap();
        assert_eq!(Vec::from_iter(found.iter().map(|delete| (delete.key, delete.revision.0))), expected);
        history.commit(Index::Token, [Op::Delete(0, 2)]);
    }
}

#[test]
fn a_waiver_ends_with_the_seal_of_all_that_it_covered_however_many_edits_followed() {
    for last in [3, 100] {
        let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
        let waiver = Waiver { through: edit(&mut history, 1), granted_at: history.view().at };
        for revision in 2..=last {
            edit(&mut history, revision);
        }
        history.commit_to_all([Op::Delete(0, 1)]);
        history.feed(&store);
        assert!(!is_waived(&store, history.view(), waiver), "{last} revisions");
    }
}

#[test]
fn edits_after_a_seal_in_one_index_do_not_move_it() {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let mut store = open(&disk);
    history.commit_to_all([put(0, 1)]);
    history.commit(Index::Token, [Op::Delete(0, 1)]);
    history.feed(&store);
    let arrived = edit(&mut history, 2);
    for revision in 3..300 {
        edit(&mut history, revision);
        if revision % 100 == 0 {
            history.expire();
            history.feed(&store);
            compact(&store);
            store = restart(store, &disk);
        }
        history.feed(&store);
        assert_eq!(missing_from_token(&store, history.view()), arrived, "at revision {revision}");
    }
}

/// The token index has only revision 1 of these, and every index then gets the same late seal. Returns when the first
/// unsealed revision arrived, what the store says, and the time of the last edit.
fn after_a_late_seal(revisions: u64, sealed: u64) -> (Timestamp, Timestamp, Timestamp) {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    history.commit_to_all([put(0, 1)]);
    let times = Vec::from_iter((2..=revisions).map(|revision| edit(&mut history, revision)));
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    history.commit_to_all([Op::Delete(0, sealed)]);
    let now = edit(&mut history, revisions + 1);
    history.feed(&store);
    (times[sealed as usize - 1], missing_from_token(&store, history.view()), now)
}

#[test]
fn a_late_seal_may_cut_the_revisions_anywhere() {
    for sealed in 1..32 {
        let (arrived, since, _) = after_a_late_seal(32, sealed);
        assert_eq!(since, arrived, "sealed through {sealed}");
    }
}

#[test]
fn a_seal_among_the_last_32_of_many_revisions_is_dated_exactly() {
    for sealed in 168..200 {
        let (arrived, since, _) = after_a_late_seal(200, sealed);
        assert_eq!(since, arrived, "sealed through {sealed}");
    }
}

#[test]
fn past_the_arrivals_that_are_kept_it_is_early_and_never_late() {
    for sealed in (1..200).step_by(7) {
        let (arrived, since, now) = after_a_late_seal(200, sealed);
        assert!(since <= arrived, "sealed through {sealed}");
        assert!(arrived.millis_since(since) <= now.millis_since(arrived) / 3, "sealed through {sealed}");
    }
}

#[test]
fn a_put_that_is_handed_over_is_missing_since_its_first_unsealed_revision_came() {
    for revisions_kept in 0..3 {
        let (ahead, behind) = (open(&MemoryDisk::new(0)), open(&MemoryDisk::new(0)));
        let (mut lost, mut kept) = (History::new(), History::new());
        let came = [1, 2, 3].map(|revision| {
            lost.now = lost.now.plus_millis(10_000);
            kept.now = lost.now;
            kept.commit(Index::Keyword, (revision <= revisions_kept).then(|| put(0, revision)));
            lost.commit(Index::Keyword, [put(0, revision)]).time
        });
        lost.feed(&ahead);
        kept.now = kept.now.plus_millis(60_000);
        kept.commit(Index::Keyword, [put(0, 3)]);
        let arrivals = ahead.first_arrivals(Index::Keyword, &[key(0)]).unwrap();
        kept.commits.keyword[3].1.directives.push(arrivals.encode());

        for (revision, came) in (1..).zip(came) {
            kept.feed(&behind);
            let request = Missing {
                view: kept.view(),
                index: Index::Dense,
                waiver: None,
                after: None,
                limit: 1,
                with_edits: Default::default(),
            };
            assert_eq!(behind.missing(&request).unwrap()[0].since, came, "{revisions_kept} {revision}");
            kept.commit(Index::Dense, [Op::Delete(0, revision)]);
        }
    }
}
