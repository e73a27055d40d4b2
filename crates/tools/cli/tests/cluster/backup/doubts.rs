//! An admin lists and settles doubts, and backups keep both.

use serde_json::{Value, json};
use tidemark_core::{Condition, Filter, Scalar, Timestamp};
use tidemark_seals::{ExportedFact, Extent, Fact, SealOrder, StandingOrder};

use super::{Place, refusals::RESTORE, two_clusters::SMALL};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{audit_log, deleted_revision, in_docket, shown},
};

async fn start() -> Cluster {
    Cluster::start_with(SMALL, |_| {}).await
}

/// Another cluster's rule withholds what matches it.
async fn doubt_docket(cluster: &Cluster) {
    let filter = Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Text("sealed".into())]))]);
    let rule = StandingOrder::foreign(SealOrder::new(filter.into(), Extent::Forever, Timestamp(0), 7));
    let import =
        json!({"seals": [], "past_seals": [ExportedFact::new(Fact::Standing(rule), Some(1)).to_string()]});
    cluster.post("/v1/seals", import).await.unwrap();
    while cluster.post("/v1/seal-orders/sweep", json!({})).await.unwrap()["unswept"] != 0 {}
}

async fn doubted(desk: &Desk, cluster: &Cluster) -> Vec<String> {
    let listed = desk.json(cluster, "seals doubts").await;
    let mut ids = Vec::from_iter(
        listed["filings"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().to_owned()),
    );
    ids.sort();
    ids
}

fn sorted_names(ranks: impl IntoIterator<Item = usize>) -> Vec<String> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(ranks.into_iter().map(name)))
}

#[tokio::test]
async fn a_settlement_holds_only_for_the_filing_as_it_was_listed() {
    let (cluster, desk) = (start().await, Desk::new());
    let session = cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, "sealed"))).await;
    let receipt = cluster.search(json!({"session": session, "receipt": true})).await["receipt"].take();
    let withheld = async || {
        cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap()["withheld"].take()
    };
    doubt_docket(&cluster).await;
    assert_eq!((shown(&cluster).await, doubted(&desk, &cluster).await), (names([]), sorted_names(0..3)));
    assert_eq!(withheld().await, json!([1, 2, 3]));

    let listed = cluster.get("/v1/doubts").await.unwrap();
    let settle = async |rank, finding: &str| {
        let filing = listed["filings"].as_array().unwrap().iter().find(|it| it["id"] == name(rank)).unwrap();
        let request = json!({"finding": finding, "looks": [filing["look"]]});
        cluster.post("/v1/doubts/settle", request).await.unwrap()["changed"] == json!([])
    };
    let saved = cluster.write("keyword", [in_docket(2, 2, "open").put("keyword")]).await;
    assert_eq!(saved["withheld"][0]["id"], Value::from(name(2)));
    for _ in 0..2 {
        assert!(settle(0, "public").await && settle(1, "sealed").await);
        assert!(!settle(0, "sealed").await && !settle(1, "public").await && !settle(2, "sealed").await);
    }
    assert_eq!((shown(&cluster).await, doubted(&desk, &cluster).await), (names([0]), sorted_names([2])));
    assert_eq!(withheld().await.as_array().unwrap().last(), Some(&json!(3)));
    assert_ne!(deleted_revision(&cluster, 1).await, deleted_revision(&cluster, 0).await);
    assert_says(&audit_log(&cluster), &["settle as public", "settle as sealed"]);
    let bad = json!({"finding": "public", "looks": ["x"]});
    assert_eq!(cluster.post("/v1/doubts/settle", bad).await.unwrap_err().status, 400);
}

#[tokio::test]
async fn a_restore_keeps_doubts_and_shows_only_the_texts_that_were_found_public() {
    let (source, restored) = tokio::join!(start(), start());
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    doubt_docket(&source).await;
    source.load(&[0, 1, 2, 3, 4].map(|rank| in_docket(rank, 1, "sealed"))).await;
    let settle = async |rank, finding| {
        let listed = source.get("/v1/doubts").await.unwrap();
        let filing = listed["filings"].as_array().unwrap().iter().find(|it| it["id"] == name(rank)).unwrap();
        source
            .post("/v1/doubts/settle", json!({"finding": finding, "looks": [filing["look"]]}))
            .await
            .unwrap();
    };
    settle(0, "public").await;
    place.run("backup create", Some(&source)).await.unwrap();

    // The backup has the draft of filing 2, and the admin judges its correction.
    source.load(&[in_docket(2, 2, "open")]).await;
    for (rank, finding) in [(1, "public"), (2, "public"), (3, "sealed")] {
        settle(rank, finding).await;
    }
    // They are more than a follower keeps in its seals file, and than a page has.
    source.load_into(&["keyword"], &Vec::from_iter((5..4200).map(|rank| in_docket(rank, 1, "sealed")))).await;
    place.run("backup follow --once", Some(&source)).await.unwrap();
    place.run(RESTORE, Some(&restored)).await.unwrap();
    assert_eq!(shown(&restored).await, names([0, 1]));
    assert!(doubted(&desk, &restored).await == sorted_names([2].into_iter().chain(4..4200)));

    assert_says(
        &desk.run(&restored, "seals settle --all --sealed --yes").await.unwrap(),
        &["197 filings as sealed"],
    );
    assert_eq!((shown(&restored).await, doubted(&desk, &restored).await), (names([0, 1]), Vec::new()));
}
