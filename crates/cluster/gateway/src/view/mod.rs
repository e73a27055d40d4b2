//! What every read shares: pinning commits, passing the seal barrier, and enforcing the staleness limit.

mod pin;
mod stages;
mod waves;

pub use pin::{Failure, MAX_OPEN_REQUESTS, Pin, Wanted};
pub use waves::Waves;
