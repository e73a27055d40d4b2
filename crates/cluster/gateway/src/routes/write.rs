//! Writing a batch, and removing a writer.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use tidemark_api::{ApiError, Wait, Withheld, WriteRequest, WriteResponse};
use tidemark_core::{CommitStamp, Commits, DocKey, Index, PutStamp, record::Put};
use tidemark_log::{LogError, Submission};
use tidemark_wire::log::Rejection;
use tokio::time::Instant;

use super::landing;
use crate::{
    audit::{Audit, DeleteList},
    error::{from_log, not_found, unavailable},
    gateway::Gateway,
    ingest::{Batch, Held, Precedence, Prepared, SUBMIT_TIMEOUT, Stamp, Target, Unsaved, compare},
    seals::Screened,
    services::Services,
    view::{Views, Wanted, session_after},
};

/// Several times the usual lag bound, yet within the time for which the commit stays readable.
const SEARCHABLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A batch is turned away up to three times for neighbours, and once for each other put or new leader that comes while it looks for the last.
const MOST_ATTEMPTS: usize = 10;

/// The answer has the numbers that clients see, as `session` does.
fn saved(views: &Views, index: Index, stamp: CommitStamp, session: Commits) -> WriteResponse {
    let commit = views.numbering().outer(index, stamp.commit);
    WriteResponse {
        commit,
        commit_time: stamp.time,
        session: session_after(session, index, commit),
        superseded: None,
        lost: Vec::new(),
        withheld: Vec::new(),
        unchecked: Vec::new(),
    }
}

impl Gateway {
    pub async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Parsed(request)).await
    }

    /// As [`Gateway::write`], with the parsing too kept off the threads that serve searches.
    pub async fn write_json(&self, index: Index, body: Bytes) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Json(body)).await
    }

    async fn write_batch(&self, index: Index, batch: Batch) -> Result<WriteResponse, ApiError> {
        let views = &self.services()?.views;
        self.save_batch(index, batch).await.map_err(|error| views.numbering().outward(error))
    }

    async fn save_batch(&self, index: Index, batch: Batch) -> Result<WriteResponse, ApiError> {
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
        let (throttle, mut finished) =
            (ingest.throttle(index), self.counters().write_steps(index, Instant::now()));
        let Prepared { mut submission, stamp: named, places, landing, wait, deletes } =
            match batch.lane(index, ingest.lane_for_puts(index)) {
                Some(lane) => self.env().run(lane, move || batch.prepare(&target, throttle)).await?,
                None => batch.prepare(&target, throttle)?,
            };
        finished("prepare");
        submission.last_commit = landing::resolve(views, index, landing).await?;

        let put_stamp = match submission.puts.is_empty() {
            true => Stamp::default(),
            false => ingest.stamper.stamp(index, named).await?,
        };
        let mut precedence =
            Precedence::begin(services, index, put_stamp, &mut submission.puts, &places).await?;

        let counts = (submission.puts.len(), submission.deletes.len());
        let mut batch = Arc::new(submission);
        let outcome = save_in_order(services, index, &mut batch, &mut precedence, deletes).await;
        let (stamp, Screened { dropped, hidden, mut withheld }) =
            outcome.map_err(|error| landing::with_session_advice(landing, error))?;
        ingest.stamper.note_acknowledged(index, stamp.commit);
        self.counters().count_saved(index, counts);
        let dropped = BTreeSet::from_iter(dropped.iter().map(|id| DocKey::of(id)));
        let (mut lost, mut unchecked) = (&precedence.lost() | &hidden, precedence.unchecked());
        let mut not_held = &lost | &dropped;
        if wait == Wait::Searchable {
            // The batch is saved, so whatever goes wrong now must not look like a refusal.
            let (outranked, doubted);
            (not_held, outranked, doubted) =
                superseded(services, index, stamp, &batch.puts, put_stamp).await.map_err(|error| {
                    unavailable(format!(
                        "the batch is saved in {index} commit {}, but {}",
                        views.numbering().outer(index, stamp.commit),
                        error.message
                    ))
                })?;
            // A doubt may have landed since the batch was screened.
            let known = BTreeSet::from_iter(withheld.iter().map(|it| it.id.clone()));
            withheld.extend(doubted.into_iter().filter(|it| !known.contains(&it.id)));
            lost.append(&mut unchecked);
            lost.retain(|key| !outranked.contains(key));
        }
        lost.retain(|key| not_held.contains(key) && !dropped.contains(key));
        Ok(WriteResponse {
            superseded: Some(ids(&batch.puts, not_held))
                .filter(|ids| wait == Wait::Searchable || !ids.is_empty()),
            lost: ids(&batch.puts, lost),
            withheld,
            unchecked: ids(&batch.puts, unchecked),
            ..saved(views, index, stamp, landing.session.unwrap_or_default().0)
        })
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

async fn save_in_order(
    services: &Services,
    index: Index,
    batch: &mut Arc<Submission>,
    precedence: &mut Precedence,
    deletes: DeleteList,
) -> Result<(CommitStamp, Screened), ApiError> {
    for attempt in 1.. {
        let Submission { checks, facts, .. } = Arc::make_mut(batch);
        (*checks, *facts) = (Vec::from_iter(precedence.check()), precedence.notes());
        let outcome = if index == Index::Keyword && !batch.puts.is_empty() {
            services.save_screened(batch, &deletes).await
        } else {
            services
                .ingest
                .save(index, Submission::clone(batch), deletes.clone())
                .await
                .map(|it| (it, Screened::default()))
        };
        let findings = match outcome {
            Err(Unsaved::TurnedAway(findings)) if attempt < MOST_ATTEMPTS => findings,
            outcome => return Ok(outcome?),
        };
        let Submission { puts, times_turned_away, .. } = Arc::make_mut(batch);
        *times_turned_away = attempt;
        precedence.allow_for(services, findings, puts).await?;
    }
    unreachable!("the last attempt returns")
}

fn ids(puts: &[Put], mut keys: BTreeSet<DocKey>) -> Vec<String> {
    puts.iter().filter(|put| keys.remove(&put.key)).map(|put| put.id.clone()).collect()
}

/// Waits until the commit is readable, and lists the puts that it does not hold, or that any index has sealed.
/// The second list has the documents whose last puts a higher revision or a delete accounts for, and the third the texts in doubt.
async fn superseded(
    services: &Services,
    index: Index,
    stamp: CommitStamp,
    puts: &[Put],
    put_stamp: Stamp,
) -> Result<(BTreeSet<DocKey>, BTreeSet<DocKey>, Vec<Withheld>), ApiError> {
    let views = &services.views;
    let mut wanted = Wanted::for_write(SEARCHABLE_TIMEOUT);
    wanted.at[index] = Some(stamp.commit);
    let commits = session_after(Commits::default(), index, stamp.commit).0;
    let readable = views.readable(commits, wanted.deadline).await;
    readable.ok_or_else(|| unavailable("it is not searchable yet; see `lag_ms` in /v1/status"))?;
    if puts.is_empty() {
        return Ok(Default::default());
    }
    let lost = views.pinned(&wanted, |pin| async move {
        let view = pin.view().await?;
        let standings = pin.standings(view, puts.iter().map(|put| put.key)).await?;
        let lifts = services.lifts_for_puts(index, puts).await?;
        let (mut lost, mut tied, mut doubted) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut outranked = BTreeSet::from_iter(puts.iter().map(|put| put.key));
        for (put, now) in puts.iter().zip(standings) {
            if now.sealed < put.revision && now.held[index] <= Some(put.revision) {
                outranked.remove(&put.key);
            }
            let is_sealed = now.sealed >= put.revision || (index == Index::Keyword && now.is_veiled);
            let is_corrected = put_stamp.is_writers && now.stamps[index] > lifts.stamp(put.key, put.stamp);
            if now.held[index] != Some(put.revision) || is_sealed || is_corrected {
                lost.insert(put.key);
                continue;
            }
            let doubt = now.doubt_over(put.revision).filter(|_| index == Index::Keyword);
            doubted.extend(doubt.map(|it| Withheld::new(put.id.clone(), put.revision, it.cause)));
            if put_stamp.value != PutStamp::ZERO {
                // Another put of this revision may be held in its place. Only the content tells.
                tied.push(put);
            }
        }
        let compared = compare(services, &pin, index, tied).await?;
        lost.extend(compared.into_iter().filter(|(_, held)| *held != Held::Same).map(|(key, _)| key));
        Ok((lost, outranked, doubted))
    });
    lost.await
}
