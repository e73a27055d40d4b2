//! Sends one machine's share of a run's traffic.

pub mod fleet;
mod flood;
pub mod load;
mod monitor;
mod paging;
mod searches;
mod upsets;
pub mod usage;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tidemark_client::{Client, ClientOptions};
use tidemark_core::{Index, PerIndex};
use tidemark_workload::Corpus;

use crate::{
    ledger::Ledger,
    options::{Part, Source},
    plan::{Clock, Plan, Seconds},
    record::{RECORD_VERSION, Record},
};

/// How long one write is retried, and how long after the end a fleet may go on catching up.
pub const PATIENCE: Duration = Duration::from_secs(150);

/// When the run is noted in the ledger. Every part of a split run must have read the ledger before then.
const LEDGER_TIME: Seconds = -1.0;

/// What every task of a run needs.
pub struct Driver {
    client: Client,
    corpus: Corpus,
    plan: Plan,
    part: Part,
    clock: Clock,
}

impl Driver {
    fn new(client: Client, source: &Source, plan: Plan, part: Part) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            client,
            corpus: source.reopen(plan.corpus)?,
            clock: Clock::new(&plan),
            plan,
            part,
        }))
    }
}

pub async fn drive(
    connection: &ClientOptions,
    flooder: Option<Client>,
    source: &Source,
    ledger: &Ledger,
    plan: Plan,
    part: Part,
) -> Result<Record> {
    raise_file_limit();
    let now = Clock::new(&plan).now();
    ensure!(
        now < LEDGER_TIME,
        "the start is {:.1} s away, which is too soon; choose a later --start-at",
        -now
    );
    let driver = Driver::new(Client::new(connection)?, source, plan.clone(), part)?;
    let token_bits = driver.client.status().await?.token_bits;
    let late = driver.clock.now();
    ensure!(late < 0.0, "the start time passed {late:.1} s ago; choose a later --start-at");
    // Nothing is written before the ledger is saved, or the next run would take an interrupted one's blocks for new.
    // The fleets wait for it themselves.
    let note_run_and_seal = async {
        if part.is_first() {
            driver.clock.sleep_until(LEDGER_TIME).await;
            ledger.with_run(&plan).write(&driver.client).await?;
        }
        upsets::mass_seal(&driver).await
    };
    let fleet = |index| {
        fleet::run_process(
            connection,
            fleet::Orders { plan: plan.clone(), source: source.clone(), part, index },
        )
    };
    let ((), mass_seals, keyword, dense, token, searches, snapshots) = tokio::try_join!(
        upsets::loss(&driver),
        note_run_and_seal,
        fleet(Index::Keyword),
        fleet(Index::Dense),
        fleet(Index::Token),
        searches::run(driver.clone(), flooder),
        async { if part.is_first() { monitor::watch(&driver, connection).await } else { Ok(Vec::new()) } },
    )?;
    let batches = PerIndex { keyword, dense, token };
    Ok(Record { version: RECORD_VERSION, plan, token_bits, part, batches, searches, snapshots, mass_seals })
}

/// Each search in flight takes a connection. If the limit stays low, the report shows the misses.
fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
}
