//! Marked filings are sealed amid holds, lagging fleets and two upgrades, and are then in no file and no answer.
//!
//! The stored cluster was begun by 0.1.0, which made centroids of some of its marked filings and then sealed those.
//! 0.2.0 added more, and this version adds the rest.

use std::{
    collections::BTreeSet,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tidemark_local::LocalCluster;
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{
    harness::*,
    marks::{DIMS, Marked, traces},
    upgrades::{create_to_store, pack, unpack},
};

const SHAPE: Settings = Settings {
    partitions: 1,
    replicas: 1,
    dense_dims: DIMS as u16,
    token_dims: DIMS as u16,
    retention_ms: 2000,
    ..SETTINGS
};
/// The marked filings that each version puts. The last of all is never sealed, and shows that marks can still be found.
const OF_0_1_0: Range<u64> = 0..12;
const OF_0_2_0: Range<u64> = 12..15;
const OF_THIS: Range<u64> = 15..19;
const BEFORE_SEALS: &str = "before 0.1.0's seals";
const AFTER_SEALS: &str = "after 0.1.0's seals";

fn archive() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/marked/a9b040c.tar.zst")
}

fn marked(numbers: Range<u64>) -> Vec<Marked> {
    numbers.map(Marked::new).collect()
}

async fn deliver(gateway: &Gateway, indexes: &[&str], filings: &[Marked]) {
    for index in indexes {
        let ops = Vec::from_iter(filings.iter().map(|filing| filing.put(index)));
        gateway.try_write(index, json!({"ops": ops, "wait": "searchable"})).await.unwrap();
    }
}

async fn hold(gateway: &Gateway, label: &str) -> Value {
    let search = json!({"text": "immunity", "session": gateway.load(&[]).await, "timeout_ms": 30_000});
    let at = commits(&gateway.post("/v1/search", search).await.unwrap());
    gateway.post("/v1/holds", json!({"at": at, "ttl_seconds": 315_000_000, "label": label})).await.unwrap()
}

async fn holds(gateway: &Gateway) -> Vec<Value> {
    gateway.get("/v1/holds").await.unwrap()["holds"].as_array().unwrap().clone()
}

async fn run(gateway: &Gateway, words: &[&str]) -> Result<String, String> {
    // A stored cluster has the same id in every run, so a lasting cache would have an earlier run's decisions.
    let cache = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    outcome(command.args(words).env("TIDEMARK_URL", &gateway.url).env("TIDEMARK_CACHE", cache.path())).await
}

fn root(cluster: &mut Cluster) -> PathBuf {
    cluster.node("log-1").folder.parent().unwrap().to_owned()
}

/// Whether the nodes of a role have every kind of mark of each filing.
fn has_all_marks(filings: &[Marked], root: &Path, role: &str) -> bool {
    let found = traces(filings, root).into_iter().filter(|trace| trace.file.starts_with(role));
    BTreeSet::from_iter(found.map(|trace| (trace.id, trace.kind))).len()
        == filings.len() * Marked::IN_FILES.len()
}

/// Also asks at each hold.
async fn assert_only_shown(gateway: &Gateway, unsealed: &Marked, sealed: &[Marked], when: &str) {
    assert_eq!(unsealed.shown_by(gateway, None).await, Marked::IN_ANSWERS, "{when}");
    let holds = holds(gateway).await;
    for at in holds.iter().map(|hold| Some(&hold["at"])).chain([None]) {
        let shown = futures::future::join_all(sealed.iter().map(|filing| filing.shown_by(gateway, at))).await;
        assert!(shown.iter().all(Vec::is_empty), "{when}, at {at:?}: {shown:?}");
    }
}

async fn assert_withheld(gateway: &Gateway, receipt: &Value, unsealed: &Marked, sealed: &[Marked]) {
    let opened = gateway.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap();
    assert!(unsealed.is_named_in(&opened) && !sealed.iter().any(|it| it.is_named_in(&opened)), "{opened}");
}

#[tokio::test]
async fn sealed_filings_are_in_no_file_after_an_erasure_and_in_no_answer_wherever_the_cluster_is_carried() {
    let (mut cluster, _turn) = unpack(&archive()).await;
    let (root, folder) = (root(&mut cluster), tempfile::tempdir().unwrap());
    let [backup, seals] = ["backup", "seals"].map(|name| folder.path().join(name).display().to_string());
    let (join, all) = (cluster.local.layout.seeds(), marked(0..OF_THIS.end));
    let (unsealed, sealed) = all.split_last().unwrap();
    let [by_command, by_rule, by_dense, by_keyword, by_token, late] = &sealed[OF_0_2_0.start as usize..]
    else {
        unreachable!()
    };

    // Every mark can be found, in the answers and in the files. 0.1.0's seals erased nothing.
    cluster.start_stopped().await;
    deliver(&cluster, &INDEXES, &[by_keyword, by_token, unsealed].map(Marked::clone)).await;
    for filing in [by_command, by_rule, by_dense, by_keyword, by_token] {
        assert_eq!(filing.shown_by(&cluster, None).await, Marked::IN_ANSWERS);
    }
    let cited = json!({"text": "informant", "snippets": true, "receipt": true, "timeout_ms": 30_000});
    let mut cited = cluster.post("/v1/search", cited).await.unwrap();
    assert!(by_command.is_named_in(&cited) && by_token.is_named_in(&cited));
    let receipt = cited["receipt"].take();
    run(&cluster, &["backup", "create", &backup, "--join", &join]).await.unwrap();
    hold(&cluster, "before this version's seals").await;
    let has_every_mark = async || has_all_marks(&all[..all.len() - 2], &root, "shard").then_some(());
    eventually("the marks are in the shard's files", has_every_mark).await;

    // The dense and token fleets lag: one filing reaches them after its seal, and they are never told of the others'.
    deliver(&cluster, &INDEXES[..1], std::slice::from_ref(late)).await;
    run(&cluster, &["seal", &by_command.id, "--forever"]).await.unwrap();
    let rule = format!("docket={}", by_rule.docket);
    run(&cluster, &["seal", "--where", &rule, "--forever", "--yes"]).await.unwrap();
    assert_eq!(
        by_rule.shown_by(&cluster, None).await,
        ["list"],
        "a writer's list of past revisions has its id"
    );
    run(&cluster, &["seals", "settle", &by_rule.id, "--sealed"]).await.unwrap();
    cluster.write("keyword", [by_keyword.delete(), late.delete()]).await;
    cluster.write("dense", [by_dense.delete()]).await;
    cluster.write("token", [by_token.delete()]).await;
    deliver(&cluster, &INDEXES[1..], std::slice::from_ref(late)).await;
    assert_only_shown(&cluster, unsealed, sealed, "once sealed").await;
    // This hold sees the rows that the lagging indexes still have, but none that is in its scores.
    cluster.write("keyword", Vec::from_iter(sealed.iter().map(Marked::delete))).await;
    let later_hold = hold(&cluster, "after all seals").await;
    assert!(has_all_marks(std::slice::from_ref(late), &root, "log"));

    let old_hold = holds(&cluster).await.into_iter().find(|hold| hold["label"] == AFTER_SEALS).unwrap();
    let replay = json!({"vector": vec![-1; DIMS], "at": old_hold["at"], "timeout_ms": 30_000});
    let replay = async || cluster.post("/v1/search", replay.clone()).await.unwrap()["hits"].take();
    let held_hits = replay().await;
    let erase = async {
        // No hold is ended for its codebook, and no success is claimed while that is kept.
        let listed: Value = run(&cluster, &["erase", "--dry-run", "--json"]).await.unwrap().parse().unwrap();
        assert_eq!(listed["holds"].as_array().unwrap().len(), 3, "{listed}");
        assert_eq!(listed["doubted_holds"][0]["id"], old_hold["id"]);
        let said = run(&cluster, &["erase", "--wait", "--yes"]).await.unwrap_err();
        assert!(said.contains("release the holds that keep it"), "{said}");
        let erasure = cluster.get("/v1/erasures/latest").await.unwrap();
        assert_eq!(erasure["doubted_holds"], listed["doubted_holds"]);
        assert_eq!(replay().await, held_hits);
        let left = traces(sealed, &root);
        assert!(!left.is_empty() && left.iter().all(|trace| trace.file.ends_with(".codebook")), "{left:?}");

        cluster.delete(&format!("/v1/holds/{}", old_hold["id"].as_str().unwrap())).await.unwrap();
        run(&cluster, &["erase", "--status", "--wait"]).await.unwrap();
        assert_eq!(Vec::from_iter(holds(&cluster).await.iter().map(|it| &it["id"])), [&later_hold["id"]]);
    };
    let restore = async {
        let new = Cluster::start_with(SHAPE, |_| {}).await;
        let restore = ["restore", &backup, "--join", &new.local.layout.seeds(), "--seals-from", &join];
        run(&new, &restore).await.unwrap();
        assert_only_shown(&new, unsealed, sealed, "after a restore").await;
        assert_withheld(&new, &receipt, unsealed, sealed).await;
    };
    let import = async {
        let new = Cluster::start_with(SHAPE, |_| {}).await;
        deliver(&new, &INDEXES[..2], &all).await;
        run(&cluster, &["seals", "export", &seals]).await.unwrap();
        run(&new, &["seals", "import", &seals]).await.unwrap();
        deliver(&new, &INDEXES, &all).await;
        assert_only_shown(&new, unsealed, sealed, "after an import").await;
    };
    tokio::join!(erase, restore, import);

    assert_eq!(traces(sealed, &root), BTreeSet::new());
    assert!(has_all_marks(std::slice::from_ref(unsealed), &root, "shard"));
    assert_only_shown(&cluster, unsealed, sealed, "after the erasure").await;

    for name in ["log-2", "log-3"] {
        cluster.node(name).kill().await;
    }
    let survivor = cluster.node("log-1").plan.address.clone();
    run(&cluster, &["admin", "force-recovery", "--accept-data-loss", "--join", &survivor]).await.unwrap();
    run(&cluster, &["open"]).await.unwrap();
    deliver(&cluster, &INDEXES, &all).await;
    assert_only_shown(&cluster, unsealed, sealed, "after a recovery").await;
    assert_withheld(&cluster, &receipt, unsealed, sealed).await;
}

/// `RELEASED=… TIDEMARK_0_2_0=… cargo test -p tidemark --test cluster store_marked -- --ignored`, with the programs of
/// 0.1.0 and 0.2.0.
#[tokio::test]
#[ignore = "it makes the file in tests/marked"]
async fn store_marked_filings() {
    let [first, second] = ["RELEASED", "TIDEMARK_0_2_0"].map(|name| std::env::var(name).unwrap());
    let (mut cluster, root) = create_to_store(&first, SHAPE).await;
    let old = marked(OF_0_1_0);
    deliver(&cluster, &INDEXES, &old).await;
    // Enough for a codebook. They lie close together, so a marked vector that seeds a cell stays alone in it.
    let random = &mut StdRng::seed_from_u64(1);
    for first in (0..17_000).step_by(1000) {
        let put = |number| {
            let vector = Vec::from_iter((0..DIMS).map(|_| random.random_range(-4..=-2)));
            json!({"op": "put", "id": name(number), "revision": 1, "vector": vector})
        };
        cluster.write("dense", Vec::from_iter((first..first + 1000).map(put))).await;
    }
    let is_copied = async || traces(&old, &root).into_iter().find(|trace| trace.file.ends_with(".codebook"));
    eventually("a centroid copies a marked vector", is_copied).await;
    hold(&cluster, BEFORE_SEALS).await;
    cluster.write("keyword", Vec::from_iter(old.iter().map(Marked::delete))).await;
    hold(&cluster, AFTER_SEALS).await;

    cluster.local.stop().await;
    let http = [cluster.url.trim_start_matches("http://").to_owned()];
    cluster.local = LocalCluster::new(Path::new(&second), &root, cluster.local.layout.clone(), &http);
    cluster.start_stopped().await;
    deliver(&cluster, &INDEXES, &marked(OF_0_2_0)).await;
    hold(&cluster, "under 0.2.0").await;
    // Long enough for the move to 0.2.0's codebook.
    tokio::time::sleep(std::time::Duration::from_secs(20)).await;
    cluster.local.stop().await;

    let packed = pack(&cluster, &root).into_inner().unwrap();
    zstd::stream::copy_encode(&packed[..], fs::File::create(archive()).unwrap(), 22).unwrap();
}
