//! Sharing a long job among threads.

use std::{iter, sync::Mutex, thread};

/// The calling thread, and some helpers that it starts for each job.
#[derive(Clone, Copy)]
pub struct Crew {
    pub helpers: usize,
    /// Each helper first calls this with its number, as to take a core and a priority.
    pub prepare: fn(usize),
}

impl Crew {
    pub const ALONE: Self = Self { helpers: 0, prepare: |_| () };

    /// Does `work` on each piece. A thread takes the next when it is free, so a helper that gets no core delays one piece
    /// at most. Returns nothing if `stop`, which the calling thread asks before each of its pieces, says yes.
    pub fn share<T>(
        self,
        pieces: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(T) + Sync,
        stop: &dyn Fn() -> bool,
    ) -> Option<()> {
        let helpers = self.helpers.min(pieces.len().saturating_sub(1));
        let pieces = Mutex::new(pieces);
        let next = || pieces.lock().expect("taking the next piece cannot panic").next();
        thread::scope(|scope| {
            for number in 0..helpers {
                let work = &work;
                scope.spawn(move || {
                    (self.prepare)(number);
                    iter::from_fn(next).for_each(work);
                });
            }
            let outcome = iter::from_fn(next).try_for_each(|piece| (!stop()).then(|| work(piece)));
            // After a stop, this leaves the helpers nothing to do.
            iter::from_fn(next).for_each(drop);
            outcome
        })
    }
}
