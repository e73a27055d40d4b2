//! Notices that this gateway was paused, and gives up the writes that waited through the pause.
//!
//! Meanwhile their writer may have sent the batch to another gateway, and then a correction at the same revision. The
//! later of two equal revisions wins, so saving the first batch now would undo that correction.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_env::Env;
use tidemark_log::Submission;
use tokio::time::{Instant, sleep};

use crate::error::unavailable;

const BEAT: Duration = Duration::from_millis(100);
/// Writers wait at least this long for an answer, since an election takes about as long.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Requests that were sent during a pause wait in the sockets, and seem new when they are read. That takes less than this.
const BACKLOG_TIME: Duration = Duration::from_secs(1);

/// Whether a late copy could replace newer content. Deletes and yielding puts can't. A last commit only limits how late it is.
pub fn can_undo(submission: &Submission) -> bool {
    !submission.puts.is_empty() && !submission.is_yielding
}

pub struct Pulse(Mutex<Beats>);

struct Beats {
    last: Instant,
    /// When the last pause ended.
    woke: Option<Instant>,
}

impl Pulse {
    pub fn start(env: &Env) -> Arc<Self> {
        let pulse = Arc::new(Self(Mutex::new(Beats { last: Instant::now(), woke: None })));
        let weak = Arc::downgrade(&pulse);
        env.spawn(async move {
            while weak.upgrade().map(|pulse| pulse.beat()).is_some() {
                sleep(BEAT).await;
            }
        });
        pulse
    }

    /// Returns when the last pause ended. Writes beat too, since after a pause they may run before the timer does.
    fn beat(&self) -> Option<Instant> {
        let mut beats = self.0.lock();
        let now = Instant::now();
        if now - beats.last >= LEAST_PAUSE {
            beats.woke = Some(now);
        }
        beats.last = now;
        beats.woke
    }

    /// Runs `save`, but takes no further step of it once a request that was read at `arrived` may have waited through
    /// a pause. Without that time, it runs to its end.
    pub async fn unless_paused<T>(
        &self,
        arrived: Option<Instant>,
        save: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let has_waited = |arrived| self.beat().is_some_and(|woke| arrived < woke + BACKLOG_TIME);
        let mut save = pin!(save);
        poll_fn(|context| {
            if arrived.is_some_and(has_waited) {
                return Poll::Ready(Err(unavailable(
                    "this gateway was paused, and the batch may have waited so long that it would undo a later one; \
                     send it again if it is still wanted",
                )));
            }
            save.as_mut().poll(context).map(Ok)
        })
        .await
    }
}
