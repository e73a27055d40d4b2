//! Takes the stamp that a batch of puts keeps through all its attempts.
//!
//! A batch must beat every put that was acknowledged before it began, to this client or to any other. So its stamp is the
//! commit of a write that is sent after it began. The client's last acknowledged commit won't do: another client may have
//! saved a draft since then, and the correction would lose to that.
//!
//! If that write comes late, its commit may be above a correction's. The stamp is then set back: a gateway is asked which commit was
//! the newest when the batch began. If none can tell, it is set back by as many commits as the delay can have held. That may be
//! too low, but a put that loses is reported.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::{StampResponse, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep_until},
};

use crate::{Client, Error, Method, Request};

/// Commits are no closer than this.
const COMMIT_GAP: Duration = Duration::from_millis(20);
/// The least time between two empty writes for stamps. More would gain nothing.
const PACE: Duration = COMMIT_GAP;
/// A healthy gateway answers in a fraction of this.
const LATE_ANSWER: Duration = Duration::from_millis(500);
/// Of a gateway, for a late stamp. The later ones are for when the first was late too.
const QUESTIONS: usize = 3;
/// The round trip of the slowest link.
const QUESTION_PATIENCE: Duration = Duration::from_secs(4);
/// Commit numbers jump by at least this when a log restarts.
const LEAST_JUMP: u64 = 1 << 16;

/// When a writer began.
#[derive(Clone, Copy)]
pub struct Start {
    time: Instant,
    /// A commit that the client knew by then. Any later correction has a higher stamp.
    known: Commit,
    is_late: bool,
}

impl Start {
    /// Whether its batch's stamp is set back, so that a put may lose to the very draft that it was to correct.
    pub(crate) fn is_late(self) -> bool {
        self.is_late
    }

    /// Below any correction that is made after this start. `newest` is a commit that the writer has just heard of.
    fn counted_back(self, newest: Commit, delay: Duration) -> Commit {
        // The numbers may have jumped meanwhile.
        if self.known > Commit::ZERO && newest.0 >= self.known.0 + LEAST_JUMP {
            return self.known;
        }
        let since = delay.div_duration_f64(COMMIT_GAP).ceil() as u64;
        Commit(newest.0.saturating_sub(since).max(self.known.0).max(1))
    }
}

/// Lets the batches that begin close together share one empty write to their index.
#[derive(Default)]
pub(crate) struct Stamps {
    /// The empty write that has not been sent yet. It gives its commit, or nothing if it fails.
    next: Mutex<Arc<OnceCell<Option<Commit>>>>,
    last_sent: Mutex<Option<Instant>>,
}

pub(crate) fn lacks_stamp(write: &WriteRequest) -> bool {
    write.stamp.is_none() && !write.only_if_newer && write.has_puts()
}

impl Client {
    pub fn start(&self, index: Index) -> Start {
        Start { time: Instant::now(), known: self.commit_times().known(index), is_late: false }
    }

    /// A stamp for a batch that began at `start`.
    pub(crate) async fn stamp_from(&self, index: Index, start: &mut Start) -> Result<Commit, Error> {
        let newest = self.take_stamp(index).await.inspect_err(|_| start.is_late = true)?;
        start.is_late |= start.time.elapsed() > LATE_ANSWER;
        Ok(self.set_back_if_late(index, *start, newest).await)
    }

    /// The stamp of a writer that began at `start`, and has just heard of the commit `newest`.
    pub async fn set_back_if_late(&self, index: Index, start: Start, newest: Commit) -> Commit {
        if !start.is_late && start.time.elapsed() <= LATE_ANSWER {
            return newest;
        }
        let counted = start.counted_back(newest, start.time.elapsed());
        let told = self.ask_for_stamp(index, start).await;
        // A number that was counted back into a jump is high, but may stand for an earlier commit.
        let is_in_a_jump = told > Commit::ZERO && counted.0 >= told.0 + LEAST_JUMP;
        told.max(if is_in_a_jump { start.known } else { counted }).min(newest)
    }

    /// A commit that had been made at `start`, or 0.
    ///
    /// A gateway counts from when the question reaches it. So after a late answer, as on a slow link, the next question asks for an
    /// earlier moment, and may take that much longer.
    async fn ask_for_stamp(&self, index: Index, start: Start) -> Commit {
        let (mut stamp, mut allowance) = (Commit::ZERO, Duration::ZERO);
        for _ in 0..QUESTIONS {
            let asked = Instant::now();
            let ago = asked - start.time + allowance;
            let path = format!("/v1/indexes/{index}/stamp?ms_ago={}", ago.as_millis());
            let request = Request { timeout: QUESTION_PATIENCE, ..Request::new(Method::GET, path) };
            // The gateways of 0.6.0 have no such route.
            let Ok(told) = self.call::<StampResponse>(&request).await else { continue };
            let delay = asked.elapsed().saturating_sub(allowance);
            if delay <= LATE_ANSWER {
                return stamp.max(told.stamp);
            } else if told.stamp > Commit::ZERO {
                stamp = stamp.max(start.counted_back(told.stamp, delay));
            }
            allowance += delay - LATE_ANSWER / 2;
        }
        stamp
    }

    /// A stamp for a batch that begins now.
    pub async fn take_stamp(&self, index: Index) -> Result<Commit, Error> {
        let stamps = self.stamps(index);
        let shared = stamps.next.lock().clone();
        let mut own_outcome = None;
        let send = async || {
            let due = stamps.last_sent.lock().map(|last| last + PACE);
            if let Some(due) = due.filter(|due| *due > Instant::now()) {
                sleep_until(due).await;
            }
            *stamps.last_sent.lock() = Some(Instant::now());
            *stamps.next.lock() = Arc::default();
            own_outcome.insert(self.empty_write(index).await).as_ref().ok().copied()
        };
        match (*shared.get_or_init(send).await, own_outcome) {
            (_, Some(outcome)) => outcome,
            (Some(commit), None) => Ok(commit),
            // Another batch has the error of the shared write.
            (None, None) => self.empty_write(index).await,
        }
    }

    async fn empty_write(&self, index: Index) -> Result<Commit, Error> {
        let saved: WriteResponse = self.call(&Request::write(index, &WriteRequest::default())).await?;
        self.commit_times().note(index, &saved);
        Ok(saved.commit)
    }
}
