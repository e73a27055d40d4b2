//! The three indexes, and values kept once for each.

use std::{fmt, ops, str::FromStr};

use serde::{Deserialize, Serialize};

/// One of the three indexes. Each has its own writers and numbers its own commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Index {
    Keyword,
    Dense,
    Token,
}

impl Index {
    pub const ALL: [Self; 3] = [Self::Keyword, Self::Dense, Self::Token];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Keyword => "keyword",
            Self::Dense => "dense",
            Self::Token => "token",
        }
    }
}

impl fmt::Display for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("there is no index {0:?}; use keyword, dense or token")]
pub struct UnknownIndex(String);

impl FromStr for Index {
    type Err = UnknownIndex;

    fn from_str(name: &str) -> Result<Self, UnknownIndex> {
        Self::ALL.into_iter().find(|index| index.name() == name).ok_or_else(|| UnknownIndex(name.into()))
    }
}

/// One value for each index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PerIndex<T> {
    pub keyword: T,
    pub dense: T,
    pub token: T,
}

impl<T> PerIndex<T> {
    pub fn from_fn(mut make: impl FnMut(Index) -> T) -> Self {
        Self { keyword: make(Index::Keyword), dense: make(Index::Dense), token: make(Index::Token) }
    }

    pub fn try_from_fn<E>(mut make: impl FnMut(Index) -> Result<T, E>) -> Result<Self, E> {
        Ok(Self { keyword: make(Index::Keyword)?, dense: make(Index::Dense)?, token: make(Index::Token)? })
    }

    pub fn map<U>(&self, mut change: impl FnMut(&T) -> U) -> PerIndex<U> {
        PerIndex::from_fn(|index| change(&self[index]))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Index, &T)> {
        Index::ALL.into_iter().map(|index| (index, &self[index]))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }
}

impl<T> ops::Index<Index> for PerIndex<T> {
    type Output = T;

    fn index(&self, index: Index) -> &T {
        match index {
            Index::Keyword => &self.keyword,
            Index::Dense => &self.dense,
            Index::Token => &self.token,
        }
    }
}

impl<T> ops::IndexMut<Index> for PerIndex<T> {
    fn index_mut(&mut self, index: Index) -> &mut T {
        match index {
            Index::Keyword => &mut self.keyword,
            Index::Dense => &mut self.dense,
            Index::Token => &mut self.token,
        }
    }
}
