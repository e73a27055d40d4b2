//! How far a rule reaches, and that it withholds nothing once it is lifted.

mod doubts;
mod lagging;
mod withheld;

use std::{fs, process::Stdio};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::{io::AsyncWriteExt, process::Command};

use crate::{
    analyst::Desk,
    harness::*,
    seals::{current_watermark, deleted_revision, in_docket, settle_as_public, shown, withheld},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };

#[tokio::test]
async fn a_match_withholds_its_filing_even_if_it_loses_and_destroys_none() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 2, "open"))).await;
    cluster.load(&[in_docket(3, 1, "open"), in_docket(4, 1, "open")]).await;
    desk.run(&cluster, "seal --where docket=sealed --forever").await.unwrap();
    cluster.write("keyword", deletes([0], 2)).await;
    cluster.write("token", deletes([1], 2)).await;

    // The first four may each be a late copy: below a delete in this index or another, or equal to what is held.
    let late = [(0, 1), (1, 2), (3, 1), (5, 1), (4, 2)];
    let mut ops = late.map(|(rank, revision)| in_docket(rank, revision, "sealed").put("keyword")).to_vec();
    ops.push(deletes([5], 2)[0].take());
    let stamp = cluster.write("keyword", json!([])).await["commit"].take();
    cluster
        .try_write("keyword", with(json!({"ops": ops, "stamp": stamp}), current_watermark(&cluster).await))
        .await
        .unwrap();
    cluster.load(&[0, 1, 3, 4, 5].map(|rank| in_docket(rank, 3, "open"))).await;
    assert_eq!((shown(&cluster).await, deleted_revision(&cluster, 4).await), (names([2]), Value::Null));
    settle_as_public(&cluster, &[0, 1, 3, 4, 5]).await;
    assert_eq!(shown(&cluster).await, names(0..6));
}

/// The file of a cluster that has one rule, and has sealed the filing of rank 9.
async fn export(desk: &Desk) -> Vec<u8> {
    let source = Cluster::start_with(SMALL, |_| {}).await;
    source.write("keyword", deletes([9], 1)).await;
    desk.run(&source, "seal --where docket=sealed --forever").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    fs::read(desk.path().join("seals.jsonl")).unwrap()
}

#[tokio::test]
async fn an_imported_rule_leaves_the_revisions_that_have_yet_to_arrive() {
    let (target, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    export(&desk).await;
    target.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")]).await;
    desk.run(&target, "seals import seals.jsonl").await.unwrap();
    assert_eq!(shown(&target).await, names([]));

    target.load(&[in_docket(0, 1, "sealed")]).await;
    target.load(&[in_docket(0, 2, "open"), in_docket(1, 2, "sealed")]).await;
    settle_as_public(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn seals_are_imported_from_a_pipe() {
    let (target, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let file = export(&desk).await;
    let mut import = Command::new(PROGRAM);
    import.args(["seals", "import", "/dev/stdin", "--url", &target.url]).kill_on_drop(true);
    let mut import = import.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    import.stdin.take().unwrap().write_all(&file).await.unwrap();
    assert!(import.wait().await.unwrap().success());

    target.load(&[in_docket(0, 1, "open"), in_docket(1, 1, "sealed"), in_docket(9, 1, "open")]).await;
    assert_eq!(shown(&target).await, names([0]));
}

async fn lift_the_first_rule(gateway: &Gateway) {
    let first =
        async || gateway.get("/v1/seal-rules").await.ok()?["rules"][0]["id"].as_str().map(String::from);
    let id = eventually("the rule is made", first).await;
    gateway.delete(&format!("/v1/seal-rules/{id}")).await.unwrap();
}

async fn rules(gateway: &Gateway) -> Value {
    gateway.get("/v1/seal-rules").await.unwrap()["rules"].take()
}

#[tokio::test]
async fn a_rule_that_is_lifted_while_its_sweep_waits_seals_nothing() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "wide"), in_docket(1, 1, "wide")]).await;
    cluster.node("shard-1").kill().await;
    let [maker, lifter] = [0, 1].map(|place| Gateway::new(cluster.gateways[place].url.clone()));
    let make = maker.post("/v1/seal-rules", json!({"filter": {"docket": "wide"}}));
    let lift = async {
        lift_the_first_rule(&lifter).await;
        cluster.start_stopped().await;
    };
    // It is 503 if the shard took longer to return than the sweep waits.
    let refused = tokio::join!(make, lift).0.unwrap_err();
    assert!([404, 503].contains(&refused.status), "{refused:?}");
    assert_eq!(shown(&cluster).await, names(0..2));
}

#[tokio::test]
async fn a_sweep_that_goes_on_does_not_make_a_lifted_rule_again() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(0, 1, "wide")]).await;
    let filter = json!({"docket": "wide"});
    let made = cluster.post("/v1/seal-rules", json!({"filter": filter, "sweep": "none"})).await.unwrap();
    assert_eq!((&made["rule"]["swept"], &made["documents"]), (&json!(false), &json!([])));
    lift_the_first_rule(&cluster).await;

    let go_on = json!({"filter": filter, "created": made["rule"]["created"]});
    cluster.post("/v1/seal-rules", go_on).await.unwrap_err().assert(404, "not_found", "lifted");
    assert_eq!((rules(&cluster).await, shown(&cluster).await), (json!([]), names([0])));
    desk.run(&cluster, "seal --where docket=wide --forever").await.unwrap();
    assert_eq!(withheld(&cluster).await, names([0]));
}

#[tokio::test]
async fn an_import_makes_a_rule_that_was_lifted_here_only_if_it_is_newer() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let ((source, target), desk) = (tokio::join!(start(), start()), Desk::new());
    let seal_and_export = async |file| {
        desk.run(&source, "seal --where docket=sealed --forever").await.unwrap();
        desk.run(&source, &format!("seals export {file}")).await.unwrap();
    };
    seal_and_export("first").await;
    desk.run(&target, "seals import first").await.unwrap();
    tokio::join!(lift_the_first_rule(&source), lift_the_first_rule(&target));
    target.load(&[in_docket(0, 1, "sealed")]).await;
    let output = desk.command(&target, "seals import first --json").output().await.unwrap();
    assert_eq!(shown(&target).await, names([0]));
    assert!(output.status.success());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["rules"], report["rules_left_out"].as_array().unwrap().len()), (&json!(0), 1));

    seal_and_export("second").await;
    desk.run(&target, "seals import second").await.unwrap();
    assert_eq!(shown(&target).await, names([]));
}

#[tokio::test]
async fn another_clusters_rule_is_imported_though_one_with_its_filter_was_lifted_here() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let ((source, target), desk) = (tokio::join!(start(), start()), Desk::new());
    for cluster in [&source, &target] {
        desk.run(cluster, "seal --where docket=sealed --forever").await.unwrap();
    }
    lift_the_first_rule(&target).await;
    target.load(&[in_docket(0, 1, "sealed")]).await;
    desk.run(&source, "seals export file").await.unwrap();

    desk.run(&target, "seals import file").await.unwrap();
    target.load(&[in_docket(1, 1, "sealed")]).await;
    assert_eq!(shown(&target).await, names([]));
    target.load(&[in_docket(0, 2, "open"), in_docket(1, 2, "open")]).await;
    settle_as_public(&target, &[0, 1]).await;
    assert_eq!(shown(&target).await, names(0..2));
}

#[tokio::test]
async fn an_imported_rule_can_be_made_again_though_a_new_filter_may_not_have_its_bound() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let filter = json!({"filed": {"gte": "2020-01-01", "lte": "now"}});
    let seal = format!("seal --filter {filter} --forever");
    desk.run(&cluster, &seal).await.unwrap_err();
    cluster
        .post("/v1/seal-rules", json!({"filter": filter, "imported": true, "sweep": "none"}))
        .await
        .unwrap();
    desk.run(&cluster, &seal).await.unwrap();
    let again = cluster.post("/v1/seal-rules", json!({"filter": filter})).await.unwrap();
    assert_eq!(json!([again["rule"]]), rules(&cluster).await);
    assert_eq!(again["rule"]["swept"], true);
}

#[tokio::test]
async fn making_an_imported_rule_again_undoes_no_release() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "sealed"}, "imported": true})).await.unwrap();
    let filings = [0, 1].map(|rank| in_docket(rank, 1, "sealed"));
    cluster.load(&filings[..1]).await;
    settle_as_public(&cluster, &[0]).await;
    desk.run(&cluster.gateways[1], "seal --where docket=sealed --forever").await.unwrap();
    cluster.load(&filings).await;
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names([0]), names([1])));
}

#[tokio::test]
async fn an_imported_rules_sweep_deletes_nothing_whichever_request_runs_it() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "first"), in_docket(1, 1, "second")]).await;
    let send = async |request| cluster.post("/v1/seal-rules", request).await.unwrap()["rule"].take();
    send(json!({"filter": {"docket": "first"}, "imported": true})).await;
    let rule = send(json!({"filter": {"docket": "second"}, "imported": true, "sweep": "none"})).await;
    send(json!({"filter": rule["filter"], "created": rule["created"]})).await;
    assert_eq!(shown(&cluster).await, names([]));

    cluster.load(&[0, 1].map(|rank| in_docket(rank, 2, "open"))).await;
    settle_as_public(&cluster, &[0, 1]).await;
    assert_eq!(shown(&cluster).await, names(0..2));
}
