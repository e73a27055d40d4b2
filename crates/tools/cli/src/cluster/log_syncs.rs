//! Syncs of one log, by whichever thread.
//!
//! Linux reports a failed write-back to one sync only, and then calls the pages clean. So a sync that succeeds proves nothing by
//! itself: another may have taken the error for its lines. A line is safe only if no sync has failed since it was queued.

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use parking_lot::Mutex;

#[derive(Default)]
pub struct Syncs {
    /// Held until a failure is counted, so that no later sync returns before that.
    turn: Mutex<()>,
    failures: AtomicU64,
}

impl Syncs {
    pub fn run(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _turn = self.turn.lock();
        sync().inspect_err(|_| _ = self.failures.fetch_add(1, SeqCst))
    }

    pub fn failures(&self) -> u64 {
        self.failures.load(SeqCst)
    }
}
