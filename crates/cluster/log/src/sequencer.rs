//! An index's sequencer: the replicated state that orders batches into commits, and the leader that feeds it.

mod state;

pub use self::state::*;
