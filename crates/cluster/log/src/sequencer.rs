//! An index's sequencer: the replicated state that orders batches into commits, and the leader that feeds it.

mod commit_clock;
mod driver;
mod holdback;
mod lull;
mod resumption;
#[cfg(test)]
mod samples;
mod slack;
mod state;
mod winners;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_consensus::{FormatError, Group, GroupId, StateMachine};
use tidemark_core::{
    Allowances, Commit, CommitStamp, Formats, Index, Level, Partition, ReadTerms, Timestamp,
};
use tidemark_seals::{Orders, RuleId};
use tidemark_wire::{
    Address, Refusal,
    erasure::Erasures,
    log::{
        Action, Decision, Hold, Kept, Leads, Order, Owner, PutCheck, PutMark, Records, Rejection,
        SequencerStatus, Submit, Write,
    },
    recovery::Recoveries,
    seals::{ChangedOrders, GetOrders},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

pub use self::{
    driver::{Driver, SHORTEST_GAP},
    state::{ORDER_LIFETIME_COMMITS, State, one_reply},
};
use self::{
    lull::Lulls,
    state::{Outcome, Tick, Ticked, format1},
};
use crate::{placement, store::BatchStore};

/// The weight of the orders that may wait: about ten full ticks. Past it, callers keep theirs and ask again.
const QUEUE_WEIGHT: usize = 400_000;

/// How often a long poll looks whether this voter is still fit to serve it.
const POLL_CHECK: Duration = Duration::from_millis(500);

/// A leader that cannot reach a majority in this time has probably been replaced.
const LEADERSHIP_CHECK: Duration = Duration::from_secs(2);

/// How often the untrimmed deletes are counted.
const DELETES_CHECK: Duration = Duration::from_secs(1);

impl StateMachine for State {
    type Command = Tick;
    type Output = Ticked;

    const FORMAT: fn(Formats) -> u8 = |it| it.sequencer;

    fn level(&self) -> Level {
        self.newest_level()
    }

    fn read_older_command(format: u8, bytes: &[u8]) -> Result<Tick, FormatError> {
        match format {
            1 => Ok(format1::tick(bytes)?),
            2..=9 => Ok(postcard::from_bytes(bytes)?),
            _ => Err(FormatError::Unknown(format)),
        }
    }

    fn read_older_snapshot(format: u8, bytes: &[u8]) -> Result<Self, FormatError> {
        let state: Self = match format {
            1 => format1::state(bytes)?.without_legal_ranking(),
            2..=5 => state::format5::state(bytes)?.without_legal_ranking(),
            6 => postcard::from_bytes::<Self>(bytes)?.without_legal_ranking(),
            7..=9 => postcard::from_bytes(bytes)?,
            _ => return Err(FormatError::Unknown(format)),
        };
        Ok(if format < 9 { state.with_earlier_readings() } else { state }.of_earlier_release())
    }

    fn after_forced_recovery(group: GroupId, survivors: &BTreeSet<Address>, _: Timestamp) -> Option<Tick> {
        match group {
            GroupId::Sequencer(index) => Some(Tick::interruption(index, survivors.clone())),
            GroupId::Map => None,
        }
    }

    fn apply(&mut self, tick: Tick) -> Ticked {
        self.tick(tick)
    }

    fn stamp(&self) -> CommitStamp {
        self.newest()
    }

    fn time_of(tick: &Tick) -> Timestamp {
        tick.time
    }

    fn terms(&self) -> ReadTerms {
        self.read_terms()
    }

    fn allowances(&self) -> Allowances {
        self.clock_allowances().clone()
    }
}

/// What one log node answers for one index's sequencer.
#[derive(Clone)]
pub struct Sequencer {
    index: Index,
    me: Address,
    group: Group<State>,
    store: BatchStore,
    /// Bounded by `queue_room`.
    queue: mpsc::UnboundedSender<Waiting>,
    queue_room: Arc<Semaphore>,
    pub refuses_deletes: Arc<AtomicBool>,
    lulls: Arc<Lulls>,
}

/// An order on its way to the driver.
pub struct Waiting {
    order: Arc<Order>,
    leads: Leads,
    puts: Vec<PutMark>,
    checks: Vec<PutCheck>,
    known_step: Option<Commit>,
    done: oneshot::Sender<Result<Outcome, Refusal>>,
    room: OwnedSemaphorePermit,
}

impl Waiting {
    fn write(&self) -> Option<&Write> {
        if let Action::Write(write) = &self.order.action { Some(write) } else { None }
    }
}

impl Sequencer {
    /// Also returns the queue for the index's [`Driver`].
    pub fn new(
        index: Index,
        me: Address,
        group: Group<State>,
        store: BatchStore,
    ) -> (Self, mpsc::UnboundedReceiver<Waiting>) {
        let (queue, waiting) = mpsc::unbounded_channel();
        let queue_room = Arc::new(Semaphore::new(QUEUE_WEIGHT));
        (
            Self {
                index,
                me,
                group,
                store,
                queue,
                queue_room,
                refuses_deletes: Arc::default(),
                lulls: Arc::default(),
            },
            waiting,
        )
    }

    pub async fn watch_untrimmed_deletes(self) {
        loop {
            sleep(DELETES_CHECK).await;
            let free_bytes = self.store.free_bytes().await.unwrap_or(u64::MAX);
            let is_full = !self.group.read(|state| state.has_room_for_deletes(free_bytes));
            if !self.refuses_deletes.swap(is_full, Relaxed) && is_full {
                tracing::error!(index = %self.index, "no room for more deletes until the log can be trimmed");
            }
        }
    }

    /// Decides only by a tick that a majority has applied, also for an order that is already in a commit.
    pub async fn submit(&self, submit: Submit) -> Result<Decision, Refusal> {
        let Submit { order, leads, puts, checks, known_step, .. } = submit;
        self.check_leading()?;
        let needed = placement::copies_needed(self.group.status().borrow().voters.len());
        if let Action::Write(write) = &order.action
            && write.batch.is_some()
            && usize::from(write.copies) < needed
        {
            return Err(Refusal::Invalid(format!("a batch must be synced on {needed} log nodes")));
        }
        if matches!(&order.action, Action::Write(write) if write.seal_weight() > 0)
            && self.refuses_deletes.load(Relaxed)
        {
            return Err(Refusal::Invalid(format!(
                "the {} log has no room for more deletes until two replicas of every partition have saved the \
                 earlier ones; bring back the shards that are down",
                self.index
            )));
        }
        if matches!(order.action, Action::PlaceHold { .. }) && self.store.is_filling().await {
            return Err(Refusal::DiskFull);
        }
        let is_write = matches!(order.action, Action::Write(_));
        if matches!(order.action, Action::ChangeOrders(_))
            && let Some(wait) = self.lulls.wait(Instant::now())
        {
            sleep(wait).await;
        }
        let weight = weight(&order).min(QUEUE_WEIGHT) as u32;
        let room = self.queue_room.clone().try_acquire_many_owned(weight).map_err(|_| Refusal::Overloaded)?;
        let (done, outcome) = oneshot::channel();
        let _ = self.queue.send(Waiting { order, leads, puts, checks, known_step, done, room });
        let outcome =
            outcome.await.unwrap_or_else(|_| Err(Refusal::InDoubt("the node is stopping".into())))?;
        if is_write && matches!(outcome, Err(Rejection::RulesChanged)) {
            self.lulls.note_turned_away(Instant::now());
        }
        Ok(Decision { outcome, last_step: self.group.read(|state| state.last_step(self.index)) })
    }

    /// Waits for the records after `after`. The state holds only what Raft has committed.
    pub async fn records(&self, after: Commit) -> Result<Records, Refusal> {
        let (mut applied, mut waited) = (self.group.applied(), false);
        loop {
            applied.mark_unchanged();
            let records = self.group.read(|state| state.records(self.index, after))?;
            if !records.records.is_empty() {
                return Ok(Records { waited, ..records });
            }
            let status = self.group.status();
            if !status.borrow().ready || !status.borrow().voters.contains(&self.me) {
                return Err(Refusal::NotReady(format!("{} is not an active voter", self.me)));
            }
            if let Ok(Err(_)) = timeout(POLL_CHECK, applied.changed()).await {
                return Err(Refusal::NotReady("the node is stopping".into()));
            }
            waited = true;
        }
    }

    /// `room_bytes` is how much more this node's disk would archive.
    pub fn status(&self, room_bytes: u64) -> Result<SequencerStatus, Refusal> {
        self.check_leading()?;
        let archived = self.store.archive().extent(self.index);
        Ok(self.group.read(|state| {
            let (after, since) = archived.start.unwrap_or(state.untrimmed_start());
            state.status(self.me.clone(), Kept { after, since, archived_bytes: archived.bytes, room_bytes })
        }))
    }

    /// Reflects every order that has been acknowledged.
    pub async fn holds(&self, owner: Option<Owner>) -> Result<Vec<Hold>, Refusal> {
        self.check_leading()?;
        self.group.catch_up(Instant::now() + LEADERSHIP_CHECK).await?;
        Ok(self.group.read(|state| state.holds(owner.as_ref())))
    }

    /// Reflects every order that has been acknowledged.
    pub async fn changed_orders(&self, known: GetOrders) -> Result<ChangedOrders, Refusal> {
        self.check_leading()?;
        self.group.catch_up(Instant::now() + LEADERSHIP_CHECK).await?;
        let mut changed = self.group.read(|state| ChangedOrders {
            standing: state.seal_orders().standing_unless(known.standing),
            ended: state.seal_orders().ended_unless(known.ended),
        });
        if let Some(standing) = changed.standing.as_mut().and_then(Arc::get_mut) {
            standing.leave_out_filters(&known.has_filters.0);
        }
        Ok(changed)
    }

    /// Reflects every order that has been acknowledged.
    pub async fn orders_of(&self, rule: RuleId) -> Result<Orders, Refusal> {
        self.check_leading()?;
        self.group.catch_up(Instant::now() + LEADERSHIP_CHECK).await?;
        Ok(self.group.read(|state| state.seal_orders().orders_of(rule)))
    }

    /// Reflects every order that has been acknowledged.
    pub async fn erasures(&self) -> Result<Erasures, Refusal> {
        self.check_leading()?;
        self.group.catch_up(Instant::now() + LEADERSHIP_CHECK).await?;
        Ok(self.group.read(|state| state.erasures().clone()))
    }

    /// Reflects every order that has been acknowledged.
    pub async fn recoveries(&self, partition: Partition) -> Result<Recoveries, Refusal> {
        self.check_leading()?;
        self.group.catch_up(Instant::now() + LEADERSHIP_CHECK).await?;
        Ok(self.group.read(|state| state.recoveries(partition)))
    }

    fn check_leading(&self) -> Result<(), Refusal> {
        if self.group.read(|state| state.survivors().is_some()) {
            return Err(Refusal::NotReady(format!("the {} index is in a forced recovery", self.index)));
        }
        let status = self.group.status();
        let status = status.borrow();
        status.leading.map(drop).ok_or_else(|| Refusal::NotLeader { leader: status.leader.clone() })
    }
}

/// An order's size, in units of one delete: about 25 bytes.
fn weight(order: &Order) -> usize {
    match &order.action {
        // A shard indexes a commit's texts all at once, in about ten times their size.
        Action::Write(write) => {
            8 + write.seal_weight() + 4 * write.watermarks.len() + (write.text_bytes >> 10) as usize
        }
        Action::ChangeOrders(change) => 64 + change.bytes() / 25,
        _ => 64,
    }
}
