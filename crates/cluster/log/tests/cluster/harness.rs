use std::{sync::Arc, time::Duration};

use tidemark_core::{
    Commit, CommitStamp, Commits, DocKey, Index, PutStamp, Revision, SlotRange, TokenBits,
    record::{BatchId, Delete, Put, Record},
};
use tidemark_env::{Disk, Testbed};
use tidemark_log::{LogClient, LogNode, Submission};
use tidemark_map::{Identity, MapClient};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Address,
    log::FetchBatches,
    map::{NodeState, Report, Role, Settings},
};
use tokio::time::{Instant, sleep};

pub const INDEX: Index = Index::Keyword;
pub const RETENTION: Duration = Duration::from_secs(5);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn soon() -> Instant {
    Instant::now() + seconds(10)
}

pub fn put(number: u64, bytes: usize) -> Put {
    let id = format!("filing-{number}");
    Put {
        key: DocKey::of(&id),
        id,
        revision: Revision(number),
        stamp: PutStamp(number),
        content: vec![number as u8; bytes].into(),
    }
}

pub fn puts(numbers: impl IntoIterator<Item = u64>, bytes: usize) -> Submission {
    Submission {
        puts: numbers.into_iter().map(|number| put(number, bytes)).collect(),
        ..Submission::default()
    }
}

pub fn delete(number: u64) -> Submission {
    let Put { key, revision, .. } = put(number, 0);
    Submission { deletes: vec![Delete { key, revision }], ..Submission::default() }
}

pub async fn eventually(limit: Duration, what: &str, check: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + limit;
    while !check().await {
        assert!(Instant::now() < deadline, "after {limit:?}, still waiting until {what}");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Log nodes, and one client that also poses as the only shard, so that tests choose the trim point.
pub struct Cluster {
    pub bed: Testbed,
    pub logs: Vec<Address>,
    pub client: LogClient,
    pub shard: MapClient,
    pub rpc: Rpc,
    seeds: Vec<Address>,
}

impl Cluster {
    pub async fn start(seed: u64, voters: usize, spares: usize) -> Self {
        let bed = Testbed::new(seed);
        bed.network.set_delay(Duration::from_millis(1));
        let logs: Vec<Address> = (0..voters + spares).map(|number| format!("log{number}:1").into()).collect();
        let seeds = logs[..voters].to_vec();
        for address in &logs {
            start_log_node(&bed, address, &seeds).await;
        }
        let env = bed.env("shard:1");
        let rpc = Rpc::new(env.clone());
        let settings = Settings {
            partitions: 1,
            replicas: 1,
            dense_dims: 4,
            token_dims: 4,
            retention_ms: RETENTION.as_millis() as u64,
            lag_bound_ms: 10_000,
            token_bits: TokenBits::Eight,
            models: None,
        };
        tidemark_map::init(&env, &rpc, &seeds, settings, soon()).await.unwrap();
        let me = Identity { address: "shard:1".into(), role: Role::Shard, zone: None, spare: false };
        let shard = MapClient::join(env.clone(), rpc.clone(), seeds.clone(), me).await.unwrap();
        let router = Router::new();
        shard.routes(&router);
        rpc.listen("shard:1", router).await.unwrap();
        let client = LogClient::new(env, rpc.clone(), shard.map().await.unwrap());
        let cluster = Self { bed, logs, client, shard, rpc, seeds };
        cluster.checkpoint(Commit::ZERO);
        cluster.until_ready().await;
        cluster
    }

    pub async fn restart(&self, address: &Address) {
        self.bed.kill(address);
        start_log_node(&self.bed, address, &self.seeds).await;
    }

    pub async fn until_ready(&self) {
        let map = self.shard.map().await.unwrap();
        let is_ready =
            |node: &Address| map.borrow().member(node).is_some_and(|me| me.state == NodeState::Ready);
        eventually(seconds(60), "all log nodes are ready", async || self.logs.iter().all(is_ready)).await;
    }

    pub fn checkpoint(&self, commit: Commit) {
        self.checkpoint_all(Commits { keyword: commit, ..Commits::default() });
    }

    pub fn checkpoint_all(&self, commits: Commits) {
        let checkpointed = Some(commits);
        let applied_ms = commits.map(|_| u64::MAX);
        self.shard.set_report(Report {
            ready: true,
            partition: Some(0.into()),
            checkpointed,
            applied_ms,
            ..Report::default()
        });
    }

    pub async fn submit(&self, submission: Submission) -> CommitStamp {
        self.client.submit(INDEX, submission, soon()).await.unwrap()
    }

    pub async fn leader(&self) -> Address {
        self.client.status(INDEX, soon()).await.unwrap().leader
    }

    /// Every record from the first to the newest, with the hash chain checked.
    pub async fn history(&self) -> Vec<Arc<Record>> {
        let newest = self.client.status(INDEX, soon()).await.unwrap().saved.commit;
        let mut history: Vec<Arc<Record>> = Vec::new();
        let end = |history: &[Arc<Record>]| history.last().map_or(Commit::ZERO, |last| last.stamp.commit);
        while end(&history) < newest {
            let reply = self.client.records(INDEX, end(&history), soon()).await.unwrap();
            assert_eq!(reply.records[0].previous_hash, history.last().map_or(0, |last| last.stamp.hash));
            history.extend(reply.records);
        }
        history
    }

    /// Every put in the log, with its commit.
    pub async fn saved_puts(&self) -> Vec<(Commit, Put)> {
        let history = self.history().await;
        let changes = self.client.changes(INDEX, &history, SlotRange::ALL, soon()).await.unwrap();
        let commits = history.iter().map(|record| record.stamp.commit).zip(changes);
        commits.flat_map(|(commit, changes)| changes.puts.into_iter().map(move |put| (commit, put))).collect()
    }

    pub async fn batches(&self) -> Vec<BatchId> {
        self.history().await.iter().flat_map(|record| &record.batches).map(|batch| batch.id).collect()
    }

    /// How many of the batches each log node can supply.
    pub async fn held(&self, batches: &[BatchId]) -> Vec<usize> {
        let request =
            FetchBatches { index: INDEX, batches: batches.to_vec(), slots: SlotRange::ALL, commits: None };
        let mut counts = Vec::new();
        for node in &self.logs {
            let reply = self.rpc.call(node, &request, Instant::now() + seconds(1)).await;
            counts.push(reply.unwrap_or_default().iter().flatten().count());
        }
        counts
    }

    pub fn batch_files(&self, node: &Address) -> Vec<String> {
        let names = self.bed.disk(node).list("batches/keyword").unwrap();
        names.iter().map(|name| format!("batches/keyword/{name}")).collect()
    }
}

async fn start_log_node(bed: &Testbed, address: &Address, seeds: &[Address]) {
    let (env, router) = (bed.env(address), Router::new());
    let rpc = Rpc::new(env.clone());
    let me = Identity { address: address.clone(), role: Role::Log, zone: None, spare: false };
    let map = MapClient::join(env.clone(), rpc.clone(), seeds.to_vec(), me).await.unwrap();
    map.routes(&router);
    rpc.listen(address, router.clone()).await.unwrap();
    LogNode::start(env, rpc, &router, map).await.unwrap();
}
