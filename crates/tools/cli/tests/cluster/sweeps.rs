//! The cluster finishes a seal by filter, whatever becomes of its caller and of the nodes.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, settle_as_public, shown, withheld_filings},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
const ORDERS: &str = "/v1/seal-orders";

#[tokio::test]
async fn seals_that_were_only_begun_are_finished_after_every_node_was_killed() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&Vec::from_iter((2..2500).map(|rank| in_docket(rank, 1, "long")))).await;
    cluster.load(&[in_docket(0, 1, "open"), in_docket(1, 1, "ruled")]).await;
    let through = json!({"filter": {"docket": "long"}, "through": 3});
    let placed = cluster.post(ORDERS, through.clone()).await.unwrap();
    let page =
        cluster.post(ORDERS, with(through.clone(), json!({"cursor": placed["cursor"]}))).await.unwrap();
    assert_eq!(page["documents"].as_array().unwrap().len(), 2000);
    cluster.post(ORDERS, json!({"filter": {"docket": "ruled"}, "forever": true})).await.unwrap();

    cluster.kill_all().await;
    cluster.start_stopped().await;
    eventually("both are swept", async || (shown(&cluster).await == names([0])).then_some(())).await;
    let listed = withheld_filings(&cluster).await;
    assert_eq!([1, 2].map(|rank| &listed[&name(rank)]["doubts"][0]["through"]), [(1u64 << 53) - 1, 3]);

    // The restart may have lost pages, so the caller's cursor begins again.
    let mut cursor = page["cursor"].clone();
    while !cursor.is_null() {
        let mut page =
            cluster.gateways[1].post(ORDERS, with(through.clone(), json!({"cursor": cursor}))).await.unwrap();
        assert_eq!(page["commits"]["keyword"], Value::Null, "nothing was left to withhold");
        cursor = page["cursor"].take();
    }
    cluster.load(&[in_docket(2500, 1, "long"), in_docket(2501, 1, "ruled")]).await;
    assert_eq!(shown(&cluster).await, names([0]), "both rules still stand");
}

#[tokio::test]
async fn a_put_that_lands_behind_an_unfinished_sweep_is_withheld_too() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    let filings = [in_docket(0, 1, "d"), in_docket(1, 5, "d")];
    cluster.load_into(&["dense", "token"], &filings).await;
    cluster.post(ORDERS, json!({"filter": {"docket": "d"}, "through": 3})).await.unwrap();
    cluster.load_into(&["keyword"], &filings).await;
    assert_eq!(shown(&cluster).await, names([1]));
    assert_eq!(withheld_filings(&cluster).await[&name(0)]["doubts"][0]["through"], 3);
    assert_eq!(cluster.post("/v1/seal-orders/sweep", json!({})).await.unwrap(), json!({"unswept": 0}));
}

#[tokio::test]
async fn a_sweep_gets_past_a_page_of_filings_that_it_leaves_shown() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    let filings = (0..2600).map(|rank| in_docket(rank, if rank < 100 { 1 } else { 2 }, "d"));
    cluster.load(&Vec::from_iter(filings)).await;
    let report = Desk::new().json(&cluster, "seal --where docket=d --through 1").await;
    assert_eq!((report["documents"].as_array().unwrap().len(), &report["sealed"]), (2600, &json!(false)));
    let count = json!({"text": "immunity", "total": true, "session": cluster.load(&[]).await});
    assert_eq!(cluster.post("/v1/search", count).await.unwrap()["total"], 2500);
}

#[tokio::test]
async fn a_seal_hides_a_draft_in_holds_and_receipts_and_leaves_its_correction_to_an_admin() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    for (rank, extent) in ["--forever", "--through 1"].into_iter().enumerate() {
        let mut answers = Vec::new();
        for (revision, docket) in [(1, "earlier"), (1, &format!("sealed-{rank}")), (2, "corrected")] {
            let session = cluster.load(&[in_docket(rank, revision, docket)]).await;
            let answer = cluster.search(json!({"receipt": true, "session": session})).await;
            cluster.post("/v1/holds", json!({"ttl_seconds": 600, "at": commits(&answer)})).await.unwrap();
            answers.push(answer);
        }
        Desk::new().run(&cluster, &format!("seal --where docket=sealed-{rank} {extent}")).await.unwrap();
        if rank == 0 {
            settle_as_public(&cluster, &[0]).await;
        }
        // A hold from before a release stays without the filing.
        for (answer, expected) in answers.iter().zip([[false; 2], [false; 2], [true, rank == 1]]) {
            let opened =
                cluster.post("/v1/receipts/open", json!({"receipt": answer["receipt"]})).await.unwrap();
            let held = cluster.search(json!({"at": commits(answer)})).await;
            assert_eq!([opened, held].map(|it| ids(&it).contains(&name(rank))), expected, "{extent}");
        }
    }
    assert_eq!(shown(&cluster).await, names(0..2));
}

#[tokio::test]
async fn a_bad_order_is_refused_and_seals_nothing() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "d")]).await;
    let other = cluster.post(ORDERS, json!({"filter": {"docket": "other"}, "through": 1})).await.unwrap();
    for (extra, cause) in [
        (json!({}), "either `through`"),
        (json!({"through": 1, "forever": true}), "either `through`"),
        (json!({"through": 0}), "from 1 to"),
        (json!({"through": 1, "filter": {}}), "every filing"),
        (json!({"through": 1, "cursor": other["cursor"]}), "cursor"),
    ] {
        let refused =
            cluster.post(ORDERS, with(json!({"filter": {"docket": "d"}}), extra)).await.unwrap_err();
        refused.assert(400, "invalid_request", cause);
    }
    cluster.post("/v1/seal-orders/sweep", json!({})).await.unwrap();
    assert_eq!(shown(&cluster).await, names([0]));
}
