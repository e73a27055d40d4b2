//! What an upgrade relies on: nodes restart one by one unnoticed, old files open, and newer ones are left alone.

use std::{
    cell::{Cell, RefCell},
    fs,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions, Error, Request, api::NodeState};
use tidemark_local::{Layout, LocalCluster, Shape};
use tidemark_wire::map::Settings;
use tokio::time::timeout;

use crate::harness::*;

#[tokio::test]
async fn a_rolling_restart_under_load_fails_no_search() {
    let mut cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..200)).await;
    cluster.write("dense", deletes([0], 1)).await;
    // As any client does, it goes to the other gateway when one takes no connections.
    let client = Client::new(&ClientOptions::new(cluster.local.urls())).unwrap();
    let (is_over, answered, restarting) = (Cell::new(false), Cell::new(0), RefCell::new(None));

    let search = async || {
        let query = json!({
            "text": "immunity", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]],
            "session": session, "timeout_ms": 30_000,
        });
        while !is_over.get() {
            let request =
                Request { timeout: PATIENCE, repeatable: false, ..Request::post("/v1/search", &query) };
            let answer: Value = match client.call(&request).await {
                // HTTP lets a request cross a server's closing of the connection. Clients send it again.
                Err(Error::NoAnswer { url, .. }) if restarting.borrow().as_ref() == Some(&url) => continue,
                outcome => outcome.expect("no search fails"),
            };
            assert_eq!(ids(&answer), names(1..11));
            answered.set(answered.get() + 1);
        }
    };
    let write = async |index: tidemark_core::Index| {
        for revision in (2..).take_while(|_| !is_over.get()) {
            let ops: Vec<_> =
                ranked(100..200).into_iter().map(|it| Filing { revision, ..it }.put(index.name())).collect();
            let request = serde_json::from_str(&json!({"ops": ops}).to_string()).unwrap();
            client.deliver(index, &request, PATIENCE).await.unwrap();
        }
    };
    let restart = async {
        for place in 0..cluster.local.nodes.len() {
            restarting.replace(cluster.local.nodes[place].url());
            cluster.local.nodes[place].stop().await;
            let before = answered.get();
            eventually("searches go on", async || (answered.get() > before + 8).then_some(())).await;
            cluster.start_stopped().await;
        }
        is_over.set(true);
    };
    tokio::join!(
        restart,
        search(),
        search(),
        futures::future::join_all(tidemark_core::Index::ALL.map(write))
    );
}

#[tokio::test]
async fn status_never_calls_a_voter_ready_on_the_word_of_its_last_run() {
    let mut cluster = Cluster::start().await;
    for name in ["log-1", "log-2", "log-3"] {
        cluster.node(name).stop().await;
        let (address, status) =
            (cluster.node(name).plan.address.clone(), cluster.client.status().await.unwrap());
        assert_ne!(status.nodes.iter().find(|node| node.address == address).unwrap().state, NodeState::Ready);
        cluster.start_stopped().await;
    }
}

/// A file that ends in its CRC-32, as a much later version would write it. `offset` is where the version is.
pub fn raise_version(file: &[u8], offset: usize) -> Vec<u8> {
    let mut body = file[..file.len() - 4].to_vec();
    body[offset] += 100;
    let checksum = crc32fast::hash(&body);
    [&body[..], &checksum.to_le_bytes()].concat()
}

/// The same for a file of batches, whose first checksum covers the first head.
fn raise_batch_version(file: &[u8]) -> Vec<u8> {
    let mut file = file.to_vec();
    file[4] += 100;
    let head_end = u32::from_le_bytes(file[12..16].try_into().unwrap()) as usize;
    let checksum = crc32fast::hash(&[&file[4..8], &file[12..head_end]].concat());
    file[8..12].copy_from_slice(&checksum.to_le_bytes());
    file
}

#[tokio::test]
async fn a_node_refuses_files_of_a_newer_format_and_leaves_them_intact() {
    type Raise = fn(&[u8]) -> Vec<u8>;
    let kinds: [(_, _, Raise); _] = [
        ("shard-1", "membership", |file| raise_version(file, 4)),
        ("shard-1", "dense/manifest", |file| raise_version(file, 4)),
        ("shard-1", ".segment", |file| raise_version(file, file.len() - 12)),
        ("log-1", "keyword/snapshot", |file| raise_version(file, 4)),
        ("log-1", ".batches", raise_batch_version),
    ];
    for (name, ending, raise) in kinds {
        // The stored cluster's files are at rest, so it is certain that the node needs each of them.
        let (mut cluster, _turn) = unpack(&stored("0.1.0")).await;
        let folder = cluster.node(name).folder.clone();
        let mut files = files_under(&folder).into_iter();
        let (path, sound) = files.find(|(path, _)| path.to_str().unwrap().ends_with(ending)).expect(ending);
        let newer = raise(&sound);
        fs::write(&path, &newer).unwrap();
        let before = files_under(&folder);

        cluster.local.start().unwrap();
        let place = timeout(PATIENCE, cluster.local.next_exit()).await.expect("the node exits");
        let said = cluster.local.nodes[place].last_words();
        let file_name = path.file_name().unwrap().to_str().unwrap();
        assert!(said.starts_with(name) && said.contains(file_name) && said.contains("newer"), "{said}");
        assert_eq!(fs::read(&path).unwrap(), newer);
        let mut after = files_under(&folder);
        assert!(before.keys().all(|path| after.contains_key(path)), "{name} removed a file");
        if name == "shard-1" {
            // A node notes its era and the other shards before it opens its store.
            after.retain(|path, _| !["era", "shards"].iter().any(|note| *path == folder.join(note)));
            assert!(before == after, "{name} changed a file: {:?}", after.keys());
        }
        fs::write(&path, sound).unwrap();
        cluster.start_stopped().await;
        assert_eq!(ids(&cluster.search(json!({})).await), names(2..12));
        cluster.kill_all().await;
    }
}

const ANSWERS: &str = "answers.json";

fn stored(version: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/stored/{version}.tar.zst"))
}

/// A new cluster that runs `program`, and its folder. A node's address is its name, so the cluster can only ever run
/// at the loopback address that it is given here.
pub async fn create_to_store(program: &str, settings: Settings) -> (Cluster, PathBuf) {
    create_with_shards(program, settings, 0).await
}

/// The same, with free shards if the settings need fewer than `shards`.
pub async fn create_with_shards(program: &str, settings: Settings, shards: usize) -> (Cluster, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().to_owned();
    let shape = Shape { gateways: 1, ..shape() };
    let mut layout = Layout::new(shape, settings).unwrap();
    layout.grow_to(shape, shards).unwrap();
    layout.created = true;
    layout.save(&root).unwrap();
    let mut cluster = Cluster::stopped(folder, layout.clone());
    let http = [cluster.url.trim_start_matches("http://").to_owned()];
    cluster.local = LocalCluster::new(Path::new(program), &root, layout, &http);
    cluster.create().await;
    (cluster, root)
}

/// Every file of a stopped cluster but the nodes' logs.
pub fn pack(cluster: &Cluster, root: &Path) -> tar::Builder<Vec<u8>> {
    let mut archive = tar::Builder::new(Vec::new());
    archive.mode(tar::HeaderMode::Deterministic);
    let is_data = |path: &&PathBuf| cluster.local.nodes.iter().all(|node| node.log_file != **path);
    for path in files_under(root).keys().filter(is_data) {
        archive.append_path_with_name(path, path.strip_prefix(root).unwrap()).unwrap();
    }
    archive
}

/// Also returns a socket that keeps other tests, in any process, off the stored addresses.
pub async fn unpack(archive: &Path) -> (Cluster, TcpListener) {
    let folder = tempfile::tempdir().unwrap();
    tar::Archive::new(zstd::Decoder::new(fs::File::open(archive).unwrap()).unwrap()).unpack(&folder).unwrap();
    let layout = Layout::load(folder.path()).unwrap().unwrap();
    let host = layout.nodes[0].address.parse::<SocketAddr>().unwrap().ip();
    let turn =
        eventually("the stored addresses are free", async || TcpListener::bind((host, 9999)).ok()).await;
    (Cluster::stopped(folder, layout), turn)
}

/// All that the stored cluster has, as clients see it.
async fn answers(cluster: &Cluster) -> Value {
    let session = cluster.load(&[]).await;
    let mut hold = cluster.get("/v1/holds").await.unwrap()["holds"][0].take();
    hold = with(hold, json!({"bytes": null}));
    let search = async |pin| cluster.search(with(pin, json!({"limit": 100}))).await["hits"].take();
    let mut answers = json!({
        "newest": search(json!({"session": session})).await,
        "held": search(json!({"at": hold["at"]})).await,
        "phrase": search(json!({"session": session, "text": "\"qualified immunity\"", "filter": {"court": "ca1"}})).await,
        "hold": hold,
    });
    for index in INDEXES {
        answers[index] =
            cluster.read(index, json!({"ids": names(0..70), "session": session})).await["documents"].take();
    }
    answers
}

#[tokio::test]
async fn every_stored_cluster_opens_whole() {
    for archive in fs::read_dir(stored("any").parent().unwrap()).unwrap() {
        let (mut cluster, _turn) = unpack(&archive.unwrap().path()).await;
        let expected = fs::read_to_string(cluster.node("log-1").folder.with_file_name(ANSWERS)).unwrap();
        cluster.start_stopped().await;
        assert_eq!(answers(&cluster).await, expected.parse::<Value>().unwrap());

        let session = cluster.load(&[Filing { revision: 2, ..Filing::ranked(0) }]).await;
        assert_eq!(ids(&cluster.search(json!({"session": session})).await)[..2], names([0, 2]));
        cluster.kill_all().await;
    }
}

/// Run at each release: `cargo test -p tidemark --test cluster store_a_cluster -- --ignored`.
#[tokio::test]
#[ignore = "it adds a file to tests/stored"]
async fn store_a_cluster_of_this_version() {
    let settings = Settings { partitions: 1, replicas: 1, retention_ms: 5000, ..SETTINGS };
    let (mut cluster, root) = create_to_store(PROGRAM, settings).await;

    let session = cluster.load(&ranked(0..50)).await;
    let at = commits(&cluster.search(json!({"session": session})).await);
    cluster.post("/v1/holds", json!({"at": at, "ttl_seconds": 86_400, "label": "Doe v. Roe"})).await.unwrap();
    cluster.write("token", deletes([0, 69], 1)).await;
    let amend = |it: Filing| Filing { revision: 2, text: format!("qualified {}", it.text), ..it };
    cluster.load(&ranked(20..40).into_iter().map(amend).collect::<Vec<_>>()).await;
    // Commits enough for Raft to save a sequencer's state, with the hold in it.
    while !root.join("log-1/raft/keyword/snapshot").exists() {
        cluster.write("keyword", deletes([68], 1)).await;
    }
    // The log is trimmed past these writes, so that only the shard's files have them.
    let trimmed = async || {
        let metrics = cluster.client.metrics().await.unwrap();
        let is_trimmed = |index| metrics.contains(&format!("log_backlog_bytes{{index=\"{index}\"}} 0"));
        INDEXES.into_iter().all(is_trimmed).then_some(())
    };
    eventually("the log is trimmed", trimmed).await;
    // And only the log has these.
    cluster.node("shard-1").kill().await;
    cluster.load(&ranked(50..60)).await;
    cluster.write("keyword", deletes([1], 1)).await;
    cluster.local.stop().await;

    let mut archive = pack(&cluster, &root);
    cluster.start_stopped().await;
    fs::write(root.join(ANSWERS), answers(&cluster).await.to_string()).unwrap();
    archive.append_path_with_name(root.join(ANSWERS), ANSWERS).unwrap();
    let file = fs::File::create_new(stored(env!("CARGO_PKG_VERSION"))).expect("a version is stored once");
    zstd::stream::copy_encode(&archive.into_inner().unwrap()[..], file, 19).unwrap();
}
