//! The write path: check, throttle, encode, queue, and wait until saved or searchable.

mod fields;
mod prepare;
mod queue;
mod screen;

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tidemark_api::{ApiError, ErrorCode, OpKind, Session, Wait, WriteRequest, WriteResponse, parse_write};
use tidemark_core::{Commit, CommitStamp, Commits, DocKey, Index, Revision};
use tidemark_env::Lane;
use tidemark_log::{LogError, Submission};
use tidemark_wire::log::Rejection;
use tokio::time::Instant;

use prepare::Target;
use queue::Unsaved;
pub use queue::{Queues, SUBMIT_TIMEOUT};

use crate::{
    audit::{Audit, DeleteList},
    cluster::Cluster,
    error::{disks_full, from_log, not_found, unavailable},
    read::session_after,
    view::Wanted,
};

/// A smaller body takes less time to prepare than to hand to another thread.
const INLINE_BYTES: usize = 4 << 10;
/// Several times the usual lag bound, yet within the time for which the commit stays readable.
const SEARCHABLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A write does not depend on other indexes. If their voters take longer, its session goes unchecked.
const SESSION_PATIENCE: Duration = Duration::from_millis(250);

pub enum Batch {
    Json(Bytes),
    Parsed(WriteRequest),
}

impl Batch {
    /// Where to prepare it. A guess is enough: it only decides who waits for whom.
    fn lane(&self, index: Index) -> Option<Lane> {
        match self {
            Self::Json(body) if body.len() <= INLINE_BYTES => None,
            // Deletes alone must not queue behind puts.
            Self::Json(body) if memchr::memmem::find(body, b"\"put\"").is_none() => Some(Lane::Io(index)),
            _ => Some(Lane::Apply(index)),
        }
    }

    fn prepare(self, target: &Target, throttle: Option<ApiError>) -> Result<Prepared, ApiError> {
        let request = match self {
            Self::Json(body) => parse_write(&body)?,
            Self::Parsed(request) => request,
        };
        target.check(&request)?;
        if let Some(refusal) = throttle.filter(|_| request.ops.iter().any(|op| op.op == OpKind::Put)) {
            return Err(refusal);
        }
        let (session, wait) = (request.session.unwrap_or_default(), request.wait.unwrap_or_default());
        let mut deletes = DeleteList::default();
        request
            .ops
            .iter()
            .filter(|op| op.op == OpKind::Delete)
            .for_each(|op| deletes.push(&op.id, op.revision));
        Ok(Prepared {
            session,
            wait,
            land_within: request.land_within,
            deletes,
            submission: target.encode(request)?,
        })
    }
}

struct Prepared {
    submission: Submission,
    session: Session,
    wait: Wait,
    land_within: Option<u64>,
    /// For the audit log.
    deletes: DeleteList,
}

fn saved(index: Index, stamp: CommitStamp, session: Commits) -> WriteResponse {
    let session = session_after(session, index, stamp.commit);
    WriteResponse { commit: stamp.commit, commit_time: stamp.time, session, superseded: None }
}

impl Cluster {
    pub async fn write(&self, index: Index, batch: Batch) -> Result<WriteResponse, ApiError> {
        let target = Target {
            index,
            now: self.waves.wall(),
            dense_dims: self.settings.dense_dims.into(),
            token_dims: self.settings.token_dims.into(),
            models: self.settings.models.clone(),
            codebooks: self.shards.codebooks(),
        };
        let (throttle, mut finished) =
            (self.throttle(index), self.metrics.write_steps(index, Instant::now()));
        let Prepared { mut submission, session, wait, land_within, deletes } = match batch.lane(index) {
            Some(lane) => self.env.run(lane, move || batch.prepare(&target, throttle)).await?,
            None => batch.prepare(&target, throttle)?,
        };
        finished("prepare");
        let session = self.known_numbering().await?.inner_session(session).0;
        self.check_session(session).await?;
        submission.last_commit = land_within.map(|commits| Commit(session[index].0.saturating_add(commits)));

        let counts = (submission.puts.len(), submission.deletes.len());
        let puts = (wait == Wait::Searchable)
            .then(|| submission.puts.iter().map(|put| (put.key, put.revision, put.id.clone())).collect());
        let stamp = if index == Index::Keyword && !submission.puts.is_empty() {
            self.save_screened(submission, deletes).await?
        } else {
            self.save(index, submission, deletes).await?
        };
        self.metrics.count_saved(index, counts);
        let superseded = match puts {
            // The batch is saved, so whatever goes wrong now must not look like a refusal.
            Some(puts) => Some(self.superseded(index, stamp, puts).await.map_err(|error| {
                unavailable(format!(
                    "the batch is saved in {index} commit {}, but {}",
                    stamp.commit, error.message
                ))
            })?),
            None => None,
        };
        Ok(WriteResponse { superseded, ..saved(index, stamp, session) })
    }

    /// Saves a submission, and writes its deletes to the audit log.
    pub async fn save(
        &self,
        index: Index,
        submission: Submission,
        deletes: DeleteList,
    ) -> Result<CommitStamp, Unsaved> {
        let audit = Audit::of_deletes(index, &deletes);
        let outcome = self.writes[index].submit(submission).await;
        audit.end(match &outcome {
            Ok(stamp) => format!("commit {}", self.numbering().outer(stamp.commit)),
            Err(Unsaved::RulesChanged) => "not saved, as the seal rules changed".into(),
            Err(Unsaved::Other(error)) => error.code.to_string(),
        });
        outcome
    }

    /// Why the index takes no puts at present, if it doesn't.
    pub fn throttle(&self, index: Index) -> Option<ApiError> {
        let wave = self.waves.latest();
        if !wave.survey.has_room_for_puts() {
            return Some(disks_full());
        }
        let lag = wave.survey.lags_ms(index, self.waves.seen()?.newest[index]).flatten().max()?;
        let bound = self.settings.lag_bound_ms;
        (lag > bound).then(|| {
            let message = format!(
                "the {index} index is readable {lag} ms behind what it has saved, over its bound of {bound} ms. \
                 Nothing was saved. Send the batch again shortly, and its deletes alone at once"
            );
            ApiError::new(ErrorCode::IndexLagging, message)
        })
    }

    async fn check_session(&self, session: Commits) -> Result<(), ApiError> {
        if self.waves.seen().map(|seen| seen.commits()).unwrap_or_default().reaches(&session) {
            return Ok(());
        }
        self.waves.pass_within(SESSION_PATIENCE).await.map_or(Ok(()), |seen| seen.check_exists(session))
    }

    /// Waits until the commit is readable, and lists the puts that it does not hold.
    async fn superseded(
        &self,
        index: Index,
        stamp: CommitStamp,
        puts: Vec<(DocKey, Revision, String)>,
    ) -> Result<Vec<String>, ApiError> {
        let mut wanted = Wanted::within(SEARCHABLE_TIMEOUT);
        wanted.at[index] = Some(stamp.commit);
        let commits = session_after(Commits::default(), index, stamp.commit).0;
        let readable = self.readable(commits, wanted.deadline).await;
        readable.ok_or_else(|| unavailable("it is not searchable yet; see `lag_ms` in /v1/status"))?;
        if puts.is_empty() {
            return Ok(Vec::new());
        }
        let keys: &Vec<_> = &puts.iter().map(|put| put.0).collect();
        let held = self.pinned(&wanted, |pin| async move { pin.read(index, None, keys).await }).await?;
        let mut listed = BTreeSet::new();
        let lost = puts
            .into_iter()
            .zip(held)
            .filter(|((key, revision, _), held)| held.revision != Some(*revision) && listed.insert(*key));
        Ok(lost.map(|((.., id), _)| id).collect())
    }

    pub async fn remove_writer(&self, index: Index, name: &str) -> Result<WriteResponse, ApiError> {
        match self.log.remove_writer(index, name, Instant::now() + SUBMIT_TIMEOUT).await {
            Ok(stamp) => Ok(saved(index, stamp, Commits::default())),
            Err(LogError::Rejected(Rejection::NotFound)) => Err(not_found(format!(
                "the {index} index has no writer of that name; /v1/status lists its writers"
            ))),
            Err(error) => Err(from_log(error)),
        }
    }
}
