//! What a roll call's answers allow. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_core::Timestamp;
use tidemark_wire::Address;

use super::farewell::Farewell;
use crate::{
    messages::Lineage,
    raft::{Ballot, LogId},
    roster::{Roster, is_majority, listed},
};

/// One replica's answer to a roll call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holding {
    /// Drawn anew whenever the replica may have forgotten something.
    pub incarnation: u64,
    pub lineage: Option<Lineage>,
    /// False from when the disk is found empty or damaged until it has caught up.
    pub whole: bool,
    pub ballot: Option<Ballot>,
    pub last: Option<LogId>,
    /// The time of the last commit that its log makes.
    pub last_time: Timestamp,
    /// The latest entry that it knows to be committed, which it need not hold.
    pub committed: Option<LogId>,
    /// The latest roster that it knows to be committed, and any later one in its log.
    pub rosters: Vec<Roster>,
    /// The entry that made the first of `rosters`, if that one is known to be committed.
    pub committed_roster: Option<LogId>,
    /// The entry that made the last of them.
    pub newest_roster: Option<LogId>,
    /// The cluster that the node's folder belongs to. A spare has one, but no lineage.
    pub cluster: Option<u128>,
    /// The log nodes that the node knows of apart from any roster.
    pub acquaintances: BTreeSet<Address>,
    /// Raft has it as leader, whether or not it hears a majority.
    pub elected: bool,
    /// It leads, and hears a majority.
    pub leading: bool,
    /// It has recovered, and votes.
    pub ready: bool,
    /// An operator has said that its disk is the one which it last ran on, and it has yet to go on from that.
    pub is_vouched_for: bool,
    /// The farewell of the asker's predecessor, if this replica keeps and honours it.
    pub farewell: Option<Farewell>,
}

impl Holding {
    /// Whether by this answer `node` needs nobody's vote.
    pub fn votes_alone(&self, node: &Address) -> bool {
        self.whole && self.rosters.last().is_some_and(|roster| roster.is_sole_voter(node))
    }

    /// Whether `other`, which was given no later than this answer, shows that `node` has a disk from a time when it
    /// voted alone. No later roster can be committed without a sole voter's holding it.
    pub fn is_outdated_by(&self, node: &Address, other: &Self) -> bool {
        // Two recoveries that were forced apart can share an era, and the roster of one says nothing of the other.
        let is_one_history = self.lineage.is_some_and(|lineage| lineage.era == 0)
            || other.rosters.first().is_some_and(|roster| roster.members.contains(node));
        self.votes_alone(node)
            && self.lineage == other.lineage
            && is_one_history
            && other.committed_roster > self.newest_roster
    }

    /// Whether `node`, whose answer this is, leads or could campaign.
    fn may_lead(&self, node: &Address) -> bool {
        self.elected || self.rosters.iter().rev().take(2).any(|roster| roster.voters().contains(node))
    }
}

/// Bounds on all that a replica may have forgotten.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub lineage: Lineage,
    /// No vote of its that can still count is higher.
    pub ballot: Option<Ballot>,
    /// A log that reaches this far holds every entry that it helped to commit.
    pub floor: LogId,
    pub committed: Option<LogId>,
}

/// Why a replica takes no part yet.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Wait {
    #[error("this node is not a voter; a new cluster needs `tidemark init`")]
    NotMember,
    #[error("this node belongs to a cluster, and is a spare until the voters call on it")]
    Spare,
    #[error("{0} has a disk from a time when it voted alone; its log is being replaced")]
    Outdated(Address),
    #[error(
        "the cluster's voters are {}, and this node advertises none of those addresses; it is a spare, \
         unless the voters have moved: then give each its old --advertise address, or if that is impossible run \
         `tidemark admin force-recovery` with all the new ones",
        listed(.0)
    )]
    NotListed(BTreeSet<Address>),
    #[error("most voters have no log yet; if `tidemark init` was cut short, run it again")]
    HalfCreated,
    #[error(
        "waiting for a leader, or else for {} to start (an empty data folder will do); if that is impossible, and \
         most voters run on the disks that they last had, run `tidemark admin trust-disks`",
        listed(.0)
    )]
    Absent(BTreeSet<Address>),
    #[error(
        "this node's disk has it as the only voter, but may be an old one; waiting for {} to start \
         (for a spare, an empty data folder will do); if they are gone for good, run \
         `tidemark admin force-recovery`",
        listed(.0)
    )]
    MayHaveGrown(BTreeSet<Address>),
    #[error(
        "more was lost than the copies cover; bring back a lost disk, or force a recovery and accept the loss"
    )]
    Lost,
    #[error(
        "a recovery was forced without this node, which keeps its log until `tidemark admin adopt` admits it; if that \
         recovery was a mistake, stop its log nodes and empty their folders"
    )]
    Superseded(Lineage),
}

/// Judges the answers, among them `me`'s own. Also returns whose answers must be true of one instant.
pub(crate) fn judge(
    me: &Address,
    answers: &BTreeMap<Address, Holding>,
) -> Result<(Bounds, BTreeSet<Address>), Wait> {
    let own = answers[me].lineage;
    let cluster = answers[me].cluster.or(own.map(|own| own.cluster));
    let in_own_cluster = |other: &Lineage| cluster.is_none_or(|cluster| cluster == other.cluster);
    let lineage = answers.values().filter_map(|answer| answer.lineage).filter(in_own_cluster).max();
    let lineage = lineage.ok_or(if answers[me].cluster.is_some() { Wait::Spare } else { Wait::NotMember })?;
    if own.is_some_and(|own| lineage.supersedes(own)) {
        return Err(Wait::Superseded(lineage));
    }

    let related = || answers.values().filter(|answer| answer.lineage == Some(lineage));
    // Such a node may have gone on alone, and then has the longest log.
    for (node, answer) in answers.iter().filter(|(_, answer)| answer.lineage == Some(lineage)) {
        if related().any(|other| answer.is_outdated_by(node, other)) {
            return Err(Wait::Outdated(node.clone()));
        }
    }
    let best = related().max_by_key(|answer| (&answer.last, &answer.committed)).ok_or(Wait::NotMember)?;
    let members: BTreeSet<Address> =
        best.rosters.iter().flat_map(|roster| &roster.members).cloned().collect();
    if !members.contains(me) {
        return Err(Wait::NotListed(members));
    }

    let is_present = |member: &Address| {
        answers
            .get(member)
            .is_some_and(|answer| answer.lineage.is_none_or(|its| its.cluster == lineage.cluster))
    };
    let absent: BTreeSet<Address> = members.iter().filter(|member| !is_present(member)).cloned().collect();
    if !absent.is_empty() {
        let bounds = without_the_absent(me, answers, lineage).ok_or(Wait::Absent(absent))?;
        return Ok((bounds, BTreeSet::new()));
    }

    let is_lost = |voter: &Address| !answers[voter].whole || answers[voter].lineage != Some(lineage);
    let lost_quorum =
        best.rosters.iter().flat_map(|roster| &roster.halves).any(|half| is_majority(half, is_lost));
    // A learner's or a retired leader's log may be the longest, yet nobody could be elected on it. The voters
    // hold all that is committed, and a sitting leader all that forgotten acknowledgements could still commit.
    let contenders =
        answers.iter().filter(|(node, answer)| answer.lineage == Some(lineage) && answer.may_lead(node));
    let floor = contenders.filter_map(|(_, answer)| answer.last.clone()).max().ok_or(Wait::Lost)?;
    let committed = related().filter_map(|answer| answer.committed.clone()).max();
    if lost_quorum || committed.as_ref() > Some(&floor) {
        return Err(if floor.index == 0 && committed <= Some(floor) {
            Wait::HalfCreated
        } else {
            Wait::Lost
        });
    }
    let ballot = related().filter_map(|answer| answer.ballot.clone()).max();
    Ok((Bounds { lineage, ballot, floor, committed }, members))
}

/// The bounds that need no answer from every member: those of a farewell, or of a disk that is vouched for.
fn without_the_absent(
    me: &Address,
    answers: &BTreeMap<Address, Holding>,
    lineage: Lineage,
) -> Option<Bounds> {
    let is_honoured = |farewell: &&Farewell| {
        let honours = |keeper| answers.get(keeper).is_some_and(|it| it.farewell.as_ref() == Some(*farewell));
        farewell.bounds.lineage == lineage && farewell.keepers.keys().all(honours)
    };
    if let Some(farewell) = answers.values().flat_map(|answer| &answer.farewell).find(is_honoured) {
        return Some(farewell.bounds.clone());
    }
    let own =
        Some(&answers[me]).filter(|own| own.is_vouched_for && own.whole && own.lineage == Some(lineage))?;
    Some(Bounds { lineage, ballot: own.ballot.clone(), floor: own.last.clone()?, committed: None })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{raft::Name, roster::nodes};

    const LINEAGE: Lineage = Lineage { era: 0, cluster: 7 };

    fn ballot(term: u64) -> Ballot {
        Ballot { term, node_id: Name("a".into()) }
    }

    fn holding(term: u64, index: u64, voters: &str) -> Holding {
        Holding {
            lineage: Some(LINEAGE),
            whole: true,
            ballot: Some(ballot(term)),
            last: Some(LogId::new(ballot(term), index)),
            rosters: vec![Roster::of(nodes(voters))],
            ..Holding::default()
        }
    }

    /// Node `a` judges the answers of `a`, `b`, `c` and so on.
    fn verdict<const N: usize>(answers: [Holding; N]) -> Result<Bounds, Wait> {
        judge(&"a".into(), &nodes("abcde").into_iter().zip(answers).collect()).map(|(bounds, _)| bounds)
    }

    #[test]
    fn an_empty_disk_takes_the_best_log_and_the_highest_ballot() {
        let candidate = Holding { ballot: Some(ballot(9)), ..holding(1, 50, "abc") };
        let bounds = verdict([Holding::default(), holding(2, 20, "abc"), candidate]).unwrap();
        assert_eq!((bounds.floor, bounds.ballot), (LogId::new(ballot(2), 20), Some(ballot(9))));
    }

    #[test]
    fn an_old_roster_gives_way_to_that_of_the_best_log() {
        let answers = [holding(1, 5, "abc"), holding(1, 9, "abd"), holding(1, 5, "abc")];
        assert_eq!(verdict(answers), Err(Wait::Absent(nodes("d"))));
    }

    #[test]
    fn a_retired_voter_sets_the_floor_only_while_it_still_leads() {
        for (elected, floor) in [(false, 5), (true, 9)] {
            let (voter, retired) = (holding(1, 5, "abc"), Holding { elected, ..holding(1, 9, "abc") });
            assert_eq!(verdict([voter.clone(), voter.clone(), voter, retired]).unwrap().floor.index, floor);
        }
    }

    #[test]
    fn learners_must_be_present_too() {
        let rosters = vec![Roster { halves: vec![nodes("abc")], members: nodes("abcd") }];
        let answer = Holding { rosters, ..holding(1, 5, "") };
        assert_eq!(verdict([answer.clone(), answer.clone(), answer]), Err(Wait::Absent(nodes("d"))));
    }

    #[test]
    fn a_majority_of_empty_disks_is_refused() {
        assert_eq!(verdict([holding(1, 5, "abc"), Holding::default(), Holding::default()]), Err(Wait::Lost));
    }

    #[test]
    fn a_committed_entry_that_nobody_holds_is_refused() {
        let witness = Holding { committed: Some(LogId::new(ballot(1), 9)), ..holding(1, 5, "abc") };
        assert_eq!(verdict([Holding::default(), witness, holding(1, 5, "abc")]), Err(Wait::Lost));
    }

    #[test]
    fn another_clusters_disk_counts_as_absent() {
        let stranger = Holding { lineage: Some(Lineage { era: 0, cluster: 8 }), ..holding(5, 90, "abc") };
        assert_eq!(
            verdict([holding(1, 5, "abc"), holding(1, 5, "abc"), stranger]),
            Err(Wait::Absent(nodes("c")))
        );
    }
}
