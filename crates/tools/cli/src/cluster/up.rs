//! `tidemark up`: a whole cluster on one machine, each node in its own process.

use std::{
    env, fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tidemark_client::{Client, ClientOptions, api::FieldRolesRequest};
use tidemark_local::{Layout, LocalCluster, Shape};
use tokio::time::sleep;

use super::settings::{self, SettingsArgs};
use crate::client::{fields::RoleArgs, output::print};

/// Keeps a node that can't start from spinning.
const RESTART_PAUSE: Duration = Duration::from_secs(1);
const MAX_GATEWAYS: usize = 8;
const MAX_SHARDS: usize = 512;

#[derive(clap::Args)]
pub struct Args {
    /// Where the nodes keep their data and logs. It is reopened next time
    #[arg(long)]
    dir: PathBuf,
    /// Where to serve the API, on loopback. Several addresses, joined by commas, start a gateway each
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400", value_delimiter = ',')]
    http: Vec<String>,
    /// Run at least this many shards from now on, as `tidemark admin split` needs [default: partitions x replicas]
    #[arg(long, value_name = "COUNT")]
    shards: Option<usize>,
    #[command(flatten)]
    settings: SettingsArgs,
    #[command(flatten)]
    roles: RoleArgs,
}

pub const SHAPE: Shape =
    Shape { host: std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), log_nodes: 3, gateways: MAX_GATEWAYS };

pub async fn run(args: Args) -> Result<()> {
    ensure!(args.http.len() <= MAX_GATEWAYS, "--http takes at most {MAX_GATEWAYS} addresses");
    let roles = args.roles.request()?;
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot make {}", args.dir.display()))?;
    let lock = fs::File::open(&args.dir)?;
    lock.try_lock().ok().with_context(|| format!("another `tidemark up` is using {}", args.dir.display()))?;

    ensure!(args.shards <= Some(MAX_SHARDS), "`up` starts at most {MAX_SHARDS} shards");
    let mut layout = layout(&args).await?;
    if let Some(shards) = args.shards {
        layout.grow_to(SHAPE, shards)?;
        layout.save(&args.dir)?;
        crate::client::output::note(format_args!("Admin commands take --join {}", layout.seeds()));
    }
    let interrupted = super::interrupted()?;
    let mut cluster = LocalCluster::new(&env::current_exe()?, &args.dir, layout, &args.http);
    let outcome = tokio::select! {
        outcome = serve(&mut cluster, &args.dir, roles) => outcome,
        () = interrupted => Ok(()),
    };
    cluster.stop().await;
    outcome
}

async fn layout(args: &Args) -> Result<Layout> {
    if let Some(layout) = Layout::load(&args.dir)? {
        ensure!(
            args.settings.over(&layout.settings).await? == layout.settings,
            "the cluster in {} was created with {}; leave those options out, or choose another --dir",
            args.dir.display(),
            settings::describe(&layout.settings)
        );
        return Ok(layout);
    }
    let settings = args.settings.over(&settings::LOCAL).await?;
    let shards = usize::from(settings.partitions) * usize::from(settings.replicas);
    ensure!(shards <= MAX_SHARDS, "that is {shards} shard processes; `up` starts at most {MAX_SHARDS}");
    let layout = Layout::new(SHAPE, settings)?;
    layout.save(&args.dir)?;
    Ok(layout)
}

async fn serve(cluster: &mut LocalCluster, folder: &Path, roles: Option<FieldRolesRequest>) -> Result<()> {
    cluster.start()?;
    if !cluster.layout.created {
        cluster.init().await?;
        cluster.layout.created = true;
        cluster.layout.save(folder)?;
    }
    cluster.wait_until_ready().await?;
    if let Some(roles) = roles {
        Client::new(&ClientOptions::new(cluster.urls()))?.change_field_roles(&roles).await?;
    }
    print(format_args!(
        "Tidemark is ready at {}, with {} nodes. Data and logs are in {}. Ctrl-C stops it.",
        cluster.urls().join(" and "),
        cluster.nodes.len(),
        folder.display()
    ))?;
    loop {
        let place = cluster.next_exit().await;
        crate::client::output::note(format_args!("{}; starting it again", cluster.nodes[place].last_words()));
        sleep(RESTART_PAUSE).await;
        cluster.nodes[place].start()?;
    }
}
