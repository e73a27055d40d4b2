//! A search keeps a text while it waits for its turn, so a store makes snippets of only so many long ones at once.
//! The same goes for what it sorts and groups.

use std::{cell::Cell, sync::Arc};

use tidemark_env::MemoryDisk;
use tidemark_requests::{Collapse, Count, Fetch, Grouping, PageWanted, ReadError, Selection};
use tidemark_store::{Store, StoreConfig};
use tidemark_text::{Query, Syntax};

use crate::history::{Filing, History, Op, eager_config, key, open};

/// A fetch has asked twice whether to stop before it reads a text. It may wait for its turn whenever it asks.
const ASKED_BEFORE_SNIPPET: usize = 2;

/// Starts up to `most` fetches, each while the last is in the middle of its snippet. Returns how many were let in.
fn fetches_at_once(store: &Store, fetch: &Fetch, most: usize) -> usize {
    let (asked, others) = (Cell::new(0), Cell::new(0));
    let stop = || {
        let is_in_snippet = asked.replace(asked.get() + 1) == ASKED_BEFORE_SNIPPET;
        if is_in_snippet && most > 1 {
            others.set(fetches_at_once(store, fetch, most - 1));
        }
        is_in_snippet
    };
    match store.fetch(fetch, &stop) {
        Err(ReadError::Stopped) => 1 + others.get(),
        Err(ReadError::Overloaded) => 0,
        other => panic!("{other:?}"),
    }
}

#[test]
fn snippets_are_made_of_48_mib_of_long_texts_at_once_and_the_room_comes_back() {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all([Op::Put(0, 1, Filing { text: "0 ".repeat(3 << 20), ..Filing::from_seed(0) })]);
    history.feed(&store);
    let snippets = Some(Arc::new(Query::parse("0", Syntax::Legal).unwrap()));
    let fetch = Fetch { view: history.view(), keys: vec![key(0)], snippets };
    for _ in 0..2 {
        assert_eq!(fetches_at_once(&store, &fetch, 10), 8);
    }
}

/// As [`fetches_at_once`], where each search is at the last of its `checks` for a stop.
fn counts_at_once(store: &Store, count: &Count, checks: usize, most: usize) -> usize {
    let (asked, others) = (Cell::new(0), Cell::new(0));
    let stop = || {
        if asked.replace(asked.get() + 1) + 1 == checks && most > 1 {
            others.set(counts_at_once(store, count, checks, most - 1));
        }
        false
    };
    match store.count(count, &stop) {
        Ok(_) => 1 + others.get(),
        Err(ReadError::Overloaded) => 0,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn collapsed_searches_share_a_budget_and_one_that_is_over_it_runs_alone() {
    assert_eq!([1 << 20, 8 << 20].map(|bytes| collapses_at_once(bytes, 23_000, 4)), [[1; 2], [3; 2]]);
}

#[test]
fn a_collapse_takes_memory_for_only_some_of_its_groups_at_once() {
    assert_eq!(collapses_at_once(8 << 20, 4000, 1), [10; 2], "ten first pages of ten groups do not fit");
}

/// How many of ten fit in a budget, twice over.
fn collapses_at_once(ordering_bytes: usize, filings: u32, fields: usize) -> [usize; 2] {
    let mut history = History::new();
    history
        .commit_to_all((0..filings).map(|it| Op::Put(it, 1, Filing { court: it, ..Filing::from_seed(0) })));
    let selection = Selection {
        view: history.view(),
        keyword: None,
        further: Default::default(),
        filter: Default::default(),
        same_revision: false,
        since: None,
    };
    let grouping = Grouping { fields: vec!["court".into(); fields] };
    let collapse = Some(Collapse { grouping, only: None });
    let page =
        Some(PageWanted { field: "court".into(), is_descending: false, after: None, limit: 10, collapse });
    let count = Count { selection, facets: Vec::new(), facet_bytes: 0, page, gaps: Default::default() };
    let config = StoreConfig { ordering_bytes, ..eager_config() };
    let store = Store::open(Arc::new(MemoryDisk::new(0)), config).unwrap();
    history.feed(&store);
    let checks = Cell::new(0);
    store.count(&count, &|| checks.replace(checks.get() + 1) == usize::MAX).unwrap();
    [(); 2].map(|()| counts_at_once(&store, &count, checks.get(), 10))
}
