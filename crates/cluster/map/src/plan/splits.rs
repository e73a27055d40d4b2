//! Takes a split from one phase to the next. `docs/internals/splits.md` gives the design.
//!
//! Parents and children follow the same log, so either can serve any commit, and no answer depends on when a phase
//! ends. These rules decide only that searches stay fast, and that no copy goes before others have replaced it.

use std::time::Duration;

use tidemark_core::{Partition, Partitioning, SLOTS};
use tidemark_wire::{
    map::{Member, NodeState, Report, Role, Settings},
    splits::Splits,
};

use super::{Observations, REPLACE_AFTER, copies::Copies, served::served, trim::needed_to_trim};
use crate::{ZoneRule, roster::Roster};

/// Two reports can be a heartbeat apart, so a child that keeps up may seem to trail by most of this.
const MOST_LAG_MS: u64 = 2000;
/// Twice as long as a voter that is cut off can keep the switch from a gateway.
const RETIRE_AFTER: Duration = Duration::from_secs(10);

/// The shards that a split takes, beyond the replicas that the present partitions need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardsForSplit {
    /// Two for each child, and enough that the parents' shards then make up the rest of the replicas.
    pub needed: usize,
    /// The spares and the surplus replicas that are up.
    pub free: usize,
}

impl ShardsForSplit {
    pub fn count<'a>(settings: &Settings, members: impl Iterator<Item = &'a Member>, children: u16) -> Self {
        let replicas = usize::from(settings.replicas);
        let for_parents = usize::from(settings.partitions) * replicas;
        let children = usize::from(children);
        let usable =
            members.filter(|it| it.role == Role::Shard && it.state != NodeState::Down && !it.draining);
        Self {
            needed: (children * settings.copies_needed())
                .max((children * replicas).saturating_sub(for_parents)),
            free: usable.count().saturating_sub(for_parents),
        }
    }
}

/// Carries out an operator's decision to have this many partitions, or says why not.
pub(crate) fn begin(roster: &mut Roster, partitions: u16) -> Result<(), String> {
    let partitionings = roster.partitionings();
    let present = partitionings.serving.count();
    if partitionings.filling().map_or(present, Partitioning::count) == partitions {
        return Ok(());
    } else if partitionings.other.is_some() {
        return Err("another split is under way; wait until `tidemark status` no longer shows it".into());
    } else if partitions <= present || partitions > SLOTS || !partitions.is_multiple_of(present) {
        return Err(format!("{present} partitions can be split only into a multiple of that, up to {SLOTS}"));
    }
    let ShardsForSplit { needed, free } =
        ShardsForSplit::count(&roster.settings, roster.members(), partitions);
    if free < needed {
        return Err(format!(
            "the split needs {needed} free shards, and the cluster has {free}; start {} more",
            needed - free
        ));
    }
    roster.set_splits(Splits { other: Some(partitions / partitionings.serving.initial), ..roster.splits });
    Ok(())
}

/// Carries out an operator's decision to stay at this many partitions, or says why not.
pub(crate) fn cancel(roster: &mut Roster, seen: &Observations, partitions: u16) -> Result<(), String> {
    if roster.settings.partitions != partitions || roster.partitionings().retiring().is_some() {
        return Err(format!(
            "the split has switched to {} partitions, and can no longer be cancelled",
            roster.settings.partitions
        ));
    }
    let (serving, copies) = (roster.partitionings().serving, Copies::count(roster, seen));
    let is_replaced = |parent| {
        let slots = serving.slots(parent);
        let mut served = seen.recent().flat_map(|it| &it.report.disk.served);
        !copies.has_ready(parent) && served.any(|&child| child != slots && slots.covers(child))
    };
    if let Some(parent) = serving.partitions().find(|&it| is_replaced(it)) {
        return Err(format!(
            "the split had switched before the map was set back, and can't be cancelled while the old partition {} has \
             no ready replica",
            parent.number
        ));
    }
    roster.set_splits(Splits { other: None, ..roster.splits });
    Ok(())
}

pub(super) fn advance(roster: &mut Roster, seen: &Observations) {
    let zone_rule = ZoneRule::for_copies(&roster.settings, roster.members());
    let judge = Judge { roster, seen, copies: Copies::count(roster, seen), zone_rule };
    let partitionings = roster.partitionings();
    let switch_to =
        |children: Partitioning| Splits { serving: children.factor, other: Some(roster.splits.serving) };
    let next = if partitionings.retiring().is_some() {
        judge.can_retire().then_some(Splits { other: None, ..roster.splits })
    } else {
        let filled = partitionings.filling().filter(|children| judge.can_switch(*children));
        filled.or_else(|| judge.forgotten_split()).map(switch_to)
    };
    if let Some(next) = next {
        roster.set_splits(next);
    }
}

struct Judge<'a> {
    roster: &'a Roster,
    seen: &'a Observations,
    copies: Copies<'a>,
    zone_rule: ZoneRule,
}

impl Judge<'_> {
    /// A partition's replicas, apart from those that are leaving or have been given up.
    fn staying(&self, partition: Partition) -> impl Iterator<Item = &Member> {
        self.living(partition).filter(|it| !it.draining)
    }

    fn living(&self, partition: Partition) -> impl Iterator<Item = &Member> {
        self.roster
            .members()
            .filter(move |it| it.partition == Some(partition) && !self.seen.is_lost(&it.address))
    }

    /// Whether a child's ready replicas are as safe from a lost disk or zone as its parent's.
    fn is_safe_like_parent(&self, child: Partition, parents: Partitioning) -> bool {
        let parent =
            parents.partitions().filter(|parent| parent.covers(child)).flat_map(|it| self.living(it));
        let is_saved =
            |it: &&Member| self.ready_report(it).is_some_and(|report| report.checkpointed.is_some());
        let copies = Vec::from_iter(self.staying(child).filter(is_saved).map(|it| &it.zone));
        copies.len() >= self.roster.settings.copies_needed()
            && self.zone_rule.allows(parent.map(|it| &it.zone), copies)
    }

    /// Whether all of a child's replicas are ready and pass a test. About a third of them may fail it once the rest have been
    /// ready for as long as a dead one would be waited for. So a replica that is slow or stuck does not hold up a split for good.
    fn are_all_but_stragglers(&self, child: Partition, test: impl Fn(&Report) -> bool) -> bool {
        let (passing, stragglers): (Vec<_>, Vec<_>) =
            self.staying(child).partition(|replica| self.ready_report(replica).is_some_and(&test));
        let have_waited =
            passing.iter().all(|replica| self.seen.ready_for(&replica.address) >= REPLACE_AFTER);
        stragglers.is_empty() || (have_waited && stragglers.len() <= passing.len().div_ceil(2))
    }

    fn ready_report(&self, member: &Member) -> Option<&Report> {
        self.copies.report(member).filter(|report| report.ready && member.state == NodeState::Ready)
    }

    /// Whether the children's replicas keep up, and each child is as safe from a lost disk or zone as its parent.
    fn can_switch(&self, children: Partitioning) -> bool {
        let served = served(self.roster, self.seen);
        let keeps_up = |report: &Report| {
            report.checkpointed.is_some()
                && report.applied_ms.iter().all(|(index, ms)| ms + MOST_LAG_MS >= served[index].by_best_ms)
        };
        children.partitions().all(|child| {
            self.is_safe_like_parent(child, self.roster.partitionings().serving)
                && self.are_all_but_stragglers(child, keeps_up)
        })
    }

    /// Whether the children's replicas are ready, and enough of each can go on from the log alone: as many as trimming
    /// waits for. A dead one counts by what it last saved, since only the parents' shards may be left to replace it.
    fn can_retire(&self) -> bool {
        let needed = needed_to_trim(self.roster, self.seen);
        let stands_alone = |child: Partition| {
            let is_settled = |replica: &&Member| {
                let report = match self.seen.is_dead(&replica.address) {
                    true => self.seen.last_report(&replica.address).filter(|it| it.partition == Some(child)),
                    false => self.ready_report(replica),
                };
                let saved = report.and_then(|report| report.checkpointed);
                saved.zip(self.seen.allowed_point(child)).is_some_and(|(saved, point)| saved.reaches(&point))
            };
            let all = self.roster.members().filter(|it| it.partition == Some(child));
            needed[usize::from(child.number)].is_met_by(all.filter(is_settled).map(|replica| &replica.zone))
                && self.staying(child).any(|replica| is_settled(&replica))
                && self.are_all_but_stragglers(child, |_| true)
        };
        let children = self.roster.partitionings().serving;
        self.seen.listened() >= self.seen.serving_since + RETIRE_AFTER
            && children.partitions().all(stands_alone)
            && have_served(children, self.seen)
    }

    /// A voter's old disk can set the map back to before a switch, although the parents are gone. That shows
    /// as a partition that nobody serves, beside a copy of every child that has served. A cancelled split has none.
    fn forgotten_split(&self) -> Option<Partitioning> {
        let serving = self.roster.partitionings().serving;
        let is_gone = |parent| {
            let may_have = |it: &Member| self.seen.report(&it.address).is_none_or(|it| it.stored_bytes > 0);
            !self.copies.has_ready(parent) && !self.staying(parent).any(may_have)
        };
        if self.seen.listened() < REPLACE_AFTER || !serving.partitions().any(is_gone) {
            return None;
        }
        let mut finer =
            (2..=SLOTS / serving.count()).map(|by| Partitioning { factor: serving.factor * by, ..serving });
        finer.rfind(|children| have_served(*children, self.seen))
    }
}

/// Whether each child has a copy, on a shard that is up, which has seen the map switch to it.
fn have_served(children: Partitioning, seen: &Observations) -> bool {
    let has_served = |slots| seen.recent().any(|it| it.report.disk.served.contains(&slots));
    children.partitions().all(|child| has_served(children.slots(child)))
}
