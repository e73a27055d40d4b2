//! Which vectors a text that passes a wall vouches for.
//!
//! Vectors have no fields, and a caller may name any commits that are kept. So a text vouches only for what can be its own:
//!
//! - The vectors have the text's revision. Any other may be behind the wall, with a text that has yet to come or is long gone.
//! - Neither was corrected after the other's commit was made. A correction can cross the wall
//!   within one revision, so that would pair a draft's half with the other half of its correction.
//!
//! Behind a wall, an index lacks a document whose vectors are not vouched for. Both tests go by the view's own rows and commits,
//! so no later write, merge or restart changes an answer.
//!
//! The second binds only what reads the vectors' values. Time alone ends it, so a list that it bound would gain a document
//! which is not [new](super::since).

use tidemark_core::{Commit, Index, PerIndex, Revision, Timestamp, View};

use super::{Pinned, Reader};
use crate::{
    retention::Retention,
    segment,
    store::with_index,
    table::{Document, Ordinal, Sighting, Version},
};

impl<F> Pinned<F> {
    fn has_corrections_after(&self, time: Timestamp) -> bool {
        // No row of the pinned commit was written after that commit.
        self.stamp.time > time
            && self.snapshot.segments.iter().any(|it| it.catalog.corrections.has_any_after(time))
    }

    /// Includes the documents that the index holds in such a row.
    fn corrected_after(&self, time: Timestamp) -> impl Iterator<Item = Ordinal> {
        let segments = self.snapshot.segments.iter();
        segments.flat_map(move |it| it.catalog.corrections.rows_after(time).map(|row| it.ordinal(row)))
    }

    fn is_corrected_after(&self, time: Timestamp, ordinal: Ordinal, born: Commit) -> bool {
        let segments = &self.snapshot.segments;
        let Some((_, segment)) = segment::covering(segments, born) else { return true };
        let corrections = &segment.catalog.corrections;
        corrections.has_any_after(time)
            && segment::locate(segments, ordinal, born)
                .is_none_or(|it| corrections.time_of(it.row) > Some(time))
    }
}

impl Reader<'_> {
    /// Whether a wall binds the caller, and a correction may keep a text from vouching for this index's vectors.
    pub(crate) fn doubts_corrections(&self, index: Index) -> bool {
        let texts = &self.keyword;
        self.screen.is_some()
            && with_index!(self, index, |vectors| vectors.has_corrections_after(texts.stamp.time)
                || texts.has_corrections_after(vectors.stamp.time))
    }

    /// The births of a document's versions in `view`, less the vectors that its text does not vouch for.
    /// Corrections count in the `doubted` indexes.
    #[inline]
    pub(crate) fn vouched(
        &self,
        ordinal: Ordinal,
        document: &Sighting,
        view: &View,
        doubted: PerIndex<bool>,
    ) -> PerIndex<Option<Commit>> {
        let mut born = document.born;
        let (Some(_), Some(text)) = (&self.screen, born.keyword) else { return born };
        if document.has_mixed_revisions {
            let revisions = self.revisions(ordinal, view);
            born = PerIndex::from_fn(|index| born[index].filter(|_| revisions[index] == revisions.keyword));
        }
        if doubted.dense {
            born.dense =
                born.dense.filter(|&it| are_in_step(ordinal, (&self.keyword, text), (&self.dense, it)));
        }
        if doubted.token {
            born.token =
                born.token.filter(|&it| are_in_step(ordinal, (&self.keyword, text), (&self.token, it)));
        }
        born
    }

    /// The same for a document that every index has in these revisions, where its vectors' values play no part.
    #[inline]
    pub(crate) fn is_vouched_for(&self, revisions: PerIndex<Revision>) -> bool {
        self.screen.is_none() || revisions.values().all(|&it| it == revisions.keyword)
    }

    pub(super) fn revisions(&self, ordinal: Ordinal, view: &View) -> PerIndex<Option<Revision>> {
        self.documents.table.lock(ordinal).unsealed(view).map(|version| version.map(Version::revision))
    }

    /// Includes every document for whose vectors in `index` a correction keeps the text from vouching.
    pub(super) fn corrected_out_of_step(&self, index: Index) -> Vec<Ordinal> {
        let mut all = Vec::from_iter(self.keyword.corrected_after(self.stamps()[index].time));
        with_index!(self, index, |pinned| all.extend(pinned.corrected_after(self.keyword.stamp.time)));
        all
    }
}

/// Whether neither row was corrected after the other's commit. Each is given by its birth.
pub fn are_in_step<T, V>(
    ordinal: Ordinal,
    (texts, text): (&Pinned<T>, Commit),
    (index, vectors): (&Pinned<V>, Commit),
) -> bool {
    !texts.is_corrected_after(index.stamp.time, ordinal, text)
        && !index.is_corrected_after(texts.stamp.time, ordinal, vectors)
}

/// The texts of a revision that a readable commit up to `at` holds, newest first. Each is the last such commit, and its birth.
pub fn texts_of(
    document: &Document,
    revision: Revision,
    at: Commit,
    retention: &Retention,
) -> Vec<(Commit, Commit)> {
    let texts = document.versions_above(Index::Keyword, Revision(0)).take_while(|it| it.born() <= at);
    let (mut found, mut until) = (Vec::new(), at);
    for text in Vec::from_iter(texts).into_iter().rev() {
        let held = || retention.held.iter().copied().rfind(|&held| held <= until);
        let last = if until >= retention.floor { Some(until) } else { held() };
        let last = last.filter(|&last| text.revision() == revision && text.born() <= last);
        found.extend(last.map(|last| (last, text.born())));
        until = Commit(text.born().0 - 1);
    }
    found
}
