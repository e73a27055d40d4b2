//! When a request reached this gateway.

use std::time::Duration;

use tidemark_core::{Commit, Timestamp};
use tidemark_env::Env;
use tokio::time::Instant;

/// One reading of this machine's two clocks.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub instant: Instant,
    /// Only the wall clock runs on while the machine is suspended.
    pub time: Timestamp,
}

impl Moment {
    pub fn now(env: &Env) -> Self {
        Self { instant: Instant::now(), time: env.now() }
    }

    /// The time that has passed since `earlier`, by whichever clock has counted more.
    pub fn since(self, earlier: Self) -> Duration {
        (self.instant - earlier.instant).max(Duration::from_millis(self.time.millis_since(earlier.time)))
    }
}

/// The times between which a request's head came. They differ if it may have lain unread in a socket.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub earliest: Moment,
    pub read: Moment,
}

impl From<Moment> for Head {
    fn from(read: Moment) -> Self {
        Self { earliest: read, read }
    }
}

/// What a gateway knows of when a batch was sent.
#[derive(Clone, Copy)]
pub struct Upload {
    pub head: Head,
    /// When the last of its body was read.
    pub ended: Moment,
    /// Its writer knew of this commit, by the batch's session.
    pub known: Commit,
}
