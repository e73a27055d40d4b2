//! A search's staleness costs no more with many filings that are missing, withheld or redacted.
//!
//! The store asks whether to stop after every few thousand documents that it looks at. These searches are told to stop at the
//! first asking, so one that gets an answer has looked at fewer.

use tidemark_core::{Doubt, Index, PerIndex, Revision, Settled, Timestamp, View, Waiver};
use tidemark_env::MemoryDisk;
use tidemark_requests::{GapsWanted, GetDocument, ReadError};
use tidemark_store::Store;

use crate::history::{History, Op, compact, key, open, put, restart};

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
