//! The `tidemark` command. [`cluster`] runs and administers nodes; [`client`] uses the HTTP API.

mod allocator;
mod client;
mod cluster;
mod demo;
mod models;

use std::{
    env,
    ffi::OsString,
    num::NonZero,
    panic,
    process::{self, ExitCode},
    thread::available_parallelism,
};

use anyhow::{Context, Result};
use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_env::Runtimes;
use tidemark_import::documents;
use tokio::runtime::Runtime;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// A search cluster whose answers come from pinned commits and say how stale they are
#[derive(Parser)]
#[command(name = "tidemark", version = tidemark_core::Program::of_this_process().version())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster, load it, show the promises at work, and end
    Demo,
    /// Run a whole cluster on this machine, until interrupted
    Up(cluster::up::Args),
    /// Run one node of a cluster
    Node(cluster::node::Args),
    /// Create a cluster, once its first log nodes are running
    Init(cluster::init::Args),
    /// Make a cluster key, or make or revoke an API key
    #[command(subcommand)]
    Key(cluster::key::Command),
    /// Drain or forget a node, or recover from more loss than the copies cover
    #[command(subcommand)]
    Admin(cluster::admin::Command),
    /// Copy a cluster to a folder or an S3-compatible store, and keep its seals flowing there
    #[command(subcommand)]
    Backup(cluster::backup::Command),
    /// Fill an empty cluster from a backup
    Restore(cluster::backup::RestoreArgs),
    /// Load filings from JSON Lines, CSV, Parquet, PDF, Word or text files
    Import(client::import::Args),
    /// Change some fields of filings, without sending their texts again
    Patch(client::patch::Args),
    /// Make vectors from the keyword index's texts, with the cluster's models
    Encode(client::encode::Args),
    /// Search, and show each stage's commit and staleness
    Search(client::search::Args),
    /// Check a draft's case citations, with their names, quotations and pages
    CheckBrief(client::check_brief::Args),
    /// Let an agent search, read and check briefs, by the Model Context Protocol on standard input and output
    Mcp(client::mcp::Args),
    /// Show or change which fields are searchable, and which have a case's title, citations and date
    Fields(client::fields::Args),
    /// Show the answer to a search or a check again from its receipt, less what is sealed or withheld
    Receipt(client::receipt::Args),
    /// Make sure that filings are never shown again
    Seal(client::seal::Args),
    /// List and lift rules, decide on withheld filings, or carry seals to another cluster
    Seals(client::seals::Args),
    /// Let searches in after a forced recovery or a restore, once the lost seals have been made again
    Open(client::open::Args),
    /// Remove all that is sealed from every node's files
    Erase(client::erase::Args),
    /// Show each index's commits and lag, and each node's state
    Status(client::status::Args),
    /// List the filings that an index lacks, waive them, or accept a restored backup's age
    Staleness(client::staleness::Args),
    /// Keep commits readable for longer, so that a cited search can be repeated
    Hold(client::hold::Args),
    /// Measure a cluster under the stand-in workload, and check its answers
    Bench(tidemark_bench::Args),
    /// Drive a cluster with writers and sessions, and check every answer against the promises
    Check(client::check::Args),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Read one PDF or Word file for `import` or `check-brief`
    #[command(name = documents::READER_COMMAND, hide = true)]
    ReadDocument(documents::Leniency),
}

/// Moves options that stand before the command, as in `tidemark --url URL status`, behind its name.
fn command_first(mut arguments: Vec<OsString>) -> Vec<OsString> {
    let mut place = 1;
    while let Some(option) = arguments.get(place).and_then(|it| it.to_str()) {
        match option.split('=').next() {
            Some("--url" | "--key" | "--ca") if !option.contains('=') => place += 2,
            Some("--url" | "--key" | "--ca" | "--http1" | "--json") => place += 1,
            _ => {
                arguments[1..=place].rotate_right(1);
                break;
            }
        }
    }
    arguments
}

/// A broken invariant stops the process, and a restart recovers it. A text that breaks the splitter is refused instead.
fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !tidemark_keyword::is_splitting_on_trial() {
            process::abort();
        }
    }));
}

fn main() -> ExitCode {
    abort_on_panic();
    // Each client's connection is an open file, and the usual soft limit is only 1,024.
    // A shard whose files do not fit in memory gains by locking parts of them.
    for resource in [Resource::Nofile, Resource::Memlock] {
        let limit = getrlimit(resource);
        let _ = setrlimit(resource, Rlimit { current: limit.maximum, ..limit });
    }
    let outcome = match Cli::parse_from(command_first(env::args_os().collect())).command {
        command @ Command::Node(_) => {
            allocator::configure_for_a_node();
            Runtimes::block_on(available_parallelism().unwrap_or(NonZero::<usize>::MIN), run(command))
        }
        Command::ReadDocument(leniency) => Ok(documents::serve_reader(leniency).map_err(Into::into)),
        command => Runtime::new().map(|runtime| runtime.block_on(run(command))),
    };
    match outcome.context("cannot start threads").flatten() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            client::output::note(format_args!("tidemark: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

async fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo => demo::run().await,
        Command::Up(args) => cluster::up::run(args).await,
        Command::Node(args) => cluster::node::run(args).await,
        Command::Init(args) => cluster::init::run(args).await,
        Command::Key(command) => cluster::key::run(command),
        Command::Admin(command) => cluster::admin::run(command).await,
        Command::Backup(command) => cluster::backup::run(command).await,
        Command::Restore(args) => cluster::backup::restore(args).await,
        Command::Import(args) => client::import::run(args).await,
        Command::Patch(args) => client::patch::run(args).await,
        Command::Encode(args) => client::encode::run(args).await,
        Command::ReadDocument(_) => unreachable!("it needs no threads"),
        Command::Search(args) => client::search::run(args).await,
        Command::CheckBrief(args) => client::check_brief::run(args).await,
        Command::Mcp(args) => client::mcp::run(args).await,
        Command::Fields(args) => client::fields::run(args).await,
        Command::Receipt(args) => client::receipt::run(args).await,
        Command::Seal(args) => client::seal::run(args).await,
        Command::Seals(args) => client::seals::run(args).await,
        Command::Open(args) => client::open::run(args).await,
        Command::Erase(args) => client::erase::run(args).await,
        Command::Status(args) => client::status::run(args).await,
        Command::Staleness(args) => client::staleness::run(args).await,
        Command::Hold(args) => client::hold::run(args).await,
        Command::Check(args) => client::check::run(args).await,
        Command::Bench(args) => tidemark_bench::run(args).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "tidemark", &mut script);
            client::output::print(String::from_utf8_lossy(&script))
        }
    }
}
