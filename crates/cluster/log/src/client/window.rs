//! Bounds what a client has in flight.
//!
//! Slow calls are hedged and refused ones repeated, so work that queues at the log nodes breeds more work, until
//! Raft's heartbeats starve. Work that queues here costs nothing.

use tidemark_wire::Refusal;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout_at},
};

use super::LogError;

pub struct Window<const SIZE: usize>(Semaphore);

impl<const SIZE: usize> Default for Window<SIZE> {
    fn default() -> Self {
        Self(Semaphore::new(SIZE))
    }
}

impl<const SIZE: usize> Window<SIZE> {
    /// Waits in turn for `amount` of the window, but never takes over half, so that a huge batch leaves room.
    pub async fn enter(&self, amount: usize, deadline: Instant) -> Result<SemaphorePermit<'_>, LogError> {
        let entered = timeout_at(deadline, self.0.acquire_many(amount.min(SIZE / 2) as u32)).await;
        let backed_up = || Refusal::NotReady("earlier writes are still waiting for the log nodes".into());
        entered.ok().and_then(Result::ok).ok_or_else(|| LogError::NotSaved(backed_up()))
    }
}
