//! Dates a batch by its request's head, so that the log can refuse it if a later request has overtaken it.
//!
//! The log soon forgets its puts. So for a body that took long, the shards first vouch for the commits that they have
//! applied. They never refuse a batch: they know neither when a put's request came, nor whether its content differs.

use std::time::Duration;

use tidemark_core::{Commit, Index, Timestamp, record::Put};
use tidemark_log::Arrival;
use tidemark_wire::shard::GetStandings;
use tokio::time::Instant;

use super::save::Ingest;
use crate::view::Wanted;

/// The log's leader remembers this far back even in a bulk load.
const SLOW_UPLOAD: Duration = Duration::from_secs(1);
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// For a request whose head has just come. `saved` is no later than the index's newest commit.
pub fn arrival(now: Timestamp, saved: Commit) -> Arrival {
    let began = Instant::now();
    Arrival { first: began, first_time: now, last: began, checked: saved }
}

impl Ingest {
    /// No later than the index's newest commit.
    pub fn known_saved(&self, index: Index) -> Commit {
        self.views.barriers.saved()[index].max(self.acknowledged.lock()[index])
    }

    /// The last barrier may trail a commit that a writer has been told of.
    pub fn note_acknowledged(&self, index: Index, commit: Commit) {
        let newest = &mut self.acknowledged.lock()[index];
        *newest = commit.max(*newest);
    }

    /// Leaves the log as little to look at as it can. `seen` is the commit of the batch's session, which its writer knew
    /// of when it sent the head.
    pub async fn vouch(&self, index: Index, arrival: Arrival, seen: Commit, puts: &[Put]) -> Arrival {
        let mut checked = arrival.checked.max(seen);
        if arrival.first.elapsed() >= SLOW_UPLOAD {
            checked = checked.max(self.none_put_through(index, checked, puts).await.unwrap_or_default());
        }
        Arrival { checked, ..arrival }
    }

    /// A commit up to which none of these revisions has been put after `since`.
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
        let is_put = pairs.any(|(put, it)| it.held[index] == Some(put.revision) && it.born[index] > since);
        (!is_put).then_some(applied)
    }
}
