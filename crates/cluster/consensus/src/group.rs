//! A replicated state machine, as its user sees it.

use std::{collections::BTreeSet, fmt, io, sync::Arc};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidemark_core::{Allowances, Commit, CommitStamp, Formats, Index, Level, ReadTerms, Timestamp};
use tidemark_wire::Address;
use tokio::{sync::watch, time::Instant};

use crate::{FormatError, Mandate, ProposeError, format, raft::Encoded, replica::Replica};

/// State that every replica derives from the same commands. Its serde form is its snapshot, which is
/// encoded from a clone while later commands are applied.
pub trait StateMachine: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned;
    type Output: Serialize + DeserializeOwned;

    /// Picks the number that is stored with each command and snapshot. It rises when their types change after a release.
    const FORMAT: fn(Formats) -> u8 = |_| 2;

    /// The least level at which a snapshot loses nothing of this state.
    fn level(&self) -> Level {
        Level::OLDEST
    }

    /// Reads a command of another format. Applying it must do what it did when it was written.
    fn read_older_command(format: u8, _bytes: &[u8]) -> Result<Self::Command, FormatError> {
        Err(FormatError::Unknown(format))
    }

    /// Reads a snapshot of another format.
    fn read_older_snapshot(format: u8, _bytes: &[u8]) -> Result<Self, FormatError> {
        Err(FormatError::Unknown(format))
    }

    /// Must be quick, depend on nothing but its arguments, and make at most one commit. That may skip only the numbers
    /// that a confirmed command has announced in [`Self::terms`].
    fn apply(&mut self, command: Self::Command) -> Self::Output;

    /// The command that a forced recovery appends to the surviving log, before any leader can add to it.
    fn after_forced_recovery(
        _group: GroupId,
        _survivors: &BTreeSet<Address>,
        _now: Timestamp,
    ) -> Option<Self::Command> {
        None
    }

    /// A sequencer's newest commit, which barriers report.
    fn stamp(&self) -> CommitStamp {
        CommitStamp::default()
    }

    /// The time of the commit that a command makes, or an earlier one.
    fn time_of(_command: &Self::Command) -> Timestamp {
        Timestamp::default()
    }

    /// What barriers report for gateways to read by.
    fn terms(&self) -> ReadTerms {
        ReadTerms::default()
    }

    /// What barriers report with the newest commit.
    fn allowances(&self) -> Allowances {
        Allowances::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GroupId {
    Map,
    Sequencer(Index),
}

impl GroupId {
    pub const ALL: [Self; 4] = [
        Self::Sequencer(Index::Keyword),
        Self::Sequencer(Index::Dense),
        Self::Sequencer(Index::Token),
        Self::Map,
    ];
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Map => f.pad("map"),
            Self::Sequencer(index) => index.fmt(f),
        }
    }
}

/// One replica's view of its group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The replica has applied all that was committed before it started. A node that is no member never is.
    pub ready: bool,
    /// The leader, if it has been heard lately.
    pub leader: Option<Address>,
    /// The term, while this node leads, hears a majority, and has applied the entries of all earlier terms.
    pub leading: Option<u64>,
    /// Both the old and the new, during a change.
    pub voters: BTreeSet<Address>,
    /// Why the replica is not ready, for an operator.
    pub waiting: Option<String>,
}

/// A committed command's place in its group's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

/// While it lasts, this node's answers to barriers count a command that is not in its log yet.
pub struct Draft(Arc<Replica>);

impl Drop for Draft {
    fn drop(&mut self) {
        *self.0.drafted.lock() = Commit::ZERO;
    }
}

/// This node's replica of a group.
#[derive(Clone)]
pub struct Group<M> {
    pub(crate) replica: Arc<Replica>,
    pub(crate) state: Arc<RwLock<M>>,
}

impl<M: StateMachine> Group<M> {
    /// Returns once every later barrier covers the command. It may not be acknowledged, since no fence was passed.
    pub async fn until_quorum_has(&self, position: Position, deadline: Instant) -> Result<(), ProposeError> {
        self.replica.until_quorum_has(position.0, deadline).await
    }

    /// Returns once the log has passed the [fence](crate::Fence), asked from now on.
    pub async fn pass_fence(&self, deadline: Instant) -> Result<(), ProposeError> {
        let applied = self.replica.storage.machine.applied().log_id.as_ref().map_or(0, |it| it.index);
        self.replica.confirm(applied, deadline).await
    }

    /// [`Self::commit`], then [`Self::confirm`]: on success the command may be acknowledged.
    pub fn propose<'a>(
        &'a self,
        command: &M::Command,
        deadline: Instant,
    ) -> impl Future<Output = Result<M::Output, ProposeError>> + use<'a, M> {
        let command = format::encode::<M>(self.replica.env().level(), command);
        async move {
            let (log_id, output) = self.replica.commit(command, deadline).await?;
            self.replica.confirm(log_id.index, deadline).await?;
            Ok(Self::decode(&output))
        }
    }

    /// To be held from before a command reads the clock until [`Self::commit`] returns, one at a time. Otherwise a
    /// barrier could show, during a stall between the two, that a commit which bears an earlier time was still to come.
    pub fn draft(&self) -> Draft {
        let ceiling = self.replica.knowledge().map(|(known, _)| known.ceiling);
        *self.replica.drafted.lock() = ceiling.map_or(Commit::ZERO, Commit::next);
        Draft(self.replica.clone())
    }

    /// On the leader: returns once the command is safe on a majority, and applied here.
    pub fn commit<'a>(
        &'a self,
        command: &M::Command,
        deadline: Instant,
    ) -> impl Future<Output = Result<(M::Output, Position), ProposeError>> + use<'a, M> {
        let command = format::encode::<M>(self.replica.env().level(), command);
        async move {
            let (log_id, output) = self.replica.commit(command, deadline).await?;
            Ok((Self::decode(&output), Position(log_id.index)))
        }
    }

    /// Returns once a majority has applied the command, so that every later barrier covers it, and the log has passed
    /// the [fence](crate::Fence).
    pub async fn confirm(&self, position: Position, deadline: Instant) -> Result<(), ProposeError> {
        self.replica.confirm(position.0, deadline).await
    }

    /// On the leader: returns once [`Self::read`] shows all that was committed before this call.
    pub async fn catch_up(&self, deadline: Instant) -> Result<(), ProposeError> {
        self.replica.catch_up(deadline).await
    }

    /// Whether this replica has the log that a caller knows to be the cluster's. One that leads any other must not
    /// answer that caller.
    pub fn fulfils(&self, mandate: &Mandate) -> bool {
        self.replica.fulfils(mandate)
    }

    /// Whether a roll call has been held since a leader's last command. If most voters then had old disks, the log lacks
    /// commands that were acknowledged, and no voter can tell.
    pub fn may_have_gone_back(&self) -> bool {
        self.replica.may_have_gone_back()
    }

    /// Works towards ridding this node's files of the commands and states from before `commit`, and says whether that is
    /// done. Call it until then, one call at a time, while the group takes commands. A node that the leader among
    /// `voters` has retired gives up its log.
    pub async fn forget_before(&self, commit: Commit, voters: &BTreeSet<Address>) -> io::Result<bool> {
        self.replica.forget_before(commit, voters).await
    }

    /// Whether [`Self::forget_before`] has succeeded, and the node has been given no other log since.
    pub fn has_nothing_before(&self, commit: Commit) -> bool {
        self.replica.has_nothing_before(commit)
    }

    /// The local state. It holds only committed commands, but may be behind, and a restart can set it back.
    pub fn read<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.state.read())
    }

    /// That of this replica's log.
    pub fn era(&self) -> u64 {
        self.replica.lineage().map_or(0, |lineage| lineage.era)
    }

    /// Changes after the local state does.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.replica.storage.machine.applied_count()
    }

    /// The voters and learners that this node's own log names, even while it takes no part.
    pub fn logged_members(&self) -> BTreeSet<Address> {
        self.replica.holding().rosters.into_iter().flat_map(|roster| roster.members).collect()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.replica.status.subscribe()
    }

    fn decode(output: &Encoded) -> M::Output {
        postcard::from_bytes(&output.0).expect("this process has just encoded the output")
    }
}
