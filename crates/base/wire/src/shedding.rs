//! What gateways tell each other while they refuse searches.

use serde::{Deserialize, Serialize};
use tidemark_core::Stake;

use crate::Call;

/// How much one gateway refuses of one caller's searches for the shards' sake.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Refusals {
    pub stake: Stake,
    /// About how many came in the last second.
    pub offered: f32,
    /// Two moving means of the share that is refused, a short one and a long one.
    pub lately: f32,
    pub for_a_while: f32,
}

/// Has two gateways refuse the same share of each of these callers. It is sent from level 8 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvenRefusals(pub Vec<Refusals>);

impl Call for EvenRefusals {
    const METHOD: u16 = 500;
    /// The other gateway's, from before the call, for those of the callers that it has.
    type Reply = Vec<Refusals>;
}
