//! How far the log may be trimmed.

use std::time::Duration;

use tidemark_core::{Commit, Commits};
use tidemark_wire::map::{Member, Report, TrimPoint};

use super::{Observations, copies::Copies, served::served};
use crate::roster::Roster;

/// The log is archived for a replica that is away for up to this long, if the log nodes' disks have the room.
const AWAITED_FOR: Duration = Duration::from_secs(24 * 3600);

pub(crate) fn trim_point(roster: &Roster, seen: &Observations) -> TrimPoint {
    let awaited =
        roster.members().filter(|it| it.partition.is_some() && seen.silence(&it.address) < AWAITED_FOR);
    // One that this leader has never heard may want anything.
    let awaited =
        awaited.map(|it| seen.last_report(&it.address).map(|report| usable(it, report)).unwrap_or_default());
    let copies = Copies::count(roster, seen);
    let (points, awaited) = (partition_points(roster, &copies), Vec::from_iter(awaited));
    let following =
        Vec::from_iter(copies.by_partition().flatten().map(|it| it.checkpointed.unwrap_or_default()));
    TrimPoint {
        checkpointed: reached_by(&points, points.len()),
        unwanted: reached_by(&awaited, awaited.len()),
        followed: reached_by(&following, following.len()),
        served: served(roster, seen),
    }
}

/// How far each partition would allow trimming if it were the only one.
pub(super) fn partition_points(roster: &Roster, copies: &Copies) -> Vec<Commits> {
    let needed = roster.settings.copies_needed();
    let checkpoints =
        copies.by_partition().map(|reports| Vec::from_iter(reports.filter_map(|it| it.checkpointed)));
    checkpoints.map(|checkpoints| reached_by(&checkpoints, needed)).collect()
}

fn usable(member: &Member, report: &Report) -> Commits {
    report.checkpointed.filter(|_| report.partition == member.partition).unwrap_or_default()
}

/// For each index, the newest commit that `count` of the checkpoints have reached.
fn reached_by(checkpoints: &[Commits], count: usize) -> Commits {
    Commits::from_fn(|index| {
        let mut commits: Vec<Commit> = checkpoints.iter().map(|checkpoint| checkpoint[index]).collect();
        commits.sort_unstable_by(|a, b| b.cmp(a));
        commits.get(count.saturating_sub(1)).copied().unwrap_or_default()
    })
}
