//! Filtered dense search gives the same answers through copied fields and links as through look-ups, while the
//! two indexes are edited apart from each other.

use std::{ops::Bound, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Commit, Condition, Filter, Index, Scalar};
use tidemark_env::MemoryDisk;
use tidemark_store::{Store, StoreConfig, Tier};

use crate::{
    history::{DENSE_DIMS, History, Op, coarse_vector, compact, eager_config, open, put},
    queries::Search,
};

#[test]
fn copied_fields_never_hide_a_match() {
    compare_with_look_ups(&Search::default().text, 200);
}

#[test]
fn links_to_dense_rows_never_hide_a_match() {
    compare_with_look_ups("(court OR appeal OR breach) /9 (court OR appeal OR breach)", 10);
}

fn compare_with_look_ups(text: &str, least_found: usize) {
    const DOCUMENTS: u32 = 1500;
    let random = &mut StdRng::seed_from_u64(1);
    let copying = open(&MemoryDisk::new(0));
    let plain = Store::open(
        Arc::new(MemoryDisk::new(0)),
        StoreConfig { min_projected_rows: u32::MAX, ..eager_config() },
    )
    .unwrap();
    let mut history = History::new();
    history.commit_to_all((0..DOCUMENTS).map(|document| put(document, 1)));

    for revision in 2..600 {
        let index = [Index::Keyword, Index::Dense][random.random_range(0..2)];
        let ops = (0..random.random_range(0..5)).map(|_| {
            let document = random.random_range(0..DOCUMENTS).min(random.random_range(0..DOCUMENTS));
            if random.random_bool(0.05) { Op::Delete(document, 1) } else { put(document, revision) }
        });
        // Every dense commit is held, so that some searches are below the floor, which the copies don't serve.
        let newest = history.newest().dense.0;
        (history.floor.dense, history.held.dense) =
            (Commit(newest.saturating_sub(20)), (1..=newest).map(Commit).collect());
        history.commit(index, ops.collect::<Vec<_>>());
        for store in [&copying, &plain] {
            history.feed(store);
            while store.maintain(index, Tier::Memory).unwrap() {}
        }
        match random.random_range(0..100) {
            0 => compact(&copying),
            1..20 => drop(copying.maintain(Index::Dense, Tier::Disk).unwrap()),
            _ => {}
        }

        let mut view = history.view();
        for index in [Index::Keyword, Index::Dense] {
            let back = [0, 0, 3, 30, 1000][random.random_range(0..5)];
            view.at[index] = Commit(view.at[index].0.saturating_sub(random.random_range(0..=back)).max(1));
        }
        let vector = coarse_vector(random, DENSE_DIMS);
        let search = Search { text: text.into(), vector, ..Search::default() };
        let mut request = search.request(view, search.statistics(&plain, view).unwrap());
        request.filter = Arc::new(any_filter(random));
        let [found, expected] =
            [&copying, &plain].map(|store| store.gather(&request, &|| false, &mut |_| ()).unwrap().dense);
        assert!(found.candidates.len() > least_found);
        assert!(found == expected, "revision {revision} at {view:?}, {:?}", request.filter);
    }
}

/// Names one court, or some with one of them twice, or a range, or both.
fn any_filter(random: &mut StdRng) -> Filter {
    let (number, other) = (random.random_range(0..4_u8), random.random_range(0..6_u8));
    let court = Scalar::Integer(number.into());
    let some =
        Condition::AnyOf(vec![court.clone(), Scalar::Float(number.into()), Scalar::Integer(other.into())]);
    let range = Condition::Range(
        Bound::Included(court.clone()),
        Bound::Excluded(Scalar::Integer((number + 2).into())),
    );
    let conditions = match random.random_range(0..5) {
        0 | 1 => vec![Condition::AnyOf(vec![court])],
        2 => vec![some],
        3 => vec![range],
        _ => vec![some, range],
    };
    Filter(conditions.into_iter().map(|condition| ("court".into(), condition)).collect())
}
