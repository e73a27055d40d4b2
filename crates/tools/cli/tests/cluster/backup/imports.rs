//! An import of seals hides what they cover, whenever the cluster's writers deliver it, and shows nothing too early.

use serde_json::{Value, json};
use tidemark_core::Commits;

use super::{
    Place,
    past_seals::move_out,
    two_clusters::{BRIEF, SMALL, restore},
};
use crate::{
    analyst::{Desk, assert_says},
    deciding::{import_old_seal, lift, lift_old_seals, make_rule, release, settle, withheld},
    harness::*,
    seal_meanwhile::run_held_up,
    seals::{in_docket, shown},
};

async fn two_clusters() -> (Cluster, Cluster) {
    tokio::join!(Cluster::start_with(BRIEF, |_| {}), Cluster::start_with(SMALL, |_| {}))
}

/// What the import printed.
async fn carry_seals(from: &Cluster, to: &Cluster) -> String {
    let desk = Desk::new();
    desk.run(from, "seals export seals").await.unwrap();
    desk.run(to, "seals import seals").await.unwrap()
}

/// Puts the filings, and returns the options of a search that shows them for good.
async fn hold(cluster: &Cluster, filings: &[Filing]) -> Value {
    let request = json!({"ttl_seconds": 600, "session": cluster.load(filings).await});
    json!({"at": cluster.post("/v1/holds", request).await.unwrap()["at"]})
}

#[tokio::test]
async fn an_imported_lift_leaves_and_names_a_rule_that_was_made_here_too() {
    let (old, new) = two_clusters().await;
    let theirs = make_rule(&old, "sealed", "--forever").await;
    let own = make_rule(&new, "sealed", "--forever").await;
    carry_seals(&old, &new).await;
    lift(&old, &theirs).await;
    assert_says(&carry_seals(&old, &new).await, &["go on withholding here", &own]);
    new.load(&[in_docket(0, 1, "sealed")]).await;
    assert_eq!(shown(&new).await, names([]));
}

/// Filing 0 left the docket so early that the old cluster has no fact of it.
#[tokio::test]
async fn an_imported_seal_binds_rows_holds_and_receipts_from_before_it_and_history_from_after_it() {
    let case = async |is_old_seal| {
        let (old, new) = two_clusters().await;
        old.load(&[in_docket(0, 1, "sealed")]).await;
        move_out(&old, &[0]).await;
        match is_old_seal {
            true => import_old_seal(&old, "sealed").await,
            false => drop(make_rule(&old, "sealed", "--through 1").await),
        }
        let held =
            hold(&new, &[in_docket(0, 1, "sealed"), in_docket(1, 1, "sealed"), in_docket(2, 1, "open")])
                .await;
        let cited = new.search(with(json!({"receipt": true}), held.clone())).await["receipt"].take();
        new.load(&[in_docket(0, 2, "open")]).await;
        assert_says(&carry_seals(&old, &new).await, &["Withheld until an admin decides: 1 filing"]);
        let opened = new.post("/v1/receipts/open", json!({"receipt": cited})).await.unwrap();
        assert_eq!((ids(&opened), ids(&new.search(held).await)), (names([2]), names([2])));

        // No watermark gets a match past it.
        for (rank, time) in [
            (3, json!("2020-01-01T00:00:00Z")),
            (4, new.write("keyword", json!([])).await["commit_time"].take()),
        ] {
            let filing = in_docket(rank, 1, "sealed");
            let batch =
                json!({"ops": [filing.put("keyword")], "writer": name(rank), "complete_through": time});
            new.try_write("keyword", batch).await.unwrap();
            new.load_into(&["dense", "token"], &[filing]).await;
        }
        let in_replay: Commits = new.load(&[]).await.as_str().unwrap().parse().unwrap();
        new.load(&[in_docket(3, 2, "open"), in_docket(5, 2, "sealed")]).await;
        assert_eq!(shown(&new).await, names([0, 2, 3, 5]));
        assert_eq!(ids(&new.search(json!({"at": in_replay})).await), names([0, 2]));
    };
    tokio::join!(case(false), case(true));
}

#[tokio::test]
async fn an_old_seal_travels_until_it_is_lifted_anew_and_then_its_lift_does() {
    let ((old, new), desk) = (two_clusters().await, Desk::new());
    let place = Place::folder(&desk.path().join("backup"));
    import_old_seal(&old, "ended").await;
    desk.run(&old, "seals export before").await.unwrap();
    desk.run(&new, "seals import before").await.unwrap();
    place.run("backup create", Some(&old)).await.unwrap();
    let restored = restore(&place, &old).await;
    restored.load(&[in_docket(0, 1, "ended")]).await;
    assert_eq!(shown(&restored).await, names([]));

    lift_old_seals(&old).await;
    carry_seals(&old, &new).await;
    desk.run(&new, "seals import before").await.unwrap();
    for cluster in [new, restore(&place, &old).await] {
        cluster.load(&[in_docket(0, 1, "ended")]).await;
        assert_eq!(shown(&cluster).await, names([0]));
    }
}

#[tokio::test]
async fn a_withholding_covers_every_text_of_its_revision_and_returns_without_undoing_a_release() {
    let (old, new) = two_clusters().await;
    let all = |docket| [0, 1, 2].map(|rank| in_docket(rank, 1, docket));
    make_rule(&old, "sealed", "--forever").await;
    old.load(&all("sealed")).await;
    let held = hold(&new, &all("draft")).await;
    let cited = new.search(json!({"receipt": true, "at": held["at"]})).await;
    new.load(&[in_docket(1, 1, "corrected"), in_docket(2, 2, "open")]).await;
    carry_seals(&old, &new).await;
    assert_says(&settle(&new, &[1], "--public").await.unwrap_err(), &["higher revision"]);
    release(&new, &[2]).await;

    carry_seals(&old, &new).await;
    assert_eq!(shown(&new).await, names([2]));
    let opened = new.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    assert_eq!((ids(&opened), ids(&new.search(held).await)), (names([]), names([])));
    carry_seals(&new, &old).await;
    assert_eq!(shown(&old).await, names([]));
    old.load(&[in_docket(2, 2, "open")]).await;
    assert_eq!(shown(&old).await, names([2]));
}

#[tokio::test]
async fn an_imported_release_shows_no_other_text_that_matches() {
    let (old, new) = two_clusters().await;
    make_rule(&old, "sealed", "--forever").await;
    old.load(&[0, 1].map(|rank| in_docket(rank, 1, "SEALED"))).await;
    new.load(&[in_docket(0, 1, "SEALED"), in_docket(1, 1, "sealed"), in_docket(2, 1, "Sealed")]).await;
    carry_seals(&old, &new).await;
    assert_eq!(withheld(&new).await, [0, 1, 2]);
    release(&old, &[0, 1]).await;
    carry_seals(&old, &new).await;
    assert_eq!(shown(&new).await, names([0]));
}

/// The old cluster released filing 0 from a rule that both have. Its next rule matches only the new cluster's text.
#[tokio::test]
async fn an_import_releases_nothing_before_its_rules_are_swept() {
    let ((old, new), desk) = (two_clusters().await, Desk::new());
    make_rule(&old, "first", "--forever").await;
    old.load(&[in_docket(0, 1, "first")]).await;
    new.load(&[in_docket(0, 1, "second")]).await;
    carry_seals(&old, &new).await;
    release(&old, &[0]).await;
    make_rule(&old, "second", "--forever").await;
    desk.run(&old, "seals export seals").await.unwrap();

    let import = format!("seals import {}", desk.path().join("seals").display());
    let is_hidden = async || assert_eq!(shown(&new).await, names([]));
    run_held_up(&new, &import, "POST /v1/seal-orders/sweep", is_hidden).await;
    is_hidden().await;
}
