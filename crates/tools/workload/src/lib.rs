//! The benchmark workloads' documents, changes and searches, generated from a seed.
//!
//! The stand-in makes up its words and topics. The real-text workload cuts windows from court opinions. In both,
//! everything is a pure function of the shape and a number, so writers and checkers on different machines agree
//! without talking.
//!
//! ```
//! use tidemark_workload::{Corpus, CorpusShape, QueryShape, Version};
//!
//! let corpus = Corpus::new(CorpusShape { documents: 1000, ..CorpusShape::default() });
//! let document = Version::loaded(7);
//! assert_eq!(corpus.vector(document).len(), 64);
//! assert!(corpus.text(document).split(' ').count() >= 10);
//! assert_eq!(corpus.query(&QueryShape::default(), 0).tokens.len(), 8 * 32);
//! ```

mod corpus;
mod events;
mod fields;
mod opinions;
mod query;
mod random;
mod shape;
mod stand_in;
mod version;
mod wording;

pub use corpus::Corpus;
pub use events::{BURST_FACTOR, Block, EVENTS_PER_BLOCK, Event, EventKind};
pub use fields::{Day, Fields, Restriction};
pub use query::Query;
pub use shape::{CorpusShape, QueryKind, QueryShape};
pub use stand_in::spell;
pub use version::{Version, document_id, document_number};
pub use wording::{Chain, Reach, Term, Wording};

#[cfg(test)]
mod tests;
