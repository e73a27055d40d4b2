//! Telling a gateway that has fallen silent from one that is working on a slow request.
//!
//! A gateway that has answered nothing for a while is probed, which a live one answers at once. If the probe goes
//! unanswered too, its requests move on, and it gets no new ones until it is heard again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Several of a busy gateway's waves. Two such waits leave a search time to be answered elsewhere within 200 ms.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);
/// Before any answer has shown how far away the gateway is.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// Enough for a probe that must open a connection.
const ROUND_TRIPS: u32 = 4;
/// How often a gateway that is avoided is probed, while there are requests.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Liveness(Mutex<State>);

#[derive(Default)]
struct State {
    heard: Option<Instant>,
    quickest: Option<Duration>,
    probed: Option<Instant>,
    avoided: bool,
}

impl Liveness {
    pub fn note_answer(&self, asked: Instant) {
        let mut state = self.0.lock();
        let took = asked.elapsed();
        state.quickest = Some(state.quickest.map_or(took, |quickest| quickest.min(took)));
        (state.heard, state.avoided) = (Some(Instant::now()), false);
    }

    pub fn avoid(&self) {
        self.0.lock().avoided = true;
    }

    /// Whether the gateway is avoided. If so, it is probed from time to time.
    pub fn is_avoided(&self, probe: impl Fn()) -> bool {
        let avoided = self.0.lock().avoided;
        if avoided {
            self.probe_every(PROBE_INTERVAL, probe);
        }
        avoided
    }

    /// Completes once the gateway has answered neither a request nor a probe. Each wait is at least `least`.
    pub async fn silence(&self, least: Duration, probe: impl Fn()) {
        let (mut quiet_since, mut probed) = (Instant::now(), false);
        loop {
            let by_distance =
                self.0.lock().quickest.map_or(FIRST_PATIENCE, |quickest| quickest * ROUND_TRIPS);
            let patience = by_distance.max(LEAST_PATIENCE).max(least);
            // After a probe the wait starts anew, since this process may itself have been held up.
            sleep_until(if probed { Instant::now() } else { quiet_since } + patience).await;
            let heard = self.0.lock().heard.filter(|heard| *heard > quiet_since);
            match heard {
                Some(heard) => (quiet_since, probed) = (heard, false),
                None if probed => return,
                None => {
                    self.probe_every(LEAST_PATIENCE, &probe);
                    probed = true;
                }
            }
        }
    }

    fn probe_every(&self, interval: Duration, probe: impl Fn()) {
        let mut state = self.0.lock();
        if state.probed.is_none_or(|probed| probed.elapsed() >= interval) {
            state.probed = Some(Instant::now());
            drop(state);
            probe();
        }
    }
}
