//! What is left of a draft that the index never stored, because another put of its revision had beaten it.
//!
//! A veil takes its drafts from the rows, so it can't list this one. A settlement without a doubt stands for it instead.

use tidemark_core::{Digest, DocKey, Revision, Settled};

use crate::order::short_hash;

/// Without a digest, it stands for any text of the revision.
pub fn note(key: DocKey, revision: Revision, digest: Option<Digest>) -> Settled {
    Settled { key, nonce: short_hash(&("unstored draft", revision, digest)), public: None }
}

pub(crate) fn may_be_noted(settled: &[Settled], key: DocKey, revision: Revision, digest: Digest) -> bool {
    [None, Some(digest)].into_iter().any(|digest| settled.contains(&note(key, revision, digest)))
}
