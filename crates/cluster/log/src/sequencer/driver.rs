//! The task that proposes ticks while this node leads an index's group.
//!
//! Only one tick is in flight. Orders that arrive meanwhile share the next, so a slow disk or network makes
//! commits larger, not queues longer.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_consensus::{Draft, Group, GroupId, Position, Voter, VoterClocks};
use tidemark_core::{Commit, Index, PutStamp, Timestamp};
use tidemark_env::{Env, warn_if_slow};
use tidemark_wire::{
    Refusal,
    log::{Action, Rejection},
    map::{ClusterMap, TrimPoint},
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    Waiting,
    commit_clock::CommitClock,
    holdback::Holdback,
    resumption,
    slack::Slack,
    state::{Outcome, Readings, State, Tick, sole_order},
    winners::Winners,
};
use crate::LogClient;

/// Each commit costs every shard a call and some indexing, so commits are never closer than this.
pub const SHORTEST_GAP: Duration = Duration::from_millis(20);

/// The gap while several writers send batches. A commit costs a dozen calls and three syncs whatever it holds, and
/// shards apply a stream several commits at a time anyway. A lone writer, who waits for each commit, is not slowed.
const STREAM_GAP: Duration = Duration::from_millis(40);
/// A tick whose batches are smaller than this is no part of a stream: a few thousand writes a second leave the log
/// nodes time for more commits.
const STREAM_BYTES: u64 = 96 << 10;

/// Half of the 250 ms that an idle index may go without a commit.
const IDLE_GAP: Duration = Duration::from_millis(125);

/// A tick stops taking orders at about a megabyte, or once their batches hold 40 MB of text.
const TICK_WEIGHT: usize = 40_000;

/// A group that commits nothing for this long has lost its majority.
const PROPOSAL_TIME: Duration = Duration::from_secs(10);

/// When this node saw the last few commits, each with its time. An election can commit the old leader's last tick
/// late, so the very last is not enough.
#[derive(Default)]
struct Watched(VecDeque<(Timestamp, Instant)>);

impl Watched {
    fn note(&mut self, time: Timestamp) {
        self.0.truncate(3);
        self.0.push_front((time, Instant::now()));
    }

    /// At least this long has passed since commit times showed `newest`.
    fn since_ms(&self, newest: Timestamp) -> u64 {
        let since = |&(time, seen): &(Timestamp, Instant)| {
            (seen.elapsed().as_millis() as u64).saturating_sub(newest.millis_since(time))
        };
        self.0.iter().map(since).max().unwrap_or(0)
    }
}

pub struct Driver {
    pub env: Env,
    pub index: Index,
    pub voter: Voter,
    pub group: Group<State>,
    pub client: LogClient,
    pub queue: mpsc::UnboundedReceiver<Waiting>,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    pub trim_point: watch::Receiver<TrimPoint>,
    /// How many more bytes of batches this node's disk would take.
    pub room: watch::Receiver<u64>,
    /// While deletes have no room, the log keeps no slack.
    pub refuses_deletes: Arc<AtomicBool>,
}

impl Driver {
    pub async fn run(mut self) {
        let (mut slack, mut holdback) = (Slack::default(), None::<Holdback>);
        // This node's last commit, and the moment that its `elapsed_ms` stands for.
        let mut counted: Option<(Commit, Instant)> = None;
        let (mut commit_clock, mut watched) = (None, Watched::default());
        let started = Instant::now();
        let (mut proposed, mut gap) = (started, SHORTEST_GAP);
        let (mut has_announced_skip, mut held_over) = (false, None);
        let mut last_stamped = Timestamp::default();
        let mut winners = Winners::after(Commit::ZERO);
        loop {
            sleep_until(proposed + gap).await;
            // The commit after a skip takes no orders, so that the number before a write's always names a commit.
            let is_announced = std::mem::take(&mut has_announced_skip);
            let mut waiting = if is_announced {
                Vec::new()
            } else if let Some(waiting) = held_over.take() {
                waiting
            } else {
                let first = timeout_at(proposed + IDLE_GAP, self.queue.recv()).await.ok().flatten();
                self.fill_tick(first)
            };
            let resumption = self.resumption().await;
            let Some((_draft, clocks)) = self.begin_tick().await else {
                waiting.extend(held_over.take().into_iter().flatten());
                self.refuse_until_leading(waiting, &mut watched).await;
                continue;
            };

            // The lead may have come only just now.
            if resumption.is_none() && self.group.read(|state| state.survivors().is_some()) {
                refuse(waiting, &Refusal::NotLeader { leader: None });
                continue;
            }
            if resumption.is_some() {
                refuse(std::mem::take(&mut waiting), &Refusal::NotLeader { leader: None });
            }

            (proposed, gap) = (Instant::now(), gap_after(&waiting));
            let term = self.group.status().borrow().leading;
            let newest = self.group.read(State::newest);
            match term {
                Some(_) => winners.continue_from(newest.commit),
                None => winners.note_unknown_outcome(),
            }
            let continues = counted.is_some_and(|(last, _)| last == newest.commit);
            commit_clock.take_if(|_| !continues);
            holdback.take_if(|_| !continues);
            let start_clock = || {
                let expected = self.group.read(|state| state.expected_time(&clocks.voters));
                CommitClock::start(expected.unwrap_or(clocks.median), proposed)
            };
            let time = commit_clock.get_or_insert_with(start_clock).read(&clocks, proposed);
            let may_lack_commits =
                !continues && newest.commit > Commit::ZERO && self.group.may_have_gone_back();
            if resumption.is_none()
                && !is_announced
                && (may_lack_commits || self.group.read(State::is_skipping))
            {
                has_announced_skip = self.announce_skip(time.max(clocks.median)).await;
                held_over = Some(waiting);
                continue;
            }
            self.refuse_stepped_over(&mut waiting);
            let (waiting, left_out) = self.part_by_checks(&winners, waiting);
            let since = counted.map(|(commit, at)| (commit, (proposed - at).as_millis() as u64));
            let checkpointed = self.trim_point.borrow().checkpointed[self.index];
            let free_bytes = *self.room.borrow() + self.group.read(State::backlog_bytes);
            let mut trim = slack.trim(proposed, checkpointed, free_bytes);
            if self.refuses_deletes.load(Relaxed) {
                trim.unwanted = checkpointed;
            }
            let now_ms = newest.elapsed_ms + since.filter(|_| continues).map_or(0, |(_, ms)| ms);
            let (served, retention_ms) =
                (self.trim_point.borrow().served[self.index], self.map.borrow().settings.retention_ms);
            // Commit times tell what came first, so they rise even while the clocks are set back. A tick that this node
            // has given up on may yet commit.
            last_stamped = time.max(newest.time.max(last_stamped).plus_millis(1));
            let tick = Tick {
                level: self.map.borrow().level.rules,
                index: self.index,
                time: last_stamped,
                since,
                retention_ms: holdback.get_or_insert_default().retention_ms(now_ms, served, retention_ms),
                trim,
                orders: match resumption {
                    Some(action) => sole_order(self.env.random_id(), action),
                    None => waiting.iter().map(|waiting| waiting.order.clone()).collect(),
                },
                leads: waiting.iter().flat_map(|waiting| waiting.leads.clone()).collect(),
                readings: Readings {
                    monotonic_ms: (proposed - started).as_millis() as u64,
                    voters: clocks.voters,
                    watched_ms: if continues { 0 } else { watched.since_ms(newest.time) },
                },
            };
            let committing = self.group.commit(&tick, proposed + PROPOSAL_TIME);
            match warn_if_slow("commit a tick", self.index, committing).await {
                Ok((ticked, position)) => {
                    let commit = ticked.stamp.commit;
                    watched.note(ticked.stamp.time);
                    // Whole milliseconds, so that the rest is counted next time. If the tick counted
                    // nothing, counting starts only now that it has committed: retention relies on that.
                    let continued = counted.zip(since).filter(|((last, _), _)| last.next() == commit);
                    let at = continued.map(|((_, at), (_, ms))| at + Duration::from_millis(ms));
                    counted = Some((commit, at.unwrap_or_else(Instant::now)));
                    let landed =
                        waiting.iter().zip(&ticked.outcomes).filter(|(_, it)| **it == Ok(ticked.stamp));
                    let writes = landed.filter_map(|(it, _)| Some((it.write()?, &it.puts[..])));
                    winners.note_commit(commit, writes, &|stamp| self.lifted(stamp));
                    let mut answers = Vec::from_iter(waiting.into_iter().zip(ticked.outcomes));
                    answers.extend(self.turn_away(&winners, left_out));
                    self.acknowledge(position, answers);
                }
                // A deposed leader's entry may still be committed by a voter that has it.
                Err(_) => {
                    counted = None;
                    winners.note_unknown_outcome();
                    refuse(waiting.into_iter().chain(left_out), &lost_majority(self.index));
                }
            }
        }
    }

    /// Whoever has seen a lost commit must not take a new one for it, so its number is never used again. Barriers bound
    /// the commits that exist, so a majority must know of the skip before the commit that follows it is proposed.
    async fn announce_skip(&self, now: Timestamp) -> bool {
        let through = self.group.read(|state| state.reachable(now));
        let skip = sole_order(self.env.random_id(), Action::Skip(through));
        let tick = Tick { time: now, ..Tick::without_commit(self.index, skip) };
        let deadline = Instant::now() + PROPOSAL_TIME;
        let Ok((_, position)) = self.group.commit(&tick, deadline).await else { return false };
        self.group.until_quorum_has(position, deadline).await.is_ok()
    }

    /// A client that sees the numbers pass its `land_within` takes its order for dead, and a step passes it at once.
    fn refuse_stepped_over(&self, waiting: &mut Vec<Waiting>) {
        let late: Vec<_> = self.group.read(|state| {
            let is_late = |it: &mut Waiting| {
                it.known_step.is_some_and(|known| known < state.last_step(self.index))
                    && !state.has_decided(&it.order)
            };
            waiting.extract_if(.., is_late).collect()
        });
        refuse(late, &Refusal::Invalid("the log has restarted, and its commit numbers have jumped".into()));
    }

    fn lifted(&self, stamp: PutStamp) -> PutStamp {
        self.group.read(|state| state.highest_lifted(stamp))
    }

    /// Takes out the orders whose puts meet others that their gateways have not allowed for.
    fn part_by_checks(&self, winners: &Winners, all: Vec<Waiting>) -> (Vec<Waiting>, Vec<Waiting>) {
        let undecided = self.group.read(|state| {
            Vec::from_iter(
                all.iter().map(|it| if state.has_decided(&it.order) { &[] } else { &it.checks[..] }),
            )
        });
        let mut admitted = winners.admit(&undecided, &|stamp| self.lifted(stamp)).into_iter();
        all.into_iter().partition(|_| admitted.next() == Some(true))
    }

    /// The outcomes of the orders that a tick has left out. Call it once that is committed, so that the findings cover it too.
    fn turn_away(&self, winners: &Winners, mut left_out: Vec<Waiting>) -> Vec<(Waiting, Outcome)> {
        let copies = self
            .group
            .read(|state| Vec::from_iter(left_out.extract_if(.., |it| state.has_decided(&it.order))));
        refuse(copies, &Refusal::InDoubt("another copy of the order has just been decided".into()));
        let with_findings = |waiting: Waiting| {
            let findings = waiting.checks.iter().map(|it| winners.findings(it, &|stamp| self.lifted(stamp)));
            let rejection = Rejection::MetOtherPuts(findings.collect());
            (waiting, Err(rejection))
        };
        left_out.into_iter().map(with_findings).collect()
    }

    /// Answers once a majority has applied the tick, so that every later barrier covers it. The next tick need
    /// not wait for that.
    fn acknowledge(&self, position: Position, answers: Vec<(Waiting, Outcome)>) {
        if answers.is_empty() {
            return;
        }
        let (index, group) = (self.index, self.group.clone());
        self.env.spawn(async move {
            if group.confirm(position, Instant::now() + PROPOSAL_TIME).await.is_err() {
                return refuse(answers.into_iter().map(|(waiting, _)| waiting), &lost_majority(index));
            }
            for (waiting, outcome) in answers {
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

    /// The order that must come next, if this node leads an index that a forced recovery has interrupted.
    async fn resumption(&self) -> Option<Action> {
        let mut status = self.group.status();
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.leading.is_none()) => None,
            order = resumption::order(&self.client, &self.group, self.index, self.env.now()) => order,
        }
    }

    /// Reads the clocks for a tick. `None` if this node does not lead.
    async fn begin_tick(&self) -> Option<(Draft, VoterClocks)> {
        while self.group.status().borrow().leading.is_some() {
            let draft = self.group.draft();
            if let Some(clocks) = self.voter.clocks(GroupId::Sequencer(self.index)) {
                return Some((draft, clocks));
            }
            drop(draft);
            sleep(SHORTEST_GAP).await;
        }
        None
    }

    async fn refuse_until_leading(&mut self, mut waiting: Vec<Waiting>, watched: &mut Watched) {
        let (mut status, mut applied) = (self.group.status(), self.group.applied());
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
                Ok(()) = applied.changed() => watched.note(self.group.read(State::newest).time),
                else => std::future::pending().await,
            }
        }
    }
}

/// The least time from a tick to the next. One that is half full may have left orders waiting.
fn gap_after(tick: &[Waiting]) -> Duration {
    let batches = tick.iter().filter_map(|waiting| match &waiting.order.action {
        Action::Write(write) => write.batch.as_ref(),
        _ => None,
    });
    let bytes: u64 = batches.clone().map(|batch| u64::from(batch.bytes)).sum();
    let weight: usize = tick.iter().map(|waiting| waiting.room.num_permits()).sum();
    let is_stream = batches.count() > 1 && bytes >= STREAM_BYTES && weight < TICK_WEIGHT / 2;
    if is_stream { STREAM_GAP } else { SHORTEST_GAP }
}

fn lost_majority(index: Index) -> Refusal {
    Refusal::InDoubt(format!("the {index} index's leader lost its majority"))
}

fn refuse(waiting: impl IntoIterator<Item = Waiting>, refusal: &Refusal) {
    waiting.into_iter().for_each(|waiting| drop(waiting.done.send(Err(refusal.clone()))));
}
