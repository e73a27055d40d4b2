//! Pins a request to three commits, and pins it afresh if nobody can serve them.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Commits, Index};
use tidemark_env::Env;
use tidemark_log::LogClient;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    barriers::{Barriers, Seen},
    content::ContentRoom,
    early_holds::EarlyHolds,
    pin::{Failure, Pin},
    wanted::{READ_TIMEOUT, Wanted},
};
use crate::{
    caller::Caller,
    error::{overloaded, unapplied, unavailable},
    fanout::{Shards, Waves},
    metrics::Metrics,
    numbering::{Incoming, Outgoing, Renumberer},
};

/// Bounds the memory of requests that are waiting, whatever for.
const MAX_OPEN_REQUESTS: usize = 8192;

/// Shards have often applied one step of a few commits more than this gateway has heard of, so a request for
/// those goes ahead. One for commits that no replica is near waits here, where waiting costs the shards nothing.
const COMMITS_AHEAD: u64 = 6;

/// A commit this far past the last barrier may follow a step in the numbers that this gateway has yet to hear of.
const FAR_AHEAD: u64 = 1_000_000;

/// The pauses between attempts double between these two.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);
/// The pause between two looks at the watermark grows between these two.
const SHORTEST_WATCH_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_WATCH_PAUSE: Duration = Duration::from_millis(50);

/// A gateway with no more open requests than this can afford to send them all to the replicas that are furthest.
const QUIET_REQUESTS: usize = 4;
/// By then the watermark has reached what was answered, unless the replicas that had it are gone.
const ANSWERED_FOR: Duration = Duration::from_millis(300);

/// Commits are never this far apart, so searches that keep coming keep being answered at newer ones.
const IN_USE_FOR: Duration = Duration::from_secs(1);

/// How long a gateway that has just started waits for its first barrier, which brings the offset.
const FIRST_BARRIER_PATIENCE: Duration = Duration::from_secs(2);

pub struct Views {
    pub waves: Arc<Waves>,
    pub barriers: Arc<Barriers>,
    pub early_holds: EarlyHolds,
    content: ContentRoom,
    open_requests: Semaphore,
    /// The newest commits that a search has been answered at, and when they last rose.
    answered: Mutex<(Commits, Instant)>,
    metrics: Arc<Metrics>,
}

impl Views {
    pub fn start(env: Env, shards: Arc<Shards>, log: LogClient, metrics: Arc<Metrics>) -> Arc<Self> {
        let (barriers, content) = (Barriers::new(env, log.barrier()), ContentRoom::new());
        let (of_waves, followed) = (barriers.clone(), shards.clone());
        let waves = Waves::start(shards, move |wave| {
            of_waves.begin(wave);
            followed.follow_rules(of_waves.rules());
            of_waves.saved()
        });
        let answered = Mutex::new((Commits::default(), Instant::now()));
        Arc::new(Self {
            waves,
            barriers,
            early_holds: EarlyHolds::new(log),
            content,
            open_requests: Semaphore::new(MAX_OPEN_REQUESTS),
            answered,
            metrics,
        })
    }

    /// Makes attempts until one gives an answer or a final error, or the deadline is near. This is for the cluster's own
    /// work: a caller's reads are pinned by its [`Reader`](super::Reader).
    pub fn pinned<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        wanted: &'a Wanted,
        attempt: impl Fn(Pin<'a>) -> F,
    ) -> impl Future<Output = Result<T, ApiError>> {
        self.pinned_for(None, wanted, attempt)
    }

    pub(super) async fn pinned_for<'a, T, F>(
        &'a self,
        caller: Option<&'a Caller>,
        wanted: &'a Wanted,
        attempt: impl Fn(Pin<'a>) -> F,
    ) -> Result<T, ApiError>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        wanted.check()?;
        let _open =
            self.open_requests.try_acquire().map_err(|_| overloaded("too many requests are waiting"))?;
        let mut pause = FIRST_PAUSE;
        loop {
            let pin = self.pin(caller, wanted).await?;
            let outcome = pin.rules.apply_to(attempt(pin)).await;
            let has_time = || Instant::now() + 2 * pause < wanted.deadline;
            match outcome {
                Ok(answer) => return Ok(answer),
                Err(Failure::Wait) if Instant::now() + FIRST_PAUSE >= wanted.deadline => {
                    return Err(unavailable(
                        "the commits' age was still in doubt at the deadline; try again, or raise `timeout_ms`",
                    ));
                }
                Err(Failure::Wait) => pause = pause.min((wanted.deadline - Instant::now()) / 4),
                Err(Failure::Retry(_)) if has_time() => {}
                Err(Failure::Final(error))
                    if wanted.waits_out_overload && error.code == ErrorCode::Overloaded && has_time() => {}
                Err(Failure::Retry(error) | Failure::Final(error)) => return Err(error),
            }
            self.metrics.repins.inc();
            sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
    }

    async fn pin<'a>(&'a self, caller: Option<&'a Caller>, wanted: &'a Wanted) -> Result<Pin<'a>, ApiError> {
        loop {
            self.barriers.check_history()?;
            wanted.check_rules(self.barriers.rules())?;
            self.barriers.seen().map_or(Ok(()), |seen| seen.check_kept(wanted))?;
            // Read before the wave begins, so these commits exist before its barrier.
            let (answered, rose) = *self.answered.lock();
            let seat = self.waves.join().await;
            let (wave, watermark) = (seat.wave.number, seat.wave.survey.watermark);
            // A session can take one search past the watermark. On a quiet gateway the next request follows it
            // there, so that a person never sees time step back. On a busy one, that would raise every session.
            let is_quiet = MAX_OPEN_REQUESTS - self.open_requests.available_permits() <= QUIET_REQUESTS;
            let follows = is_quiet && rose.elapsed() < ANSWERED_FOR;
            let fresh = if follows { watermark.merge(answered) } else { watermark };
            let limit = wanted.max_staleness_ms.and_then(|ms| Some((ms, self.barriers.seen()?)));
            let within = limit.map(|(ms, seen)| seat.wave.survey.watermark_within(ms, &seen.newest));
            let at = wanted.commits(fresh.merge(within.unwrap_or_default()));
            let applied = seat.wave.survey.nearest(at);
            let Some((index, commit)) =
                at.iter().find(|(index, at)| at.0 > applied[*index].0 + COMMITS_AHEAD)
            else {
                return Ok(Pin::new(
                    &self.barriers,
                    &self.early_holds,
                    &self.content,
                    caller,
                    wanted,
                    (at, fresh.keyword.max(at.keyword)),
                    seat,
                ));
            };
            drop(seat);
            self.barriers.pass(wave, wanted.deadline).await?.check_exists(at, wanted.session)?;
            if !watch_pause(wanted.arrived, wanted.deadline).await {
                return Err(unapplied(index, *commit, applied[index]));
            }
        }
    }

    /// Waits until every partition can serve `commits`, and returns the watermark.
    pub async fn readable(&self, commits: Commits, deadline: Instant) -> Option<Commits> {
        let since = Instant::now();
        loop {
            let survey = &self.waves.next().await.survey;
            if survey.complete && survey.watermark.reaches(&commits) {
                return Some(survey.watermark);
            }
            if !watch_pause(since, deadline).await {
                return None;
            }
        }
    }

    /// For a call that needs the newest commits and has no `timeout_ms`. Each repeat of it would need newer ones, so under a
    /// steady lag it must wait the lag out. An outage ends the wait at once. Returns how long it took.
    pub async fn outwait_lag(&self, commits: Commits, patience: Duration) -> Duration {
        let since = Instant::now();
        loop {
            let survey = &self.waves.next().await.survey;
            let lags = survey.complete && !survey.watermark.reaches(&commits);
            if !lags || !watch_pause(since, since + patience).await {
                return since.elapsed();
            }
        }
    }

    pub fn note_answered(&self, commits: Commits) {
        let mut answered = self.answered.lock();
        if !answered.0.reaches(&commits) {
            *answered = (answered.0.merge(commits), Instant::now());
        }
    }

    /// Whether searches or documents are being answered.
    pub fn is_in_use(&self) -> bool {
        let (commits, rose) = *self.answered.lock();
        commits != Commits::default() && rose.elapsed() < IN_USE_FOR
    }

    /// Joins a wave and passes its barrier.
    pub async fn pass_within(&self, patience: Duration) -> Result<Arc<Seen>, ApiError> {
        let deadline = Instant::now() + patience;
        let wave = timeout(patience, self.waves.next()).await.map_err(|_| self.barriers.no_barrier())?;
        self.barriers.pass(wave.number, deadline).await
    }

    /// Passes barriers until one [can judge](Seen::can_judge) the commits that a client names.
    pub async fn pass_to_judge(&self, named: Commits, patience: Duration) -> Result<Arc<Seen>, ApiError> {
        let since = Instant::now();
        loop {
            let seen = self.pass_within(patience.saturating_sub(since.elapsed())).await?;
            if seen.can_judge(named) {
                return Ok(seen);
            } else if !watch_pause(since, since + patience).await {
                return Err(unavailable(
                    "the log has yet to confirm the commits that the request names; try again",
                ));
            }
        }
    }

    /// Commits at or after every write that has been acknowledged.
    pub async fn acknowledged(&self) -> Result<Commits, ApiError> {
        let wanted = Wanted::within(READ_TIMEOUT);
        Ok(self.pinned(&wanted, |pin| async move { pin.view().await }).await?.seals)
    }

    /// As of the latest barrier.
    pub fn numbering(&self) -> Renumberer {
        Renumberer(self.barriers.seen().map(|seen| seen.terms.numbering.clone()).unwrap_or_default())
    }

    /// As of the latest barrier.
    pub fn era(&self) -> u64 {
        self.barriers.seen().map_or(0, |seen| seen.terms.era)
    }

    /// For a call that passes no barrier of its own.
    pub async fn known_numbering(&self) -> Result<Renumberer, ApiError> {
        if self.barriers.seen().is_none() {
            self.pass_within(FIRST_BARRIER_PATIENCE).await?;
        }
        Ok(self.numbering())
    }

    /// A numbering that has an index's `step`, and so is right for the commits from there on.
    pub async fn numbering_with(&self, index: Index, step: Commit) -> Result<Renumberer, ApiError> {
        if self.known_numbering().await?.steps[index].last() < step {
            self.pass_within(FIRST_BARRIER_PATIENCE).await?;
        }
        Ok(self.numbering())
    }

    /// Makes a call with the request's commits as the log counts them, and gives its answer the numbers that clients see.
    pub async fn numbered<R: Incoming, T: Outgoing, F: Future<Output = Result<T, ApiError>>>(
        &self,
        request: R,
        call: impl FnOnce(R) -> F,
    ) -> Result<T, ApiError> {
        let named = request.highest();
        let mut before = self.numbering();
        let near = self.barriers.saved().map(|saved| Commit(saved.0 + FAR_AHEAD));
        if !near.reaches(&before.inner_commits(named)) {
            Box::pin(self.pass_within(FIRST_BARRIER_PATIENCE)).await?;
            before = self.numbering();
        }
        let answer = call(request.inward(&before)?).await;
        // The call's own barrier may have been the first to bring a restore's offsets, or a step.
        let numbering = self.numbering();
        if numbering.offsets != before.offsets
            || numbering.inner_commits(named) != before.inner_commits(named)
        {
            return Err(unavailable(
                "this gateway has just learnt that the cluster was restored or restarted; try again",
            ));
        }
        numbering.outward(answer)
    }
}

/// Pauses before another look at the watermark, for longer as the wait goes on. False if time is up.
async fn watch_pause(since: Instant, deadline: Instant) -> bool {
    let pause = (since.elapsed() / 8).clamp(SHORTEST_WATCH_PAUSE, LONGEST_WATCH_PAUSE);
    let in_time = Instant::now() + pause + FIRST_PAUSE < deadline;
    if in_time {
        sleep(pause).await;
    }
    in_time
}
