//! Starts clusters, and writes filings into them.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    collections::{HashMap, HashSet},
    hash::BuildHasher,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::Duration,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidemark_client::{Client, ClientOptions, Error, Method, Request};
use tidemark_core::TokenBits;
use tidemark_local::{Layout, LocalCluster, Node, Shape};
use tidemark_wire::map::Settings;
use tokio::time::{sleep, timeout};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");
pub const INDEXES: [&str; 3] = ["keyword", "dense", "token"];
pub const SETTINGS: Settings = Settings {
    partitions: 2,
    replicas: 2,
    dense_dims: 4,
    token_dims: 4,
    retention_ms: 60_000,
    lag_bound_ms: 10_000,
    token_bits: TokenBits::Eight,
    models: None,
};
/// Only turns a hang into a failure. No test measures speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub local: LocalCluster,
    pub gateways: Vec<Gateway>,
    _folder: TempDir,
}

impl Cluster {
    /// 3 log nodes, 2 x 2 shards and 2 gateways.
    pub async fn start() -> Self {
        Self::start_with(SETTINGS, |_| {}).await
    }

    pub async fn start_with(settings: Settings, adjust: impl FnMut(&mut Node)) -> Self {
        let mut cluster =
            Self::stopped(tempfile::tempdir().unwrap(), Layout::new(shape(), settings).unwrap());
        cluster.local.nodes.iter_mut().for_each(adjust);
        cluster.create().await;
        cluster
    }

    /// The nodes of a layout, of which none runs yet.
    pub fn stopped(folder: TempDir, layout: Layout) -> Self {
        let http = shape().free_addresses(2).unwrap();
        let local = LocalCluster::new(Path::new(PROGRAM), folder.path(), layout, &http);
        let gateways = local.urls().into_iter().map(Gateway::new).collect();
        Self { local, gateways, _folder: folder }
    }

    pub async fn create(&mut self) {
        self.local.start().unwrap();
        self.local.init().await.unwrap();
        self.start_stopped().await;
    }

    /// Starts every node that is not running, and waits until all are ready.
    pub async fn start_stopped(&mut self) {
        self.local.start().unwrap();
        timeout(PATIENCE, self.local.wait_until_ready()).await.expect("the cluster became ready").unwrap();
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.local.nodes.iter_mut().find(|node| node.plan.name == name).unwrap()
    }

    /// The names of a partition's shards.
    pub async fn replicas(&self, partition: u16) -> Vec<String> {
        let status = self.client.status().await.unwrap();
        let holds = |node: &&Node| {
            status.nodes.iter().any(|it| it.address == node.plan.address && it.partition == Some(partition))
        };
        self.local.nodes.iter().filter(holds).map(|node| node.plan.name.clone()).collect()
    }

    /// The most memory that a node has ever had, its program and mapped files included.
    pub fn peak_bytes(&mut self, node: &str) -> usize {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", self.node(node).pid().unwrap())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
    }

    pub async fn kill_all(&mut self) {
        futures::future::join_all(self.local.nodes.iter_mut().map(Node::kill)).await;
    }
}

/// Most tests don't care which gateway they use.
impl std::ops::Deref for Cluster {
    type Target = Gateway;

    fn deref(&self) -> &Gateway {
        &self.gateways[0]
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in &self.local.nodes {
                let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "--- {} {}\n{}",
                    node.plan.name,
                    node.plan.address,
                    lines[lines.len().saturating_sub(12)..].join("\n")
                );
            }
            return;
        }
        // A release build would have aborted. Here a panic ends one task, and can pass for a retry.
        for node in &self.local.nodes {
            let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
            if let Some((_, panic)) = log.split_once(" panicked at ") {
                panic!("{} panicked at {}", node.plan.name, &panic[..panic.floor_char_boundary(2000)]);
            }
        }
    }
}

/// Linux has all of 127/8, so each cluster can have an address to itself and no test takes another's ports.
pub fn shape() -> Shape {
    let byte = || rand::random_range(2..255);
    let host = if cfg!(target_os = "linux") {
        Ipv4Addr::new(127, byte(), byte(), byte())
    } else {
        Ipv4Addr::LOCALHOST
    };
    Shape { host: host.into(), log_nodes: 3, gateways: 2 }
}

pub struct Gateway {
    pub url: String,
    pub client: Client,
}

/// An error response.
#[derive(Debug)]
pub struct Refused {
    pub status: u16,
    pub error: Value,
}

impl Refused {
    #[track_caller]
    pub fn assert(&self, status: u16, code: &str, cause: &str) {
        assert_eq!((self.status, self.error["code"].as_str()), (status, Some(code)), "{self:?}");
        assert!(self.error["message"].as_str().unwrap().contains(cause), "{self:?} should name {cause:?}");
    }
}

/// Remembers a batch's puts. Returns whether the test has given one of their revisions other content, in any of its clusters.
fn note_puts(index: &str, body: &Value) -> bool {
    thread_local!(static SENT: RefCell<HashMap<Value, HashSet<u64>>> = RefCell::default());
    let puts = body["ops"].as_array().into_iter().flatten().filter(|op| op["op"] == "put");
    SENT.with_borrow_mut(|sent| {
        puts.fold(false, |is_correction, put| {
            let content = sent.hasher().hash_one(put);
            let contents = sent.entry(json!([index, put["id"], put["revision"]])).or_default();
            contents.insert(content);
            is_correction || contents.len() > 1
        })
    })
}

impl Gateway {
    pub fn new(url: String) -> Self {
        Self { client: Client::new(&ClientOptions::new([&url])).unwrap(), url }
    }

    pub async fn get(&self, path: &str) -> Result<Value, Refused> {
        self.send(Request::new(Method::GET, path)).await
    }

    pub async fn post(&self, path: &str, body: Value) -> Result<Value, Refused> {
        self.send(Request::post(path, &body)).await
    }

    pub async fn delete(&self, path: &str) -> Result<Value, Refused> {
        self.send(Request::new(Method::DELETE, path)).await
    }

    pub async fn send(&self, request: Request) -> Result<Value, Refused> {
        match self.client.send(&Request { timeout: PATIENCE, repeatable: false, ..request }).await {
            Ok(body) => Ok(serde_json::from_slice(&body).unwrap_or_default()),
            Err(Error::Refused { status, error, .. }) => Err(Refused { status, error: json!(error) }),
            Err(error) => panic!("{error}"),
        }
    }

    pub async fn try_write(&self, index: &str, body: Value) -> Result<Value, Refused> {
        note_puts(index, &body);
        self.post(&format!("/v1/indexes/{index}/write"), body).await
    }

    /// Returns once the ops are saved, which may be before they are readable.
    pub async fn write(&self, index: &str, ops: impl Into<Value>) -> Value {
        self.save(index, json!({"ops": ops.into()})).await
    }

    /// As [`Self::write`], for puts that replace what a command has written under their revisions.
    pub async fn correct(&self, index: &str, ops: impl Into<Value>) -> Value {
        self.save_once(index, json!({"ops": ops.into()}), true).await
    }

    /// Only a correction gets a stamp, since new revisions and retries must do without.
    async fn save(&self, index: &str, body: Value) -> Value {
        let is_correction = note_puts(index, &body);
        self.save_once(index, body, is_correction).await
    }

    async fn save_once(&self, index: &str, mut body: Value, is_correction: bool) -> Value {
        if is_correction {
            body["stamp"] = self.try_write(index, json!({"ops": []})).await.unwrap()["commit"].take();
        }
        let answer = self.try_write(index, body).await.unwrap();
        assert_eq!(answer.get("lost"), None, "a put to {index} lost; it had a stamp: {is_correction}");
        answer
    }

    /// Puts filings into the given indexes, and returns a session that covers them.
    pub async fn load_into(&self, indexes: &[&str], filings: &[Filing]) -> Value {
        let mut session = json!("0.0.0");
        for index in indexes {
            let ops: Vec<_> = filings.iter().map(|filing| filing.put(index)).collect();
            session = self.save(index, json!({"ops": ops, "session": session})).await["session"].take();
        }
        session
    }

    pub async fn load(&self, filings: &[Filing]) -> Value {
        self.load_into(&INDEXES, filings).await
    }

    /// The three-stage search that ranks [`Filing::ranked`] in order, with `extra` keys added.
    pub async fn try_search(&self, extra: Value) -> Result<Value, Refused> {
        let query = json!({"text": "immunity", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]], "timeout_ms": 30_000});
        self.post("/v1/search", with(query, extra)).await
    }

    pub async fn search(&self, extra: Value) -> Value {
        self.try_search(extra).await.unwrap()
    }

    /// Asks until the answer is not a 503, which a fault may cause for a while.
    pub async fn search_through_faults(&self, extra: Value) -> Result<Value, Refused> {
        let attempt = async || {
            Some(self.try_search(extra.clone()).await)
                .filter(|outcome| !matches!(outcome, Err(Refused { status: 503, .. })))
        };
        eventually("the search is answered", attempt).await
    }

    /// Waits until none of these commits is kept without a hold.
    pub async fn outlive(&self, commits: &Value) {
        let expired = async || {
            let status = self.get("/v1/status").await.ok()?;
            INDEXES
                .iter()
                .all(|index| status["indexes"][index]["oldest_commit"].as_u64() > commits[index].as_u64())
                .then_some(())
        };
        eventually("the commits expire", expired).await;
    }

    pub async fn read(&self, index: &str, body: Value) -> Value {
        self.post(&format!("/v1/indexes/{index}/read"), body).await.unwrap()
    }
}

#[derive(Clone)]
pub struct Filing {
    pub id: String,
    pub revision: u64,
    pub text: String,
    pub fields: Value,
    pub vector: [f32; 4],
}

impl Filing {
    /// The filing that all three stages put at this rank, from 0, for the standard search.
    pub fn ranked(rank: usize) -> Self {
        Self {
            id: name(rank),
            revision: 1,
            text: format!("immunity {}", "filler ".repeat(rank)),
            fields: json!({"rank": rank, "court": if rank % 100 == 99 { "scotus" } else { "ca1" }}),
            vector: [1.0 - rank as f32 / 4096.0, 0.0, 0.0, 0.0],
        }
    }

    pub fn put(&self, index: &str) -> Value {
        let content = match index {
            "keyword" => json!({"text": self.text, "fields": self.fields}),
            "dense" => json!({"vector": self.vector}),
            _ => json!({"tokens": [self.vector]}),
        };
        with(json!({"op": "put", "id": self.id, "revision": self.revision}), content)
    }
}

pub fn name(rank: usize) -> String {
    format!("filing-{rank}")
}

pub fn names(ranks: impl IntoIterator<Item = usize>) -> Vec<String> {
    ranks.into_iter().map(name).collect()
}

pub fn ranked(ranks: impl IntoIterator<Item = usize>) -> Vec<Filing> {
    ranks.into_iter().map(Filing::ranked).collect()
}

pub fn deletes(ranks: impl IntoIterator<Item = usize>, revision: u64) -> Value {
    ranks.into_iter().map(|rank| json!({"op": "delete", "id": name(rank), "revision": revision})).collect()
}

pub fn ids(answer: &Value) -> Vec<String> {
    answer["hits"].as_array().unwrap().iter().map(|hit| hit["id"].as_str().unwrap().into()).collect()
}

/// An answer's commits, in the form that `at` takes.
pub fn commits(answer: &Value) -> Value {
    INDEXES.into_iter().map(|index| (index, answer["stages"][index]["commit"].clone())).collect()
}

/// An object with another's keys added. A null removes its key.
pub fn with(mut object: Value, extra: Value) -> Value {
    let keys = object.as_object_mut().unwrap();
    keys.extend(extra.as_object().unwrap().clone());
    keys.retain(|_, value| !value.is_null());
    object
}

/// Repeats an attempt until it gives something.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}

/// A file of the optional test data, which lies beside the checkout.
pub fn shared_data(name: &str) -> Option<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../../shared/data").join(name);
    path.exists().then_some(path)
}

/// Says so past the test runner, which hides what a passing test prints.
pub fn skip(test: &str, reason: &str) {
    std::io::Write::write_all(&mut std::io::stderr(), format!("SKIPPED {test}: {reason}\n").as_bytes())
        .unwrap();
}

/// What a command printed: its output if it succeeded, or else its complaint.
pub async fn outcome(command: &mut tokio::process::Command) -> Result<String, String> {
    let output = command.kill_on_drop(true).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Every file below a folder, with its contents.
pub fn files_under(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap);
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(|file| (file.path().into(), std::fs::read(file.path()).unwrap())).collect()
}
