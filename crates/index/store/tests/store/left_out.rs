//! A version that will not do for a search leaves its document out, and is counted.

use tidemark_core::Index;
use tidemark_env::MemoryDisk;
use tidemark_requests::{Gathered, StageList};
use tidemark_store::Store;

use crate::{
    history::{Filing, History, Op, TOKEN_DIMS, compact, key, open, restart},
    queries::{Search, keys},
};

/// The lower its number, the better it matches the usual search in both stages.
fn filing(document: u32) -> Filing {
    let vector =
        Search::default().vector.iter().map(|value| value * 100.0 / (document + 100) as f32).collect();
    let text = format!("court{}", " of".repeat(document as usize));
    Filing { text, vector, tokens: vec![1.0; TOKEN_DIMS], ..Filing::from_seed(0) }
}

fn real(document: u32) -> Op {
    Op::Put(document, 1, filing(document))
}

fn blank(document: u32) -> Op {
    let tokens = vec![0.0; TOKEN_DIMS * (1 + document as usize % 3)];
    Op::Put(document, 1, Filing { tokens, ..filing(document) })
}

fn best_five() -> Search {
    Search { candidates: 5, depth: 5, ..Search::default() }
}

fn lacked_by(list: &StageList, index: Index) -> usize {
    list.left_out.iter().filter(|left_out| left_out.lacking[index]).count()
}

fn without_tokens(store: &Store, history: &History) -> Gathered {
    let (search, view) = (best_five(), history.view());
    let mut request = search.request(view, search.statistics(store, view).unwrap());
    request.tokens = None;
    store.gather(&request, &|| false, &mut |_| ()).unwrap()
}

#[test]
fn blank_token_vectors_are_left_out_of_a_search_with_tokens_until_real_ones_come() {
    // With 298 blank, so few are real that the stages take two passes.
    for blanks in [3, 298] {
        let (disk, mut history) = (MemoryDisk::new(0), History::new());
        let store = open(&disk);
        history.commit_to_all((0..blanks).map(blank).chain((blanks..300).map(real)));
        history.feed(&store);
        compact(&store);
        let (store, before) = (restart(store, &disk), history.view());

        let reranked = best_five().run(&store, before);
        for list in [&reranked.keyword, &reranked.dense] {
            assert_eq!(keys(list), Vec::from_iter((blanks..300).take(5).map(key)));
            assert_eq!(Index::ALL.map(|index| lacked_by(list, index)), [0, 0, blanks.min(5) as usize]);
        }
        assert!(reranked.gaps.values().all(Vec::is_empty), "nothing is missing");
        let plain = without_tokens(&store, &history);
        assert_eq!(keys(&plain.keyword), Vec::from_iter((0..5).map(key)));
        assert!(plain.keyword.left_out.is_empty());

        history.commit(Index::Token, (0..blanks).map(real));
        history.feed(&store);
        assert_eq!(keys(&best_five().run(&store, history.view()).dense), keys(&plain.keyword));
        assert_eq!(best_five().run(&store, before), reranked);
    }
}

/// A segment lists only so many blank rows, and finds the others one by one.
#[test]
fn blank_token_vectors_are_left_out_however_many_share_their_segment() {
    let store = open(&MemoryDisk::new(0));
    let mut history = History::new();
    history.commit(Index::Keyword, (0..20).map(real));
    history.commit(Index::Dense, (0..20).map(real));
    let other = Filing { tokens: vec![0.0; TOKEN_DIMS], ..filing(0) };
    let others = (20..70_000).map(|document| Op::Put(document, 1, other.clone()));
    history.commit(Index::Token, (0..3).map(blank).chain((3..20).map(real)).chain(others));
    history.feed(&store);
    let found = best_five().run(&store, history.view());
    for list in [&found.keyword, &found.dense] {
        assert_eq!(keys(list), Vec::from_iter((3..8).map(key)));
        assert_eq!(lacked_by(list, Index::Token), 3);
    }
}

#[test]
fn what_same_revision_drops_is_counted_while_another_index_is_nearly_empty() {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit(Index::Keyword, (0..300).map(real));
    history.commit(Index::Dense, (0..300).map(real));
    history.commit(Index::Token, [real(299)]);
    history.commit(Index::Keyword, (290..292).map(|document| Op::Put(document, 2, filing(document))));
    history.feed(&store);
    let found = Search { same_revision: true, ..best_five() }.run(&store, history.view());
    for list in [&found.keyword, &found.dense] {
        assert_eq!(keys(list), [key(299)]);
        assert_eq!(lacked_by(list, Index::Dense), 2);
    }
}
