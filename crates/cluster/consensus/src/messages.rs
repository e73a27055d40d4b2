//! The calls to a voter. They hold openraft's types, so they live here rather than in `tidemark-wire`.

use std::{collections::BTreeSet, time::Duration};

use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;

use tidemark_core::{Allowances, PerIndex, Timestamp};
use tidemark_wire::{Address, Call, Link, Refusal};

use crate::{
    GroupId,
    barrier::Knowledge,
    claims::{Claim, Known},
    parts::Part,
    raft::{Ballot, LogId, SnapshotMeta, Types, Vote},
    recovery::{Holding, farewell::Farewells},
};

/// Names one history. Log ids mean nothing across two lineages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// See [`crate::era`].
    pub era: u64,
    pub cluster: u128,
}

impl Lineage {
    pub fn supersedes(self, other: Self) -> bool {
        self.cluster == other.cluster && self.era > other.era
    }
}

/// A message for one group's replica.
pub(crate) trait Message: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    const LINK: Link = Link::Control;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Whether it may be too large to cross a thin link by its deadline.
    fn may_be_long(&self) -> bool {
        false
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<M> {
    pub group: GroupId,
    /// The sending replica. An operator's command has none.
    pub from: Option<(Address, Claim)>,
    /// Of the group's members and the receiver.
    pub claims: Known,
    pub lineage: Option<Lineage>,
    pub message: M,
}

impl<M> Envelope<M> {
    pub fn from_operator(group: GroupId, message: M) -> Self {
        Self { group, from: None, claims: Known::new(), lineage: None, message }
    }
}

impl<M: Message> Call for Envelope<M> {
    const METHOD: u16 = M::METHOD;
    type Reply = Response<M::Reply>;

    fn link(&self) -> Link {
        M::LINK
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Response<R> {
    /// The answering replica's own.
    pub claim: Claim,
    /// Of the group's members and the caller.
    pub claims: Known,
    /// The replica called the sender's address, and reached another process.
    pub found_rival: bool,
    pub reply: Result<R, Refusal>,
}

macro_rules! messages {
    ($($method:literal: $message:ty => $reply:ty,)*) => {
        $(impl Message for $message {
            const METHOD: u16 = $method;
            type Reply = $reply;
        })*
    };
}

messages! {
    101: Canvass => VoteResponse<Types>,
    102: TransferLeaderRequest<Types> => TransferLeaderResponse<Types>,
    110: RollCall => Holding,
    111: Admit => (Lineage, LogId),
    112: Confirm => bool,
    113: Farewells => (),
    120: Found => Lineage,
    121: ChangeVoters => (),
    122: Force => (),
    123: Vouch => (),
}

pub(crate) type Appended = Result<Option<LogId>, Rejection>;

impl Message for AppendEntriesRequest<Types> {
    const METHOD: u16 = 100;
    type Reply = Appended;

    fn may_be_long(&self) -> bool {
        !self.entries.is_empty()
    }
}

/// openraft's [`AppendError`], which has no serde form of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum Rejection {
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendError<Types>> for Rejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<Rejection> for AppendError<Types> {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            Rejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

/// Asks for a vote, or with `trial` whether it would be granted.
#[derive(Serialize, Deserialize)]
pub(crate) struct Canvass {
    pub request: VoteRequest<Types>,
    pub trial: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPart {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub part: Part,
}

/// A part of an encoded [`AppendEntriesRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) struct AppendPart(pub Part);

impl Message for AppendPart {
    const METHOD: u16 = 104;
    const LINK: Link = Link::Bulk;
    /// Only the last part gets a response.
    type Reply = Option<Appended>;

    fn may_be_long(&self) -> bool {
        true
    }
}

impl Message for SnapshotPart {
    const METHOD: u16 = 103;
    const LINK: Link = Link::Bulk;
    /// Only the last part gets a response.
    type Reply = Option<SnapshotResponse<Types>>;

    fn may_be_long(&self) -> bool {
        true
    }
}

/// Asks what a replica holds. It answers whether or not it has recovered.
#[derive(Serialize, Deserialize)]
pub(crate) struct RollCall;

/// Asks the leader to commit a new entry without the sender's help.
#[derive(Serialize, Deserialize)]
pub(crate) struct Admit;

/// Answered once the replica is ready and has applied the entry at `index`. The reply says whether its node still follows
/// that log's era, for the [fence](crate::fence).
#[derive(Serialize, Deserialize)]
pub(crate) struct Confirm {
    pub index: u64,
}

/// Writes a new group's first entry, unless the replica already has a lineage.
#[derive(Serialize, Deserialize)]
pub(crate) struct Found {
    pub cluster: u128,
    pub voters: BTreeSet<Address>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeVoters {
    pub target: BTreeSet<Address>,
}

/// Makes the replica the only voter of a new era, whose first entry is made under `ballot`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Force {
    pub lineage: Lineage,
    pub ballot: Ballot,
    pub survivors: BTreeSet<Address>,
}

/// An operator's word that the replica, in this incarnation, has the disk which it last ran on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Vouch {
    pub incarnation: u64,
}

/// The rosters that a shard or a gateway has seen.
#[derive(Serialize, Deserialize)]
pub(crate) struct Remind(pub crate::SeenRosters);

impl Call for Remind {
    const METHOD: u16 = 139;
    type Reply = ();
}

/// One voter's part of a barrier, for all three indexes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Of the voter's map.
    pub era: u64,
    pub clock: Timestamp,
    /// Of the voters.
    pub claims: Known,
    /// None for a sequencer that has not recovered.
    pub indexes: PerIndex<Option<Knowledge>>,
    /// As of each index's stamp.
    pub allowances: PerIndex<Arc<Allowances>>,
}

impl Call for Ask {
    const METHOD: u16 = 130;
    type Reply = Answer;
}

/// Asks who answers at an address, and its time. Voters greet each other all the while.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greet {
    pub from: Address,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub clock: Timestamp,
    pub claim: Claim,
    /// Of the voters.
    pub claims: Known,
    /// How long ago it was in touch with a gateway, if that was lately.
    pub gateway_contact: Option<Duration>,
    /// How long a majority takes to answer it, with the time that it loses in waking, if it is fit to lead.
    pub majority_round_trip: Option<Duration>,
}

impl Call for Greet {
    const METHOD: u16 = 131;
    type Reply = Greeting;
}

/// From a gateway, which hails every voter all the while.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hail {
    pub last_was_answered: bool,
}

impl Call for Hail {
    const METHOD: u16 = 132;
    type Reply = ();
}
