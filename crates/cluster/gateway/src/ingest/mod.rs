//! The write path: check, encode, stamp, and save [on condition](conditional).

mod backlog;
mod batch;
mod bulk_deletes;
mod conditional;
mod earlier_fields;
mod edits;
mod fields;
mod held;
mod late_stamps;
mod lifts;
mod patch;
mod precedence;
mod prepare;
mod queue;
mod recent_searches;
mod save;
mod stamping;
mod trickle;

pub use batch::{Batch, Prepared};
pub use conditional::{ConditionalWrite, Saved};
pub use held::{Held, compare};
pub use late_stamps::newest_commit_before;
pub use prepare::Target;
pub use queue::{SUBMIT_TIMEOUT, Unsaved};
pub use save::Ingest;
pub use stamping::Stamp;
