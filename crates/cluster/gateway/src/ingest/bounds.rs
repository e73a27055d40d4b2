//! Finds the stamp that a request is due, by asking the voters how far its index had got when it came.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_consensus::{Awaited, Dating, LogTime};
use tidemark_core::{Commit, Index, PutStamp};
use tokio::time::{Instant, sleep_until, timeout};

use super::{arrival::Head, queue::SUBMIT_TIMEOUT};
use crate::view::Views;

/// Requests that come closer together than this may take either order.
pub const SIMULTANEOUS: Duration = Duration::from_millis(20);
/// A request that may have lain unread for this long is dated without that allowance.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// The voters are asked again unless they date an instant to within this, since one call may just have been slow.
const TIGHT: Duration = Duration::from_millis(10);
/// A second answer that is this exact will do.
const CLOSE: Duration = Duration::from_millis(40);
/// A barrier fails after this long.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// While an index has no leader, a draft and its correction may both come after the same commit. A stamp's steps keep them
/// in order, for ten seconds.
const STEP: Duration = Duration::from_millis(5);
/// The least time between two shared datings, which bounds the calls that many small batches make.
const PACE: Duration = Duration::from_millis(5);

/// The bounds of the stamp that a request is due. If `high` is below `low`, every stamp between them is right.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// No higher than the stamp of any request that came after it, unless the two were [`SIMULTANEOUS`]. It is 0 if the
    /// voters have forgotten the time, as in a restart.
    pub low: PutStamp,
    /// Higher than the stamp of any write that was acknowledged before the request came.
    pub high: PutStamp,
    /// No put in the commits up to this one came after it, in that sense.
    pub earlier_through: Commit,
}

/// What was saved by this instant counts as sent before the request. The allowance spares a correction that follows its
/// draft at once, on a busy gateway. After a long wait it would only let an abandoned draft undo a prompt correction.
pub fn counts_as_earlier_until(Head { earliest, read }: Head) -> Instant {
    match read.instant - earliest.instant < LONG_WAIT {
        true => earliest.instant + SIMULTANEOUS,
        false => earliest.instant,
    }
}

fn stamp(index: Index, dating: &Dating, LogTime { commit, age }: LogTime) -> PutStamp {
    PutStamp::steps_after(dating.terms.numbering.outer(index, commit), age.div_duration_f64(STEP) as u64)
}

impl Bounds {
    /// The commit `known` is known by other means to be no later than the request.
    pub fn of(index: Index, head: Head, dating: &Dating, known: Commit) -> Self {
        let at_most = dating.at_most(head.read.instant);
        let soon_after = counts_as_earlier_until(head);
        Self {
            low: dating.at_least(soon_after).map_or(PutStamp::ZERO, |time| stamp(index, dating, time)),
            high: stamp(index, dating, at_most),
            earlier_through: dating.made_by(soon_after).max(known).min(at_most.commit),
        }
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

    /// As exact a dating of `head` as the voters can give.
    pub async fn date(&self, head: Head) -> Result<Arc<Dating>, ApiError> {
        let barriers = &self.views.barriers;
        let dating = timeout(SUBMIT_TIMEOUT, self.closest_dating(head)).await;
        barriers.check_history()?;
        dating.map_err(|_| barriers.no_barrier())
    }

    async fn closest_dating(&self, Head { earliest, read }: Head) -> Arc<Dating> {
        let mut after = read.instant;
        for near in [TIGHT, CLOSE] {
            let dating = self.shared_dating(earliest.instant, after).await;
            let high = stamp(self.index, &dating, dating.at_most(read.instant));
            if dating
                .at_least(read.instant + near)
                .is_some_and(|time| high <= stamp(self.index, &dating, time))
            {
                return dating;
            }
            after = dating.started;
        }
        Arc::new(self.dating(earliest.instant, LONGEST_ROUND_TRIP, Awaited::All).await)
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
