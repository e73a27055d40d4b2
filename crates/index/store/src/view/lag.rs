//! The documents that one index lacks and another has.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use tidemark_core::{Index, PerIndex, Timestamp, View, Waiver};
use tidemark_requests::{Gap, GapsWanted, OldestGaps};
use tidemark_segment::Stopped;

use super::{Halt, Reader};
use crate::{
    gaps::Wanted,
    shared_work::SharedWork,
    store::with_index,
    table::{Document, Lack, Ordinal},
};

/// Enough for a few gateways, each a commit or two apart, and for both of a search's rounds.
const REMEMBERED_VIEWS: usize = 16;

type Question = (View, GapsWanted);
type Oldest = Arc<PerIndex<BTreeSet<(Timestamp, Ordinal)>>>;

#[derive(Default)]
struct Slot {
    answer: OnceLock<Oldest>,
    working: SharedWork<()>,
}

/// The oldest gaps do not depend on the query, and searches that arrive together share their view.
#[derive(Default)]
pub struct RecentViews(Mutex<VecDeque<(Question, Arc<Slot>)>>);

impl RecentViews {
    /// One search works out the answer while the others wait. If that one is stopped, the next takes over.
    fn get_or(
        &self,
        question: Question,
        stop: &dyn Fn() -> bool,
        work_out: impl FnOnce() -> Result<Oldest, Stopped>,
    ) -> Result<Oldest, Stopped> {
        let mut recent = self.0.lock();
        let known = recent.iter().find(|entry| entry.0 == question).map(|entry| entry.1.clone());
        let slot = known.unwrap_or_else(|| {
            recent.truncate(REMEMBERED_VIEWS - 1);
            recent.push_front((question, Arc::default()));
            recent[0].1.clone()
        });
        drop(recent);
        if let Some(known) = slot.answer.get() {
            return Ok(known.clone());
        }
        let _turn = slot.working.take_turn(stop)?;
        match slot.answer.get() {
            Some(known) => Ok(known.clone()),
            // If the view expires meanwhile this may be wrong, but then nobody gets an answer at it again.
            None => work_out().inspect(|answer| _ = slot.answer.set(answer.clone())),
        }
    }
}

impl Reader<'_> {
    /// A watermark says how far an index's writers are. Without one, only the other indexes' revisions show an edit that it lacks.
    pub fn lack(&self, index: Index, with_edits: bool) -> Lack {
        let has_watermark = self.stamps()[index].source_time.is_some();
        if with_edits && !has_watermark { Lack::NewestRevision } else { Lack::AnyRevision }
    }

    pub fn missing_from<'a>(&'a self, lacking: Index, lack: Lack, stop: &'a dyn Fn() -> bool) -> Wanted<'a> {
        let times = self.stamps().map(|stamp| stamp.time);
        Wanted { table: &self.documents.table, view: self.view, times, lacking, lack, stop }
    }

    pub fn oldest_gaps(&self, wanted: GapsWanted, stop: &dyn Fn() -> bool) -> Result<OldestGaps, Halt> {
        let count = usize::from(wanted.tolerated) + 1;
        let find = |index| {
            let missing = self.missing_from(index, self.lack(index, wanted.with_edits.0[index]), stop);
            self.find_oldest(&missing, wanted.waivers[index], count)
        };
        let question = (self.view, GapsWanted { with_ids: false, ..wanted });
        let oldest =
            self.store.recent_views.get_or(question, stop, || PerIndex::try_from_fn(find).map(Arc::new))?;
        let describe = |&(since, ordinal)| {
            let is_named = wanted.with_ids && !self.is_document_walled(ordinal);
            Ok(Gap { since, id: is_named.then(|| self.id(ordinal)).transpose()?.map(Into::into) })
        };
        PerIndex::try_from_fn(|index| oldest[index].iter().map(describe).collect())
    }

    /// It never looks at the bulk of the waived documents, of which there may be millions.
    fn find_oldest(
        &self,
        wanted: &Wanted<'_>,
        waiver: Option<Waiver>,
        count: usize,
    ) -> Result<BTreeSet<(Timestamp, Ordinal)>, Stopped> {
        let mut oldest = BTreeSet::new();
        // A document counts by its own time, whichever of its leads comes first.
        let mut check = |_, ordinal| {
            // A view in which one index trails gets a lead to each new document that came to that index first.
            let &Wanted { table, lacking, lack, view, .. } = wanted;
            if lack == Lack::AnyRevision && table.surely_shows(ordinal, lacking, view.at[lacking]) {
                return None;
            }
            let document = table.lock(ordinal);
            if let Some(since) = document.missing_since(wanted.lacking, wanted.lack, &self.view)
                && !self.is_waived(&document, wanted, waiver)
            {
                oldest.insert((since, ordinal));
            }
            if oldest.len() > count {
                oldest.pop_last();
            }
            oldest.last().filter(|_| oldest.len() == count).map(|last| Timestamp(last.0.0 - 1))
        };
        let mut from = Timestamp(0);
        if let Some(waiver) = waiver {
            self.documents.gaps.visit_escapes(wanted, waiver, &mut check)?;
            from = from.max(waiver.through.plus_millis(1));
        }
        self.documents.gaps.visit(wanted, from, check)?;
        Ok(oldest)
    }

    /// `since` can be too early to show that a seal has left only revisions from after the waiver. And a seal or a doubt
    /// after the waiver may be what made the document missing, unless the index had no revision for it to take.
    pub fn is_waived(&self, document: &Document, wanted: &Wanted<'_>, waiver: Option<Waiver>) -> bool {
        let &Wanted { lacking, lack, .. } = wanted;
        waiver.is_some_and(|Waiver { through, granted_at }| {
            // No seal or doubt has a part in the lack of a later revision.
            if document.unsealed(&self.view)[lacking].is_some() {
                return document
                    .missing_since(lacking, lack, &self.view)
                    .is_some_and(|since| since <= through);
            }
            let versions = document.awaiting(lacking, lack, &self.view);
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
