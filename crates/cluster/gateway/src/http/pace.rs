//! How long a client may take over the next bytes of a body or an answer.
//!
//! Buffers and windows on its way make a steady client's progress show in bursts, so each byte buys it time.

use std::time::Duration;

use tokio::time::Instant;

/// A link of 64 kbit/s. A client that keeps this up can't be told from an honest one.
const SLOWEST_BYTES_PER_SECOND: u32 = 8 << 10;

/// The deadline once `bytes` more have moved. No burst buys more than `longest` from now.
pub fn extended(due: Instant, bytes: usize, longest: Duration) -> Instant {
    (due + Duration::from_secs(bytes as u64) / SLOWEST_BYTES_PER_SECOND).min(Instant::now() + longest)
}
