//! Totals, facets and sorted pages, put together as a gateway would.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_core::{Commit, Commits, Doubt, Index, Settled, View};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Count, Counted, FacetWanted, PageWanted, Selection, Since};
use tidemark_store::Store;

use crate::{
    history::{History, Op, compact, key, open, put, restart, veil},
    model::Model,
    queries::Search,
};

/// Checks the selection of a search's text and filter, or of its filter alone, against the model.
pub fn check(store: &Store, model: &Model, view: View, search: &Search, has_text: bool, is_descending: bool) {
    let random = &mut StdRng::seed_from_u64(view.at.values().map(|commit| commit.0).sum());
    let long_ago = view.at.map(|commit| Commit(random.random_range(0..=commit.0)));
    let lately = view.at.map(|commit| Commit(commit.0.saturating_sub(random.random_range(0..3))));
    for since in [None, Some(long_ago), Some(lately)] {
        check_since(store, model, view, since, search, has_text, is_descending);
    }
}

fn check_since(
    store: &Store,
    model: &Model,
    view: View,
    since: Option<Commits>,
    search: &Search,
    has_text: bool,
    is_descending: bool,
) {
    let gather = search.request(view, search.statistics(store, view).unwrap());
    let keyword = gather.keyword.filter(|_| has_text);
    let selection = Selection {
        view,
        keyword,
        further: Default::default(),
        filter: gather.filter,
        same_revision: search.same_revision,
        since: since.map(|commits| Since { commits, ..Since::default() }),
    };
    let ask = |from: &str, after| {
        let request = Count {
            selection: selection.clone(),
            facets: vec![FacetWanted { field: "court".into(), from: from.into() }],
            facet_bytes: 10,
            page: Some(PageWanted {
                field: "court".into(),
                is_descending,
                after,
                limit: search.candidates,
                collapse: None,
            }),
            gaps: Default::default(),
        };
        store.count(&request, &|| false).unwrap()
    };

    let matches = model.matches(view, search, has_text);
    if !has_text {
        assert_eq!(store.any_passes(view, &selection.filter, &|| false).unwrap(), !matches.is_empty());
    }
    let eligible = matches.iter().filter(|(_, _, lacks)| !lacks.values().any(|&lacks| lacks));
    let is_wanted = |document| since.is_none_or(|since| model.is_new(view, since, document));
    if let Some(at) = since {
        // What the list leaves out was a hit at the earlier commits.
        let earlier = model.matches(View { at, ..view }, search, has_text);
        assert!(eligible.clone().all(|hit| is_wanted(hit.0) || earlier.contains(hit)));
    }
    let eligible = eligible.filter(|hit| is_wanted(hit.0));
    let mut eligible = Vec::from_iter(eligible.map(|&(document, court, _)| (court, key(document))));
    let Counted { total, left_out, .. } = ask("", None);
    assert_eq!(total, eligible.len() as u64, "{search:?} at {view:?} since {since:?}");
    for index in Index::ALL {
        assert_eq!(left_out[index] as usize, matches.iter().filter(|(_, _, lacks)| lacks[index]).count());
    }

    let (mut counts, mut found, mut from) = (BTreeMap::new(), Vec::new(), Some(String::new()));
    eligible.iter().for_each(|(court, _)| *counts.entry(court.to_string()).or_default() += 1);
    while let Some(first) = from {
        let part = ask(&first, None).facets.remove(0);
        assert!(part.values.len() <= 2);
        found.extend(part.values);
        from = part.next;
    }
    assert_eq!(found, Vec::from_iter(counts));

    let mut listed = Vec::new();
    while let page @ [_, ..] = &ask("", listed.last().cloned()).page[..] {
        listed.extend_from_slice(page);
    }
    eligible.sort_by_key(|&(court, key)| (if is_descending { !court } else { court }, key));
    assert!(listed.iter().map(|place| place.1).eq(eligible.iter().map(|place| place.1)));
}

/// The random histories disturb most documents, and each match is then looked up. Here only the few are.
#[test]
fn a_few_exceptions_among_many_matches_are_all_found() {
    const DOCUMENTS: u32 = 800;
    for seed in 0..12 {
        let (random, disk) = (&mut StdRng::seed_from_u64(seed), MemoryDisk::new(seed));
        let (mut store, mut history, mut model) = (open(&disk), History::new(), Model::new(DOCUMENTS));
        let commit = |history: &mut History, model: &mut Model, index, ops: Vec<Op>| {
            model.commit(index, history.commit(index, ops.clone()), &ops);
        };
        for index in Index::ALL {
            commit(
                &mut history,
                &mut model,
                index,
                (10..DOCUMENTS).map(|document| put(document, 1)).collect(),
            );
        }
        let mut held = Vec::new();
        for step in 0..60 {
            let ops = (0..random.random_range(1..6)).map(|_| {
                let (document, revision) =
                    (random.random_range(0..30), random.random_range(1..3 + step / 10));
                if random.random_bool(0.15) {
                    Op::Delete(document, revision)
                } else {
                    put(document, revision)
                }
            });
            let ops = Vec::from_iter(ops);
            for index in Index::ALL.into_iter().filter(|_| random.random_bool(0.6)) {
                commit(&mut history, &mut model, index, ops.clone());
            }
            if seed >= 6 && step % 3 == 0 {
                let withheld = veil(random.random_range(0..30), 1 + step / 10);
                let released = Doubt::of_veil(&veil(random.random_range(0..30), 1 + step / 10));
                let ops =
                    vec![Op::Veil(withheld), Op::Settle(Settled::release(released.key, released.nonce))];
                commit(&mut history, &mut model, Index::Keyword, ops);
            }
            if step % 20 == 5 {
                held.push(history.newest());
                history.hold(history.newest());
            }
            if step % 8 == 7 {
                history.floor = history.newest();
                Index::ALL.into_iter().for_each(|index| commit(&mut history, &mut model, index, Vec::new()));
            }
            history.feed(&store);
            if step % 10 == 9 {
                compact(&store);
            }
            if step % 20 == 19 {
                store = restart(store, &disk);
                history.feed(&store);
            }
            let newest = history.newest();
            let old = *held.choose(random).unwrap_or(&newest);
            for view in [(newest, newest), (old, newest), (old, old)].map(|(at, seals)| View { at, seals }) {
                let search = Search { same_revision: random.random(), ..Search::default() };
                check(&store, &model, view, &search, random.random(), random.random());
            }
        }
    }
}

fn count_new(store: &Store, view: View, commits: Commits) -> u64 {
    let (further, filter, facets, gaps) = Default::default();
    let since = Some(Since { commits, ..Since::default() });
    let selection = Selection { view, keyword: None, further, filter, same_revision: false, since };
    store.count(&Count { selection, facets, facet_bytes: 0, page: None, gaps }, &|| false).unwrap().total
}

#[test]
fn an_unchanged_put_in_a_commit_of_an_earlier_release_is_new_as_it_was_then() {
    for index in Index::ALL {
        let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
        history.commit_to_all([put(0, 1)]);
        let since = history.newest();
        history.commit_to_all([put(0, 1)]);
        history.commits[index].iter_mut().for_each(|(record, _)| record.is_of_earlier_release = true);
        history.feed(&store);
        assert_eq!(count_new(&store, history.view(), since), 1);
    }
}
