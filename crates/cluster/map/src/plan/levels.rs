//! When the cluster's level may rise, and how its shards take turns to rebuild their words.
//!
//! A replica answers only by the words that its store has, and answers nothing while it rebuilds them. So half of each
//! partition's replicas go first. Once those are ready the rules switch, and the rest follow.

use tidemark_core::{Level, Partition};
use tidemark_wire::{
    Address,
    map::{Member, NodeState},
    upgrade::{Build, ClusterLevel, Upgrade},
};

use super::Observations;
use crate::roster::Roster;

/// Of this many replicas, neither half has four.
const MOST_SORTED_BY_ZONE: usize = 6;

/// Carries out an operator's decision, or says why not.
pub(crate) fn raise(
    level: &ClusterLevel,
    to: Level,
    roster: &Roster,
    seen: &Observations,
) -> Result<ClusterLevel, String> {
    if to <= level.spoken {
        return Ok(level.clone());
    }
    if level.rules < level.spoken || to != level.spoken.next() {
        return Err(format!("the upgrade to level {} must end first", level.rules.next()));
    }
    if roster.splits.other.is_some() {
        return Err("a split is under way; wait for its end, or cancel it".into());
    }
    let heard = roster.nodes.keys().filter_map(|node| Some((node, &seen.live(node)?.heartbeat.build)));
    check_programs(heard, to)?;
    let silent = Vec::from_iter(roster.nodes.keys().filter(|node| seen.live(node).is_none()).cloned());
    if !silent.is_empty() {
        return Err(format!(
            "these nodes are down, and may have the earlier program: {}. Start each with the new one, or remove it with \
             `tidemark admin forget`",
            silent.join(", ")
        ));
    }
    Ok(ClusterLevel { spoken: to, ..level.clone() })
}

/// Fails, and names them, if some of these nodes' programs don't know the level.
pub fn check_programs<'a>(
    builds: impl Iterator<Item = (&'a Address, &'a Build)>,
    level: Level,
) -> Result<(), String> {
    let old = Vec::from_iter(builds.filter(|(_, build)| build.newest < level).map(|(node, _)| node.clone()));
    if old.is_empty() {
        return Ok(());
    }
    Err(format!(
        "these nodes don't know level {level}: {}. Restart each with the new program",
        old.join(", ")
    ))
}

/// The level as it should now be.
pub(crate) fn advance(mut level: ClusterLevel, roster: &Roster, seen: &Observations) -> ClusterLevel {
    if level.rules.has_words_of(level.spoken) {
        return ClusterLevel::at(level.spoken);
    }
    if !seen.has_heard_all(roster) {
        return level;
    }
    let mut can_switch = true;
    for partition in roster.partitionings().serving.partitions() {
        can_switch &= rebuild_half(&mut level, partition, roster, seen);
    }
    if can_switch { ClusterLevel::at(level.spoken) } else { level }
}

/// Chooses the partition's replicas that go first, and returns whether they are ready.
fn rebuild_half(
    level: &mut ClusterLevel,
    partition: Partition,
    roster: &Roster,
    seen: &Observations,
) -> bool {
    let is_ready =
        |it: &&Member| it.state == NodeState::Ready && seen.report(&it.address).is_some_and(|it| it.ready);
    let is_rebuilt = |it: &&Member| has_words(&it.address, level.spoken, seen);
    let live =
        roster.members().filter(|it| it.partition == Some(partition) && seen.report(&it.address).is_some());
    let (first, mut rest): (Vec<_>, Vec<_>) =
        live.partition(|it| is_rebuilt(it) || level.rebuild_first.contains(&it.address));
    rest.retain(is_ready);
    // The last replica that answers stays, unless the cluster has no other.
    let can_go = rest.len().saturating_sub((roster.settings.replicas > 1).into());
    let lacking = ((first.len() + rest.len()) / 2).max(1).saturating_sub(first.len());
    let is_done = lacking == 0 && first.iter().all(|it| is_rebuilt(it) && is_ready(it));
    // Taking every other one leaves both halves in as many zones as can be. But of many replicas a gateway follows only four
    // neighbours in the scattered order, and must have both kinds among them.
    let by_zone = rest.len() <= MOST_SORTED_BY_ZONE;
    rest.sort_by_cached_key(|it| (by_zone.then_some(&it.zone), it.scatter()));
    level.rebuild_first.extend(rest.iter().step_by(2).take(lacking.min(can_go)).map(|it| it.address.clone()));
    is_done
}

fn has_words(shard: &Address, level: Level, seen: &Observations) -> bool {
    seen.report(shard).is_some_and(|report| report.words == level.formats().words)
}

pub(crate) fn describe(level: &ClusterLevel, roster: &Roster, seen: &Observations) -> Upgrade {
    let build = |node: &Address| Some((node.clone(), seen.last_heartbeat(node)?.build.clone()));
    let replicas = roster.nodes.iter().filter(|(_, node)| node.is_up() && node.member.partition.is_some());
    let to_rebuild = replicas.map(|(shard, _)| shard).filter(|shard| !has_words(shard, level.spoken, seen));
    Upgrade {
        level: level.clone(),
        builds: roster.nodes.keys().filter_map(build).collect(),
        to_rebuild: to_rebuild.cloned().collect(),
    }
}
