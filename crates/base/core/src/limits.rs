//! The API's limits on requests.

/// The largest whole number that every JSON reader holds exactly.
pub const MAX_REVISION: u64 = (1 << 53) - 1;
pub const MAX_ID_BYTES: usize = 512;
pub const MAX_TEXT_BYTES: usize = 8 << 20;
/// A text that begins so is a file's pages, counted from 1, with a form feed before each.
pub const PAGED_TEXT_START: &str = "\u{2060}\x0c";
pub const MAX_FIELDS_BYTES: usize = 64 << 10;
/// The most dimensions for which the vector kernels' sums are known to fit 32 bits.
pub const MAX_DIMS: usize = 4096;
pub const MAX_DOCUMENT_TOKENS: usize = 4096;
pub const MAX_BATCH_OPS: usize = 10_000;
pub const MAX_BATCH_BYTES: usize = 64 << 20;
/// Each different name costs a shard some 300 bytes while it is indexed. Nine times what one document can have.
pub const MAX_BATCH_FIELD_NAMES: usize = 100_000;
pub const MAX_QUERY_WORDS: usize = 1024;
/// 256 for each word. The rules for citations may look at a word, or at the signs before it, once for every other word.
pub const MAX_QUERY_TEXT_BYTES: usize = 256 * MAX_QUERY_WORDS;
pub const MAX_QUERY_TOKENS: usize = 256;
/// Each is looked up in every segment of every partition.
pub const MAX_FILTER_VALUES: usize = 10_000;
/// For each hit.
pub const MAX_PASSAGES: u8 = 10;
/// Of `$not` and `$any` inside one another.
pub const MAX_FILTER_DEPTH: usize = 8;
/// The conditions inside all of a filter's `$not` and `$any`. Each takes a pass over a bit for every document.
pub const MAX_NESTED_CONDITIONS: usize = 256;
pub const MAX_HITS: usize = 1000;
/// Of a search's facets together, and of the values by which a page is sorted.
pub const MAX_VALUE_BYTES: usize = 4 << 20;
pub const MAX_CANDIDATES: usize = 2000;
pub const MAX_READ_IDS: usize = 1000;
/// Of a brief that is checked.
pub const MAX_DRAFT_BYTES: usize = 1 << 20;
pub const MAX_DRAFT_CITATIONS: usize = 2000;
pub const MAX_TIMEOUT_MS: u64 = 60_000;
/// Each partition sends the times of one more missing document than a search tolerates.
pub const MAX_TOLERATED_MISSING: u8 = 100;

/// How much longer than the retention commits are kept for a partition that is behind. It is bounded so that a dead
/// partition stops neither expiry nor erasure.
pub const MAX_HOLDBACK_MS: u64 = 10 * 60 * 1000;
