//! Closing the cluster while its writers may be delivering history that an ended order or a veil covered.
//!
//! Say that a filing left a docket, which another cluster then sealed with `--through`. The sweep left nothing that names the
//! filing. Here its revision in the docket looks like a new filing, which is public, until the writers replace it. So analysts
//! are kept out until the writers have caught up, in this case:
//!
//! - The order arrives while they are behind. The index may hold such a revision, and can't look for it by a hashed filter.
//!   A veil that spares a correction does the same, since here it also spares the draft from before the docket.

use std::time::Duration;

use tidemark_api::ApiError;
use tidemark_core::{Commits, Index, Veil};
use tidemark_seals::{EndedOrder, Kinship};
use tokio::time::{Instant, sleep};

use super::soon;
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
}
