//! Raft groups that survive empty and old disks, and the seal barrier.
//!
//! Every log node runs a [`Voter`], which hosts a replica of four groups: one sequencer for each index, and
//! the cluster map. Each is used through a [`Group`]. Gateways pass a [`Barrier`] to learn a commit that
//! covers every acknowledged write.
//!
//! Elections and replication are openraft's. Raft trusts each disk to remember what it was told; this crate
//! does not, and its `recovery` module holds the argument for why that is safe.

mod admin;
mod barrier;
mod claims;
mod clock;
mod contact;
mod era;
mod error;
mod fence;
mod format;
mod group;
mod messages;
mod network;
mod parts;
mod raft;
mod recovery;
mod replica;
mod roster;
mod round_trips;
mod storage;
mod voter;

pub use admin::{ForcedRecovery, create, vouch_for_disks};
pub use barrier::{Barrier, Mandate, Passed, SeenRosters};
pub use clock::VoterClocks;
pub use era::{FollowedEra, is_counted_era, new_era};
pub use error::{AddressTaken, AdminError, BarrierError, OpenError, ProposeError};
pub use fence::{Fence, KnownShards, is_replaced};
pub use format::FormatError;
pub use group::{Draft, Group, GroupId, Position, StateMachine, Status};
pub use raft::Retention;
pub use storage::reserve::{Reserve, reserved_bytes};
pub use voter::Voter;
