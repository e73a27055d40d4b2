//! What a gateway must know of the sequencers' state before it serves a read. Every barrier carries it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Commit, Commits, Index, Level, Numbering, PerIndex, RankingHistory, Since, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTerms {
    pub numbering: Numbering,
    pub fence: Fence,
    /// Rises with every forced recovery. The barrier adds up the indexes' counts of them.
    pub era: u64,
    /// The numbers that forced recoveries have lost or skipped.
    pub lost: Vec<(Index, Range<Commit>)>,
    /// The numbers that were lately left unused, in case old disks had lost commits that had them.
    pub skipped: Vec<(Index, Range<Commit>)>,
    /// One index's next commit comes after this number.
    pub skipping_through: Commit,
    /// A forced recovery has yet to skip the lost commits' numbers, so the newest commit says nothing.
    pub is_interrupted: bool,
    pub closure: Option<Closure>,
    /// From a forced recovery until the opening, and from a report of old disks until the next recovery.
    pub whole_through: Option<WholeThrough>,
    /// The commits that ended a restore or a closure. Earlier views may have revisions that are sealed elsewhere, or only
    /// a part of the backup, so they are read only under an analyst's hold.
    pub restored_at: Commits,
    /// Only the keyword index's is used.
    pub ranking: RankingHistory,
    /// That of the newest commit. Requests follow the keyword index's.
    pub level: Level,
    /// The last commit that was made under earlier rules for answers, or 0. The joined terms have the keyword index's.
    pub last_earlier_commit: Commit,
    /// Read it through [`Self::last_before_walls`]. The joined terms have the keyword index's.
    pub before_walls: Since<8, Option<Commit>>,
}

/// What came after these times may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeThrough {
    /// Deletes and changes of rules, by commit time.
    pub seals: Timestamp,
    /// Puts, by commit time or by the writers' watermarks, whichever is earlier.
    pub writes: Timestamp,
}

impl WholeThrough {
    pub fn earliest(self, other: Self) -> Self {
        Self { seals: self.seals.min(other.seals), writes: self.writes.min(other.writes) }
    }
}

/// Why analysts get no content. Where there are several reasons, the greatest is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Closure {
    /// A forced recovery or a restore, at this commit time, may have lost seals. An admin ends it.
    SealsMayBeLost(Timestamp),
    /// It ends with the restore.
    Restoring,
}

impl ReadTerms {
    /// The last commit of one sequencer that a release before 0.6.0 made, or 0.
    pub fn last_before_walls(&self) -> Commit {
        // No level changed answers between that release and level 8, so terms of level 7 need no field for it.
        self.before_walls.0.unwrap_or(self.last_earlier_commit)
    }

    /// Joins what the three sequencers report.
    pub fn of_all(each: PerIndex<&Self>, era: u64) -> Self {
        Self {
            numbering: Numbering {
                offsets: each.keyword.numbering.offsets,
                steps: PerIndex::from_fn(|index| each[index].numbering.steps[index].clone()),
            },
            fence: each.keyword.fence,
            era,
            lost: each.values().flat_map(|terms| terms.lost.clone()).collect(),
            skipped: each.values().flat_map(|terms| terms.skipped.clone()).collect(),
            skipping_through: Commit::ZERO,
            is_interrupted: each.values().any(|terms| terms.is_interrupted),
            closure: each.values().filter_map(|terms| terms.closure).max(),
            whole_through: each
                .values()
                .filter_map(|terms| terms.whole_through)
                .reduce(WholeThrough::earliest),
            restored_at: Commits::from_fn(|index| each[index].restored_at[index]),
            ranking: each.keyword.ranking.clone(),
            level: each.keyword.level,
            last_earlier_commit: each.keyword.last_earlier_commit,
            before_walls: each.keyword.before_walls,
        }
    }

    pub fn may_lack_seals(&self) -> bool {
        self.closure.is_some()
    }

    /// The commits at which the index resumed after forced recoveries, oldest first.
    pub fn resumptions(&self, index: Index) -> Vec<Commit> {
        self.lost.iter().filter(|(own, _)| *own == index).map(|(_, lost)| lost.end).collect()
    }

    pub fn is_lost(&self, index: Index, commit: Commit) -> bool {
        is_among(&self.lost, index, commit) || self.is_skipped(index, commit)
    }

    pub fn is_skipped(&self, index: Index, commit: Commit) -> bool {
        is_among(&self.skipped, index, commit)
    }
}

fn is_among(ranges: &[(Index, Range<Commit>)], index: Index, commit: Commit) -> bool {
    ranges.iter().any(|(own, commits)| *own == index && commits.contains(&commit))
}

/// Follows each listing of past revisions, which is how a seal by filter finds what to delete.
///
/// The listing leaves out what only expired commits could show. But a replica that lags has not yet seen them expire,
/// and would still show it. So a view from before the fence's floor is served only by replicas that have applied the
/// fence, and those keep no commit that the listing took to be gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub commit: Commit,
    /// The oldest keyword commit that was then readable without a hold.
    pub floor: Commit,
}

impl Fence {
    /// The keyword commit that a replica must have applied to serve a view of keyword commit `at`.
    pub fn needed_for(self, at: Commit) -> Commit {
        if at < self.floor { self.commit } else { Commit::ZERO }
    }
}
