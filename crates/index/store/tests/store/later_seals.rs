//! A held search under an earlier release's codebook fills the places of its best rows with missed neighbours, once later seals take many.

use tidemark_core::{Index, View};
use tidemark_env::MemoryDisk;

use crate::{
    erasure::train_with_reach,
    history::{History, Op, key, open, put},
    queries::{Search, keys},
};

#[test]
fn the_store_tells_a_dense_search_which_of_its_best_rows_were_sealed_since() {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    let documents = 0..6000;
    history.commit_to_all(documents.clone().map(|document| put(document, 1)));
    let fewest_cells = postcard::from_bytes(&[u8::MAX; 32]).unwrap();
    train_with_reach(&mut history, 1, 1, [127, 0, 0, 0, 0, 0, 0, 0], fewest_cells);
    history.feed(&store);
    let held = history.view();
    let list = |view, exact, depth| {
        keys(&Search { exact, candidates: 100, depth, ..Search::default() }.run(&store, view).dense)
    };
    let best = list(held, false, 40);
    assert_ne!(best, list(held, true, 40), "the approximate search must miss some rows");

    let sealed = documents.filter(|&document| best.contains(&key(document)));
    history.commit(Index::Keyword, sealed.map(|document| Op::Delete(document, 1)));
    history.feed(&store);
    let view = View { seals: history.newest(), ..held };
    assert_eq!(list(view, false, 20), list(view, true, 20));
}
