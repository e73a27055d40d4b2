//! Commands that use a cluster through its HTTP API.

pub mod check;
pub mod hold;
pub mod output;
pub mod status;
