//! The dense and token indexes' formats and scoring, and the codebooks that divide dense rows into cells.
//!
//! Dot products are sums of integers, and the few float steps after them run in a fixed order, so every
//! processor gives the same bits. `docs/internals/vector-indexes.md` describes the whole.

// Bitmaps are read as 64-bit blocks.
const _: () = assert!(usize::BITS == 64);

mod buffer;
mod cells;
mod closeness;
mod crew;
mod dense;
mod kernel;
mod quantize;
mod ranks;
mod token;
mod train;

pub use cells::{Assignment, Codebook, Codebooks, Directive, Effect, Generation, Moved, Probes, Reach};
pub use closeness::{is_close_dense, is_close_tokens};
pub use crew::Crew;
pub use dense::{
    ANY_TAG, Band, Bounded, Brief, Card, CardQuery, CardSlot, CellTable, DenseCollector, DenseSearch,
    DenseSegment, Explored, Hopeful, LooseRow, Matching, Part, RowId, RowLocator, Ruling, Shortcuts, Subset,
    Surveys, TableView, TableWriter, TagFilter, Tags, Trail, Umpire, encode_dense, is_same_dense,
};
pub use quantize::{InvalidVector, Vectors, are_safe_scales, check};
pub use ranks::{near_rank, retain_passing};
pub use token::{
    MaxSim, TokenSegment, encode_byte_tokens, encode_tokens, encode_tokens_in, is_same_tokens, reduce_tokens,
};
pub use train::{Brake, Corpus, Policy, Sample, Settler, Trainer, filing_backlog, train};

/// Reads bytes in place as a slice of little-endian entries.
fn entries<T: zerocopy::FromBytes + zerocopy::Immutable + zerocopy::Unaligned>(bytes: &[u8]) -> &[T] {
    <[T] as zerocopy::FromBytes>::ref_from_prefix(bytes).expect("any bytes begin with a slice").0
}
