//! The winning put of each document that the leader's recent commits have changed.
//!
//! Shards lag, so a gateway's look-up can't see the newest puts. Only the leader sees them all in order. It turns a batch away if
//! one of its puts meets another of the same revision that the gateway has not allowed for.
//!
//! None of this is replicated. For the commits that a leader does not remember, the gateway asks the shards.

use foldhash::{HashMap, HashMapExt};
use tidemark_core::{Commit, DocKey, PutStamp, PutVersion};
use tidemark_wire::log::{Findings, PutCheck, PutMark, Write};

/// Two generations are kept, in 26 MB each. One covers a lag of 13 s at 30,000 changes a second.
const GENERATION_DOCUMENTS: usize = 400_000;

#[derive(Clone, Copy)]
struct Winner {
    /// Its stamp is [`PutStamp::MAX`] if the whole revision is sealed.
    version: PutVersion,
    /// A delete has none.
    hash: [u8; 8],
    commit: Commit,
}

const NO_HASH: [u8; 8] = [0; 8];

pub struct Winners {
    /// `older` and `newer` have all the winners after this commit.
    forgotten_through: Commit,
    older_through: Commit,
    newest: Commit,
    older: HashMap<DocKey, Winner>,
    newer: HashMap<DocKey, Winner>,
}

/// Gives the highest stamp that a shard may store for one in the log.
pub type Lifted<'a> = &'a dyn Fn(PutStamp) -> PutStamp;

fn beats(one: PutVersion, other: PutVersion, lifted: Lifted) -> bool {
    one.revision > other.revision
        || (one.revision == other.revision && rank(one, lifted) > rank(other, lifted))
}

fn rank(version: PutVersion, lifted: Lifted) -> PutStamp {
    if version.stamp == PutStamp::MAX { version.stamp } else { lifted(version.stamp) }
}

impl Winners {
    pub fn after(commit: Commit) -> Self {
        let (older, newer) = Default::default();
        Self { forgotten_through: commit, older_through: commit, newest: commit, older, newer }
    }

    /// Forgets everything unless `newest` is the last commit that was noted. Another leader may have made those between.
    pub fn continue_from(&mut self, newest: Commit) {
        if newest != self.newest && self.newest != Commit::NEVER {
            *self = Self::after(newest);
        }
    }

    /// Notes a tick that may yet be committed, at any time before the next that is noted.
    pub fn note_unknown_outcome(&mut self) {
        *self = Self::after(Commit::NEVER);
    }

    /// Notes a commit's writes, in order, each with the puts of its batch.
    pub fn note_commit<'a>(
        &mut self,
        commit: Commit,
        writes: impl Iterator<Item = (&'a Write, &'a [PutMark])>,
        lifted: Lifted,
    ) {
        // Shards may hold puts of the commits that were skipped.
        if self.newest.0.checked_add(1) != Some(commit.0) {
            *self = Self::after(commit);
        }
        self.newest = commit;
        for (write, puts) in writes {
            let deletes = write.deletes.iter().map(|it| (it.key, PutVersion::whole(it.revision)));
            let seals = deletes.map(|(key, version)| PutMark { key, version, hash: NO_HASH });
            for PutMark { key, version, hash } in puts.iter().copied().chain(seals) {
                // Within one commit, the last of equal puts counts.
                let follows =
                    |held: &Winner| held.commit == commit && held.version == version && hash != NO_HASH;
                if self.get(key).is_none_or(|held| beats(version, held.version, lifted) || follows(held)) {
                    self.newer.insert(key, Winner { version, hash, commit });
                }
            }
        }
        if self.newer.len() >= GENERATION_DOCUMENTS {
            self.forgotten_through = std::mem::replace(&mut self.older_through, commit);
            std::mem::swap(&mut self.older, &mut self.newer);
            self.newer.clear();
        }
    }

    fn get(&self, key: DocKey) -> Option<&Winner> {
        self.newer.get(&key).or_else(|| self.older.get(&key))
    }

    pub fn findings(&self, check: &PutCheck, lifted: Lifted) -> Findings {
        let mut findings = Findings {
            forgotten_through: self.forgotten_through,
            through: self.newest,
            ..Findings::default()
        };
        for put in &check.puts {
            let Some(held) = self.get(put.key).filter(|held| {
                held.commit > check.known_through
                    && held.version.revision == put.version.revision
                    && held.version.stamp != PutStamp::MAX
            }) else {
                continue;
            };
            let wins = beats(put.version, held.version, lifted);
            if held.hash != put.hash && !(check.is_stamped && wins) {
                findings.suspects.insert(put.key);
            }
        }
        findings
    }

    /// Which of a tick's orders may land. Of two with puts of one revision only the first does, unless the second is a copy.
    pub fn admit(&self, orders: &[&[PutCheck]], lifted: Lifted) -> Vec<bool> {
        let puts = orders.iter().flat_map(|checks| *checks).map(|check| check.puts.len());
        let mut admitted = HashMap::with_capacity(puts.sum());
        let admit = |(place, checks): (usize, &&[PutCheck])| {
            let revision = |put: &PutMark| (put.key, put.version.revision);
            let is_clear = checks.iter().all(|check| {
                let fits_tick = |put: &PutMark| match admitted.get(&revision(put)) {
                    Some(&(_, hash)) => hash == put.hash,
                    None => admitted.insert(revision(put), (place, put.hash)).is_none(),
                };
                check.known_through >= self.forgotten_through
                    && self.findings(check, lifted).suspects.is_empty()
                    && check.puts.iter().all(fits_tick)
            });
            for put in checks.iter().filter(|_| !is_clear).flat_map(|check| &check.puts) {
                if admitted.get(&revision(put)).is_some_and(|&(by, _)| by == place) {
                    admitted.remove(&revision(put));
                }
            }
            is_clear
        };
        orders.iter().enumerate().map(admit).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::identity;

    use tidemark_core::{Revision, record::Delete};

    use super::*;

    fn put(id: &str, revision: u64, stamp: u64, content: u8) -> PutMark {
        let version = PutVersion { revision: Revision(revision), stamp: PutStamp(stamp) };
        PutMark { key: DocKey::of(id), version, hash: [content; 8] }
    }

    fn check(known_through: u64, is_stamped: bool, put: PutMark) -> PutCheck {
        PutCheck { known_through: Commit(known_through), is_stamped, puts: vec![put] }
    }

    fn land(winners: &mut Winners, commit: u64, puts: &[PutMark]) {
        winners.note_commit(Commit(commit), [(&Write::default(), puts)].into_iter(), &identity);
    }

    fn admits(winners: &Winners, check: PutCheck) -> bool {
        winners.admit(&[&[check]], &identity)[0]
    }

    #[test]
    fn a_put_is_turned_away_if_it_meets_one_of_its_revision_that_it_may_not_replace() {
        let mut winners = Winners::after(Commit(10));
        land(&mut winners, 11, &[put("a", 2, 5, 1)]);
        land(&mut winners, 12, &[put("a", 2, 5, 2), put("a", 1, 9, 2)]);
        for (is_stamped, put, is_suspect) in [
            (false, put("a", 2, 6, 2), true),
            (false, put("a", 2, 6, 1), false),
            (false, put("a", 2, 0, 1), false),
            (false, put("a", 1, 6, 2), false),
            (false, put("a", 3, 6, 2), false),
            (true, put("a", 2, 6, 2), false),
            (true, put("a", 2, 5, 2), true),
            (true, put("a", 2, 4, 2), true),
            (true, put("a", 2, 4, 1), false),
        ] {
            let suspects = winners.findings(&check(10, is_stamped, put), &identity).suspects;
            assert_eq!(!suspects.is_empty(), is_suspect, "{put:?}");
            assert_eq!(admits(&winners, check(10, is_stamped, put)), !is_suspect);
            assert!(admits(&winners, check(11, is_stamped, put)));
        }
    }

    #[test]
    fn a_put_of_a_deleted_revision_meets_nothing() {
        let mut winners = Winners::after(Commit(10));
        land(&mut winners, 11, &[put("a", 1, 5, 1)]);
        let deletes = vec![Delete { key: DocKey::of("a"), revision: Revision(1) }];
        winners.note_commit(
            Commit(12),
            [(&Write { deletes, ..Write::default() }, &[][..])].into_iter(),
            &identity,
        );
        assert!(admits(&winners, check(10, false, put("a", 1, 6, 2))));
    }

    #[test]
    fn a_tick_takes_one_put_of_each_revision() {
        let [a, b] = ["a", "b"].map(|id| check(10, false, put(id, 1, 5, 1)));
        let [other_a, other_b] = ["a", "b"].map(|id| check(10, false, put(id, 1, 5, 2)));
        let orders: [&[PutCheck]; 5] =
            [&[a][..], &[b.clone(), other_a.clone()], &[b.clone(), other_b.clone()], &[other_b], &[other_a]];
        assert_eq!(Winners::after(Commit(10)).admit(&orders, &identity), [true, false, false, true, false]);
        let [first, copy, other] = [1, 1, 2].map(|content| [check(10, true, put("a", 1, 5, content))]);
        assert_eq!(
            Winners::after(Commit(10)).admit(&[&first, &copy, &other], &identity),
            [true, true, false]
        );
    }

    #[test]
    fn a_check_from_before_what_is_remembered_is_turned_away() {
        let admitted = |winners: &Winners, commits: [u64; 2]| {
            commits.map(|commit| admits(winners, check(commit, true, put("new", 1, 5, 1))))
        };
        let mut winners = Winners::after(Commit(10));
        assert_eq!(admitted(&winners, [9, 10]), [false, true]);
        for commit in [11, 12] {
            let puts = (0..GENERATION_DOCUMENTS).map(|number| put(&format!("{commit} {number}"), 1, 5, 1));
            land(&mut winners, commit, &Vec::from_iter(puts));
        }
        assert_eq!(admitted(&winners, [10, 11]), [false, true]);
        land(&mut winners, 20, &[]);
        assert_eq!(admitted(&winners, [19, 20]), [false, true]);
        winners.continue_from(Commit(21));
        assert_eq!(admitted(&winners, [20, 21]), [false, true]);
        winners.note_unknown_outcome();
        winners.continue_from(Commit(22));
        assert_eq!(admitted(&winners, [21, 22]), [false, false]);
        land(&mut winners, 23, &[]);
        assert_eq!(admitted(&winners, [22, 23]), [false, true]);
    }
}
