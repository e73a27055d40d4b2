//! Receipts, and the word that a list was cut.

use std::path::Path;

use serde_json::{Value, json};
use tidemark_client::api::Seal;
use tidemark_core::{DocKey, Index, Revision, record::Delete};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{harness::*, seals::in_docket};

async fn open(gateway: &Gateway, receipt: &Value) -> Result<Value, Refused> {
    gateway.post("/v1/receipts/open", json!({"receipt": receipt})).await
}

/// Asserts that the receipt of `answer` opens with exactly its hits, less those at the `withheld` ranks.
async fn assert_reopens(gateway: &Gateway, answer: &Value, withheld: &[usize]) {
    let opened = open(gateway, &answer["receipt"]).await.unwrap();
    let ranked = (1..).zip(answer["hits"].as_array().unwrap());
    let kept: Vec<_> = ranked.filter(|(rank, _)| !withheld.contains(rank)).map(|(_, hit)| hit).collect();
    assert_eq!((&opened["hits"], &opened["withheld"]), (&json!(kept), &json!(withheld)));
    assert_eq!(opened["stages"], answer["stages"]);
}

async fn run(gateway: &Gateway, words: &[&str]) -> Result<String, String> {
    outcome(Command::new(PROGRAM).args(words).args(["--url", &gateway.url])).await
}

#[tokio::test]
async fn a_receipt_reopens_on_any_gateway_without_the_hits_that_any_index_has_sealed() {
    let mut cluster = Cluster::start_with(Settings { retention_ms: 1000, ..SETTINGS }, |_| {}).await;
    cluster.load(&ranked(0..30)).await;
    // The keyword index alone has an edit of the fourth hit, whose other revisions a redaction will seal.
    cluster.load_into(&["keyword"], &[Filing { revision: 2, ..Filing::ranked(3) }]).await;
    let session = cluster.load(&[]).await;
    let answer = cluster.search(json!({"receipt": true, "snippets": true, "session": session})).await;
    assert_eq!(ids(&answer), names(0..10));
    assert_eq!(cluster.search(json!({})).await.get("receipt"), None);
    let request = open(&cluster, &answer["receipt"]).await.unwrap()["request"].take();
    assert_eq!((&request["vector"], &request["session"]), (&json!([1, 0, 0, 0]), &session));

    // An edit withholds nothing, and the receipt goes on showing the fields that were cited.
    cluster.load(&[Filing { revision: 2, fields: json!({"court": "moved"}), ..Filing::ranked(0) }]).await;
    let mut withheld = Vec::new();
    for (rank, index) in (2..).zip(INDEXES) {
        cluster.write(index, deletes([rank - 1], 1)).await;
        withheld.push(rank);
        assert_reopens(&cluster.gateways[1], &answer, &withheld).await;
    }
    cluster.load(&[Filing { revision: 2, ..Filing::ranked(1) }]).await;
    cluster.outlive(&commits(&answer)).await;
    cluster.kill_all().await;
    cluster.start_stopped().await;
    assert_reopens(&cluster, &answer, &withheld).await;

    let receipt = answer["receipt"].as_str().unwrap();
    for damaged in [&receipt[..receipt.len() - 1], &receipt.replacen('A', "B", 1), "", "é"] {
        open(&cluster, &json!(damaged)).await.unwrap_err().assert(400, "invalid_request", "damaged");
    }
    let other = Cluster::start().await;
    open(&other, &json!(receipt)).await.unwrap_err().assert(400, "invalid_request", "another cluster's");
}

/// Runs a command that talks to the nodes, on a backup's folder.
async fn on_backup(cluster: &Cluster, words: &[&str], folder: &Path) {
    let join = format!("--join={}", cluster.local.layout.seeds());
    outcome(Command::new(PROGRAM).args(words).arg(folder).arg(join)).await.unwrap();
}

async fn restored(folder: &Path, partitions: u16, flag: &str) -> Cluster {
    let cluster = Cluster::start_with(Settings { partitions, replicas: 1, ..SETTINGS }, |_| {}).await;
    // The gateway learns the ring as it is before the restore.
    cluster.search(json!({"receipt": true})).await;
    on_backup(&cluster, &["restore", flag], folder).await;
    crate::closure::open(&cluster).await;
    cluster
}

#[tokio::test]
async fn a_receipt_outlives_its_view_seals_of_one_percent_and_a_restore_into_other_partitions() {
    let old = Cluster::start_with(Settings { retention_ms: 1000, ..SETTINGS }, |_| {}).await;
    // The stages disagree, so a seal that frees a candidate's place changes a ranking that is made again.
    let filing = |number: usize| Filing {
        text: format!("immunity {}", "filler ".repeat(number * 37 % 101)),
        vector: [(number as f32).cos(), (number as f32).sin(), 0.0, 0.0],
        ..Filing::ranked(number)
    };
    let session = old.load(&Vec::from_iter((0..1000).map(filing))).await;
    let folder = tempfile::tempdir().unwrap();
    on_backup(&old, &["backup", "create"], folder.path()).await;
    let search = json!({"receipt": true, "snippets": true, "limit": 50, "session": session});
    let fused = json!({"text": "immunity", "vector": [1, 0, 0, 0], "timeout_ms": 30_000});
    let answers =
        [old.search(search.clone()).await, old.post("/v1/search", with(fused, search)).await.unwrap()];

    let mut sealed = names((5..1000).step_by(125));
    sealed.extend(answers.iter().map(|answer| ids(answer)[7].clone()));
    let ops: Vec<_> = sealed.iter().map(|id| json!({"op": "delete", "id": id, "revision": 1})).collect();
    old.write("dense", ops).await;
    old.outlive(&commits(&answers[1])).await;
    old.try_search(json!({"at": commits(&answers[1])})).await.unwrap_err().assert(410, "view_expired", "");

    let new = restored(folder.path(), 3, &format!("--seals-from={}", old.local.layout.seeds())).await;
    for answer in &answers {
        let ranks = (1..).zip(ids(answer)).filter(|(_, id)| sealed.contains(id));
        let withheld: Vec<_> = ranks.map(|(rank, _)| rank).collect();
        assert_reopens(&old, answer, &withheld).await;
        assert_reopens(&new, answer, &withheld).await;
    }
}

#[tokio::test]
async fn after_a_restore_that_lacks_seals_a_receipt_withholds_what_the_cluster_never_knew() {
    let (old, folders) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let (first, second) = (folders.path().join("first"), folders.path().join("second"));
    let edit = |rank, revision| Filing { revision, ..Filing::ranked(rank) };
    let early = old.search(json!({"receipt": true, "session": old.load(&ranked(0..3)).await})).await;
    old.load(&[edit(0, 2)]).await;
    on_backup(&old, &["backup", "create"], &first).await;
    let session = old.load(&[edit(1, 2), Filing::ranked(3), Filing::ranked(4)]).await;
    let late = old.search(json!({"receipt": true, "session": session})).await;

    let new = restored(&first, 1, "--accept-missing-seals").await;
    assert_reopens(&new, &early, &[]).await;
    assert_reopens(&new, &late, &[2, 4, 5]).await;
    // The writers bring one filing back as it was, and of another only the revision that may have redacted it.
    let session = new.load(&[Filing::ranked(3), edit(1, 3)]).await;
    let own = new.search(json!({"receipt": true, "session": session})).await;
    assert_reopens(&new, &late, &[2, 5]).await;

    on_backup(&new, &["backup", "create"], &second).await;
    let newer = restored(&second, 2, &format!("--seals-from={}", new.local.layout.seeds())).await;
    assert_reopens(&newer, &late, &[2, 5]).await;
    assert_reopens(&newer, &own, &[]).await;
}

#[tokio::test]
async fn a_seal_rule_withholds_a_cited_revision_that_no_index_holds_any_more() {
    let cluster = Cluster::start_with(Settings { retention_ms: 1000, ..SETTINGS }, |_| {}).await;
    let in_docket =
        |docket, revision| Filing { revision, fields: json!({"docket": docket}), ..Filing::ranked(1) };
    let session = cluster.load(&[Filing::ranked(0), in_docket("26-77", 1)]).await;
    let answer = cluster.search(json!({"receipt": true, "session": session})).await;
    let session = cluster.load(&[in_docket("26-78", 2)]).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
    assert_reopens(&cluster, &answer, &[]).await;
    run(&cluster, &["seal", "--where", "docket=26-77", "--forever", "--yes"]).await.unwrap();
    assert_reopens(&cluster.gateways[1], &answer, &[2]).await;
    assert_eq!(ids(&cluster.search(json!({})).await), names(0..2));
}

#[tokio::test]
async fn after_a_rule_is_lifted_a_receipt_still_withholds_what_matched() {
    let cluster = Cluster::start_with(Settings { retention_ms: 1000, ..SETTINGS }, |_| {}).await;
    let filing = |rank, docket, revision| Filing {
        revision,
        fields: json!({"docket": docket}),
        ..Filing::ranked(rank)
    };
    let session = cluster.load(&[0, 1, 2].map(|rank| filing(rank, "26-77", 1))).await;
    let answer = cluster.search(json!({"receipt": true, "session": session})).await;
    // Every cited revision expires. The first filing stays in the docket, and the last returns to it under the rule.
    let session = cluster.load(&[filing(0, "26-77", 2), filing(1, "26-78", 2), filing(2, "26-78", 2)]).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
    let made = cluster.post("/v1/seal-rules", json!({"filter": {"docket": "26-77"}})).await.unwrap();
    cluster.load(&[filing(2, "26-77", 3)]).await;
    assert_reopens(&cluster, &answer, &[1, 2, 3]).await;
    run(&cluster, &["seals", "lift", made["rule"]["id"].as_str().unwrap()]).await.unwrap();
    assert_reopens(&cluster, &answer, &[1, 2, 3]).await;
}

#[tokio::test]
async fn a_seal_that_is_repeated_withholds_no_hit_that_searches_show() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&[0, 1, 2].map(|rank| in_docket(rank, 1, "26-77"))).await;
    let answer = cluster.search(json!({"receipt": true, "session": session})).await;
    let session = cluster.load(&[in_docket(1, 1, "26-78"), in_docket(2, 2, "26-77")]).await;
    cluster.search(json!({"session": session})).await;
    let seal = json!({"filter": {"docket": "26-77"}, "through": 1});
    cluster.post("/v1/receipts/withhold", seal).await.unwrap();
    assert_reopens(&cluster, &answer, &[2, 3]).await;
}

#[tokio::test]
async fn a_seal_that_is_recorded_late_leaves_the_receipts_from_after_its_time() {
    let cluster = Cluster::start().await;
    let cite = async |revision| {
        let session = cluster.load(&[in_docket(0, revision, "26-77")]).await;
        cluster.search(json!({"receipt": true, "session": session})).await
    };
    let (before, after) = (cite(1).await, cite(2).await);
    cite(3).await;
    let ended = &before["stages"]["keyword"]["commit_time"];
    let seal = json!({"filter": {"docket": "26-77"}, "through": 9, "ended": ended});
    cluster.post("/v1/receipts/withhold", seal).await.unwrap();
    assert_reopens(&cluster, &before, &[1]).await;
    assert_reopens(&cluster, &after, &[]).await;
}

#[tokio::test]
async fn the_audit_log_is_enough_to_repeat_an_imported_seal_and_one_by_filter() {
    let (old, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let session = old.load(&[in_docket(0, 1, "a"), in_docket(1, 1, "quixotic"), in_docket(2, 1, "a")]).await;
    let answer = old.search(json!({"receipt": true, "session": session})).await;
    old.search(json!({"session": old.load(&[in_docket(1, 2, "moved")]).await})).await;
    on_backup(&old, &["backup", "create"], folder.path()).await;
    let seal = Seal::new(Index::Dense, Delete { key: DocKey::of(&name(0)), revision: Revision(1) });
    old.post("/v1/seals", json!({"seals": [seal]})).await.unwrap();
    let dockets = Vec::from_iter((0..900).map(|number| format!("26-{number}")).chain(["quixotic".into()]));
    old.post("/v1/receipts/withhold", json!({"filter": {"docket": dockets}, "through": 1})).await.unwrap();

    let new = restored(folder.path(), 1, "--accept-missing-seals").await;
    assert_reopens(&new, &answer, &[]).await;
    let log = crate::seals::audit_log(&old);
    assert!(!log.contains("quixotic"));
    let key = log.split([' ', '@']).find(|word| word.starts_with("key:")).unwrap();
    assert!(!run(&new, &["seal", key, "--through", "1"]).await.unwrap().contains("Warning"));
    let events = log.lines().filter(|line| line.contains("about to withhold"));
    let parts = Vec::from_iter(events.filter_map(|line| line.split_once(" part ")?.1.split(' ').nth(1)));
    assert!(parts.len() > 1);
    new.post("/v1/seals", json!({"seals": [], "past_seals": [parts.concat()]})).await.unwrap();
    assert_reopens(&new, &answer, &[1, 2]).await;
}

#[tokio::test]
async fn an_answer_too_large_for_a_receipt_is_refused_and_its_pages_are_not() {
    let cluster = Cluster::start().await;
    let noise = || (0..2000).map(|_| format!("{:016x}", rand::random::<u64>())).collect::<String>();
    let filing = |rank| Filing { fields: json!({"noise": noise()}), ..Filing::ranked(rank) };
    let session = cluster.load(&Vec::from_iter((0..60).map(filing))).await;
    let search = |limit| json!({"receipt": true, "limit": limit, "session": session});
    cluster.try_search(search(60)).await.unwrap_err().assert(413, "too_large", "lower `limit`");
    let first = cluster.search(search(30)).await;
    let second = cluster.search(with(search(30), json!({"cursor": first["cursor"]}))).await;
    cluster.write("token", deletes([31], 1)).await;
    assert_reopens(&cluster, &first, &[]).await;
    assert_reopens(&cluster, &second, &[2]).await;
}

#[tokio::test]
async fn the_commands_write_a_receipt_and_open_it() {
    let (cluster, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let session = cluster.load(&ranked(0..5)).await;
    let path = folder.path().join("brief.receipt");
    let path = path.to_str().unwrap();
    let search = ["search", "immunity", "--session", session.as_str().unwrap(), "--receipt", path];
    run(&cluster, &search).await.unwrap();
    assert!(run(&cluster, &search).await.unwrap_err().contains("exists"));
    cluster.write("dense", deletes([1], 1)).await;
    let said = run(&cluster, &["receipt", path]).await.unwrap();
    let rows = said.lines().filter(|line| line.contains("filing-"));
    let rows: Vec<_> = rows.map(|row| Vec::from_iter(row.split_whitespace().take(2)).join(" ")).collect();
    assert_eq!(rows, ["1 filing-0", "3 filing-2", "4 filing-3", "5 filing-4"]);
    assert!(said.contains(r#""text":"immunity""#) && said.ends_with("sealed: 2\n"), "{said}");
}

#[tokio::test]
async fn a_list_that_was_cut_at_its_candidates_says_so() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..150)).await;
    let search = async |extra| {
        let query = json!({"text": "immunity", "limit": 60, "session": session, "timeout_ms": 30_000});
        cluster.post("/v1/search", with(query, extra)).await.unwrap()
    };
    let first = search(json!({})).await;
    let last = search(json!({"cursor": first["cursor"]})).await;
    assert_eq!((ids(&last).len(), &last["cursor"], &last["cut_at"]), (40, &Value::Null, &json!(100)));
    assert_eq!(search(json!({"candidates": 151})).await.get("cut_at"), Some(&Value::Null));

    for (candidates, is_cut) in [("149", true), ("151", false)] {
        let said = run(&cluster, &["search", "immunity", "-n", "200", "--candidates", candidates]).await;
        assert_eq!(said.unwrap().contains(&format!("cut at {candidates} candidates")), is_cut);
    }
}

#[tokio::test]
async fn a_seal_by_filter_that_finds_no_filing_still_withholds_a_cited_revision() {
    let cluster = Cluster::start_with(Settings { retention_ms: 1000, ..SETTINGS }, |_| {}).await;
    let filing =
        |docket, revision| Filing { revision, fields: json!({"docket": docket}), ..Filing::ranked(0) };
    let session = cluster.load(&[filing("26-77", 1)]).await;
    let answer = cluster.search(json!({"receipt": true, "session": session})).await;
    let session = cluster.load(&[filing("26-78", 2)]).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
    run(&cluster, &["seal", "--where", "docket=26-77", "--through", "1", "--dry-run"]).await.unwrap();
    assert_reopens(&cluster, &answer, &[]).await;
    let said = run(&cluster, &["seal", "--where", "docket=26-77", "--through", "1", "--yes"]).await.unwrap();
    assert!(said.contains("no unsealed filing matches"), "{said}");
    assert_reopens(&cluster, &answer, &[1]).await;
}
