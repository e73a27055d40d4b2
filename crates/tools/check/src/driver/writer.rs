//! A writer: it sends what is due in its backlog until the cluster acknowledges it.

use std::time::Duration;

use tidemark_api::{ErrorCode, Op, Session, Wait, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index, Revision, Timestamp};
use tokio::time::{Instant, sleep};

use super::{RETRY_PAUSE, Run, receipts::Receipt, routing::READERS, source::Delivery};
use crate::{
    Failure, Gateway,
    history::{Batch, Change, Doc, Entry},
    random::Random,
};

/// Above all that the source makes, so that a spoiled batch would show if it were saved.
const POISON: Revision = Revision(1 << 40);

/// Five seconds of a busy index. The clean-up waits them out, so that no late watermark brings back a removed writer.
const WATERMARK_LAND_WITHIN: u64 = 250;
/// A session this old leaves most of those. With an older one, a batch goes without its watermark.
const WATERMARK_SESSION_AGE: Duration = Duration::from_secs(2);

impl<G: Gateway> Run<'_, G> {
    pub(super) fn writer_name(&self, number: usize) -> String {
        format!("{}-{number}", self.options.corpus.name)
    }

    /// One index goes without, so that its staleness rests on `missing_since`. Beside other users all do,
    /// because a watermark holds back everyone's source time.
    pub(super) fn has_watermarks(&self, index: Index) -> bool {
        self.options.alone && self.options.corpus.seed % 3 != index as u64
    }

    pub(super) async fn writer(&self, index: Index, number: usize) {
        let mut random = self.fork_random();
        let backlog = &self.backlogs[index][number];
        let (mut receipt, mut throttled, mut late_stamp) = (None, false, None);
        while !(self.stopped() && backlog.borrow().is_empty() || self.out_of_patience()) {
            self.pause(&mut random).await;
            let is_due = |delivery: &mut Delivery| self.stopped() || delivery.due <= Instant::now();
            // A late copy keeps its own stamp, so it goes alone. No two go in a row, or on a slow cluster nothing else would.
            let may_go = |it: &mut Delivery| late_stamp.is_none() && it.stamp.is_some() && is_due(it);
            let late_copy = backlog.borrow_mut().extract_if(.., may_go).next();
            late_stamp = late_copy.as_ref().and_then(|copy| copy.stamp);
            let due: Vec<_> = match late_copy {
                Some(copy) => vec![copy],
                None => backlog.borrow_mut().extract_if(.., |it| it.stamp.is_none() && is_due(it)).collect(),
            };
            let mut changes: Vec<_> = due.iter().flat_map(|delivery| &delivery.changes).copied().collect();
            let (deletes_alone, spoiled) = (throttled, !throttled && random.percent(2));
            if deletes_alone {
                changes.retain(Change::is_delete);
            } else if spoiled {
                changes.push(Change::Put(random.pick(&self.filings.borrow()), POISON, 0));
            }
            let watermark = self.watermark(index, number).filter(|_| !deletes_alone);
            // Nobody else writes these filings, so the last acknowledged commit is a sound stamp. Every other writer sends one
            // only with a correction.
            let sent_after = self.newest.get()[index];
            let corrects = changes.iter().any(|change| matches!(change, Change::Put(_, _, 1..)));
            let stamp = match late_stamp {
                Some(stamp) => random.percent(50).then_some(stamp),
                None => (corrects || number.is_multiple_of(2)).then_some(sent_after),
            };
            // Before any acknowledgement, the first commit serves, since a stamp of 0 is refused.
            let stamp = stamp.map(|stamp| stamp.max(Commit(1)));
            let batch = Batch { index, changes, watermark, spoiled, stamp, sent_after };
            match self.send(number, batch, &mut receipt, &mut random).await {
                Ok(_) if deletes_alone => throttled = false,
                Ok(_) if late_stamp.is_some() => continue,
                Ok(saved) => {
                    self.receipts[index].borrow_mut().note_caught_up(
                        number,
                        self.last_moment.get(),
                        saved.commit,
                    );
                    continue;
                }
                Err(failure) if late_stamp.is_some() && failure.code() == Some(ErrorCode::NeedsStamp) => {
                    continue;
                }
                Err(failure) => {
                    throttled =
                        matches!(failure.code(), Some(ErrorCode::IndexLagging | ErrorCode::Overloaded));
                    if failure.may_be_saved() {
                        sleep(RETRY_PAUSE).await;
                    }
                }
            }
            backlog.borrow_mut().extend(due);
        }
        self.receipts[index].borrow_mut().note_ended(number);
    }

    /// Just before the oldest change that stays in the backlog. Now and then it is older still, as if the writer
    /// had taken over another's work.
    fn watermark(&self, index: Index, number: usize) -> Option<(usize, Timestamp)> {
        self.acknowledged_at[index].get().filter(|at| at.elapsed() < WATERMARK_SESSION_AGE)?;
        let backlog = self.backlogs[index][number].borrow();
        let oldest = backlog.iter().map(|delivery| delivery.made).fold(self.cluster_time.get(), Ord::min)?;
        let margin_ms = if oldest.0 % 16 == 0 { 300 } else { 1 };
        self.has_watermarks(index).then_some((number, oldest.minus_millis(margin_ms)))
    }

    /// Sends a batch once, with a receipt, and sometimes reads it back at its commit.
    async fn send(
        &self,
        writer: usize,
        mut batch: Batch,
        receipt: &mut Option<Receipt>,
        random: &mut Random,
    ) -> Result<WriteResponse, Failure> {
        let (index, corpus) = (batch.index, &self.options.corpus);
        let spares = self.seal_spare_receipts(&mut batch);
        let enclosed = self.add_receipt(&mut batch, receipt);
        let mut ops: Vec<_> = batch.changes.iter().map(|&change| corpus.op(index, change)).collect();
        if batch.spoiled {
            ops.insert(random.below(ops.len() + 1), Op::delete(corpus.id(Doc(0)), Revision(0)));
        }
        let session = Session(self.newest.get());
        let land_within = batch.watermark.map(|_| WATERMARK_LAND_WITHIN);
        let request = WriteRequest {
            land_within,
            stamp: batch.stamp,
            ops,
            writer: batch.watermark.map(|(number, _)| self.writer_name(number)),
            complete_through: batch.watermark.map(|(_, time)| time),
            // Its watermarks are commit times.
            clock_lead_ms: None,
            wait: random.percent(5).then_some(Wait::Searchable),
            session: Some(session),
            models: None,
            only_if_newer: false,
            first_stamp: None,
        };
        let docs: Vec<_> = batch.changes.iter().rev().take(8).map(|change| change.doc()).collect();
        let (name, spoiled) = (self.now(), batch.spoiled);
        self.record(Entry::Sending(name, batch));
        let call = self.call(index as usize, async |gateway| gateway.write(index, request).await).await;
        let outcome = call.outcome.clone();
        self.record(Entry::Wrote { batch: name, index, session, call });
        match &outcome {
            Ok(saved) => {
                let mut newest = self.newest.get();
                newest[index] = newest[index].max(saved.commit);
                self.newest.set(newest);
                self.acknowledged_at[index].set(Some(Instant::now()));
                self.cluster_time.set(self.cluster_time.get().max(Some(saved.commit_time)));
                self.keep_spare_receipts(index, spares);
                if random.percent(5) {
                    // The writer's backlog waits for this read, and with it other users' searches.
                    let lane = if self.options.alone { READERS } else { index as usize };
                    let read =
                        self.ask_in(lane, index, &docs, Some(saved.commit), Session::default(), None).await;
                    self.record(Entry::Read(read));
                }
            }
            Err(failure) if failure.may_be_saved() => {
                *receipt = None;
                if let Some(commits) = land_within {
                    self.watermarks_land_by[index].update(|it| it.max(Commit(session.0[index].0 + commits)));
                }
                self.receipts[index].borrow_mut().follow(writer, name, enclosed, session.0[index], spoiled);
            }
            Err(_) => {}
        }
        outcome
    }
}
