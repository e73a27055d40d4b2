//! Finds the commit in which a batch of unknown outcome landed, if it ever does.
//!
//! Every batch also changes its writer's *receipt*, a document that nobody else touches, at the next
//! revision. After an unknown outcome the writer takes a new receipt, so the old one shows that revision
//! exactly from the commit in which the batch landed, and a binary search with `at` finds that commit. The
//! oracle then expects all of the batch there, which checks that it landed whole.
//!
//! A receipt is deleted, or put if the batch has only puts, so that such batches are tested too. One that
//! is put has first been sealed for good in another index, so it never counts as missing or shows as a hit.
//! An erasure gives that seal to the receipt's own index, which ends its use. So new receipts are taken after each.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use tidemark_api::{ErrorCode, HeldDocument, Session};
use tidemark_core::{
    Commit, Commits, Index, Revision,
    limits::{MAX_READ_IDS, MAX_REVISION},
};
use tokio::time::sleep;

use super::{Run, WRITERS_PER_INDEX, routing::CALL_PATIENCE};
use crate::{
    Failure, Gateway,
    history::{Batch, Change, Doc, Entry, Moment},
};

const SWEEP_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
pub struct Receipt {
    doc: Doc,
    revision: Revision,
    sealed: bool,
}

impl Receipt {
    fn shows_in(&self, held: &HeldDocument) -> bool {
        held.revision.max(held.deleted_revision) >= Some(self.revision)
    }
}

#[derive(Clone, Copy)]
struct Doubt {
    writer: usize,
    batch: Moment,
    receipt: Receipt,
    /// A commit from before the batch was sent.
    after: Commit,
    spoiled: bool,
    /// By this commit it has had its time to land, and its changes have been saved again.
    made_good: Option<Commit>,
}

/// One index's.
#[derive(Default)]
pub struct Receipts {
    /// Sealed, and not yet used.
    spares: Vec<Doc>,
    /// All whose seal has been sent since the last erasure. Only these may be used.
    sealed: BTreeSet<Doc>,
    /// A paused gateway may save a batch at any later time, so these stay until they land.
    doubts: Vec<Doubt>,
    swept_through: Commit,
    has_ended: [bool; WRITERS_PER_INDEX],
}

impl Receipts {
    pub fn follow(&mut self, writer: usize, batch: Moment, receipt: Receipt, after: Commit, spoiled: bool) {
        self.doubts.push(Doubt { writer, batch, receipt, after, spoiled, made_good: None });
    }

    /// The changes of all the writer's batches so far are saved by this commit, but for late copies, which change nothing.
    pub fn note_caught_up(&mut self, writer: usize, now: Moment, commit: Commit) {
        let is_due = |doubt: &&mut Doubt| doubt.writer == writer && now.since(doubt.batch) >= CALL_PATIENCE;
        for doubt in self.doubts.iter_mut().filter(is_due) {
            doubt.made_good.get_or_insert(commit);
        }
    }

    pub fn note_ended(&mut self, writer: usize) {
        self.has_ended[writer] = true;
    }

    fn made_good(&self, batch: Moment) -> Option<Commit> {
        self.doubts.iter().find(|doubt| doubt.batch == batch)?.made_good
    }
}

fn is_retired(held: &HeldDocument) -> bool {
    held.deleted_revision == Some(Revision(MAX_REVISION))
}

/// The index whose receipts this one seals.
fn neighbour(index: Index) -> Index {
    Index::ALL[(index as usize + 1) % Index::ALL.len()]
}

impl<G: Gateway> Run<'_, G> {
    pub(super) fn seal_spare_receipts(&self, batch: &mut Batch) -> Option<Doc> {
        let wanted = self.receipts[neighbour(batch.index)].borrow().spares.len() < WRITERS_PER_INDEX;
        let spare = wanted.then(|| self.new_doc());
        batch.changes.extend(spare.map(|doc| Change::Delete(doc, Revision(MAX_REVISION))));
        self.receipts[neighbour(batch.index)].borrow_mut().sealed.extend(spare);
        spare
    }

    /// Deletes the sealed receipts from every index, as an erasure may have, so that what each holds is known again.
    pub(super) fn retire_receipts(&self) {
        let mut deletes = Vec::new();
        for mut receipts in self.receipts.values().map(RefCell::borrow_mut) {
            receipts.spares.clear();
            let retired = std::mem::take(&mut receipts.sealed).into_iter();
            deletes.extend(retired.map(|doc| Change::Delete(doc, Revision(MAX_REVISION))));
        }
        Index::ALL.into_iter().for_each(|index| self.deliver_now(index, deletes.clone()));
    }

    pub(super) fn keep_spare_receipts(&self, sealed_in: Index, spare: Option<Doc>) {
        let Receipts { spares, sealed, .. } = &mut *self.receipts[neighbour(sealed_in)].borrow_mut();
        spares.extend(spare.filter(|doc| sealed.contains(doc)));
    }

    pub(super) fn add_receipt(&self, batch: &mut Batch, current: &mut Option<Receipt>) -> Receipt {
        current.take_if(|it| it.sealed && !self.receipts[batch.index].borrow().sealed.contains(&it.doc));
        if current.is_none_or(|receipt| !receipt.sealed)
            && let Some(doc) = self.receipts[batch.index].borrow_mut().spares.pop()
        {
            *current = Some(Receipt { doc, revision: Revision(0), sealed: true });
        }
        let receipt = current.get_or_insert_with(|| Receipt {
            doc: self.new_doc(),
            revision: Revision(0),
            sealed: false,
        });
        receipt.revision.0 += 1;
        let only_puts = !batch.changes.is_empty() && !batch.changes.iter().any(Change::is_delete);
        batch.changes.push(match receipt.sealed && only_puts {
            true => Change::Put(receipt.doc, receipt.revision, 0),
            false => Change::Delete(receipt.doc, receipt.revision),
        });
        *receipt
    }

    pub(super) async fn sweeper(&self, index: Index) {
        while !self.stopped() {
            sleep(SWEEP_PAUSE).await;
            // The next sweep takes up whatever this one leaves.
            let _ = self.sweep(index, Commit::ZERO).await;
        }
    }

    /// Looks for every batch in doubt, at `least` or a later commit.
    pub(super) async fn sweep(&self, index: Index, least: Commit) -> Result<(), Failure> {
        let receipts = &self.receipts[index];
        let (asked, doubts) = (self.now(), receipts.borrow().doubts.clone());
        let mut session = Commits::default();
        session[index] = least.max(receipts.borrow().swept_through);
        let (mut at, mut landed) = (None, 0);
        for doubts in doubts.chunks(MAX_READ_IDS) {
            let docs: Vec<_> = doubts.iter().map(|doubt| doubt.receipt.doc).collect();
            let read = self.ask_for(index, &docs, at, Session(session), None).await.call.outcome?;
            at = Some(read.commit);
            let may_have_landed = |(doubt, held): &(&Doubt, &HeldDocument)| {
                doubt.receipt.shows_in(held) && !(doubt.spoiled && is_retired(held))
            };
            for (doubt, held) in doubts.iter().zip(&read.documents).filter(may_have_landed) {
                let (earliest, mut latest) = self.find_landing(index, doubt, read.commit).await?;
                if is_retired(held) && self.is_retired_at(index, doubt.receipt.doc, latest).await? {
                    latest = self.outwait(index, doubt).await?.max(latest);
                }
                self.record(Entry::Landed { batch: doubt.batch, index, earliest, latest });
                receipts.borrow_mut().doubts.retain(|other| other.batch != doubt.batch);
                landed += 1;
            }
        }
        if let Some(through) = at {
            self.record(Entry::Swept { index, asked, through });
            let mut receipts = receipts.borrow_mut();
            receipts.swept_through = through;
            // New doubts are appended, so those that were swept come first.
            for doubt in receipts.doubts.iter_mut().take(doubts.len() - landed) {
                doubt.after = doubt.after.max(through);
            }
        }
        Ok(())
    }

    /// A commit by which a batch whose receipt was deleted first has landed, or its changes have been saved again.
    async fn outwait(&self, index: Index, doubt: &Doubt) -> Result<Commit, Failure> {
        let receipts = &self.receipts[index];
        while receipts.borrow().made_good(doubt.batch).is_none() && !receipts.borrow().has_ended[doubt.writer]
        {
            sleep(SWEEP_PAUSE).await;
        }
        if let Some(commit) = receipts.borrow().made_good(doubt.batch) {
            return Ok(commit);
        }
        sleep(CALL_PATIENCE.saturating_sub(self.now().since(doubt.batch))).await;
        let read = self.ask_for(index, &[doubt.receipt.doc], None, Session(self.newest.get()), None).await;
        Ok(read.call.outcome?.commit)
    }

    async fn is_retired_at(&self, index: Index, doc: Doc, commit: Commit) -> Result<bool, Failure> {
        let read = self.ask_for(index, &[doc], Some(commit), Session::default(), None).await;
        Ok(read.call.outcome?.documents.iter().any(is_retired))
    }

    async fn find_landing(
        &self,
        index: Index,
        doubt: &Doubt,
        by: Commit,
    ) -> Result<(Commit, Commit), Failure> {
        let (mut absent, mut unreadable, mut present) = (doubt.after, doubt.after, by);
        while unreadable.next() < present {
            let middle = Commit(unreadable.0.midpoint(present.0));
            let read =
                self.ask_for(index, &[doubt.receipt.doc], Some(middle), Session::default(), None).await;
            match read.call.outcome {
                Ok(read) if read.documents.iter().any(|held| doubt.receipt.shows_in(held)) => {
                    present = middle
                }
                Ok(_) => (absent, unreadable) = (middle, middle),
                Err(failure) if failure.code() == Some(ErrorCode::ViewExpired) => unreadable = middle,
                Err(failure) => return Err(failure),
            }
        }
        Ok((absent.next().min(present), present))
    }
}
