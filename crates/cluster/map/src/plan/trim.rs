//! How far the log may be trimmed.

use tidemark_core::{Commit, Commits};
use tidemark_wire::map::{Member, TrimPoint};

use super::Observations;
use crate::roster::Roster;

/// A batch may go only when one lost disk would still leave its rows on another.
pub(super) const CHECKPOINTS_NEEDED: usize = 2;

pub(crate) fn trim_point(roster: &Roster, seen: &Observations) -> TrimPoint {
    let points = partition_points(roster, seen);
    let least = |of: fn(&TrimPoint) -> Commits| {
        Commits::from_fn(|index| points.iter().map(|point| of(point)[index]).min().unwrap_or_default())
    };
    TrimPoint { checkpointed: least(|point| point.checkpointed), unwanted: least(|point| point.unwanted) }
}

/// The trim point that each partition would allow if it were the only one.
pub(super) fn partition_points(roster: &Roster, seen: &Observations) -> Vec<TrimPoint> {
    let mut checkpoints = vec![Vec::new(); roster.settings.partitions.into()];
    for member in roster.members() {
        if let Some((partition, checkpoint)) = member.partition.zip(checkpoint_of(member, seen)) {
            checkpoints[usize::from(partition)].push(checkpoint);
        }
    }
    let needed = CHECKPOINTS_NEEDED.min(roster.settings.replicas.into());
    let point = |live: &Vec<Commits>| TrimPoint {
        checkpointed: reached_by(live, needed),
        unwanted: reached_by(live, live.len().max(needed)),
    };
    checkpoints.iter().map(point).collect()
}

/// `None` for a replica that isn't live. One with no usable data for its partition is at zero.
pub(super) fn checkpoint_of(member: &Member, seen: &Observations) -> Option<Commits> {
    let report = seen.report(&member.address)?;
    Some(report.checkpointed.filter(|_| report.partition == member.partition).unwrap_or_default())
}

/// For each index, the newest commit that `count` of the checkpoints have reached.
fn reached_by(checkpoints: &[Commits], count: usize) -> Commits {
    Commits::from_fn(|index| {
        let mut commits: Vec<Commit> = checkpoints.iter().map(|checkpoint| checkpoint[index]).collect();
        commits.sort_unstable_by(|a, b| b.cmp(a));
        commits.get(count - 1).copied().unwrap_or_default()
    })
}
