//! Work that many requests need at once, and only one should do.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_segment::Stopped;

use crate::view::check;

/// How long a request waits for another before it asks whether to stop. Asking also lets it give up its core.
pub const WAIT_BETWEEN_CHECKS: Duration = Duration::from_millis(2);

/// One request has the state while the others wait. If that one is stopped, the next goes on from what it left.
#[derive(Default)]
pub struct SharedWork<T>(Mutex<T>);

impl<T> SharedWork<T> {
    pub fn take_turn(&self, stop: &dyn Fn() -> bool) -> Result<MutexGuard<'_, T>, Stopped> {
        loop {
            match self.0.try_lock_for(WAIT_BETWEEN_CHECKS) {
                Some(state) => return Ok(state),
                None => check(stop)?,
            }
        }
    }
}
