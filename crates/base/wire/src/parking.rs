//! Parking a file on log nodes, for a shard whose disk has no room to hold it twice.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::Partition;

use crate::{Call, Link};

/// Names a parked file. The shard draws a new `id` for each attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub partition: Partition,
    pub id: u128,
}

/// Names a file on a host.
///
/// A file that 0.4.0 or an earlier release parked had no checksum, and only its shard can tell which of two copies is
/// sound. So copies that differ are *variants*, which hosts keep side by side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParkedName {
    pub ticket: Ticket,
    /// The CRC-32 that such a copy had at the upgrade.
    pub variant: Option<u32>,
}

impl From<Ticket> for ParkedName {
    fn from(ticket: Ticket) -> Self {
        Self { ticket, variant: None }
    }
}

/// Asks a log node for the size of the largest file that it would park.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetParkingRoom;

impl Call for GetParkingRoom {
    const METHOD: u16 = 370;
    type Reply = u64;
}

/// Has a log node add the next piece to a parked file, and sync it. After any failure the file is of no use.
/// The last piece is the CRC-32 of all the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParkPiece {
    pub ticket: Ticket,
    pub offset: u64,
    pub piece: Bytes,
    /// How much follows this piece. The node refuses unless it has room for that too.
    pub later_bytes: u64,
}

impl Call for ParkPiece {
    const METHOD: u16 = 371;
    type Reply = ();

    fn link(&self) -> Link {
        Link::Bulk
    }
}

/// Reads a parked file. The reply is `None` if the node lacks those bytes for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadParked {
    pub name: ParkedName,
    pub offset: u64,
    pub length: u32,
}

impl Call for ReadParked {
    const METHOD: u16 = 372;
    type Reply = Option<Bytes>;

    fn link(&self) -> Link {
        Link::Bulk
    }
}

/// Asks a log node for its parked files, each with its size so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListParked;

impl Call for ListParked {
    const METHOD: u16 = 373;
    type Reply = Vec<(ParkedName, u64)>;
}

/// Asks a log node for all its files with this ticket, sound or not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListVariants(pub Ticket);

impl Call for ListVariants {
    const METHOD: u16 = 374;
    type Reply = Vec<ParkedName>;
}

/// Asks a replica of the ticket's partition whether it can do without the parked file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetReliance(pub Ticket);

impl Call for GetReliance {
    const METHOD: u16 = 470;
    type Reply = Reliance;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reliance {
    /// The shard is parking the file, or fetching it back.
    NeedsFile,
    /// The shard has the whole partition on its own disk, and will never need the file.
    HasCopy,
    HasNoCopy,
}
