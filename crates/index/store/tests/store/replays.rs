//! An approximate dense search at old commits loses the candidates that were sealed since, and no others.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Index, View};
use tidemark_env::MemoryDisk;
use tidemark_vector::{Corpus, Directive, Generation, Sample};

use crate::{
    history::{DENSE_DIMS, History, Op, coarse_vector, key, open, put},
    queries::{Search, keys},
};

#[test]
fn later_seals_displace_no_dense_candidate() {
    const DOCUMENTS: u32 = 6000;
    let (random, store, mut history) =
        (&mut StdRng::seed_from_u64(1), open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all((0..DOCUMENTS).map(|document| put(document, 1)));
    history.feed(&store);
    let mut sample = Sample::new(DENSE_DIMS);
    store.sample(3000, &mut sample);
    let install = tidemark_vector::train(Generation(1), &sample, 256, 1, &|| false).unwrap();
    let generation = Generation(1);
    let directives = [
        install,
        Directive::Tolerate { generation, tolerance: 0.9 },
        Directive::Move { generation, below: 256 },
    ];
    history.directives = directives.iter().map(Directive::encode).collect();
    history.commit_to_all([]);
    history.feed(&store);

    let first = history.view();
    let search = |number| Search {
        vector: coarse_vector(random, DENSE_DIMS),
        court: (number % 2 == 0).then_some(1),
        candidates: 100,
        depth: 100,
        ..Search::default()
    };
    let searches: Vec<Search> = (0..60).map(search).collect();
    let dense = |search: &Search, view| keys(&search.run(&store, view).dense);
    let mut lists: Vec<_> = searches.iter().map(|search| dense(search, first)).collect();
    let exact = searches.iter().map(|search| dense(&Search { exact: true, ..search.clone() }, first));
    assert!(
        exact.zip(&lists).filter(|(exact, list)| exact != *list).count() > 10,
        "too few miss a neighbour"
    );

    for (index, share) in [(Index::Keyword, 0.02), (Index::Dense, 0.2), (Index::Token, 0.6)] {
        let sealed: Vec<u32> = (0..DOCUMENTS).filter(|_| random.random_bool(share)).collect();
        history.commit(index, sealed.iter().map(|&document| Op::Delete(document, 1)));
        history.feed(&store);
        let sealed: Vec<_> = sealed.into_iter().map(key).collect();
        for (search, list) in searches.iter().zip(&mut lists) {
            let later = dense(search, View { seals: history.newest(), ..first });
            list.retain(|key| !sealed.contains(key));
            assert!(later.len() == 100 && later.starts_with(list), "after sealing in {index}");
            *list = later;
        }
    }
}
