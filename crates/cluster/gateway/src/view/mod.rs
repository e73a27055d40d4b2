//! What every read shares: pinning commits, passing the seal barrier, and judging staleness.

mod history;
mod pin;
mod stages;
mod waves;

pub use pin::{Failure, MAX_OPEN_REQUESTS, Pin, Wanted};
pub use stages::Evidence;
pub use waves::Waves;
