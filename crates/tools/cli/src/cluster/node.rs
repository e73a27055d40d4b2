//! `tidemark node`: one process in one role.

use std::{
    future::{pending, ready},
    io::{self, IsTerminal},
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tidemark_core::Index;
use tidemark_env::Env;
use tidemark_gateway::{Gateway, http};
use tidemark_log::LogNode;
use tidemark_map::{Identity, MapClient};
use tidemark_rpc::Router;
use tidemark_shard::ShardConfig;
use tidemark_wire::{Address, map, shard::GetUsage};
use tokio::sync::oneshot;
use tracing_subscriber::{EnvFilter, layer::SubscriberExt, util::SubscriberInitExt};

use super::{
    health::Health,
    link::{self, LinkArgs},
    log_file::{self, LogFile},
    log_keeper::{self, LogKeeper},
    log_queue::{LogQueue, MAX_QUEUED_BYTES},
    read_log::ReadLog,
    vitals::{self, CountWarnings},
};
use crate::models::ModelFolders;

/// A log node hands over its leaderships before it stops, if that takes no longer than this.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(3);
/// How long a node that stops waits for its last lines to be written.
const LOG_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    role: Role,
    /// The node's own folder. It may be empty or old: the node catches up before it votes or answers
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where to listen for other nodes
    #[arg(long, value_name = "HOST:PORT", value_parser = link::address)]
    listen: Address,
    /// Where other nodes reach this one. It is also the node's name [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = link::address)]
    advertise: Option<Address>,
    #[command(flatten)]
    link: LinkArgs,
    /// The rack or data centre. Copies are spread across zones
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Where to answer GET /readyz and /safe-to-stop, over plain HTTP and with no key
    #[arg(long, value_name = "HOST:PORT", env = "TIDEMARK_HEALTH")]
    health: Option<String>,
    /// Log one JSON object a line. TIDEMARK_LOG sets the level, such as debug
    #[arg(long)]
    log_json: bool,
    /// Log to this file in place of standard error. At 64 MiB it is renamed, compressed and kept
    #[arg(long, value_name = "FILE", env = "TIDEMARK_LOG_FILE")]
    log_file: Option<PathBuf>,
    /// Stop when standard input closes, so as not to outlive the parent process
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    #[command(flatten)]
    log: LogArgs,
    #[command(flatten)]
    shard: ShardArgs,
    #[command(flatten)]
    gateway: GatewayArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    /// Saves writes and orders them into commits
    Log,
    /// Holds one partition of all three indexes
    Shard,
    /// Serves the HTTP API
    Gateway,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Log")]
struct LogArgs {
    /// How often the cluster erases the sealed content that no hold keeps. Give every log node the same [default: 12h]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, env = "TIDEMARK_ERASE_EVERY")]
    erase_every: Option<Duration>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Shard")]
struct ShardArgs {
    /// Take no partition until one is short of replicas
    #[arg(long)]
    spare: bool,
    /// Apply an index's commits this late, to rehearse lag: token=60s, say
    #[arg(long, value_name = "INDEX=TIME", value_parser = apply_delay)]
    apply_delay: Vec<(Index, Duration)>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Gateway")]
struct GatewayArgs {
    /// Where to serve the API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    http: String,
    /// The file from `tidemark key api`. Needed beyond loopback
    #[arg(long, value_name = "FILE", env = "TIDEMARK_API_KEYS")]
    api_keys: Option<PathBuf>,
    /// Also take signed tokens, which may only search. This is their issuer's JWK set, which is read again as it changes
    #[arg(long, value_name = "FILE_OR_URL", requires_all = ["issuer", "audience"], env = "TIDEMARK_JWKS")]
    jwks: Option<String>,
    /// The `iss` that a token must have
    #[arg(long, value_name = "NAME", requires = "jwks", env = "TIDEMARK_ISSUER")]
    issuer: Option<String>,
    /// The `aud` that a token must have
    #[arg(long, value_name = "NAME", requires = "jwks", env = "TIDEMARK_AUDIENCE")]
    audience: Option<String>,
    /// Log the caller, the commits and the ids of every answer that shows filings, and refuse one that can't be logged
    #[arg(long, env = "TIDEMARK_AUDIT_READS")]
    audit_reads: bool,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Serve plain HTTP beyond loopback, as behind a proxy that ends TLS
    #[arg(long, env = "TIDEMARK_PLAIN_HTTP")]
    plain_http: bool,
    /// When told to stop, fail /readyz and go on answering for this long, so that a load balancer can turn away
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration, env = "TIDEMARK_DRAIN")]
    drain: Duration,
    #[command(flatten)]
    models: ModelFolders,
}

pub async fn run(args: Args) -> Result<()> {
    let gateway = matches!(args.role, Role::Gateway).then(|| {
        let format = if args.log_json { log_file::Format::Json } else { log_file::Format::Text };
        Arc::new(log_file::Gateway { run: rand::random(), address: args.address().to_string(), format })
    });
    let log = match &args.log_file {
        None => {
            _ = log_file::end_last_line(io::stderr());
            LogQueue::start(io::stderr(), MAX_QUEUED_BYTES)?
        }
        Some(path) => {
            let file = LogFile::open(path.clone(), log_file::FULL_BYTES, log_file::replace_stderr);
            let file = file.with_context(|| format!("cannot write {}", path.display()))?;
            LogQueue::start_sharing(file.syncs.clone(), file.of(gateway.clone()), MAX_QUEUED_BYTES)?
        }
    };
    start_logging(log.clone(), args.log_json);
    if let Some(gateway) = &gateway {
        tracing::info!(target: "audit", subject = %gateway.in_file(io::stderr()), "{}", log_file::WRITE_FILE);
        // Standard error follows the log into each new file.
        let keeper = LogKeeper::start(log.clone(), || log_keeper::sync(io::stderr()))?;
        tidemark_gateway::audit::keep_with(keeper, gateway.run);
        if args.gateway.audit_reads {
            let reads = ReadLog::start(log.clone(), gateway.format, || log_keeper::sync(io::stderr()))?;
            tidemark_gateway::audit::keep_reads_with(reads);
        }
    }
    let outcome = run_until_stopped(args).await;
    if gateway.is_some() {
        tidemark_gateway::audit::stop();
    }
    log.finish(LOG_PATIENCE);
    outcome
}

async fn run_until_stopped(args: Args) -> Result<()> {
    let stopping = stop_requested(args.stop_with_stdin)?;
    let identity = args.identity()?;
    let env = Env::real(&args.data).with_context(|| format!("cannot use {}", args.data.display()))?;
    let (rpc, router) = (args.link.rpc(&env)?, Router::new());
    let measured = env.clone();
    router.route(move |_: GetUsage, _| ready(Ok(tidemark_rpc::process_usage(&measured))));
    let membership = MapClient::join(env.clone(), rpc.clone(), args.link.join, identity).await?;
    membership.routes(&router);
    env.spawn(vitals::report(env.clone(), membership.clone()));
    rpc.listen(&args.listen, router.clone())
        .await
        .with_context(|| format!("cannot listen on {}", args.listen))?;
    let health = Health { env: env.clone(), membership: membership.clone(), gateway: Arc::default() };
    if let Some(address) = &args.health {
        health.listen(address).await?;
    }
    tracing::info!(
        version = env.program().version(),
        address = &*membership.identity().address,
        "the node is starting"
    );

    let serve = async {
        match args.role {
            Role::Log => {
                let node = LogNode::start(env, rpc, &router, membership.clone()).await?;
                args.log.erase_every.inspect(|&interval| node.erase_every(interval));
                tokio::select! {
                    () = stopping => {}
                    refusal = node.refused() => return Err(refusal.into()),
                }
                let _ = tokio::time::timeout(HANDOVER_PATIENCE, node.stop()).await;
            }
            Role::Shard => tokio::select! {
                Err(error) = tidemark_shard::run(env, rpc, router, membership.clone(), args.shard.config()) => Err(error)?,
                () = stopping => {}
            },
            Role::Gateway => {
                let (folders, drain) = (args.gateway.models.clone(), args.gateway.drain);
                let server = http::Server::bind(args.gateway.config()).await?;
                let gateway = Gateway::start(env, rpc, &router, membership.clone());
                let _ = health.gateway.set(gateway.clone());
                tokio::select! {
                    () = server.serve(gateway.clone(), stopping, drain) => {}
                    Err(error) = load_models(&gateway, &membership, folders) => return Err(error),
                }
            }
        }
        Ok(())
    };
    tokio::select! {
        outcome = serve => outcome,
        error = membership.refused() => Err(error.into()),
    }
}

/// Gives a gateway the cluster's models, if it has any.
async fn load_models(gateway: &Gateway, membership: &MapClient, folders: ModelFolders) -> Result<()> {
    let models = membership.map().await?.borrow().settings.models.clone();
    if let Some(models) = models {
        gateway.set_encoder(folders.open(models).await?.queries);
    }
    Ok(())
}

impl Args {
    fn address(&self) -> &Address {
        self.advertise.as_ref().unwrap_or(&self.listen)
    }

    fn identity(&self) -> Result<Identity> {
        let address = self.address().clone();
        ensure!(
            !address.ends_with(":0")
                && !address.parse().is_ok_and(|socket: SocketAddr| socket.ip().is_unspecified()),
            "other nodes cannot reach {address}; give this node's own host and port with --advertise"
        );
        let role = match self.role {
            Role::Log => map::Role::Log,
            Role::Shard => map::Role::Shard,
            Role::Gateway => map::Role::Gateway,
        };
        Ok(Identity { address, role, zone: self.zone.clone(), spare: self.shard.spare })
    }
}

impl ShardArgs {
    fn config(self) -> ShardConfig {
        let mut config =
            ShardConfig { memory_bytes: tidemark_env::disk::most_memory_bytes(), ..ShardConfig::default() };
        for (index, delay) in self.apply_delay {
            config.apply_delay[index] = delay;
        }
        config
    }
}

impl GatewayArgs {
    fn config(self) -> http::Config {
        let tls = self.tls_cert.zip(self.tls_key).map(|(certificate, key)| http::Tls { certificate, key });
        let issuer = self.issuer.zip(self.audience).map(|(name, audience)| http::Issuer { name, audience });
        let tokens = self.jwks.zip(issuer).map(|(jwks, issuer)| http::Tokens { jwks, issuer });
        http::Config { address: self.http, keys: self.api_keys, tokens, tls, plain_http: self.plain_http }
    }
}

fn apply_delay(text: &str) -> Result<(Index, Duration)> {
    let (index, delay) = text.split_once('=').context("write it as INDEX=TIME, such as token=60s")?;
    Ok((index.parse()?, humantime::parse_duration(delay)?))
}

fn start_logging(log: Arc<LogQueue>, json: bool) {
    // Later directives win, so Raft's own, very long log stays off unless it is named, and the audit log stays on.
    let wanted = std::env::var("TIDEMARK_LOG").unwrap_or_default();
    let filter = EnvFilter::new(format!("info,audit=info,openraft=off,{wanted}"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(log);
    if json {
        logger.json().finish().with(CountWarnings).init()
    } else {
        logger.with_ansi(io::stderr().is_terminal()).finish().with(CountWarnings).init()
    }
}

fn stop_requested(with_stdin: bool) -> Result<impl Future<Output = ()>> {
    let interrupted = super::interrupted()?;
    let stdin_closed = async move {
        if !with_stdin {
            return pending().await;
        }
        // Not tokio's stdin, whose blocked read would keep the runtime from shutting down.
        let (closed, on_close) = oneshot::channel();
        std::thread::spawn(move || closed.send(io::copy(&mut io::stdin(), &mut io::sink())));
        let _ = on_close.await;
    };
    Ok(async move {
        tokio::select! {
            () = interrupted => {}
            () = stdin_closed => {}
        }
    })
}
