//! How a node or a command reaches the other nodes.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tidemark_env::{Env, MemoryDisk, reload_forever};
use tidemark_rpc::{ClusterKey, Rpc};
use tidemark_wire::Address;
use tokio::time::Instant;

#[derive(clap::Args)]
pub struct LinkArgs {
    /// The first log nodes' advertised addresses (1, 3 or 5), joined by commas
    #[arg(long, value_name = "HOST:PORT", required = true, value_delimiter = ',', value_parser = address)]
    pub join: Vec<Address>,
    /// The file from `tidemark key cluster`. Needed beyond loopback
    #[arg(long, value_name = "FILE", env = "TIDEMARK_CLUSTER_KEY")]
    pub cluster_key: Option<PathBuf>,
}

impl LinkArgs {
    pub fn rpc(&self, env: &Env) -> Result<Rpc> {
        let Some(path) = self.cluster_key.clone() else { return Ok(Rpc::new(env.clone())) };
        let rpc = Rpc::with_key(env.clone(), Some(load_key(&path)?));
        let (follower, own_env) = (rpc.clone(), env.clone());
        let reload = move || {
            let key = load_key(&path)?;
            let keys = key.fingerprints().join(",");
            if follower.replace_key(key) {
                tracing::info!(target: "audit", keys, "the cluster keys changed");
            }
            anyhow::Ok(())
        };
        env.spawn(async move { reload_forever(&own_env, "the cluster keys", reload).await });
        Ok(rpc)
    }
}

fn load_key(path: &Path) -> Result<ClusterKey> {
    let key = || anyhow::Ok(ClusterKey::from_pem(&fs::read(path)?)?);
    key().with_context(|| format!("cannot use the cluster key {}", path.display()))
}

/// For the commands that call nodes and then end.
#[derive(clap::Args)]
pub struct CallerArgs {
    #[command(flatten)]
    pub link: LinkArgs,
    /// How long to wait for the log nodes
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

impl CallerArgs {
    pub fn connect(&self) -> Result<(Env, Rpc, Instant)> {
        let env = Env::real_with(Arc::new(MemoryDisk::new(0)), 1);
        let rpc = self.link.rpc(&env)?;
        Ok((env, rpc, Instant::now().checked_add(self.timeout).context("--timeout is too long")?))
    }
}

pub fn address(text: &str) -> Result<Address> {
    let text = text.trim();
    let well_formed =
        |(host, port): (&str, &str)| !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok();
    ensure!(text.rsplit_once(':').is_some_and(well_formed), "an address is HOST:PORT, such as log-1:7401");
    Ok(text.into())
}
