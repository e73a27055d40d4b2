//! A cluster of processes on one machine, for `up`, the demo and the tests.
//!
//! Each node is an ordinary `tidemark node` with its own folder and sockets. A node ends when its standard
//! input closes, so none outlives the program that started it, however that program dies.

mod layout;
mod process;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
pub use layout::{Layout, NodePlan, Shape};
pub use process::Node;
use tidemark_client::{Client, ClientOptions, api::NodeState};
use tidemark_wire::map::{Role, Settings};
use tokio::{process::Command, time::sleep};

const POLL: Duration = Duration::from_millis(50);

pub struct LocalCluster {
    program: PathBuf,
    pub layout: Layout,
    pub nodes: Vec<Node>,
}

impl LocalCluster {
    /// Prepares a node for each in the layout, with a gateway for each HTTP address. Nothing runs yet.
    pub fn new(program: &Path, folder: &Path, layout: Layout, http: &[String]) -> Self {
        let mut http = http.iter();
        let nodes = (layout.nodes.iter())
            .filter_map(|plan| {
                let http = if plan.role == Role::Gateway { Some(http.next()?.clone()) } else { None };
                Some(Node::new(program, folder, plan.clone(), &layout.seeds(), http))
            })
            .collect();
        Self { program: program.into(), layout, nodes }
    }

    pub fn start(&mut self) -> Result<()> {
        self.nodes.iter_mut().filter(|node| node.pid().is_none()).try_for_each(Node::start)
    }

    /// Creates the cluster. This is for its first start alone.
    pub async fn init(&mut self) -> Result<()> {
        let settings = &self.layout.settings;
        let mut command = Command::new(&self.program);
        command.args(["init", "--if-needed", "--join", &self.layout.seeds()]).kill_on_drop(true);
        command.env_remove("TIDEMARK_CLUSTER_KEY").args(init_options(settings));
        let output = self.while_all_run(command.output()).await?.context("cannot run init")?;
        ensure!(output.status.success(), "init failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    /// Waits until every running gateway answers searches, or finds the cluster closed, and sees every running node ready.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let running = || self.nodes.iter().filter(|node| node.pid().is_some());
        let addresses: Vec<String> = running().map(|node| node.plan.address.clone()).collect();
        for url in running().filter_map(Node::url).collect::<Vec<_>>() {
            let client = Client::new(&ClientOptions::new([url]))?;
            let all_ready = async || {
                let Ok(status) = client.status().await else { return false };
                let (nodes, is_closed) = (status.nodes, status.closed.is_some());
                let ready = |address: &String| {
                    nodes.iter().any(|node| node.address == *address && node.state == NodeState::Ready)
                };
                addresses.iter().all(ready)
                    && (is_closed || client.wait_until_ready(Duration::ZERO).await.is_ok())
            };
            self.while_all_run(async {
                while !all_ready().await {
                    sleep(POLL).await;
                }
            })
            .await?;
        }
        Ok(())
    }

    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().filter_map(Node::url).collect()
    }

    /// Waits for any node to exit by itself, and returns its place in `nodes`.
    pub async fn next_exit(&mut self) -> usize {
        loop {
            if let Some(place) = self.nodes.iter_mut().position(Node::has_just_exited) {
                return place;
            }
            sleep(POLL).await;
        }
    }

    /// Stops every node, gateways first, and waits for them.
    pub async fn stop(&mut self) {
        self.nodes.iter_mut().rev().for_each(Node::ask_to_stop);
        for node in &mut self.nodes {
            node.stop().await;
        }
    }

    async fn while_all_run<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            outcome = work => Ok(outcome),
            place = self.next_exit() => bail!("{}", self.nodes[place].last_words()),
        }
    }
}

/// The options of `tidemark init` that give these settings.
pub fn init_options(settings: &Settings) -> Vec<String> {
    let time = |ms: u64| if ms.is_multiple_of(1000) { format!("{}s", ms / 1000) } else { format!("{ms}ms") };
    let mut options =
        vec![("partitions", settings.partitions.to_string()), ("replicas", settings.replicas.to_string())];
    match &settings.models {
        Some(models) if models.dense == models.token => options.push(("models", models.dense.to_string())),
        Some(models) => options.push(("models", format!("{},{}", models.dense, models.token))),
        None => options.extend([
            ("dense-dims", settings.dense_dims.to_string()),
            ("token-dims", settings.token_dims.to_string()),
        ]),
    }
    if settings.token_bits != Default::default() {
        options.push(("token-bits", settings.token_bits.to_string()));
    }
    options.extend([("retention", time(settings.retention_ms)), ("lag-bound", time(settings.lag_bound_ms))]);
    options.into_iter().flat_map(|(name, value)| [format!("--{name}"), value]).collect()
}
