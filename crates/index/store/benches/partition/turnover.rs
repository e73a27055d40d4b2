//! New documents take the place of old ones without end, to show that memory levels off. And a store that has done so for long.

use std::time::Instant;

use tidemark_core::{
    Index, Revision,
    record::{Changes, Delete},
};
use tidemark_store::Tier;
use tidemark_workload::Version;

use crate::{Bench, RETAINED_COMMITS};

/// Few, so that the commits which are retained hold a minute's worth of a busy partition's deletes.
const COMMIT_DOCUMENTS: u64 = 250;

/// No workload has a document from here on.
const FIRST_AGED: u64 = 1 << 40;

impl Bench {
    pub fn aging_commits(&self) -> u64 {
        if self.options.aged == 0 {
            0
        } else {
            self.options.aged.div_ceil(COMMIT_DOCUMENTS) + RETAINED_COMMITS
        }
    }

    /// Gives an empty store the tombstones that `--aged` asks for.
    pub fn age(&self) {
        let aged = self.options.aged;
        if aged == 0 {
            return;
        }
        let delete =
            |document| Delete { key: self.options.key(FIRST_AGED + document), revision: Revision(3) };
        let write = || {
            for first in (0..self.aging_commits()).map(|commit| commit * COMMIT_DOCUMENTS) {
                let deletes = Vec::from_iter((first..aged.min(first + COMMIT_DOCUMENTS)).map(delete));
                Index::ALL
                    .into_iter()
                    .for_each(|index| self.commit(index, deletes.clone(), Changes::default()));
            }
        };
        self.with_upkeep(|_| (), write);
        for index in Index::ALL.into_iter().rev() {
            while self.store.maintain(index, Tier::Disk).unwrap() {}
        }
        self.report("Aged", aged);
    }

    /// Each round deletes every document and puts as many new ones. The store must be as it was loaded.
    pub fn turn_over(&self, rounds: u64) {
        let documents = self.corpus.shape().documents;
        println!("\nround  tombstones  table entries  memory, MB  a document  disk, MB  seconds");
        for round in 1..=rounds {
            let started = Instant::now();
            self.with_upkeep(|index| self.replace_all(index, round * documents), || ());
            let memory = self.env.process_usage().anonymous_bytes;
            println!(
                "{round:5}{:12}{:15}{:12}{:12}{:10}{:9}",
                round * documents,
                self.store.table_entries(),
                memory / 1_000_000,
                memory / documents,
                self.store.progress().disk_bytes / 1_000_000,
                started.elapsed().as_secs(),
            );
        }
        self.report("Turned over", rounds * documents);
    }

    fn replace_all(&self, index: Index, first_new: u64) {
        let documents = self.corpus.shape().documents;
        for first in (first_new..first_new + documents).step_by(COMMIT_DOCUMENTS as usize) {
            let new = Vec::from_iter(
                (first..(first + COMMIT_DOCUMENTS).min(first_new + documents)).map(Version::loaded),
            );
            let delete = |new: &Version| Delete {
                key: self.options.key(new.document - documents),
                revision: new.revision,
            };
            self.commit(
                index,
                new.iter().map(delete).collect(),
                Changes { puts: self.puts(index, &new), ..Changes::default() },
            );
        }
    }
}
