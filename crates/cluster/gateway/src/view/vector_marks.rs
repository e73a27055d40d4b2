//! Keeps a draft's vectors out of the views that a client names.
//!
//! A correction uses its veiled draft's vectors until it has its own. From then on, only a view of the past could pair the
//! two. So a request that names one first saves the [marks](tidemark_core::VectorMark) that the newest readable commits call
//! for, and is answered under them. No view thus shows a draft's vector after the newest has stopped showing it.

use std::time::Duration;

use tidemark_core::{DocKey, FilingFact, Index, MarkKind, VectorMark, View};
use tidemark_log::Submission;
use tidemark_wire::shard::GetDueMarks;

use super::{Failure, Pin, Views, Wanted};
use crate::error::unavailable;

/// They take about 60 KB of a commit.
const MARKS_AT_ONCE: usize = 2000;
const EARLY_MARKS_PATIENCE: Duration = Duration::from_secs(1);

impl Views {
    /// Says how far the indexes had come at the last barrier, which the filing's look-up has just passed.
    pub fn mark_now(&self, key: DocKey, kind: MarkKind) -> FilingFact {
        FilingFact::VectorMark(VectorMark { key, kind, at: self.barriers.saved() })
    }

    /// Marks the corrections that a sweep has passed, so that the vectors which follow are known to be theirs. If it fails, the
    /// next request that names a view does so.
    pub async fn save_due_marks(&self) {
        let wanted = Wanted::for_write(EARLY_MARKS_PATIENCE);
        let saved = self.pinned(&wanted, |pin| async move {
            pin.with_due_marks(pin.view().await?, Vec::from_iter(0..pin.partitions())).await
        });
        if let Err(error) = saved.await {
            tracing::debug!(cause = error.message, "vector marks are left for a later request");
        }
    }
}

impl Pin<'_> {
    /// As [`Self::view`], for a request that reads or scores these partitions' vectors.
    pub async fn view_of_vectors(&self, partitions: impl IntoIterator<Item = u16>) -> Result<View, Failure> {
        let view = self.view().await?;
        if self.wanted.at.dense.is_none() && self.wanted.at.token.is_none() {
            return Ok(view);
        }
        Box::pin(self.with_due_marks(view, Vec::from_iter(partitions))).await
    }

    /// Saves the marks that are due in these partitions, and adds them to the view's seals.
    async fn with_due_marks(&self, mut view: View, mut partitions: Vec<u16>) -> Result<View, Failure> {
        partitions.sort_unstable();
        partitions.dedup();
        let at = self.newest_readable();
        while !partitions.is_empty() {
            let call =
                GetDueMarks { view: View { at, seals: view.seals.merge(at) }, limit: MARKS_AT_ONCE as u32 };
            let replies = self.ask_each_at(at, partitions.iter().copied(), &call).await?;
            let mut are_full = replies.iter().map(|reply| reply.marks.len() >= MARKS_AT_ONCE);
            partitions.retain(|_| are_full.next() == Some(true));
            let seals = &mut view.seals.keyword;
            *seals = replies.iter().map(|reply| reply.noted).fold(*seals, Ord::max);
            for marks in Vec::from_iter(replies.into_iter().flat_map(|it| it.marks)).chunks(MARKS_AT_ONCE) {
                let facts = marks.iter().copied().map(FilingFact::VectorMark).collect();
                let submission = Submission { facts, ..Submission::default() };
                // The words must not tell a search key that a filing has a veil.
                let failed =
                    |_| unavailable("the keyword index's log did not answer; try again, and see /v1/status");
                let saved = self.log.submit(Index::Keyword, submission, self.wanted.deadline).await;
                *seals = saved.map_err(failed)?.commit.max(*seals);
            }
        }
        Ok(view)
    }
}
