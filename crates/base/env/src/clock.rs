//! Wall clocks.

use std::{
    sync::atomic::{AtomicI64, Ordering},
    time::{SystemTime, UNIX_EPOCH},
};

use tidemark_core::Timestamp;
use tokio::time::Instant;

pub trait Clock: Send + Sync {
    fn now(&self) -> Timestamp;
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Timestamp {
        Timestamp(SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as i64))
    }
}

/// A wall clock that follows tokio's time, paused or not, and that a test can set wrong.
pub struct VirtualClock {
    origin: Instant,
    skew_ms: AtomicI64,
}

impl VirtualClock {
    /// 2027-01-01T00:00:00Z.
    pub const START: Timestamp = Timestamp(1_798_761_600_000);

    /// A clock that read [`Self::START`] at `origin`.
    pub fn new(origin: Instant) -> Self {
        Self { origin, skew_ms: AtomicI64::new(0) }
    }

    /// From now on the clock is this far ahead of the true time, or behind it if negative.
    pub fn set_skew_ms(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }
}

impl Clock for VirtualClock {
    fn now(&self) -> Timestamp {
        let elapsed_ms = self.origin.elapsed().as_millis() as i64;
        Timestamp(Self::START.0 + elapsed_ms + self.skew_ms.load(Ordering::Relaxed))
    }
}
