//! Reads commands and snapshots of format 1.
//!
//! The types here are copies of those that wrote it, and never change. A new field of the live types gets its value
//! for old data in the conversions at the end.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tidemark_wire::{
    Address,
    map::{self, EightBitSettings, NodeState, Role},
};

use crate::checksum;

#[derive(Deserialize)]
enum Command {
    Init { cluster: u128, attempt: u64, settings: EightBitSettings, voters: BTreeSet<Address> },
    Change { base: u64, changed: Vec<Node>, forgotten: Vec<Address>, voters_changing: bool },
}

#[derive(Deserialize)]
struct Node {
    address: Address,
    role: Role,
    zone: Option<String>,
    partition: Option<u16>,
    state: NodeState,
    draining: bool,
    voter: bool,
    spare: bool,
    outgoing: bool,
    start: u64,
}

#[derive(Deserialize)]
struct Roster {
    settings: EightBitSettings,
    nodes: BTreeMap<Address, Node>,
    voter_count: usize,
    voters_changing: bool,
}

/// A checksum follows, which is worked out afresh because it covers the members' encoding.
#[derive(Deserialize)]
struct History {
    roster: Roster,
    version: u64,
    cluster: u128,
    init_attempt: u64,
    changed_at: BTreeMap<Address, u64>,
    changes_from: u64,
}

pub fn command(bytes: &[u8]) -> postcard::Result<super::Command> {
    Ok(match postcard::from_bytes(bytes)? {
        Command::Init { cluster, attempt, settings, voters } => {
            super::Command::Init(map::InitCluster { cluster, attempt, settings: settings.into(), voters })
        }
        Command::Change { base, changed, forgotten, voters_changing } => {
            let changed = changed.into_iter().map(Into::into).collect();
            super::Command::Change(super::Change {
                base,
                changed,
                forgotten,
                voters_changing,
                voter_count: None,
                splits: None,
            })
        }
    })
}

pub fn state(bytes: &[u8]) -> postcard::Result<super::MapState> {
    Ok(super::MapState(postcard::from_bytes::<Option<History>>(bytes)?.map(Into::into)))
}

impl From<History> for super::History {
    fn from(History { roster, version, cluster, init_attempt, changed_at, changes_from }: History) -> Self {
        let roster = super::Roster::from(roster);
        let checksum = checksum(roster.members());
        Self {
            roster,
            version,
            cluster,
            init_attempt,
            changed_at,
            changes_from,
            checksum,
            ring: Default::default(),
            left_out: Default::default(),
            level: Default::default(),
            forced_at: Default::default(),
        }
    }
}

impl From<Roster> for super::Roster {
    fn from(Roster { settings, nodes, voter_count, voters_changing }: Roster) -> Self {
        let nodes = nodes.into_iter().map(|(address, node)| (address, node.into())).collect();
        Self { settings: settings.into(), splits: Default::default(), nodes, voter_count, voters_changing }
    }
}

impl From<Node> for super::Node {
    fn from(node: Node) -> Self {
        let Node { address, role, zone, partition, state, draining, voter, spare, outgoing, start } = node;
        let partition = partition.map(|number| u32::from(number).into());
        let member = map::Member { address, role, zone, partition, state, draining, voter };
        Self { member, spare, outgoing, start }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_consensus::StateMachine;

    use crate::roster::MapState;

    #[test]
    fn old_commands_replay_to_the_state_that_the_old_snapshot_holds() {
        let (commands, snapshot): (Vec<Vec<u8>>, Vec<u8>) =
            postcard::from_bytes(include_bytes!("format1/sample.bin")).unwrap();
        let mut replayed = MapState::default();
        assert!(commands.iter().all(|command| replayed.apply(super::command(command).unwrap())));
        let (replayed, loaded) = (replayed.0.unwrap(), super::state(&snapshot).unwrap().0.unwrap());
        assert_eq!((&replayed.roster, replayed.checksum), (&loaded.roster, loaded.checksum));
        assert_eq!((loaded.cluster, loaded.version, loaded.roster.settings.token_dims), (77, 2, 32));
        let shard = &loaded.roster.nodes["s:2"];
        assert_eq!((shard.member.zone.as_deref(), shard.member.partition), (Some("east"), Some(1.into())));
        assert_eq!((shard.spare, shard.outgoing, shard.start), (true, false, 9));
    }
}
