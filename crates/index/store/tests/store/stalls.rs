//! A search's staleness and warnings, and a page of changes, cost no more with many filings.
//!
//! The store asks whether to stop after every few thousand documents that it looks at. These searches are told to stop at the
//! first asking, so one that gets an answer has looked at fewer.

use tidemark_core::{Commit, Doubt, Filter, Index, PerIndex, Revision, Settled, Timestamp, View, Waiver};
use tidemark_env::MemoryDisk;
use tidemark_requests::{GapsWanted, GetDocument, ListChanges, ReadError, SampleFields};
use tidemark_store::Store;

use crate::history::{Filing, History, Op, compact, key, of_court, open, put, restart};

const MANY: u32 = 5000;

fn each(op: impl Fn(u32) -> Op) -> impl Iterator<Item = Op> {
    (0..MANY).map(op)
}

fn doubt(document: u32) -> Op {
    Op::Doubt(Doubt::through(key(document), Revision(1), 7))
}

/// A second after the last commit.
fn commit(history: &mut History, index: Index, ops: impl IntoIterator<Item = Op>) -> Timestamp {
    history.now = history.now.plus_millis(1000);
    history.commit(index, ops).time
}

fn oldest(
    store: &Store,
    view: View,
    waiver: Option<Waiver>,
) -> Result<PerIndex<Option<Timestamp>>, ReadError> {
    let gaps = GapsWanted { waivers: PerIndex::from_fn(|_| waiver), ..GapsWanted::default() };
    let reply = store.try_get_document(&GetDocument { view, key: None, gaps }, &|| true)?;
    Ok(reply.gaps.map(|gaps| gaps.first().map(|gap| gap.since)))
}

/// Asks a store that has followed the history, and then one that has read it back.
fn assert_cheap(history: &History, cases: &[(View, Option<Waiver>, Option<Timestamp>)]) {
    let disk = MemoryDisk::new(0);
    let mut store = open(&disk);
    history.feed(&store);
    for _ in 0..2 {
        for &(view, waiver, token) in cases {
            assert_eq!(oldest(&store, view, waiver).unwrap(), PerIndex { keyword: None, dense: None, token });
        }
        compact(&store);
        store = restart(store, &disk);
    }
}

#[test]
fn redactions_that_one_index_has_yet_to_get_are_passed_over_with_or_without_a_waiver() {
    let mut history = History::new();
    history.commit_to_all(each(|it| put(it, 1)));
    let redact = || each(|it| Op::Delete(it, 1)).chain(each(|it| put(it, 2)));
    let first = commit(&mut history, Index::Dense, redact());
    commit(&mut history, Index::Token, each(|it| Op::Delete(it, 1)));
    let waiver = Waiver { through: history.now, granted_at: history.newest() };
    commit(&mut history, Index::Keyword, redact());
    history.expire();
    assert_cheap(&history, &[(history.view(), None, Some(first)), (history.view(), Some(waiver), None)]);
}

#[test]
fn withheld_filings_without_vectors_are_passed_over_until_they_are_released() {
    let mut history = History::new();
    let came = commit(&mut history, Index::Keyword, each(doubt).chain(each(|it| put(it, 1))));
    history.commit(Index::Dense, each(|it| put(it, 1)));
    let withheld = history.view();
    commit(&mut history, Index::Keyword, [Op::Settle(Settled::release(key(MANY - 1), 7))]);
    assert_cheap(&history, &[(history.view(), None, Some(came)), (withheld, None, None)]);
}

#[test]
fn corrections_of_withheld_filings_are_passed_over_while_an_older_hold_lasts() {
    let mut history = History::new();
    history.commit_to_all(each(|it| put(it, 1)));
    let held = history.newest();
    history.hold(held);
    commit(&mut history, Index::Keyword, each(doubt));
    history.commit_to_all(each(|it| put(it, 2)));
    history.expire();
    let under_hold = View { at: held, seals: history.newest() };
    assert_cheap(&history, &[(history.view(), None, None), (under_hold, None, None)]);
}

/// The held commit of the token index is a minute older than the others.
fn with_a_hold_placed_in_lag(lacks_one: bool) -> (History, View, Timestamp) {
    let mut history = History::new();
    history.commit_to_all(each(|it| put(it, 1)));
    history.now = history.now.plus_millis(60_000);
    for index in [Index::Keyword, Index::Dense] {
        history.commit(index, lacks_one.then(|| put(MANY, 1)));
    }
    let (held, came) = (history.newest(), history.now);
    history.hold(held);
    history.commit(Index::Token, [put(MANY, 1)]);
    for _ in 0..3 {
        history.now = history.now.plus_millis(60_000);
        history.commit_to_all([put(MANY, 1)]);
        history.expire();
    }
    let view = View { at: held, seals: history.newest() };
    (history, view, came)
}

#[test]
fn a_hold_that_was_placed_while_an_index_lagged_needs_no_scan() {
    for lacks_one in [false, true] {
        let (history, view, came) = with_a_hold_placed_in_lag(lacks_one);
        assert_cheap(&history, &[(view, None, lacks_one.then_some(came))]);
    }
}

#[test]
fn the_scan_for_a_held_commit_beside_much_later_ones_heeds_the_deadline() {
    let (history, mut view, _) = with_a_hold_placed_in_lag(false);
    let store = open(&MemoryDisk::new(0));
    history.feed(&store);
    view.at.keyword = history.newest().keyword;
    assert!(matches!(oldest(&store, view, None), Err(ReadError::Stopped)));
    let reply = store.get_document(&GetDocument { view, key: None, gaps: GapsWanted::default() }).unwrap();
    assert_eq!(reply.gaps.token.len(), 1, "a stopped search leaves no answer behind");
}

/// One large segment, in which every third filing has been edited and every fifth deleted, and a small one.
fn with_a_large_segment() -> (History, Store) {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all(
        (0..4 * MANY).map(|it| Op::Put(it, 1, Filing { court: it % 1000, ..Filing::from_seed(0) })),
    );
    history.commit(Index::Keyword, (0..4 * MANY).step_by(3).map(|it| put(it, 2)));
    history.commit(Index::Dense, (0..4 * MANY).step_by(5).map(|it| Op::Delete(it, 2)));
    history.feed(&store);
    (history, store)
}

/// Asks again and again with no time to spare, so the work of ordering the keys must add up.
fn in_short_turns<T>(ask: impl Fn(&dyn Fn() -> bool) -> Result<T, ReadError>) -> T {
    let asked = std::cell::Cell::new(0);
    let stop = || asked.replace(asked.get() + 1) % 5 == 4;
    (0..100).find_map(|_| ask(&stop).ok()).expect("it never got an answer")
}

#[test]
fn a_page_of_changes_looks_at_little_more_than_it_lists() {
    let (history, store) = with_a_large_segment();
    for (since, step) in [(Commit(0), 1), (Commit(1), 3)] {
        let mut request = ListChanges { view: history.view(), since, after: None, limit: 500 };
        let mut listed = in_short_turns(|stop| store.list_changes(&request, stop));
        while request.after != listed.last().map(|it| it.key) {
            request.after = listed.last().map(|it| it.key);
            listed.extend(store.list_changes(&request, &|| true).unwrap());
        }
        let expected = (0..4 * MANY).step_by(step).filter(|it| it % 5 != 0).map(key);
        assert!(listed.iter().map(|it| it.key).eq(itertools::sorted(expected)));
    }
}

#[test]
fn changes_list_what_was_released_and_a_few_releases_cost_no_pass_over_the_rest() {
    for (withheld, stop) in [(2, true), (MANY, false)] {
        let (mut history, store) = with_a_large_segment();
        let documents = || (1..).filter(|it| it % 3 != 0 && it % 5 != 0).take(withheld as usize);
        let since = history.commit(Index::Keyword, documents().map(doubt)).commit;
        history
            .commit(Index::Keyword, documents().skip(1).map(|it| Op::Settle(Settled::release(key(it), 7))));
        history.feed(&store);
        let request = ListChanges { view: history.view(), since, after: None, limit: MANY };
        let listed = store.list_changes(&request, &|| stop).unwrap();
        assert!(listed.iter().map(|it| it.key).eq(itertools::sorted(documents().skip(1).map(key))));
    }
}

#[test]
fn a_sample_has_the_first_eligible_filings_by_key_and_looks_at_few_others() {
    let (history, store) = with_a_large_segment();
    let court = |it: u32| {
        if it.is_multiple_of(3) { Filing::from_seed(u64::from(it) << 20 | 2).court } else { it % 1000 }
    };
    let mut eligible = Vec::from_iter((0..4 * MANY).filter(|it| it % 5 != 0));
    eligible.sort_by_key(|&it| key(it));
    for (filter, wanted) in [(Filter::default(), None), (of_court(7), Some(7)), (of_court(5000), Some(5000))]
    {
        let request = SampleFields { view: history.view(), filter, most: 10 };
        let courts =
            eligible.iter().map(|&it| court(it)).filter(|&it| wanted.is_none_or(|wanted| wanted == it));
        let expected = Vec::from_iter(courts.take(10).map(|it| format!(r#"{{"court":{it}}}"#)));
        assert_eq!(in_short_turns(|stop| store.sample_fields(&request, stop)), expected);
        // It asks once for each of the two segments, and a filter once more.
        let asked = std::cell::Cell::new(0);
        store.sample_fields(&request, &|| asked.replace(asked.get() + 1) >= 4).unwrap();
    }
}

/// An open bug: see journal/gaps-for-every-cut.md.
#[test]
#[should_panic(expected = "Stopped")]
fn filings_that_a_hold_lacked_and_that_are_sealed_since_are_passed_over_under_it() {
    let mut history = History::new();
    history.commit(Index::Token, []);
    history.commit(Index::Keyword, each(|it| put(it, 1)));
    history.commit(Index::Dense, each(|it| put(it, 1)));
    let held = history.newest();
    history.hold(held);
    commit(&mut history, Index::Token, each(|it| put(it, 1)));
    commit(&mut history, Index::Keyword, each(|it| Op::Delete(it, 1)));
    history.expire();
    assert_cheap(&history, &[(View { at: held, seals: history.newest() }, None, None)]);
}

/// An open bug: see journal/bugs/hold-placed-in-lag-scans-the-table.md.
#[test]
#[should_panic(expected = "Stopped")]
fn the_second_of_two_holds_that_were_placed_in_one_lag_needs_no_scan_after_a_restart() {
    let mut history = History::new();
    history.commit_to_all(each(|it| put(it, 1)));
    for _ in 0..2 {
        history.commit(Index::Token, []);
    }
    let mut held = history.newest();
    for token in [2, 3] {
        history.now = history.now.plus_millis(30_000);
        held.keyword = history.commit(Index::Keyword, []).commit;
        held.dense = history.commit(Index::Dense, []).commit;
        held.token = Commit(token);
        history.hold(held);
    }
    history.expire();
    assert_cheap(&history, &[(View { at: held, seals: history.newest() }, None, None)]);
}
