//! The facts of a withheld filing outlast its release, so their size is bounded. This test has a process to itself, since it counts
//! the heap. `--nocapture` prints the figures.

#[allow(dead_code)]
#[path = "store/history.rs"]
mod history;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
};

use history::{History, Op, compact, key, open, put};
use tidemark_core::{Cause, Digest, Doubt, Index, OrderRef, Revision, Settled, limits::MAX_REVISION};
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
fn a_filing_that_is_withheld_and_then_released_takes_under_2_kb() {
    const COUNT: u32 = 10_000;
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all((0..COUNT).map(|document| put(document, 2)));
    let bytes_each = |history: &mut History| {
        history.expire();
        history.feed(&store);
        compact(&store);
        history.commits.keyword.iter_mut().for_each(|(record, _)| record.facts = Vec::new());
        HEAP_BYTES.load(Relaxed) / COUNT as isize
    };
    let caught = |document| {
        let (cause, draft) = (Cause::Rule(OrderRef::default()), Digest::of("draft", "{}"));
        Doubt::caught(key(document), cause, Revision(MAX_REVISION), Revision(1), draft)
    };
    let release = |document| {
        let earlier =
            Doubt { cause: Cause::EarlierRevision, ..Doubt::through(key(document), Revision(1), 1) };
        [Op::Settle(Settled::release(key(document), caught(document).nonce)), Op::Doubt(earlier)]
    };
    let public = bytes_each(&mut history);
    history.commit(Index::Keyword, (0..COUNT).map(|document| Op::Doubt(caught(document))));
    let withheld = bytes_each(&mut history) - public;
    history.commit(Index::Keyword, (0..COUNT).flat_map(release));
    let released = bytes_each(&mut history) - public;
    println!(
        "{withheld} bytes for each withheld filing and {released} once it is released, with its place in the files"
    );
    assert!(withheld < 1200 && released < 2000, "{withheld} and {released} bytes");
}
