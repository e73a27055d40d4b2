//! Writing a batch, and removing a writer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tidemark_api::{ApiError, Wait, WriteRequest, WriteResponse};
use tidemark_core::{CommitStamp, Commits, Index, PutStamp, PutVersion, record::Put};
use tidemark_log::{LogError, Submission};
use tidemark_wire::{log::Rejection, shard::Standing};
use tokio::time::Instant;

use super::landing;
use crate::{
    audit::{Audit, DeleteList},
    error::{from_log, not_found, unavailable},
    gateway::Gateway,
    ingest::{
        Batch, Head, Moment, Prepared, SUBMIT_TIMEOUT, Target, Unsaved, Upload, apply_stamp, look_for_rivals,
        with_other_content,
    },
    services::Services,
    view::{Views, Wanted, session_after},
};

/// Several times the usual lag bound, yet within the time for which the commit stays readable.
const SEARCHABLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A batch is turned away up to three times for neighbours, and once for each rival or new leader that comes while it looks for the last.
const MOST_ATTEMPTS: usize = 10;

/// The answer has the numbers that clients see, as `session` does.
fn saved(views: &Views, index: Index, stamp: CommitStamp, session: Commits) -> WriteResponse {
    let commit = views.numbering().outer(index, stamp.commit);
    WriteResponse {
        commit,
        commit_time: stamp.time,
        session: session_after(session, index, commit),
        superseded: None,
    }
}

impl Gateway {
    pub async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Parsed(request), self.moment().into()).await
    }

    /// As [`Gateway::write`], with the parsing too kept off the threads that serve searches.
    pub async fn write_json(&self, index: Index, body: Bytes) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Json(body), self.moment().into()).await
    }

    pub(crate) fn moment(&self) -> Moment {
        Moment::now(self.env())
    }

    /// As [`Gateway::write_json`], for a body that has just come in whole.
    pub async fn write_upload(
        &self,
        index: Index,
        body: Bytes,
        head: Head,
    ) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Json(body), head).await
    }

    async fn write_batch(&self, index: Index, batch: Batch, head: Head) -> Result<WriteResponse, ApiError> {
        let views = &self.services()?.views;
        self.save_batch(index, batch, head).await.map_err(|error| views.numbering().outward(error))
    }

    async fn save_batch(&self, index: Index, batch: Batch, head: Head) -> Result<WriteResponse, ApiError> {
        let services @ Services { settings, shards, views, ingest, .. } = self.services()?;
        let target = Target {
            index,
            now: views.barriers.wall(),
            dense_dims: settings.dense_dims.into(),
            token_dims: settings.token_dims.into(),
            token_bits: settings.token_bits,
            models: settings.models.clone(),
            codebooks: shards.codebooks(),
        };
        let arrived = self.moment();
        let (throttle, mut finished) =
            (ingest.throttle(index), self.counters().write_steps(index, arrived.instant));
        let Prepared { mut submission, stamp: named, landing, wait, deletes } =
            match batch.lane(index, ingest.lane_for_puts(index)) {
                Some(lane) => self.env().run(lane, move || batch.prepare(&target, throttle)).await?,
                None => batch.prepare(&target, throttle)?,
            };
        finished("prepare");
        submission.last_commit = landing::resolve(views, index, landing).await?;

        let upload = Upload { head, ended: arrived, known: landing.session.unwrap_or_default().0[index] };
        let (put_stamp, arrival) = match submission.puts.is_empty() {
            true => (PutStamp::ZERO, None),
            false => ingest.stamper.stamp(index, named, upload, &submission.puts).await?,
        };
        submission.arrivals.extend(arrival);
        apply_stamp(&mut submission.puts, put_stamp);

        let counts = (submission.puts.len(), submission.deletes.len());
        let mut batch = Arc::new(submission);
        let outcome = save_unless_rivalled(services, index, &mut batch, deletes).await;
        let (stamp, erased) = outcome.map_err(|error| landing::with_session_advice(landing, error))?;
        ingest.stamper.note_acknowledged(index, stamp.commit, head).await;
        self.counters().count_saved(index, counts);
        // Such a stamp may be from before a restore, whose puts then beat it however old they are.
        let is_before_restore =
            named.is_some_and(|named| (1..views.numbering().offsets[index]).contains(&named.0));
        let superseded = match (wait == Wait::Searchable || is_before_restore).then_some(&batch.puts) {
            // The batch is saved, so whatever goes wrong now must not look like a refusal.
            Some(puts) => {
                Some(superseded(services, index, stamp, puts, put_stamp).await.map_err(|error| {
                    unavailable(format!(
                        "the batch is saved in {index} commit {}, but {}",
                        views.numbering().outer(index, stamp.commit),
                        error.message
                    ))
                })?)
            }
            None => Some(erased).filter(|ids| !ids.is_empty()),
        };
        Ok(WriteResponse { superseded, ..saved(views, index, stamp, landing.session.unwrap_or_default().0) })
    }

    pub async fn remove_writer(&self, index: Index, name: &str) -> Result<WriteResponse, ApiError> {
        let audit = Audit::begin("remove writer", format!("{index}: {name:?}"));
        let log = self.log_for_change()?;
        let Services { views, ingest, .. } = self.services()?;
        let remove = async {
            match log.remove_writer(index, name, Instant::now() + SUBMIT_TIMEOUT).await {
                Ok(stamp) => {
                    ingest.learn_steps(index).await?;
                    Ok(saved(views, index, stamp, Commits::default()))
                }
                Err(LogError::Rejected(Rejection::NotFound)) => Err(not_found(format!(
                    "the {index} index has no writer of that name; /v1/status lists its writers"
                ))),
                Err(error) => Err(from_log(error)),
            }
        };
        audit.around(remove, |saved| format!("commit {}", saved.commit)).await
    }
}

/// Returns the commit, and the ids of the puts that came after an erasure had deleted their veiled revisions.
async fn save_unless_rivalled(
    services: &Services,
    index: Index,
    batch: &mut Arc<Submission>,
    deletes: DeleteList,
) -> Result<(CommitStamp, Vec<String>), ApiError> {
    for attempt in 1.. {
        let outcome = if index == Index::Keyword && !batch.puts.is_empty() {
            services.save_screened(batch, &deletes).await
        } else {
            services
                .ingest
                .save(index, Submission::clone(batch), deletes.clone())
                .await
                .map(|it| (it, Vec::new()))
        };
        let is_suspect = match outcome {
            Err(Unsaved::TurnedAway { is_suspect }) if attempt < MOST_ATTEMPTS => is_suspect,
            outcome => return Ok(outcome?),
        };
        let Submission { puts, arrivals, times_turned_away, .. } = Arc::make_mut(batch);
        *times_turned_away = attempt;
        for arrival in arrivals.iter_mut().filter(|_| is_suspect) {
            look_for_rivals(services, index, puts, arrival).await?;
        }
    }
    unreachable!("the last attempt returns")
}

fn has_lost(index: Index, PutVersion { revision, stamp }: PutVersion, now: &Standing) -> bool {
    // A batch with stamp 0 has asked to lose to any put of its own revision.
    let is_corrected = stamp != PutStamp::ZERO && now.stamps[index] > stamp;
    let is_sealed = now.sealed >= revision || (index == Index::Keyword && now.is_veiled);
    now.held[index] != Some(revision) || is_sealed || is_corrected
}

/// Waits until the commit is readable, and lists the puts that it does not hold, or that any index has sealed.
async fn superseded(
    services: &Services,
    index: Index,
    stamp: CommitStamp,
    puts: &[Put],
    put_stamp: PutStamp,
) -> Result<Vec<String>, ApiError> {
    let views = &services.views;
    let mut wanted = Wanted::for_write(SEARCHABLE_TIMEOUT);
    wanted.at[index] = Some(stamp.commit);
    let commits = session_after(Commits::default(), index, stamp.commit).0;
    let readable = views.readable(commits, wanted.deadline).await;
    readable.ok_or_else(|| unavailable("it is not searchable yet; see `lag_ms` in /v1/status"))?;
    if puts.is_empty() {
        return Ok(Vec::new());
    }
    // The look for rivals may have stamped a few above their batch.
    let raised =
        &BTreeMap::from_iter(puts.iter().filter(|it| it.stamp > put_stamp).map(|it| (it.key, it.stamp)));
    let lost = views.pinned(&wanted, |pin| async move {
        let view = pin.view().await?;
        let standings = pin.standings(view, puts.iter().map(|put| put.key)).await?;
        let lifts = services.lifts_for_puts(index, puts).await?;
        let (mut lost, mut tied) = (BTreeSet::new(), Vec::new());
        for (put, now) in puts.iter().zip(standings) {
            let put_stamp = lifts.stamp(put.key, raised.get(&put.key).copied().unwrap_or(put_stamp));
            if has_lost(index, PutVersion { revision: put.revision, stamp: put_stamp }, &now) {
                lost.insert(put.key);
            } else if put.stamp != PutStamp::ZERO && lifts.stamp(put.key, put.stamp) == now.stamps[index] {
                // Another put may have the same stamp, even in this commit. Only the content tells which is held.
                tied.push(put);
            }
        }
        lost.extend(with_other_content(&pin, index, tied).await?);
        Ok(lost)
    });
    let mut lost = lost.await?;
    Ok(puts.iter().filter(|put| lost.remove(&put.key)).map(|put| put.id.clone()).collect())
}
