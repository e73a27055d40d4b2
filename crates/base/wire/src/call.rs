//! What all calls share.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidemark_core::{Address, Commit, Index};
use tidemark_requests::ReadError;

/// Of the greeting, the frames and [`Refusal`]. Programs of different levels talk through these, so they never change.
pub const PROTOCOL_VERSION: u32 = 11;

/// Which of the connections to a peer carries a call, so that bulk data never delays small calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Link {
    /// Raft, barriers, records and the map: sent at once.
    Control,
    /// The rounds of searches.
    Search,
    /// One index's batches.
    Batches(Index),
    /// File copies and other large answers.
    Bulk,
}

/// A request with its reply.
///
/// Method numbers: 100s consensus, 200s map, 300s log, 400s shard, 500s gateway.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    fn link(&self) -> Link {
        Link::Control
    }
}

/// Why a node did not serve a call, sorted by what the caller should do next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Nothing was done. Ask another node, or this one later.
    #[error("not ready: {0}")]
    NotReady(String),
    /// The node took the request up, and cannot say whether it took effect.
    #[error("{0}")]
    InDoubt(String),
    #[error("not the leader")]
    NotLeader { leader: Option<Address> },
    /// The node had not reached this commit by the deadline. Another replica may have.
    #[error("{index} commit {wanted} has not been reached; the node is at {reached}")]
    Behind { index: Index, wanted: Commit, reached: Commit },
    #[error("{index} commit {wanted} is no longer kept; the oldest is {oldest}")]
    Expired { index: Index, wanted: Commit, oldest: Commit },
    #[error("the node has more work than it can finish in time")]
    Overloaded,
    #[error("the node's disk is nearly full")]
    DiskFull,
    #[error("the deadline passed")]
    DeadlinePassed,
    /// The two nodes hold different histories under one commit number. Neither may be trusted.
    #[error("{index} commit {commit} differs from the log's; more was lost than the copies cover")]
    Diverged { index: Index, commit: Commit },
    /// No node will accept this request.
    #[error("{0}")]
    Invalid(String),
}

impl From<ReadError> for Refusal {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Behind { index, wanted, reached } => Self::Behind { index, wanted, reached },
            ReadError::Expired { index, wanted, oldest } => Self::Expired { index, wanted, oldest },
            ReadError::Stopped => Self::DeadlinePassed,
            ReadError::Overloaded => Self::Overloaded,
            ReadError::Unsound(cause) => Self::NotReady(cause),
            ReadError::Invalid(cause) => Self::Invalid(cause),
        }
    }
}
