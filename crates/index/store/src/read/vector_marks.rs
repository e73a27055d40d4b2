//! Finding the [vector marks](crate::table) that are due, and the vectors that an erasure has spared.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, Digest, Index, MarkKind, VectorMark};
use tidemark_requests::{DueMarks, GetDueMarks, ListSpared, ReadError};

use crate::{
    Store,
    formats::IndexFormat,
    segment::{self, Drafts, Segment},
    store::with_index,
    table::{Document, Ordinal, VectorRows, Version},
    view::{Reader, check},
};

impl Store {
    pub fn due_marks(&self, request: &GetDueMarks, stop: &dyn Fn() -> bool) -> Result<DueMarks, ReadError> {
        self.with_view(request.view, |Reader { view, documents, .. }| {
            let (table, mut marks) = (&documents.table, Vec::new());
            for ordinal in table.unusual.unmarked.members() {
                check(stop)?;
                let document = table.lock(ordinal);
                let key = document.key;
                let ends = Commits::from_fn(|index| self.drafts_end(&document, ordinal, index, view.at));
                if ends != Commits::default() {
                    marks.push(VectorMark { key, kind: MarkKind::Replaced, at: ends });
                }
                let has_every_veil =
                    document.veils(view.seals.keyword).len() == document.veils(Commit::NEVER).len();
                if has_every_veil
                    && document.lacks_corrected_mark(view.at.keyword)
                    && document.unsealed(view).keyword.is_some()
                {
                    marks.push(VectorMark { key, kind: MarkKind::Corrected, at: view.seals });
                }
                if marks.len() >= request.limit as usize {
                    break;
                }
            }
            Ok(DueMarks { marks, noted: table.unusual.last_veiling() })
        })
    }

    pub fn spared(&self, request: &ListSpared, stop: &dyn Fn() -> bool) -> Result<Vec<String>, ReadError> {
        let &ListSpared { view, through, limit } = request;
        self.with_view(view, |reader| {
            let (table, mut ids) = (&reader.documents.table, Vec::new());
            for ordinal in table.unusual.veiled.members() {
                check(stop)?;
                let document = table.lock(ordinal);
                let (kept, veiled) = (document.kept(&reader.view), document.veiled_through(through).vectors);
                let spared = [Index::Dense, Index::Token].into_iter().find_map(|index| {
                    let held = document.held(index, view.at[index]).filter(|_| kept[index].is_none())?;
                    let is_only_veiled = document.all_sealed() < held.revision() && held.revision() <= veiled;
                    is_only_veiled.then(|| (index, held.born()))
                });
                drop(document);
                if let Some((index, born)) = spared {
                    ids.push(with_index!(reader, index, |pinned| pinned
                        .row(ordinal, born)
                        .map(|(segment, row)| segment.catalog.id(row).into()))?);
                }
                if ids.len() >= limit as usize {
                    break;
                }
            }
            Ok(ids)
        })
    }

    /// As [`Document::drafts_end`], or 0. The store must have applied `at`.
    pub(crate) fn drafts_end(
        &self,
        document: &Document,
        ordinal: Ordinal,
        index: Index,
        at: Commits,
    ) -> Commit {
        if index == Index::Keyword {
            return Commit::ZERO;
        }
        let end = with_index!(self, index, |store| {
            document.drafts_end(index, at, &Rows { segments: &store.snapshot().segments, ordinal })
        });
        end.unwrap_or_default()
    }
}

/// One document's rows in one index.
struct Rows<'a, F> {
    segments: &'a [Arc<Segment<F>>],
    ordinal: Ordinal,
}

impl<F: IndexFormat> Rows<'_, F> {
    fn find(&self, version: &Version) -> Option<(&Segment<F>, u32)> {
        let found = segment::locate(self.segments, self.ordinal, version.born())?;
        Some((&self.segments[found.segment], found.row))
    }

    fn digest(&self, version: &Version) -> Option<Digest> {
        self.find(version).and_then(|(segment, row)| F::digest(&segment.format.encode(row)))
    }

    fn drafts(&self, version: &Version) -> Drafts {
        self.find(version).map(|(segment, row)| segment.catalog.drafts.get(row)).unwrap_or_default()
    }
}

impl<F: IndexFormat> VectorRows for Rows<'_, F> {
    fn written(&self, version: &Version) -> Option<Commit> {
        self.find(version).map(|(segment, row)| segment.written(row))
    }

    fn is_new(&self, version: &Version) -> bool {
        self.drafts(version).all_differ_from(self.digest(version))
    }

    fn has_draft(&self, later: &Version, earlier: &Version) -> bool {
        self.drafts(later).may_have(earlier.revision(), || self.digest(earlier))
    }
}
