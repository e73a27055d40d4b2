//! What a search needs of a document, beyond an unsealed version in each index.
//!
//! An index whose version will not do counts as lacking the document for that search. So the document is left out and
//! counted, but it is not missing, and has no part in staleness.

use tidemark_core::{Commit, Index, PerIndex, View};
use tidemark_requests::Gather;

use super::{Reader, blanks::OrdinalBits};
use crate::table::{Ordinal, Sighting};

#[derive(Clone, Copy, Default)]
pub struct Needs {
    /// Only the newest revision will do.
    pub same_revision: bool,
    /// Blank token vectors will not do, as they would score zero. It is not set if the index has none.
    pub real_tokens: bool,
    /// Has the documents that this may rule out.
    pub blanks: OrdinalBits,
    /// The indexes whose vectors the search scores, and a correction may keep a text from [vouching](super::vouching) for.
    pub doubted: PerIndex<bool>,
}

impl Reader<'_> {
    pub(super) fn needs(&self, request: &Gather) -> Needs {
        let blanks = request.tokens.as_ref().map(|_| self.token.blank_ordinals()).unwrap_or_default();
        let is_scored =
            PerIndex { keyword: false, dense: request.dense.is_some(), token: request.tokens.is_some() };
        let doubted = PerIndex::from_fn(|index| is_scored[index] && self.doubts_corrections(index));
        Needs { same_revision: request.same_revision, real_tokens: !blanks.is_empty(), blanks, doubted }
    }

    /// The births of those of a document's versions in `view` that will do.
    #[inline]
    pub(super) fn usable(
        &self,
        ordinal: Ordinal,
        document: &Sighting,
        view: &View,
        needs: Needs,
    ) -> PerIndex<Option<Commit>> {
        let mut born = self.vouched(ordinal, document, view, needs.doubted);
        // What a text vouches for has one revision, and no other may count behind a wall.
        if needs.same_revision && document.has_mixed_revisions && self.screen.is_none() {
            let revisions = self.revisions(ordinal, view);
            let newest = revisions.values().max().copied().flatten();
            born = PerIndex::from_fn(|index| born[index].filter(|_| revisions[index] == newest));
        }
        if needs.blanks.may_have(ordinal) {
            born.token = born.token.filter(|&born| !self.token.is_blank(ordinal, born));
        }
        born
    }

    /// Includes every document of which `index` has a version that will not do, or that a doubt hides.
    pub(super) fn maybe_unusable(&self, index: Index, needs: Needs) -> impl Iterator<Item = Ordinal> {
        let revised = (needs.same_revision || self.screen.is_some())
            .then(|| self.documents.table.unusual.revised.members());
        let blank = (needs.real_tokens && index == Index::Token).then(|| {
            self.token
                .held_rows(true)
                .flat_map(|(segment, rows)| rows.into_ones().map(|row| segment.ordinal(row as u32)))
        });
        blank
            .into_iter()
            .flatten()
            .chain(revised.into_iter().flatten())
            .chain(needs.doubted[index].then(|| self.corrected_out_of_step(index)).into_iter().flatten())
            .chain(self.documents.table.unusual.doubted.members())
    }
}
