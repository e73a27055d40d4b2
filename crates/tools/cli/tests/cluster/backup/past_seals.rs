//! A seal by filter that has left no rule binds another cluster as it does its own.

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{Place, settled};
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };

async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

/// Moves filings to the docket `open`, and waits until their first revisions have expired.
async fn move_out(cluster: &Cluster, ranks: &[usize]) {
    let session = cluster.load(&Vec::from_iter(ranks.iter().map(|&rank| in_docket(rank, 2, "open")))).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
}

async fn seal_and_lift(desk: &Desk, cluster: &Cluster, docket: &str) {
    let made = desk.json(cluster, &format!("seal --where docket={docket} --forever")).await;
    desk.run(cluster, &format!("seals lift {}", made["rule"]["id"].as_str().unwrap())).await.unwrap();
}

#[tokio::test]
async fn a_restore_seals_the_revisions_that_had_expired_before_their_seal() {
    let (source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    seal_and_lift(&desk, &source, "reopened").await;
    let dockets = ["through", "through", "lifted", "reopened", "withheld"];
    source.load(&[0, 1, 2, 3, 4].map(|rank| in_docket(rank, 1, dockets[rank]))).await;
    place.run("backup create", Some(&source)).await.unwrap();

    move_out(&source, &[0, 2]).await;
    desk.run(&source, "seal --where docket=through --through 1").await.unwrap();
    seal_and_lift(&desk, &source, "lifted").await;
    // This alone seals nothing.
    let withhold = json!({"filter": {"docket": "withheld"}, "through": 1});
    source.post("/v1/receipts/withhold", withhold).await.unwrap();

    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([3, 4]));
    move_out(&target, &[0, 2]).await;
    assert_eq!(shown(&target).await, shown(&source).await);
}

#[tokio::test]
async fn an_export_carries_what_receipts_withhold() {
    let (source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    source.load(&[in_docket(0, 1, "quixotic"), in_docket(1, 1, "lifted"), in_docket(2, 1, "kept")]).await;
    let cited = source.search(json!({"receipt": true, "session": settled(&source).await})).await;
    move_out(&source, &[0, 1, 2]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;

    source.load(&[in_docket(3, 1, "quixotic")]).await;
    desk.run(&source, "seal --where docket=quixotic --through 1").await.unwrap();
    seal_and_lift(&desk, &source, "lifted").await;
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    let opened = target.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(ids(&opened), names([2]));
}
