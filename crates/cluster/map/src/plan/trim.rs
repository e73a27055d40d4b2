//! How far the log may be trimmed.
//!
//! A replica can go on only if it reaches the log in all three indexes. Each index is trimmed by itself and for good, so
//! the log comes to start at the highest that *any* point has allowed in each. Two points that different replicas
//! have reached could thus leave none able to go on. So a partition's points form a chain: each reaches all the earlier
//! ones, and is allowed only once enough copies, in enough zones, have reached it in every index.

use std::{collections::BTreeMap, time::Duration};

use tidemark_core::{Commit, Commits, Partition};
use tidemark_wire::map::{Member, Report, Role, TrimPoint};

use super::{
    Observations, REPLACE_AFTER,
    copies::{Checkpoint, Copies},
    served::served,
};
use crate::{
    ZoneRule,
    redundancy::{Redundancy, count_zones, voters_outlive_a_zone},
    roster::Roster,
};

/// The log is archived for a replica that is away for up to this long, if the log nodes' disks have the room.
const AWAITED_FOR: Duration = Duration::from_secs(24 * 3600);

/// One partition's points during one leader's term.
#[derive(Clone, Copy, Default)]
pub(super) struct Chain {
    /// It reaches every point that was allowed before.
    pub allowed: Option<Commits>,
    /// It stays as it is until it has been reached, so that replicas which take turns to be ahead get there.
    pub next: Option<Commits>,
}

impl Chain {
    /// Until a point has been allowed, aims for the least that is known to reach those of earlier leaders.
    /// Checkpoints alone understate those if a replica that had reached one has lost its disk.
    fn start_from(&mut self, earlier: Commits, trimmed: Commits) {
        if self.allowed.is_none() {
            self.next = Some(least(&[self.next.unwrap_or(earlier), earlier]).merge(trimmed));
        }
    }

    fn advance(&mut self, checkpoints: &[Checkpoint], needed: Redundancy) {
        while let Some(next) = self.next.filter(|next| is_saved(next, checkpoints, needed)) {
            let later = next.merge(reached_by(&commits_of(checkpoints), needed.copies));
            (self.allowed, self.next) = (Some(next), Some(later));
            if later == next {
                return;
            }
        }
    }
}

/// At a split's switch, a child's points go on from the last that its parent allowed.
fn inherited(parents: &BTreeMap<Partition, Chain>, child: Partition) -> Chain {
    let allowed =
        parents.iter().find(|(parent, _)| parent.covers(child)).and_then(|(_, chain)| chain.allowed);
    Chain { allowed, next: allowed }
}

/// Moves each serving partition's point on, as far as its copies' checkpoints allow.
pub(crate) fn follow_checkpoints(roster: &Roster, seen: &mut Observations) {
    let needed = roster.settings.copies_needed();
    let serving = roster.partitionings().serving;
    let mut chains = std::mem::take(&mut seen.chains);
    if !chains.contains_key(&serving.partition(0)) {
        chains = serving.partitions().map(|child| (child, inherited(&chains, child))).collect();
        seen.serving_since = seen.listened();
    }
    let mut replicas = vec![0; chains.len()];
    for (number, _) in roster.serving_members() {
        replicas[number] += 1;
    }
    let copies = Copies::count(roster, seen);
    let logs = seen.recent().filter(|it| it.identity.role == Role::Log);
    let trimmed = logs.map(|it| it.report.trimmed).reduce(Commits::merge);
    // By then the log has done all the trimming that earlier leaders allowed.
    let log_has_settled = seen.listened() >= REPLACE_AFTER;
    let redundancies = needed_to_trim(roster, seen);
    for (&partition, chain) in &mut chains {
        let number = usize::from(partition.number);
        let checkpoints = copies.checkpoints(partition);
        // Those that reached an earlier leader's point may be among the silent ones, and one may have been wiped since.
        // That matters only if others can make a point without the survivor, and until the log nodes' word covers it.
        let may_hide_wipe = !log_has_settled && needed > 1 && replicas[number] > needed;
        let unknown = replicas[number] - checkpoints.len() + usize::from(may_hide_wipe);
        let earlier = if unknown < needed {
            Some(reached_by(&commits_of(&checkpoints), needed - unknown))
        } else if log_has_settled && copies.has_ready(partition) {
            // The silent ones may never return.
            Some(reached_by(&commits_of(&checkpoints), 1))
        } else {
            None
        };
        if let Some((earlier, trimmed)) = earlier.zip(trimmed) {
            chain.start_from(earlier, trimmed);
        }
        chain.advance(&checkpoints, redundancies[number]);
    }
    seen.chains = chains;
}

pub(crate) fn trim_point(roster: &Roster, seen: &Observations) -> TrimPoint {
    let awaited =
        roster.members().filter(|it| it.partition.is_some() && seen.silence(&it.address) < AWAITED_FOR);
    // One that this leader has never heard may want anything.
    let awaited =
        awaited.map(|it| seen.last_report(&it.address).map(|report| usable(it, report)).unwrap_or_default());
    let copies = Copies::count(roster, seen);
    let needed = needed_to_trim(roster, seen);
    // Nothing more is trimmed while a partition's point has too few copies.
    let points = roster.partitionings().serving.partitions().map(|partition| {
        let checkpoints = copies.checkpoints(partition);
        let is_safe = |point: &Commits| is_saved(point, &checkpoints, needed[usize::from(partition.number)]);
        seen.allowed_point(partition).filter(is_safe).unwrap_or_default()
    });
    let following = Vec::from_iter(copies.reports().map(|it| it.checkpointed.unwrap_or_default()));
    TrimPoint {
        checkpointed: least(&Vec::from_iter(points)),
        unwanted: least(&Vec::from_iter(awaited)),
        followed: least(&following),
        served: served(roster, seen),
    }
}

/// For each partition, the copies that must have saved a commit before the log gives it up.
///
/// They must be in two zones if the voters can outlive a zone, and the partition has replicas in two that are not dead.
/// A partition that was in three zones waits for a second even if that is dead: one lost zone would have left it two.
/// That ends once it has all its replicas again, since nothing more will then come to replace the dead. A draining replica
/// counts for as long as it is the second zone.
pub(super) fn needed_to_trim(roster: &Roster, seen: &Observations) -> Vec<Redundancy> {
    let mut partitions = vec![Vec::new(); roster.settings.partitions.into()];
    for (number, member) in roster.serving_members() {
        if seen.silence(&member.address) < AWAITED_FOR {
            partitions[number].push(member);
        }
    }
    let counts_zones = voters_outlive_a_zone(roster.members());
    let zone_rule = ZoneRule::for_copies(&roster.settings, roster.members());
    let lives = |member: &&Member| !seen.is_lost(&member.address);
    let needed = |replicas: &Vec<&Member>| {
        let all = || replicas.iter().copied().filter(|member| !member.draining);
        let living = replicas.iter().copied().filter(lives);
        let drain_waits =
            !zone_rule.allows(living.map(|it| &it.zone), all().filter(lives).map(|it| &it.zone));
        let is_short = all().filter(lives).count() < roster.settings.replicas.into();
        let is_spread = count_zones(all().filter(lives)) >= 2 || is_short && count_zones(all()) >= 3;
        Redundancy::new(roster.settings.copies_needed(), counts_zones && (is_spread || drain_waits))
    };
    partitions.iter().map(needed).collect()
}

fn usable(member: &Member, report: &Report) -> Commits {
    report.checkpointed.filter(|_| report.partition == member.partition).unwrap_or_default()
}

fn is_saved(point: &Commits, checkpoints: &[Checkpoint], needed: Redundancy) -> bool {
    needed.is_met_by(checkpoints.iter().filter(|it| it.commits.reaches(point)).map(|it| it.zone))
}

fn commits_of(checkpoints: &[Checkpoint]) -> Vec<Commits> {
    checkpoints.iter().map(|checkpoint| checkpoint.commits).collect()
}

fn least(points: &[Commits]) -> Commits {
    reached_by(points, points.len())
}

/// For each index, the newest commit that `count` of the checkpoints have reached.
fn reached_by(checkpoints: &[Commits], count: usize) -> Commits {
    Commits::from_fn(|index| {
        let mut commits: Vec<Commit> = checkpoints.iter().map(|checkpoint| checkpoint[index]).collect();
        commits.sort_unstable_by(|a, b| b.cmp(a));
        commits.get(count.saturating_sub(1)).copied().unwrap_or_default()
    })
}
