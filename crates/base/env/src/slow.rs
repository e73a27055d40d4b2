//! Puts the steps that hold up writes in the log, so that a stall can be traced afterwards.

use std::{fmt::Display, time::Duration};

use tokio::time::Instant;

/// Half of the time within which a write should be acknowledged.
const SLOW: Duration = Duration::from_millis(500);

/// Waits for one `step` of the work on `of`, and warns if it was slow.
pub async fn warn_if_slow<T>(step: &'static str, of: impl Display, work: impl Future<Output = T>) -> T {
    let started = Instant::now();
    let outcome = work.await;
    if started.elapsed() >= SLOW {
        tracing::warn!(step, %of, took_ms = started.elapsed().as_millis() as u64, "a step of writing was slow");
    }
    outcome
}
