//! A veil that a correction outlives is kept for ever, so it must be small. This test has a process to itself, since it
//! counts the heap. `VEILS=1000000` measures a larger store, and `--nocapture` prints the figures.

#[allow(dead_code)]
#[path = "store/history.rs"]
mod history;
#[allow(dead_code)]
#[path = "store/queries.rs"]
mod queries;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
    time::Instant,
};

use history::{Filing, History, Op, compact, open, veil};
use queries::Search;
use tidemark_core::{Index, PutStamp};
use tidemark_env::MemoryDisk;

static HEAP_BYTES: AtomicIsize = AtomicIsize::new(0);

struct Counting;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.fetch_add(layout.size() as isize, Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size() as isize, Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn a_veil_that_a_correction_outlives_takes_little_memory() {
    let count: u32 = std::env::var("VEILS").map_or(10_000, |count| count.parse().unwrap());
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    let corrected = |document: u32| Filing { court: 9, ..Filing::from_seed(document.into()) };
    history.commit_to_all((0..count).map(|document| Op::Put(document, 1, corrected(document))));
    let measure = |history: &mut History| {
        history.expire();
        history.feed(&store);
        compact(&store);
        history.commits.keyword.iter_mut().for_each(|(record, _)| record.veils = Vec::new());
        let search = |_| {
            let began = Instant::now();
            Search::default().run(&store, history.view());
            began.elapsed()
        };
        println!("the fastest search took {:?}", (0..20).map(search).min().unwrap());
        HEAP_BYTES.load(Relaxed)
    };
    let before = measure(&mut history);
    history.commit(Index::Keyword, (0..count).map(|document| Op::Veil(veil(document, 1, PutStamp::ZERO, 8))));
    let each = (measure(&mut history) - before) / count as isize;
    println!("{each} bytes for each veil, with its place in the files");
    assert!(each < 200, "{each} bytes");
}
