//! A cluster that may have lost seals, or is half restored, shows analysts nothing until it is opened.

use std::time::Duration;

use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions};
use tidemark_gateway::keys::{self, Role};
use tokio::process::Command;

use crate::harness::*;

fn command(gateway: &Gateway, words: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(words).env("TIDEMARK_URL", &gateway.url).kill_on_drop(true);
    command
}

async fn run(gateway: &Gateway, words: &[&str]) -> String {
    outcome(&mut command(gateway, words)).await.unwrap()
}

pub async fn open(gateway: &Gateway) {
    run(gateway, &["open"]).await;
}

fn join(cluster: &Cluster) -> String {
    format!("--join={}", cluster.local.layout.seeds())
}

/// Goes on with `log-1` alone.
async fn force_recovery(cluster: &mut Cluster) -> String {
    for name in ["log-2", "log-3"] {
        cluster.node(name).kill().await;
    }
    let survivor = format!("--join={}", cluster.node("log-1").plan.address);
    run(cluster, &["admin", "force-recovery", "--accept-data-loss", &survivor]).await
}

async fn assert_closed(gateway: &Gateway, receipt: &Value, remedy: &str) {
    let refusals = [
        gateway.try_search(json!({})).await,
        gateway.get(&format!("/v1/documents/{}", name(1))).await,
        gateway.post("/v1/receipts/open", json!({"receipt": receipt})).await,
        gateway.get("/readyz").await,
    ];
    refusals.into_iter().for_each(|refused| refused.unwrap_err().assert(503, "unavailable", remedy));
}

#[tokio::test]
async fn after_a_forced_recovery_seals_and_writes_work_but_analysts_wait_for_the_opening() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    let key = keys::create(&path, "analyst", &[Role::Search]).unwrap();
    let mut cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..3)).await;
    let receipt = cluster.search(json!({"receipt": true, "session": session})).await["receipt"].take();
    let gateway = cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={}", path.display()));
    gateway.start().unwrap();
    let url = gateway.url().unwrap();
    let client = Client::new(&ClientOptions { key: Some(key), ..ClientOptions::new([&url]) }).unwrap();
    let analyst = Gateway { client, url };
    analyst.client.wait_until_ready(PATIENCE).await.unwrap();
    let gateway_1 = Gateway::new(cluster.node("gateway-1").url().unwrap());

    let said = force_recovery(&mut cluster).await;
    assert!(said.contains("`tidemark open`"), "{said}");
    assert_closed(&gateway_1, &receipt, "`tidemark open`").await;
    assert_closed(&analyst, &receipt, "`tidemark open`").await;
    for refused in [
        analyst.post("/v1/indexes/keyword/read", json!({"ids": [name(1)]})).await,
        analyst.post("/v1/indexes/keyword/list", json!({"filter": {"court": "any"}})).await,
        analyst.get("/v1/indexes/dense/missing").await,
    ] {
        refused.unwrap_err().assert(503, "unavailable", "`tidemark open`");
    }
    let since = gateway_1.get("/v1/status").await.unwrap()["closed"]["since"].take();
    let opening = json!({"since": since});
    analyst.post("/v1/open", opening.clone()).await.unwrap_err().assert(403, "forbidden", "admin");
    let late_copy = gateway_1.post("/v1/open", json!({"since": "2020-01-01T00:00:00Z"})).await;
    late_copy.unwrap_err().assert(400, "invalid_request", "`tidemark open`");

    run(&gateway_1, &["seal", &name(0), "--forever"]).await;
    run(&gateway_1, &["seal", "--where", "court=none", "--forever", "--yes"]).await;
    let session = gateway_1.load(&ranked([3])).await;
    assert_closed(&analyst, &receipt, "`tidemark open`").await;
    open(&gateway_1).await;
    assert_eq!(ids(&analyst.search(json!({"session": session})).await), names(1..4));
    gateway_1.post("/v1/open", opening).await.unwrap();
    let audit = std::fs::read_to_string(&cluster.node("gateway-1").log_file).unwrap();
    assert!(audit.lines().any(|line| line.contains("open the cluster") && line.contains("opened")));
}

#[tokio::test]
async fn a_restore_keeps_analysts_out_until_it_ends_and_then_if_seals_may_be_missing() {
    let folder = tempfile::tempdir().unwrap();
    let backup = folder.path().to_str().unwrap();
    let old = Cluster::start().await;
    let session = old.load(&ranked(0..3)).await;
    let receipt = old.search(json!({"receipt": true, "session": session})).await["receipt"].take();
    run(&old, &["backup", "create", backup, &join(&old)]).await;
    drop(old);

    // The restore waits for these shards, so it is killed before its end.
    let mut new = Cluster::start_with(SETTINGS, |node| {
        if node.plan.name.starts_with("shard") {
            node.arguments.push("--apply-delay=token=2s".into());
        }
    })
    .await;
    let restore = ["restore", backup, "--accept-missing-seals", &join(&new)];
    let mut first = command(&new, &restore).spawn().unwrap();
    eventually("the restore begins", async || new.get("/readyz").await.err()).await;
    first.kill().await.unwrap();
    assert_closed(&new, &receipt, "until its restore ends").await;
    assert!(outcome(&mut command(&new, &["open"])).await.unwrap_err().contains("until its restore ends"));

    assert!(run(&new, &restore).await.contains("`tidemark open`"));
    new.kill_all().await;
    new.start_stopped().await;
    assert_closed(&new, &receipt, "`tidemark open`").await;
    open(&new).await;
    assert_eq!(ids(&new.search(json!({})).await), names(0..3));
}

#[tokio::test]
async fn after_a_forced_recovery_an_inherited_receipt_withholds_what_the_cluster_does_not_hold() {
    let folder = tempfile::tempdir().unwrap();
    let backup = folder.path().to_str().unwrap();
    let old = Cluster::start().await;
    old.load(&ranked([0])).await;
    run(&old, &["backup", "create", backup, &join(&old)]).await;
    let session = old.load(&ranked([1])).await;
    let receipt = old.search(json!({"receipt": true, "session": session})).await["receipt"].take();
    let mut new = Cluster::start().await;
    let seals_from = format!("--seals-from={}", old.local.layout.seeds());
    run(&new, &["restore", backup, &seals_from, &join(&new)]).await;
    drop(old);
    let withheld = async |cluster: &Cluster| {
        let open = async || cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.ok();
        eventually("the receipt opens", open).await["withheld"].take()
    };
    assert_eq!(withheld(&new).await, json!([]));

    force_recovery(&mut new).await;
    open(&new).await;
    assert_eq!(withheld(&new).await, json!([2]));
}

#[tokio::test]
async fn a_wait_for_an_erasure_fails_if_a_forced_recovery_loses_it() {
    let settings =
        tidemark_wire::map::Settings { retention_ms: 1000, partitions: 2, replicas: 1, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    run(&cluster, &["erase", "--wait", "--yes"]).await;
    // Without one partition's shard, the second erasure can't finish. The other's answers for the fence.
    for name in ["shard-1", "log-1"] {
        cluster.node(name).kill().await;
    }
    eventually("the others take writes", async || {
        cluster.try_write("keyword", json!({"ops": deletes([0], 1)})).await.ok()
    })
    .await;
    let mut erase = command(&cluster, &["erase", "--wait", "--yes"]);
    let erase = tokio::spawn(async move { outcome(&mut erase).await });
    eventually("the second erasure begins", async || {
        cluster.get("/v1/erasures/latest").await.ok().filter(|latest| latest["number"] == 2)
    })
    .await;
    // For the command to get its own answer.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for name in ["log-2", "log-3"] {
        cluster.node(name).kill().await;
    }
    cluster.node("log-1").start().unwrap();
    let [survivor, off] = ["log-1", "shard-1"].map(|name| cluster.node(name).plan.address.clone());
    run(&cluster, &["admin", "force-recovery", "--accept-data-loss", "--join", &survivor, "--without", &off])
        .await;
    let complaint = erase.await.unwrap().unwrap_err();
    assert!(complaint.contains("has lost erasure 2"), "{complaint}");
}
