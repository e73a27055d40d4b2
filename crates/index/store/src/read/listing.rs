//! The documents that the keyword index holds and a filter matches, whatever the other indexes hold.

use std::collections::BTreeMap;

use tidemark_core::{Commit, Index, MatchedValues};
use tidemark_requests::{List, Listed, ReadError};

use super::check;
use crate::Store;

/// A few milliseconds of work.
const ROWS_BETWEEN_CHECKS: usize = 1 << 14;

impl Store {
    pub fn list(&self, request: &List, stop: &dyn Fn() -> bool) -> Result<Vec<Listed>, ReadError> {
        self.with_view(request.view, |reader| {
            let (limit, at) = (request.limit as usize, reader.view.at.keyword);
            let snapshot = &reader.keyword.snapshot;
            // For each document, its last row that matches.
            let mut page = BTreeMap::<_, (Commit, _, _, _, _)>::new();
            for segment in snapshot.segments.iter() {
                let rows = match request.in_doubt {
                    true => segment.format.fields.rows_in_doubt(&request.filter),
                    false => segment.format.fields.matcher(&request.filter).rows(),
                };
                for (count, row) in rows.ones().enumerate() {
                    if count % ROWS_BETWEEN_CHECKS == 0 {
                        check(stop)?;
                    }
                    let row = row as u32;
                    let (key, born, died) = (segment.catalog.key(row), segment.born(row), segment.died(row));
                    let has_place =
                        page.len() < limit || page.last_key_value().is_some_and(|(last, _)| key <= *last);
                    let was_readable = |from| from < died && snapshot.retention.sees(born.max(from), died);
                    let is_wanted =
                        born <= at && (at < died || request.past_revisions_from.is_some_and(was_readable));
                    if Some(key) <= request.after || !has_place || !is_wanted {
                        continue;
                    }
                    // The table has forgotten a version whose last readable commit has just expired.
                    let document = self.documents.table.lock(segment.ordinal(row));
                    let mut unsealed =
                        document.versions_above(Index::Keyword, document.sealed(&reader.view.seals));
                    let Some(version) = unsealed.find(|version| version.born() == born) else {
                        continue;
                    };
                    if document.is_veiled(version, reader.view.seals.keyword) {
                        continue;
                    }
                    if page.get(&key).is_none_or(|&(later, ..)| later < born) {
                        page.insert(key, (born, segment, row, version.put_version(), died));
                    }
                    if page.len() > limit {
                        page.pop_last();
                    }
                }
            }
            let listed = page.into_iter().map(|(key, (_, segment, row, version, died))| Listed {
                key,
                id: segment.catalog.id(row).into(),
                revision: version.revision,
                stamp: version.stamp,
                matched: MatchedValues::of(&request.filter, segment.format.text.fields(row)),
                replaced: died <= at,
            });
            Ok(listed.collect())
        })
    }
}
