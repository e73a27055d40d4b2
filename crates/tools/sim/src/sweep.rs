//! Runs many seeds, each in a process of its own, and adds up what happened in them.

use std::{collections::BTreeMap, ops::Range, process::Command, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use rayon::{ThreadPoolBuilder, prelude::*};
use tidemark_sim::{Load, Outcome};

const PROGRESS_EVERY: u64 = 250;

#[derive(Default)]
struct Totals {
    seeds: u64,
    failed: Vec<u64>,
    simulated: Duration,
    /// For each event: in how many seeds, and how often in all.
    events: BTreeMap<String, (u64, u64)>,
}

/// Returns whether every seed passed.
pub fn run(seeds: Range<u64>, load: Load, jobs: Option<usize>) -> Result<bool> {
    let totals = Mutex::new(Totals::default());
    let pool = ThreadPoolBuilder::new().num_threads(jobs.unwrap_or_default()).build()?;
    pool.install(|| {
        seeds.par_bridge().for_each(|seed| {
            let crashed =
                |error: anyhow::Error| Outcome { failures: vec![error.to_string()], ..Outcome::default() };
            let outcome = outcome_of(seed, load).unwrap_or_else(crashed);
            totals.lock().add(seed, outcome);
        });
    });
    let mut totals = totals.into_inner();
    println!("{:>8}{:>12}  Event", "Seeds", "Times");
    for (event, (seeds, times)) in &totals.events {
        println!("{seeds:>8}{times:>12}  {event}");
    }
    totals.failed.sort_unstable();
    let hours = totals.simulated.as_secs_f64() / 3600.0;
    println!(
        "{} seeds, {hours:.1} simulated hours, {} failed: {:?}",
        totals.seeds,
        totals.failed.len(),
        totals.failed
    );
    Ok(totals.failed.is_empty())
}

fn outcome_of(seed: u64, load: Load) -> Result<Outcome> {
    let load = load.to_possible_value().expect("every load has a name");
    let mut command = Command::new(std::env::current_exe()?);
    let output = command
        .args(["outcome", &seed.to_string(), "--load", load.get_name()])
        .env("RUST_BACKTRACE", "0")
        .output()?;
    ensure!(
        output.status.success(),
        "{}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).replace('\n', " ")
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

impl Totals {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        if let Some(failure) = outcome.failures.first() {
            println!("Seed {seed} FAILED: {failure}");
            self.failed.push(seed);
        }
        (self.seeds, self.simulated) = (self.seeds + 1, self.simulated + outcome.simulated);
        for (event, count) in outcome.counts.into_iter().filter(|(_, count)| *count > 0) {
            let (seeds, times) = self.events.entry(event).or_default();
            (*seeds, *times) = (*seeds + 1, *times + count);
        }
        if self.seeds.is_multiple_of(PROGRESS_EVERY) {
            eprintln!("{} seeds run, {} failed", self.seeds, self.failed.len());
        }
    }
}
