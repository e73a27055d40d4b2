//! A draft's citations and quotations, and whether an opinion bears them out.
//!
//! Everything here works on text alone. [`Draft::read`] says what a draft cites and quotes. The gateway finds those cases
//! in one view, and an [`Opinion`] then tests the quotations and pages.
//!
//! A lawyer files what is reported as found. So in doubt a thing is not found, or is listed as unchecked. A detector that shares
//! no code with the parser lists whatever that has not read.

mod cases;
mod court;
mod detector;
mod draft;
mod opinion;
mod pin;
mod voice;

pub use cases::{Listed, MOST_FILINGS, Resolved, Shelf, Shelved};
pub use court::Court;
pub use draft::{Citation, Draft, Quotation, Target, TooMany, Unchecked, UncitedName};
pub use opinion::{Opinion, Quoted, TooHard};
pub use pin::Pin;
pub use voice::Voice;
