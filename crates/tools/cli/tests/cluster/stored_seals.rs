//! A release's rules, receipts, erasure and waiver still hold, in its stored cluster and in a restore of its backup.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{
    deciding::{make_rule, settle},
    harness::*,
    seals::shown,
    upgrades::{create_to_store, pack, unpack},
};

const RECORD: &str = "record.json";
const BACKUP: &str = "backup";

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_seals")
}

fn in_docket(rank: usize, docket: &str) -> Filing {
    Filing { fields: json!({"docket": docket, "filed": "2019-03-04"}), ..Filing::ranked(rank) }
}

/// What a backup carries too.
async fn carried(cluster: &Cluster, receipt: &Value) -> Value {
    let session = cluster.load(&[]).await;
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap();
    let rules = cluster.get("/v1/seal-rules").await.unwrap()["rules"].take();
    json!({
        "shown": ids(&cluster.search(json!({"session": session, "limit": 100})).await),
        "opened": [opened["hits"], opened["withheld"]],
        "filters": Vec::from_iter(rules.as_array().unwrap().iter().map(|rule| &rule["filter"])),
    })
}

/// What only the cluster has.
async fn kept(cluster: &Cluster) -> Value {
    let hold = cluster.get("/v1/holds").await.unwrap()["holds"][0].take();
    let erasure = cluster.get("/v1/erasures/latest").await.unwrap();
    let missing = cluster.get("/v1/indexes/token/missing").await.unwrap();
    json!({
        "held": cluster.search(json!({"at": hold["at"], "limit": 100, "snippets": true})).await["hits"],
        "label": hold["label"],
        // The cluster begins more erasures by itself, once this one is old.
        "has_erased": erasure["number"].as_u64() >= Some(1),
        "missing": missing["documents"],
    })
}

async fn assert_rule_seals_arrivals(cluster: &Cluster) {
    let session = cluster.load(&[in_docket(90, "sealed"), in_docket(91, "open")]).await;
    let shown = ids(&cluster.search(json!({"session": session, "limit": 100})).await);
    assert!(!shown.contains(&name(90)) && shown.contains(&name(91)), "{shown:?}");
}

#[tokio::test]
async fn a_releases_rules_receipts_and_erasure_hold_in_its_cluster_and_its_backup() {
    for archive in fs::read_dir(archives()).unwrap() {
        let (mut cluster, _turn) = unpack(&archive.unwrap().path()).await;
        let root = cluster.node("log-1").folder.parent().unwrap().to_owned();
        let record: Value = fs::read_to_string(root.join(RECORD)).unwrap().parse().unwrap();
        // The second time, the files have been written by this version.
        for _ in 0..2 {
            cluster.local.stop().await;
            cluster.start_stopped().await;
            assert_eq!(carried(&cluster, &record["receipt"]).await, record["carried"]);
            assert_eq!(kept(&cluster).await, record["kept"]);
        }

        let restored = Cluster::start().await;
        let mut restore = Command::new(PROGRAM);
        restore.arg("restore").arg(root.join(BACKUP)).args(["--join", &restored.local.layout.seeds()]);
        outcome(restore.args(["--seals-from", &cluster.local.layout.seeds()])).await.unwrap();
        assert_eq!(carried(&restored, &record["receipt"]).await, record["carried"]);
        assert_rule_seals_arrivals(&restored).await;
        assert_rule_seals_arrivals(&cluster).await;
        cluster.kill_all().await;
    }
}

/// The backup is of 0.3.0. Two of its filings pass through a rule's docket under their own revisions.
#[tokio::test]
async fn a_backup_without_stamps_that_follows_a_rule_and_a_release_shows_what_its_cluster_does() {
    let (mut cluster, _turn) = unpack(&archives().join("34e5082.tar.zst")).await;
    let backup = cluster.node("log-1").folder.with_file_name(BACKUP);
    cluster.start_stopped().await;
    let before = shown(&cluster).await;
    make_rule(&cluster, "wrong", "--forever").await;
    for docket in ["wrong", "open"] {
        let stamp = cluster.write("keyword", json!([])).await["commit"].take();
        let ops = [10, 11].map(|rank| in_docket(rank, docket).put("keyword"));
        cluster.try_write("keyword", json!({"ops": ops, "stamp": stamp})).await.unwrap();
    }
    settle(&cluster, &[10], "--public --whole").await.unwrap();
    let expected = Vec::from_iter(before.iter().filter(|id| **id != name(11)).cloned());
    assert!(expected.contains(&name(10)) && expected.len() < before.len());
    assert_eq!(shown(&cluster).await, expected);

    let restored = Cluster::start().await;
    for (words, cluster) in [
        (["backup", "follow", "--once"].as_slice(), &cluster),
        (&["restore", "--accept-missing-seals"], &restored),
    ] {
        let seeds = cluster.local.layout.seeds();
        outcome(Command::new(PROGRAM).args(words).arg(&backup).args(["--join", &seeds])).await.unwrap();
    }
    crate::closure::open(&restored).await;
    assert_eq!(shown(&restored).await, expected);
    settle(&restored, &[11], "--public --whole").await.unwrap();
    assert_eq!(shown(&restored).await, before);
    cluster.kill_all().await;
}

/// Run at each release, with its program:
/// `STORED_PROGRAM=… STORED_NAME=… cargo test -p tidemark --test cluster store_seals -- --ignored`.
#[tokio::test]
#[ignore = "it adds a file to tests/stored_seals"]
async fn store_seals_of_a_release() {
    let [program, archive_name] = ["STORED_PROGRAM", "STORED_NAME"].map(|name| std::env::var(name).unwrap());
    let settings = Settings { partitions: 1, retention_ms: 5000, ..SETTINGS };
    let (mut cluster, root) = create_to_store(&program, settings).await;
    let run = async |words: &[&str]| outcome(Command::new(&program).args(words)).await.unwrap();

    let docket = |rank| if rank % 10 == 3 { "sealed" } else { "open" };
    let session = cluster.load(&Vec::from_iter((0..40).map(|rank| in_docket(rank, docket(rank))))).await;
    let cited = json!({"session": session, "receipt": true, "snippets": true, "limit": 20});
    let receipt = cluster.search(cited).await["receipt"].take();
    cluster.write("dense", deletes([1], 1)).await;
    let rule = json!({"filter": {"docket": "sealed", "filed": {"gte": "2019"}}});
    while cluster.post("/v1/seal-rules", rule.clone()).await.unwrap()["rule"]["swept"] != true {}
    run(&["erase", "--wait", "--url", &cluster.url]).await;

    let session = cluster.load_into(&["keyword", "dense"], &[in_docket(50, "open")]).await;
    let at = commits(&cluster.search(json!({"session": session})).await);
    let hold = json!({"at": at, "ttl_seconds": 315_000_000, "label": "Doe v. Roe"});
    cluster.post("/v1/holds", hold).await.unwrap();
    run(&["staleness", "waive", "token", "--reason", "lost", "--url", &cluster.url]).await;
    cluster.load(&[Filing { revision: 2, ..in_docket(7, "moved") }]).await;
    let backup = root.join(BACKUP);
    run(&["backup", "create", backup.to_str().unwrap(), "--join", &cluster.local.layout.seeds()]).await;
    // A restore learns this seal from the cluster alone.
    cluster.write("token", deletes([5], 1)).await;
    // Commits enough for Raft to save the state that has the rule, the hold and the erasure.
    while !root.join("log-1/raft/keyword/snapshot").exists() {
        cluster.write("keyword", deletes([68], 1)).await;
    }
    let record = json!({
        "receipt": receipt, "carried": carried(&cluster, &receipt).await, "kept": kept(&cluster).await,
    });
    fs::write(root.join(RECORD), record.to_string()).unwrap();
    cluster.local.stop().await;

    let archive = pack(&cluster, &root);
    let file = fs::File::create_new(archives().join(format!("{archive_name}.tar.zst"))).unwrap();
    zstd::stream::copy_encode(&archive.into_inner().unwrap()[..], file, 19).unwrap();
}
