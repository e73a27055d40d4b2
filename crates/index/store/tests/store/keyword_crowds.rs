//! The keyword stage judges few rows of a crowd, and lists the same documents.

use std::cell::Cell;

use tidemark_core::{DocKey, Index};
use tidemark_env::MemoryDisk;
use tidemark_requests::StageList;
use tidemark_store::Store;

use crate::{
    history::{Filing, History, Op, key, open},
    queries::{Search, keys},
};

const CROWD: std::ops::Range<u32> = 10_000..30_000;
const TEXTS: [&str; 4] = ["writ", "writ error", "\"writ of error\"", "writ! /3 error"];

fn put(document: u32, text: &str) -> Op {
    Op::Put(document, 1, Filing { text: text.into(), ..Filing::from_seed(0) })
}

/// The later of these 300 documents score less.
fn with_others() -> (Store, History) {
    let mut history = History::new();
    let text = |document: u32| format!("writ of error{}", " so".repeat(1 + document as usize));
    history.commit_to_all((0..300).map(|document| put(document, &text(document))));
    (open(&MemoryDisk::new(0)), history)
}

fn first_keys_of_crowd() -> Vec<DocKey> {
    itertools::sorted(CROWD.map(key)).take(100).collect()
}

/// Also returns how many rows it judged.
fn search(store: &Store, history: &History, text: &str, depth: u32) -> (StageList, u64) {
    let search = Search { text: text.into(), candidates: 100, depth, ..Search::default() };
    let mut request = search.request(history.view(), search.statistics(store, history.view()).unwrap());
    request.dense = None;
    let before = Store::keyword_rows_judged();
    let list = store.gather(&request, &|| false, &mut |_| ()).unwrap().keyword;
    (list, Store::keyword_rows_judged() - before)
}

#[test]
fn ties_are_settled_by_key_before_their_rows_are_judged() {
    let (store, mut history) = with_others();
    history.commit_to_all(CROWD.map(|document| put(document, "writ of error")));
    history.feed(&store);
    for (text, depth) in itertools::iproduct!(TEXTS, [20, 100]) {
        let (list, judged) = search(&store, &history, text, depth);
        assert_eq!(keys(&list), first_keys_of_crowd(), "{text}");
        assert!(judged < 2000, "{text}: {judged}");
    }
}

#[test]
fn a_crowd_that_another_index_lacks_is_judged_only_once() {
    for (text, lacking) in itertools::iproduct!(TEXTS, [Index::Dense, Index::Token]) {
        let (store, mut history) = with_others();
        // Every tenth scores less than the others, and more than most of the 300.
        let member =
            |document| put(document, if document % 10 == 0 { "writ of error so" } else { "writ of error" });
        for index in Index::ALL.into_iter().filter(|&index| index != lacking) {
            history.commit(index, CROWD.map(member));
        }
        history.feed(&store);
        let [(first, _), (second, judged)] = [(); 2].map(|()| search(&store, &history, text, 100));
        let best = Vec::from_iter(itertools::sorted(CROWD.filter(|it| it % 10 != 0).map(key)).take(100));
        assert_eq!(keys(&first), Vec::from_iter((0..100).map(key)), "{text}");
        assert_eq!(Vec::from_iter(first.left_out.iter().map(|it| it.key)), best, "{text}");
        assert_eq!(first, second, "{text}");
        assert!(judged < 2000, "{text}: {judged}");

        history.commit(lacking, [member(29_999)]);
        history.feed(&store);
        assert_eq!(keys(&search(&store, &history, text, 100).0)[0], key(29_999), "{text}");
    }
}

/// A search asks whether to stop after every so much work, and testing a row for a citation counts as much as its length.
#[test]
fn few_ties_are_tested_for_a_citation_among_words() {
    let (store, mut history) = with_others();
    let text = format!("writ of error, 410 U.S. 113{}", " so".repeat(200));
    history.commit_to_all(CROWD.map(|document| put(document, &text)));
    history.feed(&store);
    let search =
        Search { text: "writ error 410 U.S. 113".into(), candidates: 100, depth: 100, ..Search::default() };
    let mut request = search.request(history.view(), search.statistics(&store, history.view()).unwrap());
    (request.dense, request.tokens) = (None, None);
    let checks = Cell::new(0);
    let stop = || checks.replace(checks.get() + 1) == u32::MAX;
    assert_eq!(keys(&store.gather(&request, &stop, &mut |_| ()).unwrap().keyword), first_keys_of_crowd());
    assert!(checks.get() < 40, "{}", checks.get());
}
