//! Saves submissions, and says when an index takes no puts.

use std::{sync::Arc, time::Duration};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{CommitStamp, Index, PerIndex, record::Put};
use tidemark_env::{Env, Lane};
use tidemark_log::{LogClient, Submission};
use tidemark_wire::map::{ClusterMap, NodeState, Role};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep},
};

use super::{
    backlog::{Backlog, Place, WordShares, exceeded_text_bytes},
    bulk_deletes::{BulkDeletes, SavedDeletes},
    held::LookUps,
    patch::PatchRoom,
    queue::{Queues, Unsaved},
    recent_searches::RecentSearches,
    stamping::Stamper,
    trickle::Trickle,
};
use crate::{
    audit::{Audit, DeleteList},
    error::{disks_full, unavailable},
    metrics::Metrics,
    seals::Sweeps,
    view::Views,
};

/// Shards need some seconds for the largest batch.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(5);
const BACKLOG_PAUSE: Duration = Duration::from_millis(50);

pub struct Ingest {
    pub env: Env,
    log: LogClient,
    views: Arc<Views>,
    pub stamper: Stamper,
    pub look_ups: PerIndex<LookUps>,
    pub patch_room: PatchRoom,
    pub recent_searches: RecentSearches,
    pub sweeps: Sweeps,
    queues: PerIndex<Queues>,
    backlog: Backlog,
    /// Batches enter the backlog in turn, or small ones would never leave room for a large one.
    backlog_line: Mutex<()>,
    bulk_deletes: BulkDeletes,
    trickle: Trickle,
    map: watch::Receiver<Arc<ClusterMap>>,
    started: Instant,
}

impl Ingest {
    pub fn start(
        env: Env,
        log: LogClient,
        views: Arc<Views>,
        metrics: &Arc<Metrics>,
        map: watch::Receiver<Arc<ClusterMap>>,
    ) -> Self {
        let stamper = Stamper::new(views.clone());
        let queues = PerIndex::from_fn(|index| Queues::start(&env, &log, metrics, index));
        Self {
            env,
            log,
            views,
            stamper,
            look_ups: PerIndex::default(),
            patch_room: PatchRoom::default(),
            recent_searches: RecentSearches::default(),
            sweeps: Sweeps::default(),
            queues,
            backlog: Backlog::default(),
            backlog_line: Mutex::default(),
            bulk_deletes: BulkDeletes::default(),
            trickle: Trickle::default(),
            map,
            started: Instant::now(),
        }
    }

    pub fn queued_bytes(&self) -> PerIndex<usize> {
        self.queues.map(Queues::queued_bytes)
    }

    /// A bulk load may use the gateway's cores freely, but a burst beside searches may not.
    pub fn lane_for_puts(&self, index: Index) -> Lane {
        if self.views.is_in_use() { Lane::Encode(index) } else { Lane::Apply(index) }
    }

    /// Saves a submission, and writes its deletes to the audit log.
    pub async fn save(
        &self,
        index: Index,
        submission: Submission,
        deletes: DeleteList,
    ) -> Result<CommitStamp, Unsaved> {
        if index == Index::Dense {
            self.trickle
                .admit(&submission, &self.views.waves, self.gateways())
                .await
                .map_err(Unsaved::Refused)?;
        }
        let has_texts = index == Index::Keyword && !submission.puts.is_empty();
        let place = if has_texts { Some(self.place_in_backlog(&submission.puts).await?) } else { None };
        let count = submission.deletes.len();
        let stamp = self.audited(index, &deletes, self.queues[index].submit(submission)).await?;
        if let Some(place) = place {
            place.keep_until(stamp.commit);
        }
        let lag_bound_ms = self.map.borrow().settings.lag_bound_ms;
        let saved = SavedDeletes { index, stamp, count };
        self.bulk_deletes.await_shards(saved, &self.views, self.gateways(), lag_bound_ms).await;
        Ok(stamp)
    }

    fn gateways(&self) -> usize {
        self.map.borrow().with_role(Role::Gateway).filter(|it| it.state != NodeState::Down).count()
    }

    /// Refuses a batch that might by itself take a shard past its memory.
    async fn check_words(&self, texts: &[Put]) -> Result<(), Unsaved> {
        let Some(shares) = WordShares::if_at_risk(texts, &self.views.waves.latest().survey, self.gateways())
        else {
            return Ok(());
        };
        let texts = texts.to_vec();
        let exceeded =
            self.env.run(self.lane_for_puts(Index::Keyword), move || shares.exceeded_by(&texts)).await;
        exceeded.map_or(Ok(()), |most| {
            Err(Unsaved::Refused(ApiError::too_large(format!(
                "this batch has over {most} distinct words for one partition, which is all that a shard's memory allows a \
                 gateway at once. Nothing was saved. Send it in parts. If one filing has so many, such as encoded data \
                 stored as text, leave those out or give the shards more memory"
            ))))
        })
    }

    async fn place_in_backlog(&self, texts: &[Put]) -> Result<Place<'_>, Unsaved> {
        self.check_words(texts).await?;
        let deadline = Instant::now() + BACKLOG_PATIENCE;
        // Those ahead have earlier deadlines, so this wait needs none.
        let _turn = self.backlog_line.lock().await;
        let gateways = self.gateways();
        loop {
            let (wave, newest) =
                (self.views.waves.latest(), self.views.barriers.seen().map(|it| it.commits().keyword));
            // The batches that this one has waited for may have filled it.
            if wave.survey.is_vocabulary_full() {
                return Err(Unsaved::Refused(vocabulary_full()));
            }
            if let Some(most_bytes) = exceeded_text_bytes(texts, &wave.survey) {
                return Err(Unsaved::Refused(ApiError::too_large(format!(
                    "distinct words and names of fields take an eighth of a shard's memory, so a batch may have only \
                     {most_bytes} bytes of text. Nothing was saved. Send it in parts"
                ))));
            }
            if let Some(place) = self.backlog.enter(texts, &wave.survey, newest, gateways) {
                return Ok(place);
            }
            if Instant::now() >= deadline {
                let message = "the keyword index has yet to apply as much text as a shard's memory allows for. Nothing \
                     was saved. Send the batch again shortly, and its deletes alone at once";
                return Err(Unsaved::Refused(ApiError::new(ErrorCode::IndexLagging, message)));
            }
            sleep(BACKLOG_PAUSE).await;
        }
    }

    /// Writes the deletes and facts of a save to the audit log.
    pub async fn audited(
        &self,
        index: Index,
        deletes: &DeleteList,
        save: impl Future<Output = Result<CommitStamp, Unsaved>>,
    ) -> Result<CommitStamp, Unsaved> {
        let audit = Audit::of_deletes(index, deletes).recorded().await?;
        let outcome = match save.await {
            Ok(stamp) => self.learn_steps(index).await.map(|()| stamp).map_err(Unsaved::from),
            unsaved => unsaved,
        };
        let described = match &outcome {
            Ok(stamp) => format!("commit {}", self.views.numbering().outer(index, stamp.commit)),
            Err(Unsaved::RulesChanged) => "not saved, as the seal rules changed".into(),
            Err(Unsaved::TurnedAway { in_doubt: true, .. }) => ErrorCode::Unavailable.to_string(),
            Err(Unsaved::TurnedAway { .. }) => "not saved, as a put may have had a rival".into(),
            Err(Unsaved::Refused(error)) => format!("not saved, as it was refused with {}", error.code),
            Err(Unsaved::Other(error)) => error.code.to_string(),
        };
        audit.end_save(described).await;
        outcome
    }

    /// Makes sure that this gateway can number, as clients see them, the commits that it has had saved.
    pub async fn learn_steps(&self, index: Index) -> Result<(), ApiError> {
        let numbering = self.views.numbering_with(index, self.log.last_step(index)).await;
        numbering
            .map(drop)
            .map_err(|error| crate::error::unavailable(format!("the change is saved, but {}", error.message)))
    }

    /// Why the index takes no puts at present, if it doesn't.
    pub fn throttle(&self, index: Index) -> Option<ApiError> {
        let wave = self.views.waves.latest();
        if let Some(cause) = wave.survey.lack_of_room() {
            return Some(disks_full(&cause));
        }
        if index == Index::Keyword && wave.survey.is_vocabulary_full() {
            return Some(vocabulary_full());
        }
        let lags = wave.survey.lags_ms(index, self.views.barriers.seen()?.newest[index]);
        // A partition that has never reported to this gateway has been away for at least as long as it has run.
        let lags = lags.map(|lag| lag.unwrap_or_else(|| self.started.elapsed().as_millis() as u64));
        let (lag, partition) = lags.zip(0..).max()?;
        let map = self.map.borrow();
        let bound = map.settings.lag_bound_ms;
        if lag <= bound {
            return None;
        }
        // Clients take this refusal to another gateway, but wait out a lag where they are.
        if !wave.survey.is_live(partition.into())
            && map.replicas(partition).any(|it| it.state == NodeState::Ready)
        {
            return Some(unavailable(format!(
                "this gateway can't reach partition {partition}, so it can't tell the {index} index's lag. Nothing \
                 was saved. Use another gateway, and check this one's network"
            )));
        }
        let message = format!(
            "the {index} index is readable {lag} ms behind what it has saved, over its bound of {bound} ms. \
             Nothing was saved. Send the batch again shortly, and its deletes alone at once"
        );
        Some(ApiError::new(ErrorCode::IndexLagging, message))
    }
}

fn vocabulary_full() -> ApiError {
    let message = "distinct words and names of fields take a quarter of a shard's memory, so keyword puts are \
         refused. Nothing was saved. Delete the filings that have too many, such as encoded data stored as text, and end \
         the holds that keep them. Or give the shards more memory, or split the partitions. Deletes work if they are sent alone";
    ApiError::new(ErrorCode::Overloaded, message)
}
