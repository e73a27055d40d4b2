//! An import of seals shows nothing that they cover, and names what it can't decide.

use serde_json::{Value, json};

use super::{
    past_seals::{move_out, seal_and_lift},
    two_clusters::{BRIEF, SMALL},
};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{in_docket, shown},
};

async fn two_clusters() -> (Cluster, Cluster) {
    tokio::join!(Cluster::start_with(BRIEF, |_| {}), Cluster::start_with(SMALL, |_| {}))
}

/// What the import printed.
async fn carry_seals(from: &Cluster, to: &Cluster) -> Result<String, String> {
    let desk = Desk::new();
    desk.run(from, "seals export seals").await.unwrap();
    desk.run(to, "seals import seals").await
}

/// Returns the rule's id.
async fn make_rule(cluster: &Cluster) -> String {
    Desk::new().json(cluster, "seal --where docket=sealed --forever").await["rule"]["id"]
        .as_str()
        .unwrap()
        .into()
}

async fn lift(cluster: &Cluster, rule: &str) {
    Desk::new().run(cluster, &format!("seals lift {rule}")).await.unwrap();
}

#[tokio::test]
async fn an_imported_lift_names_a_rule_that_was_made_here_too() {
    let (old, new) = two_clusters().await;
    let (theirs, own) = (make_rule(&old).await, make_rule(&new).await);
    carry_seals(&old, &new).await.unwrap();
    lift(&old, &theirs).await;
    assert_says(&carry_seals(&old, &new).await.unwrap_err(), &["STILL seal", &own]);
    make_rule(&old).await;
    carry_seals(&old, &new).await.unwrap();
}

async fn settle(cluster: &Cluster, rank: usize, verdict: &str) {
    Desk::new().run(cluster, &format!("seals settle {} {verdict}", name(rank))).await.unwrap();
}

/// Puts the filings, and returns the options of a search that shows them for good.
async fn hold(cluster: &Cluster, filings: &[Filing]) -> Value {
    let request = json!({"ttl_seconds": 600, "session": cluster.load(filings).await});
    json!({"at": cluster.post("/v1/holds", request).await.unwrap()["at"]})
}

#[tokio::test]
async fn an_ended_seal_covers_held_revisions_and_doubts_the_matches_that_its_cluster_does_not_show() {
    let (old, new) = two_clusters().await;
    let [left, later, unknown, undelivered] = [0, 1, 2, 3].map(|rank| [in_docket(rank, 1, "sealed")]);
    old.load(&left).await;
    move_out(&old, &[0]).await;
    seal_and_lift(&Desk::new(), &old, "sealed").await;
    old.load(&later).await;
    old.load(&undelivered).await;
    new.load(&left).await;
    new.load(&unknown).await;
    let held = hold(&new, &later).await;
    new.load(&[in_docket(0, 2, "open")]).await;

    assert_says(&carry_seals(&old, &new).await.unwrap_err(), &["withheld", &name(2)]);
    assert_eq!(ids(&new.search(held).await), names([1]));
    new.load(&undelivered).await;
    assert_eq!(shown(&new).await, names([0, 1, 3]));
    settle(&new, 2, "--public").await;
    carry_seals(&old, &new).await.unwrap();
    assert_eq!(shown(&new).await, names(0..4));
}

#[tokio::test]
async fn a_veil_seals_its_drafts_leaves_its_correction_and_doubts_any_other_text() {
    let (old, new) = two_clusters().await;
    let all = |docket| [0, 1, 2, 3, 4].map(|rank| in_docket(rank, 1, docket));
    old.load(&all("draft")).await;
    make_rule(&old).await;
    old.load(&all("sealed")).await;
    old.load(&all("corrected")).await;
    let held = hold(&new, &all("draft")).await;
    let cited = new.search(json!({"receipt": true, "at": held["at"]})).await;
    let [other, another] = [2, 3].map(|rank| in_docket(rank, 1, "other"));
    new.load(&[in_docket(1, 1, "corrected"), other, another, in_docket(4, 2, "open")]).await;

    for _ in 0..2 {
        assert_says(&carry_seals(&old, &new).await.unwrap_err(), &["withheld", &name(2), &name(3)]);
        assert_eq!(shown(&new).await, names([1, 4]));
    }
    settle(&new, 2, "--public").await;
    settle(&new, 3, "--sealed").await;
    carry_seals(&old, &new).await.unwrap();
    assert_eq!(shown(&new).await, names([1, 2, 4]));
    new.load(&[0, 3].map(|rank| in_docket(rank, 1, "corrected"))).await;
    assert_eq!(shown(&new).await, names(0..5));
    let opened = new.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!((ids(&opened), ids(&new.search(held).await)), (names([]), names([])));
    carry_seals(&new, &old).await.unwrap();
    assert_eq!(shown(&old).await, names(0..5));
}

#[tokio::test]
async fn a_doubt_moves_with_the_seals_and_its_settlement_shows_only_the_text_that_was_judged() {
    let (old, new) = two_clusters().await;
    let filings = [0, 1].map(|rank| in_docket(rank, 1, "SEALED"));
    make_rule(&old).await;
    old.load(&filings).await;
    new.load(&[in_docket(0, 1, "SEALED"), in_docket(1, 1, "open"), in_docket(2, 1, "Sealed")]).await;
    assert_says(&carry_seals(&old, &new).await.unwrap_err(), &[&name(0), &name(1), &name(2)]);
    assert_eq!(shown(&new).await, names([]));
    for rank in 0..2 {
        settle(&old, rank, "--public").await;
    }
    carry_seals(&old, &new).await.unwrap_err();
    assert_eq!(shown(&new).await, names([0]));
}
