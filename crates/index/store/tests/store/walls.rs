//! Which vectors a text that passes a wall vouches for.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_core::{Commit, Commits, Filter, Index, Level, PerIndex, TextHash, Timestamp, View};
use tidemark_requests::{Count, Fetch, Gather, Read, Rerank, Scope, Selection, Wall};
use tidemark_store::Store;
use tidemark_vector::Corpus;

use crate::{
    cell_table::{directive, install},
    history::{Filing, History, Op, compact, key, of_court, restart},
    queries::{Search, keys},
    scenarios::loaded,
};

const OPEN: u32 = 1;
const WALLED: u32 = 9;

/// What a walled caller gets of one document.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Shown {
    /// It is in a search of its text alone, a count and a page.
    is_listed: bool,
    /// It is in both stages of a search that scores its vectors.
    is_scored: bool,
    /// That search says which indexes lack it, if its text passes.
    left_out: [bool; 2],
}

const SHOWN: Shown = Shown { is_listed: true, is_scored: true, left_out: [false; 2] };
const UNKNOWN: Shown = Shown { is_listed: false, is_scored: false, left_out: [false; 2] };
const LEFT_OUT: Shown = Shown { left_out: [true; 2], ..UNKNOWN };
const UNSCORED: Shown = Shown { is_listed: true, ..LEFT_OUT };

fn wall() -> Scope {
    Scope::Behind(Wall::new(&Filter(vec![of_court(WALLED).negated()])))
}

fn shown(store: &Store, at: Commits, document: u32) -> Shown {
    let (scope, key) = (wall(), key(document));
    let (walled, view, stop) = (store.within(&scope), View { at, seals: store.applied() }, &|| false);
    let search = Search { text: format!("own{document}"), exact: true, ..Search::default() };
    let request = search.request(view, search.statistics(store, view).unwrap());
    let gather = |request: &Gather| walled.gather(request, stop, &mut |_| ()).unwrap();
    let (scored, unscored) =
        (gather(&request), gather(&Gather { dense: None, tokens: None, ..request.clone() }));
    let left_out =
        [Index::Dense, Index::Token].map(|index| scored.keyword.left_out.iter().any(|it| it.lacking[index]));
    let [is_listed, is_scored] = [&unscored, &scored].map(|it| keys(&it.keyword).contains(&key));

    assert_eq!(keys(&scored.dense).contains(&key), is_scored);
    // Only vectors that are vouched for may earn a place among those left out.
    let is_counted = scored.dense.left_out.iter().any(|it| it.key == key);
    assert_eq!(is_counted, left_out == [false, true]);
    let later = gather(&Gather { tokens: Some(Arc::default()), ..request.clone() });
    assert_eq!(keys(&later.keyword), keys(&scored.keyword));
    let rerank = Rerank { view, keys: vec![key], tokens: request.tokens.clone().unwrap() };
    assert_eq!(walled.rerank(&rerank, stop).unwrap()[0].is_some(), is_scored || left_out == [true, false]);

    let (keyword, further, filter) = (request.keyword, Default::default(), Default::default());
    let selection = Selection { view, keyword, further, filter, same_revision: false, since: None };
    let count = Count { selection, facets: Vec::new(), facet_bytes: 0, page: None, gaps: Default::default() };
    assert_eq!(walled.count(&count, stop).unwrap().total == 1, is_listed);
    let fetched = walled.fetch(&Fetch { view, keys: vec![key], snippets: None }, stop).unwrap();
    assert_eq!(fetched[0].is_some(), is_listed);
    Shown { is_listed, is_scored, left_out }
}

/// Whether reads give the first document's vectors, on which both indexes must agree.
fn is_read(store: &Store, at: Commits) -> bool {
    let [dense, token] = [Index::Dense, Index::Token].map(|index| is_read_in(store, index, at));
    assert_eq!(dense, token);
    dense
}

/// A read has the newest text.
fn is_read_in(store: &Store, index: Index, at: Commits) -> bool {
    let (newest, scope) = (store.applied(), wall());
    let read =
        Read { index, at: at[index], text_at: newest.keyword, seals: Some(newest), keys: vec![key(0)] };
    let held = store.within(&scope).read(&read, &|| false).unwrap().documents.remove(0);
    assert_eq!(held.revision.is_some(), held.content.is_some());
    held.content.is_some()
}

/// The text and the vectors follow from the draft alone.
fn filing(document: u32, draft: u64, court: u32) -> Filing {
    let mut filing = Filing { court, text: format!("own{document} {draft}"), ..Filing::from_seed(0) };
    (filing.vector[0], filing.vector[1]) = (1.0, (draft % 100) as f32 / 100.0);
    filing.tokens = filing.vector.clone();
    filing
}

/// Puts the first document in every index, `gap_ms` after the last commit.
fn put(history: &mut History, gap_ms: u64, (revision, draft, court): (u64, u64, u32)) -> Commits {
    history.now = history.now.plus_millis(gap_ms);
    history.commit_to_all([Op::Put(0, revision, filing(0, draft, court))]);
    history.newest()
}

fn mixed(text: Commits, vectors: Commits) -> Commits {
    Commits { keyword: text.keyword, ..vectors }
}

#[test]
fn a_text_vouches_for_no_other_revisions_vectors_however_near_in_time() {
    for gap_ms in [0, 1000, 20_000] {
        let (mut history, _disk, store) = loaded(20);
        let [open, walled, open_again] =
            [(2, 2, OPEN), (3, 3, WALLED), (4, 4, OPEN)].map(|it| put(&mut history, gap_ms, it));
        history.feed(&store);
        let shown = |text, vectors| shown(&store, mixed(text, vectors), 0);
        assert_eq!([shown(open, open), shown(open_again, open_again)], [SHOWN; 2]);
        assert_eq!([shown(open, walled), shown(open_again, walled)], [LEFT_OUT; 2], "{gap_ms}");
        assert_eq!([shown(walled, open), shown(walled, walled)], [UNKNOWN; 2]);
        assert_eq!([open, walled, open_again].map(|at| is_read(&store, at)), [true, false, true]);
    }
}

#[test]
fn vectors_whose_text_has_not_come_are_not_shown() {
    let (mut history, _disk, store) = loaded(20);
    put(&mut history, 0, (2, 2, OPEN));
    history.commit(Index::Dense, [Op::Put(0, 3, filing(0, 3, WALLED))]);
    history.feed(&store);
    assert_eq!(shown(&store, history.newest(), 0), Shown { left_out: [true, false], ..UNKNOWN });
    assert!(!is_read_in(&store, Index::Dense, history.newest()));
}

#[test]
fn a_correction_across_the_wall_shows_no_vectors_from_behind_it() {
    for (courts, gap_ms) in itertools::iproduct!([[OPEN, WALLED], [WALLED, OPEN]], [1, 20_000]) {
        let (mut history, _disk, store) = loaded(20);
        let [before, after] = courts.map(|court| put(&mut history, gap_ms, (2, court.into(), court)));
        history.feed(&store);
        let (open, walled) = if courts[0] == WALLED { (after, before) } else { (before, after) };
        assert_eq!(shown(&store, open, 0), SHOWN, "{courts:?}");
        assert_eq!(shown(&store, mixed(open, walled), 0), UNSCORED, "{courts:?} {gap_ms}");
        assert!(!is_read(&store, walled));
    }
}

#[test]
fn a_patch_takes_the_vectors_with_it() {
    let (mut history, _disk, store) = loaded(20);
    let walled = put(&mut history, 0, (2, 2, WALLED));
    history.now = history.now.plus_millis(1);
    history.commit(Index::Keyword, [Op::Put(0, 2, filing(0, 2, OPEN))]);
    history.feed(&store);
    assert_eq!([walled, history.newest()].map(|at| shown(&store, at, 0)), [UNKNOWN, SHOWN]);
    assert!(is_read(&store, walled));
}

#[test]
fn a_held_view_from_an_outage_keeps_the_filings_that_change_afterwards() {
    let changes = [(3, 3, OPEN), (2, 3, OPEN), (2, 2, OPEN + 1)];
    for (lagging, change) in itertools::iproduct!(Index::ALL, changes) {
        let (mut history, disk, store) = loaded(20);
        let before = put(&mut history, 0, (2, 2, OPEN));
        let mut held = put(&mut history, 60_000, (2, 2, OPEN));
        held[lagging] = before[lagging];
        history.hold(held);
        put(&mut history, 1, change);
        history.feed(&store);
        assert_eq!(shown(&store, held, 0), SHOWN, "{lagging} {change:?}");
        history.expire();
        history.feed(&store);
        compact(&store);
        let store = restart(store, &disk);
        assert_eq!(shown(&store, held, 0), SHOWN, "{lagging} {change:?}");
        assert!(is_read(&store, held), "{lagging} {change:?}");
    }
}

/// What one index holds of a document from some commit on.
#[derive(Clone, Copy)]
struct Row {
    born: Commit,
    revision: u64,
    draft: u64,
    court: u32,
    corrected: Option<Timestamp>,
}

fn expected(rows: &PerIndex<Vec<Row>>, history: &History, at: Commits) -> Shown {
    let time = |index: Index| Some(history.commits[index][at[index].0 as usize - 1].0.stamp.time);
    let row = |index: Index| *rows[index].iter().rfind(|row| row.born <= at[index]).unwrap();
    let (text, vectors) = (row(Index::Keyword), [Index::Dense, Index::Token]);
    let has_revision = |index| row(index).revision == text.revision;
    let is_in_step = |index| row(index).corrected <= time(Index::Keyword) && text.corrected <= time(index);
    let left_out = vectors.map(|index| !has_revision(index) || !is_in_step(index));
    let shown = Shown {
        is_listed: vectors.into_iter().all(has_revision),
        is_scored: left_out == [false; 2],
        left_out,
    };
    if text.court == WALLED { UNKNOWN } else { shown }
}

#[test]
fn any_three_commits_show_the_same_through_merges_restarts_and_new_codebooks() {
    const DOCUMENTS: u32 = 6;
    let (mut seen, mut moves) = (Vec::new(), 0);
    for seed in 0..4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut history, disk, mut store) = loaded(300);
        history.commit_to_all((0..DOCUMENTS).map(|it| Op::Put(it, 2, filing(it, 0, OPEN))));
        history.feed(&store);
        let first = Row { born: Commit(2), revision: 2, draft: 0, court: OPEN, corrected: None };
        let mut rows = vec![PerIndex::from_fn(|_| vec![first]); DOCUMENTS as usize];
        for step in 1..100 {
            let (index, document) = (*Index::ALL.choose(random).unwrap(), random.random_range(0..DOCUMENTS));
            let own = &mut rows[document as usize][index];
            let (last, born) = (*own.last().unwrap(), history.newest()[index].next());
            history.now = history.now.plus_millis(random.random_range(0..3));
            let (revision, court) =
                (2 + step / 60, *[OPEN, OPEN + 1, OPEN + 2, WALLED].choose(random).unwrap());
            let draft = if random.random() { step } else { last.draft };
            let corrected = if draft == last.draft { last.corrected } else { Some(history.now) };
            own.push(Row {
                born,
                revision,
                draft,
                court,
                corrected: corrected.filter(|_| revision == last.revision),
            });
            if index == Index::Dense {
                let is_moving = store.assignment().0.moved().is_some();
                let next = if is_moving { directive(&store, random) } else { Some(install(&store, random)) };
                history.directives.extend(next.map(|it| it.encode()));
                moves += usize::from(is_moving);
            }
            history.floor[index] = Commit(born.0.saturating_sub(8));
            history.commit(index, [Op::Put(document, revision, filing(document, draft, court))]);
            if step % 20 == 0 {
                history.hold(history.newest());
            }
            history.feed(&store);
            if random.random_bool(0.2) {
                compact(&store);
                store = restart(store, &disk);
            }
            let at = Commits::from_fn(|index| {
                let recent = (history.floor[index].0.max(2)..=history.newest()[index].0).map(Commit);
                *Vec::from_iter(recent.chain(history.held[index].clone())).choose(random).unwrap()
            });
            for (document, rows) in (0..).zip(&rows) {
                seen.push(shown(&store, at, document));
                assert_eq!(seen.last(), Some(&expected(rows, &history, at)), "seed {seed}, step {step}");
            }
        }
    }
    let unscored = [[true, false], [false, true]].map(|left_out| Shown { left_out, ..UNSCORED });
    assert!([SHOWN, UNKNOWN, LEFT_OUT].iter().chain(&unscored).all(|it| seen.contains(it)) && moves > 50);
}

#[test]
fn vectors_keep_the_hash_of_their_text_through_merges_restarts_and_new_codebooks() {
    let random = &mut StdRng::seed_from_u64(1);
    let (mut history, disk, mut store) = loaded(300);
    history.commit_to_all((0..2).map(|it| Op::Put(it, 2, filing(it, 0, OPEN))));
    for index in [Index::Dense, Index::Token] {
        // Both name the first one's text.
        for put in &mut history.commits[index].last_mut().unwrap().1.puts {
            put.content = TextHash::join(Some(TextHash::of(&filing(0, 0, OPEN).text)), put.content.clone());
        }
    }
    let mut moves = 0;
    for _ in 0..30 {
        history.feed(&store);
        compact(&store);
        store = restart(store, &disk);
        let found = Level::L8.apply(|| [0, 1].map(|it| shown(&store, history.newest(), it)));
        assert_eq!(found, [SHOWN, UNSCORED]);
        let is_moving = store.assignment().0.moved().is_some();
        let next = if is_moving { directive(&store, random) } else { Some(install(&store, random)) };
        history.directives.extend(next.map(|it| it.encode()));
        moves += usize::from(is_moving);
        history.commit(Index::Dense, []);
        history.expire();
    }
    assert!(moves > 5);
}
