//! Old commits stay readable while they are retained or held, and then give their space back.

use std::{fs, path::Path, time::Duration};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::harness::*;

const BRIEF: Settings = Settings { retention_ms: 3000, ..SETTINGS };

/// Filings of about 2 KB that don't compress, ranked in reverse at even revisions.
fn bulky(revision: u64) -> Vec<Filing> {
    let filing = |rank| {
        let like = Filing::ranked(if revision.is_multiple_of(2) { 999 - rank } else { rank } / 10);
        let noise: String = (0..125).map(|_| format!("{:016x}", rand::random::<u64>())).collect();
        Filing { id: name(rank), revision, fields: json!({"noise": noise}), ..like }
    };
    (0..1000).map(filing).collect()
}

fn folder_bytes(path: &Path) -> u64 {
    let Ok(entries) = fs::read_dir(path) else { return fs::metadata(path).map_or(0, |file| file.len()) };
    entries.flatten().map(|entry| folder_bytes(&entry.path())).sum()
}

/// Files that were removed but are still mapped take room too.
fn unlinked_files(pid: u32) -> usize {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    maps.lines().filter(|line| line.contains("/store/") && line.ends_with("(deleted)")).count()
}

async fn wait_for_disk(cluster: &mut Cluster, what: &str, wanted: impl Fn(u64) -> bool) -> u64 {
    let shard = cluster.node("shard-1");
    let settled = async || {
        Some(folder_bytes(&shard.folder))
            .filter(|&bytes| wanted(bytes) && unlinked_files(shard.pid().unwrap()) == 0)
    };
    eventually(what, settled).await
}

/// A revision takes just over 2 MB. Less is a file that is still being written.
async fn bytes_of_one_revision(cluster: &mut Cluster) -> u64 {
    wait_for_disk(cluster, "the filings are on disk", |bytes| bytes > 1_900_000).await
}

#[tokio::test]
async fn a_held_search_replays_bit_for_bit_after_rewriting_compaction_and_a_restart() {
    let mut cluster = Cluster::start_with(BRIEF, |_| {}).await;
    let session = cluster.load(&bulky(1)).await;
    let live = bytes_of_one_revision(&mut cluster).await;
    let hold = json!({"ttl_seconds": 86_400, "label": "Doe v. Roe", "session": session});
    let hold = cluster.post("/v1/holds", hold).await.unwrap();
    let replay = json!({"at": hold["at"], "limit": 40});
    let cited = cluster.search(replay.clone()).await;

    let unheld = commits(&cluster.search(json!({"session": cluster.load(&bulky(2)).await})).await);
    for revision in 3..=10 {
        cluster.load(&bulky(revision)).await;
        assert_eq!(cluster.search(replay.clone()).await["hits"], cited["hits"]);
    }
    cluster.outlive(&commits(&cluster.search(json!({"session": cluster.load(&[]).await})).await)).await;
    wait_for_disk(&mut cluster, "only the held and the live revisions are left", |bytes| bytes < 4 * live)
        .await;
    let sealed = cited["hits"][3]["id"].clone();
    cluster.write("token", json!([{"op": "delete", "id": sealed, "revision": 1}])).await;
    cluster.kill_all().await;
    cluster.start_stopped().await;

    let mut expected = cited["hits"].as_array().unwrap().clone();
    expected.remove(3);
    for gateway in &cluster.gateways {
        assert_eq!(gateway.search(replay.clone()).await["hits"].as_array().unwrap()[..39], expected);
    }
    cluster.try_search(json!({"at": unheld})).await.unwrap_err().assert(410, "view_expired", "");
    let late = cluster.post("/v1/holds", json!({"ttl_seconds": 60, "label": "too late", "at": unheld})).await;
    late.unwrap_err().assert(410, "view_expired", "");
}

#[tokio::test]
async fn holds_show_their_owner_and_cost_and_their_space_comes_back() {
    let mut cluster = Cluster::start_with(BRIEF, |_| {}).await;
    let mut placed = Vec::new();
    for (revision, label) in (1..).zip(["ann", "bo", "cy"]) {
        let session = cluster.load(&bulky(revision)).await;
        // A slow machine may outlast the retention between the two calls. Later commits hold the same filings.
        let place = async || {
            let at = commits(&cluster.search(json!({"session": session})).await);
            let hold =
                cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "label": label, "at": at})).await;
            hold.map_err(|refused| refused.assert(410, "view_expired", "")).ok()
        };
        placed.push(eventually("the hold is placed", place).await);
    }
    cluster.load(&bulky(4)).await;
    let listed = async |cluster: &Cluster| {
        cluster.gateways[1].get("/v1/holds").await.unwrap()["holds"].as_array().unwrap().clone()
    };
    eventually("each hold shows what it keeps", async || {
        let holds = listed(&cluster).await;
        let shown = |hold: &Value| {
            holds.iter().any(|it| {
                ["id", "at", "label"].iter().all(|key| it[key] == hold[key])
                    && it["bytes"].as_u64() > Some(1_000_000)
            })
        };
        placed.iter().all(shown).then_some(())
    })
    .await;
    // A revision takes about 2 MB here: half of the filings, each with its noise stored and also indexed.
    let held = wait_for_disk(&mut cluster, "all four revisions are on disk", |bytes| bytes > 7_000_000).await;

    let brief = json!({"ttl_seconds": 5, "label": "di", "at": placed[2]["at"]});
    cluster.post("/v1/holds", brief).await.unwrap();
    for hold in &placed {
        cluster.delete(&format!("/v1/holds/{}", hold["id"].as_str().unwrap())).await.unwrap();
    }
    eventually("the last hold expires by itself", async || listed(&cluster).await.is_empty().then_some(()))
        .await;
    wait_for_disk(&mut cluster, "the space comes back", |bytes| bytes < held / 2).await;
}

#[tokio::test]
async fn malformed_and_abandoned_searches_keep_nothing_on_disk() {
    let mut cluster = Cluster::start_with(BRIEF, |_| {}).await;
    cluster.load(&bulky(1)).await;
    let live = bytes_of_one_revision(&mut cluster).await;
    let body = json!({"text": "immunity filler", "vector": [1, 0, 0, 0], "limit": 1000, "snippets": true})
        .to_string();
    let address = cluster.url.trim_start_matches("http://").to_owned();
    let request = format!(
        "POST /v1/search HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    for revision in 2..12 {
        cluster.load(&bulky(revision)).await;
        for attempt in 0..100 {
            assert_eq!(cluster.try_search(json!({"text": "(immunity AND"})).await.unwrap_err().status, 400);
            let mut socket = TcpStream::connect(&address).await.unwrap();
            socket.write_all(request.as_bytes()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(attempt % 5)).await;
        }
    }
    wait_for_disk(&mut cluster, "disk use is back at its steady level", |bytes| bytes < 2 * live).await;
}

#[tokio::test]
async fn a_delete_outlives_retention_compaction_and_a_restart() {
    let mut cluster = Cluster::start_with(BRIEF, |_| {}).await;
    // Filing 0 is written first. Filing 1's delete comes before it ever is.
    cluster.load(&ranked([0, 2])).await;
    for index in INDEXES {
        cluster.write(index, deletes(0..2, 2)).await;
    }
    cluster.outlive(&commits(&cluster.search(json!({"session": cluster.load(&[]).await})).await)).await;
    wait_for_disk(&mut cluster, "a checkpoint is written", |bytes| bytes > 500).await;
    cluster.kill_all().await;
    cluster.start_stopped().await;
    let session = cluster.load(&ranked(0..2)).await;
    assert_eq!(ids(&cluster.search(json!({"session": session})).await), names([2]));
}
