//! Notices that this gateway was paused, and dates the requests that come just afterwards from before the pause.
//!
//! The sockets tell how long a request lay unread on this machine. But if the whole machine was paused, or its buffers were
//! full, a request waited on its sender's machine, and seems new when it comes.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_env::Env;
use tokio::time::{Instant, sleep};

use super::arrival::{Head, Moment};

const BEAT: Duration = Duration::from_millis(100);
/// Writers wait at least this long for an answer, since an election takes about as long.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// The requests that were sent during a pause come within this time of its end.
const BACKLOG_TIME: Duration = Duration::from_secs(1);

pub struct Pulse {
    env: Env,
    beats: Mutex<Beats>,
}

struct Beats {
    last: Moment,
    last_pause: Option<Pause>,
}

#[derive(Clone, Copy)]
struct Pause {
    began: Moment,
    ended: Instant,
}

impl Pulse {
    pub fn start(env: &Env) -> Arc<Self> {
        let beats = Mutex::new(Beats { last: Moment::now(env), last_pause: None });
        let pulse = Arc::new(Self { env: env.clone(), beats });
        let weak = Arc::downgrade(&pulse);
        env.spawn(async move {
            while weak.upgrade().map(|pulse| pulse.beat()).is_some() {
                sleep(BEAT).await;
            }
        });
        pulse
    }

    /// Returns the last pause. Writes beat too, since after a pause they may run before the timer does.
    fn beat(&self) -> Option<Pause> {
        let mut beats = self.beats.lock();
        let now = Moment::now(&self.env);
        if now.instant - beats.last.instant >= LEAST_PAUSE {
            beats.last_pause = Some(Pause { began: beats.last, ended: now.instant });
        }
        beats.last = now;
        beats.last_pause
    }

    /// Dates a head from before the last pause, if it may have waited through that.
    pub fn allow_for_pause(&self, head: Head) -> Head {
        let covers = |pause: &Pause| {
            (pause.began.instant..pause.ended + BACKLOG_TIME).contains(&head.earliest.instant)
        };
        self.beat().filter(covers).map_or(head, |pause| Head { earliest: pause.began, ..head })
    }
}
