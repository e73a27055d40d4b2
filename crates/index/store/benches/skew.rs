//! What a lagging index costs a search: when the best rows are ineligible, and when very many are missing.
//!
//!     cargo bench -p tidemark-store --bench skew

#[allow(dead_code)]
#[path = "../tests/store/history.rs"]
mod history;
#[allow(dead_code)]
#[path = "../tests/store/queries.rs"]
mod queries;

use std::time::{Duration, Instant};

use history::{Filing, History, Op, compact, open};
use queries::Search;
use tidemark_core::{Commit, Index, View};
use tidemark_env::MemoryDisk;
use tidemark_requests::{GetDocument, Missing};
use tidemark_store::{Store, Tier};

const COMMIT_DOCUMENTS: u32 = 1000;
const RUNS: u64 = 21;

/// `work` is given the run's number.
fn median(mut work: impl FnMut(u64)) -> Duration {
    let mut time = |run| {
        let started = Instant::now();
        work(run);
        started.elapsed()
    };
    let mut times: Vec<Duration> = (0..RUNS).map(&mut time).collect();
    times.sort_unstable();
    times[times.len() / 2]
}

fn load(
    history: &mut History,
    store: &Store,
    indexes: &[Index],
    documents: &[u32],
    filing: &dyn Fn(u32) -> Filing,
) {
    for documents in documents.chunks(COMMIT_DOCUMENTS as usize) {
        history.now = history.now.plus_millis(40);
        for index in Index::ALL {
            let documents = if indexes.contains(&index) { documents } else { &[] };
            history.commit(index, documents.iter().map(|&document| Op::Put(document, 1, filing(document))));
            history.feed(store);
            store.maintain(index, Tier::Memory).unwrap();
        }
    }
}

fn best_rows_ineligible(ineligible: u32) {
    let (mut history, store) = (History::new(), open(&MemoryDisk::new(1)));
    let search = Search { text: "writ".into(), candidates: 100, depth: 100, ..Search::default() };
    let ordinary = |document: u32| Filing::from_seed(document.into());
    let vector: Vec<f32> = search.vector.iter().map(|value| value * 4.0).collect();
    let best = |document| Filing { text: "writ ".repeat(9), vector: vector.clone(), ..ordinary(document) };
    let documents: Vec<u32> = (0..100_000 + ineligible).collect();
    load(&mut history, &store, &Index::ALL, &documents[..100_000], &ordinary);
    load(&mut history, &store, &[Index::Keyword, Index::Dense], &documents[100_000..], &best);
    compact(&store);
    let found = search.run(&store, history.view()).keyword.candidates.len();
    let time = median(|_| drop(search.run(&store, history.view())));
    println!("the best {ineligible} rows ineligible in both stages: {found} candidates in {time:.1?}");
}

fn many_missing(missing: u32) {
    let (mut history, store) = (History::new(), open(&MemoryDisk::new(1)));
    let filing = Filing::from_seed(1);
    let documents: Vec<u32> = (0..missing + 100_000).collect();
    load(&mut history, &store, &[Index::Keyword], &documents, &|_| filing.clone());
    let before_catching_up = history.view();
    load(&mut history, &store, &[Index::Dense, Index::Token], &documents[..100_000], &|_| filing.clone());

    for (name, view) in [("newest", history.view()), ("older", before_catching_up)] {
        // Each run has its own view, so that none is answered from memory.
        let view = |run| {
            let mut at = view.at;
            at.keyword = Commit(at.keyword.0 - run);
            View { at, seals: history.newest() }
        };
        let since = median(|run| {
            let reply = store
                .get_document(&GetDocument { view: view(run), key: None, gaps: Default::default() })
                .unwrap();
            assert!(!reply.gaps.token.is_empty());
        });
        let page = median(|run| {
            let request = Missing {
                view: view(run),
                index: Index::Token,
                waiver: None,
                after: None,
                limit: 1000,
                with_edits: Default::default(),
            };
            assert_eq!(store.missing(&request).unwrap().len(), 1000);
        });
        println!(
            "{missing} missing, {name} view: missing_since in {since:.1?}, a page of 1,000 in {page:.1?}"
        );
    }
}

fn main() {
    if std::env::args().any(|argument| argument == "--bench") {
        [0, 1000, 100_000].into_iter().for_each(best_rows_ineligible);
        [10_000, 500_000, 2_500_000].into_iter().for_each(many_missing);
    }
}
