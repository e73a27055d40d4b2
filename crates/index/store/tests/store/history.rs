//! A stand-in for the log: makes commits from small made-up documents, and feeds them to stores.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{
    Commit, CommitStamp, Commits, Condition, DocKey, Doubt, FilingFact, Filter, Index, PerIndex, PutStamp,
    PutVersion, Revision, Scalar, Settled, SlotRange, Timestamp, VectorMark, Veil, View,
    record::{Changes, Delete, HeldChange, Put, Record},
};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Removal, Removals};
use tidemark_store::{Store, StoreConfig, Tier};

pub const DENSE_DIMS: usize = 8;
pub const TOKEN_DIMS: usize = 4;
pub const WORDS: [&str; 8] = ["court", "appeal", "motion", "breach", "waiver", "tort", "lien", "writ"];

/// What is written for one document, in whichever index.
#[derive(Clone, Debug, PartialEq)]
pub struct Filing {
    pub text: String,
    pub court: u32,
    /// The JSON of a field named `f`.
    pub other_field: Option<String>,
    pub vector: Vec<f32>,
    pub tokens: Vec<f32>,
}

/// Few distinct values, so that scores often tie.
pub fn coarse_vector(random: &mut StdRng, values: usize) -> Vec<f32> {
    (0..values).map(|_| random.random_range(-2..=2) as f32 / 2.0).collect()
}

impl Filing {
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let words: Vec<_> =
            (0..random.random_range(0..6)).map(|_| WORDS[random.random_range(0..8)]).collect();
        let tokens = random.random_range(1..4) * TOKEN_DIMS;
        Self {
            text: words.join(" "),
            court: random.random_range(0..4),
            other_field: None,
            vector: coarse_vector(random, DENSE_DIMS),
            tokens: coarse_vector(random, tokens),
        }
    }

    pub fn fields(&self) -> String {
        let other = self.other_field.as_ref().map(|json| format!(",\"f\":{json}")).unwrap_or_default();
        format!("{{\"court\":{}{other}}}", self.court)
    }

    pub fn content(&self, index: Index) -> Bytes {
        match index {
            Index::Keyword => tidemark_keyword::encode(&self.text, &self.fields()),
            Index::Dense => tidemark_vector::encode_dense(&self.vector, DENSE_DIMS, &[]).unwrap().remove(0),
            Index::Token => tidemark_vector::encode_tokens(&self.tokens, TOKEN_DIMS).unwrap(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Op {
    /// A put that was sent just before its commit.
    Put(u32, u64, Filing),
    Stamped(u32, u64, PutStamp, Filing),
    Delete(u32, u64),
    /// Only earlier releases wrote veils, marks and removals.
    Veil(Veil),
    Mark(VectorMark),
    Doubt(Doubt),
    Settle(Settled),
    Remove(Removal),
    RestoreRemoval(Removal),
}

impl Op {
    /// The document, version and content, if it is a put in this commit.
    pub fn as_put(&self, commit: Commit) -> Option<(u32, PutVersion, &Filing)> {
        let (document, revision, stamp, filing) = match self {
            Self::Put(document, revision, filing) => (document, revision, PutStamp::before(commit), filing),
            Self::Stamped(document, revision, stamp, filing) => (document, revision, *stamp, filing),
            _ => return None,
        };
        Some((*document, PutVersion { revision: Revision(*revision), stamp }, filing))
    }
}

/// A put whose content follows from the document and the revision.
pub fn put(document: u32, revision: u64) -> Op {
    Op::Put(document, revision, Filing::from_seed(u64::from(document) << 20 | revision))
}

pub fn of_court(court: u32) -> Filter {
    Filter(vec![("court".into(), Condition::AnyOf(vec![Scalar::Integer(court.into())]))])
}

/// What 0.4.0 and 0.5.0 made of a put that a seal by filter matched.
pub fn veil(document: u32, revision: u64) -> Veil {
    Veil::whole(key(document), Revision(revision))
}

pub fn id(document: u32) -> String {
    format!("filing-{document}")
}

pub fn key(document: u32) -> DocKey {
    DocKey::of(&id(document))
}

/// The three indexes' commits, and what the next ones will say.
pub struct History {
    pub commits: PerIndex<Vec<(Record, Changes)>>,
    pub now: Timestamp,
    pub floor: Commits,
    pub held: PerIndex<Vec<Commit>>,
    pub directives: Vec<Bytes>,
    pub has_watermark: fn(Index, Commit) -> bool,
    announced: PerIndex<Vec<Commit>>,
}

impl History {
    pub fn new() -> Self {
        Self {
            commits: PerIndex::default(),
            now: Timestamp(1_800_000_000_000),
            floor: Commits::default(),
            held: PerIndex::default(),
            directives: Vec::new(),
            has_watermark: |_, _| false,
            announced: PerIndex::default(),
        }
    }

    pub fn newest(&self) -> Commits {
        self.commits.map(|commits| Commit(commits.len() as u64))
    }

    pub fn view(&self) -> View {
        View { at: self.newest(), seals: self.newest() }
    }

    pub fn commit(&mut self, index: Index, ops: impl IntoIterator<Item = Op>) -> CommitStamp {
        let previous = self.commits[index].last().map(|commit| commit.0.stamp).unwrap_or_default();
        let (commit, time) = (previous.commit.next(), self.now.max(previous.time));
        let source_time = (self.has_watermark)(index, commit).then_some(time);
        let stamp = CommitStamp { commit, time, source_time, ..previous };
        let only_in = |these: &[Commit], those: &[Commit]| {
            these.iter().filter(|it| !those.contains(it)).copied().collect()
        };
        let (before, after) = (&self.announced[index], &self.held[index]);
        let held = match before == after {
            true => HeldChange::Same,
            false if after.len().is_multiple_of(3) => HeldChange::All(after.clone()),
            false => HeldChange::Some { added: only_in(after, before), removed: only_in(before, after) },
        };
        self.announced[index] = self.held[index].clone();
        let mut record = Record { stamp, floor: self.floor[index], held, ..Record::default() };
        let mut changes = Changes::default();
        if index == Index::Dense {
            changes.directives = std::mem::take(&mut self.directives);
        }
        for op in ops {
            if let Some((document, PutVersion { revision, stamp }, filing)) = op.as_put(stamp.commit) {
                let content = filing.content(index);
                changes.puts.push(Put { key: key(document), id: id(document), revision, stamp, content });
            } else if let Op::Delete(document, revision) = op {
                record.deletes.push(Delete { key: key(document), revision: Revision(revision) });
            } else if let Op::Veil(veil) = op {
                record.veils.push(veil);
            } else if let Op::Mark(mark) = op {
                record.facts.push(FilingFact::VectorMark(mark));
            } else if let Op::Doubt(doubt) = op {
                record.facts.push(doubt.into());
            } else if let Op::Settle(settled) = op {
                record.facts.push(settled.into());
            } else if let Op::Remove(removal) = op {
                changes.directives.push(Removals { rows: vec![removal], are_restored: false }.encode());
            } else if let Op::RestoreRemoval(removal) = op {
                changes.directives.push(Removals { rows: vec![removal], are_restored: true }.encode());
            }
        }
        self.commits[index].push((record, changes));
        stamp
    }

    pub fn commit_to_all(&mut self, ops: impl IntoIterator<Item = Op>) {
        let ops: Vec<Op> = ops.into_iter().collect();
        for index in Index::ALL {
            self.commit(index, ops.clone());
        }
    }

    /// Lets every commit so far expire, unless it is held.
    pub fn expire(&mut self) {
        self.floor = self.newest().map(|newest| newest.next());
        self.commit_to_all([]);
    }

    pub fn hold(&mut self, at: Commits) {
        for (index, &commit) in at.iter() {
            self.held[index].push(commit);
            self.held[index].sort_unstable();
        }
    }

    /// Applies what the store has not applied yet, a commit at a time.
    pub fn feed(&self, store: &Store) {
        for index in Index::ALL {
            let rest = &self.commits[index][store.applied()[index].0 as usize..];
            rest.chunks(1).for_each(|commit| store.apply(index, commit));
        }
    }
}

/// Merges as eagerly as it can, and collects all garbage.
pub fn eager_config() -> StoreConfig {
    StoreConfig {
        large_merge_bytes: 4000,
        max_garbage_percent: 0,
        min_cooled_tombstones: 1,
        min_stack_documents: 8,
        min_projected_rows: 1,
        scarce_documents: 3,
        sampled_one_in: 1,
        most_threads: 2,
        ..StoreConfig::new(SlotRange::ALL, DENSE_DIMS, TOKEN_DIMS)
    }
}

pub fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), eager_config()).unwrap()
}

/// Checkpoints, and merges until nothing is due.
pub fn compact(store: &Store) {
    for index in Index::ALL {
        while store.maintain(index, Tier::Memory).unwrap() {}
        store.checkpoint(index).unwrap();
        while store.maintain(index, Tier::Disk).unwrap() {}
    }
}

/// A disk with the files that a peer would copy.
pub fn copy_of(store: &Store) -> MemoryDisk {
    let disk = MemoryDisk::new(2);
    for (path, bytes) in store.export().unwrap() {
        Store::install(&disk, &path, 0, &bytes, true).unwrap();
    }
    disk
}

/// A disk with the files that a split's child would get.
pub fn child_of(store: &Store, slots: SlotRange) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    for file in store.export_for(slots).unwrap() {
        Store::install(&disk, &file.path, 0, &file.cut().unwrap(), true).unwrap();
    }
    disk
}

pub fn restart(store: Store, disk: &MemoryDisk) -> Store {
    drop(store);
    disk.crash();
    open(disk)
}
