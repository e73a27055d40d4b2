//! What a gateway and an index's leader tell each other, so that no put lands beside another of its revision unnoticed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, PutVersion, record::Put};

/// A put, with a hash in place of its content.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PutMark {
    pub key: DocKey,
    pub version: PutVersion,
    /// Of the bytes as encoded. Equal hashes mean equal content, but only the shards can tell that contents differ.
    pub hash: [u8; 8],
}

impl PutMark {
    pub fn of(put: &Put) -> Self {
        Self {
            key: put.key,
            version: put.version(),
            hash: xxhash_rust::xxh3::xxh3_64(&put.content).to_le_bytes(),
        }
    }
}

/// The puts of one writer's batch, as it sent them. Its order is turned away if the leader has [`Findings`] about them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutCheck {
    /// The gateway has allowed for all that landed up to this commit.
    pub known_through: Commit,
    /// Whether its writer chose the stamp.
    pub is_stamped: bool,
    /// One for each document.
    pub puts: Vec<PutMark>,
}

/// What has landed since a [`PutCheck`]'s commit, as far as the leader remembers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Puts that can't replace what has landed under their revision, which may be other content.
    pub suspects: BTreeSet<DocKey>,
    /// The leader knows nothing of the commits up to this one.
    pub forgotten_through: Commit,
    /// It has gone through the later ones, up to this.
    pub through: Commit,
}
