//! Commit records: the small, ordered entries that say what each commit holds.

mod form;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Commit, CommitStamp, DocKey, FilingFact, PutStamp, PutVersion, Revision, Veil};

/// One commit of one index. Puts travel apart, in batches; deletes and facts are all here.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    pub stamp: CommitStamp,
    pub previous_hash: u64,
    /// In order: of two puts with one version, the later wins.
    pub batches: Vec<BatchRef>,
    pub deletes: Vec<Delete>,
    /// Only the keyword index of 0.4.0 and 0.5.0 has any.
    pub veils: Vec<Veil>,
    /// Only the keyword index has any. They count in this order.
    pub facts: Vec<FilingFact>,
    /// From this commit on, older ones than `floor` need not be readable unless they are held.
    pub floor: Commit,
    pub held: HeldChange,
    /// A release before 0.5.0 made it. There each put that won was new to a saved search, even if it changed nothing.
    pub is_of_earlier_release: bool,
}

/// What a commit does to the set of commits that are under a hold. Every list ascends.
///
/// The first two variants encode as `Option<Vec<Commit>>` does, which the hashes of format 1 depend on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum HeldChange {
    #[default]
    Same,
    /// The whole set, as format 1 records it, and the first commit after a forced recovery.
    All(Vec<Commit>),
    Some {
        added: Vec<Commit>,
        removed: Vec<Commit>,
    },
}

impl HeldChange {
    /// The set that this makes of `before`, or `None` if it is the same.
    pub fn applied_to(&self, before: &[Commit]) -> Option<Vec<Commit>> {
        match self {
            Self::Same => None,
            Self::All(all) => Some(all.clone()),
            Self::Some { added, removed } => {
                let kept = before.iter().filter(|commit| removed.binary_search(commit).is_err());
                let mut after: Vec<_> = kept.chain(added).copied().collect();
                // This sort merges two ascending runs in linear time.
                after.sort();
                after.dedup();
                Some(after)
            }
        }
    }

    /// How many commits it names.
    pub fn listed(&self) -> usize {
        match self {
            Self::Same => 0,
            Self::All(all) => all.len(),
            Self::Some { added, removed } => added.len() + removed.len(),
        }
    }
}

impl Record {
    /// Whether its number lets it come next after `last`. Only the first commit after a forced recovery skips any.
    pub fn may_follow(&self, last: Commit) -> bool {
        match self.held {
            HeldChange::All(_) => self.stamp.commit > last,
            _ => self.stamp.commit == last.next(),
        }
    }

    /// Whether it is the very next commit of the history that ends in `last`.
    pub fn continues(&self, last: CommitStamp) -> bool {
        self.stamp.commit == last.commit.next() && self.previous_hash == last.hash
    }

    /// The size of its batches, for all partitions together.
    pub fn batch_bytes(&self) -> u64 {
        self.batches.iter().map(|batch| u64::from(batch.bytes)).sum()
    }

    /// The size of its deletes, veils and facts, in units of one delete.
    pub fn seal_weight(&self) -> usize {
        self.deletes.len()
            + self.veils.iter().map(Veil::weight).sum::<usize>()
            + self.facts.iter().map(FilingFact::weight).sum::<usize>()
    }

    /// What `stamp.hash` must be: a hash of everything else in the record, `previous_hash` included.
    pub fn digest(&self) -> u64 {
        let fields = form::Form { stamp: CommitStamp { hash: 0, ..self.stamp }, ..self.into() };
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
    pub stamp: PutStamp,
    /// Encoded by the crate that owns the index's format.
    pub content: Bytes,
}

impl Put {
    pub fn version(&self) -> PutVersion {
        PutVersion { revision: self.revision, stamp: self.stamp }
    }
}

/// A [`Put`] as the files of version 0.3.0 and earlier store it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnstampedPut {
    pub key: DocKey,
    pub id: String,
    pub revision: Revision,
    pub content: Bytes,
}

impl UnstampedPut {
    pub fn stamped(self, stamp: PutStamp) -> Put {
        Put { key: self.key, id: self.id, revision: self.revision, stamp, content: self.content }
    }
}

/// What one commit's batches hold for one range of slots, in commit order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    pub puts: Vec<Put>,
    /// Instructions that every partition gets, such as a new codebook. The log does not read them.
    pub directives: Vec<Bytes>,
}

impl Changes {
    /// Adds the commit's next batch.
    pub fn append(&mut self, next: Self) {
        self.puts.extend(next.puts);
        self.directives.extend(next.directives);
    }
}
