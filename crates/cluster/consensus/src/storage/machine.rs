//! A group's state machine as openraft sees it: held in memory, and saved only as snapshots.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, LogIdOptionExt, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::{Mutex, RwLock};
use tidemark_core::{Allowances, CommitStamp, Level, ReadTerms, Timestamp};
use tidemark_env::{Env, Lane, state_file};
use tidemark_wire::Address;
use tokio::sync::watch;

use super::{FORMAT_VERSION, writer::persist};
use crate::{
    FormatError, GroupId, StateMachine, format,
    raft::{Encoded, LogId, Snapshot, SnapshotMeta, StoredMembership, Types},
    roster::Roster,
};

type Frozen = Box<dyn FnOnce() -> Bytes + Send + Sync>;

/// A [`StateMachine`] with its types hidden, so that all groups share one set of Raft types.
pub(crate) trait Application: Send + Sync {
    fn apply(&self, command: &Encoded) -> Result<Encoded, FormatError>;
    fn stamp(&self) -> (CommitStamp, Allowances);
    fn terms(&self) -> ReadTerms;
    fn time_of(&self, command: &Encoded) -> Result<Timestamp, FormatError>;
    fn after_forced_recovery(
        &self,
        group: GroupId,
        survivors: &BTreeSet<Address>,
        now: Timestamp,
    ) -> Option<Encoded>;
    /// Copies the state now, to be encoded later.
    fn freeze(&self, level: Level) -> Frozen;
    fn restore(&self, snapshot: &[u8]) -> Result<(), FormatError>;
}

impl<M: StateMachine> Application for RwLock<M> {
    fn apply(&self, command: &Encoded) -> Result<Encoded, FormatError> {
        let command = format::decode::<M, _>(&command.0, M::read_older_command)?;
        let output = self.write().apply(command);
        Ok(Encoded::of(&output))
    }

    fn stamp(&self) -> (CommitStamp, Allowances) {
        let state = self.read();
        (state.stamp(), state.allowances())
    }

    fn terms(&self) -> ReadTerms {
        self.read().terms()
    }

    fn time_of(&self, command: &Encoded) -> Result<Timestamp, FormatError> {
        Ok(M::time_of(&format::decode::<M, _>(&command.0, M::read_older_command)?))
    }

    fn after_forced_recovery(
        &self,
        group: GroupId,
        survivors: &BTreeSet<Address>,
        now: Timestamp,
    ) -> Option<Encoded> {
        M::after_forced_recovery(group, survivors, now)
            .map(|command| format::encode::<M>(Level::in_force(), &command))
    }

    fn freeze(&self, level: Level) -> Frozen {
        let state = self.read().clone();
        // A node that has just started may replay commands of a level that it has yet to hear of.
        Box::new(move || format::encode::<M>(level.max(state.level()), &state).0)
    }

    fn restore(&self, snapshot: &[u8]) -> Result<(), FormatError> {
        let state = format::decode::<M, _>(snapshot, M::read_older_snapshot)?;
        *self.write() = state;
        Ok(())
    }
}

/// How far the state machine is. It is published after the state itself, so it is never ahead.
#[derive(Clone, Default)]
pub(crate) struct Applied {
    pub log_id: Option<LogId>,
    pub membership: StoredMembership,
    /// The same as `membership`, in this crate's form.
    pub roster: Arc<Roster>,
    pub stamp: CommitStamp,
    pub allowances: Arc<Allowances>,
    pub terms: ReadTerms,
}

impl Applied {
    fn set_membership(&mut self, membership: StoredMembership) {
        self.roster = Arc::new(membership.membership().into());
        self.membership = membership;
    }
}

pub(super) type SavedSnapshot = (SnapshotMeta, Bytes);

#[derive(Clone)]
pub(crate) struct Machine(Arc<Parts>, #[expect(dead_code, reason = "it is only held")] Option<Arc<Loan>>);

type Loan = tokio::sync::OwnedRwLockReadGuard<()>;

struct Parts {
    env: Env,
    snapshot_path: String,
    application: Arc<dyn Application>,
    initial: Bytes,
    applied: watch::Sender<Applied>,
    applied_count: watch::Sender<u64>,
    /// What the snapshot file holds.
    snapshot: Mutex<Option<SavedSnapshot>>,
    /// Held while the snapshot file changes.
    saving: tokio::sync::Mutex<()>,
    /// A reset outdates any snapshot being made. It grows only under `saving`.
    resets: AtomicU64,
    loans: Arc<tokio::sync::RwLock<()>>,
}

impl Machine {
    pub(super) fn new(env: Env, snapshot_path: String, application: Arc<dyn Application>) -> Self {
        Self(
            Arc::new(Parts {
                env,
                snapshot_path,
                initial: application.freeze(Level::OLDEST)(),
                application,
                applied: watch::Sender::default(),
                applied_count: watch::Sender::default(),
                snapshot: Mutex::default(),
                saving: tokio::sync::Mutex::default(),
                resets: AtomicU64::default(),
                loans: Arc::default(),
            }),
            None,
        )
    }

    /// A handle for one run of Raft.
    pub async fn lend(&self) -> Self {
        Self(self.0.clone(), Some(Arc::new(self.0.loans.clone().read_owned().await)))
    }

    /// Raft's shutdown does not wait for its worker, which may still be applying entries or installing a snapshot.
    pub async fn until_returned(&self) {
        drop(self.0.loans.write().await);
    }

    pub fn applied(&self) -> watch::Ref<'_, Applied> {
        self.0.applied.borrow()
    }

    /// `None` if the command cannot be read.
    pub fn time_of(&self, command: &Encoded) -> Option<Timestamp> {
        self.0.application.time_of(command).ok()
    }

    pub fn after_forced_recovery(
        &self,
        group: GroupId,
        survivors: &BTreeSet<Address>,
        now: Timestamp,
    ) -> Option<Encoded> {
        self.0.env.level().apply(|| self.0.application.after_forced_recovery(group, survivors, now))
    }

    /// The number of entries applied.
    pub fn applied_count(&self) -> watch::Receiver<u64> {
        self.0.applied_count.subscribe()
    }

    /// The number of entries that the snapshot file covers.
    pub fn snapshot_count(&self) -> u64 {
        self.0.snapshot.lock().as_ref().map_or(0, |(meta, _)| meta.last_log_id.next_index())
    }

    /// Takes on the state of a snapshot that is already on the disk.
    pub(super) fn restore(&self, (meta, data): SavedSnapshot) -> Result<(), FormatError> {
        self.become_state(meta.clone(), &data)?;
        *self.0.snapshot.lock() = Some((meta, data));
        Ok(())
    }

    /// Goes back to the initial state, once `remove_files` has run with no snapshot being saved.
    pub(super) async fn reset(&self, remove_files: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let _saving = self.0.saving.lock().await;
        self.0.resets.fetch_add(1, SeqCst);
        remove_files.await?;
        *self.0.snapshot.lock() = None;
        self.become_state(SnapshotMeta::default(), &self.0.initial).map_err(io::Error::other)
    }

    fn become_state(&self, meta: SnapshotMeta, data: &[u8]) -> Result<(), FormatError> {
        self.0.application.restore(data)?;
        self.publish(meta.last_log_id, Some(meta.last_membership));
        Ok(())
    }

    fn publish(&self, log_id: Option<LogId>, membership: Option<StoredMembership>) {
        let (count, (stamp, allowances)) = (log_id.next_index(), self.0.application.stamp());
        let terms = self.0.application.terms();
        self.0.applied.send_modify(|applied| {
            applied.terms = terms;
            (applied.log_id, applied.stamp, applied.allowances) = (log_id, stamp, Arc::new(allowances));
            if let Some(membership) = membership {
                applied.set_membership(membership);
            }
        });
        self.0.applied_count.send_replace(count);
    }

    /// Saves a snapshot, unless a later one or a reset has come first.
    async fn save(&self, snapshot: SavedSnapshot, resets_seen: u64) -> io::Result<()> {
        let (parts, (done, saved)) = (self.0.clone(), tokio::sync::oneshot::channel());
        // In a task of the node's own, which neither outlives the node nor ends with its caller.
        self.0.env.spawn(async move {
            let _saving = parts.saving.lock().await;
            let is_newer = |(meta, _): &SavedSnapshot| meta.last_log_id <= snapshot.0.last_log_id;
            if parts.resets.load(SeqCst) == resets_seen && parts.snapshot.lock().as_ref().is_none_or(is_newer)
            {
                let (disk, path, copy) = (parts.env.disk(), parts.snapshot_path.clone(), snapshot.clone());
                let write = move || state_file::save(&*disk, &path, FORMAT_VERSION, &copy);
                persist(&parts.env, &AtomicBool::new(false), write).await;
                *parts.snapshot.lock() = Some(snapshot);
            }
            let _ = done.send(());
        });
        saved.await.map_err(io::Error::other)
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.applied();
        Ok((applied.log_id.clone(), applied.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let (mut output, mut membership) = (Encoded::default(), None);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => {
                    output = self.0.application.apply(&command).map_err(io::Error::other)?;
                }
                EntryPayload::Membership(new) => {
                    membership = Some(StoredMembership::new(Some(entry.log_id.clone()), new));
                }
            }
            self.publish(Some(entry.log_id), membership);
            if let Some(responder) = responder {
                responder.send(output);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let Applied { log_id, membership, .. } = self.applied().clone();
        SnapshotBuilder {
            machine: Self(self.0.clone(), None),
            meta: SnapshotMeta { last_log_id: log_id, last_membership: membership },
            state: Some(self.0.application.freeze(self.0.env.level())),
            resets_seen: self.0.resets.load(SeqCst),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: Bytes) -> io::Result<()> {
        let resets_seen = self.0.resets.load(SeqCst);
        self.save((meta.clone(), data.clone()), resets_seen).await?;
        let _saving = self.0.saving.lock().await;
        if self.0.resets.load(SeqCst) != resets_seen {
            return Err(io::Error::other("the group's history was replaced"));
        }
        let (machine, meta) = (self.clone(), meta.clone());
        self.0.env.run(Lane::Raft, move || machine.become_state(meta, &data)).await.map_err(io::Error::other)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.snapshot.lock().clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

pub(crate) struct SnapshotBuilder {
    machine: Machine,
    meta: SnapshotMeta,
    state: Option<Frozen>,
    resets_seen: u64,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let encode = self.state.take().expect("openraft builds one snapshot with each builder");
        let snapshot = self.machine.0.env.run(Lane::Raft, encode).await;
        self.machine.save((self.meta.clone(), snapshot.clone()), self.resets_seen).await?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot })
    }
}
