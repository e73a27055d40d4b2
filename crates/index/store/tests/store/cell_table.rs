//! The table of cells gives the same dense lists as the segments, at every view and whatever happens to the rows.

use std::{ops::Bound, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Commit, Condition, Filter, Index, Scalar, View};
use tidemark_env::MemoryDisk;
use tidemark_store::{Store, StoreConfig, Tier};
use tidemark_vector::{Corpus, Directive, Sample};

use crate::{
    history::{DENSE_DIMS, Filing, History, Op, compact, eager_config, open, restart},
    queries::Search,
};

const DOCUMENTS: u32 = 12_000;
const RETAINED_COMMITS: u64 = 40;

fn vector(random: &mut StdRng) -> Vec<f32> {
    (0..DENSE_DIMS).map(|_| random.random_range(-1.0..1.0)).collect()
}

/// The field `f` has more values than there are tags. Where `is_odd`, it may be missing or a list.
fn put(document: u32, revision: u64, is_odd: bool, random: &mut StdRng) -> Op {
    let mut value = || random.random_range(0..600);
    let other_field = match value() % 30 {
        0 if is_odd => None,
        1 if is_odd => Some(format!("[{},{}]", value(), value())),
        _ => Some(value().to_string()),
    };
    // Some vectors tie.
    let filing = Filing::from_seed(random.random());
    let vector = if random.random_bool(0.2) { filing.vector.clone() } else { vector(random) };
    Op::Put(document, revision, Filing { other_field, vector, ..filing })
}

fn any_filter(random: &mut StdRng) -> Filter {
    let courts = (0..random.random_range(1..3)).map(|_| Scalar::Integer(random.random_range(0..4)));
    let courts = ("court".into(), Condition::AnyOf(courts.collect()));
    let first = random.random_range(0..400);
    let ends =
        [first, first + random.random_range(100..400)].map(|end| Bound::Included(Scalar::Integer(end)));
    let [low, high] = ends;
    let range = ("f".into(), Condition::Range(low, high));
    Filter(match random.random_range(0..5) {
        0 | 1 => vec![],
        2 => vec![courts],
        3 => vec![range],
        _ => vec![courts, range],
    })
}

/// The next step of a move, or now and then another change of the codebook.
pub fn directive(store: &Store, random: &mut StdRng) -> Option<Directive> {
    let assignment = store.assignment().0;
    let generation = assignment.newest();
    if let Some(moved) = assignment.moved() {
        return Some(Directive::Move { generation, below: moved + 32 });
    }
    match random.random_range(0..60) {
        0 => Some(install(store, random)),
        1 | 2 => {
            Some(Directive::Settle { generation, shares: 0..256, least_fit: random.random_range(0.5..0.9) })
        }
        3 => {
            let centroids = Vec::from_iter(
                (0..16 * 16)
                    .map(|at| if at % 16 < DENSE_DIMS { random.random_range(-99..99_i8) as u8 } else { 0 }),
            );
            Some(Directive::AddCells { generation, centroids: centroids.into(), lengths: vec![3.0; 16] })
        }
        4 => Some(Directive::Tolerate { generation, tolerance: random.random_range(0.05..0.9) }),
        _ => None,
    }
}

pub fn install(store: &Store, random: &mut StdRng) -> Directive {
    let mut sample = Sample::new(DENSE_DIMS);
    store.sample(3000, &mut sample);
    let generation = store.assignment().0.newest().retrained();
    tidemark_vector::train(generation, &sample, random.random_range(16..100), random.random(), &|| false)
        .unwrap()
}

/// Returns the share of the searches that read the table: of those with no filter, and of the rest.
fn compare(seed: u64) -> [f64; 2] {
    let random = &mut StdRng::seed_from_u64(seed);
    let disk = MemoryDisk::new(0);
    let mut tabled = open(&disk);
    let config = StoreConfig { min_projected_rows: u32::MAX, ..eager_config() };
    let plain = Store::open(Arc::new(MemoryDisk::new(0)), config).unwrap();
    let mut history = History::new();
    history.commit_to_all((0..DOCUMENTS).map(|document| put(document, 1, false, random)));
    history.feed(&plain);
    history.directives.push(install(&plain, random).encode());
    history.commit_to_all([]);

    let mut holds = Vec::new();
    let mut counts = [[0.0; 2]; 2];
    for revision in 2..350 {
        // Each index gets its own edits, of a few hot documents and of any others. A delete of all but the last revision seals.
        for index in Index::ALL {
            if random.random_bool(0.3) {
                continue;
            }
            let ops = Vec::from_iter((0..random.random_range(0..150)).map(|_| {
                let among = [10, 300, DOCUMENTS + 500][random.random_range(0..3)];
                let document = random.random_range(0..among);
                match random.random_bool(0.03) {
                    true => Op::Delete(document, revision - 1),
                    false => put(document, revision, revision % 50 > 45, random),
                }
            }));
            if index == Index::Dense {
                history.feed(&plain);
                history.directives.extend(directive(&plain, random).map(|it| it.encode()));
            }
            history.floor[index] = Commit(history.newest()[index].0.saturating_sub(RETAINED_COMMITS));
            history.commit(index, ops);
        }
        // Steps take in one commit or several.
        if random.random_bool(0.3) {
            continue;
        }
        history.feed(&plain);
        for index in Index::ALL {
            tabled.apply(index, &history.commits[index][tabled.applied()[index].0 as usize..]);
            for store in [&tabled, &plain] {
                while store.maintain(index, Tier::Memory).unwrap() {}
            }
        }
        match random.random_range(0..100) {
            0 => {
                tabled = restart(tabled, &disk);
                history.feed(&tabled);
            }
            1..5 => compact(&tabled),
            5..8 => {
                holds.push(history.newest());
                history.hold(history.newest());
            }
            _ => drop(tabled.maintain(Index::Dense, Tier::Disk).unwrap()),
        }

        for _ in 0..6 {
            let newest = history.newest();
            let together = random.random_range(0..=[0, 3, 30][random.clone().random_range(0..3)]);
            let mut at = newest.map(|commit| {
                let apart = [0, 2, 10, 40][random.random_range(0..4)];
                let back = (together + random.random_range(0..=apart)).min(RETAINED_COMMITS);
                Commit(commit.0.saturating_sub(back).max(1))
            });
            if !holds.is_empty() && random.random_bool(0.05) {
                at = holds[random.random_range(0..holds.len())];
            }
            let view = View { at, seals: newest };
            let depth = [5, 100, 600][random.random_range(0..3)];
            let search = Search { vector: vector(random), candidates: 100, depth, ..Search::default() };
            let mut request = search.request(view, Default::default());
            (request.keyword, request.filter) = (None, Arc::new(any_filter(random)));
            request.same_revision = random.random_bool(0.1);
            let before = tabled.searches_by_table();
            let [found, expected] =
                [&tabled, &plain].map(|store| store.gather(&request, &|| false, &mut |_| ()).unwrap().dense);
            assert!(found == expected, "seed {seed}, revision {revision} at {view:?}, {:?}", request.filter);
            let [served, all] = &mut counts[usize::from(!request.filter.0.is_empty())];
            *served += (tabled.searches_by_table() - before) as f64;
            *all += 1.0;
        }
    }
    assert_eq!(plain.searches_by_table(), 0);
    counts.map(|[served, all]| served / all)
}

#[test]
fn the_table_and_the_segments_give_the_same_lists_at_every_view() {
    let seeds = std::env::var("TIDEMARK_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let served = compare(seed);
        assert!(served[0] > 0.5 && served[1] > 0.3, "seed {seed}: the table served only {served:?}");
    }
}
