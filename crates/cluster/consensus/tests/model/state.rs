//! The model's state: a few nodes with short logs, and what an all-seeing observer knows of them.

pub const MAX_NODES: usize = 6;
const MAX_ENTRIES: usize = 8;

/// A set of nodes, one bit each.
pub type Nodes = u8;

/// A term times eight, plus the candidate.
pub type Ballot = u8;

/// An entry's ballot, and the length of the log that ends with it.
pub type LogId = (Ballot, u8);

pub fn has(nodes: Nodes, node: usize) -> bool {
    nodes >> node & 1 == 1
}

pub fn nodes_where(test: impl Fn(usize) -> bool) -> Nodes {
    (0..MAX_NODES).filter(|&node| test(node)).map(|node| 1 << node).sum()
}

pub fn is_majority(chosen: Nodes, voters: Nodes) -> bool {
    (chosen & voters).count_ones() > voters.count_ones() / 2
}

#[derive(Clone, Copy, Debug)]
pub struct Roster {
    /// Equal, unless the roster is joint.
    pub halves: [Nodes; 2],
    pub members: Nodes,
}

impl Roster {
    /// The rosters on the way from one set of voters to another.
    pub fn path(from: Nodes, to: Nodes) -> Vec<Self> {
        let both = from | to;
        let mut path = vec![
            ([from, from], from),
            ([from, from], both),
            ([from, to], both),
            ([to, to], both),
            ([to, to], to),
        ];
        path.dedup();
        path.into_iter().map(|(halves, members)| Self { halves, members }).collect()
    }

    pub fn voters(self) -> Nodes {
        self.halves[0] | self.halves[1]
    }

    pub fn is_quorum(self, chosen: Nodes) -> bool {
        self.halves.iter().all(|&half| is_majority(chosen, half))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub ballot: Ballot,
    /// The place on the path of the roster in force from this entry on.
    pub roster: u8,
    /// How many restarts came before it was made.
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    entries: [Entry; MAX_ENTRIES],
    pub length: u8,
}

impl Log {
    pub fn push(&mut self, entry: Entry) {
        self.entries[self.length as usize] = entry;
        self.length += 1;
    }

    pub fn prefix(mut self, length: u8) -> Self {
        self.entries[length as usize..].fill(Entry::default());
        Self { length, ..self }
    }

    /// The last of the first `length` entries.
    pub fn entry(&self, length: u8) -> Entry {
        length.checked_sub(1).map_or(Entry::default(), |index| self.entries[index as usize])
    }

    pub fn id(&self, length: u8) -> LogId {
        (self.entry(length).ballot, length)
    }

    pub fn last(&self) -> LogId {
        self.id(self.length)
    }

    pub fn roster(&self) -> u8 {
        self.entry(self.length).roster
    }

    /// Compares whole entries, so two leaders with one ballot would not go unnoticed.
    pub fn shared_with(&self, other: &Self) -> u8 {
        (1..=self.length.min(other.length))
            .take_while(|&length| self.entry(length) == other.entry(length))
            .count() as u8
    }
}

/// Votes and acknowledgements stay counted after their sender restarts, as if they were still in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate {
        votes: Nodes,
    },
    Leader {
        matched: [u8; MAX_NODES],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    /// Since the restart with this number.
    Closed(u8),
    Open {
        floor: LogId,
    },
    Ready,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub ballot: Ballot,
    pub log: Log,
    pub applied: u8,
    pub role: Role,
    pub gate: Gate,
}

impl Node {
    pub fn would_vote_for(&self, last: LogId) -> bool {
        last >= self.log.last()
            && match self.gate {
                Gate::Closed(_) => false,
                Gate::Open { floor } => last >= floor,
                Gate::Ready => true,
            }
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.gate, Gate::Closed(_))
    }

    pub fn follow(&mut self, ballot: Ballot) {
        if ballot > self.ballot {
            (self.ballot, self.role) = (ballot, Role::Follower);
        }
    }
}

/// What a node that was stopped in good order has left with its keepers, while all of them honour it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Farewell {
    pub keepers: Nodes,
    pub ballot: Ballot,
    pub floor: LogId,
    pub roster: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; MAX_NODES],
    pub elections: u8,
    pub writes: u8,
    pub restarts: u8,
    /// Nodes that have not been ready since they forgot something.
    pub lost: Nodes,
    pub farewells: [Option<Farewell>; MAX_NODES],
    pub committed: Log,
    /// The most that each node has ever applied while ready, and so may have confirmed.
    pub confirmed: [u8; MAX_NODES],
    /// A leader has committed something that contradicts an earlier commit.
    pub diverged: bool,
}
