//! A large commit is built in parts. This test has a process to itself, since it measures the peak.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "store/history.rs"]
mod history;
#[path = "../../text/tests/peak/mod.rs"]
mod peak;

use history::{Filing, History, Op, open};
use peak::peak_kib;
use tidemark_core::Index;
use tidemark_env::MemoryDisk;

#[test]
fn a_commit_of_the_shortest_values_takes_bounded_memory() {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    let filing =
        Filing { other_field: Some(format!("[{}]", ["\"\""; 21_000].join(","))), ..Filing::from_seed(0) };
    history.commit(Index::Keyword, (0..900).map(|document| Op::Put(document, 1, filing.clone())));
    let before = peak_kib();
    history.feed(&store);
    assert_eq!(store.applied(), history.newest());
    let added_mib = (peak_kib() - before) >> 10;
    // Built whole, it would take over 1,400.
    assert!(added_mib < 700, "{added_mib} MiB");
}
