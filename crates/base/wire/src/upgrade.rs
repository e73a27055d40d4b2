//! The cluster's level, and the calls that raise it. `docs/internals/upgrades.md` has the steps.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_core::{Level, Program};

use crate::{Address, Call};

/// Neither of its levels ever falls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterLevel {
    /// What nodes speak and write. A program that does not know it can't run.
    pub spoken: Level,
    /// What the logs make their next commits at, and so what decides answers. It is behind `spoken` only until every
    /// partition has a replica with the new words.
    pub rules: Level,
    /// Meanwhile, the shards that rebuild their words. The others go on answering by the old ones.
    pub rebuild_first: BTreeSet<Address>,
}

impl ClusterLevel {
    pub fn at(level: Level) -> Self {
        Self { spoken: level, rules: level, rebuild_first: BTreeSet::new() }
    }

    /// The level whose words a shard should have.
    pub fn words_of(&self, shard: &Address) -> Level {
        if self.rebuild_first.contains(shard) { self.spoken } else { self.rules }
    }
}

/// The program that a node runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub version: String,
    pub newest: Level,
}

impl From<Program> for Build {
    fn from(program: Program) -> Self {
        Self { version: program.version().into(), newest: program.newest }
    }
}

/// To the map's leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetUpgrade;

impl Call for GetUpgrade {
    const METHOD: u16 = 230;
    type Reply = Upgrade;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Upgrade {
    pub level: ClusterLevel,
    /// As this leader last heard it from each node.
    pub builds: BTreeMap<Address, Build>,
    /// The replicas that are up, and have yet to open a store with the words of the cluster's level.
    pub to_rebuild: BTreeSet<Address>,
}

/// To the map's leader: raises the cluster to this level, if every node can follow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RaiseLevel(pub Level);

impl Call for RaiseLevel {
    const METHOD: u16 = 231;
    type Reply = ();
}
