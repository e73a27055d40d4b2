//! Finds the stamp that a request is due, by asking the voters how far its index had got when it came.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_consensus::{Awaited, Dating, LogTime};
use tidemark_core::{Index, PutStamp};
use tokio::time::{Instant, sleep_until, timeout};

use super::{arrival::Head, queue::SUBMIT_TIMEOUT};
use crate::view::Views;

/// The voters are asked again unless the bounds are this near, since one call may just have been slow.
const TIGHT: Duration = Duration::from_millis(10);
/// Bounds that stay this near count as exact. They are a round trip apart, and the truth is about half way, so requests
/// that come 20 ms apart keep their order.
const CLOSE: Duration = Duration::from_millis(40);
/// A barrier fails after this long.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// While an index has no leader, a draft and its correction may both come after the same commit. A stamp's steps keep them
/// in order, for ten seconds.
const STEP: Duration = Duration::from_millis(5);
/// The least time between two shared datings, which bounds the calls that many small batches make.
const PACE: Duration = Duration::from_millis(5);

/// The bounds of the stamp that a request is due.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// No higher than the stamp that any later request is due.
    pub low: PutStamp,
    /// Higher than the stamp of any write that was acknowledged before the request came.
    pub high: PutStamp,
    /// Whether only simultaneous requests can have stamps between the two.
    pub are_close: bool,
}

impl Bounds {
    /// Gives nothing if the voters have forgotten the time, as in a restart. Nor if the commit numbers have jumped since:
    /// the log may then have lost earlier puts with higher stamps, which shards can still hand over.
    fn of(index: Index, Head { earliest, read }: Head, dating: &Dating, near: Duration) -> Option<Self> {
        dating.at_least(read.instant).filter(|time| time.commit >= dating.numbering.steps[index].last())?;
        let stamp = |LogTime { commit, age }| {
            PutStamp::steps_after(dating.numbering.outer(index, commit), age.div_duration_f64(STEP) as u64)
        };
        let at_least = |instant| dating.at_least(instant).map_or(PutStamp::ZERO, stamp);
        let high = stamp(dating.at_most(read.instant));
        let has_steps_left = high < PutStamp::before(high.commit().next());
        let are_close = has_steps_left && high <= at_least(earliest.instant + near);
        Some(Self { low: at_least(earliest.instant), high, are_close })
    }
}

/// Dates the requests for one index. Those that wait together share their calls to the voters.
pub struct Dater {
    index: Index,
    views: Arc<Views>,
    /// How far back the next shared dating must reach.
    wanted_from: Mutex<Option<Instant>>,
    /// The latest shared dating, and how far back it reaches. It is locked while the next is under way.
    latest: tokio::sync::Mutex<Option<(Arc<Dating>, Instant)>>,
}

impl Dater {
    pub fn new(index: Index, views: Arc<Views>) -> Self {
        Self { index, views, wanted_from: Mutex::default(), latest: Default::default() }
    }

    pub async fn bounds(&self, head: Head) -> Result<Option<Bounds>, ApiError> {
        let barriers = &self.views.barriers;
        let bounds = timeout(SUBMIT_TIMEOUT, self.closest_bounds(head)).await;
        barriers.check_history()?;
        bounds.map_err(|_| barriers.no_barrier())
    }

    async fn closest_bounds(&self, head: Head) -> Option<Bounds> {
        let mut after = head.read.instant;
        for near in [TIGHT, CLOSE] {
            let dating = self.shared_dating(head.earliest.instant, after).await;
            let bounds = Bounds::of(self.index, head, &dating, near);
            if bounds.is_some_and(|it| it.are_close) {
                return bounds;
            }
            after = dating.started;
        }
        let dating = self.dating(head.earliest.instant, LONGEST_ROUND_TRIP, Awaited::All).await;
        Bounds::of(self.index, head, &dating, CLOSE)
    }

    /// A dating that reaches back to `from`, and was started after `after`.
    async fn shared_dating(&self, from: Instant, after: Instant) -> Arc<Dating> {
        {
            let mut wanted = self.wanted_from.lock();
            *wanted = Some(wanted.map_or(from, |wanted| wanted.min(from)));
        }
        let mut latest = self.latest.lock().await;
        if let Some((dating, reaches)) = &*latest {
            if dating.started > after && *reaches <= from {
                return dating.clone();
            }
            if dating.started.elapsed() < PACE {
                sleep_until(dating.started + PACE).await;
            }
        }
        let from = self.wanted_from.lock().take().map_or(from, |wanted| wanted.min(from));
        let dating = Arc::new(self.dating(from, CLOSE, Awaited::Quorum).await);
        *latest = Some((dating.clone(), from));
        dating
    }

    /// Tries until the voters answer. The dating reaches back to `from` if their answers take no more than `round_trip`.
    async fn dating(&self, from: Instant, round_trip: Duration, awaited: Awaited) -> Dating {
        loop {
            let span = from.elapsed() + round_trip;
            if let Some(dating) = self.views.barriers.date(self.index, span, awaited).await {
                return dating;
            }
        }
    }
}
