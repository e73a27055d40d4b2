//! `tidemark erase` on real processes and disks. The simulation's tests look deeper into the files.

use std::path::Path;

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::harness::*;

const NAME: &str = "the informant is Quillfeather";

fn has_the_name(folder: &Path) -> bool {
    let has = |bytes: &Vec<u8>| bytes.windows(NAME.len()).any(|window| window == NAME.as_bytes());
    files_under(folder).values().any(has)
}

#[tokio::test]
async fn the_command_lists_the_holds_that_it_ends_and_names_a_node_that_is_away() {
    let settings = Settings { partitions: 1, replicas: 3, retention_ms: 2000, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    let url = cluster.url.clone();
    let erase = async |options: &[&str]| {
        outcome(Command::new(PROGRAM).args(["erase", "--url", &url]).args(options)).await
    };
    assert!(erase(&["--status"]).await.unwrap_err().contains("no erasure has begun"));
    cluster.post("/v1/erasures", json!({"dry_run": true})).await.unwrap_err().assert(
        400,
        "invalid_request",
        "dry_run",
    );

    cluster.load(&ranked(0..5)).await;
    let put = json!([{"op": "put", "id": name(0), "revision": 2, "text": NAME, "fields": {"note": NAME}}]);
    cluster.try_write("keyword", json!({"ops": put, "wait": "searchable"})).await.unwrap();
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "label": "A matter"})).await.unwrap();
    let folder = cluster.node("shard-1").folder.clone();
    eventually("a checkpoint", async || has_the_name(&folder).then_some(())).await;
    cluster.node("shard-1").kill().await;
    cluster.write("dense", deletes([0], 2)).await;

    let listed = eventually("the holds", async || erase(&["--dry-run"]).await.ok()).await;
    assert!(listed.contains(hold["id"].as_str().unwrap()), "{listed}");
    let report: Value =
        serde_json::from_str(&erase(&["--wait", "--json", "--timeout", "3min"]).await.unwrap()).unwrap();
    assert_eq!(report["ended_holds"][0]["id"], hold["id"]);
    let away = cluster.node("shard-1").plan.address.clone();
    for node in report["nodes"].as_array().unwrap() {
        assert_eq!(node["state"], if node["address"] == away { "away" } else { "erased" }, "{node}");
    }
    assert!(erase(&["--status"]).await.unwrap().contains("AWAY") && has_the_name(&folder));
    cluster.try_search(json!({"at": hold["at"]})).await.unwrap_err().assert(410, "view_expired", "erasure");

    cluster.start_stopped().await;
    assert_eq!(ids(&cluster.search(json!({})).await), names(1..5));
    cluster.kill_all().await;
    assert!(!has_the_name(folder.parent().unwrap()));
}

#[tokio::test]
async fn the_command_gives_up_when_a_needed_replica_has_been_forgotten() {
    let settings = Settings { partitions: 1, retention_ms: 2000, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    cluster.node("shard-1").kill().await;
    cluster.load(&ranked(0..5)).await;
    let dead = format!("/v1/nodes/{}", cluster.node("shard-1").plan.address);
    eventually("it is forgotten", async || cluster.delete(&dead).await.ok()).await;
    let mut erase = Command::new(PROGRAM);
    let said = outcome(erase.args(["erase", "--wait", "--timeout", "200s", "--url", &cluster.url])).await;
    assert!(said.as_ref().unwrap_err().contains("cannot finish until a shard"), "{said:?}");
    assert!(said.unwrap_err().contains("partition 0 has too few live shards"));
}

#[tokio::test]
async fn the_command_fails_while_a_withheld_filing_is_stored_unless_that_is_to_be_kept() {
    let settings = Settings { partitions: 2, replicas: 1, retention_ms: 2000, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    let (url, root) = (cluster.url.clone(), cluster.node("shard-1").folder.parent().unwrap().to_owned());
    let run =
        async |words: &[&str]| outcome(Command::new(PROGRAM).args(words).env("TIDEMARK_URL", &url)).await;
    cluster.load(&ranked(0..5)).await;
    let fields = json!({"docket": "24-1138", "note": NAME});
    let put = json!([{"op": "put", "id": name(0), "revision": 2, "text": NAME, "fields": fields}]);
    cluster.try_write("keyword", json!({"ops": put, "wait": "searchable"})).await.unwrap();
    run(&["seal", "--where", "docket=24-1138", "--forever", "--yes"]).await.unwrap();

    let said = run(&["erase", "--wait"]).await.unwrap_err();
    assert!(said.contains("still store 1 withheld filing") && said.contains("--keep-withheld"), "{said}");
    run(&["erase", "--status", "--wait"]).await.unwrap_err();
    let kept = run(&["erase", "--status", "--wait", "--keep-withheld"]).await.unwrap();
    assert!(kept.contains(&name(0)) && has_the_name(&root), "{kept}");

    run(&["seals", "settle", &name(0), "--sealed"]).await.unwrap();
    let said = run(&["erase", "--status", "--wait"]).await.unwrap_err();
    assert!(said.contains("erase again"), "the first erasure has not taken it: {said}");
    let report: Value = run(&["erase", "--wait", "--json"]).await.unwrap().parse().unwrap();
    assert_eq!(report["withheld"], 0);
    cluster.kill_all().await;
    assert!(!has_the_name(&root));
}
