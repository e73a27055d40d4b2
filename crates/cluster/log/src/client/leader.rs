//! Calls to an index's sequencer.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidemark_consensus::Mandate;
use tidemark_core::{Commit, CommitStamp, Index, Waiver};
use tidemark_rpc::Detoured;
use tidemark_wire::{
    Address, Call, Refusal,
    log::{Action, Decision, GetSequencer, Leads, Order, Rejection, SequencerStatus, Submit},
    map::{Member, NodeState, Role},
};
use tokio::time::{Instant, sleep_until, timeout};

use super::{LogClient, LogError, peers::RETRY_PAUSE, refusal};
use crate::{
    ForLeader, placement,
    sequencer::{ORDER_LIFETIME_COMMITS, SHORTEST_GAP},
};

/// Several commits' time. After it, other voters are asked whether the leader has changed.
const LEADER_PATIENCE: Duration = Duration::from_millis(200);

/// An expiry reckoned from a commit this old still leaves five sixths of an order's lifetime.
const COMMIT_FRESH_FOR: Duration = Duration::from_secs(5);

/// A client that passes no barriers for other ends passes one this often, while it has calls for the leader.
const MANDATE_FRESH_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Leader {
    /// When a barrier was last begun for a mandate's sake.
    renewed: Mutex<Option<Instant>>,
    address: Mutex<Option<Address>>,
    /// A commit, and a moment before it was replaced.
    recent: Mutex<Option<(Commit, Instant)>>,
    last_step: Mutex<Commit>,
}

/// The last commit that an order may land in.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LastCommit {
    pub commit: Commit,
    /// The last [step](tidemark_core::Steps) that was known when a client's number was turned into `commit`.
    pub known_step: Commit,
}

pub struct Asked<R> {
    pub reply: Result<R, Refusal>,
    /// Whether a leader may have acted on an attempt other than the one that `reply` answers.
    pub in_doubt: bool,
}

impl LogClient {
    pub async fn status(&self, index: Index, deadline: Instant) -> Result<SequencerStatus, Refusal> {
        let asked = Instant::now();
        let status = self.ask_leader(index, &GetSequencer { index }, deadline).await.reply?;
        *self.indexes[index].leader.recent.lock() = Some((status.saved.commit, asked));
        Ok(status)
    }

    /// Stops a writer's watermark from counting.
    pub async fn remove_writer(
        &self,
        index: Index,
        name: &str,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        self.order(index, Action::RemoveWriter(name.into()), deadline).await
    }

    /// Replaces the index's waiver, or with `None` lifts it.
    pub async fn waive(
        &self,
        index: Index,
        waiver: Option<Waiver>,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        self.order(index, Action::Waive(waiver), deadline).await
    }

    /// Keeps the records after `copied` for the follower `name`, to be read with [`Self::kept_records`].
    /// `None` removes the follower.
    pub async fn follow(
        &self,
        index: Index,
        name: &str,
        copied: Option<Commit>,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        let (name, newest) = (name.into(), self.env.program().newest);
        let action = match copied {
            Some(copied) => Action::FollowUpTo { name, copied, newest },
            None => Action::Follow { name, copied },
        };
        self.order(index, action, deadline).await
    }

    pub(super) async fn order(
        &self,
        index: Index,
        action: Action,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        let last = self.last_commit.filter(|&(bounded, _)| bounded == index).map(|(_, last)| last);
        let expires = self.expiry(index, last, deadline).await?;
        let order = Arc::new(Order { id: self.env.random_id(), expires, action });
        self.send_order(
            Submit {
                index,
                order,
                leads: Leads::new(),
                puts: Vec::new(),
                checks: Vec::new(),
                known_step: last.map(|last| last.known_step),
            },
            deadline,
        )
        .await
    }

    /// The expiry for an order that starts now.
    pub(super) async fn expiry(
        &self,
        index: Index,
        last: Option<LastCommit>,
        deadline: Instant,
    ) -> Result<Commit, LogError> {
        let recent =
            self.indexes[index].leader.recent.lock().filter(|(_, at)| at.elapsed() < COMMIT_FRESH_FOR);
        let commit = match recent {
            Some((commit, _)) => commit,
            None => self.status(index, deadline).await.map_err(LogError::NotSaved)?.saved.commit,
        };
        // Once it is sent, a second copy to a slow leader would leave in doubt an order that never could have landed.
        if last.is_some_and(|last| last.commit <= commit) {
            return Err(LogError::NotSaved(Refusal::DeadlinePassed));
        }
        let expires = Commit(commit.0 + ORDER_LIFETIME_COMMITS);
        Ok(last.map_or(expires, |last| last.commit.min(expires)))
    }

    /// Whether the index is known to need longer than `time` to pass `commit`, unless its numbers jump.
    pub fn is_further_than(&self, index: Index, commit: Commit, time: Duration) -> bool {
        self.indexes[index].leader.recent.lock().is_some_and(|(recent, at)| {
            commit.0 > recent.0 + (at.elapsed() + time).div_duration_f64(SHORTEST_GAP) as u64
        })
    }

    /// The index's last [step](tidemark_core::Steps), as of every order that this client has had saved.
    pub fn last_step(&self, index: Index) -> Commit {
        *self.indexes[index].leader.last_step.lock()
    }

    pub(super) async fn send_order(
        &self,
        submit: Submit,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        let _place = self.indexes[submit.index].ordering.enter(1, deadline).await?;
        let asked = Instant::now();
        self.settle(submit.index, self.ask_leader(submit.index, &submit, deadline).await, asked)
    }

    /// What became of an order that was first sent at `asked`.
    pub(super) fn settle(
        &self,
        index: Index,
        Asked { reply, in_doubt }: Asked<Decision>,
        asked: Instant,
    ) -> Result<CommitStamp, LogError> {
        let Leader { recent, last_step, .. } = &self.indexes[index].leader;
        if let Ok(decision) = &reply {
            let mut last_step = last_step.lock();
            *last_step = decision.last_step.max(*last_step);
        }
        let refusal = match reply.map(|decision| decision.outcome) {
            Ok(Ok(stamp)) => {
                *recent.lock() = Some((stamp.commit, asked));
                return Ok(stamp);
            }
            Ok(Err(Rejection::OrderExpired)) => {
                *recent.lock() = None;
                Refusal::DeadlinePassed
            }
            Ok(Err(Rejection::MetOtherPuts(found))) => return Err(LogError::TurnedAway { found, in_doubt }),
            Ok(Err(rejection)) => return Err(rejection.into()),
            Err(_) if in_doubt && self.lacks_witnesses() => Refusal::InDoubt(
                "a write needs every voter or any one shard, and a voter and all shards are down; start one of them".into(),
            ),
            Err(refusal) => refusal,
        };
        Err(if in_doubt { LogError::Unknown(refusal) } else { LogError::NotSaved(refusal) })
    }

    /// Whether the map shows that the log can't pass the [fence](tidemark_consensus::Fence).
    fn lacks_witnesses(&self) -> bool {
        let (map, is_down) = (self.map(), |node: &Member| node.state == NodeState::Down);
        map.members.iter().any(|node| node.voter && is_down(node)) && map.with_role(Role::Shard).all(is_down)
    }

    /// What the index's leader must have. An old mandate will do if the voters are slow to give a new one.
    async fn mandate(&self, index: Index, deadline: Instant) -> Result<Mandate, Refusal> {
        let is_fresh = |since: Instant| since.elapsed() < MANDATE_FRESH_FOR;
        let renewed = &self.indexes[index].leader.renewed;
        match self.barrier.mandate(index) {
            Some((mandate, settled)) if is_fresh(settled) || renewed.lock().is_some_and(is_fresh) => {
                return Ok(mandate);
            }
            Some(_) => {
                *renewed.lock() = Some(Instant::now());
                let (client, deadline) = (self.clone(), Instant::now() + MANDATE_FRESH_FOR);
                let renewal =
                    self.env.spawn(async move { drop(client.renew_mandate(index, deadline).await) });
                let _ = timeout(LEADER_PATIENCE * 3 / 4, renewal).await;
            }
            None => self.renew_mandate(index, deadline.min(Instant::now() + MANDATE_FRESH_FOR)).await?,
        }
        let forgotten = || Refusal::NotReady("this node has just been adopted by a forced log".into());
        Ok(self.barrier.mandate(index).ok_or_else(forgotten)?.0)
    }

    async fn renew_mandate(&self, index: Index, deadline: Instant) -> Result<(), Refusal> {
        self.barrier.set_seeds(placement::voters(&self.map()));
        self.barrier
            .renew_mandate(index, deadline)
            .await
            .map_err(|error| Refusal::NotReady(error.to_string()))
    }

    async fn ask_node<C: Call + Clone>(
        &self,
        node: &Address,
        index: Index,
        request: &C,
        deadline: Instant,
    ) -> Asked<C::Reply> {
        let request = match self.mandate(index, deadline).await {
            Ok(mandate) => ForLeader { index, mandate: Some(mandate), request: request.clone() },
            Err(refusal) => return Asked { reply: Err(refusal), in_doubt: false },
        };
        let Detoured { outcome, was_sent_twice } =
            self.detours.call(node, || placement::voters(&self.map()), &request, deadline).await;
        Asked { reply: outcome.map_err(|error| refusal(node, error)), in_doubt: was_sent_twice }
    }

    /// Sends `request` until a leader answers. An attempt that is merely slow is left running while the next
    /// node is tried, so neither a silent leader nor a slow one holds up the caller longer than it must.
    pub(super) async fn ask_leader<C: Call + Clone>(
        &self,
        index: Index,
        request: &C,
        deadline: Instant,
    ) -> Asked<C::Reply> {
        let known = &self.indexes[index];
        let mut likeliest = known.leader.address.lock().clone();
        let (mut attempts, mut pending) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut due, mut untried) = (Instant::now(), Vec::new());
        let (mut failures, mut in_doubt) = (0, false);
        let mut cause = format!("the {index} index's leader did not answer in time");
        while Instant::now() < deadline {
            if Instant::now() >= due {
                let node = likeliest.take().filter(|node| !pending.contains(node)).or_else(|| {
                    if untried.is_empty() {
                        untried = known.slow_for_records.voters_first(&self.map(), &self.salt);
                        untried.retain(|node| !pending.contains(node));
                        untried.reverse();
                    }
                    untried.pop()
                });
                if let Some(node) = node.filter(|node| pending.insert(node.clone())) {
                    attempts
                        .push(async move { (self.ask_node(&node, index, request, deadline).await, node) });
                }
                due = Instant::now() + LEADER_PATIENCE;
            }
            let (Asked { reply, in_doubt: was_sent_twice }, node) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = sleep_until(due.min(deadline)) => continue,
            };
            pending.remove(&node);
            in_doubt |= was_sent_twice;
            match reply {
                Ok(_) | Err(Refusal::Invalid(_) | Refusal::DiskFull) => {
                    *known.leader.address.lock() = Some(node);
                    return Asked { reply, in_doubt: in_doubt || !pending.is_empty() };
                }
                Err(Refusal::NotLeader { leader: None }) => {
                    cause = format!("the {index} index has no leader; most of its voters must be running");
                }
                // The leader has the request, and is slow or has only just fallen silent.
                Err(Refusal::NotLeader { leader: Some(leader) }) if pending.contains(&leader) => {
                    due = Instant::now() + LEADER_PATIENCE / 2;
                    continue;
                }
                Err(Refusal::NotLeader { leader }) => likeliest = leader,
                Err(Refusal::Overloaded) => {
                    (likeliest, cause) = (Some(node), Refusal::Overloaded.to_string())
                }
                Err(Refusal::NotReady(why)) => cause = why,
                Err(Refusal::InDoubt(why)) => (in_doubt, cause) = (true, why),
                Err(_) => in_doubt = true,
            }
            // A dead node and then a redirect are the usual way to a leader. More means an election.
            failures += 1;
            due = Instant::now() + if failures <= 2 { Duration::ZERO } else { RETRY_PAUSE };
        }
        let in_doubt = in_doubt || !pending.is_empty();
        Asked {
            reply: Err(if in_doubt { Refusal::InDoubt(cause) } else { Refusal::NotReady(cause) }),
            in_doubt,
        }
    }
}
