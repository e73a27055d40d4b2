//! Which vectors a text that passes a wall vouches for.
//!
//! Vectors have no fields, and a caller may name any commits that are kept. So a text vouches only for what can be its own:
//!
//! - The vectors have the text's revision. Any other may be behind the wall, with a text that has yet to come or is long gone.
//! - They are of that draft, since a correction can cross the wall within one revision. Vectors that [name](TextHash)
//!   a text must name this one. Others will do only if neither they nor the text were ever corrected.
//!
//! Level 7 has no hashes. There, neither may have been corrected after the other's commit was made.
//!
//! Behind a wall, an index lacks a document whose vectors are not vouched for. Both tests go by the view's own rows and commits,
//! so no later write, merge or restart changes an answer.
//!
//! The second binds only what reads the vectors' values. A put of the same vectors ends it, so a list that it bound would gain a
//! document which is not [new](super::since).

use tidemark_core::{Commit, Index, Level, PerIndex, Revision, TextHash, Timestamp, View};

use super::{Pinned, Reader};
use crate::{
    formats::KeywordFormat,
    retention::Retention,
    segment::{self, Segment},
    store::with_index,
    table::{Document, Ordinal, Sighting, Version},
};

/// Before every correction.
const EVER: Timestamp = Timestamp(i64::MIN);

fn goes_by_hashes() -> bool {
    Level::in_force() >= Level::L8
}

impl<F> Pinned<F> {
    /// The time after which a correction in another index keeps a row from going with one of these.
    fn in_step_through(&self) -> Timestamp {
        if goes_by_hashes() { EVER } else { self.stamp.time }
    }

    fn named_text(&self, ordinal: Ordinal, born: Commit) -> Option<TextHash> {
        let (segment, row) = goes_by_hashes().then(|| self.row(ordinal, born))?.ok()?;
        segment.catalog.written.text_hash(row)
    }

    /// Whether a version's vectors name this text, and came after it was last corrected. If they came before, the text was changed
    /// and set back, and vectors of the one between may still be on their way.
    pub(crate) fn is_up_to_date(
        &self,
        ordinal: Ordinal,
        vectors: &Version,
        (texts, text): (&Segment<KeywordFormat>, u32),
    ) -> bool {
        let Ok((segment, row)) = self.row(ordinal, vectors.born()) else { return false };
        let first_came = vectors.since(Revision(vectors.revision().0 - 1));
        let came = segment.catalog.corrections.time_of(row).max(Some(first_came));
        came >= texts.catalog.corrections.time_of(text)
            && segment.catalog.written.text_hash(row).is_some_and(|hash| hash == texts.format.text_hash(text))
    }

    /// The segments in which vectors name their texts.
    fn naming_texts(&self) -> impl Iterator<Item = &Segment<F>> {
        self.snapshot
            .segments
            .iter()
            .map(|it| &**it)
            .filter(|it| it.catalog.written.has_text_hashes() && goes_by_hashes())
    }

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
            && with_index!(self, index, |vectors| vectors.has_corrections_after(texts.in_step_through())
                || texts.has_corrections_after(vectors.in_step_through())
                || vectors.naming_texts().next().is_some())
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
        with_index!(self, index, |vectors| {
            let named = vectors.naming_texts().flat_map(|it| (0..it.rows()).map(|row| it.ordinal(row)));
            let corrected = vectors.corrected_after(self.keyword.in_step_through());
            self.keyword.corrected_after(vectors.in_step_through()).chain(corrected).chain(named).collect()
        })
    }
}

/// Whether the vectors are of the text's draft. Each row is given by its birth.
pub fn are_in_step<V>(
    ordinal: Ordinal,
    (texts, text): (&Pinned<KeywordFormat>, Commit),
    (index, vectors): (&Pinned<V>, Commit),
) -> bool {
    match index.named_text(ordinal, vectors) {
        Some(hash) => texts.row(ordinal, text).is_ok_and(|(it, row)| it.format.text_hash(row) == hash),
        None => {
            !texts.is_corrected_after(index.in_step_through(), ordinal, text)
                && !index.is_corrected_after(texts.in_step_through(), ordinal, vectors)
        }
    }
}

/// Whether a text that is not in step with the vectors leaves it to the one before. An earlier text knows nothing of its
/// correction, so from level 8 on only a hash can pair the two, and only at a commit from before that correction, as under a hold.
pub fn yields_to_earlier<V>(
    ordinal: Ordinal,
    (texts, text): (&Pinned<KeywordFormat>, Commit),
    (index, vectors): (&Pinned<V>, Commit),
) -> bool {
    !goes_by_hashes()
        || index.named_text(ordinal, vectors).is_some()
            && texts.is_corrected_after(index.stamp.time, ordinal, text)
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
