//! Which log nodes vote.
//!
//! The choice is saved in the roster first, and then carried out in the four groups, so that a leader that
//! takes over halfway finishes the same change.

use std::{cmp::Reverse, collections::BTreeSet};

use tidemark_wire::{
    Address,
    map::{Member, NodeState, Role},
};

use super::{Observations, REPLACE_FAILING_AFTER};
use crate::{ZoneRule, roster::Roster};

/// Replaces one voter that is unfit or in a crowded zone, or makes up for those that a forced recovery dropped. `actual` are the map group's voters.
pub(super) fn choose(roster: &mut Roster, seen: &Observations, actual: &BTreeSet<Address>) {
    if !roster.voters_changing {
        // They differ only if a change has just finished, or an operator has forced a recovery.
        for (address, node) in &mut roster.nodes {
            (node.member.voter, node.outgoing) = (actual.contains(address), false);
        }
    }
    if actual.iter().any(|address| roster.nodes.get(address).is_some_and(|node| !node.member.voter)) {
        // A recovery was forced in the midst of a change.
        fall_back(roster, actual);
    }
    let chosen = roster.voters();
    let votes = |member: &Member| chosen.contains(&member.address);
    let is_changing = roster.voters_changing;
    let is_lost = |member: &Member| {
        let is_deaf = seen.deafness(&member.address) >= Some(REPLACE_FAILING_AFTER);
        let holds_up_change = is_changing && (is_deaf || seen.has_lost_its_disk(&member.address));
        member.role != Role::Log || seen.is_dead(&member.address) || holds_up_change
    };
    let is_unfit = |member: &Member| member.draining || is_lost(member);
    // A change waits for every newcomer. The map's group is the first to end it, so it can't tell who they are.
    let may_leave =
        |member: &Member| !roster.voters_changing || !actual.contains(&member.address) || is_lost(member);
    let unfit = roster.members().filter(|member| votes(member) && is_unfit(member) && may_leave(member));
    let works = |Member { address, .. }: &Member| {
        seen.report(address).is_some_and(|report| !report.disk.is_failing) && seen.deafness(address).is_none()
    };
    let is_spare = |member: &&Member| !votes(member) && !is_unfit(member) && works(member);
    let spares = Vec::from_iter(roster.members().filter(is_spare));
    let voters = Vec::from_iter(roster.members().filter(|it| votes(it)));
    let mut unfit = Vec::from_iter(unfit);
    unfit.sort_by_key(|member| Reverse(seen.silence(&member.address)));

    let replace = |leaving| Swap::new(&voters, Some(leaving), &spares, 1);
    let may_begin =
        |swap: &Swap| is_changing || swap.leaving.is_some_and(is_lost) || swap.is_safe(roster, &voters);
    let swap = unfit.iter().copied().filter_map(replace).find(may_begin).or_else(|| {
        // Growing to an even number would add a node that can fail, and no failure that can be survived.
        let grow = || Swap::new(&voters, None, &spares, 1 + voters.len() % 2);
        let spread = wider_spread(&voters, &spares)
            .map(|(voter, spare)| Swap { leaving: Some(voter), joining: vec![spare] });
        let growth = || (voters.len() < roster.voter_count && unfit.is_empty()).then(grow).flatten();
        spread.or_else(growth).filter(|swap| !is_changing && swap.is_safe(roster, &voters))
    });
    let Some(Swap { leaving, joining }) = swap else {
        if is_changing && unfit.first().is_some_and(|newcomer| !actual.contains(&newcomer.address)) {
            fall_back(roster, actual);
        }
        return;
    };

    let leaving = leaving.map(|member| member.address.clone());
    for address in Vec::from_iter(joining.iter().map(|spare| spare.address.clone())) {
        let node = roster.node_mut(&address);
        (node.member.voter, node.outgoing) = (true, false);
    }
    if let Some(leaving) = leaving {
        roster.node_mut(&leaving).outgoing = true;
    }
    roster.voters_changing = true;
}

/// One change of the voters.
struct Swap<'a> {
    leaving: Option<&'a Member>,
    joining: Vec<&'a Member>,
}

impl<'a> Swap<'a> {
    /// Picks `count` spares, if there are so many. Each is from the zone with the fewest voters, counting those picked before.
    fn new(
        voters: &[&'a Member],
        leaving: Option<&'a Member>,
        spares: &[&'a Member],
        count: usize,
    ) -> Option<Self> {
        let mut swap = Self { leaving, joining: Vec::new() };
        for _ in 0..count {
            let crowding =
                |spare: &Member| swap.outcome(voters).filter(|voter| voter.zone == spare.zone).count();
            let left = spares.iter().copied().filter(|spare| !swap.joining.contains(spare));
            let spare = left.min_by_key(|spare| (crowding(spare), spare.state != NodeState::Ready))?;
            swap.joining.push(spare);
        }
        Some(swap)
    }

    fn outcome<'b>(&'b self, voters: &'b [&'b Member]) -> impl Iterator<Item = &'b Member> {
        voters.iter().filter(|voter| Some(**voter) != self.leaving).chain(&self.joining).copied()
    }

    fn is_safe(&self, roster: &Roster, voters: &[&'a Member]) -> bool {
        ZoneRule::allows_voters(roster.members(), voters, &Vec::from_iter(self.outcome(voters)))
    }
}

/// Gives up a change that can't end, and has every group take the voters of the map's.
fn fall_back(roster: &mut Roster, actual: &BTreeSet<Address>) {
    for (address, node) in &mut roster.nodes {
        node.member.voter |= actual.contains(address);
        node.outgoing = node.member.voter && !actual.contains(address);
    }
}

/// Carries out an operator's choice of the number of voters, or says why not. [`choose`] adds any that are lacking.
pub(crate) fn set_voter_count(roster: &mut Roster, count: usize) -> Result<(), String> {
    if ![1, 3, 5].contains(&count) {
        return Err(format!("a cluster has 1, 3 or 5 voters, not {count}"));
    }
    let waits_for_the_dead = roster.nodes.values().any(|node| node.is_chosen_voter() && !node.is_up());
    if roster.voters_changing && roster.voter_count != count && !waits_for_the_dead {
        return Err(
            "the voters are being changed; ask again once `tidemark status` shows that to have ended".into(),
        );
    }
    let is_fit =
        |member: &Member| member.role == Role::Log && member.state == NodeState::Ready && !member.draining;
    let fit = roster.members().filter(|member| is_fit(member)).count();
    if fit < count {
        return Err(format!("{count} voters need {count} ready log nodes, and there are {fit}; start more"));
    }
    let (voters, spares): (Vec<_>, Vec<_>) = (roster.members())
        .filter(|member| roster.nodes[&member.address].is_chosen_voter() || is_fit(member))
        .partition(|member| roster.nodes[&member.address].is_chosen_voter());
    let growth = Swap::new(&voters, None, &spares, count.saturating_sub(voters.len()));
    if growth.is_some_and(|growth| !growth.is_safe(roster, &voters)) {
        return Err(format!("one zone would have most of {count} voters; start a log node in another zone"));
    }
    roster.voter_count = count;
    while let chosen = roster.voters()
        && chosen.len() > count
    {
        let voters = || roster.members().filter(|member| chosen.contains(&member.address));
        let crowding = |member: &Member| voters().filter(|voter| voter.zone == member.zone).count();
        // Most of those that stay must be ready, whatever their zones, or the log would stop.
        let is_unready = |member: &Member| member.state != NodeState::Ready;
        let needs_votes = voters().filter(|voter| is_unready(voter)).count() > count / 2;
        let leaving = voters().max_by_key(|it| {
            (it.state == NodeState::Down, needs_votes && is_unready(it), crowding(it), !is_fit(it))
        });
        let leaving = leaving.expect("there are more voters than wanted").address.clone();
        roster.node_mut(&leaving).outgoing = true;
        roster.voters_changing = true;
    }
    Ok(())
}

/// A voter, and a spare from a zone that has at least two voters fewer. All the voters must be ready, so that the
/// change takes no vote that is needed.
fn wider_spread<'a>(voters: &[&'a Member], spares: &[&'a Member]) -> Option<(&'a Member, &'a Member)> {
    let is_ready = |member: &&Member| member.state == NodeState::Ready;
    let crowding = |member: &&Member| voters.iter().filter(|voter| voter.zone == member.zone).count();
    let voter = voters.iter().copied().max_by_key(crowding)?;
    let spare = spares.iter().copied().filter(is_ready).min_by_key(crowding)?;
    (voters.iter().all(is_ready) && crowding(&voter) > crowding(&spare) + 1).then_some((voter, spare))
}
