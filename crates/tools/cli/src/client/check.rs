//! `tidemark check`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tidemark_check::{
    Options, Oracle, Report, drive,
    history::{Reader, Writer},
};
use tidemark_client::{Client, ClientOptions};
use tokio::time::sleep;

use super::output::Format;
use crate::cluster::interrupted;

#[derive(clap::Args)]
pub struct Args {
    /// How long to load the cluster. Ctrl-C ends the load early
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Where to save what was sent and received [default: RUN.jsonl.zst]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Judge a saved history again, without a cluster
    #[arg(long, value_name = "FILE", conflicts_with_all = ["duration", "history", "seed", "shared"])]
    replay: Option<PathBuf>,
    /// Others will write to the cluster during the run. This is assumed if it has documents or writers
    #[arg(long)]
    shared: bool,
    /// Also fail if searches, or one index's writes, stop for longer than this
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_gap: Option<Duration>,
    /// Decides the documents and queries [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Sessions at once, each with about 12 requests a second
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    sessions: u16,
    /// How long the cluster keeps a replaced commit
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    retention: Duration,
    /// How long the cluster may take to be ready, before the load and again for the final audit
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let path = match &args.replay {
        Some(path) => path.clone(),
        None => record(&args).await?,
    };
    let mut report = judge(&path).with_context(|| format!("cannot read {}", path.display()))?;
    if let Some(limit) = args.max_gap {
        report.require_gaps_within(limit);
    }
    args.format.print(&report, Report::to_string)?;
    ensure!(report.passed(), "the check failed; its history is in {}", path.display());
    Ok(())
}

/// Judging waits until the end, so that it adds nothing to the latencies.
async fn record(args: &Args) -> Result<PathBuf> {
    let options = options(args).await?;
    let gateway = |url: &String| {
        Ok((url.clone(), Client::new(&ClientOptions { urls: vec![url.clone()], ..args.client.clone() })?))
    };
    let gateways: Vec<_> = args.client.urls.iter().map(gateway).collect::<Result<_>>()?;
    let path = args.history.clone().unwrap_or_else(|| format!("{}.jsonl.zst", options.corpus.name).into());
    let unwritable = || format!("cannot write {}", path.display());
    let mut history = Writer::create(&path, &options.header(&gateways)).with_context(unwritable)?;

    let (signalled, duration) = (interrupted()?, humantime::format_duration(args.duration));
    crate::client::output::note(format_args!(
        "Loading the cluster for {duration}. The history goes to {}.",
        path.display()
    ));
    let (stopped, has_stopped) = tokio::sync::oneshot::channel();
    let stop = async {
        tokio::select! {
            () = sleep(args.duration) => {}
            () = signalled => {}
        }
        crate::client::output::note("Reading everything back, and cleaning up.");
        let _ = stopped.send(interrupted());
    };
    let interrupted_again = async {
        has_stopped.await??.await;
        anyhow::Ok(())
    };
    let mut written = Ok(());
    let append = |entry| {
        if written.is_ok() {
            written = history.append(&entry);
        }
    };
    tokio::select! {
        () = drive(&gateways, &options, stop, append) => {}
        _ = interrupted_again => crate::client::output::note(format_args!("The documents and writers named {}-… may be left.", options.corpus.name)),
    }
    written.and_then(|()| history.finish()).with_context(unwritable)?;
    Ok(path)
}

async fn options(args: &Args) -> Result<Options> {
    let client = Client::new(&args.client)?;
    // A wrong URL or key is reported at once.
    client.status().await?;
    if let Err(error) = client.wait_until_ready(args.patience).await {
        bail!("the check failed, because the cluster answers no searches: {error}");
    }
    let status = client.status().await?;
    let unused = status.indexes.values().all(|index| index.documents == 0 && index.writers.is_empty());
    // The name comes from a seed of its own: deleted ids can't be used again.
    let mut options = Options::new(rand::random::<u32>().into(), status.dense_dims, status.token_dims);
    options.corpus.token_bits = status.token_bits;
    options.corpus.seed = args.seed.unwrap_or(options.corpus.seed);
    let (retention, patience) = (args.retention, args.patience);
    Ok(Options {
        alone: unused && !args.shared,
        sessions: args.sessions.into(),
        retention,
        patience,
        ..options
    })
}

fn judge(path: &Path) -> Result<Report> {
    let (header, entries) = Reader::open(path)?;
    let mut oracle = Oracle::new(header);
    for entry in entries {
        oracle.feed(entry?);
    }
    Ok(oracle.finish())
}
