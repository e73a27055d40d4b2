//! What is left of a draft that the index never stored, because another put of its revision had beaten it.
//!
//! A veil takes its drafts from the rows, so it can't list this one. A settlement without a doubt stands for it instead.

use crate::{Digest, DocKey, Revision, Settled, short_hash};

/// Past this, one note stands for all texts. A writer that never raises its revisions would otherwise add them without end.
pub const MOST_NOTES: usize = 32;

/// Without a digest, it stands for any text of the revision.
pub fn note(key: DocKey, revision: Revision, digest: Option<Digest>) -> Settled {
    Settled { key, nonce: short_hash(&("unstored draft", revision, digest)), public: None }
}

pub fn may_be_noted(settled: &[Settled], key: DocKey, revision: Revision, digest: Digest) -> bool {
    [None, Some(digest)].into_iter().any(|digest| settled.contains(&note(key, revision, digest)))
}

/// The notes to save again beside a veil of this revision, so that every audit log and backup that has the veil has them too.
/// They look like any others, so all are taken.
pub fn for_veil(settled: &[Settled], key: DocKey, revision: Revision) -> Vec<Settled> {
    let notes = Vec::from_iter(settled.iter().copied().filter(|it| it.public.is_none()));
    if notes.len() > MOST_NOTES { vec![note(key, revision, None)] } else { notes }
}
