//! What a gateway knows of one shard: how far it has come, and how long a call to it would wait.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_core::{Commits, Level, SlotRange};
use tidemark_rpc::CallError;
use tidemark_wire::{
    Address, Refusal,
    map::NodeState,
    shard::{Load, Progress},
};
use tokio::time::Instant;

/// One slow message must not keep a replica unused for long.
const LONGEST_TRANSIT: Duration = Duration::from_millis(200);

/// A call costs this much even where its work is next to nothing.
const LEAST_WAIT_PER_CALL: Duration = Duration::from_micros(100);

/// A queue counts as no more than this much longer than a peer's. It may all be one key's flood, which other keys' searches pass.
const LONGEST_LEAD: Duration = Duration::from_millis(20);

/// The followed replicas of each partition.
pub type Replicas = Vec<Vec<Arc<Replica>>>;

pub struct Replica {
    pub address: Address,
    pub partition: u16,
    pub slots: SlotRange,
    state: Mutex<Standing>,
}

/// One look at a replica.
#[derive(Clone, Default)]
pub struct Standing {
    /// `None` until it is first asked.
    pub health: Option<NodeState>,
    /// The last report in which it was ready.
    pub progress: Option<Arc<Progress>>,
    /// Newer than `progress`, since every reply brings it up to date.
    pub applied: Commits,
    pub queue_wait: Duration,
    pub least_wait: Duration,
    wait_per_search: Duration,
    /// A moving mean of the time that a request and its reply spend on the way.
    pub transit: Duration,
    /// When it last said anything.
    pub heard: Option<Instant>,
    /// It owed answers and said nothing. It is passed over until it speaks.
    pub silent: bool,
    /// It kept calls waiting for seals, and counts as silent until it has applied these commits.
    stuck_until: Commits,
    pub in_rotation: bool,
    /// This gateway's calls that it has not answered.
    owed: u32,
}

impl Standing {
    pub fn is_ready(&self) -> bool {
        self.health == Some(NodeState::Ready)
    }

    pub fn is_sound(&self) -> bool {
        self.is_ready() && self.in_rotation && !self.silent
    }

    /// What each further search adds to its queue.
    pub fn wait_per_search(&self) -> Duration {
        self.wait_per_search.max(LEAST_WAIT_PER_CALL)
    }

    /// How long it would take to get through this many more calls. Those that it owes stand for the calls that its
    /// last report does not yet show.
    pub fn delay(&self, calls: usize) -> Duration {
        self.transit + self.queue_wait + self.wait_per_search() * (self.owed + calls as u32)
    }

    /// The same for choosing among replicas, whose shortest queue is `shortest`, if so many gateways all send what this one does.
    ///
    /// They all see the same queues, and some tens of milliseconds late. If each filled a short queue by itself, that would
    /// become the longest, and they would herd from replica to replica. See journal/herds.md.
    pub fn delay_among(&self, gateways: u32, shortest: Duration, calls: usize) -> Duration {
        let queue_wait = self.queue_wait.min(shortest + LONGEST_LEAD);
        self.transit + queue_wait + self.wait_per_search() * (gateways * self.owed + calls as u32)
    }

    /// `asked` is when the request was sent, if this is the first reply to it.
    fn hear(&mut self, load: Load, asked: Option<Instant>) {
        let now = Instant::now();
        if let Some(asked) = asked {
            self.transit =
                (self.transit * 3 + (now - asked).saturating_sub(load.held).min(LONGEST_TRANSIT)) / 4;
        }
        self.applied = self.applied.merge(load.applied);
        (self.queue_wait, self.wait_per_search) = (load.queue_wait, load.wait_per_search);
        self.least_wait = load.least_wait;
        (self.heard, self.silent) = (Some(now), !self.applied.reaches(&self.stuck_until));
    }
}

impl Replica {
    pub fn new(address: Address, partition: u16, slots: SlotRange) -> Self {
        Self { address, partition, slots, state: Mutex::default() }
    }

    pub fn standing(&self) -> Standing {
        self.state.lock().clone()
    }

    pub fn set_in_rotation(&self, in_rotation: bool) {
        self.state.lock().in_rotation = in_rotation;
    }

    pub fn note_silent(&self) {
        self.state.lock().silent = true;
    }

    /// It has stopped following the log, so it can answer no search, and its empty queue would only attract them.
    /// That is over once it moves on in each index in which a `peer` has applied more.
    pub fn note_stuck(&self, peer: Commits) {
        let mut state = self.state.lock();
        state.stuck_until = Commits::from_fn(|index| peer[index].min(state.applied[index].next()));
        state.silent = true;
    }

    pub fn note_sent(&self, calls: usize) {
        self.state.lock().owed += calls as u32;
    }

    /// These calls were answered, or are no longer wanted.
    pub fn note_settled(&self, calls: usize) {
        self.state.lock().owed -= calls as u32;
    }

    pub fn note_load(&self, load: Load, asked: Option<Instant>) {
        self.state.lock().hear(load, asked);
    }

    pub fn note_error(&self, error: &CallError) {
        let mut state = self.state.lock();
        match *error {
            CallError::Unreachable(_) => state.health = Some(NodeState::Down),
            CallError::Refused(Refusal::NotReady(_) | Refusal::Diverged { .. }) => {
                state.health = Some(NodeState::CatchingUp)
            }
            CallError::Refused(Refusal::Behind { index, reached, .. }) => {
                state.applied[index] = state.applied[index].min(reached)
            }
            CallError::Refused(_) | CallError::Timeout => {}
        }
    }

    /// Takes in the reply to a poll that was sent at `asked`, or the lack of one. It is of no use without the words of `rules`.
    pub fn note_progress(&self, reply: Result<(Progress, Load), CallError>, asked: Instant, rules: Level) {
        let has_words = |load: &Load| load.level <= Level::LAST && load.level.has_words_of(rules);
        let mut state = self.state.lock();
        let health = match reply {
            Ok((progress, load))
                if progress.ready && progress.slots == Some(self.slots) && has_words(&load) =>
            {
                // After a restart it may have less than before.
                if !state.is_ready() {
                    state.applied = load.applied;
                }
                state.hear(load, Some(asked));
                state.progress = Some(Arc::new(progress));
                NodeState::Ready
            }
            Ok(_) | Err(CallError::Refused(_)) => NodeState::CatchingUp,
            Err(_) => NodeState::Down,
        };
        if state.health.replace(health) != Some(health) {
            tracing::info!(replica = %self.address, partition = self.partition, ?health, "a replica's state changed");
        }
    }
}
