//! The dense index: one vector a document, filed by cell, and its search.

mod by_level;
mod card;
mod collector;
mod directory;
mod entries;
mod finder;
mod layer;
mod lister;
mod loose;
mod matching;
mod merit;
mod shares;

mod row;
mod scan;
mod scorer;
mod search;
mod segment;
mod sieve;
mod sketch;

mod table;

pub use card::{Card, CardQuery, CardSlot};
pub use collector::{DenseCollector, Shortcuts};
pub use loose::LooseRow;
pub use matching::{Matching, Part, Subset};
pub use merit::{Band, Brief, Explored, Ruling, Surveys, Trail, Umpire};
pub(crate) use merit::{Goal, JURIES};
pub(crate) use row::{Place, Row, row_width};
pub use row::{encode_dense, is_same_dense};
pub use scorer::Hopeful;
pub use search::DenseSearch;
pub use segment::DenseSegment;
pub(crate) use shares::{PROMISED_CANDIDATES, promised_share};
pub use sieve::Bounded;
pub(crate) use sketch::{Sketcher, sketch_bytes};
pub use table::{ANY_TAG, CellTable, RowId, RowLocator, TableView, TableWriter, TagFilter, Tags};
