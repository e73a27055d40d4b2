//! The dense stage scores every match if few documents meet a search's conditions, and takes cards to do so.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Commit, Index, View};
use tidemark_env::MemoryDisk;
use tidemark_segment::SectionWriter;
use tidemark_store::{Store, StoreConfig, Tier};
use tidemark_vector::{Directive, Generation, Reach};

use crate::{
    history::{DENSE_DIMS, Filing, History, Op, compact, eager_config, open},
    queries::Search,
};

fn open_with(disk: &MemoryDisk, sampled_one_in: usize) -> Store {
    Store::open(Arc::new(disk.clone()), StoreConfig { sampled_one_in, ..eager_config() }).unwrap()
}

/// Scores seldom tie, and lengths differ.
fn vector(random: &mut StdRng) -> Vec<f32> {
    let length = random.random_range(0.9..1.1);
    (0..DENSE_DIMS).map(|_| length * random.random_range(-1.0..1.0)).collect()
}

fn put(random: &mut StdRng, document: u32, revision: u64) -> Op {
    Op::Put(document, revision, Filing { vector: vector(random), ..Filing::from_seed(random.random()) })
}

/// Moves every row to a codebook of random cells, whose searches stop so soon that they often miss a row.
fn train(history: &mut History, generation: u32, version: u32) {
    const CELLS: usize = 512;
    let random = &mut StdRng::seed_from_u64(generation.into());
    let mut centroid = || {
        let values = vector(random).into_iter().map(|value| (100.0 * value) as i8 as u8);
        Vec::from_iter(values.chain([0; 16 - DENSE_DIMS]))
    };
    let words = |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    let mut codebook = Vec::new();
    let mut out = SectionWriter::new(&mut codebook);
    for (name, section) in [
        ("c.header", words(&[version, generation, DENSE_DIMS as u32, 0.7_f32.to_bits()])),
        ("c.cells", Vec::from_iter((0..CELLS).flat_map(|_| centroid()))),
        ("c.length", words(&[1.5_f32.to_bits(); CELLS])),
        ("c.rules", words(&[0.9_f32.to_bits(), 0, CELLS as u32])),
        ("c.long", words(&[1e3_f32.to_bits()])),
    ] {
        out.section(name, &section).unwrap();
    }
    out.finish().unwrap();
    let install = Directive::Install { codebook: codebook.into(), reach: Reach::default() };
    let moved = Directive::Move { generation: Generation(generation), below: 256 };
    history.directives = vec![install.encode(), moved.encode()];
    history.commit_to_all([]);
}

fn with_conditions(random: &mut StdRng) -> Search {
    let texts = ["court appeal", "court AND appeal", "\"court appeal\"", "lien /2 writ", "tort NOT lien"];
    let text = random.random_range(0..texts.len());
    Search {
        text: texts[text].into(),
        court: (text == 0 || random.random_bool(0.3)).then(|| random.random_range(0..4)),
        vector: vector(random),
        same_revision: random.random_bool(0.2),
        candidates: 12,
        depth: random.random_range(1..=12),
        ..Search::default()
    }
}

/// Every key is in one store's sample, so its matches are never few. No key is in the other's.
#[test]
fn cards_change_no_answer_at_any_view_while_rows_are_edited_moved_and_merged() {
    const DOCUMENTS: u32 = 2500;
    let random = &mut StdRng::seed_from_u64(1);
    let disk = MemoryDisk::new(0);
    let mut carded = open_with(&disk, usize::MAX);
    let plain = open(&MemoryDisk::new(0));
    let mut history = History::new();
    history.commit_to_all(Vec::from_iter((0..DOCUMENTS).map(|document| put(random, document, 1))));
    let mut holds = vec![history.newest()];
    history.hold(history.newest());

    for revision in 2..400 {
        let index = Index::ALL[random.random_range(0..3)];
        let mut ops = Vec::new();
        for _ in 0..random.random_range(0..60) {
            let document =
                random.random_range(0..DOCUMENTS + 200).min(random.random_range(0..DOCUMENTS + 200));
            ops.push(match random.random_range(0..20) {
                0 => Op::Delete(document, revision),
                // A document keeps going back to one vector, so its card is the same before and after another's.
                1..10 => put(&mut StdRng::seed_from_u64(document.into()), document, revision),
                _ => put(random, document, revision),
            });
        }
        history.floor = history.newest().map(|newest| Commit(newest.0.saturating_sub(10)));
        history.commit(index, ops);
        if revision % 100 == 0 {
            train(&mut history, revision as u32 / 100, 7);
        }
        if revision % 70 == 0 {
            holds.push(history.newest());
            history.hold(history.newest());
        }
        history.feed(&plain);
        // Several commits come in one step.
        if random.random_bool(0.6) {
            continue;
        }
        for index in Index::ALL {
            carded.apply(index, &history.commits[index][carded.applied()[index].0 as usize..]);
            while carded.maintain(index, Tier::Memory).unwrap() {}
        }
        if random.random_bool(0.1) {
            compact(&carded);
            drop(carded);
            carded = open_with(&disk, usize::MAX);
            carded.warm_up().unwrap();
        }
        let recent =
            history.newest().map(|newest| Commit(newest.0.saturating_sub(random.random_range(0..8)).max(1)));
        for at in [history.newest(), recent, holds[random.random_range(0..holds.len())]] {
            let view = View { at, seals: history.newest() };
            let search = Search { exact: true, ..with_conditions(random) };
            assert_eq!(search.run(&carded, view), search.run(&plain, view), "revision {revision} at {at:?}");
        }
    }
}

/// Every document has "lien", and those of court 0 to 3 number 7,400, 350, 150 and 100.
fn filing_of_uneven_courts(random: &mut StdRng, document: u32, revision: u64) -> Op {
    let court = [100, 250, 600].iter().filter(|&&end| document < end).count() as u32;
    let filing = Filing { court, text: "lien".into(), vector: vector(random), ..Filing::from_seed(0) };
    Op::Put(document, revision, filing)
}

/// A filter alone and one with required words, each with a sample that makes about 3,000 matches few.
const CONDITIONS: [(&str, usize); 2] = [("lien", 700), ("lien NOT writ", 1400)];

/// For each court, how many of 30 searches are not exact.
fn inexact_by_court(store: &Store, view: View, text: &str) -> [usize; 4] {
    let random = &mut StdRng::seed_from_u64(3);
    [0, 1, 2, 3].map(|court| {
        let mut is_inexact = || {
            let search = Search {
                text: text.into(),
                court: Some(court),
                vector: vector(random),
                candidates: 100,
                depth: 100,
                ..Search::default()
            };
            search.run(store, view).dense != Search { exact: true, ..search }.run(store, view).dense
        };
        (0..30).filter(|_| is_inexact()).count()
    })
}

#[test]
fn few_matches_or_an_earlier_codebook_make_a_search_exact() {
    let random = &mut StdRng::seed_from_u64(2);
    let mut history = History::new();
    history.commit_to_all(Vec::from_iter(
        (0..8000).map(|document| filing_of_uneven_courts(random, document, 1)),
    ));
    train(&mut history, 1, 5);
    let held = history.view();
    train(&mut history, 2, 7);
    for (text, sampled_one_in) in CONDITIONS {
        let store = open_with(&MemoryDisk::new(0), sampled_one_in);
        history.feed(&store);
        let before = inexact_by_court(&store, held, text);
        assert_eq!(before, [0; 4]);
        let after = inexact_by_court(&store, history.view(), text);
        assert!(after[0] > 0 && after[1..] == [0; 3], "{after:?}");
    }
}

/// A court loses documents until its matches are few. Dead rows stay in one store, and go from the other.
#[test]
fn dead_rows_have_no_say_in_whether_matches_are_few() {
    CONDITIONS.into_iter().for_each(|(text, sampled_one_in)| empty_a_court(text, sampled_one_in));
}

fn empty_a_court(text: &str, sampled_one_in: usize) {
    let random = &mut StdRng::seed_from_u64(4);
    let [merged, unmerged] = [(); 2].map(|()| open_with(&MemoryDisk::new(0), sampled_one_in));
    let mut history = History::new();
    history.commit_to_all(Vec::from_iter(
        (0..8000).map(|document| filing_of_uneven_courts(random, document, 1)),
    ));
    train(&mut history, 1, 7);
    let mut inexact = Vec::new();
    for first in (600..7600).step_by(500) {
        history.commit_to_all((first..first + 500).map(|document| Op::Delete(document, 1)));
        history.expire();
        history.feed(&merged);
        history.feed(&unmerged);
        compact(&merged);
        let counts = [&merged, &unmerged].map(|store| inexact_by_court(store, history.view(), text)[0]);
        assert_eq!(counts[0], counts[1], "with {} left", 7500 - first);
        inexact.push(counts[0]);
    }
    assert!(inexact[0] > 0 && inexact.last() == Some(&0), "{inexact:?}");
}
