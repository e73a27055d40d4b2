//! Keeping a late copy of a call from taking effect.

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use utoipa::ToSchema;

/// The header that gives the last time, by the [`Clock`], at which a gateway may act on a request.
pub const ACT_BY: &str = "tidemark-act-by";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Clock {
    /// The time of a new commit of the keyword index. It never goes back, whichever gateway is asked.
    #[schema(value_type = String, format = DateTime)]
    pub now: Timestamp,
}
