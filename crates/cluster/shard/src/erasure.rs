//! A shard's part in an erasure: having its files [rewritten](crate::rewriting), and saying whether its disk is clean.
//!
//! While an erasure runs, its leader gives the replicas of a partition turns, and they go on serving. A replica that
//! has missed a finished one serves and lends nothing until it has cleaned itself.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_core::{Commits, SlotRange};
use tidemark_env::Lane;
use tidemark_rpc::Router;
use tidemark_store::{Shelf, Store};
use tidemark_wire::{
    Refusal,
    erasure::{Clean, Cleanness, FINISH_TIME, Goal, HasCopy, Survey},
    map::NodeState,
    parking::{GetReliance, Reliance},
};
use tokio::time::{Instant, sleep};

use crate::{
    recovery,
    replica::{Ended, Replica},
    rewriting::{Cleaned, Rewriter},
    shard::Shard,
    usage::Work,
};

const PAUSE: Duration = Duration::from_millis(250);
const CALL_TIME: Duration = Duration::from_secs(1);
/// Longer than the leader takes to call again, even if it waits for a node that is silent.
const TURN: Duration = Duration::from_secs(4);

/// What the shard has been told of erasures.
#[derive(Default)]
pub(crate) struct Duty(Mutex<Told>);

#[derive(Clone, Copy, Default)]
struct Told {
    newest: Option<Goal>,
    /// The cut of the last one that is known to have finished.
    required: Commits,
    /// The cut of one that the shard has let go on without it, and when it last did. It is owed while it may be finishing.
    excused: Option<(Commits, Instant)>,
    /// The cut that the last store had reached when it closed.
    erased: Commits,
    turn_ends: Option<Instant>,
    /// What the last rewrite met. The shard then takes no turn from the other replicas.
    obstacle: Option<Obstacle>,
    /// The cut that all the kept copies have reached, if there are any.
    kept: Option<Commits>,
}

#[derive(Clone, Copy)]
pub(crate) enum Obstacle {
    NeedsBytes(u64),
    FailedWrite,
}

impl Told {
    fn owed(&self) -> Commits {
        self.excused.map_or(self.required, |(cut, _)| cut.merge(self.required))
    }

    fn keeps_copy_before(&self, cut: Commits) -> bool {
        self.kept.is_some_and(|kept| !kept.reaches(&cut))
    }
}

impl Duty {
    fn note(&self, goal: Goal) {
        let newest = &mut self.0.lock().newest;
        *newest = newest.filter(|newest| newest.cut.reaches(&goal.cut)).or(Some(goal));
    }

    fn require(&self, goal: Goal) {
        self.note(goal);
        let required = &mut self.0.lock().required;
        *required = Commits::from_fn(|index| required[index].max(goal.cut[index]));
    }

    fn excuse(&self, goal: Goal) {
        let told = &mut *self.0.lock();
        told.excused = Some((told.owed().merge(goal.cut), Instant::now()));
    }

    pub fn note_closed(&self, store: &Store) {
        self.0.lock().erased = store.erased();
    }

    /// Whether an erasure is waiting for this shard, and has asked it to act.
    pub fn has_turn(&self) -> bool {
        self.0.lock().turn_ends.is_some_and(|end| Instant::now() < end)
    }

    /// Whether there is an erasure that the store has yet to go through.
    pub fn awaits(&self, store: &Store) -> bool {
        self.0.lock().newest.is_some_and(|goal| !store.erased().reaches(&goal.cut))
    }

    /// Takes the cut that each kept copy has reached.
    pub fn note_kept(&self, cuts: Vec<Commits>) {
        let least = |a: Commits, b: Commits| Commits::from_fn(|index| a[index].min(b[index]));
        self.0.lock().kept = cuts.into_iter().reduce(least);
    }

    /// Whether a kept copy has missed an erasure. The shard serves nothing until that copy is erased or gone.
    pub fn keeps_overdue_copy(&self) -> bool {
        let told = self.0.lock();
        told.keeps_copy_before(told.required)
    }

    /// The goal for a copy that has been through the cut `erased`, if it has missed an erasure.
    pub fn overdue_goal(&self, erased: Commits) -> Option<Goal> {
        let told = self.0.lock();
        told.newest.filter(|_| !erased.reaches(&told.required))
    }

    pub fn note_obstacle(&self, obstacle: Option<Obstacle>) {
        self.0.lock().obstacle = obstacle;
    }

    fn is_overdue(&self, store: &Store) -> bool {
        let told = *self.0.lock();
        !store.erased().reaches(&told.owed()) || told.keeps_copy_before(told.owed())
    }
}

pub(crate) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    shard.route(router, async |shard, Clean { goal, has_turn }, _| {
        shard.erasure.note(goal);
        if is_out_of_service(&shard) {
            shard.erasure.excuse(goal);
            if let Ok(replica) = shard.open_replica() {
                replica.update(|state| state.owes_erasure |= shard.erasure.is_overdue(&replica.store));
            }
            return Ok(Cleanness::Away);
        }
        if has_turn {
            shard.erasure.0.lock().turn_ends = Some(Instant::now() + TURN);
        }
        Ok(cleanness(&shard, goal).await)
    });
    shard.route(router, async |shard, HasCopy { slots }, _| Ok(has_copy(&shard, slots)));
    shard.route(router, async |shard, GetReliance(ticket), _| {
        let slots = shard.map().slots(ticket.partition);
        Ok(match *shard.parked.lock() {
            Some(parked) if parked == ticket => Reliance::NeedsFile,
            _ if has_copy(&shard, slots) => Reliance::HasCopy,
            _ => Reliance::HasNoCopy,
        })
    });
    shard.route(router, async |shard, Survey { slots, applied, request }, deadline| {
        let replica = shard.holding(slots)?;
        replica.reach(applied, request.seals, deadline).await?;
        let find = move || replica.store.find_sealed(&request).map_err(Refusal::from);
        shard.meter.run(Lane::Heavy, Work::Read, find).await
    });
}

fn has_copy(shard: &Shard, slots: SlotRange) -> bool {
    shard.open_replica().is_ok_and(|replica| replica.slots == slots && replica.state().caught_up)
        && !shard.health.is_failing()
}

/// Whether the disk fails, and the map has others serve.
fn is_out_of_service(shard: &Shard) -> bool {
    let is_relieved = |partition| shard.ready_replicas(partition).iter().any(|peer| *peer != shard.address);
    shard.health.is_failing()
        && shard.map().member(&shard.address).is_some_and(|me| me.state != NodeState::Ready)
        && shard.partition().is_none_or(is_relieved)
}

/// Asks the log which erasure must have been carried out, and stops the replica serving if it has missed that one.
/// Returns false if the log did not answer.
pub(crate) async fn look_up(shard: &Shard, replica: &Replica) -> bool {
    let asked = Instant::now();
    let Ok(erasures) = shard.log.erasures(asked + CALL_TIME).await else { return false };
    if let Some(goal) = erasures.required {
        shard.erasure.require(goal);
    }
    shard.erasure.0.lock().excused.take_if(|(_, when)| asked > *when + FINISH_TIME);
    replica.update(|state| state.owes_erasure = shard.erasure.is_overdue(&replica.store));
    true
}

/// Keeps the replica's files up to the newest goal.
pub(crate) async fn erase(shard: &Shard, replica: &Replica, cleaned: Option<Cleaned>) -> Ended {
    tokio::select! {
        biased;
        ended = reach_goals(shard, replica, cleaned) => ended,
        never = watch_voters(shard, replica) => match never {},
    }
}

/// A shard that is cut from the leaders alone still follows the log and serves, while erasures finish without it.
async fn watch_voters(shard: &Shard, replica: &Replica) -> Infallible {
    loop {
        sleep(4 * PAUSE).await;
        if let Some(goal) = shard.log.required_erasure(Instant::now() + CALL_TIME).await.goal {
            shard.erasure.require(goal);
            replica.update(|state| state.owes_erasure |= shard.erasure.is_overdue(&replica.store));
        }
        if shard.erasure.0.lock().excused.is_some() {
            look_up(shard, replica).await;
        }
    }
}

/// Whether an erasure has finished that the shard's last open store, or a kept one, had not been through. It waits until the
/// log answers.
pub(crate) async fn has_missed_one(shard: &Shard) -> bool {
    loop {
        let required = shard.log.required_erasure(Instant::now() + CALL_TIME).await;
        if required.is_sure {
            let told = *shard.erasure.0.lock();
            return required
                .goal
                .is_some_and(|goal| !told.erased.reaches(&goal.cut) || told.keeps_copy_before(goal.cut));
        }
        sleep(PAUSE).await;
    }
}

async fn reach_goals(shard: &Shard, replica: &Replica, cleaned: Option<Cleaned>) -> Ended {
    while !look_up(shard, replica).await {
        sleep(PAUSE).await;
    }
    loop {
        let newest = shard.erasure.0.lock().newest;
        if let Some(goal) = newest.filter(|goal| !replica.store.erased().reaches(&goal.cut)) {
            if let Err(ended) = (Rewriter { shard, replica, goal }).run(cleaned).await {
                return ended;
            }
            tracing::info!(cut = %goal.cut, "sealed content has been erased");
        }
        if replica.state().owes_erasure {
            replica.update(|state| state.owes_erasure = shard.erasure.is_overdue(&replica.store));
        }
        sleep(PAUSE).await;
    }
}

async fn cleanness(shard: &Shard, goal: Goal) -> Cleanness {
    let waiting = |cause: &str| Cleanness::Waiting(cause.into());
    let replica = shard.replica.read().clone();
    if let Ok(replica) = &replica {
        if !replica.store.checkpointed().reaches(&goal.settled) {
            return waiting("it has yet to apply and save the erasure's commits");
        } else if !replica.store.erased().reaches(&goal.cut) {
            // The obstacle may have been that of an earlier store, so it says nothing of a clean one.
            return match shard.erasure.0.lock().obstacle {
                Some(Obstacle::NeedsBytes(bytes)) => {
                    waiting(&format!("it needs {bytes} free bytes on its disk to rewrite a file"))
                }
                Some(Obstacle::FailedWrite) => waiting("its disk fails to rewrite a file"),
                None => Cleanness::Rewriting,
            };
        } else if replica.loans.has_files_before(goal.cut) {
            return waiting("another shard is copying its earlier files");
        }
    }
    let folders = shard.on_disk(Shelf::folders).await;
    // Asked second, since a handover writes its parcels before its store goes.
    let has_parcels = recovery::has_parcels(shard).await;
    match (folders, replica) {
        (Err(error), _) => waiting(&format!("its disk failed: {error}")),
        (Ok(folders), _) if folders.has_kept => {
            waiting("it keeps a copy of a partition until that has its other replicas")
        }
        (Ok(folders), Err(cause)) if folders.has_store || shard.partition().is_some() => waiting(&cause),
        _ if has_parcels => waiting("it keeps writes that a forced recovery lost until the log takes them"),
        // An erasure that nobody asked for leaves all that holds keep.
        (_, Ok(replica)) if goal.forced != Commits::default() => {
            replica.store.old_codebooks().map_or(Cleanness::Clean, Cleanness::HasOldCodebook)
        }
        _ => Cleanness::Clean,
    }
}
