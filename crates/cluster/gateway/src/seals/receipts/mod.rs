//! Receipts, which reopen a search's answer for as long as the cluster or a backup of it exists.
//!
//! A receipt carries the whole answer, so it depends on no view, row or partition. Opening one only has to
//! learn, after the seal barrier, which of its hits may still be shown.

mod contents;
mod envelope;
mod findings;
mod opening;
mod ring;
mod search;

pub use contents::Issuer;
pub use ring::Ring;
