//! The write path: check, apply the seal rules, encode and queue.

mod batch;
mod fields;
mod prepare;
mod pulse;
mod queue;
mod save;
mod screen;
mod upload;

pub use batch::{Batch, Prepared};
pub use prepare::Target;
pub use pulse::can_undo;
pub use queue::SUBMIT_TIMEOUT;
pub use save::Ingest;
pub use screen::{RULES_IN_DOUBT, lifted_meanwhile};
pub use upload::{Head, Moment, has_waited_long, is_held_up};
