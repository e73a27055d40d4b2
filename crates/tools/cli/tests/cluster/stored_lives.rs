//! A release's cluster opens whole after a long life: veils, a rule, cold tombstones, an erasure, a hold and a split.
//! So do its backup, its seals file and its receipts. The release itself recorded the answers. They differ only in the
//! corrections that kept a veiled revision, which are withheld until an admin releases them.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{
    deciding::settle,
    harness::*,
    seals::in_docket,
    upgrades::{create_to_store, create_with_shards, pack, unpack},
};

const RECORD: &str = "record.json";
const BACKUP: &str = "backup";
const SEALS_FILE: &str = "seals.jsonl";
const SHAPE: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 5000, ..SETTINGS };
/// Ids that were deleted and never put. Their tombstones are the first to go cold.
const COLD: std::ops::Range<usize> = 100..400;

const CORRECTED: [usize; 4] = [10, 11, 20, 21];

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_lives")
}

fn filed(ranks: impl IntoIterator<Item = usize>, revision: u64, docket: &str) -> Vec<Filing> {
    ranks.into_iter().map(|rank| in_docket(rank, revision, docket)).collect()
}

/// The correction of a veiled filing, under the same revision.
fn redacted(rank: usize) -> Filing {
    Filing { text: "immunity of a minor".into(), ..in_docket(rank, 1, "open") }
}

async fn run(program: &str, root: &Path, words: &[&str]) {
    outcome(Command::new(program).current_dir(root).args(words)).await.unwrap();
}

/// Puts texts with a new stamp.
async fn correct(cluster: &Cluster, filings: &[Filing]) {
    let stamp = cluster.write("keyword", json!([])).await["commit"].take();
    let ops = Vec::from_iter(filings.iter().map(|filing| filing.put("keyword")));
    cluster.try_write("keyword", json!({"ops": ops, "stamp": stamp, "wait": "searchable"})).await.unwrap();
}

async fn search_all(cluster: &Cluster, extra: Value) -> Value {
    let session = cluster.load(&[]).await;
    cluster.search(with(json!({"session": session, "limit": 100}), extra)).await
}

/// What a restore must carry over: each filing's text or seal, and the hits of each receipt.
async fn contents(cluster: &Cluster, receipts: &Value) -> Value {
    let shown = ids(&search_all(cluster, json!({})).await);
    let session = cluster.load(&[]).await;
    let mut read = cluster.read("keyword", json!({"ids": names(0..COLD.end), "session": session})).await;
    let mut opened = Vec::new();
    for receipt in receipts.as_array().unwrap() {
        opened.push(ids(&cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap()));
    }
    json!({"shown": shown, "documents": read["documents"].take(), "opened": opened})
}

/// The hits, with their scores, now and under the hold.
async fn hits(cluster: &Cluster) -> Value {
    let at = cluster.get("/v1/holds").await.unwrap()["holds"][0]["at"].take();
    json!({
        "newest": search_all(cluster, json!({})).await["hits"].take(),
        "held": cluster.search(json!({"at": at, "limit": 100})).await["hits"].take(),
    })
}

/// Takes the corrected filings out of every list.
fn without_corrected(answer: &Value) -> Value {
    let is_corrected = |it: &Value| CORRECTED.iter().any(|&rank| *it == name(rank) || it["id"] == name(rank));
    match answer {
        Value::Array(items) => items.iter().filter(|it| !is_corrected(it)).map(without_corrected).collect(),
        Value::Object(parts) => parts.iter().map(|(key, it)| (key.clone(), without_corrected(it))).collect(),
        other => other.clone(),
    }
}

async fn assert_has_contents(cluster: &Cluster, record: &Value) {
    let mut found = contents(cluster, &record["receipts"]).await;
    let documents = found["documents"].as_array_mut().unwrap();
    for rank in CORRECTED.into_iter().rev() {
        let document = documents.remove(rank);
        assert_eq!((&document["revision"], &document["text"]), (&json!(1), &Value::Null));
    }
    assert_eq!(found, without_corrected(&record["contents"]));
}

/// The upgrade has destroyed none of them.
async fn assert_corrections_return(cluster: &Cluster, record: &Value) {
    settle(cluster, &CORRECTED, "--public --whole").await.unwrap();
    let found = contents(cluster, &json!([])).await;
    for part in ["shown", "documents"] {
        assert_eq!(found[part], record["contents"][part]);
    }
}

/// Delivers what the cold tombstones, the veils and the rule cover, and one public filing.
async fn assert_seals_bind(cluster: &Cluster) {
    let mut expected = ids(&search_all(cluster, json!({})).await);
    cluster.load(&[filed(COLD, 1, "open"), filed([50], 1, "sealed"), filed([60], 1, "open")].concat()).await;
    correct(cluster, &filed([12, 13, 22, 23], 1, "sealed")).await;
    cluster.load(&filed(0..4, 2, "open")).await;
    expected.push(name(60));
    assert_eq!(ids(&search_all(cluster, json!({})).await), expected);
}

#[tokio::test]
async fn a_long_lived_cluster_opens_whole_with_its_backup_seals_file_and_receipts() {
    for archive in fs::read_dir(archives()).unwrap() {
        let (mut cluster, _turn) = unpack(&archive.unwrap().path()).await;
        let root = cluster.node("log-1").folder.parent().unwrap().to_owned();
        let mut record: Value = fs::read_to_string(root.join(RECORD)).unwrap().parse().unwrap();
        // The release had erased these veiled rows, so nothing of them is withheld.
        for rank in [12, 13] {
            record["contents"]["documents"][rank].as_object_mut().unwrap().remove("veiled");
        }
        // The second time, the files have been written by this version.
        for _ in 0..2 {
            cluster.local.stop().await;
            cluster.start_stopped().await;
            assert_has_contents(&cluster, &record).await;
            assert_eq!(hits(&cluster).await, without_corrected(&record["hits"]));
        }
        assert_corrections_return(&cluster, &record).await;
        assert_seals_bind(&cluster).await;
        cluster.kill_all().await;

        let (restored, _) = create_to_store(PROGRAM, SHAPE).await;
        let seeds = restored.local.layout.seeds();
        run(PROGRAM, &root, &["restore", BACKUP, "--join", &seeds, "--accept-missing-seals"]).await;
        run(PROGRAM, &root, &["open", "--url", &restored.url]).await;
        assert_has_contents(&restored, &record).await;
        assert_corrections_return(&restored, &record).await;
        assert_seals_bind(&restored).await;

        let (moved, _) = create_to_store(PROGRAM, SHAPE).await;
        run(PROGRAM, &root, &["seals", "import", SEALS_FILE, "--url", &moved.url]).await;
        run(PROGRAM, &root, &["open", "--url", &moved.url]).await;
        assert_seals_bind(&moved).await;
    }
}

/// Run at each release, with its program:
/// `STORED_PROGRAM=… STORED_NAME=… cargo test -p tidemark --test cluster store_a_long_life -- --ignored`.
#[tokio::test]
#[ignore = "it adds a file to tests/stored_lives"]
async fn store_a_long_life_of_a_release() {
    let [program, archive_name] = ["STORED_PROGRAM", "STORED_NAME"].map(|name| std::env::var(name).unwrap());
    let (mut cluster, root) = create_with_shards(&program, SHAPE, 3).await;
    let (url, seeds) = (cluster.url.clone(), cluster.local.layout.seeds());
    let by_gateway = async |words: &[&str]| run(&program, &root, &[words, &["--url", &url]].concat()).await;
    let by_log = async |words: &[&str]| run(&program, &root, &[words, &["--join", &seeds]].concat()).await;
    let cite = async || search_all(&cluster, json!({"receipt": true})).await["receipt"].take();
    let veil_four_and_correct_two = async |first: usize| {
        correct(&cluster, &filed(first..first + 4, 1, "sealed")).await;
        correct(&cluster, &[first, first + 1].map(redacted)).await;
    };

    cluster.load(&[filed(0..4, 1, "sealed"), filed(4..40, 1, "open")].concat()).await;
    let before_seals = cite().await;
    cluster.write("keyword", deletes(COLD.chain(4..6), 1)).await;
    by_gateway(&["seal", "--where", "docket=sealed", "--forever", "--yes"]).await;
    veil_four_and_correct_two(10).await;
    by_gateway(&["erase", "--wait"]).await;
    cluster.post("/v1/holds", json!({"ttl_seconds": 315_000_000})).await.unwrap();
    cluster.load(&filed(30..35, 2, "open")).await;
    by_log(&["admin", "split", "--by", "2", "--wait"]).await;
    veil_four_and_correct_two(20).await;
    let has_cold_tombstones = |shard: &str| {
        let files = fs::read_dir(root.join(shard).join("store/tombstones")).into_iter().flatten().flatten();
        files.map(|file| file.path()).any(|path| path.extension().is_some_and(|it| it == "tombstones"))
    };
    let are_cold = async || ["shard-2", "shard-3"].into_iter().all(has_cold_tombstones).then_some(());
    eventually("both new partitions have cold tombstones", are_cold).await;
    // Commits enough for Raft to save the state that has the rule.
    while !root.join("log-1/raft/keyword/snapshot").exists() {
        cluster.write("keyword", deletes([68], 1)).await;
    }
    by_log(&["backup", "create", BACKUP]).await;
    by_gateway(&["seals", "export", SEALS_FILE]).await;

    let receipts = json!([before_seals, cite().await]);
    let contents = contents(&cluster, &receipts).await;
    let veiled = contents["documents"].as_array().unwrap().iter().filter(|it| it["veiled"] == true);
    assert_eq!(Vec::from_iter(veiled.map(|it| it["id"].as_str().unwrap())), names([12, 13, 22, 23]));
    let record = json!({"receipts": receipts, "contents": contents, "hits": hits(&cluster).await});
    fs::write(root.join(RECORD), record.to_string()).unwrap();
    cluster.local.stop().await;
    let file = fs::File::create_new(archives().join(format!("{archive_name}.tar.zst"))).unwrap();
    zstd::stream::copy_encode(&pack(&cluster, &root).into_inner().unwrap()[..], file, 19).unwrap();
}
