//! What the map's leader does: in rounds, it turns all that it has heard into one change.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use tidemark_wire::{Address, Refusal, map::TrimPoint};
use tokio::time::{Instant, sleep};

use super::Keeper;
use crate::{
    HEARTBEAT_INTERVAL,
    plan::{self, Observations},
    roster::Roster,
};

/// Every change goes to every node, so rounds are further apart in a larger cluster.
const SHORTEST_ROUND: Duration = Duration::from_millis(50);
const ROUND_PER_NODE: Duration = Duration::from_micros(500);

/// The leader's clock moves in steps, so that a pause of its own is not held against the other nodes.
const CLOCK_STEP: Duration = Duration::from_millis(100);

/// After the whole cluster has restarted, how long the nodes get to report before the map is served again.
const ROLL_CALL: Duration = Duration::from_millis(1500);

const PROPOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// After this long, a change of voters is reported and asked for again. It goes on from where it was.
const VOTER_CHANGE_TIMEOUT: Duration = Duration::from_secs(20);
const VOTER_CHANGE_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Term {
    pub seen: Observations,
    pub trim_point: TrimPoint,
}

impl Keeper {
    pub(super) async fn lead(self: Arc<Self>) {
        let mut status = self.group.status();
        while let Ok(term) =
            status.wait_for(|status| status.leading.is_some()).await.map(|status| status.leading)
        {
            let seen = Observations::after(self.absences.lock().clone());
            *self.term.lock() = Some(Term { seen, trim_point: TrimPoint::default() });
            tokio::select! {
                biased;
                _ = status.wait_for(|status| status.leading != term) => {}
                _ = self.keep_time() => {}
                _ = self.decide_in_rounds() => {}
                _ = self.change_voters() => {}
                _ = self.let_in_newcomers() => {}
            }
            *self.term.lock() = None;
        }
    }

    pub(super) fn with_term<T>(&self, action: impl FnOnce(&mut Term) -> T) -> T {
        action(self.term.lock().as_mut().expect("the leader's work ends before its term is cleared"))
    }

    /// Runs whether or not this node leads. It counts in steps too.
    pub(super) async fn count_absences(self: Arc<Self>) {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let _ = self.read(|history| self.absences.lock().advance(&history.roster, HEARTBEAT_INTERVAL));
        }
    }

    async fn keep_time(&self) -> Infallible {
        loop {
            sleep(CLOCK_STEP).await;
            if self.read(|_| ()).is_ok() {
                self.with_term(|term| term.seen.advance(CLOCK_STEP));
            }
        }
    }

    async fn decide_in_rounds(&self) -> Infallible {
        loop {
            if let Err(error) = self.advance_level(Instant::now() + PROPOSE_TIMEOUT).await {
                tracing::debug!(%error, "the level was not changed");
            }
            if let Err(error) =
                self.change(Instant::now() + PROPOSE_TIMEOUT, |roster| self.decide(roster)).await
            {
                tracing::debug!(%error, "the map was not changed");
            }
            let nodes = self.read(|history| history.roster.nodes.len()).unwrap_or(0);
            sleep(SHORTEST_ROUND + ROUND_PER_NODE * nodes as u32).await;
        }
    }

    fn decide(&self, roster: &Roster) -> Result<Roster, Refusal> {
        let voters = self.group.status().borrow().voters.clone();
        self.with_term(|Term { seen, trim_point }| {
            // No leader has recorded this node since it started, so there may have been no leader for a long
            // time. No voter serves the map until this round is saved.
            if !self.is_current(roster) {
                if !seen.has_heard_all(roster) && seen.listened() < ROLL_CALL {
                    return Err(Refusal::NotReady("waiting for the nodes to report".into()));
                }
                seen.distrusts_saved_states = true;
            }
            seen.prune(roster);
            plan::follow_checkpoints(roster, seen);
            *trim_point = plan::trim_point(roster, seen);
            Ok(plan::next_roster(roster, seen, &voters))
        })
    }

    /// `None` unless a change is under way.
    fn wanted_voters(&self) -> Option<BTreeSet<Address>> {
        self.read(|history| history.roster.voters_changing.then(|| history.roster.voters())).ok().flatten()
    }

    /// Makes the four groups' voters those of the roster.
    async fn change_voters(&self) -> Infallible {
        loop {
            sleep(VOTER_CHANGE_PAUSE).await;
            let Some(voters) = self.wanted_voters() else { continue };
            let outdated = async {
                while self.wanted_voters().as_ref() == Some(&voters) {
                    sleep(VOTER_CHANGE_PAUSE).await;
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.voter.change_voters(voters.clone(), Instant::now() + VOTER_CHANGE_TIMEOUT) => outcome,
                () = outdated => continue,
            };
            if let Err(error) = outcome {
                tracing::warn!(%error, ?voters, "the voters have not been changed yet");
                continue;
            }
            let finish =
                |roster: &Roster| Ok(Roster { voters_changing: roster.voters() != voters, ..roster.clone() });
            // If this isn't saved, the next turn finds the groups already changed and tries again.
            let _ = self.change(Instant::now() + PROPOSE_TIMEOUT, finish).await;
        }
    }
}
