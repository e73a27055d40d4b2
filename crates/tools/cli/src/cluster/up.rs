//! `tidemark up`: a whole cluster on one machine, each node in its own process.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddrV4},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tidemark_client::{Client, ClientOptions, api::FieldRolesRequest};
use tidemark_local::{Layout, LocalCluster, Shape};
use tokio::time::{Instant, sleep};

use super::settings::{self, SettingsArgs};
use crate::client::{fields::RoleArgs, output::print};

/// Keeps a node that can't start from spinning.
const RESTART_PAUSE: Duration = Duration::from_secs(1);
/// Longer than an election, which a cluster may still have just after its start.
const STATUS_PATIENCE: Duration = Duration::from_secs(60);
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

impl Args {
    /// New nodes share the API's loopback address, so a cluster on 127.0.0.2 can't take the ports of one on 127.0.0.1.
    fn shape(&self) -> Shape {
        let api = self.http.first().and_then(|it| it.parse::<SocketAddrV4>().ok()).map(|it| *it.ip());
        api.filter(Ipv4Addr::is_loopback).map_or(SHAPE, |host| Shape { host: host.into(), ..SHAPE })
    }
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(args.http.len() <= MAX_GATEWAYS, "--http takes at most {MAX_GATEWAYS} addresses");
    let roles = args.roles.request()?;
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot make {}", args.dir.display()))?;
    let lock = fs::File::open(&args.dir)?;
    lock.try_lock().ok().with_context(|| format!("another `tidemark up` is using {}", args.dir.display()))?;

    ensure!(args.shards <= Some(MAX_SHARDS), "`up` starts at most {MAX_SHARDS} shards");
    let mut layout = layout(&args).await?;
    if let Some(shards) = args.shards {
        layout.grow_to(args.shape(), shards)?;
        layout.save(&args.dir)?;
        crate::client::output::note(format_args!("Admin commands take --join {}", layout.seeds()));
    }
    let interrupted = super::interrupted()?;
    let mut cluster = LocalCluster::new(&env::current_exe()?, &args.dir, layout, &args.http);
    let outcome = tokio::select! {
        outcome = serve(&mut cluster, &args, roles) => outcome,
        () = interrupted => Ok(()),
    };
    cluster.stop().await;
    outcome
}

async fn layout(args: &Args) -> Result<Layout> {
    if let Some(layout) = Layout::load(&args.dir)? {
        // The file does not tell of splits, so `check_partitions` has the last word on those.
        let given = args.settings.over(&layout.settings).await?;
        ensure!(
            given == layout.settings
                || layout.created && settings::may_have_begun_with(&given, &layout.settings),
            "the cluster in {} was created with {}; leave those options out, or choose another --dir",
            args.dir.display(),
            settings::describe(&layout.settings)
        );
        return Ok(layout);
    }
    let settings = args.settings.over(&settings::LOCAL).await?;
    let shards = usize::from(settings.partitions) * usize::from(settings.replicas);
    ensure!(shards <= MAX_SHARDS, "that is {shards} shard processes; `up` starts at most {MAX_SHARDS}");
    let layout = Layout::new(args.shape(), settings)?;
    layout.save(&args.dir)?;
    Ok(layout)
}

/// `--partitions` may be the number from before a split, or from after it.
async fn check_partitions(client: &Client, given: u16, folder: &Path) -> Result<()> {
    let deadline = Instant::now() + STATUS_PATIENCE;
    let status = loop {
        match client.status().await {
            Err(error) if error.is_transient() && Instant::now() < deadline => sleep(RESTART_PAUSE).await,
            outcome => break outcome?,
        }
    };
    let partitions = status.split.map_or(status.partitions, |split| split.to);
    ensure!(
        partitions.is_multiple_of(given),
        "the cluster in {} has --partitions {partitions}; leave that option out, and use `tidemark admin split` for more",
        folder.display()
    );
    Ok(())
}

async fn serve(cluster: &mut LocalCluster, args: &Args, roles: Option<FieldRolesRequest>) -> Result<()> {
    let folder = &args.dir;
    cluster.start()?;
    if !cluster.layout.created {
        cluster.init().await?;
        cluster.layout.created = true;
        cluster.layout.save(folder)?;
    }
    cluster.wait_until_ready().await?;
    let client = Client::new(&ClientOptions::new(cluster.urls()))?;
    if let Some(given) = args.settings.partitions.filter(|&it| it != cluster.layout.settings.partitions) {
        check_partitions(&client, given, folder).await?;
    }
    if let Some(roles) = roles {
        client.change_field_roles(&roles).await?;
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
