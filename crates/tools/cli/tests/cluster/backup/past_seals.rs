//! A rule binds the backups from before it, even once it is lifted.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use super::{Place, settled};
use crate::{
    analyst::{Desk, assert_says},
    deciding::{release, settle},
    harness::*,
    seal_meanwhile::run_held_up,
    seals::{in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };

async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

/// Moves filings to the docket `open`, and waits until their first revisions have expired.
pub(super) async fn move_out(cluster: &Cluster, ranks: &[usize]) {
    let session = cluster.load(&Vec::from_iter(ranks.iter().map(|&rank| in_docket(rank, 2, "open")))).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
}

pub(super) async fn seal_and_lift(desk: &Desk, cluster: &Cluster, docket: &str) {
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
    // This withholds nothing that searches show here, but binds the backup.
    let withhold = json!({"filter": {"docket": "withheld"}, "through": 1});
    source.post("/v1/receipts/withhold", withhold).await.unwrap();

    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([3]));
    move_out(&target, &[0, 2]).await;
    release(&target, &[2, 4]).await;
    assert_eq!(shown(&target).await, shown(&source).await);
}

#[tokio::test]
async fn a_seal_binds_backups_though_filings_of_its_docket_keep_arriving() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    source.load(&[in_docket(0, 1, "busy"), in_docket(1, 1, "busy"), in_docket(2, 1, "open")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    move_out(&source, &[0]).await;

    let arrive = async |rank| drop(source.load(&[in_docket(rank, 1, "busy")]).await);
    let seal = "seal --where docket=busy --through 1";
    run_held_up(&source, seal, "POST /v1/seal-orders", async || arrive(3).await).await;
    arrive(4).await;
    assert_eq!(shown(&source).await, names([0, 2]));
    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([2]));
}

#[tokio::test]
async fn an_imported_seal_binds_the_backups_revisions_that_have_been_replaced_since() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let ((first, source), folder) = (tokio::join!(start(), start()), tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    let dockets = ["through", "lifted", "through", "through", "through"];
    source.load(&[0, 1, 2, 3, 4].map(|rank| in_docket(rank, 1, dockets[rank]))).await;
    place.run("backup create", Some(&source)).await.unwrap();
    // The last filing is only delivered again.
    let edits = [in_docket(2, 2, "open"), in_docket(3, 1, "open"), in_docket(4, 1, "through")];
    source.load_into(&["keyword"], &edits).await;
    move_out(&source, &[0, 1]).await;
    first.load(&[in_docket(5, 1, "through")]).await;
    desk.run(&first, "seal --where docket=through --through 1").await.unwrap();
    seal_and_lift(&desk, &first, "lifted").await;
    desk.run(&first, "seals export seals.jsonl").await.unwrap();
    desk.run(&source, "seals import seals.jsonl").await.unwrap();
    release(&source, &[4]).await;

    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([4]));
    target.load_into(&["keyword"], &edits).await;
    assert_eq!(shown(&target).await, names([4]));
    move_out(&target, &[0, 1, 2, 3]).await;
    release(&target, &[1]).await;
    assert_eq!(shown(&target).await, names(0..5));
}

#[tokio::test]
async fn a_recorded_seal_binds_a_backup_that_followed_an_earlier_seal_of_its_filter() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    seal_and_lift(&Desk::new(), &source, "twice").await;
    source.load(&[in_docket(0, 1, "twice"), in_docket(1, 1, "open")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    move_out(&source, &[0]).await;
    source.post("/v1/receipts/withhold", json!({"filter": {"docket": "twice"}, "through": 1})).await.unwrap();

    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([1]));
}

#[tokio::test]
async fn an_imported_seal_binds_a_backup_that_followed_an_earlier_seal_of_its_filter() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let ((first, source), folder) = (tokio::join!(start(), start()), tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    seal_and_lift(&desk, &source, "twice").await;
    source.load(&[in_docket(0, 1, "twice"), in_docket(1, 1, "twice")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    move_out(&source, &[0]).await;
    seal_and_lift(&desk, &first, "twice").await;
    desk.run(&first, "seals export seals.jsonl").await.unwrap();
    desk.run(&source, "seals import seals.jsonl").await.unwrap();

    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([]));
    release(&target, &[1]).await;
    assert_eq!(shown(&target).await, names([1]));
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

#[tokio::test]
async fn a_restore_only_withholds_a_filing_that_was_corrected_under_the_same_revision() {
    let (source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    source.load(&[in_docket(0, 1, "through"), in_docket(1, 1, "lifted"), in_docket(2, 1, "through")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let corrections = [in_docket(0, 1, "open"), in_docket(1, 1, "open")];
    let session = source.load(&corrections).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    desk.run(&source, "seal --where docket=through --through 1").await.unwrap();
    seal_and_lift(&desk, &source, "lifted").await;

    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([]));
    target.load(&corrections).await;
    assert_eq!(shown(&target).await, names([]), "the drafts' vectors may still be there");
    settle(&target, &[0, 1], "--public --whole").await.unwrap();
    assert_eq!(shown(&target).await, names([0, 1]));
}

async fn takes_writes(cluster: &Cluster) {
    for index in INDEXES {
        eventually("it commits", async || cluster.try_write(index, json!({"ops": []})).await.ok()).await;
    }
}

/// Stops log-3, which then misses what follows.
async fn strand_a_log(source: &mut Cluster) {
    // Without log-2, a commit shows that log-3 has all so far.
    source.node("log-2").kill().await;
    takes_writes(source).await;
    let is_down = |node: &Value| node["role"] == "log" && node["state"] == "down";
    eventually("log-2 is missed", async || {
        source.get("/v1/status").await.ok()?["nodes"].as_array()?.iter().any(is_down).then_some(())
    })
    .await;
    source.start_stopped().await;
    source.node("log-3").kill().await;
    takes_writes(source).await;
}

async fn recover_from_the_stranded_log(source: &mut Cluster) {
    for name in ["log-1", "log-2"] {
        source.node(name).kill().await;
    }
    source.node("log-3").start().unwrap();
    let survivor = source.node("log-3").plan.address.to_string();
    let recover = ["admin", "force-recovery", "--accept-data-loss", "--join", &survivor];
    eventually("the recovery is accepted", async || crate::commands::tidemark(&recover).await.ok()).await;
    takes_writes(source).await;
}

/// Backs up a filing that followed the lifting of its docket's rule, and then loses the lifting. Returns the command that lifts.
async fn lose_a_lift(source: &mut Cluster, desk: &Desk, place: &Place) -> String {
    let made = desk.json(source, "seal --where docket=reopened --forever").await;
    let lift = format!("seals lift {}", made["rule"]["id"].as_str().unwrap());
    strand_a_log(source).await;
    desk.run(source, &lift).await.unwrap();
    source.load(&[in_docket(0, 1, "reopened")]).await;
    place.run("backup create", Some(source)).await.unwrap();

    recover_from_the_stranded_log(source).await;
    lift
}

#[tokio::test]
async fn a_rule_that_a_forced_recovery_revives_stands_in_the_backup_too() {
    let (mut source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    lose_a_lift(&mut source, &desk, &place).await;
    let target = restore(&place, &source).await;
    crate::closure::open(&target).await;
    release(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]));
    assert_says(&place.run("backup verify", None).await.unwrap(), &["1 seal rule"]);
}

#[tokio::test]
async fn a_lift_that_is_repeated_after_a_forced_recovery_leaves_the_filings_that_followed_the_first() {
    let (mut source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let lift = lose_a_lift(&mut source, &desk, &place).await;
    desk.run(&source, &lift).await.unwrap();
    crate::closure::open(&source).await;
    let target = restore(&place, &source).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn a_seal_by_filter_that_is_repeated_from_the_audit_log_binds_backups() {
    let (mut source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    source.load(&[in_docket(0, 1, "through"), in_docket(1, 1, "through"), in_docket(2, 1, "withheld")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    move_out(&source, &[0]).await;
    strand_a_log(&mut source).await;
    desk.run(&source, "seal --where docket=through --through 1").await.unwrap();
    // This withholds nothing that searches show here, but binds the backup.
    source
        .post("/v1/receipts/withhold", json!({"filter": {"docket": "withheld"}, "through": 1}))
        .await
        .unwrap();
    recover_from_the_stranded_log(&mut source).await;

    std::fs::write(desk.path().join("log"), crate::seals::audit_log(&source)).unwrap();
    desk.run(&source, "seals import --logs-are-whole --audit-log log").await.unwrap();
    crate::closure::open(&source).await;
    let target = restore(&place, &source).await;
    release(&target, &[2]).await;
    assert_eq!(shown(&target).await, names([2]));
}

#[tokio::test]
async fn a_rule_that_was_made_again_stays_in_the_backup_when_a_recovery_revives_the_first() {
    let (mut source, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let seal = "seal --where docket=sealed --forever";
    let first = desk.json(&source, seal).await["rule"].take();
    strand_a_log(&mut source).await;
    desk.run(&source, &format!("seals lift {}", first["id"].as_str().unwrap())).await.unwrap();
    let second = desk.json(&source, seal).await["rule"].take();
    place.run("backup create", Some(&source)).await.unwrap();
    recover_from_the_stranded_log(&mut source).await;

    let target = restore(&place, &source).await;
    let rules = desk.json(&target, "seals rules").await["rules"].take();
    assert_eq!((&rules[0]["filter"], &rules[1]), (&second["filter"], &Value::Null));
    assert_says(&place.run("backup verify", None).await.unwrap(), &["1 seal rule"]);
}
