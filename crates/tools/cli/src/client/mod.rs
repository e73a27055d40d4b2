//! Commands that use a cluster through its HTTP API.

pub mod check;
mod filter;
pub mod hold;
pub mod import;
pub mod output;
pub mod receipt;
pub mod seal;
mod seal_file;
pub mod seals;
pub mod search;
pub mod staleness;
pub mod status;
