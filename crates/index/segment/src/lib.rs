//! What the segment formats share: checksummed sections and the collector that they score into.

mod collector;
mod ends;
mod format;
mod guard;
mod paged;
mod prefetch;
mod row_filter;
mod sections;
mod strings;

pub use collector::{Collector, Scored, Stopped};
pub use ends::EarlierEnds;
pub use format::{Format, Origin};
pub use guard::{Guard, GuardedFile, checked, checked_apart, checked_in_order, undecodable, verify_reads};
pub use paged::Paged;
pub use prefetch::{prefetch, prefetch_all};
pub use row_filter::{GROUP_ROWS, RowFilter};
pub use sections::{Damaged, SectionWriter, Sections};
pub use strings::{StringSections, StringWriter, Strings};
