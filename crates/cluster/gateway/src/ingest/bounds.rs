//! Finds the stamp that a request is due, by asking the voters how far its index had got when it came.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_consensus::{Awaited, Dating, LogTime};
use tidemark_core::{Commit, Index, PutStamp};
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    arrival::{Head, Upload},
    queue::SUBMIT_TIMEOUT,
};
use crate::view::Views;

/// Requests that come closer together than this may take either order.
const SIMULTANEOUS: Duration = Duration::from_millis(20);
/// A request that may have lain unread for this long is dated without that allowance.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// A body that comes this long after its head was held up, and whatever held it may have held the head too. Such a
/// request may have been sent at any time until it ended.
const SLOW_UPLOAD: Duration = Duration::from_secs(1);
/// No write is acknowledged sooner than this after its head was read, so none can overtake a body that takes less.
pub const QUICKEST_WRITE: Duration = Duration::from_millis(1);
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

/// The bounds of the stamp that a request is due.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Lower than the stamp that any later request is due, unless the two were [`SIMULTANEOUS`]. It is 0 if the voters have
    /// forgotten the time, as in a restart.
    pub earliest: PutStamp,
    /// Higher than the stamp of any write that was acknowledged before the request came.
    pub latest: PutStamp,
    /// No put in the commits up to this one came after it, in that sense.
    pub earlier_through: Commit,
    /// The lowest stamp that its head may be due.
    pub stamp: PutStamp,
}

/// What came by this instant counts as sent before the request.
///
/// It is usually a little after the request can first have come. That allowance spares a correction that follows its draft at
/// once, on a busy gateway. It must not help a draft that was held up, so there is none after a long wait. And it ends with the
/// reading of the head if a whole write may have been saved between that and the end of the body.
fn counts_as_earlier_until(Upload { head, ended, .. }: Upload, dating: &Dating) -> Instant {
    if head.read.instant - head.earliest.instant >= LONG_WAIT {
        return head.earliest.instant;
    }
    let allowed = head.earliest.instant + SIMULTANEOUS;
    let may_be_overtaken = ended.instant - head.read.instant >= QUICKEST_WRITE
        && dating.at_most(ended.instant).commit > dating.made_by(head.read.instant);
    if may_be_overtaken { allowed.min(head.read.instant) } else { allowed }
}

fn stamp(index: Index, dating: &Dating, LogTime { commit, age }: LogTime) -> PutStamp {
    PutStamp::steps_after(dating.terms.numbering.outer(index, commit), age.div_duration_f64(STEP) as u64)
}

impl Bounds {
    /// `known_by` gives a commit that is known by other means to be no later than an instant.
    pub fn of(index: Index, upload: Upload, dating: &Dating, known_by: impl Fn(Instant) -> Commit) -> Self {
        let Upload { head, ended, .. } = upload;
        let until = counts_as_earlier_until(upload, dating);
        let at_most = dating.at_most(head.read.instant);
        let latest = stamp(index, dating, at_most);
        // One step below, a later request can't even tie with it.
        let step_below = |time| PutStamp(stamp(index, dating, time).0 - 1);
        let earliest = dating.at_least(until).map_or(PutStamp::ZERO, step_below).min(latest);
        let earlier_through = dating.made_by(until).max(known_by(until)).min(at_most.commit);
        let after_earlier = PutStamp::after(dating.terms.numbering.outer(index, earlier_through));
        let of_head = Self { earliest, latest, earlier_through, stamp: earliest.max(after_earlier) };
        if ended.since(head.read) < SLOW_UPLOAD {
            return of_head;
        }
        Self {
            earliest: PutStamp::ZERO,
            latest: stamp(index, dating, dating.at_most(ended.instant)).max(latest),
            ..of_head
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

    /// As exact a dating of an upload as the voters can give.
    pub async fn date(&self, upload: Upload) -> Result<Arc<Dating>, ApiError> {
        let barriers = &self.views.barriers;
        let dating = timeout(SUBMIT_TIMEOUT, self.closest_dating(upload)).await;
        barriers.check_history()?;
        dating.map_err(|_| barriers.no_barrier())
    }

    async fn closest_dating(&self, upload: Upload) -> Arc<Dating> {
        let Head { earliest, read } = upload.head;
        let mut after = upload.ended.instant;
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
