//! Finding the [vector marks](crate::table) that are due, and the vectors that an erasure has spared.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, Index, MarkKind, VectorMark};
use tidemark_requests::{DueMarks, GetDueMarks, ListSpared, ReadError};

use crate::{
    Store,
    formats::IndexFormat,
    segment::{self, Segment},
    store::with_index,
    table::{Document, Ordinal, Version},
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
        with_index!(self, index, |store| drafts_end_in(&store.snapshot().segments, document, ordinal, at))
    }
}

fn drafts_end_in<F: IndexFormat>(
    segments: &[Arc<Segment<F>>],
    document: &Document,
    ordinal: Ordinal,
    at: Commits,
) -> Commit {
    let row = |version: &Version| {
        segment::locate(segments, ordinal, version.born()).map(|it| (&segments[it.segment], it.row))
    };
    let written = |version: &Version| row(version).map(|(segment, row)| segment.written(row));
    let is_new = |version: &Version| {
        row(version).is_some_and(|(segment, row)| {
            segment.catalog.drafts.get(row).all_differ_from(F::digest(&segment.format.encode(row)))
        })
    };
    document.drafts_end(F::INDEX, at, written, is_new).unwrap_or_default()
}
