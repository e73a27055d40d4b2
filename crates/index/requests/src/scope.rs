//! Which revisions a read may tell of.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Filter};

/// It has no default, so whoever makes a read must say whose it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    Whole,
    Behind(Wall),
    /// From level 8 on. A document must also pass at this keyword commit, which is the one that a fresh search would pin.
    BehindAlsoAt(Wall, Commit),
}

impl Scope {
    pub fn wall(&self) -> Option<&Wall> {
        match self {
            Self::Whole => None,
            Self::Behind(wall) | Self::BehindAlsoAt(wall, _) => Some(wall),
        }
    }
}

/// The filter that a keyword row must pass for a caller to learn of its document.
///
/// It stays encoded, since every call carries it, and a shard needs to read it only once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wall(Bytes);

impl Wall {
    pub fn new(filter: &Filter) -> Self {
        Self(postcard::to_extend(filter, Vec::new()).expect("a filter is plain data").into())
    }

    /// Nothing, if it is malformed.
    pub fn filter(&self) -> Option<Filter> {
        postcard::from_bytes(&self.0).ok()
    }

    /// A copy that keeps no message's buffer alive.
    pub fn detached(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}
