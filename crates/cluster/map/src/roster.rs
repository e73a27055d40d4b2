//! The map as the Raft group keeps it.

mod format1;
mod format3;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_consensus::{FormatError, GroupId, StateMachine};
use tidemark_core::{Formats, Level, Timestamp, stored::or_default};
use tidemark_wire::{
    Address,
    map::{ClusterMap, Identity, InitCluster, MapUpdate, Member, NodeState, Role, Settings},
    receipts::CompleteRing,
    splits::{Partitionings, Splits},
    upgrade::ClusterLevel,
};

use crate::{checksum, ring::Ring};

/// Everything that the leader decides from and about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub settings: Settings,
    pub splits: Splits,
    pub nodes: BTreeMap<Address, Node>,
    /// How many voters the cluster was made with, or was last told to have.
    pub voter_count: usize,
    /// The chosen voters are not yet the voters of all four groups.
    pub voters_changing: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub member: Member,
    pub spare: bool,
    /// A voter that is being replaced. The map shows it as one until every group has let it go, since until
    /// then it may be needed.
    pub outgoing: bool,
    /// The start of the node that `member.state` describes.
    pub start: u64,
}

impl Node {
    pub fn new(Identity { address, role, zone, spare }: Identity) -> Self {
        let state = NodeState::CatchingUp;
        Self {
            member: Member { address, role, zone, partition: None, state, draining: false, voter: false },
            spare,
            outgoing: false,
            start: 0,
        }
    }

    pub fn is_chosen_voter(&self) -> bool {
        self.member.voter && !self.outgoing
    }

    pub fn is_up(&self) -> bool {
        self.member.state != NodeState::Down
    }
}

impl Roster {
    pub fn new(settings: Settings, voters: &BTreeSet<Address>) -> Self {
        let voter = |address: &Address| {
            let mut node =
                Node::new(Identity { address: address.clone(), role: Role::Log, zone: None, spare: false });
            node.member.voter = true;
            (address.clone(), node)
        };
        Self {
            settings,
            splits: Splits::default(),
            nodes: voters.iter().map(voter).collect(),
            voter_count: voters.len(),
            voters_changing: false,
        }
    }

    pub fn partitionings(&self) -> Partitionings {
        Partitionings::new(&self.settings, self.splits)
    }

    /// The shards of partitions that are no more are left with none.
    pub fn set_splits(&mut self, splits: Splits) {
        self.settings.partitions = self.partitionings().serving.initial * splits.serving;
        self.splits = splits;
        let partitionings = self.partitionings();
        for node in self.nodes.values_mut() {
            node.member.partition.take_if(|partition| !partitionings.has(*partition));
        }
    }

    /// Lists a shard that joined in commits which are lost, unless the address is listed already.
    pub fn await_shard(&mut self, address: &Address) {
        self.nodes.entry(address.clone()).or_insert_with(|| {
            let mut node =
                Node::new(Identity { address: address.clone(), role: Role::Shard, zone: None, spare: false });
            // Only a founder has no start, and may come with an empty disk.
            (node.member.state, node.start) = (NodeState::Down, 1);
            node
        });
    }

    /// The members that hold a serving partition, each with its number.
    pub fn serving_members(&self) -> impl Iterator<Item = (usize, &Member)> {
        let serving = self.partitionings().serving;
        self.members().filter_map(move |member| {
            Some((member.partition.filter(|it| serving.has(*it))?.number.into(), member))
        })
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.nodes.values().map(|node| &node.member)
    }

    pub fn member_mut(&mut self, address: &Address) -> &mut Member {
        &mut self.node_mut(address).member
    }

    pub fn node_mut(&mut self, address: &Address) -> &mut Node {
        self.nodes.get_mut(address).expect("the address came from this roster")
    }

    /// Who votes once any change has finished.
    pub fn voters(&self) -> BTreeSet<Address> {
        self.nodes
            .values()
            .filter(|node| node.is_chosen_voter())
            .map(|node| node.member.address.clone())
            .collect()
    }
}

/// The difference between two rosters, so that the log grows with the changes and not with the cluster.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    /// The change is ignored at any other version, so that no decision overwrites one that it didn't see.
    base: u64,
    pub changed: Vec<Node>,
    pub forgotten: Vec<Address>,
    voters_changing: bool,
    /// If it changes.
    voter_count: Option<usize>,
    /// If they change.
    pub splits: Option<Splits>,
}

impl Change {
    pub fn between(base: u64, old: &Roster, new: &Roster) -> Option<Self> {
        (old != new).then(|| Self {
            base,
            changed: new
                .nodes
                .values()
                .filter(|node| old.nodes.get(&node.member.address) != Some(node))
                .cloned()
                .collect(),
            forgotten: old
                .nodes
                .keys()
                .filter(|address| !new.nodes.contains_key(*address))
                .cloned()
                .collect(),
            voters_changing: new.voters_changing,
            voter_count: (new.voter_count != old.voter_count).then_some(new.voter_count),
            splits: (new.splits != old.splits).then_some(new.splits),
        })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Only the logs of format 5 and earlier have it.
    Init(InitCluster),
    Change(Change),
    CompleteRing(CompleteRing),
    /// What formats 3 and 4 have for a forced recovery.
    EndChangeOfVoters,
    /// A recovery was forced on these survivors. It ends any change of voters, which would wait for the dead, or draw in
    /// nodes that it left out.
    NoteRecovery(BTreeSet<Address>, Timestamp),
    InitAt(InitCluster, Level),
    /// It is ignored at any other version than `base`.
    SetLevel {
        base: u64,
        level: ClusterLevel,
    },
}

/// Empty until `init`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MapState(pub Option<History>);

/// The roster, with what is needed to tell a client how it differs from an earlier version.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct History {
    pub roster: Roster,
    pub version: u64,
    cluster: u128,
    init_attempt: u64,
    /// The version at which each member last changed.
    changed_at: BTreeMap<Address, u64>,
    /// Clients behind this version get the whole map. Forgetting a node is rare, and moves it up.
    changes_from: u64,
    checksum: u32,
    pub ring: Ring,
    /// The log nodes that a forced recovery left out, and that have neither returned nor been forgotten. The log that it
    /// replaced may still run on them. Snapshots of format 4 end before it.
    #[serde(deserialize_with = "or_default")]
    pub left_out: BTreeSet<Address>,
    /// When that recovery was forced, by the forced node's clock. It is zero again once the splits have changed.
    #[serde(deserialize_with = "or_default")]
    forced_at: Timestamp,
    /// Snapshots of format 5 end before it.
    #[serde(deserialize_with = "or_default")]
    pub level: ClusterLevel,
}

impl StateMachine for MapState {
    type Command = Command;
    /// Whether the command has taken effect.
    type Output = bool;

    /// Format 3 added a command, format 4 the settings' token bits and the splits, format 5 [`History::left_out`], and
    /// format 6 the level.
    const FORMAT: fn(Formats) -> u8 = |it| it.roster;

    fn level(&self) -> Level {
        // A program that is too old may save a snapshot before it exits.
        self.0.as_ref().map_or(Level::OLDEST, |history| history.level.spoken.min(Level::LAST))
    }

    fn read_older_command(format: u8, bytes: &[u8]) -> Result<Command, FormatError> {
        match format {
            1 => Ok(format1::command(bytes)?),
            2 | 3 => Ok(format3::command(bytes)?),
            4 | 5 => Ok(postcard::from_bytes(bytes)?),
            _ => Err(FormatError::Unknown(format)),
        }
    }

    fn read_older_snapshot(format: u8, bytes: &[u8]) -> Result<Self, FormatError> {
        match format {
            1 => Ok(format1::state(bytes)?),
            2 | 3 => Ok(format3::state(bytes)?),
            4 | 5 => Ok(postcard::from_bytes(bytes)?),
            _ => Err(FormatError::Unknown(format)),
        }
    }

    fn after_forced_recovery(_: GroupId, survivors: &BTreeSet<Address>, now: Timestamp) -> Option<Command> {
        Some(Command::NoteRecovery(survivors.clone(), now))
    }

    fn apply(&mut self, command: Command) -> bool {
        match (command, &mut self.0) {
            (Command::Init(init), _) => self.apply(Command::InitAt(init, Level::default())),
            (Command::InitAt(init, _), Some(history)) => init.attempt == history.init_attempt,
            (Command::InitAt(init, level), None) => {
                self.0 = Some(History::new(init, level));
                true
            }
            (Command::SetLevel { base, level }, Some(history)) if base == history.version => {
                (history.version, history.level) = (base + 1, level);
                true
            }
            (Command::Change(change), Some(history)) if change.base == history.version => {
                history.advance(change);
                true
            }
            (Command::CompleteRing(request), Some(history)) => {
                history.ring.complete(request);
                true
            }
            (Command::EndChangeOfVoters, Some(history)) => {
                history.roster.voters_changing = false;
                true
            }
            (Command::NoteRecovery(survivors, time), Some(history)) => {
                history.forced_at = time;
                history.roster.voters_changing = false;
                let logs = history.roster.members().filter(|member| member.role == Role::Log);
                history.left_out = &BTreeSet::from_iter(logs.map(|log| log.address.clone())) - &survivors;
                true
            }
            (Command::Change(_) | Command::SetLevel { .. }, _) | (_, None) => false,
        }
    }
}

impl History {
    fn new(init: InitCluster, level: Level) -> Self {
        let roster = Roster::new(init.settings, &init.voters);
        let checksum = checksum(roster.members());
        Self {
            roster,
            version: 1,
            cluster: init.cluster,
            init_attempt: init.attempt,
            changed_at: BTreeMap::new(),
            changes_from: 1,
            checksum,
            ring: Ring::default(),
            left_out: BTreeSet::new(),
            forced_at: Timestamp::default(),
            level: ClusterLevel::at(level),
        }
    }

    /// Whether the splits are as a forced recovery has found them.
    pub fn has_recovered_splits(&self) -> bool {
        self.forced_at != Timestamp::default()
    }

    fn advance(&mut self, change: Change) {
        self.version += 1;
        for node in change.changed {
            let before = self.roster.nodes.get(&node.member.address);
            if node.is_up() && before.is_some_and(|before| !before.is_up() || before.start != node.start) {
                self.left_out.remove(&node.member.address);
            }
            self.changed_at.insert(node.member.address.clone(), self.version);
            self.roster.nodes.insert(node.member.address.clone(), node);
        }
        for address in change.forgotten {
            self.changed_at.remove(&address);
            self.left_out.remove(&address);
            self.roster.nodes.remove(&address);
            self.changes_from = self.version;
        }
        self.roster.voters_changing = change.voters_changing;
        self.roster.voter_count = change.voter_count.unwrap_or(self.roster.voter_count);
        if let Some(splits) = change.splits {
            self.roster.set_splits(splits);
            self.forced_at = Timestamp::default();
        }
        self.checksum = checksum(self.roster.members());
    }

    /// What a client at version `known` lacks.
    pub fn update_since(&self, known: u64, era: u64) -> Option<MapUpdate> {
        if known >= self.version {
            return None;
        }
        let whole = known < self.changes_from;
        let members = if whole {
            self.roster.members().cloned().collect()
        } else {
            let changed = self.changed_at.iter().filter(|(_, version)| **version > known);
            changed.map(|(address, _)| self.roster.nodes[address].member.clone()).collect()
        };
        let map = ClusterMap {
            cluster: self.cluster,
            version: self.version,
            settings: self.roster.settings.clone(),
            splits: self.roster.splits,
            level: self.level.clone(),
            members,
        };
        Some(MapUpdate { map, whole, checksum: self.checksum, era })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_map_of_format_4_has_left_out_no_node() {
        // Cluster 77, attempt 5, its settings, and the voter "a:1".
        let init = [&[0, 77, 5, 2, 3, 64, 32, 100, 10, 0, 8, 1, 3][..], b"a:1"].concat();
        let mut replayed = MapState::default();
        assert!(replayed.apply(MapState::read_older_command(4, &init).unwrap()));
        assert!(replayed.apply(MapState::read_older_command(4, &[3]).unwrap()));

        let mut snapshot = postcard::to_extend(&replayed, Vec::new()).unwrap();
        assert_eq!(snapshot.split_off(snapshot.len() - 3), [6, 6, 0], "level 7, which format 6 added");
        assert_eq!([snapshot.pop(), snapshot.pop()], [Some(0); 2]);
        let loaded = MapState::read_older_snapshot(4, &snapshot).unwrap().0.unwrap();
        assert_eq!((loaded.roster, loaded.left_out), (replayed.0.unwrap().roster, BTreeSet::new()));
    }
}
