//! The filter of a key or a token.

use std::{str::FromStr, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tidemark_api::{SearchFilter, json_problem};
use tidemark_core::Filter;
use tidemark_wire::shard::Wall;

use crate::ranking::{check_new_filter, ordered_filter};

/// Its holder learns only of the revisions whose fields pass it.
#[derive(Clone, Debug)]
pub struct KeyFilter {
    filter: Arc<SearchFilter>,
    wall: Wall,
    mark: u128,
}

impl KeyFilter {
    pub(crate) fn wall(&self) -> &Wall {
        &self.wall
    }

    /// Tells it from other filters.
    pub(crate) fn mark(&self) -> u128 {
        self.mark
    }

    pub(crate) fn passes(&self, fields: &str) -> bool {
        Filter::try_read_fields(fields).is_some_and(|fields| self.filter.0.surely_matches(&fields))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.filter.0.0.is_empty()
    }
}

impl PartialEq for KeyFilter {
    fn eq(&self, other: &Self) -> bool {
        self.wall == other.wall
    }
}

impl Eq for KeyFilter {}

impl FromStr for KeyFilter {
    type Err = String;

    fn from_str(json: &str) -> Result<Self, String> {
        serde_json::from_str(json).map_err(|error| json_problem(&error))
    }
}

impl Serialize for KeyFilter {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.filter.serialize(to)
    }
}

impl<'de> Deserialize<'de> for KeyFilter {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let SearchFilter(filter) = SearchFilter::deserialize(from)?;
        let checked = check_new_filter(&filter).and_then(|()| ordered_filter(filter));
        let filter = checked.map_err(|error| D::Error::custom(error.message))?;
        let wall = Wall::new(&filter);
        let hash = blake3::hash(wall.as_bytes());
        let mark = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Ok(Self { filter: Arc::new(SearchFilter(filter)), wall, mark })
    }
}

/// For a filter that may be absent. A null is an error, since it would otherwise show everything.
pub(crate) fn not_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<KeyFilter>, D::Error> {
    KeyFilter::deserialize(from).map(Some)
}
