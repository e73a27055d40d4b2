//! Bugs that are still open. Each test is expected to fail, with the message that it names.

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{
    Place,
    corrections::{correct_and_expire, in_old_docket, restore_a_cited_filing},
    past_seals::move_out,
    replays::cluster_with_imported_rule,
};
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, shown},
};

pub(super) const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };

const BRIEF: Settings = Settings { retention_ms: 1000, ..SMALL };

pub(super) async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

#[tokio::test]
#[should_panic(expected = "the lifted rule has sealed a filing in the new cluster")]
async fn a_rule_that_is_lifted_after_a_restore_seals_nothing_in_the_new_cluster() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    let rule = desk.json(&source, "seal --where docket=reopened --forever").await["rule"]["id"].take();
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    desk.run(&source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    target.load(&[in_docket(0, 1, "reopened")]).await;
    assert_eq!(shown(&target).await, names([0]), "the lifted rule has sealed a filing in the new cluster");
}

#[tokio::test]
#[should_panic(expected = "the hold shows the sealed revision")]
async fn an_imported_seal_by_filter_binds_the_new_clusters_holds() {
    let (source, target) =
        tokio::join!(Cluster::start_with(BRIEF, |_| {}), Cluster::start_with(SMALL, |_| {}));
    let (desk, first) = (Desk::new(), [in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")]);
    source.load(&first).await;
    let hold = json!({"ttl_seconds": 600, "session": target.load(&first).await});
    let held = json!({"at": target.post("/v1/holds", hold).await.unwrap()["at"]});
    move_out(&source, &[0]).await;
    target.load(&[in_docket(0, 2, "open")]).await;
    desk.run(&source, "seal --where docket=sealed --through 1").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    let after_import = ids(&target.search(held.clone()).await);

    desk.run(&target, "seal --where docket=sealed --through 1").await.ok();
    assert_eq!(ids(&target.search(held).await), names([]));
    assert_eq!(after_import, names([]), "the hold shows the sealed revision");
}

#[tokio::test]
#[should_panic(expected = "the replay shows the sealed revision")]
async fn an_imported_seal_by_filter_binds_the_history_that_writers_deliver() {
    let (source, target) =
        tokio::join!(Cluster::start_with(BRIEF, |_| {}), Cluster::start_with(SMALL, |_| {}));
    let (desk, first) = (Desk::new(), [in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")]);
    source.load(&first).await;
    move_out(&source, &[0]).await;
    desk.run(&source, "seal --where docket=sealed --through 1").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    target.load(&first).await;
    assert_eq!(shown(&target).await, names([]), "the replay shows the sealed revision");
}

#[tokio::test]
#[should_panic(expected = "the replay has sealed the correction")]
async fn a_replay_under_a_rule_seals_no_correction_under_the_same_revision() {
    let cluster = cluster_with_imported_rule(&Desk::new()).await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open")]).await;
    assert_eq!(shown(&cluster).await, names([0]), "the replay has sealed the correction");
}

#[tokio::test]
#[should_panic(expected = "the replay has sealed the vectors")]
async fn a_replay_under_a_rule_seals_no_vectors_that_a_corrected_filing_uses() {
    let cluster = cluster_with_imported_rule(&Desk::new()).await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 2, "open")]).await;
    assert_eq!(shown(&cluster).await, names([0]), "the replay has sealed the vectors");
}

#[tokio::test]
#[should_panic(expected = "the replay has sealed the first revision")]
async fn a_replay_under_a_rule_leaves_a_cited_revision_from_before_the_filing_matched() {
    let cluster = cluster_with_imported_rule(&Desk::new()).await;
    let session = cluster.load(&[in_docket(0, 1, "open")]).await;
    let cited = cluster.search(json!({"receipt": true, "session": session})).await;
    cluster.load(&[in_docket(0, 2, "sealed")]).await;
    cluster.load(&[in_docket(0, 3, "open")]).await;
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(ids(&opened), names([0]), "the replay has sealed the first revision");
}

#[tokio::test]
#[should_panic(expected = "the seal withholds a public hit from a later receipt")]
async fn a_seal_by_filter_on_a_restored_cluster_leaves_the_old_clusters_later_receipts() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    source.load(&[in_docket(1, 1, "reopened")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    for cluster in [&source, &target] {
        desk.run(cluster, "seal --where docket=reopened --through 1").await.unwrap();
    }
    let session = source.load(&[in_docket(0, 1, "reopened")]).await;
    let cited = source.search(json!({"receipt": true, "session": session})).await;
    assert_eq!(ids(&cited), names([0]));
    target.load(&[in_docket(0, 1, "reopened")]).await;
    target.search(json!({"session": target.load(&[in_docket(0, 2, "reopened")]).await})).await;
    let opened = target.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(ids(&opened), names([0]), "the seal withholds a public hit from a later receipt");
}

#[tokio::test]
#[should_panic(expected = "the repeated draft has sealed its correction")]
async fn a_writer_that_repeats_a_draft_seals_no_correction() {
    let cluster = Cluster::start_with(BRIEF, |_| {}).await;
    cluster.load(&in_old_docket()).await;
    correct_and_expire(&cluster).await;
    Desk::new().run(&cluster, "seal --where docket=old --forever").await.unwrap();
    for docket in ["old", "open"] {
        cluster.load_into(&["keyword"], &[in_docket(0, 1, docket)]).await;
    }
    assert_eq!(shown(&cluster).await, names(0..3), "the repeated draft has sealed its correction");
}

#[tokio::test]
#[should_panic(expected = "the restore has sealed the first revision")]
async fn a_restore_under_a_past_seal_leaves_a_cited_revision_from_before_the_filing_matched() {
    let (_target, cited) = restore_a_cited_filing("--through 2").await;
    assert_eq!(cited, names([0]), "the restore has sealed the first revision");
}
