//! Orders with puts, which a leader turns away if a later request for one of their revisions has overtaken them.
//!
//! The later of two equal revisions wins. An order that the network holds up would thus undo a correction that its
//! writer sent after giving up on it. No deadline rules that out, since a writer may give up at any moment.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp, Timestamp};

use crate::{
    Address, Call,
    log::{Rejection, Submit},
};

/// For each put, a hash of its key and revision, and one of its content.
pub type Marks = BTreeMap<u64, u64>;

/// As [`Submit`], for an order whose puts replace those of the same revision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitPuts {
    pub submit: Submit,
    pub marks: Arc<Marks>,
    /// All its requests reached their gateway at least this long ago.
    pub age_us: u64,
    /// Without it the order may overtake others, but is never turned away.
    pub guard: Option<Guard>,
}

impl Call for SubmitPuts {
    const METHOD: u16 = 309;
    /// With the time of the reply.
    type Reply = (Verdict, LeaderTime);
}

/// What tells the puts that an order is meant to replace from those that overtook it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guard {
    /// No put up to this commit overtook it.
    pub checked: Commit,
    /// None of its requests reached their gateway before this.
    pub arrived: Option<LeaderTime>,
}

/// A moment on one process's monotonic clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderTime {
    /// The log node, and when it started.
    pub clock: (Address, Timestamp),
    pub micros: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    Decided(Result<CommitStamp, Rejection>),
    /// A request that may have come later has put other content at one of its revisions. This attempt does not land.
    Overtaken,
    /// The leader does not know the puts up to this commit, so the sender must look. This attempt does not land.
    Unchecked(Commit),
}
