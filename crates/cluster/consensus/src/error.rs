//! What can go wrong, sorted by what the caller should do.

use std::collections::BTreeSet;

use tidemark_core::Index;
use tidemark_env::state_file::StateFileError;
use tidemark_wire::{Address, Refusal};

use crate::{GroupId, roster::listed};

/// A group's files can't be read, or a newer Tidemark wrote them. Damage is no error: see [`crate::Voter::host`].
#[derive(Debug, thiserror::Error)]
#[error("can't open the {group} group's log: {cause}")]
pub struct OpenError {
    pub group: GroupId,
    pub cause: StateFileError,
}

/// Two processes advertise one address, and this is not the one that is reached there.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another running node answers at {0}, which this node advertises, so this one is refused; if this machine \
     is a copy of that one, give it its own --advertise address and an empty data folder"
)]
pub struct AddressTaken(pub Address);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command was certainly not saved.
    #[error("this node does not lead the group")]
    NotLeader { leader: Option<Address> },
    /// The deadline passed or the leader changed.
    #[error("no majority confirmed the command in time; it may yet take effect")]
    Unknown,
}

impl From<ProposeError> for Refusal {
    fn from(error: ProposeError) -> Self {
        match error {
            ProposeError::NotLeader { leader } => Self::NotLeader { leader },
            ProposeError::Unknown => Self::DeadlinePassed,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no majority of the {index} index's voters answered in time")]
pub struct BarrierError {
    pub index: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    #[error("name at least one log node")]
    NoVoters,
    #[error("no answer from {}; start a log node there, advertising exactly that address", listed(.0))]
    Absent(BTreeSet<Address>),
    #[error("these log nodes hold the data of different clusters; empty the folders that don't belong")]
    MixedClusters,
    #[error(
        "{0} already belongs to a cluster, so none was created; start that cluster's voters, or for a new cluster \
         give each log node an empty data folder"
    )]
    AlreadyJoined(Address),
    #[error("none of these log nodes has a copy of the {0} group")]
    NoCopy(GroupId),
    #[error(
        "a newer log is on {} than on the nodes named, so no recovery was forced; name every surviving log node in \
         --join, and stop any whose log is to be given up",
        listed(.0)
    )]
    LeavesOut(BTreeSet<Address>),
    #[error(
        "the cluster still has a majority of its voters, so no recovery was forced; a spare replaces a lost voter \
         by itself, and `tidemark admin voters` changes their number"
    )]
    Healthy,
    #[error(
        "the voters that run with a whole log are no majority, so nothing was changed; start more of them, or if \
         they are lost for good run `tidemark admin force-recovery`"
    )]
    NoMajority,
    #[error("{node} refused: {reason}")]
    Refused { node: Address, reason: String },
    /// Repeating the call goes on from where it stopped.
    #[error("the {group} group did not finish in time: {cause}")]
    Unfinished { group: GroupId, cause: String },
}
