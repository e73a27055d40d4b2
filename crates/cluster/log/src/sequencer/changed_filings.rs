//! Which filings the keyword index's recent commits have changed, so that no seal lands on a look-up that has been overtaken.
//!
//! A gateway looks a filing up, and saves a delete some time later. A correction may have been confirmed in between. Only the
//! leader sees both in order. A put in the delete's own commit is never shown, so it counts as coming after the delete.
//! A put that loses overtakes nothing, so a writer that keeps sending an old one can't keep a filing from being sealed.
//!
//! None of this is replicated. A look from before what the leader remembers counts as overtaken, and is taken again.

use std::collections::{BTreeSet, VecDeque};

use tidemark_core::{Commit, DocKey, PutStamp, PutVersion};
use tidemark_wire::log::Look;

/// 64 MB, which covers a lag of 60 s at 33,000 changes a second.
const MOST_CHANGES: usize = 2_000_000;
/// Half an hour at the fastest pace.
const MOST_COMMITS: usize = 100_000;

/// A put, a veil or a delete, with the highest version that it concerns.
pub type Change = (DocKey, PutVersion);

pub struct ChangedFilings {
    /// `commits` has all the changes after this one.
    forgotten_through: Commit,
    newest: Commit,
    /// Those with changes, oldest first.
    commits: VecDeque<(Commit, Box<[Change]>)>,
    changes: usize,
}

impl Default for ChangedFilings {
    fn default() -> Self {
        Self { forgotten_through: Commit::NEVER, newest: Commit::ZERO, commits: VecDeque::new(), changes: 0 }
    }
}

impl ChangedFilings {
    /// Forgets everything unless `newest` is the last commit that was noted. Another leader may have made those between.
    pub fn continue_from(&mut self, newest: Commit) {
        if newest != self.newest {
            *self = Self::default();
        }
    }

    pub fn note_commit(&mut self, commit: Commit, changes: Box<[Change]>) {
        self.continue_from(Commit(commit.0.saturating_sub(1)));
        self.newest = commit;
        self.forgotten_through = self.forgotten_through.min(commit);
        if !changes.is_empty() {
            self.changes += changes.len();
            self.commits.push_back((commit, changes));
        }
        while (self.changes > MOST_CHANGES || self.commits.len() > MOST_COMMITS)
            && let Some((oldest, changes)) = self.commits.pop_front()
        {
            self.changes -= changes.len();
            self.forgotten_through = oldest;
        }
    }

    /// The filings of a look that may have changed since. `lifted` gives the highest stamp that a shard may store for one.
    pub fn overtaken(&self, look: &Look, lifted: impl Fn(PutStamp) -> PutStamp) -> BTreeSet<DocKey> {
        if look.at < self.forgotten_through {
            return look.filings.keys().copied().collect();
        }
        let overtakes = |(key, version): &&Change| {
            let stored = || PutVersion { stamp: lifted(version.stamp), ..*version };
            look.filings.get(key).is_some_and(|seen| stored() > *seen)
        };
        let since = self.commits.iter().rev().take_while(|(commit, _)| *commit > look.at);
        since.flat_map(|(_, changes)| changes).filter(overtakes).map(|(key, _)| *key).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::identity;

    use tidemark_core::Revision;

    use super::*;

    fn change(id: &str, revision: u64, stamp: u64) -> Change {
        (DocKey::of(id), PutVersion { revision: Revision(revision), stamp: PutStamp(stamp) })
    }

    fn look(at: u64) -> Look {
        Look { at: Commit(at), filings: [change("a", 2, 5), change("b", 2, 5)].into(), ..Look::default() }
    }

    #[test]
    fn a_look_is_overtaken_by_later_changes_and_by_all_that_is_not_remembered() {
        let mut changed = ChangedFilings::default();
        let overtaken = |changed: &ChangedFilings, at| changed.overtaken(&look(at), identity).len();
        assert_eq!(overtaken(&changed, 9), 2);
        changed.note_commit(Commit(5), [change("b", 3, 0)].into());
        changed.note_commit(Commit(6), [change("a", 2, 6), change("other", 3, 0)].into());
        assert_eq!([4, 5, 6].map(|at| overtaken(&changed, at)), [2, 1, 0]);
        changed.note_commit(Commit(7), vec![change("other", 4, 0); MOST_CHANGES].into());
        assert_eq!([5, 6].map(|at| overtaken(&changed, at)), [2, 0]);
        changed.note_commit(Commit(9), [].into());
        assert_eq!([7, 9].map(|at| overtaken(&changed, at)), [2, 0]);
        changed.continue_from(Commit(10));
        assert_eq!(overtaken(&changed, 9), 2);
    }

    #[test]
    fn a_put_that_loses_overtakes_nothing_unless_its_stamp_is_lifted() {
        let mut changed = ChangedFilings::default();
        changed.note_commit(Commit(5), [].into());
        changed.note_commit(Commit(6), [change("a", 1, 9), change("b", 2, 5)].into());
        assert_eq!(changed.overtaken(&look(5), identity), [].into());
        assert_eq!(changed.overtaken(&look(5), |stamp| PutStamp(stamp.0 + 100)), [DocKey::of("b")].into());
    }
}
