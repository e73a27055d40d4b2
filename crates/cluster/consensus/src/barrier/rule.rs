//! When the voters' answers settle a barrier. No I/O.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp, ReadTerms};
use tidemark_wire::Address;

use crate::{claims::Claim, messages::Lineage, roster::Roster};

/// What one ready replica knows of one index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    pub claim: Claim,
    pub lineage: Lineage,
    /// How many entries it has applied. The roster and stamp are as of the last of them.
    pub applied: u64,
    pub roster: Arc<Roster>,
    pub stamp: CommitStamp,
    pub terms: ReadTerms,
    /// The commit that it would reach if each entry that it has not applied made one.
    pub ceiling: Commit,
    pub leader: Option<Address>,
}

/// The answer that is furthest along, with the highest ceiling and any known leader, once a quorum of that
/// answer's roster has answered. Nothing settles while two answers give one commit different hashes: the log has split,
/// and either part may lack a seal.
pub(super) fn settle<'a>(answers: &[(&'a Address, &Knowledge)]) -> Option<(&'a Address, Knowledge)> {
    let &(source, best) = answers.iter().max_by_key(|(_, known)| (known.lineage, known.applied))?;
    let related = || answers.iter().filter(|(_, known)| known.lineage == best.lineage);
    if !best.roster.is_quorum(|voter| related().any(|(node, _)| *node == voter)) {
        return None;
    }
    let forks = |one: &Knowledge, other: &Knowledge| {
        one.stamp.commit == other.stamp.commit && one.stamp.hash != other.stamp.hash
    };
    if related().any(|(_, one)| related().any(|(_, other)| forks(one, other))) {
        return None;
    }
    let ceiling = related().map(|(_, known)| known.ceiling).max()?;
    let leader = best.leader.clone().or_else(|| related().find_map(|(_, known)| known.leader.clone()));
    Some((source, Knowledge { ceiling, leader, ..best.clone() }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::nodes;

    #[test]
    fn voters_that_disagree_about_a_commit_settle_nothing() {
        let known = |hash| Knowledge {
            claim: Claim::default(),
            lineage: Lineage { era: 0, cluster: 7 },
            applied: 9,
            roster: Arc::new(Roster::of(nodes("abc"))),
            stamp: CommitStamp { commit: Commit(5), hash, ..CommitStamp::default() },
            ceiling: Commit(5),
            leader: None,
            terms: ReadTerms::default(),
        };
        let (a, b) = (&"a".into(), &"b".into());
        assert!(settle(&[(a, &known(1)), (b, &known(1))]).is_some());
        assert!(settle(&[(a, &known(1)), (b, &known(2))]).is_none());
    }
}
