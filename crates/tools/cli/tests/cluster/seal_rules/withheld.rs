//! What a rule withholds, and what an admin's decision shows or destroys.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{
        current_watermark, deleted_revision, in_docket, settle_as_public, shown, withheld, withheld_filings,
    },
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 600_000, ..SETTINGS };
const RULE: &str = "seal --where docket=sealed --forever";

/// Puts filings into all indexes. Returns the keyword index's answer, to a batch that also has `options`.
async fn deliver(cluster: &Cluster, filings: &[Filing], options: Value) -> Value {
    cluster.load_into(&["dense", "token"], filings).await;
    let ops = Vec::from_iter(filings.iter().map(|it| it.put("keyword")));
    cluster.try_write("keyword", with(options, json!({"ops": ops}))).await.unwrap()
}

fn causes(answer: &Value) -> Vec<(String, &str)> {
    let entries = answer["withheld"].as_array().into_iter().flatten();
    entries.map(|it| (it["id"].as_str().unwrap().into(), it["cause"].as_str().unwrap())).collect()
}

async fn look(cluster: &Cluster, rank: usize) -> Value {
    withheld_filings(cluster).await[&name(rank)]["look"].clone()
}

/// Returns how many filings were changed, and how many refused.
async fn settle(cluster: &Cluster, look: &Value, decision: Value) -> [usize; 2] {
    let answer = cluster.post("/v1/doubts/settle", with(decision, json!({"looks": [look]}))).await.unwrap();
    ["changed", "refused"].map(|list| answer[list].as_array().unwrap().len())
}

fn public() -> Value {
    json!({"finding": "public"})
}

async fn has_vectors(cluster: &Cluster, rank: usize) -> bool {
    let read = json!({"ids": [name(rank)], "session": cluster.load(&[]).await});
    cluster.read("dense", read).await["documents"][0].get("vector").is_some()
}

#[tokio::test]
async fn a_rule_deletes_no_filing_however_far_its_writer_has_come() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    Desk::new().run(&cluster, RULE).await.unwrap();
    let behind = json!({"writer": "fleet", "complete_through": "2020-01-01T00:00:00Z"});
    for (rank, options) in [current_watermark(&cluster).await, behind, json!({})].into_iter().enumerate() {
        for filing in [in_docket(rank, 1, "sealed"), in_docket(rank, 2, "open")] {
            assert_eq!(causes(&deliver(&cluster, &[filing], options.clone()).await), [(name(rank), "rule")]);
        }
    }
    settle_as_public(&cluster, &[0, 1, 2]).await;
    assert_eq!(shown(&cluster).await, names(0..3));
}

#[tokio::test]
async fn a_rule_through_a_revision_withholds_history_that_comes_at_any_time_until_it_is_lifted() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(9, 1, "sealed")]).await;
    desk.run(&cluster, "seal --where docket=sealed --through 1").await.unwrap();
    cluster.kill_all().await;
    cluster.start_stopped().await;

    let answer = deliver(&cluster, &[in_docket(0, 1, "sealed"), in_docket(1, 2, "sealed")], json!({})).await;
    let rule = cluster.get("/v1/seal-rules").await.unwrap()["rules"][0].take();
    assert_eq!(
        answer["withheld"],
        json!([{"id": name(0), "revision": 1, "cause": "rule", "rule": rule["id"]}])
    );
    assert_eq!((shown(&cluster).await, &rule["through"]), (names([1]), &json!(1)));

    // A rule with the same filter has an id of its own, and outlives the lift.
    desk.run(&cluster, "seal --where docket=sealed --through 2").await.unwrap();
    for (rank, rule) in [(2, rule["id"].clone()), (4, Value::Null)] {
        let rules = cluster.get("/v1/seal-rules").await.unwrap()["rules"].take();
        let id = rule.as_str().or(rules[0]["id"].as_str()).unwrap();
        cluster.delete(&format!("/v1/seal-rules/{id}")).await.unwrap();
        cluster.load(&[in_docket(rank, 1, "sealed")]).await;
    }
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names([4]), names([0, 1, 2, 9])));
}

#[tokio::test]
async fn a_release_shows_no_earlier_revision_and_lasts_when_texts_or_the_rule_come_again() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let (original, redacted) = ([in_docket(0, 1, "sealed")], [in_docket(0, 2, "sealed")]);
    cluster.load(&original).await;
    desk.run(&cluster, RULE).await.unwrap();
    cluster.load_into(&["keyword"], &redacted).await;
    let seen = look(&cluster, 0).await;
    for _ in 0..2 {
        assert_eq!(settle(&cluster, &seen, public()).await, [0, 0]);
    }
    assert!(!has_vectors(&cluster, 0).await, "they are the original's");
    let listed = withheld_filings(&cluster).await.remove(&name(0)).unwrap();
    assert_eq!((&listed["only_vectors"], &listed["revision"]), (&json!(true), &json!(1)));

    assert_eq!(causes(&deliver(&cluster, &redacted, json!({})).await), []);
    cluster.load(&original).await;
    desk.run(&cluster, RULE).await.unwrap();
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names([0]), names([])));

    cluster.load(&[in_docket(0, 3, "sealed")]).await;
    assert_eq!(settle(&cluster, &seen, public()).await, [1, 0], "a late copy of the call");
    assert_eq!(shown(&cluster).await, names([]));
}

#[tokio::test]
async fn a_correction_under_the_caught_revision_is_released_only_whole() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    desk.run(&cluster, RULE).await.unwrap();
    let before = look(&cluster, 0).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open")]).await;
    assert_eq!(settle(&cluster, &before, public()).await, [1, 0]);

    let listed = withheld_filings(&cluster).await.remove(&name(0)).unwrap();
    assert_eq!(listed["needs_revision"], true);
    assert_eq!(settle(&cluster, &listed["look"], public()).await, [1, 1]);
    let mixed = json!({"finding": "sealed", "whole": true, "looks": [listed["look"]]});
    cluster.post("/v1/doubts/settle", mixed).await.unwrap_err().assert(400, "invalid_request", "`whole`");
    assert!(shown(&cluster).await.is_empty() && !has_vectors(&cluster, 0).await);

    assert_eq!(settle(&cluster, &listed["look"], json!({"finding": "public", "whole": true})).await, [0, 0]);
    assert_eq!(shown(&cluster).await, names([0]));
}

#[tokio::test]
async fn the_revision_after_one_that_was_settled_as_sealed_and_erased_is_withheld() {
    let (mut cluster, desk) =
        (Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "other")]).await;
    desk.run(&cluster, "seal --where docket=sealed --through 1").await.unwrap();
    let seen = look(&cluster, 0).await;
    for _ in 0..2 {
        assert_eq!(settle(&cluster, &seen, json!({"finding": "sealed"})).await, [0, 0]);
    }
    assert_eq!(settle(&cluster, &seen, public()).await, [1, 0]);
    desk.run(&cluster, "erase --wait --yes").await.unwrap();
    cluster.kill_all().await;
    cluster.start_stopped().await;
    assert_eq!(deleted_revision(&cluster, 0).await, 1);
    let again = deliver(&cluster, &[in_docket(0, 1, "open")], json!({})).await;
    assert_eq!((causes(&again), &again["superseded"]), (vec![], &json!([name(0)])));

    let answer = deliver(&cluster, &[0, 1].map(|rank| in_docket(rank, 2, "open")), json!({})).await;
    assert_eq!((causes(&answer), shown(&cluster).await), (vec![(name(0), "after_seal")], names([1])));
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(shown(&cluster).await, names(0..2));
}

#[tokio::test]
async fn sealing_the_vectors_that_a_release_left_withheld_spares_the_released_text() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    desk.run(&cluster, RULE).await.unwrap();
    cluster.load_into(&["keyword"], &[in_docket(0, 2, "open")]).await;
    for finding in ["public", "sealed"] {
        assert_eq!(settle(&cluster, &look(&cluster, 0).await, json!({"finding": finding})).await, [0, 0]);
    }
    cluster.load_into(&["dense", "token"], &[in_docket(0, 2, "open")]).await;
    assert_eq!((shown(&cluster).await, deleted_revision(&cluster, 0).await), (names([0]), json!(1)));
}

#[tokio::test]
async fn an_edit_that_overtakes_a_sweep_takes_no_filing_past_it() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "open"), in_docket(1, 1, "sealed"), in_docket(2, 1, "sealed")]).await;
    cluster.post("/v1/seal-orders", json!({"filter": {"docket": "sealed"}, "forever": true})).await.unwrap();
    let stamp = json!({"stamp": cluster.write("keyword", json!([])).await["commit"]});
    let edit = |(rank, docket)| Filing { text: "amended immunity".into(), ..in_docket(rank, 1, docket) };
    deliver(&cluster, &[(0, "sealed"), (1, "sealed"), (2, "open")].map(edit), stamp).await;
    while cluster.client.finish_sweeps().await.unwrap().unswept > 0 {}
    let listed = withheld_filings(&cluster).await;
    assert_eq!(Vec::from_iter(listed.values().map(|it| &it["needs_revision"])), [false, true, true]);
    cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 2, "open"))).await;
    assert_eq!(shown(&cluster).await, names([]));
}

#[tokio::test]
async fn a_batch_that_matches_too_many_rules_is_refused_whole() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    let make = |through| {
        cluster.post("/v1/seal-orders", json!({"filter": {"docket": "sealed"}, "through": through}))
    };
    futures::future::try_join_all((1..=26).map(make)).await.unwrap();
    let ops = Vec::from_iter((0..2000).map(|rank| in_docket(rank, 1, "sealed").put("keyword")));
    cluster.try_write("keyword", json!({"ops": ops})).await.unwrap_err().assert(413, "too_large", "smaller");
    cluster.write("keyword", &ops[..10]).await;
    assert_eq!(withheld(&cluster).await.len(), 10);
}

#[tokio::test]
async fn a_rule_hides_at_once_when_one_replica_is_dead_and_the_other_a_minute_late() {
    let settings = Settings { partitions: 1, retention_ms: 600_000, lag_bound_ms: 600_000, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "sealed"}})).await.unwrap();
    let session = cluster.load(&Vec::from_iter((0..120).map(|rank| in_docket(rank, 1, "open")))).await;
    let first = cluster.search(json!({"session": session})).await;
    let hold = json!({"ttl_seconds": 3600, "label": "cited", "at": commits(&first)});
    let held = cluster.post("/v1/holds", hold).await.unwrap()["at"].take();
    // The late replica must have saved the held commits, since it will apply no others.
    cluster.node("shard-1").stop().await;
    eventually("it has the hold", async || cluster.try_search(json!({"at": held})).await.ok()).await;
    cluster.start_stopped().await;
    let late = cluster.node("shard-2");
    late.stop().await;
    late.arguments.push("--apply-delay=keyword=60s".into());
    cluster.start_stopped().await;

    let entered = Vec::from_iter((0..60).map(|rank| in_docket(rank, 1, "sealed").put("keyword")));
    let saved = cluster.write("keyword", entered).await;
    cluster.node("shard-1").kill().await;
    for gateway in &cluster.gateways {
        let answer = gateway.search(json!({"total": true, "limit": 50})).await;
        assert!(answer["stages"]["keyword"]["commit"].as_u64() < saved["commit"].as_u64());
        assert_eq!((ids(&answer), &answer["total"]), (names(60..110), &json!(60)));
        assert_eq!(ids(&gateway.search(json!({"at": held, "limit": 50})).await), names(60..110));
        assert_eq!(ids(&gateway.search(json!({"cursor": first["cursor"]})).await)[0], name(60));
        assert_eq!(gateway.get(&format!("/v1/documents/{}", name(0))).await.unwrap_err().status, 404);
        for index in INDEXES {
            let expected = json!({"id": name(0), "revision": 1, "deleted_revision": null, "veiled": true});
            assert_eq!(gateway.read(index, json!({"ids": [name(0)]})).await["documents"][0], expected);
        }
    }
}

#[tokio::test]
async fn an_import_leaves_no_withheld_vectors_in_a_redaction() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let draft = json!({"id": "a", "text": "Jane Doe", "docket": "sealed", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]});
    desk.write("draft.jsonl", [draft]);
    desk.write("public.jsonl", [json!({"id": "a", "text": "a minor", "docket": "open"})]);
    desk.run(&cluster, "import draft.jsonl --revision 2").await.unwrap();
    desk.run(&cluster, RULE).await.unwrap();

    let refused = desk.run(&cluster, "import public.jsonl --revision 2 --redact").await.unwrap_err();
    assert_says(&refused, &["would not remove any text"]);
    desk.write("vector.jsonl", [json!({"id": "a", "vector": [0, 1, 0, 0]})]);
    let refused = desk.run(&cluster, "import vector.jsonl --revision 2 --redact").await.unwrap_err();
    assert_says(&refused, &["would not remove any vectors"]);
    let said = desk.run(&cluster, "import public.jsonl --revision 3 --blank-vectors").await.unwrap_err();
    assert_says(&said, &["everything is saved", "withheld"]);
    desk.run(&cluster, "seals settle a --public").await.unwrap();
    let read = cluster.read("dense", json!({"ids": ["a"], "session": cluster.load(&[]).await})).await;
    assert_eq!(
        read["documents"][0],
        json!({"id": "a", "revision": 2, "deleted_revision": null, "veiled": true})
    );
}

#[tokio::test]
async fn importing_a_clusters_own_file_spares_a_correction_that_was_released_after_the_export() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[0, 1].map(|rank| in_docket(rank, 1, "sealed"))).await;
    desk.run(&cluster, RULE).await.unwrap();
    desk.run(&cluster, "seals export file").await.unwrap();
    cluster.load(&[in_docket(0, 2, "open")]).await;
    settle_as_public(&cluster, &[0]).await;
    desk.run(&cluster, "seals import file").await.unwrap();
    assert_eq!(shown(&cluster).await, names([0]));
}

#[tokio::test]
async fn an_exported_seal_of_two_dockets_hides_a_filings_draft_in_either() {
    let start = || Cluster::start_with(SMALL, |_| {});
    let (source, target) = tokio::join!(start(), start());
    let desk = Desk::new();
    let dockets = ["first", "second", "open"];
    for docket in dockets {
        let stamp = source.write("keyword", Vec::<Value>::new()).await["commit"].take();
        let ops = [0, 1, 2].map(|rank| in_docket(rank, 1, docket).put("keyword"));
        source.try_write("keyword", json!({"ops": ops, "stamp": stamp})).await.unwrap();
    }
    desk.run(&source, r#"seal --filter {"docket":["first","second"]} --through 1"#).await.unwrap();
    desk.run(&source, "seals export file").await.unwrap();

    target.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, dockets[rank]))).await;
    target.load(&[in_docket(3, 1, "open")]).await;
    desk.run(&target, "seals import file").await.unwrap();
    assert_eq!(shown(&target).await, names([3]));
}
