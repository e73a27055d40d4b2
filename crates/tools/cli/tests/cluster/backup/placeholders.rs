//! While writers deliver again, a put that matches a rule hides its filing. It seals only what no later put replaces.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use super::{
    Place, age::send_watermark, corrections::correct_and_expire, refusals::RESTORE,
    replays::cluster_with_imported_rule,
};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{audit_log, deleted_revision, in_docket, shown},
};

const BRIEF: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };

async fn cite(cluster: &Cluster, session: Value) -> Value {
    json!({"receipt": cluster.search(json!({"receipt": true, "session": session})).await["receipt"]})
}

async fn cited(cluster: &Cluster, receipt: &Value) -> Vec<String> {
    ids(&cluster.post("/v1/receipts/open", receipt.clone()).await.unwrap())
}

async fn until_deleted(cluster: &Cluster, rank: usize, revision: u64) {
    eventually("it is sealed", async || (deleted_revision(cluster, rank).await == revision).then_some(()))
        .await;
}

#[tokio::test]
async fn a_replay_under_a_rule_seals_nothing_of_a_filing_that_has_left_its_docket() {
    let desk = Desk::new();
    let cluster = cluster_with_imported_rule(&desk).await;
    let receipt = cite(&cluster, cluster.load(&[in_docket(2, 1, "open")]).await).await;
    cluster.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed"), in_docket(2, 2, "sealed")]).await;
    cluster.load(&[in_docket(3, 1, "sealed")]).await;
    assert_eq!(shown(&cluster).await, names([]));

    // One keeps its revision, one its vectors, and one was cited before it matched.
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open"), in_docket(1, 2, "open")]).await;
    cluster.load(&[in_docket(2, 3, "open")]).await;
    assert_eq!(shown(&cluster).await, names(0..3));
    desk.run(&cluster, "seals import seals.jsonl --caught-up").await.unwrap();
    until_deleted(&cluster, 3, 1).await;
    assert_eq!((shown(&cluster).await, cited(&cluster, &receipt).await), (names(0..3), names([2])));
    assert_says(&audit_log(&cluster), &[&format!("\"{}\"@1", name(3))]);
}

#[tokio::test]
async fn a_filing_that_enters_a_sealed_docket_during_a_replay_is_shown_nowhere() {
    let mut cluster = cluster_with_imported_rule(&Desk::new()).await;
    let session = cluster.load(&[in_docket(0, 1, "open"), in_docket(1, 1, "open")]).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 600, "session": session})).await.unwrap();
    let receipt = cite(&cluster, session).await;
    // The other indexes never get the second of these.
    let ops = [in_docket(0, 2, "sealed"), in_docket(2, 1, "sealed")].map(|it| it.put("keyword"));
    cluster.write("keyword", ops.to_vec()).await;

    for is_restarted in [false, true] {
        for at in [Value::Null, hold["at"].clone()] {
            for text in [json!("immunity"), Value::Null] {
                let search = json!({"at": at, "text": text, "total": true});
                let answer = cluster.search_through_faults(search).await.unwrap();
                assert_eq!((ids(&answer), &answer["total"]), (names([1]), &json!(1)), "{answer}");
                assert!(INDEXES.iter().all(|index| answer["stages"][index]["missing_since"].is_null()));
            }
            for (index, content) in INDEXES.into_iter().zip(["text", "vector", "tokens"]) {
                let read = cluster.read(index, json!({"ids": names(0..2), "at": at[index]})).await;
                let is_shown = [0, 1].map(|place| !read["documents"][place][content].is_null());
                assert_eq!(is_shown, [false, true], "{index} at {at}");
            }
        }
        assert_eq!(cluster.get(&format!("/v1/documents/{}", name(0))).await.unwrap_err().status, 404);
        assert_eq!(cited(&cluster, &receipt).await, names([1]));
        let listed = cluster.post("/v1/indexes/keyword/list", json!({"filter": {}})).await.unwrap();
        assert_eq!(listed["documents"].as_array().unwrap().len(), 1);
        if !is_restarted {
            let again = json!({"ops": ops[..1], "wait": "searchable"});
            assert_eq!(cluster.try_write("keyword", again).await.unwrap()["superseded"], json!([name(0)]));
            cluster.kill_all().await;
            cluster.start_stopped().await;
        }
    }
}

#[tokio::test]
async fn a_restored_cluster_goes_on_hiding_and_seals_once_its_own_writers_have_caught_up() {
    let (desk, folder) = (Desk::new(), tempfile::tempdir().unwrap());
    let (source, place) = (cluster_with_imported_rule(&desk).await, Place::folder(folder.path()));
    source.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let target = Cluster::start_with(BRIEF, |_| {}).await;
    place.run(RESTORE, Some(&target)).await.unwrap();
    let session = target.load(&[]).await;
    assert_eq!(ids(&target.search(json!({"text": null, "session": session})).await), names([]));

    target.load_into(&["keyword"], &[in_docket(0, 1, "open")]).await;
    desk.run(&target, "staleness accept-backup").await.unwrap();
    desk.run(&target, "seals import seals.jsonl --caught-up").await.unwrap();
    until_deleted(&target, 1, 1).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn an_erasure_does_not_pass_for_complete_while_a_hidden_filing_awaits_its_seal() {
    let (cluster, desk) = (Cluster::start_with(BRIEF, |_| {}).await, Desk::new());
    let rule = json!({"filter": {"docket": "sealed"}, "imported": true});
    cluster.post("/v1/seal-rules", rule).await.unwrap();
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    assert_says(&desk.run(&cluster, "erase").await.unwrap(), &["leaves 1 filing", "--caught-up"]);
    assert_eq!(deleted_revision(&cluster, 0).await, Value::Null);

    desk.run(&cluster, "seal --where docket=sealed --forever").await.unwrap();
    assert_eq!(desk.json(&cluster, "erase").await["doubted_filings"], 0);
    assert_eq!(deleted_revision(&cluster, 0).await, 1);
}

#[tokio::test]
async fn a_writer_that_goes_back_to_before_a_rule_seals_nothing_that_had_left_its_docket() {
    let cluster = Cluster::start_with(BRIEF, |_| {}).await;
    let receipt = cite(&cluster, cluster.load(&[in_docket(2, 1, "open")]).await).await;
    let drafts = [in_docket(0, 1, "old"), in_docket(1, 1, "old"), in_docket(2, 2, "old")];
    cluster.load(&drafts).await;
    cluster.load(&[in_docket(2, 3, "open"), in_docket(3, 1, "open")]).await;
    correct_and_expire(&cluster).await;
    Desk::new().run(&cluster, "seal --where docket=old --forever").await.unwrap();

    let ops = Vec::from_iter(drafts.iter().chain([&in_docket(3, 1, "old")]).map(|it| it.put("keyword")));
    let rewound = json!({"ops": ops, "writer": "fleet", "complete_through": "2020-01-01T00:00:00Z"});
    cluster.try_write("keyword", rewound).await.unwrap();
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open")]).await;
    send_watermark(&cluster, "keyword", "fleet").await;
    until_deleted(&cluster, 3, 1).await;
    assert_eq!((shown(&cluster).await, cited(&cluster, &receipt).await), (names(0..3), names([2])));
}
