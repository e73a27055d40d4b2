//! Faults that users of other search engines have met, as stories.

use std::{cell::Cell, sync::Arc};

use tidemark_core::{Index, PerIndex, Revision, SlotRange, Timestamp, View, Waiver};
use tidemark_env::MemoryDisk;
use tidemark_requests::{
    ExportPuts, Fetch, GapsWanted, Gathered, GetDocument, Inventory, Missing, Read, ReadError, Stocked,
};
use tidemark_store::{Store, StoreConfig};

use crate::{
    history::{
        DENSE_DIMS, Filing, History, Op, TOKEN_DIMS, compact, eager_config, id, key, open, put, restart,
    },
    queries::{Search, finds, keys, read},
};

pub fn loaded(documents: u32) -> (History, MemoryDisk, Store) {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    history.commit_to_all((0..documents).map(|document| put(document, 1)));
    let store = open(&disk);
    history.feed(&store);
    (history, disk, store)
}

#[test]
fn a_late_put_never_undoes_a_delete() {
    let (mut history, disk, store) = loaded(2);
    // Document 7 is deleted before it was ever written.
    history.commit_to_all([Op::Delete(0, 2), Op::Delete(7, 2)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);

    history.commit_to_all([put(0, 1), put(7, 2)]);
    history.feed(&store);
    assert_eq!(keys(&Search::default().run(&store, history.view()).dense), [key(1)]);
    for held in read(&store, history.view(), Index::Token, [0, 7]) {
        assert_eq!((held.revision, held.deleted_revision, held.content), (None, Some(Revision(2)), None));
    }

    history.commit_to_all([put(0, 3)]);
    history.feed(&store);
    assert!(finds(&store, history.view(), 0));
}

#[test]
fn a_delete_that_is_sealed_but_not_applied_hides_a_filing_on_every_route() {
    for index in Index::ALL {
        let (mut history, _, store) = loaded(3);
        let first_page = history.view();
        history.commit(index, [Op::Delete(1, 1)]);
        let view = View { seals: history.newest(), ..first_page };
        assert!(matches!(Search::default().try_run(&store, view), Err(ReadError::Behind { .. })));

        store.seal(index, &history.commits[index][1].0);
        assert_eq!(store.applied(), first_page.at);
        assert!(!finds(&store, view, 1));
        assert_eq!(
            store.fetch(&Fetch { view, keys: vec![key(1)], snippets: None }, &|| false),
            Ok(vec![None])
        );
        let reply = store
            .get_document(&GetDocument { view, key: Some(key(1)), gaps: GapsWanted::default() })
            .unwrap();
        assert_eq!((reply.document, reply.gaps), (None, PerIndex::default()));
        assert!(Index::ALL.into_iter().all(|other| read(&store, view, other, [1])[0].content.is_none()));
        // A cursor chooses its candidates again under its first page's seals.
        assert!(finds(&store, first_page, 1));
    }
}

#[test]
fn a_filing_that_the_reranker_lacks_is_left_out_and_then_comes_first() {
    let (mut history, _, store) = loaded(50);
    let search = Search { candidates: 5, depth: 5, ..Search::default() };
    let vector = search.vector.iter().map(|value| value * 9.0).collect();
    let best = Op::Put(99, 1, Filing { text: search.text.clone(), vector, ..Filing::from_seed(0) });
    history.now = history.now.plus_millis(1000);
    let arrived = history.commit(Index::Keyword, [best.clone()]).time;
    history.now = history.now.plus_millis(1000);
    history.commit(Index::Dense, [best.clone()]);
    history.feed(&store);

    let before = history.view();
    let gathered = search.run(&store, before);
    for list in [&gathered.keyword, &gathered.dense] {
        assert!(list.candidates.len() == 5 && !keys(list).contains(&key(99)));
        let left_out: Vec<_> = list.left_out.iter().map(|out| (out.key, out.lacking)).collect();
        assert_eq!(left_out, [(key(99), PerIndex { keyword: false, dense: false, token: true })]);
    }
    assert_eq!(missing_since(&gathered), PerIndex { keyword: None, dense: None, token: Some(arrived) });

    history.commit(Index::Token, [best]);
    history.feed(&store);
    let after = search.run(&store, history.view());
    assert_eq!((after.keyword.candidates[0].key, after.dense.candidates[0].key), (key(99), key(99)));
    assert_eq!(missing_since(&after), PerIndex::default());
    assert_eq!(search.run(&store, before), gathered);
}

fn missing_since(gathered: &Gathered) -> PerIndex<Option<Timestamp>> {
    gathered.gaps.map(|gaps| gaps.first().map(|gap| gap.since))
}

#[test]
fn a_waiver_covers_what_was_missing_but_not_what_a_later_put_or_delete_makes_so() {
    let (mut history, _, store) = loaded(1);
    let through = history.commit(Index::Keyword, [put(0, 2), put(1, 1)]).time;
    let waiver = Some(Waiver { through, granted_at: history.view().at });
    let oldest = |history: &mut History, tolerated| {
        history.feed(&store);
        let gaps = GapsWanted {
            waivers: PerIndex::from_fn(|_| waiver),
            tolerated,
            with_ids: true,
            ..GapsWanted::default()
        };
        let reply = store.get_document(&GetDocument { view: history.view(), key: None, gaps }).unwrap();
        Vec::from_iter(reply.gaps.token.into_iter().map(|gap| String::from(gap.id.unwrap())))
    };
    assert!(oldest(&mut history, 100).is_empty());
    for document in [2, 3] {
        history.now = history.now.plus_millis(1000);
        history.commit(Index::Keyword, [put(document, 1)]);
    }
    assert_eq!(oldest(&mut history, 0), [id(2)]);
    // This leaves only the keyword index's revision 2, which it has had since before the waiver.
    history.commit(Index::Dense, [Op::Delete(0, 1)]);
    assert_eq!(oldest(&mut history, 1), [id(0), id(2)]);
    assert_eq!(oldest(&mut history, 100), [id(0), id(2), id(3)]);
}

#[test]
fn a_waiver_outlasts_a_copy_of_a_delete_from_before_it() {
    let (mut history, _, store) = loaded(1);
    let through = history.commit(Index::Keyword, [Op::Delete(0, 1), put(0, 2)]).time;
    let waiver = Some(Waiver { through, granted_at: history.view().at });
    history.commit(Index::Token, [Op::Delete(0, 1)]);
    history.feed(&store);
    let request = Missing {
        view: history.view(),
        index: Index::Token,
        waiver,
        after: None,
        limit: 9,
        with_edits: Default::default(),
    };
    assert_eq!(Vec::from_iter(store.missing(&request).unwrap().iter().map(|it| it.is_waived)), [true]);
}

#[test]
fn no_time_ends_a_missing_document() {
    let (mut history, _, store) = loaded(1);
    let arrived = history.commit(Index::Keyword, [put(1, 1)]).time;
    for millis in [600_000, 1, 86_400_000] {
        history.now = history.now.plus_millis(millis);
        history.expire();
        history.feed(&store);
        let view = history.view();
        assert_eq!(missing_since(&Search::default().run(&store, view)).dense, Some(arrived));
        let listed = store
            .missing(&Missing {
                view,
                index: Index::Dense,
                waiver: None,
                after: None,
                limit: 9,
                with_edits: Default::default(),
            })
            .unwrap();
        assert_eq!(listed.into_iter().map(|gap| (gap.id, gap.since)).collect::<Vec<_>>(), [(id(1), arrived)]);
    }
}

#[test]
fn an_old_filing_put_again_after_a_seal_is_missing_only_since_then() {
    let (mut history, _, store) = loaded(1);
    history.now = history.now.plus_millis(86_400_000);
    history.commit(Index::Token, [Op::Delete(0, 1)]);
    let arrived = history.commit(Index::Keyword, [put(0, 2)]).time;
    history.feed(&store);
    let since = missing_since(&Search::default().run(&store, history.view()));
    assert_eq!(since, PerIndex { keyword: None, dense: Some(arrived), token: Some(arrived) });
}

#[test]
fn a_list_is_full_though_its_best_hundred_thousand_rows_are_ineligible() {
    let (mut history, _, store) = loaded(0);
    let search = Search { text: "writ".into(), candidates: 10, depth: 10, ..Search::default() };
    let good =
        Filing { text: "writ writ".into(), court: 1, vector: search.vector.clone(), ..Filing::from_seed(0) };
    let poor =
        Filing { text: "writ of a far longer filing".into(), vector: vec![0.0; DENSE_DIMS], ..good.clone() };
    let best = || (100..100_100).map(|document| Op::Put(document, 1, good.clone()));
    history.commit_to_all((0..20).map(|document| Op::Put(document, 1, poor.clone())));
    history.commit(Index::Keyword, best());
    history.commit(Index::Dense, best());
    history.commit(Index::Token, (100..50_100).map(|document| Op::Delete(document, 1)));
    history.feed(&store);

    let mut expected: Vec<_> = (0..20).map(key).collect();
    expected.sort();
    for court in [None, Some(1)] {
        let gathered = Search { court, ..search.clone() }.run(&store, history.view());
        for list in [gathered.keyword, gathered.dense] {
            assert_eq!((&keys(&list)[..], list.left_out.len()), (&expected[..10], 10));
        }
    }

    let checks = Cell::new(0);
    let request = search.request(history.view(), search.statistics(&store, history.view()).unwrap());
    let stopped = store.gather(&request, &|| checks.replace(checks.get() + 1) >= 2, &mut |_| ());
    assert_eq!((stopped, checks.get()), (Err(ReadError::Stopped), 3));
}

#[test]
fn a_rare_phrase_of_common_words_binds_dense_candidates() {
    let (mut history, _, store) = loaded(0);
    let text = |document| if document % 5000 == 0 { "writ lien" } else { "lien writ" };
    let filing = |document: u32| Filing { text: text(document).into(), ..Filing::from_seed(document.into()) };
    history.commit_to_all((0..20_000).map(|document| Op::Put(document, 1, filing(document))));
    history.feed(&store);
    let search = Search { text: "\"writ lien\"".into(), ..Search::default() };
    let mut found = keys(&search.run(&store, history.view()).dense);
    let mut expected = [0, 5000, 10_000, 15_000].map(key);
    found.sort();
    expected.sort();
    assert_eq!(found, expected);
}

#[test]
fn tied_scores_fall_in_one_order_whether_or_not_a_replica_has_compacted() {
    let (mut history, _, compacted) = loaded(0);
    let twin = Filing { text: "court".into(), ..Filing::from_seed(3) };
    (0..100).for_each(|document| history.commit_to_all([Op::Put(document, 1, twin.clone())]));
    history.commit_to_all((0..30).map(|document| Op::Delete(document, 1)));
    history.expire();
    let untouched = open(&MemoryDisk::new(2));
    [&compacted, &untouched].into_iter().for_each(|store| history.feed(store));
    compact(&compacted);

    let search = Search { candidates: 50, depth: 50, ..Search::default() };
    let gathered = search.run(&compacted, history.view());
    assert_eq!(gathered, search.run(&untouched, history.view()));
    let mut expected: Vec<_> = (30..100).map(key).collect();
    expected.sort();
    assert_eq!(
        (keys(&gathered.keyword), keys(&gathered.dense)),
        (expected[..50].to_vec(), expected[..50].to_vec())
    );
}

#[test]
fn a_large_read_is_answered_in_parts() {
    let (mut history, _, store) = loaded(0);
    let long = Filing { text: " ".repeat(5 << 20), ..Filing::from_seed(0) };
    let at = history.commit(Index::Keyword, (0..3).map(|document| Op::Put(document, 1, long.clone()))).commit;
    history.feed(&store);
    let request = Read {
        index: Index::Keyword,
        at,
        text_at: at,
        seals: Some(history.newest()),
        keys: (0..3).map(key).collect(),
    };
    assert_eq!(store.read(&request, &|| false).unwrap().documents.len(), 2);
    assert_eq!(store.read(&Read { seals: None, ..request }, &|| false).unwrap().documents.len(), 3);
}

#[test]
fn a_partition_keeps_nothing_of_other_partitions_deletes() {
    let slots = SlotRange::of_partition(0, 4);
    let config = StoreConfig::new(slots, DENSE_DIMS, TOKEN_DIMS);
    let store = Store::open(std::sync::Arc::new(MemoryDisk::new(1)), config).unwrap();
    let mut history = History::new();
    history.commit_to_all((0..100).map(|document| Op::Delete(document, 1)));
    history.feed(&store);
    let own = (0..100).filter(|&document| slots.contains(key(document))).count();
    let request = Inventory { index: Index::Dense, at: history.newest().dense, after: None, limit: 100 };
    let listed = store.inventory(&request, &|| false).unwrap().len();
    assert_eq!((listed, store.layout(Index::Dense).tombstones), (own, own as u64));
}

#[test]
fn an_export_of_a_commit_fills_another_store_with_the_same_documents() {
    let (mut history, _, store) = loaded(40);
    history.commit_to_all(
        (0..20).map(|document| if document < 9 { Op::Delete(document, 1) } else { put(document, 2) }),
    );
    let backup = history.view();
    history.commit_to_all((0..40).map(|document| put(document, 3)));
    history.feed(&store);

    let mut restored = History::new();
    restored.commit_to_all([]);
    for index in Index::ALL {
        let (record, changes) = &mut restored.commits[index][0];
        let mut request = Inventory { index, at: backup.at[index], after: None, limit: 7 };
        while let page @ [.., last] = &store.inventory(&request, &|| false).unwrap()[..] {
            let keys = page.iter().filter(|entry| entry.is_held).map(|entry| entry.key).collect();
            let export = ExportPuts { index, at: request.at, keys };
            changes.puts.extend(store.export_puts(&export, &|| false).unwrap());
            record.deletes.extend(page.iter().filter_map(Stocked::delete));
            request.after = Some(last.key);
        }
    }
    let copy = open(&MemoryDisk::new(2));
    restored.feed(&copy);
    assert_eq!(Search::default().run(&copy, restored.view()), Search::default().run(&store, backup));
    for index in Index::ALL {
        assert_eq!(read(&copy, restored.view(), index, 0..40), read(&store, backup, index, 0..40));
    }
}

#[test]
fn a_search_tests_few_rows_while_an_index_is_nearly_empty() {
    const DOCUMENTS: u32 = 40_000;
    let loaded = |document| put(document, 1);
    let mut history = History::new();
    history.commit(Index::Keyword, (2..DOCUMENTS).map(loaded));
    history.commit(Index::Dense, (0..DOCUMENTS - 2).map(loaded));
    history.commit(Index::Token, (0..5).map(loaded));
    // A scan asks whether to stop after a fixed amount of work.
    let [(one_pass, its_work), (two_passes, their_work)] = [0, 5].map(|scarce_documents| {
        let config = StoreConfig { scarce_documents, ..eager_config() };
        let store = Store::open(Arc::new(MemoryDisk::new(1)), config).unwrap();
        history.feed(&store);
        let search = Search { candidates: 10, depth: 10, ..Search::default() };
        let request = search.request(history.view(), search.statistics(&store, history.view()).unwrap());
        let checks = Cell::new(0);
        let stop = || checks.replace(checks.get() + 1) == u32::MAX;
        (store.gather(&request, &stop, &mut |_| ()).unwrap(), checks.get())
    });
    assert_eq!(two_passes, one_pass);
    assert_eq!((two_passes.dense.candidates.len(), two_passes.dense.left_out.len()), (3, 12));
    assert!(their_work * 4 < its_work, "{their_work} checks against {its_work}");
}

#[test]
fn a_zero_vector_finds_the_lowest_keys_without_scoring() {
    let (history, _, store) = loaded(20_000);
    for court in [None, Some(2)] {
        let search =
            Search { vector: vec![0.0; DENSE_DIMS], court, candidates: 10, depth: 10, ..Search::default() };
        let mut request = search.request(history.view(), search.statistics(&store, history.view()).unwrap());
        (request.keyword, request.tokens) = (None, None);
        let checks = Cell::new(0);
        let stop = || checks.replace(checks.get() + 1) == u32::MAX;
        let found = keys(&store.gather(&request, &stop, &mut |_| ()).unwrap().dense);

        let passes = |document: &u32| match put(*document, 1) {
            Op::Put(.., filing) => court.is_none_or(|court| court == filing.court),
            _ => unreachable!(),
        };
        let mut expected: Vec<_> = (0..20_000).filter(passes).map(key).collect();
        expected.sort_unstable();
        assert_eq!(found, expected[..10]);
        assert!(court.is_some() || checks.get() < 5, "{} checks", checks.get());
    }
}
