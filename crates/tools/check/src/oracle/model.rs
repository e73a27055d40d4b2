//! What each index holds at each commit, and what is sealed when, worked out from the writes alone.

use std::{collections::BTreeMap, sync::Arc};

use tidemark_core::{Commit, Commits, Index, PerIndex, PutStamp, Revision, Timestamp};

use super::watermarks::Watermarks;
use crate::{
    corpus::Content,
    history::{Batch, Change, Corpus, Doc, Moment},
};

/// Where and when a batch was saved.
#[derive(Clone, Copy, Debug)]
pub struct Landing {
    pub batch: Moment,
    pub earliest: Commit,
    pub latest: Commit,
    /// When the acknowledgement came, and its commit time.
    pub acknowledged: Option<(Moment, Timestamp)>,
}

#[derive(Clone, Debug)]
pub struct Put {
    pub revision: Revision,
    variant: u8,
    pub content: Arc<Content>,
    pub landing: Landing,
    /// The bounds of its stamp. They differ if the gateway chose it.
    least_stamp: PutStamp,
    most_stamp: PutStamp,
    is_stamped: bool,
    /// The index has held this revision since this commit, at the latest.
    held_by: Commit,
    /// The index may hold another put of this revision instead, with other content.
    pub disputed: bool,
}

impl Put {
    /// The higher stamp wins. On a tie an index keeps what it has, and no client can tell the order within one commit.
    fn surely_beats(&self, other: &Self) -> bool {
        self.least_stamp > other.most_stamp
            || self.least_stamp == other.most_stamp && self.landing.latest < other.landing.earliest
    }

    /// What an index holds once `next`, a put of the same revision, has landed too.
    fn against(&self, next: &Self) -> Self {
        let is_copy = !next.is_stamped && self.held_by < next.landing.earliest;
        if is_copy && (self.disputed || self.variant == next.variant) {
            return Self { most_stamp: self.most_stamp.max(next.most_stamp), ..self.clone() };
        } else if is_copy || self.surely_beats(next) {
            return self.clone();
        } else if next.is_stamped && next.surely_beats(self) {
            return Self { held_by: self.held_by, ..next.clone() };
        }
        Self {
            held_by: self.held_by,
            least_stamp: self.least_stamp.max(next.least_stamp),
            most_stamp: self.most_stamp.max(next.most_stamp),
            disputed: self.disputed || self.variant != next.variant,
            ..next.clone()
        }
    }
}

/// One document in one index.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub held: Option<Put>,
    pub deleted: Option<Revision>,
}

impl State {
    fn after(mut self, step: &Step) -> Self {
        match &step.put {
            None => self.deleted = self.deleted.max(Some(step.revision)),
            Some(put) => match &self.held {
                Some(held) if held.revision > put.revision => {}
                Some(held) if held.revision == put.revision => self.held = Some(held.against(put)),
                _ => self.held = Some(put.clone()),
            },
        }
        self.held.take_if(|held| Some(held.revision) <= self.deleted);
        self
    }
}

struct Step {
    revision: Revision,
    /// None for a delete.
    put: Option<Put>,
}

/// The states of one document in one index, in commit order.
#[derive(Default)]
struct Timeline {
    base: State,
    /// One for each step. They lie apart because searching them is most of the oracle's work.
    commits: Vec<Commit>,
    steps: Vec<(Step, State)>,
}

impl Timeline {
    fn steps_through(&self, commit: Commit) -> usize {
        match self.commits.last() {
            Some(&last) if last > commit => self.commits.partition_point(|&other| other <= commit),
            _ => self.commits.len(),
        }
    }

    fn before(&self, place: usize) -> &State {
        place.checked_sub(1).map_or(&self.base, |last| &self.steps[last].1)
    }

    fn insert(&mut self, commit: Commit, step: Step) {
        let first = self.steps_through(commit);
        self.commits.insert(first, commit);
        self.steps.insert(first, (step, State::default()));
        for place in first..self.steps.len() {
            self.steps[place].1 = self.before(place).clone().after(&self.steps[place].0);
        }
    }

    fn forget_through(&mut self, commit: Commit) {
        let count = self.steps_through(commit);
        self.base = self.before(count).clone();
        self.commits.drain(..count);
        self.steps.drain(..count);
        self.steps.shrink_to(2 * self.steps.len());
    }
}

/// The span of a request, and the commits whose deletes its answer claims to respect.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub sent: Moment,
    pub received: Moment,
    pub deletes_through: Commits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sealed {
    No,
    /// A delete was in flight, so it may or may not apply.
    Maybe,
    Yes,
}

#[derive(Default)]
pub struct Record {
    timelines: PerIndex<Timeline>,
    /// Every delete that was sent and not refused, by revision and batch.
    deletes: BTreeMap<(Revision, Moment), (Index, Option<Landing>)>,
    /// When each revision was first sent in a put.
    puts: BTreeMap<Revision, Moment>,
    /// The indexes that have been sent a put. An erasure gives deletes to no other.
    was_put: PerIndex<bool>,
    /// The highest revision for which a correction was sent.
    corrected: Revision,
}

impl Record {
    pub fn at(&self, index: Index, commit: Commit) -> &State {
        let timeline = &self.timelines[index];
        timeline.before(timeline.steps_through(commit))
    }

    /// The puts that make it eligible, unless one is sealed.
    pub fn held_by_all(&self, at: Commits) -> Option<PerIndex<&Put>> {
        PerIndex::try_from_fn(|index| self.at(index, at[index]).held.as_ref().ok_or(())).ok()
    }

    pub fn sealed(&self, revision: Revision, window: &Window) -> Sealed {
        let mut verdict = Sealed::No;
        for (&(_, batch), (index, landing)) in self.deletes.range((revision, Moment(0))..) {
            let binds = |landing: Landing| {
                landing.latest <= window.deletes_through[*index]
                    || landing.acknowledged.is_some_and(|(moment, _)| moment < window.sent)
            };
            if landing.is_some_and(binds) {
                return Sealed::Yes;
            } else if batch < window.received {
                verdict = Sealed::Maybe;
            }
        }
        verdict
    }

    /// When the first delete that the index lacks at this commit was sent.
    fn first_awaited_delete(&self, index: Index, commit: Commit) -> Option<Moment> {
        let deleted = self.at(index, commit).deleted;
        self.deletes
            .keys()
            .rev()
            .take_while(|(revision, _)| Some(*revision) > deleted)
            .map(|&(_, sent)| sent)
            .min()
    }

    pub fn any_sealed(&self, puts: &PerIndex<&Put>, window: &Window) -> Sealed {
        self.sealed(puts.values().map(|put| put.revision).min().expect("there are three"), window)
    }

    /// Whether some index may have a revision that an answer is free to show or count.
    pub fn may_be_counted(&self, window: &Window) -> bool {
        let newest = self.puts.iter().rfind(|(_, sent)| **sent < window.received);
        newest.is_some_and(|(&revision, _)| self.sealed(revision, window) != Sealed::Yes)
    }

    fn forget(&mut self, horizon: Commits, before: Moment) {
        Index::ALL.into_iter().for_each(|index| self.timelines[index].forget_through(horizon[index]));
        // One old acknowledged delete stands for all those below it, and one old put likewise.
        let is_old = |landing: Landing| landing.acknowledged.is_some_and(|(moment, _)| moment < before);
        if let Some((&key, _)) = self.deletes.iter().rfind(|(_, (_, landing))| landing.is_some_and(is_old)) {
            self.deletes = self.deletes.split_off(&key);
        }
        if let Some((&revision, _)) = self.puts.iter().rfind(|(_, sent)| **sent < before) {
            self.puts = self.puts.split_off(&revision);
        }
    }

    fn is_gone(&self) -> bool {
        self.timelines.values().all(|timeline| timeline.steps.is_empty() && timeline.base.held.is_none())
    }
}

#[derive(Default)]
pub struct Model {
    /// The documents that some index holds at some commit that is remembered.
    current: BTreeMap<Doc, Record>,
    others: BTreeMap<Doc, Record>,
    pub watermarks: PerIndex<Watermarks>,
    /// Stands for a document that no batch has named.
    blank: Record,
}

impl Model {
    pub fn record(&self, doc: Doc) -> &Record {
        self.current.get(&doc).or_else(|| self.others.get(&doc)).unwrap_or(&self.blank)
    }

    fn record_mut(&mut self, doc: Doc) -> &mut Record {
        self.current.get_mut(&doc).unwrap_or_else(|| self.others.entry(doc).or_default())
    }

    pub fn current(&self) -> impl Iterator<Item = (Doc, &Record)> {
        self.current.iter().map(|(doc, record)| (*doc, record))
    }

    /// When the first delete that the index lacks at this commit, of any document, was sent.
    pub fn first_awaited_delete(&self, index: Index, commit: Commit) -> Option<Moment> {
        let records = self.current.values().chain(self.others.values());
        records
            .filter(|record| record.was_put[index])
            .filter_map(|record| record.first_awaited_delete(index, commit))
            .min()
    }

    pub fn sending(&mut self, name: Moment, batch: &Batch) {
        for &change in batch.changes.iter().filter(|_| !batch.spoiled) {
            let record = self.record_mut(change.doc());
            match change {
                Change::Put(_, revision, variant) => {
                    if variant > 0 {
                        record.corrected = record.corrected.max(revision);
                    }
                    record.was_put[batch.index] = true;
                    record.puts.entry(revision).or_insert(name);
                }
                Change::Delete(_, revision) => {
                    _ = record.deletes.insert((revision, name), (batch.index, None))
                }
            }
        }
    }

    pub fn may_need_stamp(&self, batch: &Batch) -> bool {
        let is_draft = |change: &Change| matches!(*change, Change::Put(doc, revision, _) if self.record(doc).corrected == revision);
        batch.stamp.is_none() && batch.changes.iter().any(is_draft)
    }

    /// The filings whose draft in this batch has lost to a correction, and to no higher revision or delete.
    pub fn late_drafts(&self, corpus: &Corpus, batch: &Batch, commit: Commit) -> Vec<Doc> {
        let has_lost = |change: &&Change| {
            let Change::Put(doc, revision, 0) = **change else { return false };
            let record = self.record(doc);
            let is_correction = |held: &Put| {
                held.revision == revision
                    && held.variant > 0
                    && !held.disputed
                    && differ(batch.index, &held.content, &corpus.stored_content(doc, revision, 0))
            };
            record.at(batch.index, commit).held.as_ref().is_some_and(is_correction)
                && !batch.changes.iter().any(|other| other != *change && replaces(*other, **change))
                && record.puts.keys().next_back() == Some(&revision)
                && record.deletes.range((revision, Moment(0))..).next().is_none()
        };
        batch.changes.iter().filter(has_lost).map(|change| change.doc()).collect()
    }

    pub fn refused(&mut self, name: Moment, batch: &Batch) {
        for &change in &batch.changes {
            if let Change::Delete(doc, revision) = change {
                self.record_mut(doc).deletes.remove(&(revision, name));
            }
        }
    }

    pub fn landed(&mut self, corpus: &Corpus, batch: &Batch, landing: Landing) {
        let least_stamp = batch.stamp.map_or(PutStamp::after(batch.sent_after), PutStamp::at);
        let most_stamp = batch.stamp.map_or(PutStamp::before(landing.latest), PutStamp::at);
        for (place, &change) in batch.changes.iter().enumerate() {
            // Only a batch's last put of a revision competes with other batches' puts.
            if batch.changes[place + 1..].iter().any(|&later| replaces(later, change)) {
                continue;
            }
            let record = self.record_mut(change.doc());
            let (revision, put) = match change {
                Change::Put(doc, revision, variant) => {
                    let content = Arc::new(corpus.stored_content(doc, revision, variant));
                    (
                        revision,
                        Some(Put {
                            revision,
                            variant,
                            content,
                            landing,
                            least_stamp,
                            most_stamp,
                            is_stamped: batch.stamp.is_some(),
                            held_by: landing.latest,
                            disputed: false,
                        }),
                    )
                }
                Change::Delete(_, revision) => {
                    record.deletes.insert((revision, landing.batch), (batch.index, Some(landing)));
                    (revision, None)
                }
            };
            record.timelines[batch.index].insert(landing.latest, Step { revision, put });
            if !change.is_delete() {
                self.current.extend(self.others.remove_entry(&change.doc()));
            }
        }
        if let Some((writer, time)) = batch.watermark {
            self.watermarks[batch.index].landed(writer, time, landing.earliest..=landing.latest);
        }
    }

    /// Gives up answering for commits before `horizon`, and for requests sent before `before`.
    pub fn forget(&mut self, horizon: Commits, before: Moment) {
        self.current
            .values_mut()
            .chain(self.others.values_mut())
            .for_each(|record| record.forget(horizon, before));
        self.others.extend(self.current.extract_if(.., |_, record| record.is_gone()));
        for index in Index::ALL {
            self.watermarks[index].forget(horizon[index]);
        }
    }
}

/// A draft and its correction may be twins, or have vectors that are stored alike.
fn differ(index: Index, one: &Content, other: &Content) -> bool {
    match index {
        Index::Keyword => (&one.words, one.court, one.year) != (&other.words, other.court, other.year),
        Index::Dense => one.vector.iter().zip(&other.vector).any(|(a, b)| (a - b).abs() > 0.02),
        Index::Token => one.tokens != other.tokens,
    }
}

fn replaces(later: Change, earlier: Change) -> bool {
    match (later, earlier) {
        (Change::Put(doc, revision, _), Change::Put(other, its_revision, _)) => {
            (doc, revision) == (other, its_revision)
        }
        _ => false,
    }
}

/// Drops the entries that no look-up at `horizon` or later needs.
pub fn keep_from<T>(by_commit: &mut BTreeMap<Commit, T>, horizon: Commit) {
    if let Some((&last, _)) = by_commit.range(..=horizon).next_back() {
        *by_commit = by_commit.split_off(&last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The variants that a batch puts, its stamp, the commit that it was sent after and the one that it landed in.
    type Sent<'a> = (&'a [u8], Option<u64>, u64, u64);

    /// The variant that is held in the end, unless that is disputed.
    fn held(batches: [Sent; 2]) -> Option<u8> {
        let mut model = Model::default();
        let corpus = crate::Options::new(1, 4, 4).corpus;
        for (name, (variants, stamp, sent_after, commit)) in (1..).zip(batches) {
            let batch = Batch {
                index: Index::Dense,
                changes: variants.iter().map(|&variant| Change::Put(Doc(5), Revision(1), variant)).collect(),
                watermark: None,
                spoiled: false,
                stamp: stamp.map(Commit),
                sent_after: Commit(sent_after),
            };
            let landing = Landing {
                batch: Moment(name),
                earliest: Commit(commit),
                latest: Commit(commit),
                acknowledged: None,
            };
            model.landed(&corpus, &batch, landing);
        }
        let put = model.record(Doc(5)).at(Index::Dense, Commit(9)).held.clone().unwrap();
        (!put.disputed).then_some(put.variant)
    }

    #[test]
    fn content_is_disputed_when_the_order_of_two_batches_in_a_commit_decides_it() {
        for stamp in [None, Some(6)] {
            assert_eq!(held([(&[1], stamp, 6, 7), (&[1, 0], stamp, 6, 7)]), None);
            assert_eq!(held([(&[1], stamp, 6, 7), (&[0, 1], stamp, 6, 7)]), Some(1));
        }
    }

    #[test]
    fn a_later_put_wins_only_with_a_higher_stamp() {
        let after_correction = |draft| held([(&[1], Some(6), 6, 7), draft]);
        assert_eq!(after_correction((&[0], Some(5), 7, 8)), Some(1));
        assert_eq!(after_correction((&[0], Some(6), 7, 8)), Some(1));
        assert_eq!(after_correction((&[0], Some(7), 7, 8)), Some(0));
        assert_eq!(after_correction((&[0], None, 7, 8)), Some(1));
        assert_eq!(after_correction((&[0], None, 3, 8)), Some(1));
    }
}
