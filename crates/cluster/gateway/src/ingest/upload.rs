//! Dates a batch by its request's head, so that the log can refuse it if a later request has overtaken it.
//!
//! A batch whose body came late is first compared here with all that has been saved since its head came. That rests on
//! no clock, and on no leader's memory.

use std::time::Duration;

use tidemark_api::ApiError;
use tidemark_core::{Commit, Commits, Index, SlotRange, Timestamp, record::Put};
use tidemark_log::{Arrival, Submission};
use tidemark_wire::shard::GetStandings;
use tokio::time::{Instant, timeout};

use super::save::Ingest;
use crate::{
    error::unavailable,
    view::{READ_TIMEOUT, Wanted},
};

/// A retry and a correction take two commits, which are never closer than this.
const LEAST_DELAY: Duration = Duration::from_millis(20);
/// A large body may take as long as it would at this rate, so that a bulk load pays for no look-ups.
const SLOW_BYTES_PER_MS: usize = 1000;
/// A body of any size is late after this.
const SLOW_UPLOAD: Duration = Duration::from_secs(1);
/// The log keeps commits for longer than this, so a shorter wait needs no look-up.
const LONG_WAIT: Duration = Duration::from_secs(1);
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// A time from which to date a request.
#[derive(Clone, Copy)]
pub struct Moment {
    pub instant: Instant,
    pub time: Timestamp,
    /// No later than the indexes' newest commits.
    pub saved: Commits,
}

/// The times between which a request's head came.
#[derive(Clone, Copy)]
pub struct Head {
    pub earliest: Moment,
    pub read: Instant,
}

impl From<Moment> for Head {
    fn from(read: Moment) -> Self {
        Self { earliest: read, read: read.instant }
    }
}

impl Head {
    pub fn arrival(self, index: Index) -> Arrival {
        let Moment { instant, time, saved } = self.earliest;
        Arrival { first: instant, first_time: time, last: self.read, checked: saved[index] }
    }
}

/// Whether the head may have come well before it was read.
pub fn has_waited(head: &Arrival) -> bool {
    head.last - head.first >= LEAST_DELAY
}

/// Whether the log may have trimmed the commits since the head's date.
pub fn has_waited_long(head: &Arrival) -> bool {
    head.last - head.first >= LONG_WAIT
}

/// For a body that has just come in whole.
pub fn is_held_up(head: &Arrival, bytes: usize) -> bool {
    let allowed = Duration::from_millis((bytes / SLOW_BYTES_PER_MS) as u64).clamp(LEAST_DELAY, SLOW_UPLOAD);
    head.last.elapsed() >= allowed
}

impl Ingest {
    /// No later than the indexes' newest commits.
    pub fn known_saved(&self) -> Commits {
        let (seen, acknowledged) = (self.views.barriers.saved(), *self.acknowledged.lock());
        Commits::from_fn(|index| seen[index].max(acknowledged[index]))
    }

    /// The last barrier may trail a commit that a writer has been told of.
    pub fn note_acknowledged(&self, index: Index, commit: Commit) {
        let newest = &mut self.acknowledged.lock()[index];
        *newest = commit.max(*newest);
    }

    /// Refuses the batch unless no other content has been put at its revisions after `since`. Returns how far that holds.
    pub async fn check_held_up(
        &self,
        index: Index,
        since: Commit,
        submission: &Submission,
    ) -> Result<Commit, ApiError> {
        let cause = match timeout(READ_TIMEOUT, self.not_overtaken_through(index, since, submission)).await {
            Ok(Ok(Some(checked))) => return Ok(checked),
            Ok(Ok(None)) => "other content was put at the same revision meanwhile".into(),
            Ok(Err(error)) => format!("its ids could not be looked up ({})", error.message),
            Err(_) => "its ids could not be looked up in time".into(),
        };
        Err(unavailable(format!(
            "the batch was held up on its way, and {cause}, so it might undo a correction. Nothing was saved; send it \
             again if it is still wanted"
        )))
    }

    /// The shards vouch for the commits that they have applied, which the log may have trimmed. Only the log knows the
    /// rest, and whether a put's content differs.
    async fn not_overtaken_through(
        &self,
        index: Index,
        since: Commit,
        submission: &Submission,
    ) -> Result<Option<Commit>, ApiError> {
        let after = self.vouched_through(index, since, &submission.puts).await;
        let newest = self.views.pass_within(READ_TIMEOUT).await?.commits()[index];
        let slots = || submission.puts.iter().map(|put| put.key.slot());
        let slots = SlotRange { start: slots().min().unwrap_or(0), end: slots().max().unwrap_or(0) + 1 };
        let (marks, deadline) = (submission.marks(), Instant::now() + READ_TIMEOUT);
        let found = self.log.has_other_content(index, (after, newest), slots, &marks, deadline).await;
        let is_overtaken = found.map_err(|refusal| unavailable(refusal.to_string()))?;
        Ok((!is_overtaken).then_some(after.max(newest)))
    }

    /// `since`, or a later commit if the shards know that nothing up to it has overtaken these puts.
    pub async fn vouched_through(&self, index: Index, since: Commit, puts: &[Put]) -> Commit {
        since.max(self.none_put_through(index, since, puts).await.unwrap_or_default())
    }

    /// A commit up to which none of these revisions has been put after `since`. A later revision may hide such a put.
    async fn none_put_through(&self, index: Index, since: Commit, puts: &[Put]) -> Option<Commit> {
        if self.views.waves.latest().survey.watermark[index] <= since {
            return None;
        }
        let wanted = Wanted::within(LOOK_UP_TIMEOUT);
        let look_up = self.views.pinned(&wanted, |pin| async move {
            let (view, keys) = (pin.view().await?, puts.iter().map(|put| put.key));
            Ok((view.at[index], pin.ask_by_key(keys, |keys| GetStandings { view, keys }).await?))
        });
        let (applied, standings) = look_up.await.ok()?;
        let mut pairs = puts.iter().zip(standings);
        let is_put = pairs.any(|(put, it)| it.held[index] >= Some(put.revision) && it.born[index] > since);
        (!is_put).then_some(applied)
    }
}
