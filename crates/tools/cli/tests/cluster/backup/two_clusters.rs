//! An old cluster and a new one run side by side, and writers deliver history to the new one.

use serde_json::json;
use tidemark_core::Commits;
use tidemark_wire::map::Settings;

use super::{
    Place,
    age::send_watermark,
    corrections::{correct_and_expire, in_old_docket, restore_a_cited_filing},
    past_seals::move_out,
    replays::{cluster_with_imported_rule, force_recovery},
};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    refills::settle_as_public,
    seals::{in_docket, shown},
};

pub(super) const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };

pub(super) const BRIEF: Settings = Settings { retention_ms: 1000, ..SMALL };

pub(super) async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

#[tokio::test]
async fn a_rule_that_is_lifted_after_a_restore_seals_nothing_in_the_new_cluster() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    let rule = desk.json(&source, "seal --where docket=reopened --forever").await["rule"]["id"].take();
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    desk.run(&source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    target.load(&[in_docket(0, 1, "reopened")]).await;
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    assert_says(&desk.run(&target, "seals import seals.jsonl").await.unwrap_err(), &[&name(0)]);
    settle_as_public(&target, &[0]).await;
    desk.run(&target, "seals caught-up").await.unwrap();
    target.load(&[in_docket(1, 1, "reopened")]).await;
    assert_eq!(shown(&target).await, names([0, 1]), "the lifted rule has sealed a filing in the new cluster");
}

#[tokio::test]
async fn a_hold_from_before_an_import_is_bound_by_it() {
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
    assert_eq!(ids(&target.search(held).await), names([]));
}

#[tokio::test]
async fn no_search_or_hold_sees_the_history_that_writers_deliver_under_a_past_seal() {
    let start = |settings| Cluster::start_with(settings, |_| {});
    let (source, refilled, restored) = tokio::join!(start(BRIEF), start(SMALL), start(SMALL));
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    place.run("backup create", Some(&source)).await.unwrap();
    let first = [in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")];
    source.load(&first).await;
    move_out(&source, &[0]).await;
    desk.run(&source, "seal --where docket=sealed --through 1").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    assert_says(&desk.run(&refilled, "seals import seals.jsonl").await.unwrap(), &["caught-up"]);
    let words = format!("restore --seals-from={}", source.local.layout.seeds());
    outcome(&mut place.command(&words, Some(&restored))).await.unwrap();

    for target in [refilled, restored] {
        let behind = json!({"ops": [], "writer": "fleet", "complete_through": "2020-01-01T00:00:00Z"});
        target.try_write("keyword", behind).await.unwrap();
        let in_replay: Commits = target.load(&first).await.as_str().unwrap().parse().unwrap();
        assert_eq!(shown(&target).await, names([]));
        target.post("/v1/holds", json!({"ttl_seconds": 600, "at": in_replay})).await.unwrap();
        target.get("/v1/seals").await.unwrap();

        target.load(&[in_docket(0, 2, "open")]).await;
        send_watermark(&target, "keyword", "fleet").await;
        assert_says(&desk.run(&target, "seals doubts").await.unwrap(), &[&name(0)]);
        assert_eq!(shown(&target).await, names([0]));
        assert_eq!(ids(&target.search(json!({"at": in_replay})).await), names([]));
    }
}

#[tokio::test]
async fn no_hold_keeps_the_history_that_writers_deliver_after_a_forced_recovery() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    force_recovery(&mut cluster).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 600})).await;
    hold.unwrap_err().assert(503, "unavailable", "the cluster is closed");
}

/// Filing 0 passes through a sealed docket, and is corrected under the same revision. Returns the correction.
async fn misfile_and_correct(cluster: &Cluster) -> [Filing; 1] {
    let correction = [in_docket(0, 1, "corrected")];
    Desk::new().run(cluster, "seal --where docket=sealed --forever").await.unwrap();
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    cluster.load(&correction).await;
    correction
}

#[tokio::test]
async fn a_restore_of_a_restore_shows_a_correction_that_the_first_had_yet_to_get() {
    let source = Cluster::start_with(SMALL, |_| {}).await;
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| Place::folder(&folder.path().join(name)));
    source.load(&[in_docket(0, 1, "open")]).await;
    first.run("backup create", Some(&source)).await.unwrap();
    let correction = misfile_and_correct(&source).await;
    let between = restore(&first, &source).await;
    second.run("backup create", Some(&between)).await.unwrap();
    let target = restore(&second, &between).await;
    assert_eq!(shown(&target).await, names([]));
    target.load(&correction).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn seals_that_return_from_a_cluster_which_lacks_a_correction_do_not_hide_it() {
    let (source, refilled) =
        tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start_with(SMALL, |_| {}));
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&[in_docket(0, 1, "open")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    misfile_and_correct(&source).await;
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&refilled, "seals import seals.jsonl").await.unwrap();
    for (file, target) in [("refilled", refilled), ("restored", restore(&place, &source).await)] {
        desk.run(&target, &format!("seals export {file}")).await.unwrap();
        desk.run(&source, &format!("seals import {file}")).await.unwrap();
        assert_eq!(shown(&source).await, names([0]), "{file}");
    }
}

#[tokio::test]
async fn a_replay_under_a_rule_seals_no_correction_under_the_same_revision() {
    let cluster = cluster_with_imported_rule(&Desk::new()).await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open")]).await;
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names([0]), "the replay has sealed the correction");
}

#[tokio::test]
async fn a_replay_under_a_rule_seals_no_vectors_that_a_corrected_filing_uses() {
    let cluster = cluster_with_imported_rule(&Desk::new()).await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 2, "open")]).await;
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names([0]), "the replay has sealed the vectors");
}

#[tokio::test]
async fn a_filing_that_passes_through_a_sealed_docket_is_withheld_with_its_receipts_until_it_is_settled() {
    let cluster = cluster_with_imported_rule(&Desk::new()).await;
    let session = cluster.load(&[in_docket(0, 1, "open")]).await;
    let cited = cluster.search(json!({"receipt": true, "session": session})).await;
    cluster.load(&[in_docket(0, 2, "sealed")]).await;
    cluster.load(&[in_docket(0, 3, "open")]).await;
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(ids(&opened), names([]));
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names([0]));
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(ids(&opened), names([0]));
}

#[tokio::test]
async fn a_seal_by_filter_on_a_restored_cluster_binds_the_old_clusters_later_receipts() {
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
    desk.run(&target, "seals caught-up").await.unwrap();
    target.load(&[in_docket(0, 1, "reopened")]).await;
    target.search(json!({"session": target.load(&[in_docket(0, 2, "reopened")]).await})).await;
    let opened = target.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(opened["withheld"], json!([1]), "revision 2 may be the redaction of the cited one");
}

#[tokio::test]
async fn a_writer_that_repeats_a_draft_seals_no_correction() {
    let cluster = Cluster::start_with(BRIEF, |_| {}).await;
    cluster.load(&in_old_docket()).await;
    correct_and_expire(&cluster).await;
    Desk::new().run(&cluster, "seal --where docket=old --forever").await.unwrap();
    for docket in ["old", "open"] {
        let stamp = cluster.write("keyword", json!([])).await["commit"].take();
        let ops = [in_docket(0, 1, docket).put("keyword")];
        cluster.try_write("keyword", json!({"ops": ops, "stamp": stamp})).await.unwrap();
    }
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names(0..3), "the repeated draft has sealed its correction");
}

#[tokio::test]
async fn a_restore_under_a_past_seal_leaves_a_cited_revision_from_before_the_filing_matched() {
    let (_target, cited) = restore_a_cited_filing("--through 2").await;
    assert_eq!(cited, names([0]), "the restore has sealed the first revision");
}
