//! An admin lists the withheld filings and decides on them, with the commands. Other tests use its helpers.

use std::ops::Range;

use futures::future::join_all;
use serde_json::{Value, json};
use tidemark_core::{Commit, Condition, Filter, Revision, Scalar, Timestamp};
use tidemark_seals::{Extent, Fact, SealOrder, StandingOrder};
use tidemark_wire::map::Settings;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{audit_log, deleted_revision, in_docket, shown},
};

async fn start() -> (Cluster, Desk) {
    (Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await, Desk::new())
}

/// Returns the rule's id.
pub async fn make_rule(cluster: &Cluster, docket: &str, extent: &str) -> String {
    let made = Desk::new().json(cluster, &format!("seal --where docket={docket} {extent}")).await;
    made["rule"]["id"].as_str().unwrap().into()
}

pub async fn lift(cluster: &Cluster, rule: &str) {
    Desk::new().run(cluster, &format!("seals lift {rule}")).await.unwrap();
}

pub async fn settle(cluster: &Cluster, ranks: &[usize], decision: &str) -> Result<String, String> {
    Desk::new()
        .run(cluster, &format!("seals settle {} {decision}", names(ranks.iter().copied()).join(" ")))
        .await
}

/// Says that these filings are public. Each must be hidden until then.
pub async fn release(cluster: &Cluster, ranks: &[usize]) {
    let before = shown(cluster).await;
    assert!(
        !ranks.iter().any(|&rank| before.contains(&name(rank))),
        "a withheld filing is shown: {before:?}"
    );
    settle(cluster, ranks, "--public").await.unwrap();
}

/// The ranks of the filings that `seals withheld` lists.
pub async fn withheld(cluster: &Cluster) -> Vec<usize> {
    let listed = Desk::new().json(cluster, "seals withheld").await;
    let rank = |it: &Value| it["id"].as_str().unwrap().rsplit_once('-').unwrap().1.parse().unwrap();
    let mut ranks = Vec::from_iter(listed["filings"].as_array().unwrap().iter().map(rank));
    ranks.sort_unstable();
    ranks
}

async fn deleted(cluster: &Cluster, ranks: Range<usize>) -> Value {
    join_all(ranks.map(|rank| deleted_revision(cluster, rank))).await.into()
}

async fn causes(cluster: &Cluster, rank: usize) -> Value {
    let listed = cluster.get(&format!("/v1/doubts?id={}", name(rank))).await.unwrap();
    listed["filings"][0]["doubts"].as_array().unwrap().iter().map(|it| it["cause"].clone()).collect()
}

/// Imports what `seal --where docket=… --through 1` left in the files of 0.5.0, without its deletes.
pub async fn import_old_seal(cluster: &Cluster, docket: &str) {
    let filter = Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Text(docket.into())]))]);
    let order = SealOrder::new(filter.into(), Extent::Through(Revision(1)), Timestamp(0), 7);
    let ended = StandingOrder { swept_at: Some(Commit(1)), ..StandingOrder::foreign(order) }.ended();
    let word = Fact::Ended(ended).to_string();
    cluster.post("/v1/seals", json!({"seals": [], "past_seals": [word]})).await.unwrap();
    while cluster.post("/v1/seal-orders/sweep", json!({})).await.unwrap()["unswept"] != 0 {}
}

pub async fn lift_old_seals(cluster: &Cluster) {
    let listed = Desk::new().json(cluster, "seals rules").await;
    for old in listed["old_seals"].as_array().into_iter().flatten() {
        lift(cluster, old["id"].as_str().unwrap()).await;
    }
}

#[tokio::test]
async fn a_decision_holds_only_for_the_filing_as_it_was_listed() {
    let (cluster, _) = start().await;
    let session = cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, "sealed"))).await;
    let receipt = cluster.search(json!({"session": session, "receipt": true})).await["receipt"].take();
    let left_out = async || {
        cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap()["withheld"].take()
    };
    make_rule(&cluster, "sealed", "--forever").await;
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names([]), vec![0, 1, 2]));
    assert_eq!(left_out().await, json!([1, 2, 3]));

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
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names([0]), vec![2]));
    assert_eq!(left_out().await, json!([2, 3]));
    assert_eq!(
        [deleted_revision(&cluster, 0).await, deleted_revision(&cluster, 1).await],
        [json!(null), json!(1)]
    );
    assert_says(&audit_log(&cluster), &["settle as public", "settle as sealed"]);
    let bad = json!({"finding": "public", "looks": ["x"]});
    assert_eq!(cluster.post("/v1/doubts/settle", bad).await.unwrap_err().status, 400);
}

#[tokio::test]
async fn a_mistaken_rule_is_undone_by_a_lift_and_a_whole_release() {
    let (cluster, desk) = start().await;
    cluster.load(&[in_docket(0, 1, "24-cv-7"), in_docket(1, 1, "24-CV-7"), in_docket(2, 1, "open")]).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 2, "24-cv-7")]).await;
    let tried = desk.run(&cluster, "seal --where docket=24-cv-7 --forever --dry-run").await.unwrap();
    assert_says(&tried, &["This would withhold 2 filings", &name(1)]);
    let rule = make_rule(&cluster, "24-cv-7", "--forever").await;
    assert_eq!(desk.json(&cluster, "seals doubts").await, desk.json(&cluster, "seals withheld").await);

    let undo = format!("seals settle --rule {rule} --public --whole");
    assert_says(&desk.run(&cluster, &format!("seals lift {rule}")).await.unwrap(), &[&undo]);
    assert_eq!(shown(&cluster).await, names([2]));
    assert_says(&desk.run(&cluster, &undo).await.unwrap(), &["2 filings as wholly public"]);
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names(0..3), vec![]));
    assert_says(&desk.run(&cluster, &undo).await.unwrap(), &["Settled 0 filings"]);
    let unknown = undo.replace(&rule, "0123456789abcdef");
    assert_says(&desk.run(&cluster, &unknown).await.unwrap_err(), &["no rule has that id"]);
    for misuse in ["--all --whole", "--all --sealed --whole", "--public"] {
        desk.run(&cluster, &format!("seals settle {misuse}")).await.unwrap_err();
    }
}

#[tokio::test]
async fn a_correction_under_the_caught_revision_is_refused_with_its_remedy() {
    let (cluster, desk) = start().await;
    make_rule(&cluster, "sealed", "--forever").await;
    cluster.load(&[0, 1].map(|rank| in_docket(rank, 1, "sealed"))).await;
    cluster.load(&[in_docket(0, 1, "open"), in_docket(1, 2, "open")]).await;
    assert_says(&desk.run(&cluster, "seals withheld").await.unwrap(), &["1 (needs a higher one)"]);
    let refusal = desk.run(&cluster, "seals settle --all --public").await.unwrap_err();
    assert_says(&refusal, &[&name(0), "under a higher revision", "Never use --whole for a redaction"]);
    assert_eq!(shown(&cluster).await, names([1]));

    cluster.load(&[in_docket(0, 2, "open")]).await;
    assert_says(
        &desk.run(&cluster, "seals settle --all --public").await.unwrap_err(),
        &["changed meanwhile"],
    );
    desk.run(&cluster, "seals withheld").await.unwrap();
    desk.run(&cluster, "seals settle --all --public").await.unwrap();
    assert_eq!(shown(&cluster).await, names(0..2));
}

#[tokio::test]
async fn a_decision_on_a_rule_reaches_no_further_than_that_rule() {
    let (cluster, desk) = start().await;
    let in_both =
        |rank, revision| Filing { fields: json!({"docket": ["a", "b"]}), ..in_docket(rank, revision, "") };
    cluster.load(&[in_docket(0, 1, "a"), in_both(1, 1), in_both(2, 2), in_docket(3, 1, "b")]).await;
    let (a, b) = (make_rule(&cluster, "a", "--through 1").await, make_rule(&cluster, "b", "--forever").await);
    let decide =
        async |rule, decision| desk.json(&cluster, &format!("seals settle --rule {rule} {decision}")).await;

    let released = decide(&a, "--public").await;
    assert_eq!((&released["settled"], shown(&cluster).await), (&json!([name(0)]), names([0])));
    let sealed = decide(&a, "--sealed").await;
    assert_eq!((sealed["settled"].as_array().unwrap().len(), &sealed["left"]), (2, &json!([])));
    assert_eq!(deleted(&cluster, 0..4).await, json!([null, 1, 1, null]));
    assert_eq!((withheld(&cluster).await, causes(&cluster, 2).await), (vec![2, 3], json!(["rule"])));
    for count in [2, 0] {
        assert_eq!(decide(&b, "--sealed").await["settled"].as_array().unwrap().len(), count);
    }
    assert_eq!((shown(&cluster).await, withheld(&cluster).await), (names([0]), vec![]));
}

#[tokio::test]
async fn sealing_a_rule_seals_the_drafts_of_its_corrected_filings_and_no_correction() {
    for extent in ["--forever", "--through 5"] {
        let (cluster, desk) = start().await;
        cluster.load(&[0, 1, 2, 3, 4].map(|rank| in_docket(rank, 1, "sealed"))).await;
        cluster.load(&[in_docket(5, 1, "other")]).await;
        let rule = make_rule(&cluster, "sealed", extent).await;
        make_rule(&cluster, "other", extent).await;
        // Filing 1 is corrected twice, the vectors of 2 lag, and those of 3 are ahead of its correction.
        cluster.load(&[in_docket(0, 2, "open"), in_docket(1, 2, "sealed"), in_docket(5, 2, "open")]).await;
        cluster.load_into(&["keyword"], &[in_docket(2, 2, "sealed")]).await;
        cluster.load_into(&["keyword"], &[in_docket(2, 3, "open")]).await;
        cluster.load_into(&["dense"], &[in_docket(3, 2, "open")]).await;
        release(&cluster, &[0, 1, 2, 5]).await;
        cluster.load(&[in_docket(1, 3, "sealed")]).await;
        release(&cluster, &[1]).await;

        desk.run(&cluster, "seals withheld").await.unwrap();
        let seal = format!("seals settle --rule {rule} --sealed");
        assert_says(&desk.run(&cluster, &seal).await.unwrap(), &["Settled 5 filings as sealed"]);
        assert_eq!(deleted(&cluster, 0..6).await, json!([1, 2, 2, 1, 1, null]), "{extent}");
        cluster.load(&[in_docket(2, 3, "open")]).await;
        assert_eq!(shown(&cluster).await, names([0, 1, 2, 5]));

        settle(&cluster, &[5], "--sealed").await.unwrap();
        assert_eq!((deleted(&cluster, 5..6).await, shown(&cluster).await), (json!([1]), names([0, 1, 2, 5])));
    }
}

#[tokio::test]
async fn sealing_a_rule_seals_the_drafts_below_a_revision_that_it_does_not_reach() {
    let (cluster, desk) = start().await;
    cluster.load(&Vec::from_iter((0..600).map(|rank| in_docket(rank, 1, "sealed")))).await;
    let rule = make_rule(&cluster, "sealed", "--through 2").await;
    make_rule(&cluster, "sealed", "--through 1").await;
    cluster.load(&Vec::from_iter((0..600).map(|rank| in_docket(rank, 4, "sealed")))).await;
    let before = shown(&cluster).await;
    for count in [600, 0] {
        let sealed = desk.json(&cluster, &format!("seals settle --rule {rule} --sealed")).await;
        assert_eq!(sealed["settled"].as_array().unwrap().len(), count);
    }
    assert_eq!((deleted(&cluster, 598..600).await, shown(&cluster).await), (json!([2, 2]), before));
    assert_says(
        &desk.run(&cluster, "seals settle --rule x --sealed").await.unwrap_err(),
        &["no rule has that id"],
    );
    assert_eq!(cluster.get("/v1/doubts?rule=x").await.unwrap_err().status, 400);
}

/// Exports one cluster's seals, and imports them into another.
async fn carry_seals(from: &Cluster, to: &Cluster) -> String {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let file = folder.path().join("seals.jsonl");
    desk.run(from, &format!("seals export {}", file.display())).await.unwrap();
    desk.run(to, &format!("seals import {}", file.display())).await.unwrap()
}

#[tokio::test]
async fn another_cluster_can_seal_the_drafts_of_a_rule_that_it_has_imported() {
    let ((old, desk), (new, _)) = tokio::join!(start(), start());
    old.load(&[in_docket(0, 1, "sealed")]).await;
    let rule = make_rule(&old, "sealed", "--forever").await;
    old.load(&[in_docket(0, 2, "sealed")]).await;
    release(&old, &[0]).await;
    carry_seals(&old, &new).await;
    new.load(&[in_docket(0, 2, "sealed")]).await;
    desk.run(&new, &format!("seals settle --rule {rule} --sealed")).await.unwrap();
    assert_eq!((deleted(&new, 0..1).await, shown(&new).await), (json!([1]), names([0])));
}

/// The clusters share no clock, so the rule here may be a later order to withhold what was released there.
#[tokio::test]
async fn an_imported_release_does_not_overrule_a_rule_that_this_cluster_has_made_itself() {
    let ((old, _), (new, _)) = tokio::join!(start(), start());
    old.load(&[in_docket(0, 1, "sealed")]).await;
    make_rule(&old, "sealed", "--forever").await;
    release(&old, &[0]).await;
    new.load(&[in_docket(0, 1, "sealed")]).await;
    make_rule(&new, "sealed", "--forever").await;
    assert_says(&carry_seals(&old, &new).await, &["Withheld until an admin decides: 1 filing"]);
    release(&new, &[0]).await;
    carry_seals(&old, &new).await;
    assert_eq!(shown(&new).await, names([0]));
}

#[tokio::test]
async fn a_docket_of_more_filings_than_a_page_is_listed_and_sealed_whole() {
    let (cluster, desk) = start().await;
    cluster.load(&Vec::from_iter((0..1100).map(|rank| in_docket(rank, 1, "sealed")))).await;
    let rule = make_rule(&cluster, "sealed", "--forever").await;
    assert_eq!(withheld(&cluster).await, Vec::from_iter(0..1100));
    let said = desk.run(&cluster, &format!("seals settle --rule {rule} --sealed")).await.unwrap();
    assert_says(&said, &["100 filings as sealed"]);
    assert_eq!((withheld(&cluster).await, deleted_revision(&cluster, 1099).await), (vec![], json!(1)));
}

#[tokio::test]
async fn a_rule_that_is_repeated_names_the_filings_that_an_admin_has_released() {
    let (cluster, desk) = start().await;
    cluster.load(&[0, 1].map(|rank| in_docket(rank, 1, "sealed"))).await;
    let rule = make_rule(&cluster, "sealed", "--forever").await;
    release(&cluster, &[0]).await;
    let repeated = desk.json(&cluster, "seal --where docket=sealed --forever").await;
    assert_eq!((&repeated["sealed"], shown(&cluster).await), (&json!(false), names([0])));
    assert_says(&repeated["warnings"].to_string(), &[&name(0), "lift the rule and make it anew"]);

    lift(&cluster, &rule).await;
    assert_eq!(desk.json(&cluster, "seal --where docket=sealed --forever").await["sealed"], true);
    assert_eq!(shown(&cluster).await, names([]));
}

#[tokio::test]
async fn an_old_seal_is_listed_and_withholds_until_it_is_lifted() {
    let (cluster, desk) = start().await;
    cluster.load(&[in_docket(0, 1, "ended")]).await;
    import_old_seal(&cluster, "ended").await;
    cluster.load(&[in_docket(1, 1, "ended"), in_docket(2, 2, "ended")]).await;
    import_old_seal(&cluster, "other").await;
    let found = desk.json(&cluster, "seals rules --where docket=ended").await["old_seals"].take();
    assert_eq!(found.as_array().unwrap().len(), 1);
    let id = found[0]["id"].as_str().unwrap().to_owned();
    let rule =
        desk.json(&cluster, "seal --where year=1990 --where court=ca1 --through 2").await["rule"].take();
    let listed = desk.json(&cluster, "seals rules --where year=1990 --where court=ca1").await;
    assert_eq!(listed, json!({"rules": [rule]}));
    assert_says(&desk.run(&cluster, "seals rules").await.unwrap(), &[&id, "before 0.6.0"]);
    lift(&cluster, &id).await;
    cluster.load(&[in_docket(3, 1, "ended")]).await;
    assert_eq!(shown(&cluster).await, names([2, 3]));
    desk.run(&cluster, &format!("seals settle --rule {id} --public --whole")).await.unwrap();
    assert_eq!(shown(&cluster).await, names(0..4));
}

#[tokio::test]
async fn a_decision_that_is_repeated_covers_no_later_text() {
    for is_listed in [true, false] {
        let (cluster, desk) = start().await;
        make_rule(&cluster, "sealed", "--forever").await;
        cluster.load(&[0, 1].map(|rank| in_docket(rank, 1, "sealed"))).await;
        if is_listed {
            desk.run(&cluster, "seals withheld").await.unwrap();
        }
        let jobs =
            [format!("seals settle {} --public", name(0)), format!("seals settle {} --sealed", name(1))];
        for job in [&jobs[0], &jobs[1], &jobs[1]] {
            desk.run(&cluster, job).await.unwrap();
        }
        cluster.load(&[0, 1].map(|rank| in_docket(rank, 2, "sealed"))).await;
        for job in &jobs {
            assert_says(&desk.run(&cluster, job).await.unwrap_err(), &["changed meanwhile"]);
        }
        assert_eq!((shown(&cluster).await, deleted(&cluster, 0..2).await), (names([]), json!([null, 1])));
        desk.run(&cluster, "seals withheld").await.unwrap();
        desk.run(&cluster, &jobs[0]).await.unwrap();
    }
}

#[tokio::test]
async fn an_empty_listing_covers_no_filing() {
    let (cluster, desk) = start().await;
    let rule = make_rule(&cluster, "sealed", "--forever").await;
    desk.run(&cluster, "seals withheld").await.unwrap();
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    for filings in [name(0), "--all".into(), format!("--rule {rule}")] {
        let refusal =
            desk.run(&cluster, &format!("seals settle {filings} --public --yes")).await.unwrap_err();
        assert_says(&refusal, &["changed meanwhile"]);
    }
    assert_eq!(withheld(&cluster).await, [0]);
}

#[tokio::test]
async fn a_whole_release_of_a_rule_ends_what_it_would_withhold_later() {
    let (cluster, desk) = start().await;
    let rule = make_rule(&cluster, "sealed", "--forever").await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    cluster.write("keyword", deletes([0], 1)).await;
    lift(&cluster, &rule).await;
    desk.run(&cluster, &format!("seals settle --rule {rule} --public --whole")).await.unwrap();
    cluster.load(&[in_docket(0, 2, "sealed")]).await;
    assert_eq!(shown(&cluster).await, names([0]));
}

#[tokio::test]
async fn a_whole_release_of_a_rule_passes_over_a_filing_that_an_admin_has_sealed() {
    let (cluster, desk) = start().await;
    let rule = make_rule(&cluster, "sealed", "--forever").await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    settle(&cluster, &[0], "--sealed").await.unwrap();
    lift(&cluster, &rule).await;
    desk.run(&cluster, &format!("seals settle --rule {rule} --public --whole")).await.unwrap();
    cluster.load(&[in_docket(0, 2, "sealed")]).await;
    assert_eq!(withheld(&cluster).await, [0]);
}

#[tokio::test]
async fn a_steady_lag_stops_no_listing_decision_export_or_held_read() {
    let (mut cluster, desk) = start().await;
    make_rule(&cluster, "sealed", "--forever").await;
    let session = cluster.load(&[in_docket(0, 1, "sealed"), in_docket(1, 1, "open")]).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 600, "session": session})).await.unwrap();
    cluster.node("shard-1").stop().await;
    cluster.node("shard-1").arguments.push("--apply-delay=keyword=7s".into());
    cluster.start_stopped().await;
    let read = json!({"ids": names([0]), "at": hold["at"]["dense"]});
    let (read, exported) =
        tokio::join!(cluster.read("dense", read), desk.run(&cluster, "seals export seals.jsonl"));
    assert!(read["documents"][0]["veiled"] == true && exported.is_ok(), "{read} {exported:?}");
    settle(&cluster, &[0], "--sealed").await.unwrap();
}
