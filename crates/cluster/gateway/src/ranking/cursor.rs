//! Cursors: where a later page takes up a listing.
//!
//! A cursor's checksum binds it to one cluster and one query, and catches damage. Anyone can compute it, so a place
//! must grant nothing. A search's place names seals, which count only if the gateway has signed the cursor too.

use std::collections::BTreeSet;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidemark_api::{ApiError, CURSOR_BEFORE_UPGRADE, ErrorCode};
use tidemark_core::{Formats, Since, View, short_hash};

use super::Ranked;

/// The first byte of a cursor.
const VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 12;

/// A place in a search's ranking, and the view that produces that ranking again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub view: View,
    pub offset: u32,
    /// Behind a wall, a hash of the hits before the place. A filing that crosses the wall leaves or joins a list at any commit.
    /// For a sorted list of groups it is of all the matches, since any of them may decide which comes first in a group.
    pub passed: Since<8, Option<u64>>,
}

impl Place {
    pub fn new(view: View, offset: usize) -> Self {
        Self { view, offset: offset as u32, passed: Since(None) }
    }

    /// It can be taken up only in a ranking that begins with the same hits.
    pub fn after(view: View, hits: &[Ranked]) -> Self {
        let keys = BTreeSet::from_iter(hits.iter().map(|hit| hit.key));
        Self { passed: Since(Some(short_hash(&keys))), ..Self::new(view, hits.len()) }
    }

    pub fn check_in(&self, ranking: &[Ranked]) -> Result<(), ApiError> {
        let before = || &ranking[..ranking.len().min(self.offset as usize)];
        self.check_passed(|| Self::after(self.view, before()).passed.0)
    }

    pub fn check_passed(&self, now: impl FnOnce() -> Option<u64>) -> Result<(), ApiError> {
        if self.passed.0.is_none() || self.passed.0 == now() {
            return Ok(());
        }
        let message = "the earlier pages of this list may have changed, so this one could skip or repeat hits. Begin the list again";
        Err(ApiError::new(ErrorCode::ViewExpired, message))
    }
}

/// Writes and reads the cursors of one listing.
#[derive(Clone)]
pub struct Cursors {
    listing: blake3::Hash,
    version: u8,
}

impl Cursors {
    /// `query` is all that decides the listing, apart from the commits.
    pub fn new(cluster: u128, query: &impl Serialize) -> Self {
        Self { listing: blake3::hash(&to_bytes(&(cluster, query))), version: VERSION }
    }

    /// Its list follows from the rules for words and ranks, so it can't be taken up under other rules.
    pub fn of_search(cluster: u128, query: &impl Serialize) -> Self {
        Self { version: Formats::in_force().answers, ..Self::new(cluster, query) }
    }

    pub fn write(&self, place: &impl Serialize) -> String {
        let mut bytes = to_bytes(&(self.version, place));
        bytes.extend(self.checksum(&bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn read<T: DeserializeOwned>(&self, cursor: &str) -> Result<T, ApiError> {
        let bytes = URL_SAFE_NO_PAD.decode(cursor).unwrap_or_default();
        let place = bytes.split_last_chunk().and_then(|(body, checksum)| {
            (*checksum == self.checksum(body)).then(|| postcard::from_bytes::<(u8, T)>(body).ok())?
        });
        match place {
            Some((version, place)) if version == self.version => Ok(place),
            _ if bytes.len() > CHECKSUM_BYTES && (VERSION..self.version).contains(&bytes[0]) => {
                Err(ApiError::new(
                    ErrorCode::ViewExpired,
                    format!(
                        "{CURSOR_BEFORE_UPGRADE}, so the page could skip or repeat hits. Begin the list again, with `at` for the same commits"
                    ),
                ))
            }
            _ => Err(ApiError::invalid(
                "`cursor` is damaged or belongs to another query; send it unchanged, with the query, \
                 `ranking` and `candidates` of the first page",
            )),
        }
    }

    fn checksum(&self, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let hash = blake3::keyed_hash(self.listing.as_bytes(), body);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

fn to_bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(1024)).expect("queries and places are plain data")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn place() -> Place {
        Place::new(View { at: "7.8.9".parse().unwrap(), seals: "8.8.300".parse().unwrap() }, 20)
    }

    #[test]
    fn a_cursor_works_only_with_its_cluster_and_query() {
        let cursor = Cursors::new(1, &"immunity").write(&place());
        assert_eq!(Cursors::new(1, &"immunity").read(&cursor), Ok(place()));
        assert!(Cursors::new(1, &"impunity").read::<Place>(&cursor).is_err());
        assert!(Cursors::new(2, &"immunity").read::<Place>(&cursor).is_err());
    }

    #[test]
    fn a_search_cursor_from_before_an_upgrade_has_expired() {
        let cursor = Cursors::new(1, &"immunity").write(&place());
        let refusal = Cursors::of_search(1, &"immunity").read::<Place>(&cursor).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::ViewExpired);
    }

    proptest! {
        #[test]
        fn a_changed_cursor_is_refused(at in any::<prop::sample::Index>(), text in ".{0,3}") {
            let cursors = Cursors::new(1, &"immunity");
            let cursor = cursors.write(&place());
            let mut changed = cursor.clone();
            let at = at.index(cursor.len());
            changed.replace_range(at..=at, &text);
            prop_assert_eq!(cursors.read::<Place>(&changed).is_ok(), changed == cursor);
        }
    }
}
