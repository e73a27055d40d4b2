//! Whether the shard's disk works, and how much room it has, for the map's leader to place partitions by.

use std::{collections::BTreeSet, convert::Infallible, io, time::Duration};

use parking_lot::Mutex;
use tidemark_core::Index;
use tidemark_env::{Lane, disk};
use tidemark_wire::shard::Migration;
use tidemark_wire::shard::Room;
use tokio::time::sleep;

use crate::{room::Needs, shard::Shard};

const STEP: Duration = Duration::from_secs(1);
/// Counted in steps, so that a pause of the whole process is not held against the disk.
const FAILING_AFTER_STEPS: u32 = 10;
const PROBE_EVERY: Duration = Duration::from_secs(2);

/// What the shard does with its disk again and again, until it succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    /// A small write, which also shows a disk that hangs, or one that is idle.
    Probe,
    /// Looking for the stores on the disk, and moving them.
    Shelve,
    Open,
    Copy,
    Checkpoint(Index),
    /// A checkpoint that an erasure waits for, on a disk that has long been too full for any.
    Erase(Index),
}

#[derive(Default)]
pub(crate) struct Health(Mutex<State>);

#[derive(Default)]
struct State {
    stuck: BTreeSet<Task>,
    /// For how many steps in a row any has been.
    steps: u32,
    /// How far the store is with rebuilding the keyword files of an earlier version, while it does that.
    migration: Option<Migration>,
}

impl Health {
    pub fn migration(&self) -> Option<Migration> {
        self.0.lock().migration
    }

    pub fn set_migration(&self, migration: Option<Migration>) {
        self.0.lock().migration = migration;
    }

    pub fn set_stuck(&self, task: Task, is_stuck: bool) {
        let state = &mut *self.0.lock();
        if is_stuck {
            state.stuck.insert(task);
        } else if state.stuck.remove(&task) && state.stuck.is_empty() {
            state.steps = 0;
        }
    }

    /// Forgets the tasks of a store that is closed.
    pub fn forget_checkpoints(&self) {
        let tasks = Index::ALL.into_iter().flat_map(|index| [Task::Checkpoint(index), Task::Erase(index)]);
        tasks.for_each(|task| self.set_stuck(task, false));
    }

    pub fn is_failing(&self) -> bool {
        self.0.lock().steps >= FAILING_AFTER_STEPS
    }

    pub fn fails_at(&self, task: Task) -> bool {
        self.is_failing() && self.0.lock().stuck.contains(&task)
    }

    /// Returns the tasks that are stuck.
    fn step(&self) -> BTreeSet<Task> {
        let state = &mut *self.0.lock();
        state.steps += u32::from(!state.stuck.is_empty());
        state.stuck.clone()
    }
}

/// A full disk works: its replica goes on serving, and has puts refused until there is room. One that is out of inodes or
/// quota may show free bytes, so that nothing is refused. That one fails.
pub(crate) fn is_excused(error: &io::Error, room: Room) -> bool {
    disk::is_full(error) && room == Room::DeletesOnly
}

pub(crate) async fn watch(shard: &Shard) -> Infallible {
    tokio::select! {
        biased;
        never = judge(shard) => never,
        never = probe(shard) => never,
    }
}

async fn judge(shard: &Shard) -> Infallible {
    let mut was_failing = false;
    loop {
        sleep(STEP).await;
        let (stuck, is_failing) = (shard.health.step(), shard.health.is_failing());
        match (was_failing, is_failing) {
            (false, true) => {
                tracing::warn!(?stuck, "the disk hangs, fails or is too full; another shard is wanted")
            }
            (true, false) => tracing::info!("the disk works again"),
            _ => {}
        }
        shard.membership.update_report(|report| report.disk.is_failing = is_failing);
        was_failing = is_failing;
    }
}

async fn probe(shard: &Shard) -> Infallible {
    let (mut works, mut room) = (true, Room::Holds);
    loop {
        // The probe counts as stuck for as long as the disk does not answer.
        shard.health.set_stuck(Task::Probe, true);
        let disk = shard.env.disk();
        if let Ok(space) = shard.env.run(Lane::Raft, move || disk.space()).await {
            let needs = shard.open_replica().map(|replica| Needs::of(&replica.store)).unwrap_or_default();
            let room_bytes = space.free_bytes.saturating_sub(needs.reserve_bytes(space));
            shard.membership.update_report(|report| report.disk.room_bytes = Some(room_bytes));
            room = needs.room(space);
        }
        shard.health.set_stuck(Task::Probe, !works);
        // Before the first write too, so that a shard which refuses its folder leaves it unchanged.
        sleep(PROBE_EVERY).await;
        shard.health.set_stuck(Task::Probe, true);
        let disk = shard.env.disk();
        let written = shard.env.run(Lane::Raft, move || disk::probe(&*disk)).await;
        works = written.err().is_none_or(|error| is_excused(&error, room));
    }
}
