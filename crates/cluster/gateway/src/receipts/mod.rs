//! Receipts, which reopen a search's answer for as long as the cluster or a backup of it exists.
//!
//! A receipt carries the whole answer, so it depends on no view, row or partition. Opening one only has to
//! learn, after the seal barrier, which of its hits may still be shown.

mod contents;
mod envelope;
mod ring;
mod search;

pub use contents::{Contents, Issuer, read};
pub use ring::Ring;
pub use search::stated;
