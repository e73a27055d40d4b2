//! What a gateway tells an index's leader of when a batch came, so that no put wins by a stamp that is only a guess.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, PutStamp, record::Put};

/// One writer's batch within an order. The leader keeps these only in its memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    /// The batch has no rival in the commits up to this one: they came before it, or the gateway has looked through them.
    pub clear_through: Commit,
    /// The least and the most that its stamp should be. They differ if it may have been held up before it was read.
    pub earliest: PutStamp,
    pub latest: PutStamp,
    /// Whether its writer chose the stamp.
    pub is_stamped: bool,
    pub revisions: RevisionHashes,
}

impl Arrival {
    pub fn is_in_doubt(&self) -> bool {
        self.earliest < self.latest
    }
}

/// Eight bytes for each put, which stand for its document and revision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevisionHashes(Bytes);

impl RevisionHashes {
    pub fn of(puts: &[Put]) -> Self {
        // A key is a hash already.
        let hash = |put: &Put| (u128::from_le_bytes(put.key.0) as u64 ^ put.revision.0).to_le_bytes();
        Self(Vec::from_iter(puts.iter().map(hash)).into_flattened().into())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = u64> {
        self.0.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes))
    }
}
