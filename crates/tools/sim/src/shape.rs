//! The size and settings of a simulated cluster.

use std::time::Duration;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tidemark_consensus::Retention;
use tidemark_core::TokenBits;
use tidemark_wire::map::Settings;

/// Of dense and token vectors alike.
pub const DIMENSIONS: usize = 8;

#[derive(Clone, Debug)]
pub struct Shape {
    pub voters: usize,
    pub spare_logs: usize,
    pub partitions: u16,
    pub replicas: u16,
    pub spare_shards: usize,
    pub gateways: usize,
    /// Nodes are dealt to this many zones in turn. With none, they name no zone.
    pub zones: usize,
    /// [`crate::filings`] fit only the default.
    pub dense_dims: u16,
    pub retention: Duration,
    pub lag_bound: Duration,
    pub raft_retention: Retention,
    /// One way.
    pub network_delay: Duration,
    /// The longest that a healthy node's job takes, for its disk and for its CPU.
    pub disk_time: Duration,
    pub cpu_time: Duration,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            voters: 3,
            spare_logs: 0,
            partitions: 2,
            replicas: 2,
            spare_shards: 0,
            gateways: 2,
            zones: 0,
            dense_dims: DIMENSIONS as u16,
            retention: Duration::from_secs(60),
            lag_bound: Duration::from_secs(10),
            raft_retention: Retention::default(),
            network_delay: Duration::from_millis(1),
            disk_time: Duration::from_millis(2),
            cpu_time: Duration::from_millis(2),
        }
    }
}

impl Shape {
    /// Small clusters are likelier, because they cost less and a fault hits a larger part of them.
    pub fn draw(random: &mut StdRng) -> Self {
        let grids =
            [(1, 1), (2, 1), (1, 2), (1, 2), (2, 2), (2, 2), (3, 2), (1, 3), (1, 3), (2, 3), (1, 5), (1, 8)];
        let (partitions, replicas) = *grids.choose(random).expect("there is a choice");
        let mut one_of = |choices: &[u16]| *choices.choose(random).expect("there is a choice");
        let shape = Self {
            voters: one_of(&[1, 3, 3, 3, 3, 3, 3, 5]).into(),
            spare_logs: one_of(&[0, 0, 1]).into(),
            partitions,
            replicas,
            spare_shards: one_of(&[0, 0, 1]).into(),
            gateways: one_of(&[1, 2, 2]).into(),
            zones: one_of(&[0, 0, 2, 3]).into(),
            dense_dims: DIMENSIONS as u16,
            retention: Duration::from_secs(one_of(&[2, 5, 60]).into()),
            lag_bound: Duration::from_secs(one_of(&[1, 3, 10]).into()),
            network_delay: Duration::from_millis(one_of(&[0, 0, 1, 5]).into()),
            disk_time: Duration::from_millis(one_of(&[0, 4, 20]).into()),
            cpu_time: Duration::from_millis(one_of(&[0, 0, 4]).into()),
            ..Self::default()
        };
        let short = Retention {
            entries_between_snapshots: 60,
            entries_kept: 20,
            log_bytes: 64 << 10,
            segment_bytes: 8 << 10,
        };
        if random.random_ratio(2, 3) { Self { raft_retention: short, ..shape } } else { shape }
    }

    pub fn settings(&self) -> Settings {
        Settings {
            partitions: self.partitions,
            replicas: self.replicas,
            dense_dims: self.dense_dims,
            token_dims: DIMENSIONS as u16,
            retention_ms: self.retention.as_millis() as u64,
            lag_bound_ms: self.lag_bound.as_millis() as u64,
            token_bits: TokenBits::Eight,
            models: None,
        }
    }
}
