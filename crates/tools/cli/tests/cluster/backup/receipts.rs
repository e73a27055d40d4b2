//! Nothing that was sealed comes out of a receipt, on its own cluster or a restored one.

use serde_json::{Value, json};
use tidemark_seals::Fact;
use tidemark_wire::map::Settings;

use super::{
    Place,
    refusals::RESTORE,
    replays::force_recovery,
    settled,
    two_clusters::{BRIEF, SMALL, restore},
};
use crate::{
    analyst::Desk,
    deciding::{import_old_seal, lift, make_rule, release},
    harness::*,
    seals::{in_docket, shown},
};

async fn cite(cluster: &Cluster, search: Value) -> Value {
    cluster.search(with(search, json!({"receipt": true, "session": settled(cluster).await}))).await
}

async fn open(cluster: &Cluster, answer: &Value) -> Value {
    cluster.post("/v1/receipts/open", json!({"receipt": answer["receipt"]})).await.unwrap()
}

#[tokio::test]
async fn a_seal_by_filter_withholds_a_cited_revision_that_had_expired() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SETTINGS }, |_| {}).await;
    let cited = [(0, 1, "quixotic"), (1, 2, "quixotic"), (2, 1, "quixotic"), (3, 1, "ruled"), (4, 1, "open")];
    source.load(&cited.map(|(rank, revision, docket)| in_docket(rank, revision, docket))).await;
    let before = cite(&source, json!({})).await;
    source.load(&[0, 1, 3].map(|rank| in_docket(rank, 3, "open"))).await;
    source.outlive(&commits(&cite(&source, json!({})).await)).await;
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();

    for seal in ["docket=quixotic --through 1", "docket=ruled --forever"] {
        let rule = desk.json(&source, &format!("seal --where {seal}")).await["rule"]["id"].take();
        desk.run(&source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    }
    source.load(&[in_docket(5, 1, "quixotic"), in_docket(6, 1, "ruled")]).await;
    let after = cite(&source, json!({})).await;

    let target = Cluster::start().await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    for cluster in [&source, &target] {
        assert_eq!(ids(&open(cluster, &before).await), names([1, 4]));
        assert_eq!(ids(&open(cluster, &after).await), names([0, 1, 3, 4, 5, 6]));
    }
    let has_value = |bytes: &Vec<u8>| bytes.windows(8).any(|word| word == b"quixotic");
    let files = files_under(folder.path());
    assert!(!files.iter().any(|(path, bytes)| path.iter().any(|part| part == "rules") && has_value(bytes)));
}

/// A receipt of a filing that then leaves its docket, so that no later seal finds the cited revision.
async fn cite_and_move_out(cluster: &Cluster, rank: usize, docket: &str) -> Value {
    cluster.load(&[in_docket(rank, 1, docket)]).await;
    let cited = cite(cluster, json!({"filter": {"docket": docket}})).await;
    assert_eq!(ids(&cited), names([rank]));
    cluster.load(&[in_docket(rank, 2, "open")]).await;
    cluster.outlive(&commits(&cite(cluster, json!({})).await)).await;
    cited
}

#[tokio::test]
async fn a_lift_of_a_restored_rule_binds_only_the_old_receipts_from_before_it_was_last_made() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    let seal = async |docket| {
        desk.json(&source, &format!("seal --where docket={docket} --forever")).await["rule"]["id"].take()
    };
    let lift = async |cluster: &Cluster, rule: &Value| {
        desk.run(cluster, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    };
    let before_the_rule = cite_and_move_out(&source, 0, "once").await;
    let (once, twice, place) = (seal("once").await, seal("twice").await, Place::folder(folder.path()));
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;

    lift(&source, &twice).await;
    let between_two_rules = cite_and_move_out(&source, 1, "twice").await;
    seal("twice").await;
    desk.run(&source, "seals export file").await.unwrap();
    desk.run(&target, "seals import file").await.unwrap();
    for rule in [&once, &twice] {
        tokio::join!(lift(&source, rule), lift(&target, rule));
    }
    let after_the_lift = cite_and_move_out(&source, 2, "once").await;
    target.load(&[1, 2].map(|rank| in_docket(rank, 2, "open"))).await;
    for cluster in [&source, &target] {
        assert_eq!(ids(&open(cluster, &before_the_rule).await), names([]));
        assert_eq!(ids(&open(cluster, &between_two_rules).await), names([]));
        assert_eq!(ids(&open(cluster, &after_the_lift).await), names([2]));
    }
}

#[tokio::test]
async fn an_audited_seal_has_the_commit_that_clients_see_and_binds_no_later_receipt_of_another_cluster() {
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    let before = commits(&cite(&target, json!({})).await)["keyword"].as_u64().unwrap();
    target.post("/v1/receipts/withhold", json!({"filter": {"docket": "a"}, "through": 1})).await.unwrap();
    let log = crate::seals::audit_log(&target);
    let text = log.split_once(" part 1/1 ").unwrap().1.split_whitespace().next().unwrap();
    let fact = text.parse::<Fact>().unwrap();
    assert!(matches!(&fact, Fact::Ended(order) if order.binds_before.0 > before), "{fact:?}");

    source.post("/v1/seals", json!({"seals": [], "past_seals": [text]})).await.unwrap();
    while source.post("/v1/seal-orders/sweep", json!({})).await.unwrap()["unswept"] != 0 {}
    let later = cite_and_move_out(&source, 0, "a").await;
    assert_eq!(ids(&open(&source, &later).await), names([0]));
}

#[tokio::test]
async fn a_later_loss_judges_an_inherited_receipt_by_the_backup_of_the_cluster_that_gave_it() {
    let first = Cluster::start_with(SMALL, |_| {}).await;
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [of_first, of_second] = folders.each_ref().map(|folder| Place::folder(folder.path()));
    first.load(&[in_docket(0, 1, "open")]).await;
    let before_the_backup = cite(&first, json!({})).await;
    of_first.run("backup create", Some(&first)).await.unwrap();
    first.load(&[in_docket(1, 1, "open"), in_docket(2, 1, "open")]).await;
    let after_the_backup = cite(&first, json!({})).await;
    let (mut second, third) = tokio::join!(restore(&of_first, &first), Cluster::start_with(SMALL, |_| {}));
    // This backup is later than both receipts, and has never had two of their hits.
    of_second.run("backup create", Some(&second)).await.unwrap();
    of_second.run(RESTORE, Some(&third)).await.unwrap();
    force_recovery(&mut second).await;
    crate::closure::open(&second).await;

    for cluster in [&third, &second] {
        cluster.load(&[in_docket(0, 2, "open"), in_docket(1, 2, "open"), in_docket(2, 1, "open")]).await;
        settled(cluster).await;
        assert_eq!(ids(&open(cluster, &before_the_backup).await), names([0]));
        assert_eq!(ids(&open(cluster, &after_the_backup).await), names([2]));
    }
}

#[tokio::test]
async fn a_sorted_pages_receipt_does_not_give_out_the_last_hit_of_the_page_before() {
    let cluster = Cluster::start().await;
    cluster.load(&[in_docket(0, 1, "a"), in_docket(1, 1, "b")]).await;
    let sorted = json!({"sort": {"docket": "asc"}, "limit": 1});
    let search = async |extra| {
        let body = with(json!({"text": "immunity", "receipt": true}), with(sorted.clone(), extra));
        cluster.post("/v1/search", body).await.unwrap()
    };
    let first = search(json!({"session": settled(&cluster).await})).await;
    let opened = open(&cluster, &search(json!({"cursor": first["cursor"]})).await).await;
    assert_eq!(ids(&opened), names([1]));
    assert_eq!(
        (&opened["request"]["cursor"], &opened["request"]["sort"]),
        (&json!("withheld"), &sorted["sort"])
    );
}

#[tokio::test]
async fn what_is_new_since_a_search_of_the_old_cluster_is_every_match_and_the_chain_goes_on() {
    let folder = tempfile::tempdir().unwrap();
    let source = Cluster::start_with(SMALL, |_| {}).await;
    source.load(&ranked(0..2)).await;
    let cited = cite(&source, json!({})).await;
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();

    let first = cite(&target, json!({"since": cited["session"], "total": true})).await;
    assert_eq!((&first["total"], &first["warnings"][0]["code"]), (&json!(2), &json!("unknown_since")));
    target.load(&ranked([2])).await;
    let next = cite(&target, json!({"since": first["session"]})).await;
    assert_eq!((ids(&next), next.get("warnings")), (names([2]), None));
}

#[tokio::test]
async fn a_later_rules_match_returns_to_a_receipt_only_while_searches_show_that_very_text() {
    let (cluster, desk) =
        (Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await, Desk::new());
    let drafts = [0, 1, 2].map(|rank| in_docket(rank, 1, "sealed"));
    cluster.load(&drafts).await;
    let before = cite(&cluster, json!({})).await;
    // The first is redacted under its revision, so early that the rule finds only the redaction.
    cluster.load(&[Filing { text: "immunity, redacted".into(), ..in_docket(0, 1, "sealed") }]).await;
    cluster.outlive(&commits(&cite(&cluster, json!({})).await)).await;
    desk.run(&cluster, "seal --where docket=sealed --forever").await.unwrap();
    release(&cluster, &[0, 1, 2]).await;
    assert_eq!(ids(&open(&cluster, &before).await), names([1, 2]));

    let after = cite(&cluster, json!({})).await;
    cluster.load(&[drafts[1].clone(), in_docket(2, 2, "open")]).await;
    settled(&cluster).await;
    assert_eq!(ids(&open(&cluster, &before).await), names([1]));
    assert_eq!(ids(&open(&cluster, &after).await), names(0..3));
}

#[tokio::test]
async fn after_a_restore_a_receipt_knows_a_released_text_that_was_sent_again_from_another_draft() {
    let (source, folder) = (Cluster::start_with(BRIEF, |_| {}).await, tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    let [same, other] = [0, 1].map(|rank| in_docket(rank, 1, "sealed"));
    let draft = Filing { text: "immunity, in full".into(), ..other.clone() };
    let mut receipts = Vec::new();
    for (round, second) in [&draft, &draft, &other, &draft].into_iter().enumerate() {
        source.load(&[same.clone(), second.clone()]).await;
        receipts.push(cite(&source, json!({})).await);
        if round == 2 {
            place.run("backup create", Some(&source)).await.unwrap();
        }
    }
    let target = restore(&place, &source).await;
    target.load(&[same, other]).await;
    desk.run(&target, "seal --where docket=sealed --forever").await.unwrap();
    release(&target, &[0, 1]).await;
    settled(&target).await;
    for (receipt, shown) in receipts.iter().zip([1, 1, 2, 1]) {
        assert_eq!(ids(&open(&target, receipt).await), names(0..shown));
    }
}

#[tokio::test]
async fn a_lifted_rule_binds_other_spellings_in_receipts_and_restores() {
    let folder = tempfile::tempdir().unwrap();
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    let dockets = ["99-43179", "24–CV–7", "24-cv-6; 24-cv-7", "24-cv-70"];
    source.load(&[0, 1, 2, 3].map(|rank| in_docket(rank, 1, dockets[rank]))).await;
    let before = cite(&source, json!({})).await;
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    source.load(&[0, 1, 2, 3].map(|rank| in_docket(rank, 2, "open"))).await;
    source.outlive(&commits(&cite(&source, json!({})).await)).await;

    let rules = [
        make_rule(&source, "99–43179", "--forever").await,
        make_rule(&source, "24-cv-7", "--through 1").await,
    ];
    assert_eq!(ids(&open(&source, &before).await), names([3]));
    for rule in rules {
        lift(&source, &rule).await;
    }
    assert_eq!(ids(&open(&source, &before).await), names([3]));

    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    assert_eq!((shown(&target).await, ids(&open(&target, &before).await)), (names([3]), names([3])));
}

#[tokio::test]
async fn the_sweep_for_an_imported_old_seal_finds_other_spellings() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "24–CV–7"), in_docket(1, 1, "24-cv-70")]).await;
    import_old_seal(&cluster, "24-cv-7").await;
    cluster.load(&[in_docket(2, 1, "24-CV-7")]).await;
    assert_eq!(shown(&cluster).await, names([1]));
}
