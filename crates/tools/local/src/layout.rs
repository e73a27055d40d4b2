//! Which nodes a local cluster has, and their addresses.

use std::{
    fs, io,
    net::{IpAddr, TcpListener},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidemark_wire::map::{Role, Settings};

const FILE: &str = "cluster.json";
/// Version 2 adds the settings' token bits.
const VERSION: u32 = 2;
/// Below the ports that the system hands to outgoing connections, so that these are still free at a restart.
const PORTS: Range<u16> = 10_000..32_000;

/// How many nodes to start, besides the shards that the settings imply.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub host: IpAddr,
    pub log_nodes: usize,
    pub gateways: usize,
}

/// Saved in the cluster's folder, because a node's address is its name and must not change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    version: u32,
    /// Whether `init` has succeeded.
    pub created: bool,
    pub settings: Settings,
    pub nodes: Vec<NodePlan>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodePlan {
    /// Also the name of its folder and log file.
    pub name: String,
    pub role: Role,
    pub address: String,
}

impl Shape {
    /// Distinct addresses that nothing is listening on.
    pub fn free_addresses(&self, count: usize) -> Result<Vec<String>> {
        let first = rand::random_range(PORTS);
        let ports = (first..PORTS.end).chain(PORTS.start..first);
        let free = ports.filter_map(|port| TcpListener::bind((self.host, port)).ok()?.local_addr().ok());
        let addresses: Vec<String> = free.take(count).map(|address| address.to_string()).collect();
        ensure!(addresses.len() == count, "{} does not have {count} free ports", self.host);
        Ok(addresses)
    }
}

impl Layout {
    pub fn new(shape: Shape, settings: Settings) -> Result<Self> {
        let shards = usize::from(settings.partitions) * usize::from(settings.replicas);
        let roles = [
            (Role::Log, "log", shape.log_nodes),
            (Role::Shard, "shard", shards),
            (Role::Gateway, "gateway", shape.gateways),
        ];
        let names = roles
            .into_iter()
            .flat_map(|(role, name, count)| (1..=count).map(move |n| (role, format!("{name}-{n}"))));
        let addresses = shape.free_addresses(shape.log_nodes + shards + shape.gateways)?;
        let nodes =
            names.zip(addresses).map(|((role, name), address)| NodePlan { name, role, address }).collect();
        Ok(Self { version: VERSION, created: false, settings, nodes })
    }

    /// Adds shards until there are this many.
    pub fn grow_to(&mut self, shape: Shape, shards: usize) -> Result<()> {
        let present = self.nodes.iter().filter(|node| node.role == Role::Shard).count();
        if shards <= present {
            return Ok(());
        }
        // The present nodes may be stopped, so that their addresses seem free.
        let mut addresses = shape.free_addresses(self.nodes.len() + shards - present)?;
        addresses.retain(|address| self.nodes.iter().all(|node| node.address != *address));
        for (number, address) in (present + 1..=shards).zip(addresses) {
            self.nodes.push(NodePlan { name: format!("shard-{number}"), role: Role::Shard, address });
        }
        self.nodes.sort_by_key(|node| node.role);
        Ok(())
    }

    pub fn load(folder: &Path) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let path = folder.join(FILE);
        let unreadable = || format!("cannot read {}", path.display());
        let json = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.with_context(unreadable)?,
        };
        let Versioned { version } = serde_json::from_slice(&json).with_context(unreadable)?;
        ensure!(version <= VERSION, "{} has format version {version}; upgrade tidemark", path.display());
        serde_json::from_slice(&json).with_context(unreadable)
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        let write = || -> Result<()> {
            let draft = tempfile::NamedTempFile::new_in(folder)?;
            serde_json::to_writer_pretty(draft.as_file(), self)?;
            draft.as_file().sync_all()?;
            draft.persist(folder.join(FILE))?;
            Ok(fs::File::open(folder)?.sync_all()?)
        };
        write().with_context(|| format!("cannot write {FILE} in {}", folder.display()))
    }

    /// The value of `--join`.
    pub fn seeds(&self) -> String {
        let log_nodes = self.nodes.iter().filter(|node| node.role == Role::Log);
        log_nodes.map(|node| node.address.as_str()).collect::<Vec<_>>().join(",")
    }
}
