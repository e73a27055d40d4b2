//! A put that a seal may have covered is withheld and reported. It is neither shown nor lost, and stops nothing else.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{FOREVER, current_watermark, deleted_revision, in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
const RULE: &str = "seal --where docket=sealed --forever";

/// Puts filings into all indexes. Returns the keyword index's answer, to a batch that also has `options`.
async fn deliver(cluster: &Cluster, filings: &[Filing], options: Value) -> Value {
    cluster.load_into(&["dense", "token"], filings).await;
    let ops = Vec::from_iter(filings.iter().map(|it| it.put("keyword")));
    cluster.try_write("keyword", with(options, json!({"ops": ops}))).await.unwrap()
}

fn withheld(answer: &Value) -> Vec<(String, &str)> {
    let entries = answer["withheld"].as_array().into_iter().flatten();
    entries.map(|it| (it["id"].as_str().unwrap().into(), it["cause"].as_str().unwrap())).collect()
}

/// Says that these filings are public. Each must be in doubt, and hidden.
pub async fn settle_as_public(cluster: &Cluster, ranks: &[usize]) {
    let (before, ids) = (shown(cluster).await, names(ranks.iter().copied()));
    assert!(!ids.iter().any(|id| before.contains(id)), "a filing in doubt is shown: {before:?}");
    Desk::new().run(cluster, &format!("seals settle {} --public", ids.join(" "))).await.unwrap();
}

#[tokio::test]
async fn a_rule_deletes_no_filing_for_a_writer_that_is_behind_it() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    Desk::new().run(&cluster, RULE).await.unwrap();
    // Only some of a writer's batches have its watermark.
    let behind = json!({"writer": "fleet", "complete_through": "2020-01-01T00:00:00Z"});
    for (rank, options) in [behind, json!({})].into_iter().enumerate() {
        for filing in [in_docket(rank, 1, "sealed"), in_docket(rank, 2, "open")] {
            assert_eq!(
                withheld(&deliver(&cluster, &[filing], options.clone()).await),
                [(name(rank), "rule")]
            );
        }
    }
    settle_as_public(&cluster, &[0, 1]).await;
    assert_eq!(shown(&cluster).await, names([0, 1]));
}

#[tokio::test]
async fn only_during_a_refill_does_a_rule_spare_its_matches_and_an_ended_seal_withhold_its_own() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(9, 1, "ended")]).await;
    desk.run(&cluster, "seal --where docket=ended --through 1").await.unwrap();
    desk.run(&cluster, RULE).await.unwrap();
    cluster.load(&[in_docket(0, 1, "ended")]).await;
    let first = desk.json(&cluster, "seals refill").await;
    cluster.kill_all().await;
    cluster.start_stopped().await;
    assert_says(&desk.run(&cluster, "status").await.unwrap(), &["`tidemark seals caught-up`"]);

    let history = [
        in_docket(0, 1, "ended"),
        in_docket(1, 1, "ended"),
        in_docket(2, 1, "sealed"),
        in_docket(3, 2, "ended"),
    ];
    let answer = deliver(&cluster, &history, json!({})).await;
    assert_eq!(withheld(&answer), [(name(1), "ended_seal"), (name(2), "rule")]);
    assert_eq!((shown(&cluster).await, deleted_revision(&cluster, 2).await), (names([0, 3]), Value::Null));

    desk.run(&cluster, "seals refill").await.unwrap();
    assert_eq!(cluster.post("/v1/refill/end", first).await.unwrap_err().status, 400);
    desk.run(&cluster, "seals caught-up").await.unwrap();
    let answer = deliver(
        &cluster,
        &[in_docket(4, 1, "ended"), in_docket(5, 1, "sealed")],
        current_watermark(&cluster).await,
    )
    .await;
    assert_eq!((withheld(&answer), &answer["superseded"]), (vec![], &json!([name(5)])));
    assert_eq!(
        (shown(&cluster).await, deleted_revision(&cluster, 5).await),
        (names([0, 3, 4]), json!(FOREVER))
    );
    assert_eq!(
        deliver(&cluster, &[in_docket(5, 2, "open")], json!({})).await["superseded"],
        json!([name(5)])
    );
}

#[tokio::test]
async fn a_rule_withholds_the_next_revision_of_a_filing_that_an_erased_seal_of_its_docket_deleted() {
    let (mut cluster, desk) =
        (Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "other")]).await;
    desk.run(&cluster, "seal --where docket=sealed --where docket=other --through 1").await.unwrap();
    desk.run(&cluster, "erase --wait --yes").await.unwrap();
    cluster.kill_all().await;
    cluster.start_stopped().await;
    desk.run(&cluster, RULE).await.unwrap();
    let answer = deliver(&cluster, &[0, 1].map(|rank| in_docket(rank, 2, "open")), json!({})).await;
    assert_eq!((withheld(&answer), shown(&cluster).await), (vec![(name(0), "rule")], names([1])));
}

#[tokio::test]
async fn an_edit_that_overtakes_a_sweep_is_deleted_only_if_its_filing_was_in_the_docket() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "open"), in_docket(1, 1, "sealed")]).await;
    cluster.post("/v1/seal-orders", json!({"filter": {"docket": "sealed"}, "forever": true})).await.unwrap();
    let stamp = json!({"stamp": cluster.write("keyword", json!([])).await["commit"]});
    let edits = [0, 1].map(|rank| Filing { text: "amended immunity".into(), ..in_docket(rank, 1, "sealed") });
    deliver(&cluster, &edits, stamp).await;
    while cluster.client.finish_sweeps().await.unwrap().unswept > 0 {}
    cluster.load(&[0, 1].map(|rank| in_docket(rank, 2, "open"))).await;
    assert_eq!((shown(&cluster).await, deleted_revision(&cluster, 1).await), (names([0]), json!(FOREVER)));
}
