//! The types that every layer shares: indexes, commits, documents, filters and limits.

mod allowance;
mod commit;
mod digest;
mod document;
mod doubt;
mod filing_fact;
mod filter;
mod hashed_filter;
mod index;
mod lift;
pub mod likeness;
pub mod limits;
mod models;
mod numbering;
mod partitioning;
mod put_stamp;
mod ranking;
mod read_terms;
pub mod record;
mod rounding;
pub mod spelling;
pub mod stored;
mod time;
mod token_bits;
mod upgrade;
mod vector_mark;
mod veil;
mod view;
mod waiver;

pub use allowance::Allowances;
pub use commit::{Commit, CommitStamp, Commits, InvalidSession};
pub use digest::{Digest, short_hash};
pub use document::{DocKey, Revision, SLOTS, SlotRange};
pub use doubt::{Cause, Doubt, OrderRef, Sealing, Settled};
pub use filing_fact::FilingFact;
pub use filter::{Between, Condition, Dates, Filter, Point, Scalar};
pub use hashed_filter::{HashedFilter, ValueHash};
pub use index::{Index, PerIndex, UnknownIndex};
pub use lift::{Lift, Lifts};
pub use models::{Model, Models};
pub use numbering::{Numbering, Steps};
pub use partitioning::{Partition, Partitioning};
pub use put_stamp::{PutStamp, PutVersion};
pub use ranking::{FieldRoles, RankingHistory, RoleChange};
pub use read_terms::{Closure, Fence, ReadTerms, WholeThrough};
pub use rounding::round_to_bytes;
pub use time::{InvalidTime, Timestamp};
pub use token_bits::{InvalidTokenBits, Levels, Rotation, TokenBits};
pub use vector_mark::{MarkKind, VectorMark};
pub use veil::Veil;
pub use view::View;
pub use waiver::Waiver;

/// A node's advertised `HOST:PORT`, which is also its name in the cluster map.
pub type Address = std::sync::Arc<str>;
