//! Closing the cluster while its writers may be delivering history that an ended order covered.
//!
//! Say that a filing left a docket, which another cluster then sealed with `--through`. The sweep left nothing that names the
//! filing. Here its revision in the docket looks like a new filing, which is public, until the writers replace it. So analysts
//! are kept out until the writers have caught up, in two cases:
//!
//! - The order arrives while they are behind. The index may hold such a revision, and can't look for it by a hashed filter.
//! - A writer that is behind puts a revision that the order covers. It may have begun after the cluster opened.

use std::{sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{Commits, Index, Timestamp, record::Put};
use tidemark_log::Submission;
use tidemark_seals::{EndedOrder, Kinship, Seals};
use tidemark_wire::shard::Standing;
use tokio::time::{Instant, sleep};

use super::{
    screen::{row, watermark_of},
    soon,
};
use crate::{
    error::{from_log, unavailable},
    services::Services,
    view::READ_TIMEOUT,
};

/// Writers that keep up pass any moment within this time. An import waits for them, so a routine one closes nothing.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

impl Services {
    /// Adds those of another cluster's ended orders that are new here and may cover a replay.
    pub async fn import_ends(&self, orders: &[EndedOrder], kinship: Kinship) -> Result<(), ApiError> {
        if orders.is_empty() {
            return Ok(());
        }
        let known = self.seal_orders(soon()).await?.ended;
        let is_new = |order: &EndedOrder| !known.get(order.id).is_some_and(EndedOrder::may_cover_replays);
        let new =
            Vec::from_iter(orders.iter().filter(|order| order.may_cover_replays() && is_new(order)).cloned());
        if new.is_empty() {
            return Ok(());
        }
        let began = self.views.pass_within(READ_TIMEOUT).await?.newest.keyword.time;
        if !self.is_filled().await? {
            self.log.await_writers(soon()).await.map_err(from_log)?;
        }
        // A late writer may have appeared since that look, so the sequencer looks again.
        self.log.import_ends(new, kinship, began, soon()).await.map_err(from_log)
    }

    /// Whether searches have, or will have in a moment, all that the source has had until now. An index whose writers
    /// send no watermarks counts as current, unless it is empty.
    async fn is_filled(&self) -> Result<bool, ApiError> {
        let mut seen = self.views.pass_within(READ_TIMEOUT).await?;
        if seen.terms.is_catching_up {
            return Ok(false);
        }
        let (now, deadline) = (seen.newest.keyword.time, Instant::now() + PATIENCE);
        while seen.keyword_source_time.is_some_and(|reached| reached < now) {
            if seen.terms.closure.is_some() || Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(PAUSE).await;
            seen = self.views.pass_within(READ_TIMEOUT).await?;
        }
        let saved = Commits { keyword: self.views.acknowledged().await?.keyword, ..Commits::default() };
        let readable = self.views.readable(saved, soon()).await;
        readable
            .ok_or_else(|| unavailable("some partition has no replica that is current; see /v1/status"))?;
        let wave = self.views.waves.latest();
        Ok(wave.survey.furthest(Index::Keyword).flatten().any(|report| report.documents.keyword > 0))
    }

    /// Comes before a screened batch is saved. One with a current watermark pays nothing for it.
    pub(super) async fn close_for_replay(&self, batch: &Submission) -> Result<(), ApiError> {
        let watermark = watermark_of(batch);
        // The last barrier may be from before an import which had not heard of this writer, or from before the watermark of
        // the writer's previous batch.
        let is_recent_enough = self.views.barriers.seen().is_some_and(|seen| match watermark {
            Some(watermark) => seen.keyword_source_time.is_some_and(|reached| reached <= watermark),
            None => seen.terms.refilled_since.is_none(),
        });
        // An import changes the rules' version, and the batch lands only under the one that it was screened by.
        let version = batch.screened.unwrap_or_default();
        let knows_every_import = *self.views.barriers.rules_covered.lock() == version;
        if !(is_recent_enough && knows_every_import) {
            self.views.pass_within(READ_TIMEOUT).await?;
            *self.views.barriers.rules_covered.lock() = version;
        }
        if !self.writers_are_behind(watermark) || !self.has_covered_put(batch).await? {
            return Ok(());
        }
        let seen = self.views.pass_within(READ_TIMEOUT).await?;
        let status = self.log.status(Index::Keyword, soon()).await;
        let status = status.map_err(|refusal| unavailable(refusal.to_string()))?;
        let is_behind = |time: Timestamp| Some(time) < seen.terms.refilled_since;
        // A stand-in holds the source time back long after an admin has opened the cluster, and says nothing of this batch.
        let is_awaited = match status.stand_ins.is_empty() {
            true => seen.keyword_source_time.is_some_and(is_behind),
            false => status.writers.iter().any(|&(_, time)| is_behind(time)),
        };
        if !is_awaited {
            if !watermark.is_some_and(is_behind) {
                return Ok(());
            }
            // Otherwise the other writers would open the cluster again before the batch lands.
            let (watermarks, leads) = (batch.watermarks.clone(), batch.leads.clone());
            let announcement = Submission { watermarks, leads, ..Submission::default() };
            self.log.submit(Index::Keyword, announcement, soon()).await.map_err(from_log)?;
        }
        if !(is_awaited && seen.terms.is_catching_up) {
            self.log.await_writers(soon()).await.map_err(from_log)?;
        }
        Ok(())
    }

    /// Whether an ended order covers one of the puts, and the index would show it.
    async fn has_covered_put(&self, batch: &Submission) -> Result<bool, ApiError> {
        let ended = self.seal_orders(soon()).await?.ended;
        if ended.is_empty() {
            return Ok(false);
        }
        let tests = batch.puts.len() * ended.iter().len();
        let find = move |batch: &Submission| {
            Vec::from_iter(batch.puts.iter().filter(|put| ended.may_cover_replayed(&row(put))).cloned())
        };
        let covered = self.run_tests(tests, &Arc::new(batch.clone()), find).await;
        if covered.is_empty() {
            return Ok(false);
        }
        let standings = self.standings(covered.iter().map(|put| put.key).collect()).await?;
        Ok(covered.iter().zip(standings).any(|(put, standing)| would_show(put, &standing)))
    }
}

fn would_show(put: &Put, standing: &Standing) -> bool {
    let seals = Seals { deleted: standing.sealed, veils: &standing.veils };
    standing.held.keyword <= Some(put.revision) && !seals.covers(put.version(), || row(put).fields)
}
