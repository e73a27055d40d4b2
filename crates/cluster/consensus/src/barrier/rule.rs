//! When the voters' answers settle a barrier. No I/O.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp, ReadTerms};
use tidemark_wire::Address;

use super::SeenRoster;
use crate::{claims::Claim, messages::Lineage, raft::LogId, roster::Roster};

/// What one ready replica knows of one index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    pub claim: Claim,
    pub lineage: Lineage,
    /// How many entries it has applied. The roster and stamp are as of the last of them.
    pub applied: u64,
    pub roster: Arc<Roster>,
    /// The entry that made the roster.
    pub roster_entry: Option<LogId>,
    pub stamp: CommitStamp,
    pub terms: ReadTerms,
    /// The length of its log.
    pub entries: u64,
    /// The commit that it would reach if each entry that it has not applied made one.
    pub ceiling: Commit,
    pub leader: Option<Address>,
}

/// A place in one group's log that a quorum of its voters has vouched for. Every true leader's log has it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mandate {
    pub(crate) lineage: Lineage,
    pub(crate) roster_entry: Option<LogId>,
    pub(crate) applied: u64,
}

impl Knowledge {
    pub fn mandate(&self) -> Mandate {
        Mandate { lineage: self.lineage, roster_entry: self.roster_entry.clone(), applied: self.applied }
    }

    pub fn seen_roster(&self) -> SeenRoster {
        SeenRoster { lineage: self.lineage, entry: self.roster_entry.clone(), roster: self.roster.clone() }
    }

    fn has_earlier_roster_than(&self, other: &Self) -> bool {
        (self.lineage, &self.roster_entry) < (other.lineage, &other.roster_entry)
    }
}

/// The answer that is furthest along, with the highest ceiling and any known leader, once a quorum of that
/// answer's roster has answered. Nothing settles while two answers give one commit different hashes: the log has split,
/// and either part may lack a seal. `latest` is the latest roster that any earlier barrier settled on.
pub(super) fn settle<'a>(
    answers: &[(&'a Address, &Knowledge)],
    latest: Option<&SeenRoster>,
) -> Option<(&'a Address, Knowledge)> {
    let &(source, best) = answers.iter().max_by_key(|(_, known)| known.mandate())?;
    // A node that votes alone by an earlier roster may have an old disk, and has caught up with nobody.
    let is_related = |(node, known): &&(&Address, &Knowledge)| {
        known.lineage == best.lineage
            && !(known.roster.is_sole_voter(node) && known.has_earlier_roster_than(best))
    };
    let related = || answers.iter().filter(is_related);
    let has_answered = |roster: &Roster| roster.is_quorum(|voter| related().any(|(node, _)| *node == voter));
    let later = latest.filter(|latest| latest.is_later_than(&best.seen_roster()));
    if !has_answered(&best.roster) || later.is_some_and(|later| !has_answered(&later.roster)) {
        return None;
    }
    let forks = |one: &Knowledge, other: &Knowledge| {
        one.stamp.commit == other.stamp.commit && one.stamp.hash != other.stamp.hash
    };
    if related().any(|(_, one)| related().any(|(_, other)| forks(one, other))) {
        return None;
    }
    // The longest log may be that of a voter which has yet to learn that numbers are skipped.
    let beyond_best = |known: &Knowledge| Commit(best.ceiling.0 + known.entries.saturating_sub(best.entries));
    let ceiling = related().map(|(_, known)| known.ceiling.max(beyond_best(known))).max()?;
    let leader = best.leader.clone().or_else(|| related().find_map(|(_, known)| known.leader.clone()));
    Some((source, Knowledge { ceiling, leader, ..best.clone() }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        raft::{Ballot, Name},
        roster::nodes,
    };

    fn known(voters: &str, roster_index: u64, applied: u64, hash: u64) -> Knowledge {
        Knowledge {
            claim: Claim::default(),
            lineage: Lineage { era: 0, cluster: 7 },
            applied,
            roster: Arc::new(Roster::of(nodes(voters))),
            roster_entry: Some(LogId::new(Ballot { term: 1, node_id: Name("a".into()) }, roster_index)),
            stamp: CommitStamp { commit: Commit(applied), hash, ..CommitStamp::default() },
            entries: applied,
            ceiling: Commit(applied),
            leader: None,
            terms: ReadTerms::default(),
        }
    }

    #[test]
    fn voters_that_disagree_about_a_commit_settle_nothing() {
        let known = |hash| known("abc", 0, 9, hash);
        let (a, b) = (&"a".into(), &"b".into());
        assert!(settle(&[(a, &known(1)), (b, &known(1))], None).is_some());
        assert!(settle(&[(a, &known(1)), (b, &known(2))], None).is_none());
    }

    #[test]
    fn the_ceiling_covers_entries_after_a_skip_that_their_holder_has_not_applied() {
        let skipped = Knowledge { ceiling: Commit(500), ..known("abc", 0, 9, 1) };
        let slow = Knowledge { entries: 11, ceiling: Commit(11), ..known("abc", 0, 7, 2) };
        let (_, settled) = settle(&[(&"a".into(), &skipped), (&"b".into(), &slow)], None).unwrap();
        assert_eq!(settled.ceiling, Commit(502));
    }

    #[test]
    fn a_voter_that_went_on_alone_from_an_earlier_roster_counts_for_nothing() {
        let (alone, grown) = (&known("a", 0, 50, 1), &known("abc", 5, 9, 2));
        let (a, b, c) = (&"a".into(), &"b".into(), &"c".into());
        assert!(settle(&[(a, alone)], Some(&grown.seen_roster())).is_none());
        assert!(settle(&[(a, alone), (b, grown)], None).is_none());
        assert_eq!(settle(&[(a, alone), (b, grown), (c, grown)], None).unwrap().1.applied, 9);
    }
}
