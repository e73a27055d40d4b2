//! `tidemark admin split`, on a cluster that serves.

use serde_json::json;
use tidemark_local::Layout;
use tidemark_wire::map::Settings;
use tokio::{process::Command, time::timeout};

use crate::{
    check::History,
    commands::{tidemark, up},
    harness::*,
};

/// One partition, and enough shards to split it in two.
pub async fn with_free_shards() -> Cluster {
    let shape = shape();
    let mut layout = Layout::new(shape, Settings { partitions: 1, ..SETTINGS }).unwrap();
    layout.grow_to(shape, 6).unwrap();
    let mut cluster = Cluster::stopped(tempfile::tempdir().unwrap(), layout);
    cluster.create().await;
    cluster
}

pub async fn split(cluster: &Cluster, options: &str) -> Result<String, String> {
    let mut command = Command::new(PROGRAM);
    command.args(["admin", "split", "--join", &cluster.local.layout.seeds()]).args(options.split(' '));
    timeout(2 * PATIENCE, outcome(&mut command)).await.expect("the command ended")
}

/// On a busy machine a shard can seem to be down for a moment, and the split is then refused.
pub async fn split_in_two(cluster: &Cluster) -> String {
    let attempt = async || {
        Some(split(cluster, "--by 2 --wait").await)
            .filter(|it| !it.as_ref().is_err_and(|it| it.contains("free shards")))
    };
    eventually("the split is accepted", attempt).await.unwrap()
}

#[tokio::test]
async fn a_split_keeps_the_promises_and_a_holds_bits() {
    let mut cluster = with_free_shards().await;
    let session = cluster.load(&ranked(0..200)).await;
    let at = commits(&cluster.search(json!({"session": session})).await);
    cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "label": "cited", "at": at})).await.unwrap();
    let cited = cluster.search(json!({"at": at})).await;

    let refusal = split(&cluster, "--by 3").await.unwrap_err();
    assert!(refusal.contains("needs 6 free shards"), "{refusal}");
    let refusal = split(&cluster, "--by 5000").await.unwrap_err();
    assert!(refusal.contains("at most 4096"), "{refusal}");

    History::record_after(&cluster, false, async {
        let said = split_in_two(&cluster).await;
        assert!(said.contains("needs 4 free shards") && said.ends_with("has 2 partitions.\n"), "{said}");
    })
    .await;

    cluster.kill_all().await;
    cluster.start_stopped().await;
    let status = cluster.get("/v1/status").await.unwrap();
    assert_eq!((&status["partitions"], &status["split"]), (&json!(2), &json!(null)));
    assert_eq!(cluster.search_through_faults(json!({"at": at})).await.unwrap()["hits"], cited["hits"]);
    let next_page = cluster.search_through_faults(json!({"cursor": cited["cursor"]})).await.unwrap();
    assert_eq!(ids(&next_page), names(10..20));
}

#[tokio::test]
async fn up_takes_the_number_of_partitions_that_a_split_has_left() {
    let mut cluster = with_free_shards().await;
    split_in_two(&cluster).await;
    cluster.kill_all().await;
    cluster.local.layout.created = true;
    let folder = cluster.local.nodes[0].log_file.parent().unwrap();
    cluster.local.layout.save(folder).unwrap();

    let http = shape().free_addresses(1).unwrap().remove(0);
    let with =
        |partitions| ["up", "--dir", folder.to_str().unwrap(), "--http", &http, "--partitions", partitions];
    let refusal = tidemark(&with("4")).await.unwrap_err();
    assert!(refusal.contains("has --partitions 2"), "{refusal}");
    up(&with("2")).await;
}
