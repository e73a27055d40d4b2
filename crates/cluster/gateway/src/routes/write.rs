//! Writing a batch, finding a late stamp, and removing a writer.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tidemark_api::{ApiError, StampQuery, StampResponse, Wait, Withheld, WriteRequest, WriteResponse};
use tidemark_core::{CommitStamp, Commits, DocKey, Index, PutStamp, record::Put};
use tidemark_log::LogError;
use tidemark_wire::log::Rejection;
use tokio::time::Instant;

use super::landing;
use crate::{
    audit::Audit,
    error::{from_log, not_found, unavailable},
    gateway::Gateway,
    ingest::{
        Batch, ConditionalWrite, Held, Prepared, SUBMIT_TIMEOUT, Saved, Stamp, Target, compare,
        newest_commit_before,
    },
    services::Services,
    view::{Views, Wanted, session_after},
};

/// Several times the usual lag bound, yet within the time for which the commit stays readable.
const SEARCHABLE_TIMEOUT: Duration = Duration::from_secs(30);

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
            level: self.env().level(),
            dense_dims: settings.dense_dims.into(),
            token_dims: settings.token_dims.into(),
            token_bits: settings.token_bits,
            models: settings.models.clone(),
            codebooks: shards.codebooks(),
        };
        let (throttle, mut finished) =
            (ingest.throttle(index), self.counters().write_steps(index, Instant::now()));
        let Prepared { mut submission, stamp: named, first_stamp, places, patches, landing, wait, deletes } =
            match batch.lane(index, ingest.lane_for_puts(index)) {
                Some(lane) => self.env().run(lane, move || batch.prepare(&target, throttle)).await?,
                None => self.env().level().apply(|| batch.prepare(&target, throttle))?,
            };
        finished("prepare");
        submission.last_commit = landing::resolve(views, index, landing).await?;

        let put_stamp = match submission.puts.is_empty() && patches.all.is_empty() {
            true => Stamp::default(),
            false => ingest.stamper.stamp(index, named, first_stamp).await?,
        };
        let deleted = submission.deletes.len();
        let is_looked_up_later = wait == Wait::Searchable;
        let write = ConditionalWrite {
            index,
            batch: submission,
            places: &places,
            patches,
            stamp: put_stamp,
            deletes,
            is_looked_up_later,
        };
        let Saved { stamp, puts, mut lost, sealed, mut unchecked, mut withheld, overtaken } =
            write.save(services).await.map_err(|error| landing::with_session_advice(landing, error))?;
        ingest.stamper.note_acknowledged(index, stamp.commit);
        self.counters().count_saved(index, (puts.len(), deleted));
        let mut not_held = &lost | &sealed;
        if wait == Wait::Searchable {
            // The batch is saved, so whatever goes wrong now must not look like a refusal.
            let outranked;
            (not_held, outranked, withheld) =
                superseded(services, index, stamp, &puts, put_stamp).await.map_err(|error| {
                    unavailable(format!(
                        "the batch is saved in {index} commit {}, but {}",
                        views.numbering().outer(index, stamp.commit),
                        error.message
                    ))
                })?;
            lost.append(&mut unchecked);
            lost.retain(|key| !outranked.contains(key));
        }
        lost.retain(|key| not_held.contains(key) && !sealed.contains(key));
        let [not_held, lost] = [not_held, lost].map(|keys| [ids(&puts, keys), overtaken.clone()].concat());
        Ok(WriteResponse {
            superseded: Some(not_held).filter(|ids| wait == Wait::Searchable || !ids.is_empty()),
            lost,
            withheld,
            unchecked: ids(&puts, unchecked),
            ..saved(views, index, stamp, landing.session.unwrap_or_default().0)
        })
    }

    pub async fn stamp(&self, index: Index, query: StampQuery) -> Result<StampResponse, ApiError> {
        let services = self.services()?;
        let commit = newest_commit_before(services, index, Duration::from_millis(query.ms_ago)).await;
        Ok(StampResponse { stamp: services.views.numbering().outer(index, commit) })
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

fn ids(puts: &[Put], mut keys: BTreeSet<DocKey>) -> Vec<String> {
    puts.iter().filter(|put| keys.remove(&put.key)).map(|put| put.id.clone()).collect()
}

/// Waits until the commit is readable, and lists the puts that it does not hold, or that any index has sealed.
/// The second list has the documents whose last puts a higher revision or a delete accounts for, and the third the withheld texts.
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
            let is_sealed = now.sealed >= put.revision;
            let doubt = now.doubt_over(put.revision).filter(|_| index == Index::Keyword && !is_sealed);
            doubted.extend(doubt.map(|it| Withheld::new(put.id.clone(), put.revision, it)));
            let is_corrected = put_stamp.is_writers && now.stamps[index] > lifts.stamp(put.key, put.stamp);
            if now.held[index] != Some(put.revision) || is_sealed || is_corrected {
                lost.insert(put.key);
                continue;
            }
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
