//! What is left of a draft that the index never stored, because another put of its revision had beaten it.
//!
//! A veil takes its drafts from the rows, so it can't list this one. A settlement without a doubt says that the revision had
//! one, and its veil's drafts then count as unknown. It has no digest, so a revision gets only one, however often it is put.

use tidemark_core::{DocKey, Revision, Settled};

use crate::order::short_hash;

pub fn note(key: DocKey, revision: Revision) -> Settled {
    Settled { key, nonce: short_hash(&("unstored draft", revision)), public: None }
}
