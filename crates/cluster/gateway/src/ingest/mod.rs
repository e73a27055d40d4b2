//! The write path: check, encode, stamp, apply the seal rules and queue.

mod arrival;
mod batch;
mod fields;
mod prepare;
mod pulse;
mod queue;
mod rivals;
mod save;
mod screen;
mod sightings;
mod stamping;

pub use arrival::{Head, Moment};
pub use batch::{Batch, Prepared};
pub use prepare::Target;
pub use queue::SUBMIT_TIMEOUT;
pub use save::Ingest;
pub use screen::{RULES_IN_DOUBT, lifted_meanwhile};
pub use stamping::{Upload, apply_stamp};
