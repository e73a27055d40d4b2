//! Keeps a draft's vectors out of the views that a client names.
//!
//! A correction uses its veiled draft's vectors until it has its own. From then on, only a view of the past could pair the
//! two. So a request that names one first saves the [marks](tidemark_core::VectorMark) that the newest readable commits call
//! for, and is answered under them. No view thus shows a draft's vector after the newest has stopped showing it.

use std::time::Duration;

use tidemark_core::{Commit, Commits, DocKey, FilingFact, Index, MarkKind, VectorMark, View};
use tidemark_log::Submission;
use tidemark_wire::shard::{DueMarks, GetDueMarks};
use tokio::time::{Instant, timeout};

use super::{Failure, Pin, Views, Wanted};
use crate::error::unavailable;

/// They take about 60 KB of a commit.
const MARKS_AT_ONCE: usize = 2000;
const EARLY_MARKS_PATIENCE: Duration = Duration::from_secs(1);
/// More than an index makes between two polls of a busy shard.
const NEAR_COMMITS: u64 = 25;
const NEAR_PATIENCE: Duration = Duration::from_millis(250);

impl Views {
    /// Says how far the indexes had come at the last barrier, which the filing's look-up has just passed.
    pub fn mark_now(&self, key: DocKey, kind: MarkKind) -> FilingFact {
        FilingFact::VectorMark(VectorMark { key, kind, at: self.barriers.saved() })
    }

    /// For a text that is found public. If its revision has had no other, none of that revision's vectors is a draft's.
    pub fn mark_of_finding(&self, key: DocKey, is_only_text: bool) -> FilingFact {
        let now = self.barriers.saved();
        let at = if is_only_text { Commits { keyword: now.keyword, ..Commits::default() } } else { now };
        FilingFact::VectorMark(VectorMark { key, kind: MarkKind::Corrected, at })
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

    /// A search with a session may have read past the watermark. So partitions that have veils are asked again, at the
    /// acknowledged commits. An index that lags or has stalled has shown those to nobody, and is not waited for.
    async fn due_marks(&self, seals: Commits, partitions: &[u16]) -> Result<Vec<DueMarks>, Failure> {
        let ask = |at| async move {
            let call = GetDueMarks { view: View { at, seals: seals.merge(at) }, limit: MARKS_AT_ONCE as u32 };
            self.ask_each_at(at, partitions.iter().copied(), &call).await
        };
        let readable = self.newest_readable();
        let replies = ask(readable).await?;
        let near = Commits::from_fn(|index| match seals[index].0.saturating_sub(readable[index].0) {
            1..=NEAR_COMMITS => seals[index],
            _ => readable[index],
        });
        if near == readable || replies.iter().all(|reply| reply.noted == Commit::ZERO) {
            return Ok(replies);
        }
        let patience = NEAR_PATIENCE.min(self.wanted.deadline.saturating_duration_since(Instant::now()) / 2);
        timeout(patience, ask(near)).await.unwrap_or(Ok(replies))
    }

    /// Saves the marks that are due in these partitions, and adds them to the view's seals.
    async fn with_due_marks(&self, mut view: View, mut partitions: Vec<u16>) -> Result<View, Failure> {
        partitions.sort_unstable();
        partitions.dedup();
        while !partitions.is_empty() {
            let replies = self.due_marks(view.seals, &partitions).await?;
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
