//! An old cluster and a new one run side by side, and writers deliver history to the new one.

use serde_json::json;
use tidemark_core::Commits;
use tidemark_wire::map::Settings;

use super::{Place, age::send_watermark, past_seals::move_out, replays::force_recovery};
use crate::{
    analyst::Desk,
    deciding::{lift, make_rule, release, withheld},
    harness::*,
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
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    release(&target, &[0]).await;
    target.load(&[in_docket(1, 1, "reopened")]).await;
    assert_eq!(shown(&target).await, names([0, 1]), "the lifted rule has sealed a filing in the new cluster");
}

#[tokio::test]
async fn no_search_or_hold_sees_the_history_that_writers_deliver_under_a_rule_with_a_limit() {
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
    desk.run(&refilled, "seals import seals.jsonl").await.unwrap();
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
        assert_eq!(withheld(&target).await, [1]);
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

#[tokio::test]
async fn a_restore_of_a_restore_shows_a_correction_that_the_first_had_yet_to_get() {
    let (source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let [first, second] = ["first", "second"].map(|name| Place::folder(&desk.path().join(name)));
    source.load(&[in_docket(0, 1, "open")]).await;
    first.run("backup create", Some(&source)).await.unwrap();
    make_rule(&source, "sealed", "--forever").await;
    let correction = [in_docket(0, 2, "corrected")];
    source.load(&[in_docket(0, 1, "sealed")]).await;
    source.load(&correction).await;
    release(&source, &[0]).await;
    let between = restore(&first, &source).await;
    second.run("backup create", Some(&between)).await.unwrap();
    let target = restore(&second, &between).await;
    assert_eq!(shown(&target).await, names([]));

    // Seals that return from a cluster which lacks the correction do not hide it.
    desk.run(&target, "seals export file").await.unwrap();
    desk.run(&source, "seals import file").await.unwrap();
    target.load(&correction).await;
    assert_eq!((shown(&source).await, shown(&target).await), (names([0]), names([0])));
}

#[tokio::test]
async fn a_rule_on_a_restored_cluster_binds_the_old_clusters_later_receipts() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    lift(&target, &make_rule(&target, "reopened", "--through 1").await).await;
    let session = source.load(&[in_docket(0, 1, "reopened")]).await;
    let cited = source.search(json!({"receipt": true, "session": session})).await;
    assert_eq!(ids(&cited), names([0]));
    target.search(json!({"session": target.load(&[in_docket(0, 2, "reopened")]).await})).await;
    let opened = target.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!(opened["withheld"], json!([1]), "revision 2 may be the redaction of the cited one");
}
