//! The documents that the keyword index holds and a filter matches, whatever the other indexes hold.

use std::collections::BTreeMap;

use tidemark_requests::{List, Listed, ReadError};

use super::check;
use crate::Store;

/// A few milliseconds of work.
const ROWS_BETWEEN_CHECKS: usize = 1 << 14;

impl Store {
    pub fn list(&self, request: &List, stop: &dyn Fn() -> bool) -> Result<Vec<Listed>, ReadError> {
        self.with_view(request.view, |reader| {
            let limit = request.limit as usize;
            let mut page = BTreeMap::new();
            for segment in reader.keyword.snapshot.segments.iter() {
                for (count, row) in segment.format.fields.matcher(&request.filter).rows().ones().enumerate() {
                    if count % ROWS_BETWEEN_CHECKS == 0 {
                        check(stop)?;
                    }
                    let row = row as u32;
                    let key = segment.catalog.key(row);
                    let has_place =
                        page.len() < limit || page.last_key_value().is_some_and(|(last, _)| key < *last);
                    if Some(key) <= request.after
                        || !has_place
                        || !segment.is_visible(row, reader.view.at.keyword)
                    {
                        continue;
                    }
                    let document = self.documents.table.lock(segment.ordinal(row));
                    if let Some(version) = document.unsealed(&reader.view).keyword {
                        page.insert(key, (segment, row, version.revision()));
                    }
                    if page.len() > limit {
                        page.pop_last();
                    }
                }
            }
            let listed = page.into_iter().map(|(key, (segment, row, revision))| Listed {
                key,
                id: segment.catalog.id(row).into(),
                revision,
            });
            Ok(listed.collect())
        })
    }
}
