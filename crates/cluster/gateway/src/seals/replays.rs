//! Closing the cluster while its writers may be delivering history that an ended order or a veil covered.
//!
//! Say that a filing left a docket, which another cluster then sealed with `--through`. The sweep left nothing that names the
//! filing. Here its revision in the docket looks like a new filing, which is public, until the writers replace it. So analysts
//! are kept out until the writers have caught up, in three cases:
//!
//! - The order arrives while they are behind. The index may hold such a revision, and can't look for it by a hashed filter.
//!   A veil that spares a correction does the same, since here it also spares the draft from before the docket.
//! - A writer that is behind puts a revision that the order covers. It may have begun after the cluster opened.
//! - Such a writer puts what passes for the correction of a veiled revision. It may be the draft from before the veil, which
//!   has a new stamp because it was sent again.

use std::{sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{Commit, Commits, Index, PutVersion, Timestamp, Veil, record::Put};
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
        let must_close = !self.is_filled().await?;
        if must_close {
            self.log.await_writers(soon()).await.map_err(from_log)?;
        }
        // A late writer may have appeared since that look, so the sequencer looks again.
        self.log.import_ends(new, kinship, began, soon()).await.map_err(from_log)?;
        if must_close {
            // A gateway that saw none of the ends may be opening the cluster.
            self.log.await_writers(soon()).await.map_err(from_log)?;
        }
        Ok(())
    }

    /// Comes before another cluster's veils are saved, since afterwards a retry could not tell that they were new.
    pub async fn close_for_veils(&self, veils: &[Veil]) -> Result<(), ApiError> {
        if veils.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(veils.iter().map(|veil| veil.key));
        let standings = self.acknowledged_standings(&keys).await?;
        let exposes_a_draft = veils.iter().zip(standings).any(|(veil, standing)| {
            standing.may_show_draft(veil) && !standing.veils.iter().any(|known| known.includes(veil))
        });
        if exposes_a_draft && !self.is_filled().await? {
            self.log.await_writers(soon()).await.map_err(from_log)?;
        }
        Ok(())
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
        if !self.writers_are_behind(watermark) {
            return Ok(());
        }
        let mut suspects = self.puts_under_ended_orders(batch).await?;
        let refilled_since = self.views.barriers.seen().and_then(|seen| seen.terms.refilled_since);
        let may_be_history = watermark < refilled_since;
        if suspects.is_empty() && !may_be_history {
            return Ok(());
        }
        let seen = self.views.pass_within(READ_TIMEOUT).await?;
        let status = self.log.status(Index::Keyword, soon()).await;
        let status = status.map_err(|refusal| unavailable(refusal.to_string()))?;
        let is_behind = |time: Timestamp| Some(time) < seen.terms.refilled_since;
        if reached_before(batch, &status.writers).is_some_and(|reached| !is_behind(reached)) {
            return Ok(());
        }
        // A stand-in holds the source time back long after an admin has opened the cluster, and says nothing of this batch.
        let is_awaited = match status.stand_ins.is_empty() {
            true => seen.keyword_source_time.is_some_and(is_behind),
            false => status.writers.iter().any(|&(_, time)| is_behind(time)),
        };
        let is_announced = |(name, own): &(String, Timestamp)| {
            status.writers.iter().any(|(listed, time)| listed == name && time <= own)
        };
        let is_unannounced =
            watermark.is_some_and(is_behind) && !(is_awaited && batch.watermarks.iter().all(is_announced));
        if !is_unannounced && (!is_awaited || seen.terms.is_catching_up) {
            return Ok(());
        }
        // A restore looks for veiled drafts as it ends, and an admin opens a cluster only once its writers have caught up.
        if may_be_history && !seen.terms.may_lack_seals() {
            suspects.extend(self.puts_of_veiled_revisions(batch).await?);
        }
        if !self.would_show_any(&suspects).await? {
            return Ok(());
        }
        if is_unannounced {
            // Otherwise the other writers would open the cluster again before the batch lands.
            let watermarks = batch.watermarks.clone();
            let announcement = Submission { watermarks, leads: batch.leads.clone(), ..Submission::default() };
            self.log.submit(Index::Keyword, announcement, soon()).await.map_err(from_log)?;
        }
        self.log.await_writers(soon()).await.map_err(from_log)
    }

    async fn puts_under_ended_orders(&self, batch: &Submission) -> Result<Vec<Put>, ApiError> {
        let ended = self.seal_orders(soon()).await?.ended;
        if ended.is_empty() {
            return Ok(Vec::new());
        }
        let tests = batch.puts.len() * ended.iter().len();
        let find = move |batch: &Submission| {
            Vec::from_iter(batch.puts.iter().filter(|put| ended.may_cover_replayed(&row(put))).cloned())
        };
        Ok(self.run_tests(tests, &Arc::new(batch.clone()), find).await)
    }

    /// Shards note veils ahead of applying, so a backfill need not wait here for its earlier batches.
    async fn puts_of_veiled_revisions(&self, batch: &Submission) -> Result<Vec<Put>, ApiError> {
        let keys = Vec::from_iter(batch.puts.iter().map(|put| put.key));
        let standings = self.standings_from(Commit::ZERO, &keys).await.map_err(|error| {
            unavailable(format!(
                "writers are delivering history again, and the veils of this batch's filings could not be looked up: {}. \
                 Nothing was saved; send the batch again, and its deletes alone at once",
                error.message
            ))
        })?;
        let veiled = batch.puts.iter().zip(standings).filter(|(put, standing)| {
            let hides_drafts = |veil: &Veil| veil.version.revision == put.revision && veil.rests_on_stamps();
            standing.veils.iter().any(hides_drafts)
        });
        Ok(veiled.map(|(put, _)| put.clone()).collect())
    }

    async fn would_show_any(&self, puts: &[Put]) -> Result<bool, ApiError> {
        if puts.is_empty() {
            return Ok(false);
        }
        let acknowledged = self.views.acknowledged().await?.keyword;
        let (_, standings) = self.standings(acknowledged, puts.iter().map(|put| put.key).collect()).await?;
        let lifts = self.lifts_for_puts(Index::Keyword, puts).await?;
        Ok(puts.iter().zip(standings).any(|(put, standing)| would_show(put, lifts.version(put), &standing)))
    }
}

/// The time through which a batch's writer had delivered everything before it, if the batch says who that is. Its puts are newer.
///
/// The batch's own watermark is not enough. It may end a history whose next revision is another writer's to deliver.
fn reached_before(batch: &Submission, saved: &[(String, Timestamp)]) -> Option<Timestamp> {
    let [(writer, own)] = &batch.watermarks[..] else { return None };
    let (_, before) = saved.iter().find(|(name, _)| name == writer)?;
    let lead_ms = batch.leads.first().map_or(0, |&(_, lead_ms)| lead_ms);
    Some(before.min(own).minus_millis(lead_ms))
}

fn would_show(put: &Put, stored: PutVersion, standing: &Standing) -> bool {
    let seals = Seals { deleted: standing.sealed, veils: &standing.veils };
    standing.held.keyword <= Some(put.revision) && !seals.covers(stored, || row(put).fields)
}
