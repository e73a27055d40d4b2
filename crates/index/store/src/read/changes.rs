//! The documents whose texts or fields have changed, whatever the other indexes hold.
//!
//! A page goes on from the last one's key in each segment that may have a change, so a whole listing passes over each of
//! those rows once.

use tidemark_core::{Index, PerIndex, Since};
use tidemark_requests::{Changed, ListChanges, ReadError};

use crate::{Store, segment::Location, store::with_index, table::Version};

/// So many documents with doubts are looked up for each page. With more, it is quicker to pass over every row once.
const FEW_DOUBTED: usize = 4096;

impl Store {
    pub fn list_changes(
        &self,
        &ListChanges { view, since, after, limit }: &ListChanges,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Changed>, ReadError> {
        self.whole().with_view(view, |reader| {
            let (table, view) = (&self.documents.table, &reader.view);
            // A release makes a change of a row of any age.
            let has_releases = self.documents.last_release() > since;
            let doubted = has_releases.then(|| table.unusual.doubted.members().take(FEW_DOUBTED + 1));
            let doubted = Vec::from_iter(doubted.into_iter().flatten());
            let (segments, are_many) = (reader.begun_keyword_segments(), doubted.len() > FEW_DOUBTED);
            let mut doubted_rows = vec![Vec::new(); segments.len()];
            for Location { segment, row } in reader.keyword_rows(doubted.into_iter().filter(|_| !are_many)) {
                doubted_rows[segment]
                    .extend((Some(segments[segment].catalog.key(row)) > after).then_some(row));
            }
            let mut runs = Vec::new();
            for (segment, rows) in segments.iter().zip(&mut doubted_rows) {
                rows.sort_by_cached_key(|&row| segment.catalog.key(row));
                let may_have_others = are_many || segment.span().last > since;
                runs.push((
                    &**segment,
                    if may_have_others { segment.rows_by_key(after, stop)? } else { &rows[..] },
                ));
            }
            Ok(reader.first_by_key(&runs, limit as usize, stop, |key, run, row| {
                let segment = runs[run].0;
                let ordinal = segment.ordinal(row);
                let is_written = segment.born(row) > since && segment.written(row) > since;
                let may_be_released = || has_releases && table.unusual.doubted.contains(ordinal);
                if !is_written && !may_be_released() {
                    return None;
                }
                let document = table.lock(ordinal);
                let versions = document.unsealed(view).map(|version| version.cloned());
                let is_changed = is_written || document.was_released_since(since, view);
                drop(document);
                let text = versions.keyword.as_ref().filter(|_| is_changed)?;
                let is_up_to_date = |index| {
                    let vectors = versions[index]
                        .as_ref()
                        .filter(|it| index != Index::Keyword && it.revision() == text.revision());
                    vectors.is_some_and(|it| {
                        with_index!(reader, index, |pinned| pinned.is_up_to_date(ordinal, it, (segment, row)))
                    })
                };
                Some(Changed {
                    key,
                    id: segment.catalog.id(row).into(),
                    revisions: versions.map(|version| version.as_ref().map(Version::revision)),
                    is_up_to_date: Since(PerIndex::from_fn(is_up_to_date)),
                })
            })?)
        })
    }
}
