//! Writers deliver history again, after a restore, an import or a forced recovery. No rule destroys any of it.

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{Place, age::send_watermark};
use crate::{
    analyst::{Desk, assert_says},
    deciding::release,
    harness::*,
    seals::{deleted_revision, in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
const SEAL: &str = "seal --where docket=sealed --forever";

/// Nothing is lost.
pub async fn force_recovery(cluster: &mut Cluster) {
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

/// Delivers filings in the sealed docket, behind the rule and ahead of it, and then their next revisions in another.
async fn assert_history_is_only_withheld(cluster: &Cluster) {
    let now = cluster.write("keyword", json!([])).await["commit_time"].take();
    for (rank, time) in [json!(null), json!("2020-01-01T00:00:00Z"), now].into_iter().enumerate() {
        let filing = in_docket(rank, 1, "sealed");
        let watermark =
            if time.is_null() { json!({}) } else { json!({"writer": "fleet", "complete_through": time}) };
        cluster.try_write("keyword", with(json!({"ops": [filing.put("keyword")]}), watermark)).await.unwrap();
        cluster.load_into(&["dense", "token"], &[filing]).await;
        assert_eq!((shown(cluster).await, deleted_revision(cluster, rank).await), (names([]), json!(null)));
    }
    cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 2, "open"))).await;
    release(cluster, &[0, 1, 2]).await;
    cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, "sealed"))).await;
    assert_eq!(shown(cluster).await, names(0..3));
}

#[tokio::test]
async fn a_rule_works_alike_after_a_restore_an_import_and_a_forced_recovery() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let ((mut source, imported), desk) = (tokio::join!(start(), start()), Desk::new());
    let place = Place::folder(&desk.path().join("backup"));
    place.run("backup create", Some(&source)).await.unwrap();
    desk.run(&source, SEAL).await.unwrap();
    let restored = super::two_clusters::restore(&place, &source).await;
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    desk.run(&imported, "seals import seals.jsonl").await.unwrap();
    // Making it here too changes nothing.
    desk.run(&imported, SEAL).await.unwrap();
    force_recovery(&mut source).await;
    crate::closure::open(&source).await;
    for cluster in [&restored, &imported, &source] {
        assert_history_is_only_withheld(cluster).await;
    }
}
