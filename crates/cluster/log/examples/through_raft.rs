//! The alternative to `throughput`: the same batches as Raft entries, proposed on the leader itself.
//!
//!     through_raft DIR RATE

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidemark_consensus::{GroupId, StateMachine, Voter};
use tidemark_core::{Commit, DocKey, Revision};
use tidemark_env::Env;
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    batch::{self, Layout},
    record::{BatchId, Put},
};
use tokio::time::{Instant, sleep, sleep_until};

/// Checks each batch, as a batch store does, and leaves it in the Raft log.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Carrier;

impl StateMachine for Carrier {
    type Command = Bytes;
    type Output = bool;

    fn apply(&mut self, batch: Bytes) -> bool {
        Layout::parse(&batch).is_ok()
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let (folder, rate) = (tempfile::tempdir_in(&arguments[1])?, arguments[2].parse::<u64>()?);
    let soon = || Instant::now() + Duration::from_secs(10);
    let mut nodes = Vec::new();
    for number in 0..3 {
        let (env, router) = (Env::real(&folder.path().join(number.to_string()))?, Router::new());
        let rpc = Rpc::new(env.clone());
        let address = rpc.listen("127.0.0.1:0", router.clone()).await?;
        let voter = Voter::new(env.clone(), rpc.clone(), address.clone());
        let groups = try_join_all(GroupId::ALL.map(|group| voter.host(group, Carrier))).await?;
        voter.routes(&router);
        nodes.push((address, env, rpc, groups[0].clone()));
    }
    let voters = nodes.iter().map(|node| node.0.clone()).collect();
    tidemark_consensus::create(&nodes[0].2, &voters, 1, soon()).await?;
    sleep(Duration::from_secs(2)).await;
    let (_, env, rpc, group) =
        nodes.iter().find(|node| node.3.status().borrow().leading.is_some()).expect("a leader");

    let (started, cpu_before) = (Instant::now(), env.process_usage().cpu);
    let content = Bytes::from(vec![b'a'; 800]);
    let mut writes = Vec::new();
    for first in (0..rate * 10).step_by(150) {
        let due = started + Duration::from_secs_f64(first as f64 / rate as f64);
        sleep_until(due).await;
        let put = |number| {
            let id = format!("filing-{number}");
            Put { key: DocKey::of(&id), id, revision: Revision(1), content: content.clone() }
        };
        let (puts, group): (Vec<Put>, _) = ((first..first + 120).map(put).collect(), group.clone());
        writes.push(tokio::spawn(async move {
            let batch = batch::encode(BatchId([0; 16]), Commit::ZERO, &puts, &[])?;
            anyhow::ensure!(group.propose(&batch, soon()).await?);
            Ok(due.elapsed())
        }));
    }
    let mut times = try_join_all(writes).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    times.sort();
    let seconds = started.elapsed().as_secs_f64();
    let bytes: u64 = rpc.traffic().methods.values().map(|call| call.bytes_sent + call.bytes_received).sum();
    println!(
        "acknowledged p50 {:.1?} p99 {:.1?} max {:.1?}; {:.2} cores in all; leader {:.1} MB/s in and out",
        times[times.len() / 2],
        times[times.len() * 99 / 100],
        times[times.len() - 1],
        (env.process_usage().cpu - cpu_before).as_secs_f64() / seconds,
        bytes as f64 / 1e6 / seconds,
    );
    nodes.iter().for_each(|node| node.1.stop());
    Ok(())
}
