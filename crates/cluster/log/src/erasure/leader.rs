//! Takes each erasure through its phases, while this node leads the keyword index.
//!
//! Each phase is recorded by the sequencer once its work is done, and that work is safe to repeat. So a new leader
//! simply does the recorded phase again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use tidemark_consensus::Group;
use tidemark_core::{Commits, Index, Partition, Timestamp, limits::MAX_BATCH_OPS};
use tidemark_wire::{
    Address, Refusal,
    erasure::{Cleanness, Erasure, Erasures, FindSealed, Goal, Phase, SealedFound, Step},
    log::Rejection,
    map::{ClusterMap, Member, Role},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::last_expiry;
use crate::{LogClient, LogError, Submission, sequencer::State};

/// Half of the day within which sealed content is promised to go, which leaves the rest for the work.
pub const DEFAULT_ERASURE_INTERVAL: Duration = Duration::from_secs(12 * 3600);

const PAUSE: Duration = Duration::from_millis(500);
const CALL_TIME: Duration = Duration::from_secs(10);
/// Allows for a pass over a large partition's rows, at a low priority.
const SURVEY_TIME: Duration = Duration::from_secs(30);
/// The most deletes for each index in one reply to a survey. They take 2.4 MB.
const SURVEYED_DELETES: u32 = 100_000;
/// Between two surveys, while an earlier version's codebook is being replaced.
const CODEBOOK_PAUSE: Duration = Duration::from_secs(5);
/// One in this many of a partition's replicas rewrites its files at a time, and at least one.
const REPLICAS_A_TURN: usize = 3;
/// A node that is up, but cut from this leader for so long, counts as away. It hears of the erasure from other voters.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// Longer than the log takes to let go of batches that the shards have saved.
const HELD_UP_AFTER: Duration = Duration::from_secs(90);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Log(#[from] LogError),
}

pub struct Leader {
    pub group: Group<State>,
    pub client: LogClient,
    pub map: watch::Receiver<Arc<ClusterMap>>,
    /// From the beginning of one erasure to that of the next, unless a command begins one.
    pub interval: watch::Receiver<Duration>,
}

/// What the nodes have last said of a goal.
#[derive(Default)]
struct Roll {
    goal: Option<Goal>,
    clean: BTreeSet<Address>,
    turns: BTreeSet<Address>,
    silent_since: BTreeMap<Address, Instant>,
    /// How many calls in a row have found every node clean or away.
    clean_calls: u32,
    /// Since when every call has found a node that waits, and none that rewrites.
    waiting_since: Option<Instant>,
}

/// Why the nodes are asked.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Finish,
    /// For an [`Extension`] of this recorded goal. Log nodes get turns too, so that a replica which stays behind keeps no
    /// archive for ever.
    Extend(Goal),
    /// The erasure has finished, so only those are asked that have not been found clean.
    FollowUp,
}

/// A later goal than that of the recorded erasure, which some node holds up. It is recorded nowhere, and ends when that
/// erasure finishes. The next one is then due.
struct Extension {
    number: u64,
    /// The keyword index's `elapsed_ms` when it began.
    began_ms: u64,
    goal: Goal,
}

impl Roll {
    /// Notes a node's reply, and says whether it has long been out of reach.
    fn is_cut_off(&mut self, node: &Member, reply: Option<&Cleanness>) -> bool {
        if !matches!(reply, Some(Cleanness::Silent(_))) {
            self.silent_since.remove(&node.address);
            return false;
        }
        self.silent_since.entry(node.address.clone()).or_insert_with(Instant::now).elapsed()
            >= LONGEST_SILENCE
    }
}

fn soon() -> Instant {
    Instant::now() + CALL_TIME
}

impl Leader {
    pub async fn run(self) {
        let (mut roll, mut extension) = (Roll::default(), None);
        loop {
            sleep(PAUSE).await;
            let Some(number) = self.led() else {
                (roll, extension) = (Roll::default(), None);
                continue;
            };
            let replaced = async {
                while self.led() == Some(number) {
                    sleep(PAUSE).await;
                }
            };
            let outcome = tokio::select! {
                biased;
                outcome = self.advance(&mut roll, &mut extension) => outcome,
                () = replaced => Ok(()),
            };
            if let Err(error) = outcome {
                tracing::warn!(%error, "an erasure is held up; trying again");
                sleep(4 * PAUSE).await;
            }
        }
    }

    /// The number of the latest erasure, or 0, while this node leads.
    fn led(&self) -> Option<u64> {
        let number = self.group.read(|state| state.erasures().latest.as_ref().map_or(0, |it| it.number));
        self.group.status().borrow().leading.map(|_| number)
    }

    async fn advance(&self, roll: &mut Roll, extension: &mut Option<Extension>) -> Result<(), Failure> {
        let (Erasures { latest, required, queued, .. }, now) =
            self.group.read(|state| (state.erasures().clone(), state.newest()));
        let is_due = |last_ms| Duration::from_millis(now.elapsed_ms - last_ms) >= *self.interval.borrow();
        let running = latest.as_ref().filter(|it| !matches!(it.phase, Phase::Finished(..)));
        if running.is_none() && is_due(latest.as_ref().map_or(0, |it| it.began_ms)) {
            let seals = self.client.commit_nothing(soon()).await?;
            return Ok(self
                .client
                .take_erasure_step(Step::Begin { seals, ends_holds: false }, soon())
                .await?);
        }
        let Some(erasure) = latest else { return Ok(()) };
        let number = erasure.number;
        extension.take_if(|it| it.number != number);
        let phase = match erasure.phase {
            Phase::Deleting => {
                self.end_holds(&erasure).await?;
                Phase::Expiring { cut: self.spread_deletes(erasure.seals).await? }
            }
            Phase::Expiring { cut } => {
                self.expire(cut).await?;
                // An expired commit can still be held again while another hold has it.
                while self.end_holds(&erasure).await? {}
                let earlier = required.map(|goal| goal.forced).unwrap_or_default();
                let forced = if erasure.ends_holds { erasure.seals } else { earlier };
                Phase::Cleaning(Goal { cut, forced, settled: self.client.commit_nothing(soon()).await? })
            }
            Phase::Cleaning(goal) => {
                let (asked, began_ms, purpose) = match extension {
                    None => (goal, erasure.began_ms, Purpose::Finish),
                    Some(it) => (it.goal, it.began_ms, Purpose::Extend(goal)),
                };
                // It takes two clean calls in a row, since a node that was found clean may then have copied from one that
                // was asked later.
                if self.call_roll(asked, roll, purpose).await < 2 {
                    if (is_due(began_ms) || queued.0.is_some_and(|it| it.began_ms > began_ms))
                        && roll.waiting_since.take_if(|since| since.elapsed() >= HELD_UP_AFTER).is_some()
                        && let Some(goal) = self.extend(number, goal).await?
                    {
                        *extension = Some(Extension { number, began_ms: now.elapsed_ms, goal });
                    }
                    return Ok(());
                }
                Phase::Finished(goal, Timestamp::default())
            }
            Phase::Finished(goal, _) => {
                self.call_roll(goal, roll, Purpose::FollowUp).await;
                return Ok(());
            }
        };
        self.client.take_erasure_step(Step::Enter { number, phase }, soon()).await?;
        tracing::info!(number, ?phase, "an erasure has moved on");
        Ok(())
    }

    /// Does an automatic erasure's work up to its goal, so that the nodes which can will erase the later seals too.
    async fn extend(&self, number: u64, held_up: Goal) -> Result<Option<Goal>, Failure> {
        let cut = self.spread_deletes(self.client.commit_nothing(soon()).await?).await?;
        self.expire(cut).await?;
        let goal = Goal { cut, settled: self.client.commit_nothing(soon()).await?, ..held_up };
        // A node that has passed a cut does nothing more for an earlier one, so the next erasure's must come after this.
        let is_latest = self.client.erasures(soon()).await?.latest.is_some_and(|it| it.number == number);
        tracing::warn!(number, ?goal, "an erasure is held up; the other nodes go on with later seals");
        Ok(is_latest.then_some(goal))
    }

    /// Has each index delete the sealed rows that it still holds. Returns commits at which none does, and at
    /// which no codebook in use can have a copy of one.
    async fn spread_deletes(&self, seals: Commits) -> Result<Commits, Failure> {
        let request = FindSealed { seals, holds: Vec::new(), limit: SURVEYED_DELETES };
        let serving = self.map.borrow().serving();
        for partition in serving.partitions() {
            let (mut applied, mut has_more) = (seals, true);
            while std::mem::take(&mut has_more) {
                let found = self.survey(partition, applied, &request).await?;
                if found.has_old_codebook() {
                    tracing::info!("an erasure waits for the dense rows to move to a new codebook");
                    sleep(CODEBOOK_PAUSE).await;
                    has_more = true;
                }
                for (index, deletes) in found.deletes.iter() {
                    has_more |= deletes.len() == request.limit as usize;
                    for deletes in deletes.chunks(MAX_BATCH_OPS) {
                        let submission = Submission { deletes: deletes.to_vec(), ..Submission::default() };
                        applied[index] = self.client.submit(index, submission, soon()).await?.commit;
                        sleep(PAUSE).await;
                    }
                }
            }
        }
        Ok(self.client.commit_nothing(soon()).await?)
    }

    /// Asks until a replica has applied these commits. Beginning the phase again would name newer ones, which a replica
    /// that lags steadily would never reach in time.
    async fn survey(
        &self,
        partition: Partition,
        applied: Commits,
        request: &FindSealed,
    ) -> Result<SealedFound, Refusal> {
        loop {
            let outcome = self.client.survey(partition, applied, request, Instant::now() + SURVEY_TIME).await;
            let is_serving = self.map.borrow().serving().partitions().any(|it| it == partition);
            match outcome {
                Err(error) if is_serving => tracing::warn!(%error, "an erasure is held up; trying again"),
                outcome => return outcome,
            }
            sleep(4 * PAUSE).await;
        }
    }

    /// Lists and then ends the holds that keep sealed content, if the erasure may. Returns whether there were any.
    async fn end_holds(&self, erasure: &Erasure) -> Result<bool, Failure> {
        if !erasure.ends_holds {
            return Ok(false);
        }
        let cut = if let Phase::Expiring { cut } = erasure.phase { Some(cut) } else { None };
        let (holds, _) = self
            .client
            .holds_keeping_sealed(erasure.seals, erasure.seals, cut, Instant::now() + SURVEY_TIME)
            .await?;
        for holds in holds.chunks(256) {
            let step = Step::ListHolds { number: erasure.number, holds: holds.to_vec() };
            self.client.take_erasure_step(step, soon()).await?;
            try_join_all(holds.iter().map(|hold| self.end_hold(&hold.id, erasure))).await?;
        }
        Ok(!holds.is_empty())
    }

    async fn end_hold(&self, id: &str, erasure: &Erasure) -> Result<(), LogError> {
        tracing::info!(target: "audit", subject = ?id, erasure = erasure.number, "about to end hold");
        match self.client.release_hold(id, None, soon()).await {
            Ok(()) | Err(LogError::Rejected(Rejection::NotFound)) => {}
            Err(error) => return Err(error),
        }
        tracing::info!(target: "audit", subject = ?id, erasure = erasure.number, outcome = %"done", "end hold");
        Ok(())
    }

    /// Returns once the commits before `cut` have expired, and so have the batches that were stored by then.
    async fn expire(&self, cut: Commits) -> Result<(), Failure> {
        self.client.hurry_to(cut.map(|&commit| last_expiry(commit))).await?;
        for index in Index::ALL {
            while self.client.status(index, soon()).await?.floor < cut[index] {
                sleep(PAUSE).await;
            }
        }
        Ok(())
    }

    /// Asks the nodes to reach a goal. Returns how many calls in a row have found that none holds up the recorded erasure.
    async fn call_roll(&self, goal: Goal, roll: &mut Roll, purpose: Purpose) -> u32 {
        if roll.goal != Some(goal) {
            *roll = Roll { goal: Some(goal), ..Roll::default() };
        }
        let map = self.map.borrow().clone();
        let is_asked = |node: &&Member| purpose != Purpose::FollowUp || !roll.clean.contains(&node.address);
        let nodes = Vec::from_iter(map.members.iter().filter(is_asked).cloned());
        let replies = self.client.cleanness(goal, &nodes, |node| roll.turns.contains(node)).await;
        let is_rewriting = replies.contains(&Some(Cleanness::Rewriting));
        let mut taken = BTreeMap::<Partition, usize>::new();
        let mut unclean_nodes = Vec::new();
        roll.turns.clear();
        for (node, reply) in nodes.into_iter().zip(replies) {
            if roll.is_cut_off(&node, reply.as_ref()) {
                continue;
            }
            match (reply, node.partition) {
                (None, _) => {}
                (Some(Cleanness::Clean | Cleanness::HasOldCodebook(_)), _) => {
                    roll.clean.insert(node.address);
                }
                (Some(unclean), partition) => {
                    let takes_turns = node.role != Role::Log || matches!(purpose, Purpose::Extend(_));
                    let has_turn =
                        partition.filter(|_| unclean == Cleanness::Rewriting).is_none_or(|partition| {
                            let taken = taken.entry(partition).or_default();
                            *taken += 1;
                            *taken <= (map.holders(partition).count() / REPLICAS_A_TURN).max(1)
                        });
                    roll.turns.extend((takes_turns && has_turn).then(|| node.address.clone()));
                    unclean_nodes.push((node, unclean));
                }
            }
        }
        let is_done = match purpose {
            Purpose::Extend(recorded) => self.have_reached(recorded, unclean_nodes).await,
            Purpose::Finish | Purpose::FollowUp => unclean_nodes.is_empty(),
        };
        roll.clean_calls = if is_done { roll.clean_calls + 1 } else { 0 };
        if is_rewriting || roll.clean_calls > 0 {
            roll.waiting_since = None;
        } else {
            roll.waiting_since.get_or_insert_with(Instant::now);
        }
        roll.clean_calls
    }

    /// Whether the nodes that gave these replies about a later goal have all reached this one.
    async fn have_reached(&self, goal: Goal, unclean: Vec<(Member, Cleanness)>) -> bool {
        // Waiting twice for a silent node would let the others' turns run out.
        if unclean.iter().any(|(_, reply)| matches!(reply, Cleanness::Silent(_))) {
            return false;
        }
        let nodes = Vec::from_iter(unclean.into_iter().map(|(node, _)| node));
        let replies = self.client.cleanness(goal, &nodes, |_| false).await;
        replies.iter().all(|reply| matches!(reply, Some(Cleanness::Clean | Cleanness::HasOldCodebook(_))))
    }
}
