//! Which codebooks the dense rows are filed under, at each readable commit.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use tidemark_core::Commit;

use tidemark_segment::Damaged;
use tidemark_vector::{Assignment, Codebooks, Effect, Generation, Moved};

use crate::retention::Retention;

/// Empty in the keyword and token indexes.
#[derive(Clone, Default)]
pub struct Assignments {
    /// Each assignment with the commit from which it holds, ascending.
    pub history: Vec<(Commit, Assignment)>,
    pub codebooks: Codebooks,
}

impl Assignments {
    pub fn at(&self, commit: Commit) -> Assignment {
        let end = self.history.partition_point(|change| change.0 <= commit);
        self.history[..end].last().map(|change| change.1).unwrap_or_default()
    }

    /// Follows one commit's directives. Returns the rows that they move.
    ///
    /// # Panics
    /// At a newer program's directive. Going on without it would give other answers than the other replicas do.
    pub fn follow(&mut self, commit: Commit, directives: &[Bytes], dims: usize) -> Vec<Moved> {
        let mut assignment = self.at(commit);
        let mut moves = Vec::new();
        for directive in directives {
            match assignment.apply(directive, &self.codebooks, dims) {
                Effect::Ignored => {}
                Effect::Installed(codebook) => drop(self.codebooks.insert(codebook.generation(), codebook)),
                Effect::Moved(moved) => moves.push(moved),
                Effect::Unreadable(version) => {
                    panic!("dense commit {commit} cannot be applied: {}", Damaged::Newer(version))
                }
            }
        }
        if assignment != self.at(commit) {
            self.history.push((commit, assignment));
        }
        moves
    }

    /// Each assignment, with the commits up to the next that is kept.
    fn spans(&self) -> impl Iterator<Item = (Range<Commit>, Assignment)> {
        let ends = self.history.iter().skip(1).map(|next| next.0).chain([Commit::NEVER]);
        self.history.iter().zip(ends).map(|(&(start, assignment), end)| (start..end, assignment))
    }

    /// The commits whose codebooks may have a centroid of one row.
    pub fn under_old_codebooks(&self) -> Vec<Range<Commit>> {
        let is_old = |generation| self.codebooks.get(&generation).is_some_and(|it| it.may_copy_rows());
        let old = self.spans().filter(|(_, assignment)| assignment.generations().into_iter().any(is_old));
        old.map(|(commits, _)| commits).collect()
    }

    /// A copy without what no readable commit uses, if there is any such thing.
    pub fn pruned(&self, retention: &Retention) -> Option<Self> {
        let seen = self.spans().filter(|(commits, _)| retention.sees(commits.start, commits.end));
        let history: Vec<_> = seen.map(|(commits, assignment)| (commits.start, assignment)).collect();
        if history.len() == self.history.len() {
            return None;
        }
        let used: BTreeSet<Generation> = history.iter().flat_map(|change| change.1.generations()).collect();
        let mut codebooks = self.codebooks.clone();
        codebooks.retain(|generation, _| used.contains(generation));
        Some(Self { history, codebooks })
    }
}
