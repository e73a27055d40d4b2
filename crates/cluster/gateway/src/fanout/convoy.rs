//! Keeps a few requests of one wave in step, so that each round of their calls makes one batch for each partition.
//!
//! A round's calls leave once every request aboard has handed in its own. A request that is slow holds up the others
//! only for the convoy's `linger`, and catches up in batches of its own.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::delivery::{Delivery, Errand};

/// How often unanswered calls are looked at.
const CHECK_EVERY: Duration = Duration::from_millis(10);

pub struct Convoy {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    aboard: usize,
    /// The calls that have not left, the number of requests that handed them in, and when the first did.
    errands: Vec<Errand>,
    askers: usize,
    since: Option<Instant>,
    is_urgent: bool,
}

impl State {
    fn is_complete(&self) -> bool {
        self.is_urgent || self.askers >= self.aboard
    }
}

/// One request's place in a convoy.
pub struct Member(Arc<Convoy>);

impl Member {
    /// Hands in all of this request's calls for one round.
    pub fn ask(&self, errands: Vec<Errand>) {
        let mut state = self.0.state.lock();
        state.is_urgent |= errands.iter().any(Errand::goes_alone);
        state.errands.extend(errands);
        state.askers += 1;
        let is_news = state.since.is_none() || state.is_complete();
        state.since.get_or_insert_with(Instant::now);
        drop(state);
        if is_news {
            self.0.changed.notify_one();
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.aboard -= 1;
        if state.is_complete() {
            self.0.changed.notify_one();
        }
    }
}

impl Convoy {
    pub fn new(aboard: usize) -> (Arc<Self>, Vec<Member>) {
        let state = Mutex::new(State { aboard, ..State::default() });
        let convoy = Arc::new(Self { state, changed: Notify::new() });
        (convoy.clone(), (0..aboard).map(|_| Member(convoy.clone())).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().aboard == 0
    }

    /// Sends the members' calls and hands out the answers, until all have left.
    pub async fn run(self: Arc<Self>, mut delivery: Delivery, linger: Duration) {
        let mut next_check = Instant::now() + CHECK_EVERY;
        let mut timer = pin!(sleep_until(next_check));
        while !self.is_empty() {
            let now = Instant::now();
            let (errands, leave_by) = {
                let mut state = self.state.lock();
                match state.since.map(|since| since + linger) {
                    Some(leave_by) if leave_by > now && !state.is_complete() => (Vec::new(), Some(leave_by)),
                    _ => {
                        let left = State { aboard: state.aboard, ..State::default() };
                        (std::mem::replace(&mut *state, left).errands, None)
                    }
                }
            };
            delivery.send(errands);
            if now >= next_check {
                delivery.check();
                next_check = now + CHECK_EVERY;
            }
            timer.as_mut().reset(leave_by.map_or(next_check, |leave_by| leave_by.min(next_check)));
            tokio::select! {
                biased;
                () = delivery.receive() => {}
                () = self.changed.notified() => {}
                () = &mut timer => {}
            }
        }
    }
}
