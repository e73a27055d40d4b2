//! What a replica does as leader: commit, confirm, change voters and hand over.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::{
    EntryPayload, Instant as _, Precondition, ReadPolicy,
    errors::{ClientWriteError, Fatal, RaftError},
    raft::ClientWriteResponse,
    rt::WatchReceiver,
};
use tidemark_wire::{Address, Refusal, fence::WhichEra};
use tokio::{
    sync::{MutexGuard, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::Replica;
use crate::{
    ProposeError,
    fence::GRACE,
    messages::Confirm,
    raft::{Encoded, HEARTBEAT, LEASE, LogId, Name, Raft, Types},
    roster::Roster,
};

const CONFIRM_RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A change of voters that nobody has asked for in this long is given up. Left alone, its learners would
/// hold up roll calls.
const ABANDONED_CHANGE: Duration = Duration::from_secs(5);

/// A leader that no quorum has called for this many heartbeats hands over. They are counted, not timed, so that a
/// pause of its own is not taken for that.
const UNCALLED_ROUNDS: u32 = 10;

/// A leader hands over once another voter has been far quicker for this many heartbeats. When all links slow down at
/// once, the others' figures are behind its own for a fraction of that time.
const SLOW_ROUNDS: u32 = 20;

/// The longest that a leader which hands over stays out of elections: two leases for its last entries to cross a slow
/// link, and two for the others to miss it and campaign.
const STANDING_ASIDE: Duration = LEASE.saturating_mul(4);

/// The nodes that have applied an entry, and whether each still follows its era.
type Confirmations = BTreeMap<Address, bool>;

type Written = Result<ClientWriteResponse<Types>, RaftError<Types, ClientWriteError<Types>>>;

/// A change of voters counts as asked for until the call ends, however it ends.
struct Asking<'a>(MutexGuard<'a, Instant>);

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        *self.0 = Instant::now();
    }
}

impl Replica {
    fn not_leader(&self) -> ProposeError {
        ProposeError::NotLeader {
            leader: self.status.borrow().leader.clone().filter(|leader| *leader != self.me),
        }
    }

    fn raft(&self) -> Result<Raft, ProposeError> {
        self.running().map(|running| running.raft).ok_or_else(|| self.not_leader())
    }

    async fn written(
        &self,
        write: impl Future<Output = Written>,
        deadline: Instant,
    ) -> Result<(LogId, Encoded), ProposeError> {
        match timeout_at(deadline, write).await {
            Ok(Ok(response)) => Ok((response.log_id, response.data)),
            Ok(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => Err(self.not_leader()),
            _ => Err(ProposeError::Unknown),
        }
    }

    /// Returns once the command is committed, and applied here.
    pub async fn commit(
        &self,
        command: Encoded,
        deadline: Instant,
    ) -> Result<(LogId, Encoded), ProposeError> {
        let (log_id, output) = self.written(self.raft()?.client_write(command), deadline).await?;
        self.state.lock().since_roll_call = Some(log_id.clone());
        Ok((log_id, output))
    }

    pub(super) async fn commit_blank(&self, deadline: Instant) -> Result<LogId, ProposeError> {
        Ok(self.written(self.raft()?.write_blank(), deadline).await?.0)
    }

    /// Returns once this replica has applied all that was committed before the call.
    pub async fn catch_up(&self, deadline: Instant) -> Result<(), ProposeError> {
        let outcome = timeout_at(deadline, self.raft()?.ensure_linearizable(ReadPolicy::ReadIndex)).await;
        outcome.map_err(|_| ProposeError::Unknown)?.map(drop).map_err(|_| self.not_leader())
    }

    /// Returns once a quorum has applied the entry at `index`, which this replica has applied, and the log has passed
    /// the [fence](crate::fence).
    pub async fn confirm(&self, index: u64, deadline: Instant) -> Result<(), ProposeError> {
        let (roster, fence) = (self.roster(), &self.host.fence);
        let lineage = self.lineage();
        let answers = watch::Sender::new(Confirmations::new());
        let has_quorum = |so_far: &Confirmations| roster.is_quorum(|voter| so_far.contains_key(voter));
        let all_agree = |so_far: &Confirmations| {
            roster.halves.iter().flatten().all(|voter| so_far.get(voter) == Some(&true))
        };
        let shard_agrees = async {
            if !fence.is_wary() {
                drop(answers.subscribe().wait_for(has_quorum).await);
                sleep(GRACE).await;
                fence.note_late_voter();
            }
            let era = loop {
                match self.current_era().filter(|_| self.lineage() == lineage) {
                    Some(era) => break era,
                    None => sleep(CONFIRM_RETRY_PAUSE).await,
                }
            };
            fence.ask_shards(era, &WhichEra).await;
            drop(answers.subscribe().wait_for(has_quorum).await);
        };
        let is_open = fence.is_open();
        let voters_agree = self.confirm_among(roster.voters(), index, deadline, |so_far| {
            answers.send_replace(so_far.clone());
            has_quorum(so_far) && (is_open || all_agree(so_far))
        });
        tokio::select! {
            biased;
            outcome = voters_agree => outcome?,
            () = shard_agrees => {}
        }
        while !fence.is_clear(self.followed_era().or(lineage.map(|it| it.era)).unwrap_or_default()) {
            timeout_at(deadline, sleep(CONFIRM_RETRY_PAUSE)).await.map_err(|_| ProposeError::Unknown)?;
        }
        // The node may have given up its log meanwhile, and the entry with it.
        if self.lineage() == lineage { Ok(()) } else { Err(ProposeError::Unknown) }
    }

    /// As [`Self::confirm`], but with no fence.
    pub async fn until_quorum_has(&self, index: u64, deadline: Instant) -> Result<(), ProposeError> {
        let roster = self.roster();
        let has_quorum = |so_far: &Confirmations| roster.is_quorum(|voter| so_far.contains_key(voter));
        self.confirm_among(roster.voters(), index, deadline, has_quorum).await
    }

    async fn confirm_among(
        &self,
        nodes: BTreeSet<Address>,
        index: u64,
        deadline: Instant,
        suffice: impl Fn(&Confirmations) -> bool,
    ) -> Result<(), ProposeError> {
        let ask = |node: Address| async move {
            if node == self.me {
                self.wait_until_applied(index).await;
                return (node, self.answers_for_fence());
            }
            loop {
                match self.send(&node, Confirm { index }, deadline).await {
                    Ok(is_in_era) => return (node, is_in_era),
                    Err(_) => sleep(CONFIRM_RETRY_PAUSE).await,
                }
            }
        };
        let mut asked: FuturesUnordered<_> = nodes.into_iter().map(ask).collect();
        let mut so_far = Confirmations::new();
        let collect = async {
            while !suffice(&so_far) {
                let Some((node, is_in_era)) = asked.next().await else { return pending().await };
                so_far.insert(node, is_in_era);
            }
        };
        timeout_at(deadline, collect).await.map_err(|_| ProposeError::Unknown)
    }

    /// Returns once this replica may count towards confirming the entry.
    pub(super) async fn wait_until_applied(&self, index: u64) {
        let _ = self.status.subscribe().wait_for(|status| status.ready).await;
        let _ = self.storage.machine.applied_count().wait_for(|count| *count > index).await;
    }

    pub(super) async fn change_voters(
        &self,
        target: &BTreeSet<Address>,
        deadline: Instant,
    ) -> Result<(), Refusal> {
        // Before the change counts as asked for, so that a learner which has died is dropped.
        for newcomer in target.difference(&self.roster().voters()) {
            let absent = |error| Refusal::NotReady(format!("{newcomer} can't join: {error}"));
            let answer = self.ask_holding(newcomer, deadline.min(Instant::now() + ABANDONED_CHANGE)).await;
            self.check_not_outdated_by(&answer.map_err(absent)?)?;
        }
        let _asking = Asking(self.changing_voters.lock().await);
        // An earlier leader's step may still be in the log, and this node may no longer lead.
        self.catch_up(deadline).await?;
        while self.take_step(target, deadline).await? {}
        Ok(())
    }

    /// Commits the next roster towards `target`. Returns false if there is none.
    async fn take_step(&self, target: &BTreeSet<Address>, deadline: Instant) -> Result<bool, Refusal> {
        let applied = self.storage.machine.applied().clone();
        let (current, current_id) = (&applied.roster, applied.membership.log_id().clone());
        let Some(next) = current.step_towards(target) else { return Ok(false) };
        let index = current_id.as_ref().map_or(0, |log_id| log_id.index);
        // Barriers go by applied rosters. So a quorum of this one must have applied it, before the next
        // lets a different quorum acknowledge writes. This also passes the fence.
        self.confirm(index, deadline).await?;
        if next.halves.len() > 1 {
            // A joint roster can't be left without a quorum of the new half, so that must be working.
            let (newcomers, new_half) = (target - &current.voters(), Roster::of(target.clone()));
            let work = |ready: &Confirmations| {
                newcomers.iter().all(|it| ready.contains_key(it))
                    && new_half.is_quorum(|it| ready.contains_key(it))
            };
            let behind = |_| Refusal::NotReady("the new voters have not caught up".into());
            self.confirm_among(target.clone(), index, deadline, work).await.map_err(behind)?;
        }
        if next.voters().len() == 1 && next.voters() != current.voters() {
            timeout_at(deadline, self.announce_sole_voter(next.voters()))
                .await
                .map_err(|_| Refusal::NotReady("no shard has heard of the sole voter".into()))?;
        }
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: current_id };
        let raft = self.raft()?;
        self.written(raft.append_membership((&next).into(), EntryPayload::Blank, [unchanged]), deadline)
            .await?;
        tracing::info!(group = %self.group, roster = ?next, "changed a Raft group's members");
        Ok(true)
    }

    /// The upkeep that openraft leaves to its user.
    pub(super) async fn tend(&self, raft: &Raft) -> Result<Infallible, Fatal<Types>> {
        let mut uncalled_rounds = 0;
        let mut slow_rounds = 0;
        loop {
            sleep(HEARTBEAT).await;
            let is_reached = self.is_called_by_quorum() && !self.is_cut_off_from_gateways();
            uncalled_rounds = if is_reached { 0 } else { uncalled_rounds + 1 };
            if self.storage.log.contents().bytes > self.host.retention.log_bytes {
                raft.trigger().snapshot().await?;
                let applied = self.storage.machine.applied().log_id.clone();
                raft.trigger().purge_log(applied.map_or(0, |log_id| log_id.index)).await?;
            }
            // This goes by Raft's role and not by `leading`, which lapses again and again over slow links.
            let quicker = if raft.is_leader() { self.quicker_voters() } else { BTreeSet::new() };
            slow_rounds = if quicker.is_empty() { 0 } else { slow_rounds + 1 };
            if self.status.borrow().leading.is_none() {
                continue;
            }
            if self.storage.log.is_stalled() || uncalled_rounds >= UNCALLED_ROUNDS {
                self.stand_aside(raft, |_| true).await;
            } else if slow_rounds >= SLOW_ROUNDS {
                slow_rounds = 0;
                tracing::warn!(group = %self.group, "this node's links or cores are slow, so it hands over the lead");
                self.stand_aside(raft, |voter| quicker.contains(voter)).await;
            } else if let Ok(last_asked) = self.changing_voters.try_lock()
                && let roster = self.roster()
                && let Some(voters) = roster.halves.last()
                && (roster.halves.len() > 1 || last_asked.elapsed() > ABANDONED_CHANGE)
            {
                // After a failure the next round tries again.
                let _ = self.take_step(voters, Instant::now() + 2 * LEASE).await;
            }
        }
    }

    /// A leader whose own calls are answered keeps its place in Raft, even if nobody can call it with a write.
    fn is_called_by_quorum(&self) -> bool {
        let (roster, greetings) = (self.roster(), self.host.greetings.lock());
        roster.is_quorum(|voter| {
            *voter == self.me || greetings.get(voter).is_some_and(|greeted| greeted.elapsed() < LEASE)
        })
    }

    /// Whether gateways reach another voter, and not this one.
    fn is_cut_off_from_gateways(&self) -> bool {
        !self.host.contact.is_in_touch(&self.me)
            && self.roster().voters().iter().any(|voter| self.host.contact.is_in_touch(voter))
    }

    /// The voters that would commit far sooner. One that no gateway reaches is left out, since it would hand back.
    fn quicker_voters(&self) -> BTreeSet<Address> {
        let contact = &self.host.contact;
        let voters = self.roster().voters();
        let has_gateways = voters.iter().any(|voter| contact.is_in_touch(voter));
        let mut quicker = self.host.round_trips.far_quicker(&voters, &self.me);
        quicker.retain(|voter| !has_gateways || contact.is_in_touch(voter));
        quicker
    }

    /// Hands over, and does not campaign meanwhile. An heir that still lacks the last entry ignores the request, and
    /// openraft would then have this node campaign before the others do, and win back the lead.
    async fn stand_aside(&self, raft: &Raft, may_inherit: impl Fn(&Address) -> bool) {
        raft.runtime_config().elect(false);
        let _ = timeout(STANDING_ASIDE, self.hand_over(may_inherit)).await;
        raft.runtime_config().elect(true);
    }

    /// Asks a voter that `may_inherit` to lead: the one that is furthest along among those that gateways reach. Waits
    /// until another node leads.
    pub(super) async fn hand_over(&self, may_inherit: impl Fn(&Address) -> bool) {
        let Ok(raft) = self.raft() else { return };
        let metrics = raft.metrics().borrow_watched().clone();
        let is_alive = |voter: &Name| {
            let heard = metrics.heartbeat.as_ref().and_then(|heard| *heard.get(voter)?);
            // openraft dates an answer from when its heartbeat was sent.
            heard.is_some_and(|heard| {
                heard.elapsed() < LEASE + self.round_trip_to(&voter.0).unwrap_or_default()
            })
        };
        let others =
            metrics.membership_config.voter_ids().filter(|voter| voter.0 != self.me && may_inherit(&voter.0));
        let heir = others.filter(is_alive).max_by_key(|voter| {
            (
                self.host.contact.is_in_touch(&voter.0),
                metrics.replication.as_ref().and_then(|it| it.get(voter)),
            )
        });
        if let Some(heir) = heir
            && raft.trigger().transfer_leader(heir).await.is_ok()
        {
            let is_another = |leader: &Address| *leader != self.me;
            let _ = self
                .status
                .subscribe()
                .wait_for(|status| status.leader.as_ref().is_some_and(is_another))
                .await;
        }
    }
}
