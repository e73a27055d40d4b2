//! The write path: check, encode, stamp and queue. [`crate::seals`] screens keyword puts before they are queued.

mod arrival;
mod batch;
mod bounds;
mod fields;
mod lifts;
mod prepare;
mod pulse;
mod queue;
mod rivals;
mod save;
mod stamping;

pub use arrival::{Head, Moment, Upload};
pub use batch::{Batch, Prepared};
pub use lifts::PartitionLifts;
pub use prepare::Target;
pub use queue::{SUBMIT_TIMEOUT, Unsaved};
pub use rivals::{look_for_rivals, with_other_content};
pub use save::Ingest;
pub use stamping::apply_stamp;
