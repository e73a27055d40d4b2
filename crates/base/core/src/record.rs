//! Commit records: the small, ordered entries that say what each commit holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Commit, CommitStamp, DocKey, Revision};

/// One commit of one index. Puts travel apart, in batches; deletes are all here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub stamp: CommitStamp,
    pub previous_hash: u64,
    /// In order: of two puts with one revision, the later wins.
    pub batches: Vec<BatchRef>,
    pub deletes: Vec<Delete>,
    /// From this commit on, older ones than `floor` need not be readable unless they are held.
    pub floor: Commit,
    /// All commits under a hold, ascending, if the set changed with this commit.
    pub held: Option<Vec<Commit>>,
}

impl Record {
    /// The size of its batches, for all partitions together.
    pub fn batch_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| u64::from(batch.bytes)).sum()
    }

    /// What `stamp.hash` must be: a hash of everything else in the record, `previous_hash` included.
    pub fn digest(&self) -> u64 {
        let Self { stamp, previous_hash, batches, deletes, floor, held } = self;
        let fields = (CommitStamp { hash: 0, ..*stamp }, previous_hash, batches, deletes, floor, held);
        let encoded = postcard::to_stdvec(&fields).expect("writing to memory cannot fail");
        u64::from_le_bytes(*blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Removes a document's revisions up to and including `revision`, for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delete {
    pub key: DocKey,
    pub revision: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId(pub [u8; 16]);

/// A batch, and the log nodes that were asked to store it: first those that had synced it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchRef {
    pub id: BatchId,
    pub holders: Vec<Address>,
    pub bytes: u32,
}

/// One revision of one document, prepared by a gateway for one index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Put {
    pub key: DocKey,
    pub id: String,
    pub revision: Revision,
    /// Encoded by the crate that owns the index's format.
    pub content: Bytes,
}

/// What one commit's batches hold for one range of slots, in commit order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    pub puts: Vec<Put>,
    /// Instructions that every partition gets, such as a new codebook. The log does not read them.
    pub directives: Vec<Bytes>,
}
