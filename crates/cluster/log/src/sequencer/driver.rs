//! The task that proposes ticks while this node leads an index's group.
//!
//! Only one tick is in flight. Orders that arrive meanwhile share the next, so a slow disk or network makes
//! commits larger, not queues longer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_consensus::{Group, Position, Voter};
use tidemark_core::{Commit, Index, Timestamp};
use tidemark_env::{Env, warn_if_slow};
use tidemark_wire::{
    Address, Refusal,
    map::{ClusterMap, TrimPoint},
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    Waiting,
    slack::Slack,
    state::{Outcome, Readings, Rules, State, Tick},
};

/// Each commit costs every shard a call and some indexing, so commits are never closer than this.
const SHORTEST_GAP: Duration = Duration::from_millis(20);

/// Half of the 250 ms that an idle index may go without a commit.
const IDLE_GAP: Duration = Duration::from_millis(125);

/// A tick stops taking orders at about a megabyte.
const TICK_WEIGHT: usize = 40_000;

/// A group that commits nothing for this long has lost its majority.
const PROPOSAL_TIME: Duration = Duration::from_secs(10);

pub struct Driver {
    pub env: Env,
    pub index: Index,
    pub voter: Voter,
    pub group: Group<State>,
    pub queue: mpsc::UnboundedReceiver<Waiting>,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub trim_point: watch::Receiver<TrimPoint>,
    /// How many more bytes of batches this node's disk would take.
    pub room: watch::Receiver<u64>,
    /// While deletes have no room, the log waits for no replica that it can do without.
    pub refuses_deletes: Arc<AtomicBool>,
}

impl Driver {
    pub async fn run(mut self) {
        let mut slack = Slack::default();
        // This node's last commit, and the moment that its `elapsed_ms` stands for.
        let mut counted: Option<(Commit, Instant)> = None;
        let started = Instant::now();
        let mut proposed = started;
        loop {
            sleep_until(proposed + SHORTEST_GAP).await;
            let first = timeout_at(proposed + IDLE_GAP, self.queue.recv()).await.ok().flatten();
            let (waiting, time) = (self.fill_tick(first), self.commit_time().await);
            let Some((time, voters)) = time else {
                self.refuse_until_leading(waiting).await;
                continue;
            };

            proposed = Instant::now();
            let since = counted.map(|(commit, at)| (commit, (proposed - at).as_millis() as u64));
            let point = *self.trim_point.borrow();
            let (checkpointed, everyone) = (point.checkpointed[self.index], point.unwanted[self.index]);
            let free_bytes = *self.room.borrow() + self.group.read(State::backlog_bytes);
            let mut trim = slack.trim(proposed, checkpointed, everyone, free_bytes);
            if self.refuses_deletes.load(Relaxed) {
                trim.unwanted = checkpointed;
            }
            let tick = Tick {
                rules: Rules::Format2,
                index: self.index,
                time,
                since,
                retention_ms: self.map.borrow().settings.retention_ms,
                trim,
                orders: waiting.iter().map(|waiting| waiting.order.clone()).collect(),
                leads: waiting.iter().flat_map(|waiting| waiting.leads.clone()).collect(),
                readings: Readings { monotonic_ms: (proposed - started).as_millis() as u64, voters },
            };
            let committing = self.group.commit(&tick, proposed + PROPOSAL_TIME);
            match warn_if_slow("commit a tick", self.index, committing).await {
                Ok((ticked, position)) => {
                    let commit = ticked.stamp.commit;
                    // Whole milliseconds, so that the rest is counted next time. If the tick counted
                    // nothing, counting starts only now that it has committed: retention relies on that.
                    let continued = counted.zip(since).filter(|((last, _), _)| last.next() == commit);
                    let at = continued.map(|((_, at), (_, ms))| at + Duration::from_millis(ms));
                    counted = Some((commit, at.unwrap_or_else(Instant::now)));
                    self.acknowledge(position, waiting, ticked.outcomes);
                }
                // A deposed leader's entry may still be committed by a voter that has it.
                Err(_) => {
                    counted = None;
                    refuse(waiting, &lost_majority(self.index));
                }
            }
        }
    }

    /// Answers once a majority has applied the tick, so that every later barrier covers it. The next tick need
    /// not wait for that.
    fn acknowledge(&self, position: Position, waiting: Vec<Waiting>, outcomes: Vec<Outcome>) {
        if waiting.is_empty() {
            return;
        }
        let (index, group) = (self.index, self.group.clone());
        self.env.spawn(async move {
            if group.confirm(position, Instant::now() + PROPOSAL_TIME).await.is_err() {
                return refuse(waiting, &lost_majority(index));
            }
            for (waiting, outcome) in waiting.into_iter().zip(outcomes) {
                let _ = waiting.done.send(Ok(outcome));
            }
        });
    }

    fn fill_tick(&mut self, first: Option<Waiting>) -> Vec<Waiting> {
        let (mut taken, mut weight) = (Vec::new(), 0);
        let queued = first.into_iter().chain(std::iter::from_fn(|| self.queue.try_recv().ok()));
        for waiting in queued.filter(|waiting| !waiting.done.is_closed()) {
            weight += waiting.room.num_permits();
            taken.push(waiting);
            if weight >= TICK_WEIGHT {
                break;
            }
        }
        taken
    }

    /// The voters' median clock and each of their clocks, or `None` if this node does not lead.
    async fn commit_time(&self) -> Option<(Timestamp, Vec<(Address, Timestamp)>)> {
        while self.group.status().borrow().leading.is_some() {
            if let Some(clocks) = self.voter.clocks() {
                return Some((clocks.median, clocks.voters));
            }
            sleep(SHORTEST_GAP).await;
        }
        None
    }

    async fn refuse_until_leading(&mut self, mut waiting: Vec<Waiting>) {
        let mut status = self.group.status();
        loop {
            let current = status.borrow_and_update().clone();
            refuse(std::mem::take(&mut waiting), &Refusal::NotLeader { leader: current.leader });
            if current.leading.is_some() {
                return;
            }
            tokio::select! {
                biased;
                Ok(()) = status.changed() => {}
                Some(late) = self.queue.recv() => waiting.push(late),
                else => std::future::pending().await,
            }
        }
    }
}

/// Unlike `NotLeader`, this tells the caller that its order may have landed.
fn lost_majority(index: Index) -> Refusal {
    Refusal::NotReady(format!("the {index} index's leader lost its majority"))
}

fn refuse(waiting: Vec<Waiting>, refusal: &Refusal) {
    waiting.into_iter().for_each(|waiting| drop(waiting.done.send(Err(refusal.clone()))));
}
