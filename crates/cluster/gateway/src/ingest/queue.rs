//! Joins the batches that arrive close together into one submission to the log.
//!
//! A submission lands whole in one commit, so each of its batches does. Every index has one queue for
//! batches with puts and one for those without, so that deletes never wait behind puts. A third takes the batches
//! that the leader has turned away, so that a rush of those holds up no new batch.

use std::{sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{Commit, CommitStamp, Index};
use tidemark_env::Env;
use tidemark_log::{LogClient, LogError, Submission};
use tidemark_wire::log::{Findings, Rejection};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, sleep_until},
};

use crate::{
    error::{from_log, overloaded, unavailable},
    metrics::Metrics,
};

/// The least time between two submissions that are not full. Each costs three syncs on log nodes, and a
/// commit is rarely nearer than this anyway.
const PACE: Duration = Duration::from_millis(10);
/// The same for small batches of puts, while an earlier submission awaits its commit. Then several writers are sending, and
/// commits are 40 ms apart. A lone writer, who waits for each answer, is not slowed. See `journal/a-cheaper-write.md`.
const STREAM_PACE: Duration = Duration::from_millis(25);
/// A larger batch is worth its own syncs.
const SMALL_BYTES: usize = FULL_BYTES / 8;
/// Larger submissions save nothing more, and make shards fetch in larger steps.
const FULL_BYTES: usize = 2 << 20;
/// The same for their texts once unpacked, which is what a shard must hold. Some texts pack ten thousand to one.
const FULL_TEXT_BYTES: usize = 16 << 20;
/// Enough to cover the time until a commit at [`PACE`]. Past it, submissions just grow.
const MAX_SUBMITTING: usize = 16;
/// What one queue may hold, counting what is being submitted: two of the largest batches.
const QUEUE_BYTES: usize = 192 << 20;
/// What a request costs beyond its content, so that empty ones are bounded too.
const REQUEST_BYTES: usize = 2 << 10;
/// A batch is usually turned away twice at most: once for a neighbour, and once for itself.
const JOINED_ATTEMPTS: usize = 3;
/// Outlasts an election several times over.
pub const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a submission was not acknowledged.
#[derive(Clone)]
pub enum Unsaved {
    /// It was tested against seal rules that are out of date.
    RulesChanged,
    /// The leader has found other puts of its revisions, or of those of a batch that it was joined with.
    /// If it is `in_doubt`, a copy may still land.
    TurnedAway {
        found: Findings,
        in_doubt: bool,
    },
    /// It can never be saved.
    Refused(ApiError),
    Other(ApiError),
}

impl From<ApiError> for Unsaved {
    fn from(error: ApiError) -> Self {
        Self::Other(error)
    }
}

/// Joins the findings about one batch's checks, which are all of one moment.
fn turned_away(found: impl Iterator<Item = Findings>, in_doubt: bool) -> Unsaved {
    let joined = found.reduce(|mut all, more| {
        all.suspects.extend(more.suspects);
        all
    });
    Unsaved::TurnedAway { found: joined.unwrap_or_default(), in_doubt }
}

impl From<LogError> for Unsaved {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Rejected(Rejection::RulesChanged) => Self::RulesChanged,
            LogError::TurnedAway { found, in_doubt } => turned_away(found.into_iter(), in_doubt),
            error if error.maybe_saved() => Self::Other(from_log(error)),
            error => Self::Refused(from_log(error)),
        }
    }
}

impl From<Unsaved> for ApiError {
    fn from(unsaved: Unsaved) -> Self {
        match unsaved {
            Unsaved::RulesChanged => from_log(Rejection::RulesChanged.into()),
            Unsaved::TurnedAway { .. } => unavailable(
                "other batches keep putting this one's revisions. Nothing was saved; send it again",
            ),
            Unsaved::Refused(error) | Unsaved::Other(error) => error,
        }
    }
}

pub struct Queues {
    puts: Queue,
    /// It shares the room of `puts`.
    turned_away: Queue,
    deletes: Queue,
}

struct Queue {
    /// Bounded by `room`.
    sender: mpsc::UnboundedSender<Entry>,
    room: Arc<Semaphore>,
}

struct Entry {
    submission: Submission,
    room: OwnedSemaphorePermit,
    queued: Instant,
    answer: oneshot::Sender<Result<CommitStamp, Unsaved>>,
}

impl Queues {
    pub fn start(env: &Env, log: &LogClient, metrics: &Arc<Metrics>, index: Index) -> Self {
        let start = |room| {
            let (sender, receiver) = mpsc::unbounded_channel();
            env.spawn(coalesce(env.clone(), log.clone(), metrics.clone(), index, receiver));
            Queue { sender, room }
        };
        let room_for_puts = Arc::new(Semaphore::new(QUEUE_BYTES));
        Self {
            puts: start(room_for_puts.clone()),
            turned_away: start(room_for_puts),
            deletes: start(Arc::new(Semaphore::new(QUEUE_BYTES))),
        }
    }

    pub fn queued_bytes(&self) -> usize {
        2 * QUEUE_BYTES - self.puts.room.available_permits() - self.deletes.room.available_permits()
    }

    /// Returns once the submission is saved.
    pub async fn submit(&self, submission: Submission) -> Result<CommitStamp, Unsaved> {
        // What was tested against the rules may be rejected, which must not hold up the deletes.
        let is_plain = submission.puts.is_empty() && submission.screened.is_none();
        let queue = match submission.times_turned_away {
            0 if is_plain => &self.deletes,
            0 => &self.puts,
            _ => &self.turned_away,
        };
        let puts = submission.puts.iter().map(|put| size_of_val(put) + put.id.len() + put.content.len());
        let bytes = REQUEST_BYTES
            + puts.sum::<usize>()
            + size_of_val(&submission.deletes[..])
            + size_of_val(&submission.facts[..]);
        let room = queue.room.clone().try_acquire_many_owned(bytes.min(QUEUE_BYTES) as u32);
        let room = room.map_err(|_| {
            Unsaved::Refused(overloaded("writes arrive faster than the log saves them; nothing was saved"))
        })?;
        let (answer, answered) = oneshot::channel();
        let _ = queue.sender.send(Entry { submission, room, queued: Instant::now(), answer });
        answered
            .await
            .unwrap_or_else(|_| Err(unavailable("the gateway is stopping; send the batch again").into()))
    }
}

async fn coalesce(
    env: Env,
    log: LogClient,
    metrics: Arc<Metrics>,
    index: Index,
    mut receiver: mpsc::UnboundedReceiver<Entry>,
) {
    let submitting = Arc::new(Semaphore::new(MAX_SUBMITTING));
    let mut last_submission = None::<Instant>;
    let mut left_over = None;
    loop {
        let first = match left_over.take() {
            Some(entry) => entry,
            None => {
                let Some(entry) = receiver.recv().await else { return };
                let pace = pace(&entry, submitting.available_permits() < MAX_SUBMITTING);
                if let Some(due) = last_submission.map(|last| last + pace).filter(|&due| Instant::now() < due)
                {
                    sleep_until(due).await;
                }
                entry
            }
        };
        let turn = submitting.clone().acquire_owned().await;
        let mut bytes = first.room.num_permits();
        let mut text_bytes = first.submission.text_bytes;
        let mut entries = vec![first];
        let has_time = |last| log.is_further_than(index, last, SUBMIT_TIMEOUT);
        while let Ok(entry) = receiver.try_recv() {
            bytes += entry.room.num_permits();
            text_bytes += entry.submission.text_bytes;
            let may_join = may_join([&entries[0].submission, &entry.submission], has_time);
            if bytes > FULL_BYTES || text_bytes > FULL_TEXT_BYTES || !may_join {
                left_over = Some(entry);
                break;
            }
            entries.push(entry);
        }
        last_submission = Some(Instant::now());
        let (log, metrics) = (log.clone(), metrics.clone());
        env.spawn(async move {
            submit(&log, &metrics, index, entries).await;
            drop(turn);
        });
    }
}

/// How long after the last submission the one that `first` begins may go.
fn pace(first: &Entry, is_any_unanswered: bool) -> Duration {
    let is_new_puts = !first.submission.puts.is_empty() && first.submission.times_turned_away == 0;
    match first.room.num_permits() {
        FULL_BYTES.. => Duration::ZERO,
        ..SMALL_BYTES if is_new_puts && is_any_unanswered => STREAM_PACE,
        _ => PACE,
    }
}

/// Whether neither batch could fail the other. A submission has the earliest of its batches' last commits, so each must
/// leave it all its time, and a jump of the numbers must end both or neither. A batch that keeps being turned away may have
/// a neighbour to blame each time.
fn may_join(both: [&Submission; 2], has_time: impl Fn(Commit) -> bool) -> bool {
    let [one, other] = both.map(|it| (it.screened, it.last_commit.map(|last| last.known_step)));
    let is_harmless = |it: &Submission| {
        it.times_turned_away < JOINED_ATTEMPTS && it.last_commit.is_none_or(|last| has_time(last.commit))
    };
    one == other && both.into_iter().all(is_harmless)
}

fn join<'a>(
    entries: impl Iterator<Item = &'a mut Submission>,
    take: fn(&mut Submission) -> Submission,
) -> Submission {
    entries.map(take).fold(Submission::default(), |mut all, part| {
        all.puts.extend(part.puts);
        all.text_bytes += part.text_bytes;
        all.deletes.extend(part.deletes);
        all.facts.extend(part.facts);
        all.watermarks.extend(part.watermarks);
        all.leads.extend(part.leads);
        all.checks.extend(part.checks);
        all.screened = part.screened;
        all.last_commit = all.last_commit.into_iter().chain(part.last_commit).min_by_key(|last| last.commit);
        all
    })
}

async fn submit(log: &LogClient, metrics: &Metrics, index: Index, mut entries: Vec<Entry>) {
    entries.retain(|entry| !entry.answer.is_closed());
    let Some((first, last)) = entries.first().zip(entries.last()) else { return };
    let (mut finished, deadline) = (metrics.write_steps(index, first.queued), last.queued + SUBMIT_TIMEOUT);
    finished("queue");
    // One new writer too many fails a whole submission. None of it is saved, so its batches can be sent again singly.
    let keep = entries.len() > 1 && entries.iter().any(|entry| !entry.submission.watermarks.is_empty());
    let checks = Vec::from_iter(entries.iter().map(|entry| entry.submission.checks.len()));
    let parts = entries.iter_mut().map(|entry| &mut entry.submission);
    let submission = join(parts, if keep { |part| part.clone() } else { std::mem::take });
    match log.submit_in_steps(index, submission, deadline, finished).await {
        Err(LogError::Rejected(Rejection::TooManyWriters { .. })) if keep => {
            futures::future::join_all(entries.into_iter().map(async |entry| {
                let _ = entry
                    .answer
                    .send(log.submit(index, entry.submission, deadline).await.map_err(Unsaved::from));
            }))
            .await;
        }
        Err(LogError::TurnedAway { found, in_doubt }) => {
            let mut found = found.into_iter();
            for (entry, checks) in entries.into_iter().zip(checks) {
                let _ = entry.answer.send(Err(turned_away(found.by_ref().take(checks), in_doubt)));
            }
        }
        outcome => {
            let outcome = outcome.map_err(Unsaved::from);
            entries.into_iter().for_each(|entry| drop(entry.answer.send(outcome.clone())));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::LastCommit;

    use super::*;

    fn landing_by(commit: u64, known_step: u64) -> Submission {
        let last = LastCommit { commit: Commit(commit), known_step: Commit(known_step) };
        Submission { last_commit: Some(last), ..Submission::default() }
    }

    #[test]
    fn batches_with_last_commits_are_joined_only_if_neither_can_make_the_other_late() {
        let joins = |one, other| {
            let has_time = |last: Commit| last.0 > 500;
            [may_join([&one, &other], has_time), may_join([&other, &one], has_time)]
        };
        assert_eq!(joins(landing_by(900, 0), landing_by(1000, 0)), [true; 2]);
        assert_eq!(joins(Submission::default(), Submission::default()), [true; 2]);
        for other in [landing_by(100, 0), landing_by(900, 7), Submission::default()] {
            assert_eq!(joins(landing_by(900, 0), other), [false; 2]);
        }
    }

    #[test]
    fn no_joined_batch_may_land_after_its_own_last_commit() {
        let mut parts = [1000, 900, 950].map(|commit| landing_by(commit, 0));
        assert_eq!(join(parts.iter_mut(), std::mem::take).last_commit, landing_by(900, 0).last_commit);
    }
}
