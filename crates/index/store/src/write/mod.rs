//! Following the log, and what each index does besides making rows.

mod keyword;

use std::sync::Arc;

pub use keyword::{Built, Decided};

use tidemark_core::{
    Commit, Index, TextHash,
    record::{Changes, Put, Record},
};
use tidemark_vector::{Crew, DenseSegment, Moved};

use crate::{
    Store,
    assignments::Assignments,
    index::{Snapshot, Step},
    segment::Written,
    store::with_index,
    table::Table,
};

/// A step of a move is shared among threads in pieces of this many bytes of coarse planes: some milliseconds of work.
const MOVE_PIECE_BYTES: usize = 128 << 10;

/// Held rows that the store puts again.
#[derive(Default)]
struct MovedRows {
    puts: Vec<Put>,
    /// For each, when a writer put it.
    written: Vec<Written>,
}

impl MovedRows {
    fn push(&mut self, put: Put, written: Written) {
        self.puts.push(put);
        self.written.push(written);
    }
}

impl Store {
    /// Notes the deletes of the index's next commit, which then bind every view whose seals reach it.
    /// It waits for no apply, merge or disk. A commit that is already sealed is ignored.
    pub fn seal(&self, index: Index, record: &Record) {
        with_index!(self, index, |store| store.seal(record));
    }

    /// Applies the index's next commits, sealing any that are not yet sealed. It writes no file.
    /// Calls for one index must not overlap. A damaged store applies nothing: see [`Self::ensure_sound`].
    pub fn apply(&self, index: Index, commits: &[(Record, Changes)]) {
        if commits.is_empty() {
            return;
        }
        let _ = match index {
            Index::Keyword => self
                .decide_keyword(commits.to_vec())
                .and_then(|decided| self.publish_keyword(self.build_keyword(decided)?)),
            Index::Token => self.checked(|| self.token.apply(&steps(commits), None)),
            // A directive may move rows, and moves read them from published segments.
            Index::Dense => self.checked(|| {
                commits
                    .chunk_by(|_, next| next.1.directives.is_empty())
                    .for_each(|run| self.apply_dense(run));
                self.feed_table();
            }),
        };
        self.documents.gaps.prune();
    }

    /// Applies commits of which only the first may have directives.
    fn apply_dense(&self, run: &[(Record, Changes)]) {
        let snapshot = self.dense.snapshot();
        let (first, directives) = (run[0].0.stamp.commit, &run[0].1.directives);
        let mut assignments = snapshot.assignments.clone();
        let mut moved = MovedRows::default();
        if !directives.is_empty() {
            let moves =
                Arc::make_mut(&mut assignments).follow(first, directives, self.config.shape.dense_dims);
            for step in &moves {
                let MovedRows { mut puts, written } = rows_to_move(&snapshot, &self.documents.table, step);
                let pieces = puts.chunks_mut(MOVE_PIECE_BYTES / self.config.shape.dense_dims);
                self.crew().share(pieces, |piece| file(&assignments, first, Some(step), piece), &|| false);
                for (put, written) in puts.into_iter().zip(written) {
                    if step.changes(&TextHash::split(&put.content).1) {
                        moved.push(put, written);
                    }
                }
            }
        }
        drop(snapshot);

        let puts: Vec<Vec<Put>> = run
            .iter()
            .map(|(_, changes)| {
                let mut puts = std::mem::take(&mut moved.puts);
                let first_new = puts.len();
                puts.extend_from_slice(&changes.puts);
                file(&assignments, first, None, &mut puts[first_new..]);
                puts
            })
            .collect();
        let steps = run.iter().zip(&puts).map(|((record, changes), puts)| Step {
            record,
            puts,
            moved: &moved.written[..puts.len() - changes.puts.len()],
            directives: &changes.directives,
        });
        let steps: Vec<_> = steps.collect();
        self.dense.apply(&steps, Some(assignments));
        self.catch_up_cards();
    }

    /// The threads that train codebooks and move rows to them.
    pub fn crew(&self) -> Crew {
        match self.config.most_threads {
            ..=1 => Crew::ALONE,
            helpers => Crew { helpers, prepare: tidemark_env::Env::become_helper },
        }
    }
}

fn steps(commits: &[(Record, Changes)]) -> Vec<Step<'_>> {
    commits
        .iter()
        .map(|(record, changes)| Step {
            record,
            puts: &changes.puts,
            moved: &[],
            directives: &changes.directives,
        })
        .collect()
}

/// A row moves by being put again with its own version. It loses to its commit's deletes and higher versions.
fn rows_to_move(snapshot: &Snapshot<DenseSegment>, table: &Table, moved: &Moved) -> MovedRows {
    let mut found = MovedRows::default();
    for segment in snapshot.segments.iter() {
        let rows = moved.rows(&segment.format);
        let marks = rows.clone().zip(segment.catalog.identities.marks(rows));
        let rows = marks.filter(|&(_, mark)| moved.contains(mark.lowest_key())).map(|(row, _)| row);
        for row in rows.filter(|&row| segment.is_visible(row, snapshot.applied.commit)) {
            let put = segment.put(row, table, snapshot.applied.commit);
            found.push(put.expect("the newest commit is readable"), segment.first_put(row));
        }
    }
    found
}

/// Gives each put the cell that it has under the commit's codebooks.
fn file(assignments: &Assignments, commit: Commit, moved: Option<&Moved>, puts: &mut [Put]) {
    let split = |put: &mut Put| {
        let (hash, vector) = TextHash::split(&std::mem::take(&mut put.content));
        (hash, (put.key, vector))
    };
    let (hashes, mut contents): (Vec<_>, Vec<_>) = puts.iter_mut().map(split).unzip();
    assignments.at(commit).file(&assignments.codebooks, moved, &mut contents);
    for ((put, hash), (_, vector)) in puts.iter_mut().zip(hashes).zip(contents) {
        put.content = TextHash::join(hash, vector);
    }
}
