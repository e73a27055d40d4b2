//! A replica's life: recover, run Raft, and start over when an order changes its history.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use openraft::{
    ConfigError, EntryPayload, Instant, LogIdOptionExt,
    errors::{Fatal, RaftError},
    rt::WatchReceiver,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use super::{Replica, Running};
use crate::{
    Status,
    claims::Claim,
    messages::{Force, Found, Lineage},
    network::Network,
    raft::{self, Ballot, Encoded, Entry, HEARTBEAT, LEASE, LogId, Metrics, Name, Raft, Types, Vote},
    recovery::{
        self, Bounds,
        farewell::{self, Keepers},
    },
    roster::Roster,
    storage::{Change, Head},
};

/// How long a replica tries to reach its floor before it calls the roll again.
const FLOOR_PATIENCE: Duration = Duration::from_secs(2);
const RESTART_PAUSE: Duration = Duration::from_secs(1);

/// Work that needs Raft to be stopped.
pub(super) enum Order {
    Found(Found),
    Force(Force),
    /// Ignored if the replica has had another history since it was judged.
    SetAside {
        lineage: Option<Lineage>,
        incarnation: u64,
        reason: &'static str,
    },
    /// Another process may have spoken for this address, so the replica may lack what was promised in its name.
    Recover,
    Stop(Keepers),
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Start(#[from] RaftError<Types, ConfigError>),
    #[error(transparent)]
    Raft(#[from] Fatal<Types>),
    #[error(transparent)]
    Storage(#[from] io::Error),
}

/// Lets go of Raft however the replica's task ends. Raft's own tasks end with its last handle.
struct CloseOnDrop<'a>(&'a Replica);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Replica {
    pub(super) async fn live(self: Arc<Self>, mut orders: mpsc::Receiver<(Order, oneshot::Sender<()>)>) {
        let _guard = CloseOnDrop(&self);
        let mut own_claim = self.host.claims.own.subscribe();
        loop {
            self.take_claim(*own_claim.borrow_and_update());
            let order = tokio::select! {
                biased;
                order = orders.recv() => order,
                _ = own_claim.changed() => Some((Order::Recover, oneshot::channel().0)),
                Err(error) = raft::seeded(self.host.env.random(), self.take_part()) => {
                    tracing::error!(group = %self.group, %error, "Raft stopped; starting it again");
                    None
                }
            };
            let running = self.close();
            if let Some(running) = &running {
                let _ = running.raft.shutdown().await;
            }
            self.storage.machine.until_returned().await;
            let Some((order, done)) = order else {
                sleep(RESTART_PAUSE).await;
                continue;
            };
            let outcome = match order {
                Order::Found(found) => self.found(found).await,
                Order::Force(force) => self.force(force).await,
                Order::SetAside { lineage, incarnation, reason } => {
                    self.set_aside(lineage, incarnation, reason).await
                }
                Order::Recover => Ok(()),
                Order::Stop(keepers) => {
                    // The disk must have the floor, or no voter that is left may be able to reach it.
                    if let Some(running) = running
                        && self.storage.log.flush().await.is_ok()
                    {
                        farewell::bid(&self, running.floor, keepers).await;
                    }
                    return;
                }
            };
            if let Err(error) = outcome {
                return tracing::error!(group = %self.group, %error, "the Raft log has closed");
            }
            let _ = done.send(());
        }
    }

    fn take_claim(&self, claim: Claim) {
        let mut state = self.state.lock();
        if state.claim != claim {
            (state.claim, state.incarnation) = (claim, self.host.env.random());
        }
    }

    /// Says whether the replica has carried out the order, and lives on.
    pub(super) async fn order(&self, order: Order) -> bool {
        let (done, finished) = oneshot::channel();
        self.orders.send((order, done)).await.is_ok() && finished.await.is_ok()
    }

    /// Hands over the lead, if this replica has it, stops for good, and bids the others farewell.
    pub async fn stop(&self) {
        let (_, keepers) =
            tokio::join!(timeout(2 * LEASE, self.hand_over(|_| true)), farewell::find_keepers(self));
        // A stalled disk can hold Raft up for ever.
        let _ = timeout(2 * LEASE, self.order(Order::Stop(keepers))).await;
    }

    fn close(&self) -> Option<Running> {
        let waiting = Some("this node's Raft is not running".into());
        self.update_status(|status| *status = Status { waiting, ..Status::default() });
        let mut state = self.state.lock();
        state.since_roll_call = None;
        state.running.take()
    }

    async fn take_part(self: &Arc<Self>) -> Result<Infallible, Failure> {
        let Bounds { lineage, ballot, floor, committed } = recovery::find_bounds(self).await;
        tracing::info!(group = %self.group, %floor, "rejoining a Raft group");
        self.state.lock().has_taken_part = true;
        self.adopt(lineage, ballot).await?;
        let raft = Raft::new(
            Name(self.me.clone()),
            Arc::new(raft::config(self.group, self.host.retention)),
            Network(Arc::downgrade(self)),
            self.storage.log.clone(),
            self.storage.machine.lend().await,
        )
        .await?;
        self.state.lock().running = Some(Running { raft: raft.clone(), floor: floor.clone() });
        self.state.lock().vouched_for = None;
        self.set_floor(floor, committed);
        tokio::select! {
            biased;
            failure = self.report(&raft) => failure,
            failure = self.catch_up_then_tend(&raft) => failure,
        }
    }

    async fn adopt(&self, lineage: Lineage, ballot: Option<Ballot>) -> io::Result<()> {
        let own = self.holding();
        // Most starts write nothing, so that a node with a full disk can still answer barriers.
        if own.lineage == Some(lineage) && ballot <= own.ballot {
            return Ok(());
        }
        let raised = ballot.filter(|ballot| Some(ballot) > own.ballot.as_ref());
        let raised = raised.map(|ballot| Vote::new(ballot.term, ballot.node_id));
        let edit = |head: &mut Head| {
            head.lineage = Some(lineage);
            head.vote = raised.or(head.vote.take());
        };
        self.storage.log.save(None, edit).await
    }

    fn set_floor(&self, floor: LogId, committed: Option<LogId>) {
        let mut state = self.state.lock();
        state.committed = state.committed.take().max(committed);
        if let Some(running) = &mut state.running {
            running.floor = floor;
        }
    }

    async fn catch_up_then_tend(&self, raft: &Raft) -> Result<Infallible, Failure> {
        self.update_status(|status| status.waiting = Some("catching up with the other voters".into()));
        tokio::select! {
            biased;
            () = self.reach_floor(raft) => {}
            never = self.revise_floor() => match never {},
        }
        // Raft may apply an entry before it is on this disk, and "ready" says that the disk is a copy again.
        self.storage.log.flush().await?;
        if !self.holding().whole {
            self.storage.log.save(None, |head| head.whole = true).await?;
        }
        self.update_status(|status| (status.ready, status.waiting) = (true, None));
        tracing::info!(group = %self.group, "caught up with a Raft group");
        Ok(self.tend(raft).await?)
    }

    /// Lets the replica campaign once its log reaches the floor, and returns once it has applied the floor.
    async fn reach_floor(&self, raft: &Raft) {
        let mut applied_count = self.storage.machine.applied_count();
        while let Some(Running { floor, .. }) = self.running() {
            let has_applied = self.storage.machine.applied().log_id.as_ref() >= Some(&floor);
            if has_applied || self.storage.log.contents().last() >= Some(&floor) {
                raft.runtime_config().elect(true);
            }
            if has_applied {
                return;
            }
            let _ = timeout(HEARTBEAT, applied_count.changed()).await;
        }
        unreachable!("Raft is closed only after this future is dropped")
    }

    /// The floor may be an uncommitted entry whose only holder has since lost it. Nobody could then get this
    /// replica's vote. A later roll call is as sound as the first, so its floor replaces the old one.
    async fn revise_floor(&self) -> Infallible {
        loop {
            sleep(FLOOR_PATIENCE).await;
            let Bounds { floor, committed, .. } = recovery::call_the_roll(self).await;
            self.set_floor(floor, committed);
        }
    }

    /// Keeps the status current, until Raft fails.
    async fn report(&self, raft: &Raft) -> Result<Infallible, Failure> {
        let mut changes = raft.metrics();
        loop {
            let metrics = changes.borrow_watched().clone();
            metrics.running_state.clone()?;
            let roster = self.roster();
            let leading = self.term_led(&metrics, &roster);
            let hears_leader =
                metrics.last_leader_contact.is_some_and(|contact| contact.elapsed() < 2 * LEASE);
            let leader = metrics.current_leader.map(|name| name.0);
            let leader =
                leader.filter(|leader| if *leader == self.me { leading.is_some() } else { hears_leader });
            self.update_status(|status| {
                (status.leader, status.leading, status.voters) = (leader, leading, roster.voters());
            });
            if let Ok(Err(_)) = timeout(HEARTBEAT, changes.changed()).await {
                return Err(Fatal::Stopped.into());
            }
        }
    }

    fn term_led(&self, metrics: &Metrics, roster: &Roster) -> Option<u64> {
        let hears_quorum = roster.is_sole_voter(&self.me)
            || metrics.last_quorum_acked.is_some_and(|acknowledged| acknowledged.elapsed() < LEASE);
        let applied_own =
            metrics.last_applied.as_ref().is_some_and(|last| last.leader_id == metrics.vote.leader_id);
        (metrics.state.is_leader() && hears_quorum && applied_own).then_some(metrics.current_term)
    }

    async fn found(&self, Found { cluster, voters }: Found) -> io::Result<()> {
        // Every founder must write the very same entry.
        let Some(first) = voters.first().filter(|_| self.lineage().is_none()) else { return Ok(()) };
        let log_id = LogId::new(Ballot { term: 0, node_id: Name(first.clone()) }, 0);
        self.begin_lineage(Lineage { era: 0, cluster }, log_id, Roster::of(voters), None).await
    }

    async fn force(&self, Force { lineage, ballot, survivors }: Force) -> io::Result<()> {
        let own = self.holding();
        if !own.lineage.is_some_and(|own| lineage.supersedes(own)) {
            return Ok(());
        }
        let term = ballot.term.max(own.ballot.map_or(0, |own| own.term + 1));
        let log_id = LogId::new(Ballot { term, ..ballot }, own.last.next_index());
        if self.storage.log.contents().last() < own.last.as_ref() {
            // A crash came between saving a snapshot and purging the log that it overtook.
            self.storage.log.save(None, |head| head.purged = own.last).await?;
        }
        self.state.lock().committed = None;
        let command = self.storage.machine.after_forced_recovery(self.group, &survivors, self.host.env.now());
        self.begin_lineage(lineage, log_id, Roster::of([self.me.clone()].into()), command).await
    }

    /// Writes any command and then a roster, which count as committed on an operator's word.
    async fn begin_lineage(
        &self,
        lineage: Lineage,
        mut log_id: LogId,
        roster: Roster,
        command: Option<Encoded>,
    ) -> io::Result<()> {
        let mut entries = Vec::new();
        if let Some(command) = command {
            entries.push(Entry { log_id: log_id.clone(), payload: EntryPayload::Normal(command) });
            log_id.index += 1;
        }
        entries.push(Entry { log_id: log_id.clone(), payload: EntryPayload::Membership((&roster).into()) });
        let edit = |head: &mut Head| {
            (head.lineage, head.whole) = (Some(lineage), true);
            head.vote = Some(Vote::new(log_id.leader_id.term, log_id.leader_id.node_id.clone()));
            head.committed = Some(log_id);
        };
        self.state.lock().began_lineage = true;
        self.storage.log.save(Some(Change::Append(entries)), edit).await
    }

    async fn set_aside(&self, lineage: Option<Lineage>, incarnation: u64, reason: &str) -> io::Result<()> {
        let own = self.holding();
        if (own.lineage, own.incarnation) == (lineage, incarnation) {
            tracing::warn!(group = %self.group, reason, "this node's Raft files are set aside");
            self.storage.set_aside().await?;
            let mut state = self.state.lock();
            (state.incarnation, state.committed) = (self.host.env.random(), None);
        }
        Ok(())
    }
}
