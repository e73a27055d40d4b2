//! How far a node has followed the forced recoveries.
//!
//! A later era is not always the cluster's: a recovery can be forced by mistake, while the voters work out of its sight.
//! So the map's leader alone decides who follows it. Until then a node's barriers pass over that log, and its replicas keep theirs.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

/// The era of the map's group that a node follows. Clones share it.
#[derive(Clone)]
pub struct FollowedEra(Arc<AtomicU64>);

impl FollowedEra {
    pub fn new(era: u64) -> Self {
        Self(Arc::new(era.into()))
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, era: u64) {
        self.0.store(era, Ordering::Relaxed);
    }
}

/// An operator's command follows whichever log it is pointed at.
impl Default for FollowedEra {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}
