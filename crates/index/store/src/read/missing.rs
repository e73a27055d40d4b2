//! The documents that one index lacks and another has.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tidemark_core::{Index, PerIndex, Timestamp, View};
use tidemark_requests::{Missing, MissingDocument, ReadError};

use super::{Halt, Reader};
use crate::{Store, store::with_index, table::Ordinal};

/// A document that has been missing for longer than this is an orphan, and says nothing about lag.
const ORPHAN_AFTER_MS: i64 = 10 * 60 * 1000;

/// Enough for a few gateways, each a commit or two apart.
const REMEMBERED_VIEWS: usize = 8;

type MissingSince = PerIndex<Option<Timestamp>>;

/// `missing_since` depends on the view alone, and searches that arrive together share theirs.
#[derive(Default)]
pub struct RecentViews(Mutex<VecDeque<(View, MissingSince)>>);

impl RecentViews {
    fn get_or(&self, view: View, work_out: impl FnOnce() -> MissingSince) -> MissingSince {
        let known = self.0.lock().iter().find(|entry| entry.0 == view).map(|entry| entry.1);
        known.unwrap_or_else(|| {
            // If the view expires meanwhile this may be wrong, but then nobody gets an answer at it again.
            let answer = work_out();
            let mut recent = self.0.lock();
            recent.truncate(REMEMBERED_VIEWS - 1);
            recent.push_front((view, answer));
            answer
        })
    }
}

impl Reader<'_> {
    pub(super) fn times(&self) -> PerIndex<Timestamp> {
        self.stamps().map(|stamp| stamp.time)
    }

    /// For each index, when the oldest document that it lacks reached another index, orphans apart.
    pub(super) fn missing_since(&self) -> MissingSince {
        self.recent_views.get_or(self.view, || self.find_missing_since())
    }

    fn find_missing_since(&self) -> MissingSince {
        let times = self.times();
        let now = times.values().max().copied().unwrap_or_default();
        let from = Timestamp((now.0 - ORPHAN_AFTER_MS).max(0));
        PerIndex::from_fn(|index| {
            let mut oldest = None;
            self.documents.gaps.visit(index, &self.view, times, from, |since, ordinal| {
                let is_missing =
                    self.documents.table.lock(ordinal).missing_since(index, &self.view) == Some(since);
                is_missing.then(|| Timestamp(oldest.insert(since).0 - 1))
            });
            oldest
        })
    }

    fn id(&self, ordinal: Ordinal) -> Result<String, Halt> {
        let born = self.documents.table.sight(ordinal, &self.view).born;
        let (index, born) =
            born.iter().find_map(|(index, born)| Some((index, (*born)?))).ok_or(Halt::RowGone)?;
        with_index!(self, index, |pinned| pinned
            .row(ordinal, born)
            .map(|(segment, row)| segment.catalog.id(row).into()))
    }
}

impl Store {
    pub fn missing(&self, request: &Missing) -> Result<Vec<MissingDocument>, ReadError> {
        self.with_view(request.view, |reader| {
            let from = Timestamp(request.after.map_or(0, |after| after.0.0.max(0)));
            let limit = request.limit as usize;
            let mut page = BTreeMap::new();
            self.documents.gaps.visit(request.index, &reader.view, reader.times(), from, |since, ordinal| {
                let document = self.documents.table.lock(ordinal);
                let place = (since, document.key);
                if request.after < Some(place)
                    && document.missing_since(request.index, &reader.view) == Some(since)
                {
                    page.insert(place, ordinal);
                }
                if page.len() > limit {
                    page.pop_last();
                }
                (page.len() == limit).then(|| page.last_key_value().map_or(Timestamp(-1), |(last, _)| last.0))
            });
            let describe =
                |((since, key), ordinal)| Ok(MissingDocument { since, key, id: reader.id(ordinal)? });
            page.into_iter().map(describe).collect()
        })
    }
}
