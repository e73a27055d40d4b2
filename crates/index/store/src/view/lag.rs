//! The documents that one index lacks and another has.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tidemark_core::{Index, PerIndex, Timestamp, View, Waiver};
use tidemark_requests::{Gap, GapsWanted, OldestGaps};

use super::{Halt, Reader};
use crate::{
    gaps::Wanted,
    store::with_index,
    table::{Document, Ordinal},
};

/// Enough for a few gateways, each a commit or two apart, and for both of a search's rounds.
const REMEMBERED_VIEWS: usize = 16;

type Question = (View, GapsWanted);
type Oldest = Arc<PerIndex<BTreeSet<(Timestamp, Ordinal)>>>;

/// The oldest gaps do not depend on the query, and searches that arrive together share their view.
#[derive(Default)]
pub struct RecentViews(Mutex<VecDeque<(Question, Oldest)>>);

impl RecentViews {
    fn get_or(&self, question: Question, work_out: impl FnOnce() -> Oldest) -> Oldest {
        let known = self.0.lock().iter().find(|entry| entry.0 == question).map(|entry| entry.1.clone());
        known.unwrap_or_else(|| {
            // If the view expires meanwhile this may be wrong, but then nobody gets an answer at it again.
            let answer = work_out();
            let mut recent = self.0.lock();
            recent.truncate(REMEMBERED_VIEWS - 1);
            recent.push_front((question, answer.clone()));
            answer
        })
    }
}

impl Reader<'_> {
    pub fn missing_from(&self, lacking: Index) -> Wanted<'_> {
        let times = self.stamps().map(|stamp| stamp.time);
        Wanted { table: &self.documents.table, view: self.view, times, lacking }
    }

    pub fn oldest_gaps(&self, wanted: GapsWanted) -> Result<OldestGaps, Halt> {
        let count = usize::from(wanted.tolerated) + 1;
        let oldest =
            self.store.recent_views.get_or((self.view, GapsWanted { with_ids: false, ..wanted }), || {
                Arc::new(PerIndex::from_fn(|index| self.find_oldest(index, wanted.waivers[index], count)))
            });
        let describe = |&(since, ordinal)| {
            let is_named = wanted.with_ids && !self.is_document_walled(ordinal);
            Ok(Gap { since, id: is_named.then(|| self.id(ordinal)).transpose()?.map(Into::into) })
        };
        PerIndex::try_from_fn(|index| oldest[index].iter().map(describe).collect())
    }

    /// It never looks at the bulk of the waived documents, of which there may be millions.
    fn find_oldest(
        &self,
        index: Index,
        waiver: Option<Waiver>,
        count: usize,
    ) -> BTreeSet<(Timestamp, Ordinal)> {
        let mut oldest = BTreeSet::new();
        let mut check = |since, ordinal| {
            let document = self.documents.table.lock(ordinal);
            if document.missing_since(index, &self.view) == Some(since)
                && !self.is_waived(&document, index, waiver)
            {
                oldest.insert((since, ordinal));
            }
            if oldest.len() > count {
                oldest.pop_last();
            }
            oldest.last().filter(|_| oldest.len() == count).map(|last| Timestamp(last.0.0 - 1))
        };
        let (gaps, wanted) = (&self.documents.gaps, self.missing_from(index));
        let mut from = Timestamp(0);
        if let Some(Waiver { through, .. }) = waiver {
            gaps.visit_after_deletes(&wanted, through, &mut check);
            from = from.max(through.plus_millis(1));
        }
        gaps.visit(&wanted, from, check);
        oldest
    }

    /// `since` can be too early to show that a seal has left only revisions from after the waiver. And a seal or a doubt
    /// after the waiver may be what made the document missing, unless the index had no revision for it to take.
    pub fn is_waived(&self, document: &Document, lacking: Index, waiver: Option<Waiver>) -> bool {
        waiver.is_some_and(|Waiver { through, granted_at }| {
            let versions = document.awaiting(lacking, &self.view);
            let came_in_time =
                versions.values().flatten().any(|&(it, cut)| it.since_at_the_latest(cut) <= through);
            // An earlier release has erased a veiled text, and nothing shows since when that was hidden.
            let is_erased_since = lacking == Index::Keyword
                && document.had_removal(lacking, granted_at.keyword, self.view.at.keyword);
            let granted = View { at: granted_at, seals: granted_at };
            let was_lacking = !is_erased_since
                && document.doubted(&self.view) <= document.doubted(&granted)
                && document.sealed(&self.view.seals) <= document.sealed(&granted_at)
                || document.held_nothing(lacking, granted_at[lacking], self.view.at[lacking]);
            came_in_time && was_lacking
        })
    }

    pub fn id(&self, ordinal: Ordinal) -> Result<String, Halt> {
        let born = self.documents.table.sight(ordinal, &self.view).born;
        let (index, born) =
            born.iter().find_map(|(index, born)| Some((index, (*born)?))).ok_or(Halt::RowGone)?;
        with_index!(self, index, |pinned| pinned
            .row(ordinal, born)
            .map(|(segment, row)| segment.catalog.id(row).into()))
    }
}
