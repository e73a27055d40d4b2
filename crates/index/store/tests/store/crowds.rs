//! A crowd of the best rows that is missing or sealed is passed over in bulk, and changes no answer.

use std::cell::Cell;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{DocKey, Index, View};
use tidemark_env::MemoryDisk;
use tidemark_store::{Store, Tier};
use tidemark_vector::{Corpus, Directive, Generation, Sample};

use crate::{
    doubts::{doubt, settle},
    history::{DENSE_DIMS, Filing, History, Op, compact, key, open, put},
    queries::{Search, keys},
};

#[test]
fn a_crowd_is_left_out_while_missing_and_skipped_only_in_views_that_have_sealed_it() {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    let search = Search { candidates: 100, depth: 100, ..Search::default() };
    let dense = |view| search.run(&store, view).dense;
    history.commit_to_all((0..2000).map(|document| put(document, 1)));
    history.feed(&store);
    let ordinary = keys(&dense(history.view()));

    // The later in the crowd, the better. It has many more rows than are tested at a time.
    let crowd = 10_000..20_000;
    let member = |document: u32| {
        let vector = search.vector.iter().map(|value| value * (3.0 + document as f32 / 5000.0)).collect();
        Op::Put(document, 1, Filing { vector, ..Filing::from_seed(0) })
    };
    let best_of_crowd: Vec<_> = crowd.clone().rev().take(100).map(key).collect();
    for index in [Index::Keyword, Index::Dense] {
        history.commit(index, crowd.clone().map(member));
    }
    history.commit(Index::Token, [member(10_007)]);
    history.feed(&store);
    let missing = dense(history.view());
    assert_eq!(keys(&missing), [&[key(10_007)], &ordinary[..99]].concat());
    assert_eq!(Vec::from_iter(missing.left_out.iter().map(|left_out| left_out.key)), best_of_crowd);

    history.commit(Index::Token, crowd.clone().map(member));
    history.feed(&store);
    let whole = history.view();
    for index in [Index::Keyword, Index::Dense] {
        history.commit(index, crowd.clone().map(|document| Op::Delete(document, 1)));
        history.feed(&store);
        // The second search skips what the first found to be sealed.
        for _ in 0..2 {
            assert_eq!(keys(&dense(history.view())), ordinary);
            assert_eq!(keys(&dense(whole)), best_of_crowd);
            assert_eq!(keys(&dense(View { seals: history.newest(), ..whole })), ordinary);
        }
    }
}

/// A store of ordinary documents and 10,000 that have only the word `writ`, and so tie.
fn with_tied_crowd() -> (Store, History) {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    let filing = |text: &str| Filing { text: text.into(), ..Filing::from_seed(0) };
    history.commit_to_all((0..300).map(|document| {
        Op::Put(document, 1, filing(&format!("writ{}", " of".repeat(1 + document as usize))))
    }));
    history.commit_to_all((10_000..20_000).map(|document| Op::Put(document, 1, filing("writ"))));
    history.feed(&store);
    (store, history)
}

#[test]
fn a_list_goes_on_past_its_depth_while_scores_tie() {
    let (store, history) = with_tied_crowd();
    let search = Search { text: "writ".into(), candidates: 100, depth: 20, ..Search::default() };
    let mut crowd = Vec::from_iter((10_000..20_000).map(key));
    crowd.sort_unstable();
    assert_eq!(keys(&search.run(&store, history.view()).keyword), crowd[..100]);
}

#[test]
fn a_sealed_crowd_of_keyword_rows_is_scored_only_once() {
    for index in Index::ALL {
        let (store, mut history) = with_tied_crowd();
        let search = Search { text: "writ".into(), candidates: 10, depth: 10, ..Search::default() };
        let (whole, before) = (history.view(), keys(&search.run(&store, history.view()).keyword));
        history.commit(index, (10_000..20_000).map(|document| Op::Delete(document, 1)));
        history.feed(&store);

        // A search asks whether to stop after every so much work.
        let work = || {
            let mut request =
                search.request(history.view(), search.statistics(&store, history.view()).unwrap());
            (request.dense, request.tokens) = (None, None);
            let checks = Cell::new(0);
            let stop = || checks.replace(checks.get() + 1) == u32::MAX;
            let found = keys(&store.gather(&request, &stop, &mut |_| ()).unwrap().keyword);
            assert_eq!(found, Vec::from_iter((0..10).map(key)));
            checks.get()
        };
        let (first, second) = (work(), work());
        assert!(second + 5 <= first, "{first} and then {second}");
        assert_eq!(keys(&search.run(&store, whole).keyword), before);
    }
}

/// Searches learn of withheld rows a few at a time, and of a sealed crowd at once. The table of cells still has entries of both.
#[test]
fn what_searches_have_learnt_to_skip_changes_no_list_at_any_view() {
    const DOCUMENTS: u32 = 6000;
    let random = &mut StdRng::seed_from_u64(1);
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    let mut near =
        |centre: f32| Vec::from_iter((0..DENSE_DIMS).map(|_| centre + random.random_range(-0.7..0.7)));
    let is_in_crowd = |document: &u32| document % 5 == 1;
    let mut put = |document: u32, revision| {
        let vector = near(if is_in_crowd(&document) { 1.0 } else { 0.0 });
        Op::Put(document, revision, Filing { vector, ..Filing::from_seed(document.into()) })
    };
    history.commit_to_all(Vec::from_iter((0..DOCUMENTS).map(|document| put(document, 1))));
    history.feed(&store);
    let (mut sample, generation) = (Sample::new(DENSE_DIMS), Generation(1));
    store.sample(3000, &mut sample);
    let install = tidemark_vector::train(generation, &sample, 64, 1, &|| false).unwrap();
    history.directives = [install, Directive::Move { generation, below: 256 }].map(|it| it.encode()).into();
    history.commit_to_all([]);

    let withheld = || (0..DOCUMENTS).step_by(2);
    let steps = [
        (vec![Index::Keyword], vec![]),
        (vec![Index::Keyword], withheld().map(|document| doubt(document, 1)).collect()),
        (vec![Index::Token], (0..DOCUMENTS).filter(is_in_crowd).map(|it| Op::Delete(it, 1)).collect()),
        (Index::ALL.to_vec(), (0..DOCUMENTS).step_by(7).map(|document| put(document, 2)).collect()),
        (vec![Index::Keyword], withheld().step_by(2).map(settle).collect()),
    ];
    let searches = Vec::from_iter((0..30).map(|number| Search {
        text: ["court appeal", "motion tort", "\"court appeal\""][number % 3].into(),
        vector: near([0.0, 1.0][number % 2]),
        candidates: 50,
        depth: 50,
        ..Search::default()
    }));
    let mut views = Vec::new();
    for (indexes, ops) in steps {
        indexes.into_iter().for_each(|index| _ = history.commit(index, ops.clone()));
        views.push(history.view());
        let unlearnt = open(&MemoryDisk::new(0));
        [&store, &unlearnt].into_iter().for_each(|store| history.feed(store));
        for is_compacted in [false, true] {
            if is_compacted {
                compact(&store);
            }
            searches.iter().for_each(|search| _ = search.run(&store, history.view()));
            while store.maintain(Index::Dense, Tier::Disk).unwrap() {}
            for (view, search) in views.iter().flat_map(|&view| searches.iter().map(move |it| (view, it))) {
                assert_eq!(search.run(&store, view), search.run(&unlearnt, view), "{view:?}");
            }
        }
    }
    assert!(store.searches_by_table() > 300, "{}", store.searches_by_table());
}

fn install_codebook(store: &Store, history: &mut History) {
    history.feed(store);
    let (mut sample, generation) = (Sample::new(DENSE_DIMS), Generation(1));
    store.sample(3000, &mut sample);
    let install = tidemark_vector::train(generation, &sample, 64, 1, &|| false).unwrap();
    let tolerate = Directive::Tolerate { generation, tolerance: 0.3 };
    history.directives =
        [install, tolerate, Directive::Move { generation, below: 256 }].map(|it| it.encode()).into();
    history.commit_to_all([]);
}

/// Searches among 20,000 near-duplicates that lie so far apart, while they are missing, whole and then sealed.
/// It returns a digest of the lists, and the most rows that a search of plain words handled one by one once others had met the crowd.
fn search_near_duplicates(spread: f32) -> (String, u64) {
    const ORDINARY: u32 = 20_000;
    let random = &mut StdRng::seed_from_u64(2);
    let mut near = |centre: f32, spread: f32| {
        Vec::from_iter((0..DENSE_DIMS).map(|_| centre + spread * random.random_range(-1.0..1.0)))
    };
    let puts = Vec::from_iter((0..2 * ORDINARY).map(|document| {
        let (text, vector) = match document < ORDINARY {
            true => ("court appeal", near(0.0, 1.0)),
            false => (if document % 5 < 2 { "lien waiver" } else { "writ" }, near(1.0, spread)),
        };
        Op::Put(document, 1, Filing { text: text.into(), vector, ..Filing::from_seed(document.into()) })
    }));
    let (ordinary, crowd) = puts.split_at(ORDINARY as usize);
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all(ordinary.to_vec());
    install_codebook(&store, &mut history);

    let searches = Vec::from_iter((0..12).map(|number| Search {
        // The crowd has every match of the phrase, however far the vector is from it.
        text: ["court", "court", "\"lien waiver\""][number % 3].into(),
        vector: near(if number % 6 == 5 { -1.0 } else { 1.0 }, 0.5),
        court: (number % 4 == 1).then_some(2),
        exact: number % 12 == 7,
        candidates: 50,
        depth: 50,
        ..Search::default()
    }));
    let every = |step, ops: &[Op]| Vec::from_iter(ops.iter().step_by(step).cloned());
    let steps = [
        vec![
            (Index::Keyword, crowd[200..].to_vec()),
            (Index::Dense, crowd.to_vec()),
            (Index::Token, every(999, crowd)),
        ],
        vec![(Index::Keyword, crowd[..200].to_vec()), (Index::Token, every(500, crowd))],
        vec![(Index::Token, crowd.to_vec())],
        vec![(Index::Token, (ORDINARY + 300..2 * ORDINARY).map(|it| Op::Delete(it, 1)).collect())],
    ];
    let (mut views, mut lists, mut most_lone_rows) = (Vec::new(), Vec::new(), 0);
    for step in steps {
        step.into_iter().for_each(|(index, ops)| _ = history.commit(index, ops));
        history.feed(&store);
        let run = |view| {
            Vec::from_iter(searches.iter().map(|search| {
                let before = store.lone_dense_rows();
                (search.run(&store, view).dense, store.lone_dense_rows() - before)
            }))
        };
        let first = Vec::from_iter(run(history.view()).into_iter().map(|(list, _)| list));
        while store.maintain(Index::Dense, Tier::Disk).unwrap() {}
        run(history.view());
        let plain =
            run(history.view()).into_iter().zip(&searches).filter(|(_, search)| !search.query().binds());
        most_lone_rows = plain.map(|((_, rows), _)| rows).fold(most_lone_rows, u64::max);
        views.push(history.view());
        lists.push(first);
        for (&view, lists) in views.iter().zip(&lists) {
            assert!(run(view).iter().map(|(list, _)| list).eq(lists), "{view:?}");
        }
    }
    assert!(store.searches_by_table() > 50, "{}", store.searches_by_table());
    let listed = lists.iter().flatten().flat_map(|list| {
        let left_out = list.left_out.iter().map(|it| (it.key.0, it.score.to_bits()));
        list.candidates.iter().map(|it| (it.key.0, it.score.to_bits())).chain(left_out)
    });
    let digest = DocKey::of(&format!("{:?}", Vec::from_iter(listed)));
    (format!("{:032x}", u128::from_be_bytes(digest.0)), most_lone_rows)
}

/// The digests are those of a search that handles every row by itself. Holds replay only while they stay.
#[test]
fn near_duplicates_are_sifted_in_bulk_and_give_the_same_lists() {
    for (spread, expected) in [
        (0.0, "cdccb02c7c38b1a462ecd54c819d97bf"),
        (0.003, "94da75f4aa04d647b6b69c153d48d6ce"),
        (0.1, "500236bb6cc3101cb2bfac07dd15c652"),
    ] {
        let (digest, most_lone_rows) = search_near_duplicates(spread);
        assert_eq!(digest, expected, "{spread}");
        assert!(most_lone_rows < 10_000, "{most_lone_rows} at {spread}");
    }
}

/// Its matches seem common enough for a scan to meet soon, but the rows near the query have none.
#[test]
fn a_phrase_that_only_a_far_crowd_has_does_not_have_every_row_tested() {
    const DOCUMENTS: u32 = 50_000;
    let random = &mut StdRng::seed_from_u64(3);
    let puts = Vec::from_iter((0..DOCUMENTS).map(|document| {
        let (text, centre, spread) =
            if document % 5 == 1 { ("lien waiver", 1.0, 0.1) } else { ("court appeal", 0.0, 1.0) };
        let vector = (0..DENSE_DIMS).map(|_| centre + spread * random.random_range(-1.0..1.0)).collect();
        Op::Put(document, 1, Filing { text: text.into(), vector, ..Filing::from_seed(document.into()) })
    }));
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all(puts[..2000].to_vec());
    install_codebook(&store, &mut history);
    history.commit_to_all(puts[2000..].to_vec());
    history.feed(&store);

    let (text, vector) = ("\"lien waiver\"".into(), vec![-1.0; DENSE_DIMS]);
    let search = Search { text, vector, candidates: 50, depth: 50, ..Search::default() };
    let found = keys(&search.run(&store, history.view()).dense);
    assert!(store.lone_dense_rows() < u64::from(DOCUMENTS / 4), "{}", store.lone_dense_rows());
    let best = keys(&Search { exact: true, ..search }.run(&store, history.view()).dense);
    assert!(found.iter().filter(|key| best.contains(key)).count() >= 45);
}

/// Their merit ties below their score, so no list has them until the pass ends, and none can be dropped by its key.
#[test]
#[should_panic = "one by one"]
fn copies_whose_sketch_promises_too_little_are_sifted_in_bulk() {
    const COPIES: u32 = 12_000;
    let random = &mut StdRng::seed_from_u64(4);
    let mut near =
        |centre: f32| Vec::from_iter((0..DENSE_DIMS).map(|_| centre + random.random_range(-1.0..1.0)));
    let put = |document: u32, vector| Op::Put(document, 1, Filing { vector, ..Filing::from_seed(0) });
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all(Vec::from_iter((0..3000).map(|document| put(document, near(0.0)))));
    install_codebook(&store, &mut history);
    history.commit_to_all((3000..3000 + COPIES).map(|document| put(document, vec![0.5; DENSE_DIMS])));
    history.feed(&store);
    for _ in 0..400 {
        let before = store.lone_dense_rows();
        Search { vector: near(0.7), candidates: 50, depth: 50, ..Search::default() }
            .run(&store, history.view());
        let rows = store.lone_dense_rows() - before;
        assert!(rows < COPIES.into(), "{rows} rows were handled one by one");
    }
}
