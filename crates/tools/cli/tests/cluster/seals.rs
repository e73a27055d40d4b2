//! Seals by filter, the rules that they leave, and carrying both to another cluster.

use std::{cell::Cell, collections::BTreeMap, fs};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
};

pub fn in_docket(rank: usize, revision: u64, docket: &str) -> Filing {
    Filing { revision, text: "immunity".into(), fields: json!({"docket": docket}), ..Filing::ranked(rank) }
}

/// The ids that a search finds once all that was acknowledged is readable, by rank.
pub async fn shown(gateway: &Gateway) -> Vec<String> {
    ids(&gateway.search(json!({"session": gateway.load(&[]).await, "limit": 1000})).await)
}

pub async fn deleted_revision(gateway: &Gateway, rank: usize) -> Value {
    let read = json!({"ids": [name(rank)], "session": gateway.load(&[]).await});
    gateway.read("keyword", read).await["documents"][0]["deleted_revision"].take()
}

/// That of a writer which is behind no rule.
pub async fn current_watermark(gateway: &Gateway) -> Value {
    json!({"writer": "current", "complete_through": gateway.write("keyword", json!([])).await["commit_time"]})
}

/// As [`Gateway::load`], with a [`current_watermark`] on the texts.
pub async fn load_as_current(gateway: &Gateway, filings: &[Filing]) {
    let texts = json!({"ops": Vec::from_iter(filings.iter().map(|it| it.put("keyword")))});
    gateway.try_write("keyword", with(texts, current_watermark(gateway).await)).await.unwrap();
    gateway.load_into(&["dense", "token"], filings).await;
}

/// The listing of the withheld filings, by id.
pub async fn withheld_filings(gateway: &Gateway) -> BTreeMap<String, Value> {
    let (mut filings, mut path) = (BTreeMap::new(), "/v1/doubts".to_owned());
    loop {
        let page = gateway.get(&path).await.unwrap();
        let named = |it: &Value| (it["id"].as_str().unwrap().to_owned(), it.clone());
        filings.extend(page["filings"].as_array().unwrap().iter().map(named));
        let Some(cursor) = page["cursor"].as_str() else { return filings };
        path = format!("/v1/doubts?cursor={cursor}");
    }
}

pub async fn withheld(gateway: &Gateway) -> Vec<String> {
    withheld_filings(gateway).await.into_keys().collect()
}

/// Says that these filings are public. Each must be withheld, and hidden.
pub async fn settle_as_public(cluster: &Cluster, ranks: &[usize]) {
    let (before, ids) = (shown(cluster).await, names(ranks.iter().copied()));
    assert!(!ids.iter().any(|id| before.contains(id)), "a withheld filing is shown: {before:?}");
    Desk::new().run(cluster, &format!("seals settle {} --public", ids.join(" "))).await.unwrap();
}

pub fn audit_log(cluster: &Cluster) -> String {
    let gateways = cluster.local.nodes.iter().filter(|node| node.plan.name.starts_with("gateway"));
    gateways.map(|node| fs::read_to_string(&node.log_file).unwrap()).collect()
}

#[tokio::test]
async fn a_rule_withholds_what_the_keyword_index_receives_later_until_it_is_lifted() {
    let (mut cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.gateways[1].load(&[in_docket(0, 1, "26-77"), in_docket(1, 1, "26-1")]).await;
    cluster.load_into(&["dense", "token"], &[in_docket(2, 1, "26-77")]).await;
    let report = desk.json(&cluster, "seal --where docket=26-77 --forever").await;
    assert_eq!((&report["sealed"], &report["documents"][0]["id"]), (&json!(true), &json!(name(0))));

    // This gateway has not heard of the rule.
    let late = [in_docket(2, 1, "26-77"), in_docket(3, 1, "26-1")];
    let write = json!({"ops": late.each_ref().map(|it| it.put("keyword")), "wait": "searchable"});
    let write = with(write, current_watermark(&cluster).await);
    let answer = cluster.gateways[1].try_write("keyword", write).await.unwrap();
    let caught = json!([{"id": name(2), "revision": 1, "cause": "rule", "rule": report["rule"]["id"]}]);
    assert_eq!((&answer["withheld"], &answer["superseded"]), (&caught, &json!([])));
    cluster.load_into(&["dense", "token"], &late).await;
    assert_eq!(shown(&cluster).await, names([1, 3]));
    assert_eq!((deleted_revision(&cluster, 2).await, withheld(&cluster).await), (Value::Null, names([0, 2])));

    cluster.kill_all().await;
    cluster.start_stopped().await;
    cluster.load(&[in_docket(1, 2, "26-77")]).await;
    assert_eq!(shown(&cluster).await, names([3]));
    let rules = desk.json(&cluster, "seals rules").await["rules"].take();
    assert_eq!(rules, json!([report["rule"]]));
    assert_eq!((&rules[0]["filter"], &rules[0]["swept"]), (&json!({"docket": ["26-77"]}), &json!(true)));

    load_as_current(&cluster.gateways[1], &[in_docket(4, 1, "26-77")]).await;
    let lift = format!("seals lift {}", rules[0]["id"].as_str().unwrap());
    desk.run(&cluster, &lift).await.unwrap();
    assert_says(&desk.run(&cluster, &lift).await.unwrap_err(), &["no seal rule has this id"]);
    cluster.gateways[1].load(&[in_docket(4, 2, "26-77"), in_docket(5, 1, "26-77")]).await;
    assert_eq!(shown(&cluster).await, names([3, 5]));
    assert_says(&audit_log(&cluster), &["add seal rule", "lift seal rule", &format!("({:?})=", name(4))]);
}

#[tokio::test]
async fn no_write_in_flight_slips_between_a_rule_and_its_sweep() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let (is_sealed, next) = (Cell::new(false), Cell::new(1));
    cluster.load(&[in_docket(0, 1, "other")]).await;
    let write = async |gateway: &Gateway| {
        while !is_sealed.get() {
            let filing = [in_docket(next.replace(next.get() + 1), 1, "26-77")];
            gateway.load_into(&["dense", "token", "keyword"], &filing).await;
        }
    };
    let seal = async {
        eventually("writes are flowing", async || (next.get() > 40).then_some(())).await;
        desk.run(&cluster, "seal --where docket=26-77 --forever").await.unwrap();
        is_sealed.set(true);
    };
    tokio::join!(seal, futures::future::join_all(cluster.gateways.iter().cycle().take(16).map(write)));
    assert_eq!(shown(&cluster).await, names([0]));
}

#[tokio::test]
async fn a_sweep_that_was_interrupted_goes_on_and_every_filing_is_audited() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.load(&Vec::from_iter((0..2500).map(|rank| in_docket(rank, 1, "26-77")))).await;
    let begun = cluster.post("/v1/seal-rules", json!({"filter": {"docket": "26-77"}})).await.unwrap();
    assert_eq!(cluster.get("/v1/seal-rules").await.unwrap()["rules"][0]["swept"], false);

    let report = desk.json(&cluster.gateways[1], "seal --where docket=26-77 --forever").await;
    assert_eq!(report["rule"], with(begun["rule"].clone(), json!({"swept": true})));
    assert_eq!(report["documents"].as_array().unwrap().len(), 2500);
    assert_eq!(shown(&cluster).await, names([]));
    let empty = cluster.post("/v1/seal-rules", json!({"filter": {}})).await;
    empty.unwrap_err().assert(400, "invalid_request", "every filing");

    cluster.write("dense", deletes(2500..4000, 7)).await;
    let log = audit_log(&cluster);
    assert!(names(0..2500).iter().all(|id| log.contains(&format!("({id:?})="))));
    assert!(names(2500..4000).iter().all(|id| log.contains(&format!("{id:?}@"))));
}

#[tokio::test]
async fn a_filing_that_left_a_docket_is_withheld_while_a_hold_has_it_there() {
    let settings = Settings { retention_ms: 1000, ..SETTINGS };
    let (cluster, desk) = (Cluster::start_with(settings, |_| {}).await, Desk::new());
    cluster.load(&[in_docket(3, 1, "old")]).await;
    cluster.load(&[in_docket(3, 2, "new")]).await;
    let session =
        cluster.load(&[in_docket(0, 2, "old"), in_docket(1, 2, "older"), in_docket(2, 1, "new")]).await;
    let at = commits(&cluster.search(json!({"session": session})).await);
    cluster.post("/v1/holds", json!({"ttl_seconds": 600, "at": at})).await.unwrap();
    let session = cluster.load(&[in_docket(0, 3, "new"), in_docket(1, 3, "new")]).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
    assert_eq!(ids(&cluster.search(json!({"at": at})).await), names(0..4));

    desk.run(&cluster, "seal --where docket=old --forever").await.unwrap();
    desk.run(&cluster, "seal --where docket=older --through 2").await.unwrap();
    assert_eq!(ids(&cluster.search(json!({"at": at})).await), names([2, 3]));
    assert_eq!(shown(&cluster).await, names(1..4), "no commit could show the first revision of the last");
    settle_as_public(&cluster, &[0]).await;
    assert_eq!(ids(&cluster.search(json!({"at": at})).await), names([2, 3]));

    // A late copy of an old revision withholds its filing, unless that very text has been settled.
    cluster.load(&[in_docket(0, 2, "old"), in_docket(3, 1, "old")]).await;
    assert_eq!(shown(&cluster).await, names(0..3));
}

#[tokio::test]
async fn a_replica_that_lags_shows_no_expired_revision_from_a_sealed_docket() {
    let delay = |node: &mut tidemark_local::Node| {
        node.arguments.extend((node.plan.name == "shard-1").then(|| "--apply-delay=keyword=6s".into()));
    };
    let settings = Settings { partitions: 1, retention_ms: 1000, ..SETTINGS };
    let (cluster, desk) = (Cluster::start_with(settings, delay).await, Desk::new());
    let session = cluster.load(&[in_docket(0, 1, "old")]).await;
    let at = commits(&cluster.search(json!({"session": session})).await);
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 600, "at": at})).await.unwrap();
    let session = cluster.load(&[in_docket(0, 2, "new")]).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": session})).await)).await;
    // The slow replica applies the hold meanwhile, and will go on keeping it for 6 s after it has ended.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    cluster.delete(&format!("/v1/holds/{}", hold["id"].as_str().unwrap())).await.unwrap();

    assert_eq!(desk.json(&cluster, "seal --where docket=old --forever").await["documents"], json!([]));
    let replay =
        cluster.post("/v1/indexes/keyword/read", json!({"ids": [name(0)], "at": at["keyword"]})).await;
    replay.unwrap_err().assert(410, "view_expired", "");
    assert_eq!(shown(&cluster).await, names([0]));
}

#[tokio::test]
async fn a_seal_below_the_revision_that_is_held_says_that_it_is_still_shown() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.load(&[in_docket(0, 2, "a"), in_docket(1, 1, "a"), in_docket(2, 2, "b")]).await;
    for line in ["seal filing-0 filing-1 --through 1", "seal --where docket=b --through 1"] {
        let report = desk.json(&cluster, line).await;
        assert_eq!([&report["saved"], &report["sealed"]], [true, false], "{report}");
        assert_eq!(report["documents"][0]["still_shown"], 2);
        assert_says(&desk.run(&cluster, line).await.unwrap(), &["revision 2 is still shown"]);
    }
    assert_eq!(desk.json(&cluster, "seal filing-0 --through 2").await["sealed"], true);
    assert_eq!(shown(&cluster).await, names([2]));
}

#[tokio::test]
async fn seals_and_rules_move_to_a_cluster_of_another_shape() {
    let (source, desk, folder) = (Cluster::start().await, Desk::new(), tempfile::tempdir().unwrap());
    let filings =
        Vec::from_iter((0..12).map(|rank| in_docket(rank, 1, if rank < 9 { "open" } else { "26-77" })));
    source.load(&filings[..10]).await;
    for (index, rank) in INDEXES.into_iter().zip(0..) {
        source.write(index, deletes([rank], 1)).await;
    }
    source.write("dense", deletes(100..10_100, 1)).await;
    desk.run(&source, "seal --where docket=26-77 --forever").await.unwrap();
    let file = folder.path().join("seals.jsonl");
    let [export, import] = ["export", "import"].map(|verb| format!("seals {verb} {}", file.display()));
    assert_says(&desk.run(&source, &export).await.unwrap(), &["Exported 10003 deletes and 1 rule"]);
    assert_says(&desk.run(&source, &export).await.unwrap_err(), &["already exists"]);
    drop(source);

    let target = Cluster::start_with(Settings { partitions: 3, replicas: 1, ..SETTINGS }, |_| {}).await;
    target.load(&filings[1..11]).await;
    let whole = fs::read_to_string(&file).unwrap();
    let without_last_line = whole.trim_end().rsplit_once('\n').unwrap().0.to_owned();
    for (damaged, cause) in [
        (without_last_line, "cut short"),
        (whole[..whole.len() - 5].into(), &format!("line {}", whole.lines().count())),
        (whole.replacen(r#""revision":1}"#, r#""revision":2}"#, 1), "changed or damaged"),
        (String::new(), "does not begin"),
    ] {
        fs::write(&file, damaged).unwrap();
        assert_says(&desk.run(&target, &import).await.unwrap_err(), &["nothing was imported", cause]);
    }
    assert_eq!(shown(&target).await, names(1..11));

    fs::write(&file, format!("\u{feff}{}", whole.replace('\n', "\r\n"))).unwrap();
    desk.run(&target, &import).await.unwrap();
    assert_eq!(shown(&target).await, names(3..9));
    target.load(&[&filings[..], &[in_docket(1, 2, "open")]].concat()).await;
    assert_eq!(shown(&target).await, names([1].into_iter().chain(3..9)));
    assert_eq!(desk.json(&target, "seals rules").await["rules"][0]["swept"], true);
}
