//! What every read shares: pinning commits, passing the seal barrier, and enforcing the staleness limit.

mod barriers;
mod content;
mod documents;
mod earlier_drafts;
mod early_holds;
mod pin;
mod reader;
mod stages;
mod views;
mod wanted;

pub use barriers::Seen;
pub use documents::stored_fields;
pub use pin::{Failure, Pin};
pub use reader::Reader;
pub use views::Views;
pub use wanted::{LAG_PATIENCE, READ_TIMEOUT, Wanted, session_after};
