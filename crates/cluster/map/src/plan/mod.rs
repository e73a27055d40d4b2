//! The leader's decisions, as pure functions of the roster and of what it has heard.

mod copies;
pub(crate) mod levels;
mod observations;
mod served;
mod shards;
pub(crate) mod splits;
#[cfg(test)]
mod tests;
mod trim;
mod voters;
mod zones;

use std::{collections::BTreeSet, time::Duration};

use copies::Copies;
pub(crate) use copies::started_by;
pub(crate) use observations::{Absences, Observations};
use tidemark_wire::{
    Address,
    map::{Claim, Heartbeat, NodeAction, NodeState, Role},
};
pub(crate) use trim::{follow_checkpoints, trim_point};
pub(crate) use voters::set_voter_count;

use crate::roster::{Node, Roster};

/// Three missed heartbeats, and time for a node to find a new leader.
const DOWN_AFTER: Duration = Duration::from_secs(4);

/// Longer than a restart, so that one doesn't set off the copying of a partition.
const REPLACE_AFTER: Duration = Duration::from_secs(30);

/// A shard says that its disk fails once that has gone on for 10 s, so this adds up to [`REPLACE_AFTER`].
const REPLACE_FAILING_AFTER: Duration = Duration::from_secs(20);

/// A gateway holds nothing, so one that has been down this long is taken off the map.
const FORGET_GATEWAY_AFTER: Duration = Duration::from_secs(3600);

/// The roster as it should now be. `voters` are the map group's actual ones.
pub(crate) fn next_roster(roster: &Roster, seen: &Observations, voters: &BTreeSet<Address>) -> Roster {
    let mut next = roster.clone();
    splits::advance(&mut next, seen);
    for heartbeat in seen.recent() {
        admit(&mut next, heartbeat);
    }
    shards::place(&mut next, seen);
    let copies = Copies::count(&next, seen);
    for node in next.nodes.values_mut() {
        node.member.state = state_of(node, seen, &copies);
    }
    voters::choose(&mut next, seen, voters);

    let voters_changing = next.voters_changing;
    next.nodes.retain(|address, node| {
        // A log node's drain goes on until it has no batches, and a restart must not end it.
        let has_batches = seen.last_report(address).is_none_or(|report| report.stored_bytes > 0);
        let is_needed = node.member.partition.is_some()
            || node.member.voter
            || (node.member.role == Role::Log
                && (voters_changing || (has_batches && !seen.is_dead(address))));
        let is_abandoned = node.member.role == Role::Gateway && seen.silence(address) >= FORGET_GATEWAY_AFTER;
        node.is_up() || is_needed || !(node.member.draining || is_abandoned)
    });
    next
}

/// A node is known by its address, so it keeps its partition or vote even with an empty disk. A shard whose disk
/// holds another partition gets that one.
fn admit(roster: &mut Roster, Heartbeat { identity, start, report, was_draining, .. }: &Heartbeat) {
    let partitionings = roster.partitionings();
    let node = roster.nodes.entry(identity.address.clone()).or_insert_with(|| {
        let mut node = Node::new(identity.clone());
        node.member.draining = *was_draining;
        node
    });
    if node.member.role != identity.role {
        // The vote stays on the books, as one that needs replacing.
        let vote = (node.member.voter, node.outgoing);
        *node = Node::new(identity.clone());
        (node.member.voter, node.outgoing) = vote;
    }
    node.member.zone.clone_from(&identity.zone);
    node.spare = identity.spare;
    node.start = *start;
    if let Claim::Partition(partition) = report.claim
        && identity.role == Role::Shard
        && partitionings.has(partition)
    {
        node.member.partition = Some(partition);
    }
}

fn state_of(Node { member, .. }: &Node, seen: &Observations, copies: &Copies) -> NodeState {
    // A replica whose disk fails goes on serving only if no other can. It is then the one to copy from, too.
    let can_stand_down = || member.partition.is_none_or(|partition| copies.has_ready(partition));
    match seen.report(&member.address) {
        Some(report) if report.disk.is_failing && can_stand_down() => NodeState::CatchingUp,
        Some(report) if report.ready && report.partition == member.partition => NodeState::Ready,
        Some(_) => NodeState::CatchingUp,
        None if seen.may_be_up(&member.address) => member.state,
        None => NodeState::Down,
    }
}

/// Carries out an operator's decision, or says why not.
pub(crate) fn administer(
    roster: &mut Roster,
    seen: &Observations,
    address: &Address,
    action: NodeAction,
) -> Result<(), String> {
    let Some(node) = roster.nodes.get(address) else {
        // A repeated request to forget has nothing left to do.
        return if action == NodeAction::Forget {
            Ok(())
        } else {
            Err(format!("no node is advertised as {address}"))
        };
    };
    match action {
        NodeAction::Drain | NodeAction::Undrain => {
            roster.member_mut(address).draining = action == NodeAction::Drain
        }
        NodeAction::Forget if node.is_up() => {
            return Err(format!(
                "{address} is running, or was in the last {} s; drain it and stop it if it still is, and then try again",
                DOWN_AFTER.as_secs()
            ));
        }
        NodeAction::Forget if node.member.voter => {
            return Err(format!("{address} is a voter; start another log node to take its place first"));
        }
        NodeAction::Forget => {
            if let Some(partition) = copies::last_copy_on(&node.member, roster, seen) {
                return Err(format!(
                    "{address} may be the last replica of partition {partition}, which has no ready one; start it \
                     again, or wait until another is ready"
                ));
            }
            roster.nodes.remove(address);
        }
    }
    Ok(())
}
