//! Which vectors a text that passes a wall vouches for.

use tidemark_core::{Commits, Filter, Index, View};
use tidemark_requests::{Count, Fetch, Read, Scope, Selection, Wall};
use tidemark_store::Store;

use crate::{
    history::{Filing, History, Op, key, of_court},
    queries::{Search, keys},
    scenarios::loaded,
};

const WALLED_COURT: u32 = 9;

/// Whether the first document is in a keyword list, a dense list, a page, a count, and a read of its vectors.
fn shown(store: &Store, at: Commits, seals: Commits) -> [bool; 5] {
    let scope = Scope::Behind(Wall::new(&Filter(vec![of_court(WALLED_COURT).negated()])));
    let (walled, view, stop) = (store.within(&scope), View { at, seals }, &|| false);
    let search = Search { text: "lien".into(), ..Search::default() };
    let request = search.request(view, search.statistics(store, view).unwrap());
    let gathered = walled.gather(&request, stop, &mut |_| ()).unwrap();
    let selection = Selection {
        view,
        keyword: None,
        further: Default::default(),
        filter: Default::default(),
        same_revision: false,
        since: None,
    };
    let count = Count { selection, facets: Vec::new(), facet_bytes: 0, page: None, gaps: Default::default() };
    let read = Read {
        index: Index::Token,
        at: at.token,
        text_at: at.keyword,
        seals: Some(seals),
        keys: vec![key(0)],
    };
    [
        keys(&gathered.keyword).contains(&key(0)),
        keys(&gathered.dense).contains(&key(0)),
        walled.fetch(&Fetch { view, keys: vec![key(0)], snippets: None }, stop).unwrap()[0].is_some(),
        walled.count(&count, stop).unwrap().total == 20,
        walled.read(&read, stop).unwrap().documents[0].content.is_some(),
    ]
}

fn idle(history: &mut History) -> Commits {
    history.now = history.now.plus_millis(20_000);
    history.commit_to_all([]);
    history.newest()
}

#[test]
fn a_text_vouches_for_no_other_revisions_vectors_from_long_before_or_after() {
    let (mut history, _disk, store) = loaded(20);
    let mut put = |after_ms, revision, court| {
        history.now = history.now.plus_millis(after_ms);
        let filing = Filing { court, text: "lien".into(), ..Filing::from_seed(revision) };
        history.commit_to_all([Op::Put(0, revision, filing)]);
        history.newest()
    };
    let (open, edited) = (put(0, 2, 1), put(1000, 3, 1));
    let (walled, open_again) = (put(20_000, 4, WALLED_COURT), put(20_000, 5, 1));
    let idle = idle(&mut history);
    history.feed(&store);
    let shown = |text: Commits, vectors| shown(&store, Commits { keyword: text.keyword, ..vectors }, idle);
    for (text, vectors) in [(open, open), (open, edited), (edited, open), (idle, open_again)] {
        assert_eq!(shown(text, vectors), [true; 5], "{text} {vectors}");
    }
    for (text, vectors) in [(walled, walled), (edited, walled), (open_again, walled)] {
        assert_eq!(shown(text, vectors), [false; 5], "{text} {vectors}");
    }
}

#[test]
fn a_move_within_one_revision_shows_no_vectors_from_behind_the_wall() {
    for courts in [[1, WALLED_COURT], [WALLED_COURT, 1]] {
        let (mut history, _disk, store) = loaded(20);
        let [before, after] = courts.map(|court| {
            history.now = history.now.plus_millis(20_000);
            let filing = Filing { court, text: "lien".into(), ..Filing::from_seed(court.into()) };
            history.commit_to_all([Op::Put(0, 2, filing)]);
            history.newest()
        });
        let newest = idle(&mut history);
        history.feed(&store);
        let (open, walled) = if courts[0] == WALLED_COURT { (after, before) } else { (before, after) };
        assert_eq!(shown(&store, open, newest), [true; 5], "{courts:?}");
        for at in [Commits { keyword: open.keyword, ..walled }, Commits { token: walled.token, ..open }] {
            assert_eq!(shown(&store, at, newest), [false; 5], "{courts:?} {at}");
        }
    }
}
