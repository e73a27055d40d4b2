//! One partition of the three indexes, readable at any retained commit.
//!
//! A [`Store`] is synchronous and starts threads only to open: the shard node feeds it commits, has it checkpoint and
//! compact, and puts requests to it, all at once. Every answer depends on the request and its commits
//! alone. `docs/internals/store.md` describes the design and the files.
//!
//! - `table` knows each document's versions and tombstones, and so decides eligibility.
//! - `tombstones` keeps those of deleted documents that the table has let go of, in the end in a cold store.
//! - `segment` is a run of commits' rows and deletes, in any index's format.
//! - `index` makes, merges, saves and reopens one index's segments.
//! - `gaps` finds the documents that one index has and another lacks.
//! - `projection` keeps fields in dense row order, for filtered dense search.
//! - `erasure` finds sealed rows, and drops those that nothing keeps.
//! - `view` pins the three indexes, and decides which documents a search may have.
//! - `stages` gathers and reranks a search's candidates.
//! - `read` answers the other requests.

mod assignments;
mod cell_table;
mod config;
mod corpus;
mod documents;
mod doubt_log;
mod erasure;
mod error;
mod first_arrivals;
mod formats;
mod gaps;
mod index;
mod kept_disk;
mod lending;
mod projection;
mod read;
mod retention;
mod room;
mod scoped;
mod segment;
mod shared_work;
mod shelf;
mod stages;
mod store;
mod table;
mod timeline;
mod tombstones;
mod view;
mod write;

pub use config::{Shape, StoreConfig};
pub use error::StoreError;
pub use first_arrivals::FirstArrivals;
pub use index::{Assembly, Erasing, FOLDER, Manifests, Part, Replacement};
pub use lending::Exported;
pub use scoped::Scoped;
pub use shelf::{Folders, Shelf};
pub use store::{Layout, RECOVERIES_FILE, Store, Tier};
pub use tombstones::ColdLayout;
pub use write::{Built, Decided};
