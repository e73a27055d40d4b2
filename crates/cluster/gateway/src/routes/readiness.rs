//! Whether this gateway can answer searches.
//!
//! What the gateway already knows gives the clearest reasons, so that is checked first. It can be seconds old, though, and
//! covers only the causes that someone has thought of. So a *trial* then takes a search's own steps, short of ranking: it
//! pins commits, passes the barrier, has every partition serve that view, and judges its staleness.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Commits, Index};
use tokio::{sync::Mutex, time::Instant};

use super::status::BARRIER_AGE;
use crate::{
    encoder,
    error::unavailable,
    gateway::Gateway,
    services::Services,
    view::{Views, Wanted},
};

/// A search needs a replica that knows the newest seals. One that trails by this is not merely slow to report.
const SEALS_LAG_MS: u64 = 3000;

/// As long as a search has by default.
const TRIAL_TIME: Duration = Duration::from_secs(2);

/// `/readyz` needs no key, so its callers share a trial for this long after it ends.
const TRIAL_LASTS: Duration = Duration::from_millis(50);

/// The last trial's end and outcome. It is locked while a trial runs.
#[derive(Default)]
pub(crate) struct Trials(Mutex<Option<(Instant, Result<(), ApiError>)>>);

impl Trials {
    async fn latest(&self, views: &Views) -> Result<(), ApiError> {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        match &*last {
            Some((ended, outcome)) if asked < *ended + TRIAL_LASTS => outcome.clone(),
            _ => {
                let outcome = trial(views).await;
                *last = Some((Instant::now(), outcome.clone()));
                outcome
            }
        }
    }
}

async fn trial(views: &Views) -> Result<(), ApiError> {
    let wanted = Wanted::within(TRIAL_TIME);
    let outcome = views.pinned(&wanted, |pin| async move {
        let (evidence, _) = pin.get_document(pin.view().await?, None, pin.gaps_wanted()).await?;
        pin.stages(&evidence, &Index::ALL).await
    });
    match outcome.await {
        // An overloaded cluster answers most searches. Taking its gateways out of a load balancer would end that.
        Err(error) if error.code != ErrorCode::Overloaded => Err(unavailable(error.message)),
        _ => Ok(()),
    }
}

impl Gateway {
    /// Succeeds if searches can be answered, and otherwise says why not.
    pub async fn ready(&self) -> Result<(), ApiError> {
        self.check_known_causes()?;
        self.trials().latest(&self.services()?.views).await?;
        // The trial's barrier may have been the first to show a closure.
        self.check_known_causes()
    }

    fn check_known_causes(&self) -> Result<(), ApiError> {
        if self.is_draining() {
            return Err(unavailable("this gateway is stopping; use another"));
        }
        let Services { settings, views, .. } = self.services()?;
        if settings.models.is_some() {
            encoder::loaded(self.encoder())?;
        }
        views.barriers.check_history()?;
        if views.barriers.seen().is_none_or(|seen| seen.started.elapsed() > BARRIER_AGE) {
            return Err(views.barriers.no_barrier());
        }
        views.check_open()?;
        if !views.barriers.knows_ages() {
            return Err(unavailable("this gateway has not seen every index commit yet; see /v1/status"));
        }
        let survey = &views.waves.latest().survey;
        if let Some(partition) = survey.dead_partition() {
            return Err(unavailable(format!("partition {partition} has no ready replica; see /v1/status")));
        }
        let newest = views.barriers.seen().map(|seen| seen.newest).unwrap_or_default();
        if let Some(partition) = survey.partition_without_seals(&newest, SEALS_LAG_MS) {
            return Err(unavailable(format!(
                "no replica of partition {partition} has the newest seals; check that they reach the log nodes"
            )));
        }
        survey.check_overlap()?;
        match survey.watermark.reaches(&Commits::from_fn(|_| Commit(1))) {
            true => Ok(()),
            false => Err(unavailable("the shards have not applied the first commits yet; try again")),
        }
    }
}
