//! Pins a request to three commits, and pins it afresh if nobody can serve them.
//!
//! An attempt sees its commits only through its [`Pin`], and nothing but its result outlives it. So no
//! answer can mix two attempts.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::try_join_all;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Commits, DocKey, PerIndex, SlotRange, View};
use tidemark_rpc::CallError;
use tidemark_wire::{
    Call, Refusal,
    shard::{Addressed, GapsWanted},
};
use tokio::time::{Instant, sleep};

use super::waves::{Seat, Seen};
use crate::{
    cluster::Cluster,
    error::{from_shard, overloaded, unavailable},
    shards::Pace,
};

/// Bounds the memory of requests that are waiting, whatever for.
pub const MAX_OPEN_REQUESTS: usize = 8192;

/// Shards have often applied one step of a few commits more than this gateway has heard of, so a request for
/// those goes ahead. One for later commits waits here, where waiting costs the shards nothing.
const COMMITS_AHEAD: u64 = 6;

/// The pauses between attempts double between these two.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);
/// The longest pause between two looks at the watermark.
const LONGEST_WATCH_PAUSE: Duration = Duration::from_millis(50);

/// What a request asks of its commits.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub session: Commits,
    /// Exactly these. An index without one gets its watermark.
    pub at: PerIndex<Option<Commit>>,
    /// Deletes that an earlier page saw, which must stay seen.
    pub seals: Commits,
    pub max_staleness_ms: Option<u64>,
    pub tolerate_missing: u8,
    pub arrived: Instant,
    pub deadline: Instant,
}

impl Wanted {
    pub fn within(timeout: Duration) -> Self {
        let (arrived, none) = (Instant::now(), Commits::default());
        let deadline = arrived + timeout;
        Self {
            session: none,
            at: PerIndex::default(),
            seals: none,
            max_staleness_ms: None,
            tolerate_missing: 0,
            arrived,
            deadline,
        }
    }

    fn check(&self) -> Result<(), ApiError> {
        for (index, at) in self.at.iter().filter_map(|(index, at)| Some((index, (*at)?))) {
            if at == Commit::ZERO {
                return Err(ApiError::invalid(format!("`at` names {index} commit 0, but the first is 1")));
            }
            if at < self.session[index] {
                let message = format!(
                    "`at` or `cursor` names {index} commit {at}, but the session has seen commit {}; to read \
                     the older one, leave out `session`",
                    self.session[index]
                );
                return Err(ApiError::new(ErrorCode::SessionAhead, message));
            }
        }
        Ok(())
    }

    fn commits(&self, watermark: Commits) -> Commits {
        Commits::from_fn(|index| {
            self.at[index].unwrap_or(watermark[index].max(self.session[index]).max(Commit(1)))
        })
    }
}

/// Why an attempt gave no answer.
pub enum Failure {
    Final(ApiError),
    /// Another attempt may succeed. The error is reported if the deadline comes first.
    Retry(ApiError),
    /// The commits are a little too stale, or their age is in doubt, and there is time to wait.
    Wait,
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        if error.code == ErrorCode::Unavailable { Self::Retry(error) } else { Self::Final(error) }
    }
}

/// One attempt's commits, and the way to the shards.
pub struct Pin<'a> {
    pub cluster: &'a Cluster,
    pub wanted: &'a Wanted,
    pub at: Commits,
    seat: Seat,
    /// Whose history shards must share: the latest barrier when the pin was made, and then the pin's own.
    /// A later one would make them wait for commits that the request does not need.
    earlier: Option<Arc<Seen>>,
    passed: OnceLock<Arc<Seen>>,
}

impl Cluster {
    /// Makes attempts until one gives an answer or a final error, or the deadline is near.
    pub async fn pinned<'a, T, F>(
        &'a self,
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
            match attempt(self.pin(wanted).await?).await {
                Ok(answer) => return Ok(answer),
                Err(Failure::Wait) => pause = pause.min((wanted.deadline - Instant::now()) / 4),
                Err(Failure::Retry(_)) if Instant::now() + 2 * pause < wanted.deadline => {}
                Err(Failure::Retry(error) | Failure::Final(error)) => return Err(error),
            }
            self.metrics.repins.inc();
            sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
    }

    async fn pin<'a>(&'a self, wanted: &'a Wanted) -> Result<Pin<'a>, ApiError> {
        loop {
            self.waves.check_history()?;
            let seat = self.waves.join().await;
            let watermark = seat.wave.survey.watermark;
            let at = wanted.commits(seat.commits());
            let Some((index, commit)) =
                at.iter().find(|(index, at)| at.0 > watermark[*index].0 + COMMITS_AHEAD)
            else {
                return Ok(Pin {
                    cluster: self,
                    wanted,
                    at,
                    seat,
                    earlier: self.waves.seen(),
                    passed: OnceLock::new(),
                });
            };
            self.waves.pass(&seat, wanted.deadline).await?.check_exists(at)?;
            if !watch_pause(wanted.arrived, wanted.deadline).await {
                return Err(unavailable(format!(
                    "{index} commit {commit} is saved, but the shards have only applied commit {}; try again, \
                     or raise `timeout_ms`",
                    watermark[index]
                )));
            }
        }
    }

    /// Waits until every partition can serve `commits`, and returns the watermark.
    pub async fn readable(&self, commits: Commits, deadline: Instant) -> Option<Commits> {
        let since = Instant::now();
        loop {
            let survey = &self.waves.join().await.wave.survey;
            if survey.complete && survey.watermark.reaches(&commits) {
                return Some(survey.watermark);
            }
            if !watch_pause(since, deadline).await {
                return None;
            }
        }
    }
}

/// Pauses before another look at the watermark, for longer as the wait goes on. False if time is up.
async fn watch_pause(since: Instant, deadline: Instant) -> bool {
    let pause = (since.elapsed() / 8).min(LONGEST_WATCH_PAUSE);
    let in_time = Instant::now() + pause + FIRST_PAUSE < deadline;
    if in_time {
        sleep(pause).await;
    }
    in_time
}

impl Pin<'_> {
    /// Passes the seal barrier. Shards show and count documents only in a view, and only this makes one.
    pub async fn view(&self) -> Result<View, Failure> {
        let seen = self.cluster.waves.pass(&self.seat, self.wanted.deadline).await?;
        let seen = self.passed.get_or_init(|| seen);
        let named = self.at.merge(self.wanted.seals);
        // What the watermark names exists, though perhaps only since the barrier began.
        let watermark = self.seat.wave.survey.watermark;
        let unproven =
            |index| if named[index] > watermark[index].max(Commit(1)) { named[index] } else { Commit::ZERO };
        seen.check_exists(Commits::from_fn(unproven))?;
        Ok(View { at: self.at, seals: seen.commits().merge(named) })
    }

    /// Under the waivers that the pin's barrier showed, or before that the latest.
    pub fn gaps_wanted(&self) -> GapsWanted {
        let waivers =
            self.passed.get().or(self.earlier.as_ref()).map(|seen| seen.waivers).unwrap_or_default();
        GapsWanted { waivers, tolerated: self.wanted.tolerate_missing, with_ids: false }
    }

    pub fn partitions(&self) -> u16 {
        self.cluster.settings.partitions
    }

    /// Calls one partition.
    pub async fn ask<C: Call>(&self, partition: u16, call: C, pace: Pace) -> Result<C::Reply, Failure> {
        let newest = self.passed.get().or(self.earlier.as_ref()).map(|seen| seen.newest).unwrap_or_default();
        let fence =
            self.passed.get().map_or(Commit::ZERO, |seen| seen.terms.fence.needed_for(self.at.keyword));
        let request = Addressed {
            fence,
            slots: SlotRange::of_partition(partition, self.partitions()),
            history: newest.map(|stamp| (stamp.commit, stamp.hash)),
            call,
        };
        let first = self.seat.route()[usize::from(partition)].as_ref();
        let reply =
            self.cluster.shards.call(partition, first, self.at, &request, pace, self.wanted.deadline).await;
        reply.map_err(|error| match error {
            // Only commits that the client named can be too old for good.
            CallError::Refused(Refusal::Expired { index, .. }) if self.wanted.at[index].is_none() => {
                Failure::Retry(unavailable(format!(
                    "partition {partition} has moved on from the pinned commits"
                )))
            }
            error => from_shard(partition, error).into(),
        })
    }

    /// Calls every partition. The replies are in their order.
    pub async fn ask_all<C: Call + Clone>(&self, call: &C, pace: Pace) -> Result<Vec<C::Reply>, Failure> {
        let partitions = 0..self.partitions();
        try_join_all(partitions.map(|partition| self.ask(partition, call.clone(), pace))).await
    }

    /// Gives each partition its own keys through `ask`, and puts the replies back in the order of the keys.
    pub async fn ask_by_key<T, F>(
        &self,
        keys: impl Iterator<Item = DocKey>,
        ask: impl Fn(u16, Vec<DocKey>) -> F,
    ) -> Result<Vec<T>, Failure>
    where
        F: Future<Output = Result<Vec<T>, Failure>>,
    {
        let partitions = self.partitions();
        let mut keys: Vec<_> =
            keys.zip(0..).map(|(key, place)| (key.partition(partitions), place, key)).collect();
        keys.sort_unstable();
        let groups = keys.chunk_by(|a, b| a.0 == b.0);
        let replies =
            try_join_all(groups.map(|group| ask(group[0].0, group.iter().map(|key| key.2).collect())))
                .await?;
        let mut found: Vec<(usize, T)> =
            keys.iter().map(|key| key.1).zip(replies.into_iter().flatten()).collect();
        assert_eq!(found.len(), keys.len(), "a shard answers for every key");
        found.sort_unstable_by_key(|&(place, _)| place);
        Ok(found.into_iter().map(|(_, found)| found).collect())
    }
}
