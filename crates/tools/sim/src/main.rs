//! `tidemark-sim`: runs seeds of the simulation.

mod entropy;
mod sweep;

use std::{ops::Range, process::ExitCode, time::Duration};

use clap::Parser;
use tidemark_sim::{Load, block_on, growth, simulate, trace};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulated time stands still while any task is busy, so a loop that never waits shows only in real time.
const HANG: Duration = Duration::from_secs(600);

/// Runs a whole cluster in one thread, with its faults drawn from a seed
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// What the clients do while the faults strike
    #[arg(long, global = true, value_enum, default_value_t)]
    load: Load,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a range of seeds in parallel, and print those that fail
    Seeds {
        /// Such as 0..10000
        #[arg(value_parser = range)]
        range: Range<u64>,
        /// How many run at once [default: one for each core]
        #[arg(long)]
        jobs: Option<usize>,
    },
    /// Run one seed, with the faults and the nodes' logs
    Replay {
        seed: u64,
        /// What to print, such as "debug", or "info,history=trace" for every request and answer
        #[arg(long, default_value = "info")]
        log: String,
    },
    /// Run one seed, and print its outcome as JSON
    Outcome { seed: u64 },
    /// Count each role's calls, bytes and connections in clusters of several sizes
    Growth {
        #[arg(default_values_t = [64, 250, 1000], value_parser = clap::value_parser!(u16).range(16..))]
        nodes: Vec<u16>,
        /// Searches a second, for each gateway
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
        searches: u32,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    let Args { command, load } = Args::parse();
    let passed = match command {
        Command::Seeds { range, jobs } => sweep::run(range, load, jobs)?,
        Command::Replay { seed, log } => {
            let outcome = run_seed(seed, load, Some(&log));
            outcome.failures.iter().for_each(|failure| println!("FAILED: {failure}"));
            println!("Seed {seed}: {:.1?} simulated, digest {:016x}", outcome.simulated, outcome.digest);
            outcome.failures.is_empty()
        }
        Command::Outcome { seed } => {
            println!("{}", serde_json::to_string(&run_seed(seed, load, None))?);
            true
        }
        Command::Growth { nodes, searches } => {
            for nodes in nodes {
                println!("{}", block_on(growth::measure(nodes.into(), searches))?);
            }
            true
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_seed(seed: u64, load: Load, log: Option<&str>) -> tidemark_sim::Outcome {
    // tokio would catch a task's panic, where a real node stops.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
    std::thread::spawn(|| {
        std::thread::sleep(HANG);
        panic!("the run has not ended after {HANG:?} of real time");
    });
    trace::start(log);
    // Each new hash map moves its thread's keys on, and tokio's seed with them. Setting up the log made some.
    std::thread::spawn(move || block_on(simulate(seed, load))).join().expect("a panic ends the process")
}

fn range(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").ok_or_else(|| anyhow::anyhow!("write it as START..END"))?;
    Ok(start.parse()?..end.parse()?)
}
