//! The documents whose texts or fields have changed, whatever the other indexes hold.

use std::collections::BTreeMap;

use tidemark_core::{Commit, Commits, PerIndex};
use tidemark_requests::{Changed, ListChanges, ReadError};

use crate::{Store, table::Ordinal, view::check};

/// A few milliseconds of work.
const DOCUMENTS_BETWEEN_CHECKS: usize = 1 << 14;

impl Store {
    pub fn list_changes(
        &self,
        request: &ListChanges,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Changed>, ReadError> {
        self.whole().with_view(request.view, |reader| {
            let since = Commits { keyword: request.since, dense: Commit::NEVER, token: Commit::NEVER };
            let (new, mut page) = (reader.new_since(since, stop)?, BTreeMap::new());
            for (count, ordinal) in new.ones().map(|ordinal| Ordinal(ordinal as u32)).enumerate() {
                if count % DOCUMENTS_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let document = self.documents.table.lock(ordinal);
                let hidden = document.sealed(&reader.view.seals).max(document.doubted(&reader.view));
                let revisions = PerIndex::from_fn(|index| {
                    Some(document.held(index, reader.view.at[index])?.revision()).filter(|&it| it > hidden)
                });
                if revisions.keyword.is_some() && Some(document.key) > request.after {
                    page.insert(document.key, (ordinal, revisions));
                }
                if page.len() > request.limit as usize {
                    page.pop_last();
                }
            }
            let named = page
                .into_iter()
                .map(|(key, (ordinal, revisions))| Ok(Changed { key, id: reader.id(ordinal)?, revisions }));
            named.collect()
        })
    }
}
