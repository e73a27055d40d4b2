//! The write path: check, encode, stamp and queue. [`crate::seals`] screens keyword puts before they are queued.

mod backlog;
mod batch;
mod fields;
mod held;
mod lifts;
mod precedence;
mod prepare;
mod queue;
mod save;
mod stamping;

pub use batch::{Batch, Prepared};
pub use held::{Held, compare};
pub use lifts::PartitionLifts;
pub use precedence::Precedence;
pub use prepare::Target;
pub use queue::{SUBMIT_TIMEOUT, Unsaved};
pub use save::Ingest;
pub use stamping::Stamp;
