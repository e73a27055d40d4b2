//! The model's steps and properties.

use stateright::{Model, Property};

use crate::state::{
    Entry, Farewell, Gate, Log, LogId, MAX_NODES, Node, Nodes, Role, Roster, State, has, nodes_where,
};

/// One rule of the protocol, left out to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Plain Raft: a restarted node carries on with whatever its disk holds.
    TrustTheDisk,
    KeepTheOldBallot,
    RollCallOfAQuorum,
    /// A leader that is no longer a voter is left out of the floor.
    FloorOfVotersAlone,
    AdmitOnAnOldEntry,
    AnswerBeforeReady,
    AcknowledgeAtCommit,
    ChangeWithoutConfirming,
    /// A node that restarts counts itself towards a majority, and goes on without the others.
    RollCallOfAMajority,
    FarewellToAMinority,
    /// Keepers honour a farewell though a later process at its address has taken part.
    FarewellUsedLate,
    /// A farewell is taken from any keepers that make a quorum with its node.
    FarewellOfSomeKeepers,
}

#[derive(Clone, Debug)]
pub struct Protocol {
    pub rosters: Vec<Roster>,
    pub elections: u8,
    pub writes: u8,
    pub restarts: u8,
    /// The nodes that may restart. Where nodes are alike, naming fewer leaves out only mirror images.
    pub restartable: Nodes,
    /// Whether followers learn of commits in steps of their own, which the barrier's check needs. Otherwise
    /// only a recovering node does, and there are far fewer states.
    pub barriers: bool,
    /// Whether a node may be stopped in good order.
    pub farewells: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote {
        candidate: usize,
        voter: usize,
    },
    Win(usize),
    Write(usize),
    ChangeRoster(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Commit(usize),
    Apply(usize),
    /// Loses the role, and the knowledge of commits that was only in memory.
    Restart(usize),
    /// Bids farewell, and restarts.
    Stop {
        node: usize,
        keepers: Nodes,
    },
    TakeFarewell {
        node: usize,
        present: Nodes,
    },
    /// Comes back with this many entries, and no later vote.
    LoseDisk {
        node: usize,
        kept: u8,
    },
    Admit {
        leader: usize,
        node: usize,
    },
    RollCall {
        node: usize,
        present: Nodes,
    },
}

impl Protocol {
    fn everyone(&self) -> Nodes {
        self.rosters.iter().fold(0, |all, roster| all | roster.members)
    }

    fn each_node(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        0..self.everyone().count_ones() as usize
    }

    fn roster(&self, log: &Log, length: u8) -> Roster {
        self.rosters[log.entry(length).roster as usize]
    }

    /// The applied roster, and any later ones in the log.
    fn open_rosters(&self, node: &Node) -> &[Roster] {
        &self.rosters[node.log.entry(node.applied).roster as usize..=node.log.roster() as usize]
    }

    /// As in openraft, a voter of the previous roster may campaign until the latest is committed.
    fn may_campaign(&self, node: &Node, index: usize) -> bool {
        node.log.length > 0
            && self.open_rosters(node).iter().rev().take(2).any(|roster| has(roster.voters(), index))
    }

    fn is_confirmed(&self, state: &State, length: u8) -> bool {
        self.roster(&state.committed, length).is_quorum(nodes_where(|node| state.confirmed[node] >= length))
    }

    fn append(state: &mut State, leader: usize, roster: u8) -> Option<()> {
        let node = &mut state.nodes[leader];
        let Role::Leader { matched } = &mut node.role else { return None };
        node.log.push(Entry { ballot: node.ballot, roster, restarts: state.restarts });
        matched[leader] = node.log.length;
        Some(())
    }

    fn restart(&self, state: &mut State, node: usize) {
        state.restarts += 1;
        for farewell in &mut state.farewells {
            farewell.take_if(|farewell| has(farewell.keepers, node));
        }
        let gate =
            if self.flaw == Some(Flaw::TrustTheDisk) { Gate::Ready } else { Gate::Closed(state.restarts) };
        (state.nodes[node].role, state.nodes[node].gate) = (Role::Follower, gate);
    }

    fn open(&self, node: &mut Node, ballot: u8, floor: LogId) {
        // A later roll call only revises the floor.
        if node.is_closed() && self.flaw != Some(Flaw::KeepTheOldBallot) {
            node.follow(ballot);
        }
        node.gate = Gate::Open { floor };
    }

    /// The `hearers` learn that a new process at the node's address takes part.
    fn hear_claim(&self, state: &mut State, node: usize, hearers: Nodes) {
        if self.flaw == Some(Flaw::FarewellOfSomeKeepers) {
            state.farewells[node].iter_mut().for_each(|farewell| farewell.keepers &= !hearers);
        } else if self.flaw != Some(Flaw::FarewellUsedLate) {
            state.farewells[node].take_if(|farewell| farewell.keepers & hearers != 0);
        }
    }

    fn elect(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Campaign(candidate) => {
                let node = &mut state.nodes[candidate];
                require(self.may_campaign(node, candidate) && node.would_vote_for(node.log.last()))?;
                node.ballot = (node.ballot / 8 + 1) * 8 + candidate as u8;
                node.role = Role::Candidate { votes: 1 << candidate };
                state.elections += 1;
            }
            Action::Vote { candidate, voter } => {
                let Node { ballot, log, .. } = state.nodes[candidate];
                let node = &mut state.nodes[voter];
                let is_asked = has(self.roster(&log, log.length).voters(), voter);
                require(is_asked && ballot >= node.ballot && node.would_vote_for(log.last()))?;
                node.follow(ballot);
                let Role::Candidate { votes } = &mut state.nodes[candidate].role else { return None };
                *votes |= 1 << voter;
            }
            Action::Win(candidate) => {
                let Node { role: Role::Candidate { votes }, log, .. } = state.nodes[candidate] else {
                    return None;
                };
                require(self.roster(&log, log.length).is_quorum(votes))?;
                state.nodes[candidate].role = Role::Leader { matched: [0; MAX_NODES] };
                Self::append(state, candidate, log.roster())?;
            }
            _ => unreachable!("{action:?} is no step of an election"),
        }
        Some(())
    }

    fn replicate(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Write(leader) => {
                state.writes += 1;
                Self::append(state, leader, state.nodes[leader].log.roster())?;
            }
            Action::ChangeRoster(leader) => {
                let Node { log, applied, ballot, .. } = state.nodes[leader];
                let (current, last_applied) = (log.roster(), log.entry(applied));
                require(last_applied.roster == current && last_applied.ballot == ballot)?;
                let since = (1..=applied).find(|&length| log.entry(length).roster == current)?;
                let skips_confirming = !self.barriers || self.flaw == Some(Flaw::ChangeWithoutConfirming);
                require(usize::from(current) + 1 < self.rosters.len())?;
                require(skips_confirming || self.is_confirmed(state, since))?;
                Self::append(state, leader, current + 1)?;
            }
            Action::Replicate { leader, follower } => {
                let Node { ballot, log, .. } = state.nodes[leader];
                let node = &mut state.nodes[follower];
                require(has(self.roster(&log, log.length).members, follower))?;
                require(!node.is_closed() && ballot >= node.ballot)?;
                node.follow(ballot);
                state.diverged |= node.log.shared_with(&log) < node.applied;
                node.log = log;
                let Role::Leader { matched } = &mut state.nodes[leader].role else { return None };
                matched[follower] = log.length;
            }
            Action::Commit(leader) => {
                let Node { role: Role::Leader { matched }, log, ballot, applied, .. } = state.nodes[leader]
                else {
                    return None;
                };
                let is_committed = |&length: &u8| {
                    let holders = nodes_where(|node| matched[node] >= length);
                    log.entry(length).ballot == ballot && self.roster(&log, log.length).is_quorum(holders)
                };
                let length = (applied + 1..=log.length).rev().find(is_committed)?;
                state.nodes[leader].applied = length;
                state.diverged |= log.shared_with(&state.committed) < length.min(state.committed.length);
                if length > state.committed.length {
                    state.committed = log.prefix(length);
                }
            }
            Action::Apply(node) => {
                let node = &mut state.nodes[node];
                require(!node.is_closed() && (self.barriers || node.gate != Gate::Ready))?;
                node.applied = node.applied.max(node.log.shared_with(&state.committed));
            }
            _ => unreachable!("{action:?} is no step of replication"),
        }
        Some(())
    }

    fn recover(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Restart(node) => {
                state.nodes[node].applied = state.nodes[node].applied.min(1);
                self.restart(state, node);
            }
            Action::Stop { node, keepers } => {
                let Node { ballot, log, gate, .. } = state.nodes[node];
                let floor = match gate {
                    Gate::Closed(_) => return None,
                    Gate::Open { floor } => floor.max(log.last()),
                    Gate::Ready => log.last(),
                };
                let [roster] = self.open_rosters(&state.nodes[node]) else { return None };
                let fit =
                    roster.voters() & nodes_where(|it| it != node && state.nodes[it].gate == Gate::Ready);
                require(keepers & !fit == 0)?;
                require(
                    roster.is_quorum(keepers | 1 << node) || self.flaw == Some(Flaw::FarewellToAMinority),
                )?;
                for (leaver, kept) in state.farewells.iter_mut().enumerate() {
                    if let Some(kept) =
                        kept.as_mut().filter(|it| has(it.keepers, node) && it.roster == log.roster())
                    {
                        kept.keepers = (kept.keepers | keepers) & !(1 << node | 1 << leaver);
                    }
                }
                self.recover(state, Action::Restart(node))?;
                state.farewells[node] = Some(Farewell { keepers, ballot, floor, roster: log.roster() });
            }
            Action::TakeFarewell { node, present } => {
                let Farewell { mut keepers, ballot, floor, roster } = state.farewells[node]?;
                keepers &= present;
                let are_enough = self.rosters[roster as usize].is_quorum(keepers | 1 << node);
                require(are_enough || self.flaw == Some(Flaw::FarewellToAMinority))?;
                let honouring = nodes_where(|keeper| state.nodes[keeper].log.roster() == roster);
                require(state.nodes[node].is_closed() && keepers & !honouring == 0)?;
                self.open(&mut state.nodes[node], ballot, floor);
                self.hear_claim(state, node, keepers);
            }
            Action::LoseDisk { node, kept } => {
                state.lost |= 1 << node;
                let mut halves = self.rosters.iter().flat_map(|roster| roster.halves);
                require(halves.all(|half| 2 * (state.lost & half).count_ones() < half.count_ones()))?;
                let disk = &mut state.nodes[node];
                (disk.log, disk.applied) = (disk.log.prefix(kept), disk.applied.min(kept));
                disk.ballot = disk.log.last().0;
                self.restart(state, node);
            }
            Action::Admit { leader, node } => {
                let (Gate::Closed(restart), Node { log, applied, ballot, .. }) =
                    (state.nodes[node].gate, state.nodes[leader])
                else {
                    return None;
                };
                let is_new =
                    log.entry(applied).restarts >= restart || self.flaw == Some(Flaw::AdmitOnAnOldEntry);
                require(is_new && log.entry(applied).ballot == ballot)?;
                self.open(&mut state.nodes[node], ballot, log.id(applied));
                let holders = nodes_where(|other| state.nodes[other].log.shared_with(&log) >= applied);
                self.hear_claim(state, node, holders);
            }
            Action::RollCall { node, present } => {
                let answers =
                    || self.each_node().filter(|&other| has(present, other)).map(|other| &state.nodes[other]);
                let best = answers().max_by_key(|answer| (answer.log.last(), answer.applied))?;
                let is_complete = |roster: &Roster| match self.flaw {
                    Some(Flaw::RollCallOfAQuorum) => roster.is_quorum(present & !(1 << node)),
                    Some(Flaw::RollCallOfAMajority) => roster.is_quorum(present),
                    _ => roster.members & !present == 0,
                };
                require(
                    has(present, node)
                        && best.log.length > 0
                        && self.open_rosters(best).iter().all(is_complete),
                )?;
                let may_lead = |&other: &usize| {
                    let leads = matches!(state.nodes[other].role, Role::Leader { .. });
                    self.may_campaign(&state.nodes[other], other)
                        || (leads && self.flaw != Some(Flaw::FloorOfVotersAlone))
                };
                let contenders = self.each_node().filter(|&other| has(present, other)).filter(may_lead);
                let floor = contenders.map(|other| state.nodes[other].log.last()).max()?;
                let ballot = answers().map(|answer| answer.ballot).max()?;
                self.open(&mut state.nodes[node], ballot, floor);
                self.hear_claim(state, node, present);
            }
            _ => unreachable!("{action:?} is no step of recovery"),
        }
        Some(())
    }

    fn answers_barriers(&self, node: &Node) -> bool {
        node.gate == Gate::Ready || (self.flaw == Some(Flaw::AnswerBeforeReady) && !node.is_closed())
    }

    /// No quorum can answer with an entry before the last that may have been acknowledged.
    fn barriers_cover_acknowledgements(&self, state: &State) -> bool {
        let at_commit = self.flaw == Some(Flaw::AcknowledgeAtCommit);
        let acknowledged =
            (1..=state.committed.length).rfind(|&length| at_commit || self.is_confirmed(state, length));
        let can_be_the_best_answer = |best: &Node| {
            let no_further = |node: &Node| self.answers_barriers(node) && node.applied <= best.applied;
            let answering = nodes_where(|node| no_further(&state.nodes[node]));
            no_further(best) && best.applied > 0 && self.roster(&best.log, best.applied).is_quorum(answering)
        };
        !self.barriers
            || !state
                .nodes
                .iter()
                .any(|node| Some(node.applied) < acknowledged && can_be_the_best_answer(node))
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

pub const NOTHING_LOST: &str = "no committed entry is replaced";
pub const BARRIERS_COVER: &str = "every barrier covers every acknowledgement";

impl Model for Protocol {
    type State = State;
    type Action = Action;

    /// Node 0 leads, and all voters have applied the first entry.
    fn init_states(&self) -> Vec<State> {
        let mut log = Log::default();
        log.push(Entry { ballot: 8, roster: 0, restarts: 0 });
        let voter = Node { ballot: 8, log, applied: 1, role: Role::Follower, gate: Gate::Ready };
        let spare = Node { ballot: 0, log: Log::default(), applied: 0, gate: Gate::Closed(0), ..voter };
        let mut nodes =
            std::array::from_fn(|node| if has(self.rosters[0].members, node) { voter } else { spare });
        let confirmed = nodes.map(|node| node.applied);
        nodes[0].role = Role::Leader { matched: confirmed };
        vec![State {
            nodes,
            elections: 0,
            writes: 0,
            restarts: 0,
            lost: 0,
            farewells: [None; MAX_NODES],
            committed: log,
            confirmed,
            diverged: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in self.each_node() {
            let Node { role, gate, log, .. } = state.nodes[node];
            let others = self.each_node().filter(|&other| other != node);
            actions.push(Action::Apply(node));
            if state.farewells[node].is_some() {
                let fewest = if self.flaw == Some(Flaw::FarewellOfSomeKeepers) { 1 } else { self.everyone() };
                actions
                    .extend((fewest..=self.everyone()).map(|present| Action::TakeFarewell { node, present }));
            }
            match role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    actions.push(Action::Win(node));
                    actions.extend(others.map(|voter| Action::Vote { candidate: node, voter }));
                }
                Role::Leader { .. } => {
                    actions.extend([Action::Commit(node), Action::ChangeRoster(node)]);
                    actions.extend((state.writes < self.writes).then_some(Action::Write(node)));
                    actions
                        .extend(others.clone().map(|follower| Action::Replicate { leader: node, follower }));
                    actions.extend(others.map(|other| Action::Admit { leader: node, node: other }));
                }
            }
            if state.elections < self.elections && !matches!(role, Role::Leader { .. }) {
                actions.push(Action::Campaign(node));
            }
            if state.restarts < self.restarts && has(self.restartable, node) {
                actions.push(Action::Restart(node));
                actions.extend((0..=log.length).map(|kept| Action::LoseDisk { node, kept }));
                if self.farewells {
                    actions.extend((1..=self.everyone()).map(|keepers| Action::Stop { node, keepers }));
                }
            }
            if gate != Gate::Ready {
                actions.extend((1..=self.everyone()).map(|present| Action::RollCall { node, present }));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::Campaign(_) | Action::Vote { .. } | Action::Win(_) => self.elect(&mut state, action)?,
            Action::Restart(_)
            | Action::Stop { .. }
            | Action::TakeFarewell { .. }
            | Action::LoseDisk { .. }
            | Action::Admit { .. }
            | Action::RollCall { .. } => {
                self.recover(&mut state, action)?;
            }
            _ => self.replicate(&mut state, action)?,
        }
        for (index, node) in state.nodes.iter_mut().enumerate() {
            if matches!(node.gate, Gate::Open { floor } if node.log.id(node.applied) >= floor) {
                node.gate = Gate::Ready;
                state.lost &= !(1 << index);
            }
            if self.barriers && node.gate == Gate::Ready {
                state.confirmed[index] = state.confirmed[index].max(node.applied);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| !state.diverged),
            Property::always(BARRIERS_COVER, Self::barriers_cover_acknowledgements),
            // So that a protocol that does nothing fails.
            Property::sometimes("all goes well after the last restart", |protocol: &Self, state: &State| {
                let last = state.committed.entry(state.committed.length);
                let is_ready = nodes_where(|node| state.nodes[node].gate == Gate::Ready);
                let is_done =
                    usize::from(last.roster) + 1 == protocol.rosters.len() && is_ready == protocol.everyone();
                is_done && last.restarts == protocol.restarts && state.committed.length > 1
            }),
        ]
    }
}
