//! One index's batches whose fate is open. An answer is judged only once none of them can be in its view.

use std::{collections::BTreeMap, ops::Range};

use tidemark_core::Commit;

use crate::history::{Batch, Doc, Moment};

#[derive(Default)]
pub struct OpenBatches {
    /// Not yet answered, or, with the moment of its failure, not yet looked for.
    flying: BTreeMap<Moment, (Batch, Option<Moment>)>,
    /// These had not landed by `swept_through`.
    absent: BTreeMap<Moment, Batch>,
    swept_through: Commit,
    /// The commits at which it will never be known whether some batch had landed.
    blind: Vec<Range<Commit>>,
}

impl OpenBatches {
    pub fn sending(&mut self, name: Moment, batch: Batch) {
        self.flying.insert(name, (batch, None));
    }

    pub fn in_doubt(&mut self, name: Moment, since: Moment) {
        self.flying.entry(name).and_modify(|(_, failed)| *failed = Some(since));
    }

    pub fn close(&mut self, name: Moment) -> Option<Batch> {
        self.flying.remove(&name).map(|(batch, _)| batch).or_else(|| self.absent.remove(&name))
    }

    pub fn swept(&mut self, asked: Moment, through: Commit) {
        let swept = self.flying.extract_if(.., |_, (_, failed)| failed.is_some_and(|failed| failed < asked));
        self.absent.extend(swept.map(|(name, (batch, _))| (name, batch)));
        self.swept_through = through;
    }

    pub fn may_change(&self, doc: Doc) -> bool {
        let batches = self.flying.values().map(|(batch, _)| batch).chain(self.absent.values());
        batches.flat_map(|batch| &batch.changes).any(|change| change.doc() == doc)
    }

    pub fn blind_in(&mut self, commits: Range<Commit>) {
        self.blind.extend(Some(commits).filter(|commits| !commits.is_empty()));
    }

    /// Whether no more will be learned about a commit that existed at `moment`.
    pub fn settled(&self, commit: Commit, moment: Moment) -> bool {
        self.flying.range(..moment).next().is_none()
            && (commit <= self.swept_through || self.absent.range(..moment).next().is_none())
    }

    pub fn is_blind_at(&self, commit: Commit) -> bool {
        self.blind.iter().any(|commits| commits.contains(&commit))
    }

    pub fn forget(&mut self, horizon: Commit) {
        self.blind.retain(|commits| commits.end > horizon);
    }
}
