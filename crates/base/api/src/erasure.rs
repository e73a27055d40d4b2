//! `/v1/erasures`

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use utoipa::ToSchema;

use crate::{Hold, NodeRole};

/// Removes from every node's files the content that was sealed before it began.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Erasure {
    /// 1, 2, 3… Each covers all that the earlier ones did.
    pub number: u64,
    /// The cluster began it unasked, so it leaves what holds keep.
    pub automatic: bool,
    pub phase: ErasurePhase,
    #[schema(value_type = String, format = DateTime)]
    pub began: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub finished: Option<Timestamp>,
    pub ended_holds: Vec<Hold>,
    /// The holds on an earlier version's dense codebook, which may have a sealed vector. They are not ended, and their
    /// shards are `waiting` until they are released.
    #[serde(default)]
    pub doubted_holds: Vec<Hold>,
    /// How many filings it leaves stored because they are withheld, and not sealed. Null until the phase is `cleaning`, and
    /// while a partition can't say.
    #[serde(default)]
    pub withheld: Option<u64>,
    /// The ids of up to 100 of them.
    #[serde(default)]
    pub withheld_ids: Vec<String>,
    /// For 0.5.0's clients, whose wait fails only on this. Once it has finished, it is empty only if `withheld` is 0.
    #[serde(default)]
    pub spared: Vec<String>,
    /// Every node, as it answered just now. Until the phase is `cleaning`, only those that it waits for.
    pub nodes: Vec<ErasureNode>,
    /// From `GET`, while this one is unfinished: the last that has finished. It serves whoever waits for that number or a lower one.
    #[serde(default)]
    #[schema(no_recursion)]
    pub previous: Option<Box<Erasure>>,
}

/// What an erasure would do about the holds, if it began now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HoldsToErase {
    /// It would end these.
    pub holds: Vec<Hold>,
    /// It would leave these, and their shards `waiting`.
    #[serde(default)]
    pub doubted_holds: Vec<Hold>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErasurePhase {
    /// Holds are being ended, and each index is deleting what only the others had.
    Deleting,
    /// The commits that could still read the content are expiring.
    Expiring,
    /// The nodes are rewriting and removing files.
    Cleaning,
    /// Every node that was not away has erased the content.
    Finished,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErasureNode {
    pub address: String,
    pub role: NodeRole,
    pub state: ErasureState,
    /// Why it is `waiting`.
    pub cause: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErasureState {
    Erased,
    Rewriting,
    Waiting,
    /// It is down, and may still have the content. It erases that before it serves again.
    Away,
    /// One from a newer cluster. No gateway sends it.
    #[serde(other)]
    Other,
}
