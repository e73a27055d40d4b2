//! Lists of what one index lacks.

use std::collections::BTreeMap;

use tidemark_core::{Timestamp, View, record::Delete};
use tidemark_requests::{LackedDeletes, Missing, MissingDocument, ReadError};

use crate::{Scoped, Store, view::Halt};

/// A few milliseconds of work.
const GAPS_BETWEEN_CHECKS: u32 = 1 << 13;

impl Store {
    pub fn lacked_deletes(
        &self,
        request: &LackedDeletes,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Delete>, ReadError> {
        self.whole().with_view(request.view, |reader| {
            let View { seals, .. } = reader.view;
            let mut deletes = BTreeMap::new();
            let mut visited = 0_u32;
            let mut is_stopped = false;
            let wanted = reader.missing_from(request.index);
            self.documents.gaps.visit_after_deletes(&wanted, Timestamp(i64::MAX), |_, ordinal| {
                visited += 1;
                is_stopped |= visited.is_multiple_of(GAPS_BETWEEN_CHECKS) && stop();
                let document = self.documents.table.lock(ordinal);
                let sealed = document.sealed(&seals);
                if sealed > document.deleted(request.index, seals[request.index])
                    && document.missing_since(request.index, &reader.view).is_some()
                {
                    deletes.insert(document.key, sealed);
                }
                (is_stopped || deletes.len() >= request.limit as usize).then_some(Timestamp(-1))
            });
            if is_stopped {
                return Err(Halt::Stopped);
            }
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
            let (mut visited, mut is_stopped) = (0_u32, false);
            self.documents.gaps.visit(&reader.missing_from(request.index), from, |since, ordinal| {
                visited += 1;
                is_stopped |= visited.is_multiple_of(GAPS_BETWEEN_CHECKS) && stop();
                if is_stopped {
                    return Some(Timestamp(-1));
                }
                let is_walled = reader.is_document_walled(ordinal);
                let document = self.documents.table.lock(ordinal);
                let place = (since, document.key);
                if !is_walled
                    && request.after < Some(place)
                    && document.missing_since(request.index, &reader.view) == Some(since)
                {
                    page.insert(place, (ordinal, reader.is_waived(&document, request.index, request.waiver)));
                }
                if page.len() > limit {
                    page.pop_last();
                }
                (page.len() == limit).then(|| page.last_key_value().map_or(Timestamp(-1), |(last, _)| last.0))
            });
            if is_stopped {
                return Err(Halt::Stopped);
            }
            let describe = |((since, key), (ordinal, is_waived))| {
                Ok(MissingDocument { since, key, id: reader.id(ordinal)?, is_waived })
            };
            page.into_iter().map(describe).collect()
        })
    }
}
