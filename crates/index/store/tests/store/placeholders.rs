//! A placeholder hides its filing for as long as it is the keyword index's last put.

use tidemark_core::{Commit, Index, View};
use tidemark_requests::{ExportPuts, ListPlaceholders};
use tidemark_store::Store;

use crate::{
    history::{History, Op, compact, key, put, restart},
    queries::{Search, keys, read},
    scenarios::loaded,
};

/// Enough that a search remembers the rows which it finds to be sealed.
const HIDDEN: u32 = 900;

fn hide(history: &mut History, puts: impl Iterator<Item = Op>) {
    history.commit(Index::Keyword, puts);
    let (_, changes) = history.commits.keyword.last_mut().unwrap();
    changes.puts.iter_mut().for_each(|put| put.content = tidemark_keyword::placeholder());
}

fn found(store: &Store, view: View) -> usize {
    keys(&Search::default().run(store, view).dense).len()
}

fn awaiting(store: &Store, view: View, through: Commit) -> usize {
    store.placeholders(&ListPlaceholders { view, through, limit: u32::MAX }).unwrap().len()
}

#[test]
fn placeholders_outlast_merges_and_restarts_and_leave_nothing_once_replaced() {
    let (mut history, disk, store) = loaded(HIDDEN + 10);
    let (before, at_first) = (history.newest(), found(&store, history.view()));
    history.hold(before);
    hide(&mut history, (0..HIDDEN).map(|document| put(document, 1 + u64::from(document % 2))));
    history.hold(history.newest());
    let hidden = history.newest();
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);

    let (view, held) = (history.view(), View { at: before, seals: history.newest() });
    assert_eq!(
        keys(&Search { candidates: 10, depth: 10, ..Search::default() }.run(&store, view).dense).len(),
        10
    );
    assert_eq!((found(&store, view), store.progress().placeholders), (10, HIDDEN.into()));
    assert_eq!([before, hidden].map(|at| awaiting(&store, view, at.keyword)), [0, HIDDEN as usize]);
    for (index, view) in Index::ALL.into_iter().flat_map(|index| [(index, view), (index, held)]) {
        assert!(read(&store, view, index, [0, 1]).iter().all(|it| it.content.is_none()));
    }
    let export = ExportPuts { index: Index::Keyword, at: view.at.keyword, keys: vec![key(1)] };
    let exported = store.export_puts(&export, &|| false).unwrap().remove(0);
    assert_eq!((exported.revision.0, exported.content), (2, tidemark_keyword::placeholder()));

    history
        .commit(Index::Keyword, (1..HIDDEN).map(|document| put(document, 2 - u64::from(document % 4 == 0))));
    history.commit(Index::Token, [Op::Delete(0, 1)]);
    history.feed(&store);
    let view = history.view();
    assert_eq!(found(&store, view), at_first - 1);
    assert_eq!(found(&store, View { at: hidden, ..view }), 10);
    assert_eq!((store.progress().placeholders, awaiting(&store, view, view.at.keyword)), (0, 0));
}
