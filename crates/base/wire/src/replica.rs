//! Calls between the replicas of one partition: copying files, and passing commits down a tree. Gateways also ask after
//! their disks.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Index, Since, SlotRange,
    record::{Changes, Record},
};

use crate::{Call, Link};

/// Asks a shard whether its disk has hung or failed for so long that another shard is wanted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskFails;

impl Call for DiskFails {
    const METHOD: u16 = 445;
    type Reply = bool;
}

/// Asks a shard how far it is with rebuilding the keyword files of an earlier version, if it is doing that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMigration;

impl Call for GetMigration {
    const METHOD: u16 = 450;
    type Reply = Option<tidemark_requests::Migration>;
}

/// Asks a peer to set its last checkpoint aside for the caller. Asking again replaces it with a newer one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LendFiles {
    pub loan: u128,
    /// The peer's own, or a child's. A child has each file [cut](CutLentFile) before it reads it.
    pub slots: SlotRange,
}

impl Call for LendFiles {
    const METHOD: u16 = 440;
    /// In the order to install them.
    type Reply = Vec<LentFile>;

    fn link(&self) -> Link {
        Link::Bulk
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LentFile {
    pub name: String,
    pub bytes: u64,
    /// A checksum of the file's two ends. Files end in their own checksums, so equal ones are the same file.
    pub fingerprint: u32,
}

/// Has a parent cut a lent file down to the child's slots, and drop the one that it cut before. The reply is the new size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutLentFile {
    pub loan: u128,
    pub name: String,
}

impl Call for CutLentFile {
    const METHOD: u16 = 446;
    type Reply = u64;

    fn link(&self) -> Link {
        Link::Bulk
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadLentFile {
    pub loan: u128,
    pub name: String,
    pub offset: u64,
    pub length: u32,
    /// How many other peers are sending to the caller just now. They share one pace.
    pub other_lenders: Since<8, u8>,
}

impl Call for ReadLentFile {
    const METHOD: u16 = 441;
    type Reply = Bytes;

    fn link(&self) -> Link {
        Link::Bulk
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReturnFiles {
    pub loan: u128,
}

impl Call for ReturnFiles {
    const METHOD: u16 = 442;
    type Reply = ();
}

/// Asks a peer for the records after a commit, waiting for one if it has none yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayRecords {
    pub index: Index,
    pub after: Commit,
}

impl Call for RelayRecords {
    const METHOD: u16 = 443;
    type Reply = Vec<Arc<Record>>;
}

/// Asks a peer for what it fetched for the commits after `after`, up to `through`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayChanges {
    pub index: Index,
    pub slots: SlotRange,
    pub after: Commit,
    pub through: Commit,
    /// The hash of `through`, which the peer must share.
    pub hash: u64,
}

impl Call for RelayChanges {
    const METHOD: u16 = 444;
    /// One for each commit.
    type Reply = Vec<Arc<Changes>>;

    fn link(&self) -> Link {
        Link::Batches(self.index)
    }
}
