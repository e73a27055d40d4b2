//! What searches make together, a step at a time.
//!
//! Any of them may stop or be parked between steps. It then holds no lock, and its work is kept, so even searches with
//! short deadlines get there in the end.

use std::sync::OnceLock;

use parking_lot::{Mutex, MutexGuard};
use tidemark_segment::Stopped;

/// `Draft` is the work so far.
pub(crate) struct Gradual<T, Draft> {
    made: OnceLock<Box<T>>,
    draft: Mutex<Option<Box<Draft>>>,
}

impl<T, Draft> Default for Gradual<T, Draft> {
    fn default() -> Self {
        Self { made: OnceLock::new(), draft: Mutex::default() }
    }
}

impl<T, Draft: Default> Gradual<T, Draft> {
    pub fn is_made(&self) -> bool {
        self.made.get().is_some()
    }

    /// `step` does about a millisecond of the work, and returns the result once there is no more.
    pub fn get(
        &self,
        step: impl Fn(&mut Draft) -> Option<T>,
        stop: &dyn Fn() -> Result<(), Stopped>,
    ) -> Result<&T, Stopped> {
        loop {
            if let Some(made) = self.made.get() {
                return Ok(made);
            }
            let mut draft = self.draft.lock();
            if self.is_made() {
                continue;
            }
            // Other searches rely on what this one has read, so the draft goes back only once that is verified.
            let mut own = draft.take().unwrap_or_default();
            let made = step(&mut own);
            tidemark_segment::verify_reads();
            if let Some(made) = made {
                return Ok(self.made.get_or_init(|| made.into()));
            }
            *draft = Some(own);
            MutexGuard::unlock_fair(draft);
            stop()?;
        }
    }
}
