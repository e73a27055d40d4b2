//! Calls that log nodes serve: storing and fetching batches, ordering them, and following the records.

mod put_check;

use std::{collections::BTreeSet, fmt, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, Commits, FilingFact, Index, Level, Lift, Partition, PerIndex, RoleChange, SlotRange,
    Timestamp, Veil, Waiver,
    record::{BatchId, BatchRef, Delete, Record},
};
use tidemark_seals::{OrderChange, RulesVersion, earlier::RuleChange};

pub use self::put_check::{Findings, PutCheck, PutMark};
use crate::{Address, Call, Link, batch::Slice};

/// Asks a log node to keep an encoded batch. The reply comes once it is synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreBatch {
    pub index: Index,
    pub batch: Bytes,
}

impl Call for StoreBatch {
    const METHOD: u16 = 300;
    type Reply = ();

    fn link(&self) -> Link {
        Link::Batches(self.index)
    }
}

/// Asks for one range of slots out of many batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchBatches {
    pub index: Index,
    pub batches: Vec<BatchId>,
    pub slots: SlotRange,
    /// The commits that name the batches. With them, the node also looks in its archive.
    pub commits: Option<RangeInclusive<Commit>>,
}

impl Call for FetchBatches {
    const METHOD: u16 = 301;
    /// In the order asked, with `None` where the node has no sound copy. A large reply stops early.
    type Reply = Vec<Option<Slice>>;

    fn link(&self) -> Link {
        Link::Batches(self.index)
    }
}

/// Asks an index's leader to put something into its next commit.
///
/// After `NotLeader`, `Overloaded` or `Invalid` this attempt is certain not to land. After any other refusal
/// it still may.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub index: Index,
    pub order: Arc<Order>,
    pub leads: Leads,
    /// The puts in its batch, against which later orders are checked.
    pub puts: Vec<PutMark>,
    pub checks: Vec<PutCheck>,
    /// The order is turned away if the index has taken a later [step](tidemark_core::Steps) than this one.
    pub known_step: Option<Commit>,
}

/// What became of an order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    pub outcome: Result<CommitStamp, Rejection>,
    /// Whoever tells a client of the commit must know of this [step](tidemark_core::Steps).
    pub last_step: Commit,
}

/// Writers' names, each with the milliseconds by which its clock may be ahead of commit times.
pub type Leads = Vec<(String, u64)>;

impl Call for Submit {
    const METHOD: u16 = 302;
    type Reply = Decision;
}

/// One request to a sequencer. However often it is sent, it lands in at most one commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub id: u128,
    /// The last commit that it may land in.
    pub expires: Commit,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Write(Write),
    RemoveWriter(String),
    PlaceHold {
        id: String,
        label: String,
        at: Commits,
        ttl_ms: u64,
        owner: Owner,
    },
    /// With `owner`, another's hold is not found.
    ReleaseHold {
        id: String,
        owner: Option<Owner>,
    },
    /// Replaces or lifts the index's waiver.
    Waive(Option<Waiver>),
    /// A part of what [`Self::BeginRestore`] does. Only the logs of 0.3.0 and earlier have it.
    MarkRestored {
        through: Timestamp,
        awaited: Awaited,
    },
    /// With `None`, removes a follower. Otherwise it is [`Self::FollowUpTo`], and only the logs of 0.5.0 and earlier have it.
    Follow {
        name: String,
        copied: Option<Commit>,
    },
    /// Only the logs of 0.3.0 and earlier have it.
    ChangeRules(RuleChange),
    /// A part of what [`Self::BeginRestore`] does. Only the logs of 0.3.0 and earlier have it.
    OffsetCommits(u64),
    /// See [`tidemark_core::Fence`].
    PlaceFence,
    Erase(crate::erasure::Step),
    /// Notes a forced recovery among these log nodes. It has a tick of its own, which makes no commit.
    Interrupt(BTreeSet<Address>),
    /// Ends an interruption. It has a tick of its own, which makes this commit.
    Resume {
        commit: Commit,
        lost_batches: BTreeSet<BatchId>,
        /// The time from which writers must deliver again.
        writes_through: Timestamp,
    },
    /// [`Self::OfferLiftedBasis`] with no lift. Only the logs of format 6 and earlier have it.
    OfferBasis {
        partition: Partition,
        basis: Box<crate::recovery::Basis>,
    },
    /// Keeps analysts out, because seals may be missing.
    Close,
    /// Lets them in again, unless the index has been closed after this commit time.
    Open(Timestamp),
    /// It does nothing. Only the logs of 0.5.0 and earlier have it.
    ConfirmRules(Timestamp),
    /// Interrupts a working index, so that a replica at this commit may become its partition's basis.
    RecoverAgain(Commit),
    /// Leaves the numbers up to this one unused. It has a tick of its own, which makes no commit.
    Skip(Commit),
    /// A node has seen this commit of that index, and the log lacks it. The next forced recovery answers for the loss.
    NoteLoss(Index, CommitStamp),
    /// Closes the index until the restore's [`StandIn`] is removed.
    BeginRestore(Box<RestoreTerms>),
    /// Closes the index until its writers have caught up. Only the logs of 0.4.0 have it.
    AwaitWriters,
    /// Interrupts a working index, so that it resumes without these batches, which no log node has.
    GiveUpBatches(BTreeSet<BatchId>),
    ChangeOrders(OrderChange),
    /// Makes this the partition's basis, with the lifts that it needs, unless it has one for the same recovery.
    OfferLiftedBasis {
        partition: Partition,
        basis: Box<crate::recovery::Basis>,
        lifts: Box<PerIndex<Option<Lift>>>,
    },
    /// Takes a step for a [`Lift`], unless one that is `least` long has been taken since the one before `first`.
    Step {
        first: Commit,
        least: u64,
    },
    /// Only the keyword index takes it.
    ChangeRoles(RoleChange),
    /// A partition's last replica lacks these commits. The next forced recovery counts them as lost.
    NoteLack(crate::recovery::Lack),
    /// Only the logs of 0.5.0 have it.
    BeginRefill,
    /// Likewise.
    EndRefill(Timestamp),
    /// Keeps the records after a commit, but not their batches, for a program that reads levels up to `newest`.
    FollowUpTo {
        name: String,
        copied: Commit,
        newest: Level,
    },
}

/// What an index must know of the backup that it is restored from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreTerms {
    pub backup: String,
    /// The ids of its cluster, and of those that that one was restored from.
    pub ancestors: BTreeSet<u128>,
    /// See [`tidemark_core::Numbering`]. Only the first that a cluster gets count.
    pub offsets: PerIndex<u64>,
    /// The index counts as complete only through this time, until `awaited` ends that.
    pub complete_through: Timestamp,
    pub awaited: Awaited,
}

/// A cause, other than a writer, for which an index counts as older than its commits. The API lists it among the writers
/// under a reserved name, and only an admin may remove it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StandIn {
    /// The unfinished restore of the backup with this id.
    Restore(String),
    /// The backup that the index was restored from.
    Backup,
    /// What a forced recovery may have lost.
    Loss,
}

pub const RESTORED_BACKUP: &str = "restored-backup";
pub const LOST_WRITES: &str = "forced-recovery";
const RESTORE_PREFIX: &str = "restore-";

impl StandIn {
    pub fn named(name: &str) -> Option<Self> {
        match name {
            RESTORED_BACKUP => Some(Self::Backup),
            LOST_WRITES => Some(Self::Loss),
            _ => name.strip_prefix(RESTORE_PREFIX).map(|id| Self::Restore(id.into())),
        }
    }
}

impl fmt::Display for StandIn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Restore(id) => write!(f, "{RESTORE_PREFIX}{id}"),
            Self::Backup => f.write_str(RESTORED_BACKUP),
            Self::Loss => f.write_str(LOST_WRITES),
        }
    }
}

/// What must happen before a restored index counts as fresher than its backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Awaited {
    /// Each of these sends a watermark. If there are none, any writer does.
    Writers(BTreeSet<String>),
    /// The index had writers whose names are not known, so an admin must say that they have caught up.
    Admin,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub batch: Option<BatchRef>,
    /// How many of the batch's holders had synced it.
    pub copies: u8,
    /// The unpacked size of the batch's texts. It only limits how many writes share a commit.
    pub text_bytes: u64,
    pub deletes: Vec<Delete>,
    pub watermarks: Vec<(String, Timestamp)>,
    pub screening: Screening,
}

/// What the seal orders have made of a write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredScreening", into = "StoredScreening")]
pub struct Screening {
    /// Names the orders that its puts were tested against.
    pub version: Option<RulesVersion>,
    pub veils: Vec<Veil>,
    pub facts: Vec<FilingFact>,
}

/// Formats 2 to 5 have an optional version here, which is encoded as the first two are.
#[derive(Serialize, Deserialize)]
enum StoredScreening {
    None,
    Version(RulesVersion),
    WithVeils(Option<RulesVersion>, Vec<Veil>),
    WithFacts(Option<RulesVersion>, Vec<Veil>, Vec<FilingFact>),
}

impl From<StoredScreening> for Screening {
    fn from(stored: StoredScreening) -> Self {
        match stored {
            StoredScreening::None => Self::default(),
            StoredScreening::Version(version) => Self { version: Some(version), ..Self::default() },
            StoredScreening::WithVeils(version, veils) => Self { version, veils, facts: Vec::new() },
            StoredScreening::WithFacts(version, veils, facts) => Self { version, veils, facts },
        }
    }
}

impl From<Screening> for StoredScreening {
    fn from(Screening { version, veils, facts }: Screening) -> Self {
        if facts.is_empty() {
            Self::WithVeils(version, veils)
        } else {
            Self::WithFacts(version, veils, facts)
        }
    }
}

impl Write {
    /// The size of its deletes, veils and facts, in units of one delete.
    pub fn seal_weight(&self) -> usize {
        let Screening { veils, facts, .. } = &self.screening;
        self.deletes.len()
            + veils.iter().map(Veil::weight).chain(facts.iter().map(FilingFact::weight)).sum::<usize>()
    }
}

/// Why a sequencer left an order out of a commit. It never changes its mind, so the order never takes effect;
/// but after `OrderExpired`, an earlier attempt may have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the request took too long to reach the log")]
    OrderExpired,
    #[error("the index already has {limit} writers; remove those that have stopped")]
    TooManyWriters { limit: u32 },
    #[error("this key already has {limit} holds, which is its share; end some, or wait for them to expire")]
    TooManyHolds { limit: u32 },
    #[error("the index already has {limit} followers; remove those that have stopped")]
    TooManyFollowers { limit: u32 },
    #[error("{index} commit {wanted} is no longer kept; the oldest is {oldest}")]
    CommitExpired { index: Index, wanted: Commit, oldest: Commit },
    #[error("{index} commit {wanted} does not exist yet; the newest is {newest}")]
    CommitAhead { index: Index, wanted: Commit, newest: Commit },
    /// No such writer, hold, follower or seal rule.
    #[error("nothing has that name")]
    NotFound,
    #[error("the seal rules changed while the batch was on its way")]
    RulesChanged,
    #[error(
        "there may be {limit} seal rules, of {bytes} bytes in all; lift some, or list several values in one"
    )]
    TooManyRules { limit: u32, bytes: u32 },
    #[error(
        "the records of past seals by filter have reached their limit of {bytes} bytes; seal by id or by rule"
    )]
    TooManyPastSeals { bytes: u32 },
    /// One for each of [`Submit::checks`]. Only a leader says this, and no state stores it.
    #[error("other puts of the same revisions may have landed")]
    MetOtherPuts(Vec<Findings>),
}

/// Keeps one commit of each index readable past the retention floor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub id: String,
    pub label: String,
    pub at: Commits,
    /// For people to read. The hold ends by the sequencers' monotonic clocks, so never sooner than this.
    pub expires: Timestamp,
    pub owner: Owner,
    /// Format 1 did not record it.
    pub created: Option<Timestamp>,
}

/// Whose a hold is. Each owner has its own share of the room for holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owner {
    /// Format 1 recorded no owner.
    Unknown,
    Backup,
    /// An API key, by its name.
    Key(String),
    /// A signed token, by its subject.
    Token(String),
}

/// Asks a voter for the records after a commit, waiting for one if there is none yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRecords {
    pub index: Index,
    pub after: Commit,
    /// How many forced recoveries the caller has followed. A voter that has had more refuses.
    pub era: u64,
}

impl Call for GetRecords {
    const METHOD: u16 = 303;
    type Reply = Records;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Records {
    /// In order, from the first commit after the one named. A large reply stops early.
    pub records: Vec<Arc<Record>>,
    /// The newest commit that the voter has.
    pub newest: Commit,
    /// The batches up to here are gone, and so are the records unless a follower keeps them.
    pub trimmed: Commit,
    /// Whether the voter had to wait for the first record.
    pub waited: bool,
}

/// Asks any log node for trimmed records that it has archived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetArchived {
    pub index: Index,
    pub after: Commit,
}

impl Call for GetArchived {
    const METHOD: u16 = 320;
    /// Consecutive, from the commit after the one named. None, if the node lacks that one.
    type Reply = Vec<Arc<Record>>;

    fn link(&self) -> Link {
        Link::Batches(self.index)
    }
}

/// How far back one log node could bring a replica up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    /// It has the commits after this one, untrimmed or archived.
    pub after: Commit,
    /// The time of the first of them.
    pub since: Timestamp,
    pub archived_bytes: u64,
    /// How much more its disk would archive, for all three indexes together.
    pub room_bytes: u64,
}

/// Asks an index's leader about its sequencer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSequencer {
    pub index: Index,
}

impl Call for GetSequencer {
    const METHOD: u16 = 304;
    type Reply = SequencerStatus;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SequencerStatus {
    pub leader: Address,
    pub saved: CommitStamp,
    /// The oldest commit that is readable without a hold.
    pub floor: Commit,
    pub trimmed: Commit,
    /// The size of the batches that have not been trimmed, counting each once.
    pub backlog_bytes: u64,
    /// On the leader.
    pub kept: Kept,
    pub writers: Vec<(String, Timestamp)>,
    pub stand_ins: Vec<(StandIn, Timestamp)>,
    /// The writers of a restored index that have not sent a watermark since.
    pub awaited: BTreeSet<String>,
    /// The clusters that this one was restored from, directly or not.
    pub ancestors: BTreeSet<u128>,
    pub followers: Vec<(String, Commit)>,
    /// That of the newest commit.
    pub level: Level,
    /// The followers whose programs don't read the level after that.
    pub old_followers: Vec<String>,
}

/// Asks an index's leader for its holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHolds {
    pub index: Index,
    /// Everyone's, if none is named.
    pub owner: Option<Owner>,
}

impl Call for GetHolds {
    const METHOD: u16 = 305;
    type Reply = Vec<Hold>;

    fn link(&self) -> Link {
        Link::Bulk
    }
}

/// Asks a log node about its batch store for one index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCopies {
    pub index: Index,
}

impl Call for GetCopies {
    const METHOD: u16 = 306;
    type Reply = CopiesStatus;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiesStatus {
    pub disk_bytes: u64,
    /// The index's untrimmed batches, wherever they are stored.
    pub untrimmed: u64,
    /// Those of them that are short of a copy.
    pub under_replicated: u64,
    /// Those that a log node has sought on all the others in vain.
    pub unfound: u64,
}

/// Asks a log node whether, at this moment, it has its batches and takes part in all its Raft groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsReady {
    /// The caller's map has it as a voter that stays, which the node's own may not yet.
    pub as_voter: bool,
}

impl Call for IsReady {
    const METHOD: u16 = 307;
    type Reply = bool;
}
