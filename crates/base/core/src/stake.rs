//! Whose work a job is, for sharing the cores fairly.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

/// A caller's stake in the cores. Under overload, callers have time in proportion to their shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stake {
    /// The same on every gateway.
    pub caller: u64,
    pub share: NonZeroU16,
}

impl Stake {
    /// For writes' look-ups, sweeps, backups and admins' commands, which together count as one more caller.
    pub const CLUSTER: Self = Self { caller: 0, share: NonZeroU16::MIN };
}
