//! An open store, with the positions that calls wait on.

use std::sync::Arc;

use tidemark_core::{Commit, CommitStamp, Commits, Index, Partition, PerIndex, SlotRange};
use tidemark_env::disk::is_unreadable;
use tidemark_store::{Store, StoreError};
use tidemark_wire::{Refusal, erasure::Goal, recovery::Lack};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    peers::{loans::Loans, parents::Parents, relay::Relay},
    rewriting::Swap,
    room::Reading,
    upkeep::MAX_UNSAVED_BYTES,
};

pub(crate) struct Replica {
    pub store: Arc<Store>,
    /// Where the store lies on the shard's disk.
    pub folder: String,
    pub partition: Partition,
    pub slots: SlotRange,
    pub relays: PerIndex<Relay>,
    pub parents: Parents,
    pub loans: Loans,
    state: watch::Sender<State>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct State {
    pub sealed: Commits,
    /// Never ahead of `sealed`.
    pub applied: Commits,
    /// As last [reviewed](crate::follow::ancestry).
    pub lacks: PerIndex<Option<Lack>>,
    pub caught_up: bool,
    /// It has missed an erasure, or has yet to learn that it has not.
    pub owes_erasure: bool,
    pub disk: Option<Reading>,
    /// The whole cluster's bytes in the batches that are sealed and not yet applied.
    pub waiting_bytes: PerIndex<u64>,
    /// Dense puts must wait for this replica's trainer.
    pub awaits_cells: bool,
    /// Applying pauses above this.
    pub max_unsaved_bytes: PerIndex<u64>,
    closed: bool,
}

/// Why a replica stopped.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Ended {
    #[error("the log no longer holds the {0} commits that this shard lacks")]
    LeftBehind(Index),
    #[error("the shard is empty, and will copy a peer's files")]
    Empty,
    #[error(transparent)]
    Store(StoreError),
    #[error("{file} cannot be read: {source}")]
    Unreadable { file: String, source: std::io::Error },
    #[error("the shard was given another partition")]
    Reassigned,
    #[error("the shard is replacing a file that its disk has no room to hold twice")]
    Replacing(Box<Swap>, Goal),
    #[error("the shard rebuilds its words for the cluster's new level")]
    NewWords,
    #[error("the log has had a forced recovery, which the shard must now pass")]
    Recovered,
    #[error("the shard has passed a forced recovery, and opens its files again")]
    Rejoined,
    #[error("after a forced recovery, the partition goes on from a peer's files, which the shard will copy")]
    Superseded,
    #[error(
        "{0} commit {1} here differs from the log's, so more disks were lost than the copies cover. Put the \
         log nodes' newest disks back, or else force a recovery. Keep this shard's folder: it may be the last copy of \
         saved writes, which the shard gives back to the log after the recovery"
    )]
    Diverged(Index, Commit),
}

impl From<StoreError> for Ended {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Io { file, source } if is_unreadable(&source) => Self::Unreadable { file, source },
            error => Self::Store(error),
        }
    }
}

impl Replica {
    pub fn new(store: Store, partition: Partition, slots: SlotRange, parents: Parents) -> Self {
        let (sealed, applied) = (store.sealed(), store.applied());
        let state = watch::Sender::new(State {
            sealed,
            applied,
            lacks: PerIndex::default(),
            caught_up: false,
            owes_erasure: true,
            disk: None,
            waiting_bytes: PerIndex::default(),
            awaits_cells: false,
            max_unsaved_bytes: PerIndex::from_fn(|_| MAX_UNSAVED_BYTES),
            closed: false,
        });
        let relays = PerIndex::from_fn(|index| Relay::new(index, applied[index]));
        Self {
            store: Arc::new(store),
            folder: tidemark_store::FOLDER.into(),
            partition,
            slots,
            relays,
            parents,
            loans: Loans::default(),
            state,
        }
    }

    pub fn state(&self) -> State {
        *self.state.borrow()
    }

    /// One of the replica's last stamps, with the number that its place has in the log's history.
    pub fn in_log_numbers(&self, index: Index, stamp: CommitStamp) -> CommitStamp {
        CommitStamp { commit: self.state().lacks[index].map_or(stamp.commit, |lack| lack.after), ..stamp }
    }

    pub fn is_ready(&self) -> bool {
        let state = self.state();
        state.caught_up && !state.owes_erasure
    }

    pub fn update(&self, change: impl FnOnce(&mut State)) {
        self.state.send_modify(change);
    }

    /// Wakes every waiting call, so that each lets go of the store.
    pub fn close(&self) {
        self.update(|state| state.closed = true);
    }

    /// Waits until the condition holds or the replica closes.
    pub async fn until(&self, condition: impl Fn(&State) -> bool) {
        let _ = self.state.subscribe().wait_for(|state| state.closed || condition(state)).await;
    }

    /// Waits until `applied` is readable and the deletes up to `sealed` are known.
    pub async fn reach(&self, applied: Commits, sealed: Commits, deadline: Instant) -> Result<(), Refusal> {
        let shortfall = |state: &State| {
            [(applied, state.applied), (sealed, state.sealed)].into_iter().find_map(|(wanted, reached)| {
                let index = Index::ALL.into_iter().find(|&index| reached[index] < wanted[index])?;
                Some(Refusal::Behind { index, wanted: wanted[index], reached: reached[index] })
            })
        };
        if shortfall(&self.state()).is_none() {
            return Ok(());
        }
        let _ = timeout_at(deadline, self.until(|state| shortfall(state).is_none())).await;
        shortfall(&self.state()).map_or(Ok(()), Err)
    }

    /// Whether this replica knows the commit under another hash.
    pub fn contradicts(&self, index: Index, commit: Commit, hash: u64) -> bool {
        commit > Commit::ZERO && self.store.stamp(index, commit).is_some_and(|stamp| stamp.hash != hash)
    }
}
