//! New documents take the place of old ones without end, to show that memory levels off.

use std::time::Instant;

use tidemark_core::{
    Index,
    record::{Changes, Delete},
};
use tidemark_workload::Version;

use crate::Bench;

/// Few, so that the commits which are retained hold a minute's worth of a busy partition's deletes.
const COMMIT_DOCUMENTS: u64 = 250;

impl Bench {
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
                self.store.layout(Index::Keyword).tombstones,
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
