//! When a node's free memory is **purged**, or given back to the kernel.
//!
//! By itself, mimalloc purges every four seconds, and often a part of a huge page. The rest of that page is then mapped in
//! small ones. The kernel keeps all 2 MiB until memory runs out, though no figure of the process shows that, and it adds
//! more when the purged part is used again. So purging a steady heap makes it both slower and larger.
//! See journal/a-smaller-heap.md.

use std::{ffi::c_long, thread, time::Duration};

use mimalloc::sys;

/// On a machine of up to this many cores, a few hundred megabytes matter more than huge pages do: see journal/memory.md.
const MOST_CORES_IF_SMALL: usize = 4;
const PIECE_KIB_IF_SMALL: c_long = 64;
/// Elsewhere the heap is purged once it has this much more free than in use, as after a rush or when a hold ends.
const MOST_EXCESS_BYTES: i64 = 512 << 20;
/// Of freed [large](super::large) blocks. That covers a busy shard's merges in memory.
const KEPT_LARGE_BYTES: usize = 96 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(4);

pub fn start() {
    if thread::available_parallelism().is_ok_and(|cores| cores.get() <= MOST_CORES_IF_SMALL) {
        return mimalloc::option_set(sys::mi_option_arena_purge_min_size, PIECE_KIB_IF_SMALL);
    }
    purge_only_on_request();
    super::large::keep_up_to(KEPT_LARGE_BYTES);
    let look = || {
        loop {
            thread::sleep(LOOK_EVERY);
            if Heap::now().is_none_or(Heap::is_mostly_free) {
                purge();
            }
        }
    };
    thread::Builder::new().name("purging".into()).spawn(look).expect("the system can start a thread");
}

fn purge_only_on_request() {
    // A negative delay would forbid those too.
    mimalloc::option_set(sys::mi_option_purge_delay, c_long::MAX);
    // What has been freed so far is still due at the old delay.
    purge();
}

fn purge() {
    // SAFETY: any thread may call it at any time.
    unsafe { sys::mi_arenas_purge() }
}

/// Mimalloc's part of the memory. Threads report to it every few megabytes, so the figures are that rough.
#[derive(Clone, Copy, Debug)]
struct Heap {
    bytes: i64,
    bytes_in_use: i64,
}

impl Heap {
    fn now() -> Option<Self> {
        let statistics: serde_json::Value = serde_json::from_str(mimalloc::stats_json()?.as_str()).ok()?;
        let current = |name: &str| statistics[name]["current"].as_i64();
        Some(Self { bytes: current("committed")?, bytes_in_use: current("allocated")? })
    }

    fn is_mostly_free(self) -> bool {
        self.bytes - self.bytes_in_use > self.bytes_in_use + MOST_EXCESS_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_heap_is_due_for_a_purge_once_a_rush_has_ended_and_not_again_after_it() {
        const BLOCK_BYTES: usize = 1 << 20;
        purge_only_on_request();
        let is_due = || Heap::now().unwrap().is_mostly_free();
        let blocks = 0..2 * MOST_EXCESS_BYTES as usize / BLOCK_BYTES;
        let rush = Vec::from_iter(blocks.map(|_| Vec::<u8>::with_capacity(BLOCK_BYTES)));
        assert!(!is_due(), "{:?}", Heap::now());
        drop(std::hint::black_box(rush));
        assert!(is_due(), "{:?}", Heap::now());
        // A purge is skipped while another thread looks whether one is due.
        let has_ended = (0..1000).any(|_| {
            purge();
            thread::sleep(Duration::from_millis(10));
            !is_due()
        });
        assert!(has_ended, "{:?}", Heap::now());
    }
}
