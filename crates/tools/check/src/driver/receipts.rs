//! Finds the commit in which a batch of unknown outcome landed, if it ever does.
//!
//! Every batch also changes its writer's *receipt*, a document that nobody else touches, at the next
//! revision. After an unknown outcome the writer takes a new receipt, so the old one shows that revision
//! exactly from the commit in which the batch landed, and a binary search with `at` finds that commit. The
//! oracle then expects all of the batch there, which checks that it landed whole.
//!
//! A receipt is deleted, or put if the batch has only puts, so that such batches are tested too. One that
//! is put has first been sealed for good in another index, so it never counts as missing or shows as a hit.

use std::time::Duration;

use tidemark_api::{ErrorCode, HeldDocument, Session};
use tidemark_core::{
    Commit, Commits, Index, Revision,
    limits::{MAX_READ_IDS, MAX_REVISION},
};
use tokio::time::sleep;

use super::{Run, WRITERS_PER_INDEX};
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
    batch: Moment,
    receipt: Receipt,
    /// A commit from before the batch was sent.
    after: Commit,
}

/// One index's.
#[derive(Default)]
pub struct Receipts {
    /// Sealed, and not yet used.
    spares: Vec<Doc>,
    /// A paused gateway may save a batch at any later time, so these stay until they land.
    doubts: Vec<Doubt>,
    swept_through: Commit,
}

impl Receipts {
    pub fn follow(&mut self, batch: Moment, receipt: Receipt, after: Commit) {
        self.doubts.push(Doubt { batch, receipt, after });
    }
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
        spare
    }

    pub(super) fn keep_spare_receipts(&self, sealed_in: Index, spare: Option<Doc>) {
        self.receipts[neighbour(sealed_in)].borrow_mut().spares.extend(spare);
    }

    pub(super) fn add_receipt(&self, batch: &mut Batch, current: &mut Option<Receipt>) -> Receipt {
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
            for (doubt, _) in
                doubts.iter().zip(&read.documents).filter(|(doubt, held)| doubt.receipt.shows_in(held))
            {
                let (earliest, latest) = self.find_landing(index, doubt, read.commit).await?;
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
