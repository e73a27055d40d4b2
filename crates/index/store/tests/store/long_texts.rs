//! A search keeps a text while it waits for its turn, so a store makes snippets of only so many long ones at once.

use std::{cell::Cell, sync::Arc};

use tidemark_env::MemoryDisk;
use tidemark_requests::{Fetch, ReadError};
use tidemark_store::Store;
use tidemark_text::{Query, Syntax};

use crate::history::{Filing, History, Op, key, open};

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
