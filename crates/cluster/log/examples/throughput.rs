//! Times the log alone: log nodes, a writer and readers in one process, on real sockets and disks.
//!
//!     cargo run --release -p tidemark-log --example throughput -- --help

use std::{path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use tidemark_core::{
    Commit, Commits, DocKey, Index, PutStamp, Revision, SlotRange, TokenBits,
    record::{Delete, Put},
};
use tidemark_env::Env;
use tidemark_log::{LogClient, LogNode, Submission};
use tidemark_map::{Identity, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Address,
    map::{Report, Role, Settings},
};
use tokio::time::{Instant, sleep, sleep_until};

const INDEX: Index = Index::Keyword;
const VOTERS: usize = 3;

/// Writes to one index at a steady rate, a fifth of them deletes.
#[derive(Parser)]
struct Options {
    /// Three or more. The first three vote.
    #[arg(long, default_value_t = 3)]
    log_nodes: usize,
    /// Writes a second.
    #[arg(long, default_value_t = 30_000)]
    rate: u64,
    #[arg(long, default_value_t = 150)]
    batch_writes: u64,
    #[arg(long, default_value_t = 800)]
    put_bytes: usize,
    /// Each is followed by one reader.
    #[arg(long, default_value_t = 8)]
    partitions: u16,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Where the nodes' temporary folders go.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

fn soon() -> Instant {
    Instant::now() + Duration::from_secs(10)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    tracing_subscriber::fmt::init();
    let folder = tempfile::tempdir_in(&options.dir)?;
    let mut nodes = Vec::new();
    for number in 0..options.log_nodes.max(VOTERS) {
        let (env, router) = (Env::real(&folder.path().join(number.to_string()))?, Router::new());
        let rpc = Rpc::new(env.clone());
        nodes.push((rpc.listen("127.0.0.1:0", router.clone()).await?, env, rpc, router));
    }
    let seeds: Vec<Address> = nodes[..VOTERS].iter().map(|node| node.0.clone()).collect();
    let join = |env: &Env, rpc: &Rpc, address, role| {
        let me = Identity { address, role, zone: None, spare: false };
        MapClient::join(env.clone(), rpc.clone(), seeds.clone(), me)
    };
    for (address, env, rpc, router) in &nodes {
        LogNode::start(env.clone(), rpc.clone(), router, join(env, rpc, address.clone(), Role::Log).await?)
            .await?;
    }
    let env = Env::real(&folder.path().join("client"))?;
    let rpc = Rpc::new(env.clone());
    let settings = Settings {
        partitions: 1,
        replicas: 1,
        dense_dims: 1,
        token_dims: 1,
        retention_ms: 60_000,
        lag_bound_ms: 10_000,
        token_bits: TokenBits::Eight,
        models: None,
    };
    tidemark_map::init(&env, &rpc, &seeds, settings, soon()).await?;
    let router = Router::new();
    let shard = join(&env, &rpc, rpc.listen("127.0.0.1:0", router.clone()).await?, Role::Shard).await?;
    shard.routes(&router);
    let map = shard.map().await?;
    let client = || LogClient::new(env.clone(), rpc.clone(), map.clone());
    sleep(Duration::from_secs(2)).await;

    let batches = options.rate * options.seconds / options.batch_writes;
    let (started, cpu_before) = (Instant::now(), env.process_usage().cpu);
    let ranges =
        (0..options.partitions).map(|partition| SlotRange::of_partition(partition, options.partitions));
    let finished = Arc::new(tokio::sync::OnceCell::new());
    let readers: Vec<_> = ranges.map(|slots| tokio::spawn(read(client(), slots, finished.clone()))).collect();
    let (writer, content) = (client(), Bytes::from(vec![b'a'; options.put_bytes]));
    let mut writes = Vec::new();
    for number in 0..batches {
        let first = number * options.batch_writes;
        let due = started + Duration::from_secs_f64(first as f64 / options.rate as f64);
        sleep_until(due).await;
        let (writer, shard) = (writer.clone(), shard.clone());
        let submission = submission(first..first + options.batch_writes, &content);
        writes.push(tokio::spawn(async move {
            let commit = writer.submit(INDEX, submission, soon()).await?.commit;
            let checkpointed = Some(Commits { keyword: commit, ..Commits::default() });
            shard.set_report(Report {
                ready: true,
                partition: Some(0.into()),
                checkpointed,
                ..Report::default()
            });
            anyhow::Ok((due.elapsed(), commit))
        }));
    }
    let mut acknowledged = try_join_all(writes).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    finished.set(acknowledged.iter().map(|(_, commit)| *commit).max().unwrap_or_default())?;
    let read: u64 = try_join_all(readers).await?.into_iter().sum::<Result<_, _>>()?;
    let puts = (0..batches * options.batch_writes).filter(|&number| !is_delete(number)).count() as u64;
    anyhow::ensure!(read == puts || options.partitions == 0, "read {read} of {puts} puts");

    acknowledged.sort();
    let percentile = |share: usize| acknowledged[(acknowledged.len() - 1) * share / 100].0;
    let per_second = |amount: f64| amount / started.elapsed().as_secs_f64();
    let megabytes = |rpc: &Rpc| {
        let bytes = rpc
            .traffic()
            .methods
            .values()
            .map(|method| method.bytes_sent + method.bytes_received)
            .sum::<u64>();
        per_second(bytes as f64 / 1e6)
    };
    println!(
        "acknowledged p50 {:.1?} p99 {:.1?} max {:.1?}; {:.2} cores in all; busiest node {:.1} MB/s in and out",
        percentile(50),
        percentile(99),
        percentile(100),
        per_second((env.process_usage().cpu - cpu_before).as_secs_f64()),
        nodes.iter().map(|node| megabytes(&node.2)).fold(0.0, f64::max),
    );
    nodes.iter().for_each(|node| node.1.stop());
    Ok(())
}

fn is_delete(number: u64) -> bool {
    number.is_multiple_of(5)
}

fn submission(numbers: std::ops::Range<u64>, content: &Bytes) -> Submission {
    let mut submission = Submission::default();
    for number in numbers {
        let id = format!("filing-{number}");
        let (key, revision) = (DocKey::of(&id), Revision(1));
        if is_delete(number) {
            submission.deletes.push(Delete { key, revision });
        } else {
            submission.puts.push(Put { key, id, revision, stamp: PutStamp::ZERO, content: content.clone() });
        }
    }
    submission
}

/// Follows the log up to the commit in `last`, once that is set, and counts the puts.
async fn read(
    client: LogClient,
    slots: SlotRange,
    last: Arc<tokio::sync::OnceCell<Commit>>,
) -> anyhow::Result<u64> {
    let (mut after, mut puts) = (Commit::ZERO, 0);
    while last.get().is_none_or(|last| after < *last) {
        let records = client.records(INDEX, after, soon()).await?.records;
        let changes = client.changes(INDEX, &records, slots, soon()).await?;
        puts += changes.iter().map(|changes| changes.puts.len() as u64).sum::<u64>();
        after = Commit(after.0 + records.len() as u64);
    }
    Ok(puts)
}
