//! What each index held at each commit, from the stream of events and the commits that acknowledged them.

use rayon::prelude::*;
use tidemark_api::Stages;
use tidemark_core::{Commit, Commits, Index, PerIndex, Revision};
use tidemark_workload::{Block, EventKind, Version};

use crate::{
    ledger::Burst,
    plan::{MASS_SEAL_INDEX, Plan},
    record::{Batch, MassSeal, Run},
};

/// The pinned commits, and those up to which deletes were checked.
#[derive(Clone, Copy, Debug)]
pub struct View {
    pub at: Commits,
    pub seals: Commits,
}

impl View {
    pub fn of(stages: &Stages) -> Self {
        Self { at: stages.map(|stage| stage.commit), seals: stages.map(|stage| stage.deletes_through) }
    }
}

/// A document and a revision in one word, ordered by both: a long run has tens of millions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Change(u64);

impl Change {
    const REVISION_BITS: u32 = 34;

    fn new(version: Version) -> Self {
        assert!(
            version.revision.0 >> Self::REVISION_BITS == 0
                && version.document >> (64 - Self::REVISION_BITS) == 0
        );
        Self(version.document << Self::REVISION_BITS | version.revision.0)
    }

    fn document(self) -> u64 {
        self.0 >> Self::REVISION_BITS
    }

    fn revision(self) -> Revision {
        Revision(self.0 & ((1 << Self::REVISION_BITS) - 1))
    }
}

pub struct History<'a> {
    pub plan: &'a Plan,
    /// Each document's last event before this run; zero if it had none.
    inherited: Vec<Revision>,
    /// The events that some index may lack: this run's, and those of earlier bursts.
    changes: Vec<Change>,
    /// Where each document's changes start, and one more for the end.
    starts: Vec<u32>,
    bursts: Vec<Burst>,
    mass_seals: &'a [MassSeal],
    /// For each of this run's blocks.
    batches: PerIndex<Vec<Option<&'a Batch>>>,
    unsure: PerIndex<Vec<&'a Batch>>,
}

impl<'a> History<'a> {
    pub fn new(run: &'a Run) -> Self {
        let Run { plan, batches, mass_seals, .. } = run;
        let events = |blocks: std::ops::Range<u64>, burst: bool| {
            let of_block = move |block| Block(block).events(&plan.corpus, burst);
            let wanted = move |kind| !burst || kind == EventKind::BurstEdit;
            blocks
                .into_par_iter()
                .flat_map_iter(of_block)
                .filter(move |event| wanted(event.kind))
                .map(|event| Change::new(event.version))
        };
        let documents = (plan.corpus.documents + plan.blocks().end) as usize;
        let mut inherited = vec![Revision(0); documents];
        inherited[..(plan.corpus.documents - plan.unloaded) as usize].fill(Revision(1));
        // A million blocks at a time, which bounds the memory.
        for start in (0..plan.first_block).step_by(1 << 20) {
            for change in events(start..plan.first_block.min(start + (1 << 20)), false).collect::<Vec<_>>() {
                inherited[change.document() as usize] = change.revision();
            }
        }

        let bursts: Vec<Burst> = plan.earlier_bursts.iter().cloned().chain(plan.burst()).collect();
        let mut changes: Vec<Change> = events(plan.blocks(), false).collect();
        for burst in &bursts {
            let still_matters = |change: &Change| change.revision() > inherited[change.document() as usize];
            changes.par_extend(events(burst.blocks.clone(), true).filter(still_matters));
        }
        changes.par_sort_unstable();
        let start_of =
            |document| changes.partition_point(|change| change.document() < document as u64) as u32;
        let starts = (0..documents + 1).into_par_iter().map(start_of).collect();

        let by_block = PerIndex::from_fn(|index| {
            let mut by_block = vec![None; plan.blocks().count()];
            for batch in &batches[index] {
                for block in plan.writer_blocks(batch.first, batch.blocks) {
                    by_block[(block.0 - plan.first_block) as usize] = Some(batch);
                }
            }
            by_block
        });
        let unsure = PerIndex::from_fn(|index| {
            batches[index].iter().filter(|batch| batch.unsure_after.is_some()).collect()
        });
        Self { plan, inherited, changes, starts, bursts, mass_seals, batches: by_block, unsure }
    }

    /// One more than the highest document number.
    pub fn documents(&self) -> u64 {
        self.inherited.len() as u64
    }

    pub fn batch(&self, index: Index, block: Block) -> Option<&'a Batch> {
        *self.batches[index].get(block.0.checked_sub(self.plan.first_block)? as usize)?
    }

    /// Whether it is known exactly which writes the view has.
    pub fn is_certain(&self, view: View) -> bool {
        self.unsure.iter().all(|(index, batches)| {
            let doubts = |commit| {
                batches.iter().any(|batch| batch.unsure_after < Some(commit) && commit < batch.commit)
            };
            !doubts(view.at[index]) && !doubts(view.seals[index])
        })
    }

    /// The revisions of a document's events, highest first.
    fn revisions(&self, document: u64) -> impl Iterator<Item = Revision> {
        let place = document as usize;
        let changes = &self.changes[self.starts[place] as usize..self.starts[place + 1] as usize];
        let inherited = Some(self.inherited[place]).filter(|revision| revision.0 > 0);
        changes.iter().rev().map(|change| change.revision()).chain(inherited)
    }

    /// The commit in which an index got an event.
    fn commit(&self, index: Index, revision: Revision) -> Commit {
        let Some(block) = Block::of(revision) else { return Commit::ZERO };
        let kind = EventKind::of(revision);
        if kind == EventKind::BurstEdit && !self.bursts.iter().any(|burst| burst.covers(index, block)) {
            return Commit::NEVER;
        }
        match self.batch(index, block) {
            Some(batch) if kind == EventKind::Delete => batch.deletes_commit,
            Some(batch) => batch.commit,
            None if block.0 < self.plan.first_block => Commit::ZERO,
            None => Commit::NEVER,
        }
    }

    /// The commit in which a mass seal deleted all of a document's revisions from an index.
    fn mass_sealed(&self, index: Index, document: u64) -> Commit {
        let corpus = &self.plan.corpus;
        if index != MASS_SEAL_INDEX || document >= corpus.documents || !corpus.is_near_duplicate(document) {
            return Commit::NEVER;
        }
        let batch = self.mass_seals.iter().find(|batch| document <= batch.through_document);
        batch.map_or(if self.plan.mass_sealed { Commit::ZERO } else { Commit::NEVER }, |batch| batch.commit)
    }

    /// Each version that an index ever held, with the commits at which it did.
    pub fn lifetimes(
        &self,
        index: Index,
        document: u64,
    ) -> impl Iterator<Item = (Version, std::ops::Range<Commit>)> {
        let mut died = self.mass_sealed(index, document);
        self.revisions(document).filter_map(move |revision| {
            let life = self.commit(index, revision)..died;
            died = died.min(life.start);
            let held = EventKind::of(revision) != EventKind::Delete && !life.is_empty();
            held.then_some((Version { document, revision }, life))
        })
    }

    /// Whether one of this run's events for the document may have reached the index by `commit`.
    pub fn may_have(&self, index: Index, document: u64, commit: Commit) -> bool {
        let mut batches =
            self.revisions(document).filter_map(|revision| self.batch(index, Block::of(revision)?));
        batches.any(|batch| batch.first_possible_commit() <= commit)
    }

    pub fn is_ever_deleted(&self, document: u64) -> bool {
        self.revisions(document).any(|revision| EventKind::of(revision) == EventKind::Delete)
    }

    /// The three held revisions, if all three indexes hold the document and none of them is sealed.
    pub fn eligible(&self, document: u64, view: View) -> Option<PerIndex<Revision>> {
        if self.mass_sealed(MASS_SEAL_INDEX, document) <= view.seals.merge(view.at)[MASS_SEAL_INDEX] {
            return None;
        }
        let mut held = PerIndex::<Option<Revision>>::default();
        for revision in (document < self.documents()).then(|| self.revisions(document))? {
            let is_delete = EventKind::of(revision) == EventKind::Delete;
            for index in Index::ALL {
                let commit = self.commit(index, revision);
                // Whatever an index has yet to find is lower, and so sealed by this delete.
                if is_delete && commit <= view.seals[index].max(view.at[index]) {
                    return None;
                }
                if !is_delete && commit <= view.at[index] {
                    held[index].get_or_insert(revision);
                }
            }
            if let PerIndex { keyword: Some(keyword), dense: Some(dense), token: Some(token) } = held {
                return Some(PerIndex { keyword, dense, token });
            }
        }
        None
    }
}
