//! Shares a node's cores among searches, so that no slow one holds up the quick ones.
//!
//! A search's cost can't be told from its query: two common words may take longer than twenty rare ones. So all
//! jobs join one queue and run in turns. Most end within their first. One that does not is *parked* inside its
//! `stop` callback, keeping its thread and its work so far, while its core goes to a job that has had less.
//!
//! [`queue`] decides who is next, and [`lines`] which of the new jobs. [`threads`] hands the cores over,
//! [`memory`] bounds what parked jobs keep, and [`batch`] is the caller's side. [`upkeep`] has the rule for merges and training.

pub(crate) mod batch;
pub(crate) mod lines;
pub(crate) mod memory;
pub(crate) mod queue;
pub(crate) mod simulated;
pub(crate) mod threads;
pub(crate) mod upkeep;
