//! The [placeholders](tidemark_core::sealing) that await their seals.

use tidemark_core::Index;
use tidemark_requests::{ListPlaceholders, Listed, ReadError};

use crate::Store;

impl Store {
    pub fn placeholders(&self, request: &ListPlaceholders) -> Result<Vec<Listed>, ReadError> {
        self.with_view(request.view, |reader| {
            let (table, through) = (&self.documents.table, request.through.min(reader.view.at.keyword));
            let awaiting = table.unusual.with_placeholders().into_iter().filter_map(|ordinal| {
                let document = table.lock(ordinal);
                let version = document.latest(Index::Keyword).filter(|version| version.born() <= through)?;
                document.awaits_seal().then(|| (ordinal, version.born(), version.revision()))
            });
            let describe = |(ordinal, born, revision)| {
                let (segment, row) = reader.keyword.row(ordinal, born)?;
                let (key, id) = (segment.catalog.key(row), segment.catalog.id(row).into());
                Ok(Listed { key, id, revision, replaced: false, is_expiring: false })
            };
            awaiting.take(request.limit as usize).map(describe).collect()
        })
    }
}
