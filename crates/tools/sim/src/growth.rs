//! Counts what each role sends, receives and keeps open in a cluster of a given size.
//!
//! The corpus and its writes stay the same at every size. Replicas, gateways and searches grow together, as
//! they do when a cluster is grown for more searches. So a role's figures should stay level.

use std::{collections::BTreeMap, fmt, time::Duration};

use anyhow::{Result, anyhow};
use futures::future::try_join_all;
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_rpc::Traffic;
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use crate::{Client, Cluster, Shape, filings, trace::short_name};

const PARTITIONS: u16 = 8;
const NODES_PER_GATEWAY: usize = 6;
const LOG_NODES: usize = 3;
const FILINGS: u64 = 2000;
/// For each index, dealt to the gateways in turn.
const BATCHES_PER_SECOND: u32 = 50;
const OPS_PER_BATCH: u64 = 10;
const WARM_UP: Duration = Duration::from_secs(2);
const MEASURED: Duration = Duration::from_secs(3);

pub struct Growth {
    pub nodes: usize,
    /// From the start of the nodes until all are ready.
    pub formed_in: Duration,
    pub searches_per_second: u32,
    pub roles: BTreeMap<Role, RoleWork>,
}

pub struct RoleWork {
    pub nodes: usize,
    pub mean_calls: f64,
    /// The most that any one node had of each.
    pub most: Work,
}

/// Calls are made or served, and bytes sent or received, each second.
#[derive(Clone, Default)]
pub struct Work {
    pub calls: f64,
    pub bytes: f64,
    pub connections: u64,
    pub calls_by_method: BTreeMap<&'static str, f64>,
}

/// Measures a cluster of about `nodes`, with each gateway taking `searches_each` a second.
pub async fn measure(nodes: usize, searches_each: u32) -> Result<Growth> {
    let gateways = nodes / NODES_PER_GATEWAY;
    let replicas = ((nodes - gateways - LOG_NODES) as f64 / f64::from(PARTITIONS)).round() as u16;
    let instant = Shape { disk_time: Duration::ZERO, cpu_time: Duration::ZERO, ..Shape::default() };
    let shape = Shape { voters: LOG_NODES, partitions: PARTITIONS, replicas, gateways, ..instant };
    let began = Instant::now();
    let cluster = Cluster::start(0, shape).await?;
    let (formed_in, clients) = (began.elapsed(), cluster.clients());
    let searches_per_second = searches_each * gateways as u32;

    let watch = async {
        let traffic = || Vec::from_iter(cluster.all().iter().map(|address| cluster.traffic(address)));
        sleep(WARM_UP).await;
        let before = traffic();
        sleep(MEASURED).await;
        Ok(Vec::from_iter(before.iter().zip(traffic()).map(|(before, after)| Work::between(before, &after))))
    };
    let searches = offer(&clients, searches_per_second, async |client, number| {
        client.search(filings::query(number)).await.map(drop)
    });
    let writes = offer(&clients, 3 * BATCHES_PER_SECOND, async |client, number| {
        let (index, first) = (Index::ALL[number as usize % 3], number / 3 * OPS_PER_BATCH);
        let ops =
            (first..first + OPS_PER_BATCH).map(|op| filings::put(index, op % FILINGS, 1 + op / FILINGS));
        client.write(index, Vec::from_iter(ops).into()).await.map(drop)
    });
    let (work, (), ()) = futures::try_join!(watch, searches, writes)?;

    let mut by_role: BTreeMap<Role, Vec<Work>> = BTreeMap::new();
    for (address, work) in cluster.all().iter().zip(work) {
        by_role.entry(cluster.role(address)).or_default().push(work);
    }
    let roles = by_role.into_iter().map(|(role, nodes)| (role, RoleWork::of(&nodes))).collect();
    Ok(Growth { nodes: cluster.all().len(), formed_in, searches_per_second, roles })
}

/// Sends requests at an even rate, to the gateways in turn. Any failure fails the measurement.
async fn offer(
    clients: &[Client],
    per_second: u32,
    send: impl AsyncFn(&Client, u64) -> Result<(), tidemark_check::Failure>,
) -> Result<()> {
    let count = (WARM_UP + MEASURED).as_secs() as u32 * per_second;
    let request = async |number: u32| {
        sleep(Duration::from_secs(number.into()) / per_second).await;
        send(&clients[number as usize % clients.len()], number.into()).await
    };
    try_join_all((0..count).map(request))
        .await
        .map(drop)
        .map_err(|failure| anyhow!("a request failed: {failure}"))
}

impl Work {
    fn between(before: &Traffic, after: &Traffic) -> Self {
        let mut work =
            Self { connections: after.incoming_connections + after.outgoing_connections, ..Self::default() };
        for (method, now) in &after.methods {
            let then = before.methods.get(method).copied().unwrap_or_default();
            let rate = |now: u64, then: u64| (now - then) as f64 / MEASURED.as_secs_f64();
            let calls = rate(now.calls_made + now.calls_served, then.calls_made + then.calls_served);
            work.calls += calls;
            work.bytes += rate(now.bytes_sent + now.bytes_received, then.bytes_sent + then.bytes_received);
            *work.calls_by_method.entry(short_name(now.name)).or_default() += calls;
        }
        work
    }
}

impl RoleWork {
    fn of(nodes: &[Work]) -> Self {
        let busiest = nodes.iter().max_by(|a, b| a.calls.total_cmp(&b.calls)).expect("each role has a node");
        let most = Work {
            bytes: nodes.iter().map(|node| node.bytes).fold(0.0, f64::max),
            connections: nodes.iter().map(|node| node.connections).fold(0, u64::max),
            ..busiest.clone()
        };
        let mean_calls = nodes.iter().map(|node| node.calls).sum::<f64>() / nodes.len() as f64;
        Self { nodes: nodes.len(), mean_calls, most }
    }
}

impl fmt::Display for Growth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const METHODS_SHOWN: usize = 5;
        let Self { nodes, formed_in, searches_per_second, roles } = self;
        writeln!(f, "{nodes} nodes, formed in {formed_in:.1?}, {searches_per_second} searches/s")?;
        writeln!(
            f,
            "Role     Nodes  Calls/s: mean     most  Most kB/s  Most connections  The busiest node's calls/s"
        )?;
        for (role, RoleWork { nodes, mean_calls, most }) in roles {
            let Work { calls, bytes, connections, calls_by_method } = most;
            write!(
                f,
                "{role:<8}{nodes:>6}{mean_calls:>15.0}{calls:>9.0}{:>11.0}{connections:>18} ",
                bytes / 1e3
            )?;
            let mut methods = Vec::from_iter(calls_by_method);
            methods.sort_by(|a, b| b.1.total_cmp(a.1));
            methods
                .iter()
                .take(METHODS_SHOWN)
                .try_for_each(|(name, calls)| write!(f, " {name} {calls:.0}"))?;
            writeln!(f)?;
        }
        Ok(())
    }
}
