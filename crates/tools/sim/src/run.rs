//! One seed's run: a cluster, load, faults, and then the wait for service to return.

use std::{cell::RefCell, pin::pin, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tidemark_api::CURSOR_BEFORE_UPGRADE;
use tidemark_check::{Options, Oracle, drive, history::Entry};
use tidemark_env::Disk;
use tidemark_wire::Address;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Cluster, DIMENSIONS, Shape, erasures,
    faults::{Faults, Mishap},
    holdings,
    ledger::{self, Losses},
    rules, splits, stories,
    trace::{self, Counts},
    within,
};

/// So that every run has answers from before its first fault.
const WARM_UP: Duration = Duration::from_secs(1);
/// From the last fault's end until every node is ready, and again until the last write is saved and read.
pub(crate) const RECOVERY_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub failures: Vec<String>,
    /// Of every request, answer and moment. Two runs of a seed give the same.
    pub digest: u64,
    pub simulated: Duration,
    pub counts: Counts,
}

/// Runs `work` in this thread, on a clock that jumps ahead whenever every task is waiting.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O needs nothing from the system").block_on(work)
}

/// What the clients do while the faults strike.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum Load {
    /// The writes, searches, reads and holds of `tidemark check`
    #[default]
    Check,
    /// Seal rules that are made and lifted while matching filings arrive
    Rules,
    /// Filings that are sealed, and an erasure of them
    Erasure,
    /// A stray command, a disk from an earlier roster, a forced recovery, a bad sector, a trade or a lost zone, before the faults
    Mishaps,
    /// Corrections, late copies and seals by filter, seen through holds, cursors and receipts while replicas lag
    Stories,
    /// A split of the partitions, under the load `check` or, for one seed in four, `erasure`
    Splits,
    /// An upgrade of one node at a time, under the load `check` or, for one seed in four each, `rules` or `erasure`
    Upgrades,
}

pub async fn simulate(seed: u64, load: Load) -> Outcome {
    let (began, mut random) = (Instant::now(), StdRng::seed_from_u64(seed));
    let (mishap, losses) = (matches!(load, Load::Mishaps).then(|| Mishap::of(seed)), Losses::default());
    let mut shape = Shape::draw(&mut random);
    if let Some(mishap) = mishap {
        shape = mishap.fit(shape, &mut random);
    }
    tracing::info!(?shape, "starting a cluster");
    let cluster = match Cluster::start(seed, shape).await {
        Ok(cluster) => cluster,
        Err(error) => {
            return Outcome { failures: vec![format!("no cluster formed: {error}")], ..Outcome::default() };
        }
    };
    let mut options = Options {
        retention: cluster.shape.retention,
        sessions: 3,
        pace: Duration::from_millis(random.random_range(150..500)),
        patience: RECOVERY_PATIENCE,
        ..Options::new(seed, DIMENSIONS, DIMENSIONS)
    };
    if matches!(load, Load::Upgrades) {
        // So that the next level spells every word differently.
        options.corpus.name.push('w');
    }
    let failures = RefCell::new(Vec::new());
    let (cues, cued) = watch::channel(None);
    let faults = async {
        sleep(WARM_UP).await;
        let faults = Faults::new(cluster.clone(), random);
        let recovered = async {
            if let Some(mishap) = mishap {
                Box::pin(faults.bring_about(mishap, &losses)).await?;
            }
            match load {
                Load::Stories => futures::join!(faults.inflict(), faults.crash_on_cue(cued)).0?,
                Load::Splits => {
                    futures::try_join!(faults.inflict(), Box::pin(splits::split(&cluster, seed)))?;
                }
                Load::Upgrades => Box::pin(faults.inflict_during_upgrade()).await?,
                _ => faults.inflict().await?,
            }
            tracing::info!("the faults are over");
            cluster.until_healthy(RECOVERY_PATIENCE).await?;
            within(RECOVERY_PATIENCE, async || faults.check_zones().await).await
        };
        let mut recovered = pin!(recovered);
        let outcome = tokio::select! {
            biased;
            // A lost batch is on no node.
            breach = holdings::watch(&cluster), if mishap != Some(Mishap::ForcedRecovery) => {
                failures.borrow_mut().push(breach);
                recovered.await
            }
            outcome = &mut recovered => outcome,
        };
        if let Err(error) = outcome {
            failures.borrow_mut().push(format!("service did not return: {error:#}"));
        }
        failures.borrow_mut().extend(faults.outages.take());
    };

    let (broken, digest) = match load {
        Load::Splits | Load::Upgrades if seed % 4 == 3 => erasures::run(&cluster, seed, faults).await,
        Load::Upgrades if seed % 4 == 2 => rules::run(&cluster, seed, faults).await,
        Load::Check | Load::Splits | Load::Upgrades => check(&cluster, &options, faults).await,
        Load::Rules => rules::run(&cluster, seed, faults).await,
        Load::Erasure => erasures::run(&cluster, seed, faults).await,
        Load::Stories => Box::pin(stories::run(&cluster, seed, cues, Box::pin(faults))).await,
        Load::Mishaps => match Mishap::of(seed) {
            Mishap::StrayCommands | Mishap::EarlierRoster => check(&cluster, &options, faults).await,
            _ => ledger::run(&cluster, seed, &losses, faults).await,
        },
    };
    cluster.all().iter().for_each(|address| cluster.kill(address));
    // One of the files is the manifest, and one may be the warm file.
    let has_stacks = |shard: &&Address| {
        cluster.bed.disk(shard).list("store/tombstones").is_ok_and(|names| names.len() > 2)
    };
    trace::add("shards with cold tombstones".into(), cluster.all().iter().filter(has_stacks).count() as u64);
    let failures = [failures.into_inner(), broken].concat();
    Outcome { failures, digest, simulated: began.elapsed(), counts: trace::take() }
}

/// Runs for as long as `faults` does, and returns what went wrong and a digest of the history.
async fn check(
    cluster: &Arc<Cluster>,
    options: &Options,
    faults: impl Future<Output = ()>,
) -> (Vec<String>, u64) {
    let (clients, mut failures) = (cluster.clients(), Vec::new());
    let (mut oracle, mut digest) = (Oracle::new(options.header(&clients)), Xxh3::new());
    drive(&clients, options, faults, |entry| {
        let json = serde_json::to_string(&entry).expect("a history can be written");
        tracing::trace!(target: "history", "{json}");
        digest.update(json.as_bytes());
        // The oracle can't know of an upgrade, and takes the gateway's word for it.
        if json.contains(CURSOR_BEFORE_UPGRADE) && !cluster.has_raised_level() {
            failures.push(format!("a cursor was refused with no upgrade: {json}"));
        }
        if let Entry::Finished(undone) = &entry {
            failures.extend_from_slice(undone);
        }
        oracle.feed(entry);
    })
    .await;

    let report = oracle.finish();
    failures.extend(
        report
            .violations
            .iter()
            .map(|it| format!("{} broken at {:.3} s of load: {}", it.promise, it.at_seconds, it.evidence)),
    );
    // The report's other shortfalls are about refusals, which overlapping faults may rightly cause throughout.
    if report.hits_judged == 0 {
        failures.push("no hit could be judged".into());
    }
    for (name, count) in [
        ("answers judged", report.judged),
        ("hits judged", report.hits_judged),
        ("answers not judged", report.unjudged),
        ("writes of unknown outcome", report.unknown_writes),
        ("writes of unknown outcome that were saved", report.unknown_writes_landed),
    ] {
        trace::add(name.into(), count);
    }
    (failures, digest.digest())
}
