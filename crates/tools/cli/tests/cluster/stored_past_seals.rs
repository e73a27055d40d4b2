//! A release's `--through` seals and lifted rules bind as they did: in its stored cluster, in restores of its
//! backups, and in a cluster that imports its seals file. The release itself recorded each outcome.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{
    harness::*,
    upgrades::{create_to_store, pack, unpack},
};

const RECORD: &str = "record.json";
const BACKUP_BEFORE_SEALS: &str = "backup-before";
const BACKUP_AFTER_SEALS: &str = "backup-after";
const SEALS_FILE: &str = "seals.jsonl";
const SHAPE: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 5000, ..SETTINGS };

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_past_seals")
}

/// A filing's last digit chooses its docket, which is named for how it will be sealed.
fn filed(rank: usize) -> Filing {
    let docket = match rank % 10 {
        2 => "through",
        3 => "forever",
        4 => "lifted",
        _ => "public",
    };
    Filing { fields: json!({"docket": docket}), ..Filing::ranked(rank) }
}

/// These leave their dockets so early that only a receipt and a backup have the revisions that match.
fn moved() -> [Filing; 3] {
    [12, 13, 14].map(|rank| Filing { revision: 2, fields: json!({"docket": "public"}), ..filed(rank) })
}

/// These enter the dockets once their seals have ended, so they are public.
fn latecomers(revision: u64) -> [Filing; 2] {
    [42, 44].map(|rank| Filing { revision, ..filed(rank) })
}

/// Runs a command in the stored cluster's folder.
async fn run(program: &str, root: &Path, words: &[&str]) {
    outcome(Command::new(program).current_dir(root).args(words)).await.unwrap();
}

/// The filings that a search shows, and the hits that each receipt shows.
async fn seen(cluster: &Cluster, receipts: &[Value]) -> Value {
    let session = cluster.load(&[]).await;
    let shown = ids(&cluster.search(json!({"session": session, "limit": 100})).await);
    let mut opened = Vec::new();
    for receipt in receipts {
        opened.push(ids(&cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap()));
    }
    json!({"shown": shown, "opened": opened})
}

/// What is seen in the stored cluster, and in each kind of cluster that `program` makes from it.
async fn outcomes(program: &str, cluster: &Cluster, root: &Path, receipts: &[Value]) -> Value {
    let restore = async |words: &[&str]| {
        let (new, _) = create_to_store(program, SHAPE).await;
        run(program, root, &[&["restore", "--join", &new.local.layout.seeds()], words].concat()).await;
        run(program, root, &["open", "--url", &new.url]).await;
        seen(&new, receipts).await
    };
    let import = async {
        let (new, _) = create_to_store(program, SHAPE).await;
        run(program, root, &["seals", "import", SEALS_FILE, "--url", &new.url]).await;
        let unedited = (0..40).filter(|rank| !(12..=14).contains(rank)).map(filed);
        new.load(&Vec::from_iter(unedited.chain(moved()).chain(latecomers(2)).chain([filed(53)]))).await;
        run(program, root, &["open", "--url", &new.url]).await;
        // An earlier release's file does not say that this filing came after the lift.
        if new.get("/v1/doubts").await.is_ok_and(|page| page["filings"] != json!([])) {
            crate::deciding::release(&new, &[44]).await;
        }
        seen(&new, &[]).await
    };
    let seeds = cluster.local.layout.seeds();
    json!({
        "stored": seen(cluster, receipts).await,
        "restored from before": restore(&[BACKUP_BEFORE_SEALS, "--seals-from", &seeds]).await,
        "restored from after": restore(&[BACKUP_AFTER_SEALS, "--accept-missing-seals"]).await,
        "imported": import.await,
    })
}

#[tokio::test]
async fn a_releases_past_seals_bind_its_receipts_backups_and_seals_file() {
    for archive in fs::read_dir(archives()).unwrap() {
        let (mut cluster, _turn) = unpack(&archive.unwrap().path()).await;
        let root = cluster.node("log-1").folder.parent().unwrap().to_owned();
        let mut record: Value = fs::read_to_string(root.join(RECORD)).unwrap().parse().unwrap();
        // The first backup has these in dockets that were sealed for ever, which now withholds their later revisions too.
        let cited = record["outcomes"]["restored from before"]["opened"][1].as_array_mut().unwrap();
        cited.retain(|id| *id != name(13) && *id != name(14));
        let receipts = record["receipts"].as_array().unwrap();
        cluster.start_stopped().await;
        assert_eq!(seen(&cluster, receipts).await, record["outcomes"]["stored"]);

        // From here on, the files have been written by this version.
        cluster.local.stop().await;
        cluster.start_stopped().await;
        for (kind, outcome) in outcomes(PROGRAM, &cluster, &root, receipts).await.as_object().unwrap() {
            assert_eq!(*outcome, record["outcomes"][kind], "{kind}");
        }
        cluster.kill_all().await;
    }
}

/// Run at each release, with its program:
/// `STORED_PROGRAM=… STORED_NAME=… cargo test -p tidemark --test cluster store_past_seals -- --ignored`.
#[tokio::test]
#[ignore = "it adds a file to tests/stored_past_seals"]
async fn store_past_seals_of_a_release() {
    let [program, archive_name] = ["STORED_PROGRAM", "STORED_NAME"].map(|name| std::env::var(name).unwrap());
    let (mut cluster, root) = create_to_store(&program, SHAPE).await;
    let url = cluster.url.clone();
    let seeds = cluster.local.layout.seeds();
    let command = async |words: &[&str]| run(&program, &root, &[words, &["--url", &url]].concat()).await;
    let back_up = async |folder| run(&program, &root, &["backup", "create", folder, "--join", &seeds]).await;
    let cite = async |session: Value| {
        cluster.search(json!({"session": session, "receipt": true, "limit": 100})).await["receipt"].take()
    };

    let before_seals = cite(cluster.load(&Vec::from_iter((0..40).map(filed))).await).await;
    back_up(BACKUP_BEFORE_SEALS).await;
    let session = cluster.load(&moved()).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;

    command(&["seal", "--where", "docket=through", "--through", "1", "--yes"]).await;
    command(&["seal", "--where", "docket=lifted", "--forever", "--yes"]).await;
    let rule = cluster.get("/v1/seal-rules").await.unwrap()["rules"][0]["id"].take();
    command(&["seals", "lift", rule.as_str().unwrap()]).await;
    command(&["erase", "--wait"]).await;
    // Commits enough for Raft to save the state that has these seals. Only its log has the next one.
    while !root.join("log-1/raft/keyword/snapshot").exists() {
        cluster.write("keyword", deletes([68], 1)).await;
    }
    command(&["seal", "--where", "docket=forever", "--forever", "--yes"]).await;
    let after_seals = cite(cluster.load(&latecomers(1)).await).await;
    cluster.load(&latecomers(2)).await;
    back_up(BACKUP_AFTER_SEALS).await;
    command(&["seals", "export", SEALS_FILE]).await;

    let receipts = [before_seals, after_seals];
    let outcomes = outcomes(&program, &cluster, &root, &receipts).await;
    fs::write(root.join(RECORD), json!({"receipts": receipts, "outcomes": outcomes}).to_string()).unwrap();
    cluster.local.stop().await;
    let file = fs::File::create_new(archives().join(format!("{archive_name}.tar.zst"))).unwrap();
    zstd::stream::copy_encode(&pack(&cluster, &root).into_inner().unwrap()[..], file, 19).unwrap();
}
