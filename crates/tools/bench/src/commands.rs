//! The subcommands.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidemark_client::{Client, ClientOptions};
use tidemark_core::Timestamp;
use tidemark_workload::CorpusShape;

use crate::{
    contention,
    drive::{
        self, fleet,
        load::{self, EMPTY},
    },
    kinds,
    options::{Part, Source, Traffic},
    plan::{Plan, since_epoch},
    record::{Record, Run},
    report::Report,
};

/// Time for the fleets' processes to start.
const START_DELAY_MS: u64 = 2000;
/// The search for the highest rate multiplies or divides by this until it has both a pass and a failure.
const PEAK_STRIDE: f64 = 1.5;
const PEAK_PRECISION: f64 = 1.05;
const MAX_PEAK_RUNS: usize = 12;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Box<Command>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Load the corpus into an empty cluster, at once or in steps
    Load {
        /// This machine's share of the documents
        #[arg(long, value_name = "I/N", default_value_t = Part::WHOLE)]
        part: Part,
        /// Stop at this many of the --documents. Runs may follow, and a later load goes on from here
        #[arg(long, value_name = "DOCUMENTS", value_parser = clap::value_parser!(u64).range(1000..))]
        up_to: Option<u64>,
        #[command(flatten)]
        corpus: CorpusShape,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        connection: ClientOptions,
    },
    /// Give a loaded cluster the tombstones of an old one
    Age {
        /// As many as the full workload leaves in this time, in proportion to the corpus
        #[arg(long, default_value_t = 7.0)]
        days: f64,
        /// This machine's share of them
        #[arg(long, value_name = "I/N", default_value_t = Part::WHOLE)]
        part: Part,
        #[command(flatten)]
        connection: ClientOptions,
    },
    /// Run writers and searches, check the answers and report. An empty cluster is loaded first; a loaded one
    /// keeps its corpus
    Run {
        /// This machine's share of the traffic. `report` merges the parts' records
        #[arg(long, value_name = "I/N", requires_all = ["start_at", "record"], conflicts_with = "json")]
        part: Option<Part>,
        /// When to start, in RFC 3339; the same for all parts
        #[arg(long, value_name = "TIME")]
        start_at: Option<Timestamp>,
        /// Save what was sent and received
        #[arg(long, value_name = "FILE")]
        record: Option<PathBuf>,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Repeat runs to find the highest rate of searches, starting from --searches
    Peak(RunOptions),
    /// Merge the records of a run's parts, check the answers and report
    Report {
        #[arg(required = true, value_name = "RECORD")]
        records: Vec<PathBuf>,
        /// Also write the report as JSON
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
        #[command(flatten)]
        source: Source,
    },
    /// Report the CPU time and latency of each kind of search, on a loaded cluster that is otherwise idle
    Kinds {
        #[command(flatten)]
        options: kinds::Options,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        connection: ClientOptions,
    },
    /// Report how ordinary searches fare beside clients that send dear ones without pause, on a loaded cluster
    Contention {
        #[command(flatten)]
        options: contention::Options,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        connection: ClientOptions,
    },
    /// One index's writers; `run` starts these
    #[command(hide = true)]
    Fleet(ClientOptions),
}

#[derive(Debug, clap::Args)]
struct RunOptions {
    /// Also write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// The API key that --flood uses, which must differ from --key
    #[arg(long, value_name = "KEY", env = "TIDEMARK_FLOOD_KEY", hide_env_values = true)]
    flood_key: Option<String>,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    corpus: CorpusShape,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    connection: ClientOptions,
}

/// Fails if the run could not be made or an answer was wrong, but not if the cluster was merely slow.
pub async fn run(args: Args) -> Result<()> {
    match *args.command {
        Command::Load { part, up_to, corpus, source, connection } => {
            load::load(&Client::new(&connection)?, &source, corpus, up_to.unwrap_or(corpus.documents), part)
                .await
        }
        Command::Age { days, part, connection } => load::age(&Client::new(&connection)?, days, part).await,
        Command::Run { part, start_at, record: path, options } => {
            let part = part.unwrap_or(Part::WHOLE);
            [&path, &options.json].into_iter().flatten().try_for_each(|path| check_writable(path))?;
            let record = run_part(&options, options.traffic.clone(), part, start_at).await?;
            path.map_or(Ok(()), |path| save(&path, &record))?;
            match part {
                Part::WHOLE => {
                    publish(&report(&options.source, vec![record]).await?, options.json.as_deref())
                }
                _ => Ok(()),
            }
        }
        Command::Peak(options) => peak(&options).await,
        Command::Report { records, json, source } => {
            let records = records.iter().map(|path| Record::read(path)).collect::<Result<_>>()?;
            publish(&report(&source, records).await?, json.as_deref())
        }
        Command::Kinds { options, source, connection } => {
            let ledger = load::prepare(&Client::new(&connection)?, &source, Part::WHOLE).await?;
            kinds::run(&connection, source.reopen(ledger.context(EMPTY)?.corpus)?, &options).await
        }
        Command::Contention { options, source, connection } => {
            let ledger = load::prepare(&Client::new(&connection)?, &source, Part::WHOLE).await?;
            contention::run(&connection, source.reopen(ledger.context(EMPTY)?.corpus)?, &options).await
        }
        Command::Fleet(connection) => fleet::serve(Client::new(&connection)?).await,
    }
}

async fn run_part(
    options: &RunOptions,
    traffic: Traffic,
    part: Part,
    start: Option<Timestamp>,
) -> Result<Record> {
    let client = Client::new(&options.connection)?;
    let flooder = if traffic.flood.is_some() { Some(flooder(options).await?) } else { None };
    let mut ledger = load::prepare(&client, &options.source, part).await?;
    if ledger.is_none() && part == Part::WHOLE {
        load::load(&client, &options.source, options.corpus, options.corpus.documents, part).await?;
        ledger = load::prepare(&client, &options.source, part).await?;
    }
    let ledger = ledger.context(EMPTY)?;
    let soon = Timestamp(since_epoch().as_millis() as i64).plus_millis(START_DELAY_MS);
    let plan = Plan::new(&ledger, traffic, start.unwrap_or(soon))?;
    drive::drive(&options.connection, flooder, &options.source, &ledger, plan, part).await
}

async fn flooder(RunOptions { flood_key, connection, .. }: &RunOptions) -> Result<Client> {
    ensure!(
        flood_key.is_some() && connection.key.is_some() && *flood_key != connection.key,
        "--flood needs a cluster with API keys, and two of those: --key and --flood-key"
    );
    let client = Client::new(&ClientOptions { key: flood_key.clone(), ..connection.clone() })?;
    client.status().await.context("cannot use --flood-key")?;
    Ok(client)
}

async fn report(source: &Source, records: Vec<Record>) -> Result<Report> {
    let run = Run::merge(records)?;
    let corpus = source.reopen(run.plan.corpus)?;
    eprintln!("Checking the sampled answers against brute force.");
    Ok(tokio::task::spawn_blocking(move || Report::new(&corpus, &run)).await?)
}

fn publish(report: &Report, json: Option<&Path>) -> Result<()> {
    println!("{report}");
    json.map_or(Ok(()), |path| save(path, report))?;
    match report.verification.violations.0.first_key_value() {
        Some((kind, finding)) => {
            bail!("the cluster broke a promise: {kind}: {}", finding.examples.join("; "))
        }
        None => Ok(()),
    }
}

async fn peak(options: &RunOptions) -> Result<()> {
    options.json.as_deref().map_or(Ok(()), check_writable)?;
    let mut rate = f64::from(options.traffic.searches[0]);
    let (mut best, mut too_high) = (None, None);
    for _ in 0..MAX_PEAK_RUNS {
        let traffic = Traffic { searches: vec![rate.round().max(1.0) as u32], ..options.traffic.clone() };
        let report =
            report(&options.source, vec![run_part(options, traffic, Part::WHOLE, None).await?]).await?;
        if report.verification.violations.total() > 0 {
            return publish(&report, options.json.as_deref());
        }
        let unmet = report.unmet_conditions();
        println!(
            "{} {}",
            report.headline(),
            unmet.first().map_or("Sustained.".into(), |name| format!("Unmet: {name}."))
        );
        if unmet.is_empty() {
            best = Some((rate, report))
        } else {
            too_high = Some(rate)
        }
        rate = match (&best, too_high) {
            (Some((low, _)), Some(high)) if high / low <= PEAK_PRECISION => break,
            (Some((low, _)), Some(high)) => (low * high).sqrt(),
            (Some(_), None) => rate * PEAK_STRIDE,
            (None, _) => rate / PEAK_STRIDE,
        };
    }
    println!();
    publish(&best.context("the cluster sustained none of the rates")?.1, options.json.as_deref())
}

/// Finds a bad path before the run, not after it.
fn check_writable(path: &Path) -> Result<()> {
    let opened = std::fs::OpenOptions::new().create(true).append(true).open(path);
    opened.map(drop).with_context(|| format!("cannot write {}", path.display()))
}

fn save(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    std::fs::write(path, serde_json::to_vec(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
