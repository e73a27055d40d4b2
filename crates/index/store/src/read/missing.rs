//! Lists of what one index lacks.

use std::collections::BTreeMap;

use tidemark_core::{Commits, Timestamp, View, Waiver, record::Delete};
use tidemark_requests::{LackedDeletes, Missing, MissingDocument, ReadError};

use crate::{Scoped, Store, gaps::NO_MORE, table::Lack};

impl Store {
    pub fn lacked_deletes(
        &self,
        request: &LackedDeletes,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Delete>, ReadError> {
        self.whole().with_view(request.view, |reader| {
            let View { seals, .. } = reader.view;
            let mut deletes = BTreeMap::new();
            let wanted = reader.missing_from(request.index, Lack::AnyRevision, stop);
            let all = Waiver { through: Timestamp(i64::MAX), granted_at: Commits::default() };
            self.documents.gaps.visit_escapes(&wanted, all, |_, ordinal| {
                let document = self.documents.table.lock(ordinal);
                let sealed = document.sealed(&seals);
                if sealed > document.deleted(request.index, seals[request.index])
                    && document.missing_since(request.index, wanted.lack, &reader.view).is_some()
                {
                    deletes.insert(document.key, sealed);
                }
                (deletes.len() >= request.limit as usize).then_some(NO_MORE)
            })?;
            Ok(deletes.into_iter().map(|(key, revision)| Delete { key, revision }).collect())
        })
    }
}

impl Scoped<'_> {
    pub fn missing(&self, request: &Missing) -> Result<Vec<MissingDocument>, ReadError> {
        self.try_missing(request, &|| false)
    }

    pub fn try_missing(
        &self,
        request: &Missing,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<MissingDocument>, ReadError> {
        self.with_view(request.view, |reader| {
            let from = Timestamp(request.after.map_or(0, |after| after.0.0.max(0)));
            let limit = request.limit as usize;
            let mut page = BTreeMap::new();
            let wanted =
                reader.missing_from(request.index, reader.lack(request.index, request.with_edits.0), stop);
            self.documents.gaps.visit(&wanted, from, |since, ordinal| {
                let is_walled = reader.is_document_walled(ordinal);
                let document = self.documents.table.lock(ordinal);
                let place = (since, document.key);
                if !is_walled
                    && request.after < Some(place)
                    && document.missing_since(request.index, wanted.lack, &reader.view) == Some(since)
                {
                    page.insert(place, (ordinal, reader.is_waived(&document, &wanted, request.waiver)));
                }
                if page.len() > limit {
                    page.pop_last();
                }
                (page.len() == limit).then(|| page.last_key_value().map_or(NO_MORE, |(last, _)| last.0))
            })?;
            let describe = |((since, key), (ordinal, is_waived))| {
                Ok(MissingDocument { since, key, id: reader.id(ordinal)?, is_waived })
            };
            page.into_iter().map(describe).collect()
        })
    }
}
