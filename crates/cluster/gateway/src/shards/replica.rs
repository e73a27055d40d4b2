//! What a gateway knows of one shard: how far it has come, and how well it answers.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_core::{Commits, SlotRange};
use tidemark_rpc::CallError;
use tidemark_wire::{Address, Refusal, map::NodeState, shard::Progress};
use tokio::time::Instant;

/// A replica that has owed a prompt answer for this long, and has said nothing at all, is passed over until
/// it speaks. A search can lose this much time and still end well within 200 ms.
const SILENCE: Duration = Duration::from_millis(50);

/// One slow call must not keep a replica unused for long.
const LONGEST_SAMPLE: Duration = Duration::from_millis(200);

/// About this many calls run at once on a shard, so fewer in flight say little about its queue.
const UNQUEUED_CALLS: f32 = 8.0;

pub struct Replica {
    pub address: Address,
    pub partition: u16,
    pub slots: SlotRange,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// `None` until it is first asked.
    health: Option<NodeState>,
    /// The last report in which it was ready.
    progress: Option<Arc<Progress>>,
    /// Newer than `progress`, since every answer brings it up to date.
    applied: Commits,
    in_rotation: bool,
    /// When the first prompt call since it last spoke was sent.
    owing_since: Option<Instant>,
    answers: u64,
    /// Its quick calls in flight, and a moving mean of their times.
    running: u32,
    latency: Duration,
}

impl State {
    fn is_silent(&self, now: Instant) -> bool {
        self.owing_since.is_some_and(|since| now - since >= SILENCE)
    }

    /// Latency shows a slow or busy machine, and the calls in flight show it sooner.
    fn cost(&self) -> f32 {
        (self.latency.as_secs_f32() + 0.001) * (1.0 + self.running as f32 / UNQUEUED_CALLS)
    }
}

/// One look at a replica.
pub struct Standing {
    pub health: Option<NodeState>,
    pub progress: Option<Arc<Progress>>,
    pub applied: Commits,
    pub silent: bool,
    pub in_rotation: bool,
    pub answers: u64,
    pub latency: Duration,
    /// Its due share of searches, beside the other replicas'.
    pub weight: f32,
}

impl Standing {
    pub fn is_ready(&self) -> bool {
        self.health == Some(NodeState::Ready)
    }
}

/// A quick call in flight. If it is abandoned, the time until then still counts against the replica.
pub struct Timed<'a> {
    replica: &'a Replica,
    started: Instant,
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        let took = self.started.elapsed().min(LONGEST_SAMPLE);
        let mut state = self.replica.state.lock();
        state.running -= 1;
        state.latency = (state.latency * 31 + took) / 32;
    }
}

impl Replica {
    pub fn new(address: Address, partition: u16, partitions: u16) -> Self {
        Self {
            address,
            partition,
            slots: SlotRange::of_partition(partition, partitions),
            state: Mutex::default(),
        }
    }

    pub fn standing(&self, now: Instant) -> Standing {
        let state = self.state.lock();
        Standing {
            health: state.health,
            progress: state.progress.clone(),
            applied: state.applied,
            silent: state.is_silent(now),
            in_rotation: state.in_rotation,
            answers: state.answers,
            latency: state.latency,
            // Squaring makes the shares settle where latencies are close.
            weight: state.cost().powi(-2),
        }
    }

    /// If it is ready, in the rotation and speaking: its commits, and the cost of one more quick call.
    pub fn offer(&self, now: Instant) -> Option<(Commits, f32)> {
        let state = self.state.lock();
        let is_sound = state.health == Some(NodeState::Ready) && state.in_rotation && !state.is_silent(now);
        is_sound.then(|| (state.applied, state.cost()))
    }

    pub fn set_in_rotation(&self, in_rotation: bool) {
        self.state.lock().in_rotation = in_rotation;
    }

    /// Notes a call that should be answered promptly.
    pub fn expect_answer(&self) {
        self.state.lock().owing_since.get_or_insert_with(Instant::now);
    }

    pub fn time_call(&self) -> Timed<'_> {
        self.state.lock().running += 1;
        Timed { replica: self, started: Instant::now() }
    }

    pub fn note_answer(&self, applied: Commits) {
        let mut state = self.state.lock();
        state.applied = state.applied.merge(applied);
        state.answers += 1;
        state.owing_since = None;
    }

    pub fn note_error(&self, error: &CallError) {
        let mut state = self.state.lock();
        match error {
            CallError::Timeout => {}
            CallError::Unreachable(_) => state.health = Some(NodeState::Down),
            CallError::Refused(refusal) => {
                state.owing_since = None;
                match *refusal {
                    Refusal::NotReady(_) | Refusal::Diverged { .. } => {
                        state.health = Some(NodeState::CatchingUp)
                    }
                    Refusal::Behind { index, reached, .. } => {
                        state.applied[index] = state.applied[index].min(reached)
                    }
                    // A quick refusal must not pass for a quick answer.
                    Refusal::Overloaded => state.latency = (state.latency * 7 + LONGEST_SAMPLE) / 8,
                    _ => {}
                }
            }
        }
    }

    /// Takes in a reply to `GetProgress`, or the lack of one.
    pub fn note_progress(&self, progress: Result<Progress, CallError>) {
        let mut state = self.state.lock();
        let health = match progress {
            Ok(progress) if progress.ready && progress.slots == Some(self.slots) => {
                let applied = progress.applied.map(|stamp| stamp.commit);
                // After a restart it may have less than before.
                let continues = state.health == Some(NodeState::Ready);
                state.applied = if continues { state.applied.merge(applied) } else { applied };
                state.progress = Some(Arc::new(progress));
                // A replica that was slow gets few calls, so it needs this to win its share back.
                state.latency = state.latency * 15 / 16;
                NodeState::Ready
            }
            Ok(_) | Err(CallError::Refused(_)) => NodeState::CatchingUp,
            Err(_) => NodeState::Down,
        };
        state.owing_since = None;
        if state.health.replace(health) != Some(health) {
            tracing::info!(replica = %self.address, partition = self.partition, ?health, "a replica's state changed");
        }
    }
}
