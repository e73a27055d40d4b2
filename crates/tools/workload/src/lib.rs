//! The stand-in workload's documents, changes and searches, generated from a seed.
//!
//! Everything is a pure function of the shape and a number, so writers and checkers on different machines
//! agree without talking.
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
mod query;
mod random;
mod shape;
mod words;

pub use corpus::{Corpus, Version, document_id, document_number};
pub use events::{BURST_FACTOR, Block, EVENTS_PER_BLOCK, Event, EventKind};
pub use fields::{Day, Fields, Restriction};
pub use query::{Form, Query};
pub use shape::{CorpusShape, QueryShape};
pub use words::{VOCABULARY, Word, spell};

#[cfg(test)]
mod tests;
