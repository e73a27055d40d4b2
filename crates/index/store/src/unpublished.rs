//! The texts with stamp 0 that have won, until their rows are published.
//!
//! Only its fields tell whether a veil covers such a text, and the put that replaces it may be decided before it has a row.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::{Commit, DocKey, record::Put};

/// Sorted by birth, and then by key.
#[derive(Default)]
pub struct UnpublishedTexts(Mutex<VecDeque<((Commit, DocKey), Bytes)>>);

impl UnpublishedTexts {
    pub fn push(&self, born: Commit, put: &Put) {
        self.0.lock().push_back(((born, put.key), put.content.clone()));
    }

    pub fn get(&self, born: Commit, key: DocKey) -> Option<Bytes> {
        let texts = self.0.lock();
        texts.binary_search_by_key(&(born, key), |text| text.0).ok().map(|place| texts[place].1.clone())
    }

    /// Their rows must have been judged.
    pub fn forget_through(&self, commit: Commit) {
        let mut texts = self.0.lock();
        let published = texts.partition_point(|((born, _), _)| *born <= commit);
        texts.drain(..published);
    }
}
