//! Erasing sealed content from every node's files. `docs/internals/erasure.md` has the argument.
//!
//! The keyword index's leader takes each erasure through its phases, in [`leader`]. Every log node removes its own
//! batches, in [`cleaner`].

mod cleaner;
mod leader;

use tidemark_core::Commit;

pub use self::{
    cleaner::Cleaner,
    leader::{DEFAULT_ERASURE_INTERVAL, Leader},
};
use crate::sequencer::ORDER_LIFETIME_COMMITS;

/// No batch that was stored by the time of `cut` expires later, whether or not it was ever ordered.
fn last_expiry(cut: Commit) -> Commit {
    Commit(cut.0 + ORDER_LIFETIME_COMMITS)
}
