//! While writers deliver again, a rule withholds a filing until an admin settles it. It seals for ever only if it was made in this cluster,
//! and they have caught up.

use serde_json::json;
use tidemark_core::Timestamp;
use tidemark_wire::map::Settings;

use super::{Place, age::send_watermark, refusals::RESTORE};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    refills::settle_as_public,
    seals::{FOREVER, deleted_revision, in_docket, load_as_current, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
const SEAL: &str = "seal --where docket=sealed --forever";

/// Delivers a filing in the sealed docket, and then its next revision in another.
async fn deliver_history(cluster: &Cluster, rank: usize) {
    cluster.load(&[in_docket(rank, 1, "sealed")]).await;
    cluster.load(&[in_docket(rank, 2, "open")]).await;
}

/// The same, from a writer that says it is current.
async fn deliver_news(cluster: &Cluster, rank: usize) {
    load_as_current(cluster, &[in_docket(rank, 1, "sealed")]).await;
    cluster.load(&[in_docket(rank, 2, "open")]).await;
}

pub(super) async fn cluster_with_imported_rule(desk: &Desk) -> Cluster {
    let (source, target) =
        tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start_with(SMALL, |_| {}));
    desk.run(&source, SEAL).await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    target
}

/// Nothing is lost.
pub(super) async fn force_recovery(cluster: &mut Cluster) {
    for name in ["log-1", "log-2"] {
        cluster.node(name).kill().await;
    }
    let survivor = cluster.node("log-3").plan.address.to_string();
    let recover = ["admin", "force-recovery", "--accept-data-loss", "--join", &survivor];
    eventually("the recovery is accepted", async || crate::commands::tidemark(&recover).await.ok()).await;
    for index in INDEXES {
        eventually("it resumes", async || cluster.try_write(index, json!({"ops": []})).await.ok()).await;
    }
}

#[tokio::test]
async fn an_imported_rule_seals_for_ever_only_once_it_is_made_here() {
    let (desk, folder) = (Desk::new(), tempfile::tempdir().unwrap());
    let (first, place) = (cluster_with_imported_rule(&desk).await, Place::folder(folder.path()));
    deliver_history(&first, 0).await;
    settle_as_public(&first, &[0]).await;
    assert_eq!(shown(&first).await, names([0]));

    place.run("backup create", Some(&first)).await.unwrap();
    drop(first);
    let restored = Cluster::start_with(SMALL, |_| {}).await;
    place.run(RESTORE, Some(&restored)).await.unwrap();
    desk.run(&restored, "staleness accept-backup").await.unwrap();
    deliver_history(&restored, 1).await;
    desk.run(&restored, SEAL).await.unwrap();
    deliver_news(&restored, 2).await;
    settle_as_public(&restored, &[1]).await;
    assert_eq!(shown(&restored).await, names([0, 1]));
    assert_eq!(deleted_revision(&restored, 2).await, json!(FOREVER));
}

#[tokio::test]
async fn one_writers_watermarks_do_not_end_the_replay_under_an_imported_rule() {
    let desk = Desk::new();
    let cluster = cluster_with_imported_rule(&desk).await;
    let behind = json!({"ops": [], "writer": "fleet", "complete_through": "2020-01-01T00:00:00Z"});
    cluster.try_write("keyword", behind).await.unwrap();
    deliver_history(&cluster, 0).await;
    send_watermark(&cluster, "keyword", "fleet").await;
    deliver_history(&cluster, 1).await;
    desk.run(&cluster, SEAL).await.unwrap();
    desk.run(&cluster, "seals caught-up").await.unwrap();
    // A writer whose last watermark is from before the rule is still behind it.
    send_watermark(&cluster, "keyword", "fleet").await;
    deliver_news(&cluster, 2).await;
    settle_as_public(&cluster, &[0, 1]).await;
    assert_eq!(shown(&cluster).await, names([0, 1]));
    assert_eq!(deleted_revision(&cluster, 2).await, json!(FOREVER));
}

#[tokio::test]
async fn a_rule_that_is_imported_after_a_restore_seals_for_ever_once_it_is_made_here() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let place = Place::folder(folder.path());
    let source = Cluster::start_with(SMALL, |_| {}).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let target = super::two_clusters::restore(&place, &source).await;
    desk.run(&source, SEAL).await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    deliver_history(&target, 0).await;
    desk.run(&target, "staleness accept-backup").await.unwrap();
    deliver_history(&target, 1).await;
    desk.run(&target, SEAL).await.unwrap();
    deliver_news(&target, 2).await;
    settle_as_public(&target, &[0, 1]).await;
    assert_eq!(shown(&target).await, names([0, 1]));
    assert_eq!(deleted_revision(&target, 2).await, json!(FOREVER));
}

#[tokio::test]
async fn after_a_forced_recovery_a_sweep_is_for_ever_only_once_the_loss_is_made_up_for() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(0, 1, "early"), in_docket(1, 1, "sealed")]).await;
    force_recovery(&mut cluster).await;
    let said = desk.run(&cluster, "seal --where docket=early --forever").await.unwrap();
    desk.run(&cluster, "staleness accept-loss").await.unwrap();
    desk.run(&cluster, SEAL).await.unwrap();
    crate::closure::open(&cluster).await;
    cluster.load(&[in_docket(0, 2, "open"), in_docket(1, 2, "open")]).await;
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names([0]));
    assert_eq!(deleted_revision(&cluster, 1).await, json!(FOREVER));
    assert_says(&said, &["1 filing only through the present revision"]);
}

#[tokio::test]
async fn a_rule_from_before_a_forced_recovery_leaves_the_revisions_that_have_yet_to_arrive() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    desk.run(&cluster, SEAL).await.unwrap();
    // The loss must begin after the rule was made.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    force_recovery(&mut cluster).await;
    desk.run(&cluster, "seals confirm").await.unwrap();
    deliver_history(&cluster, 1).await;
    desk.run(&cluster, "staleness accept-loss").await.unwrap();
    crate::closure::open(&cluster).await;
    deliver_news(&cluster, 2).await;
    settle_as_public(&cluster, &[1]).await;
    assert_eq!(shown(&cluster).await, names([1]));
    assert_eq!(deleted_revision(&cluster, 2).await, json!(FOREVER));
}

#[tokio::test]
async fn a_rule_that_is_made_again_after_a_forced_recovery_leaves_the_revisions_that_have_yet_to_arrive() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    force_recovery(&mut cluster).await;
    desk.run(&cluster, SEAL).await.unwrap();
    deliver_history(&cluster, 1).await;
    desk.run(&cluster, "staleness accept-loss").await.unwrap();
    crate::closure::open(&cluster).await;
    deliver_news(&cluster, 2).await;
    settle_as_public(&cluster, &[1]).await;
    assert_eq!(shown(&cluster).await, names([1]));
    assert_eq!(deleted_revision(&cluster, 2).await, json!(FOREVER));
}

#[tokio::test]
async fn a_rule_that_is_lifted_after_a_forced_recovery_leaves_the_backup() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let rule = desk.json(&cluster, SEAL).await["rule"]["id"].take();
    place.run("backup create", Some(&cluster)).await.unwrap();
    force_recovery(&mut cluster).await;
    desk.run(&cluster, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    place.run("backup follow --once", Some(&cluster)).await.unwrap();
    assert_says(&place.run("backup verify", None).await.unwrap(), &["0 seal rules"]);
}

#[tokio::test]
async fn after_two_restores_a_seal_is_for_ever_once_the_writers_have_caught_up() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    for _ in 0..2 {
        let folder = tempfile::tempdir().unwrap();
        let place = Place::folder(folder.path());
        place.run("backup create", Some(&cluster)).await.unwrap();
        cluster = Cluster::start_with(SMALL, |_| {}).await;
        place.run(RESTORE, Some(&cluster)).await.unwrap();
        send_watermark(&cluster, "keyword", "fleet").await;
    }
    Desk::new().run(&cluster, "seals caught-up").await.unwrap();
    crate::closure::open(&cluster).await;
    Desk::new().run(&cluster, SEAL).await.unwrap();
    cluster.load(&[in_docket(0, 2, "open")]).await;
    assert_eq!((shown(&cluster).await, deleted_revision(&cluster, 0).await), (names([]), json!(FOREVER)));
}

#[tokio::test]
async fn a_history_that_is_replayed_under_an_imported_rule_ends_as_it_did_in_the_old_cluster() {
    let (source, desk) =
        (Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await, Desk::new());
    let history = [in_docket(0, 1, "sealed"), in_docket(0, 2, "open")];
    source.load(&history[..1]).await;
    let session = source.load(&history[1..]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    desk.run(&source, "seal --where docket=sealed --forever").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();

    let target = Cluster::start_with(SMALL, |_| {}).await;
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    target.load(&history[..1]).await;
    target.load(&history[1..]).await;
    settle_as_public(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]), "the imported rule has sealed the later revision");
}

#[tokio::test]
async fn while_writers_catch_up_a_seal_goes_through_the_named_revision_or_says_that_it_is_not_for_ever() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let place = Place::folder(folder.path());
    let (source, target) =
        tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start_with(SMALL, |_| {}));
    source.load(&[in_docket(0, 1, "through"), in_docket(1, 1, "early"), in_docket(2, 1, "sealed")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    outcome(&mut place.command(RESTORE, Some(&target))).await.unwrap();

    desk.run(&target, "seal --where docket=through --through 2").await.unwrap();
    let said = desk.run(&target, "seal --where docket=early --forever").await.unwrap();
    assert_says(&said, &["1 filing only through the present revision"]);
    desk.run(&target, "staleness accept-backup").await.unwrap();
    desk.run(&target, SEAL).await.unwrap();
    crate::closure::open(&target).await;
    target.load(&[in_docket(0, 2, "through"), in_docket(1, 2, "open"), in_docket(2, 2, "open")]).await;
    settle_as_public(&target, &[1]).await;
    assert_eq!(shown(&target).await, names([1]));
    assert_eq!(deleted_revision(&target, 0).await, 2);
    assert_eq!(deleted_revision(&target, 2).await, json!(FOREVER));
}

#[tokio::test]
async fn a_closed_cluster_exports_no_seals() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    force_recovery(&mut cluster).await;
    cluster.get("/v1/seals").await.unwrap_err().assert(503, "unavailable", "`tidemark open`");
    crate::closure::open(&cluster).await;
    Desk::new().run(&cluster, "seals export seals.jsonl").await.unwrap();
}

#[tokio::test]
async fn a_restored_cluster_awaits_a_writer_that_began_after_the_backup() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    send_watermark(&source, "keyword", "early").await;
    place.run("backup create", Some(&source)).await.unwrap();
    send_watermark(&source, "keyword", "late").await;

    let target = super::two_clusters::restore(&place, &source).await;
    for (writer, is_awaiting) in [("early", true), ("late", false)] {
        send_watermark(&target, "keyword", writer).await;
        let status = target.get("/v1/status").await.unwrap();
        assert_eq!(
            status["indexes"]["keyword"]["writers"].to_string().contains("restored-backup"),
            is_awaiting
        );
    }
}

#[tokio::test]
async fn a_batchs_own_watermark_shows_that_it_is_a_replay() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    Desk::new().run(&source, SEAL).await.unwrap();
    let target = super::two_clusters::restore(&place, &source).await;
    send_watermark(&target, "keyword", "live").await;
    let ops = [in_docket(0, 1, "sealed").put("keyword")];
    let replay = json!({"ops": ops, "writer": "unknown", "complete_through": "2020-01-01T00:00:00Z"});
    target.try_write("keyword", replay).await.unwrap();
    target.load(&[in_docket(0, 2, "open")]).await;
    settle_as_public(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn a_watermark_from_a_fast_clock_does_not_end_a_replay() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    let before_rule = source.write("keyword", json!([])).await["commit_time"].take();
    place.run("backup create", Some(&source)).await.unwrap();
    Desk::new().run(&source, SEAL).await.unwrap();
    let target = super::two_clusters::restore(&place, &source).await;
    target.load(&[in_docket(0, 1, "early")]).await;
    let lead_ms = 300_000;
    let ahead = serde_json::from_value::<Timestamp>(before_rule).unwrap().plus_millis(lead_ms);
    let watermark = json!({"ops": [], "writer": "fast", "complete_through": ahead, "clock_lead_ms": lead_ms});
    target.try_write("keyword", watermark).await.unwrap();
    Desk::new().run(&target, "seal --where docket=early --forever").await.unwrap();
    deliver_history(&target, 1).await;
    target.load(&[in_docket(0, 2, "open")]).await;
    settle_as_public(&target, &[0, 1]).await;
    assert_eq!(shown(&target).await, names(0..2));
}

#[tokio::test]
async fn after_a_restore_a_writers_watermark_does_not_end_the_replay_of_one_that_sends_none() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    place.run("backup create", Some(&source)).await.unwrap();
    desk.run(&source, SEAL).await.unwrap();
    let target = super::two_clusters::restore(&place, &source).await;
    send_watermark(&target, "keyword", "live").await;
    deliver_history(&target, 0).await;
    desk.run(&target, "staleness accept-backup").await.unwrap();
    desk.run(&target, SEAL).await.unwrap();
    send_watermark(&target, "keyword", "live").await;
    deliver_news(&target, 1).await;
    settle_as_public(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]));
    assert_eq!(deleted_revision(&target, 1).await, json!(FOREVER));
}

#[tokio::test]
async fn after_a_recovery_a_writers_watermark_does_not_end_the_replay_of_one_that_sends_none() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let rewound = json!({"ops": [], "writer": "live", "complete_through": "2020-01-01T00:00:00Z"});
    send_watermark(&cluster, "keyword", "live").await;
    desk.run(&cluster, SEAL).await.unwrap();
    force_recovery(&mut cluster).await;
    desk.run(&cluster, "seals confirm").await.unwrap();
    cluster.try_write("keyword", rewound).await.unwrap();
    send_watermark(&cluster, "keyword", "live").await;
    crate::closure::open(&cluster).await;
    deliver_history(&cluster, 0).await;
    desk.run(&cluster, "staleness accept-loss").await.unwrap();
    deliver_news(&cluster, 1).await;
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names([0]));
    assert_eq!(deleted_revision(&cluster, 1).await, json!(FOREVER));
}

#[tokio::test]
async fn a_late_copy_of_a_matching_revision_withholds_no_earlier_one() {
    let cluster = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    let session = cluster.load(&[in_docket(0, 1, "open")]).await;
    let cited = cluster.search(json!({"receipt": true, "session": session})).await;
    cluster.load(&[in_docket(0, 2, "sealed")]).await;
    let session = cluster.load(&[in_docket(0, 3, "open")]).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
    Desk::new().run(&cluster, SEAL).await.unwrap();

    cluster.load_into(&["keyword"], &[in_docket(0, 2, "sealed")]).await;
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!((ids(&opened), shown(&cluster).await), (names([0]), names([0])));
}
