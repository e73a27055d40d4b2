//! A search's plan, the merging of partitions' lists, and cursors. Nothing here waits or calls a node.

mod cursor;
mod exhaustive;
mod fields;
mod legal;
mod merge;
pub mod merit;
mod plan;
mod wordless;

pub use cursor::{Cursors, Place};
pub use exhaustive::{Commonest, Exhaustive};
pub use fields::with_field_queries;
pub use legal::{Legal, Reading, Tiers, named_cases, true_volumes};
pub use merge::{Merged, Order, Ranked, first_depth, likely_hits};
pub use plan::{
    Plan, check_new_filter, check_timeout, checked_filter, ordered_filter, parse_query, split_fields,
    timeout_of,
};
pub use wordless::ranks_nothing;
