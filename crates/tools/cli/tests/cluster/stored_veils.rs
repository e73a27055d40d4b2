//! A cluster of 0.5.0, whose rules veiled and deleted, shows nothing that it hid and loses nothing that it showed. Nor do
//! its backups, seals file, audit log and receipts. `stored_veils/make.py` tells its life, and what the release recorded.

use std::{
    collections::BTreeSet,
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{
    harness::*,
    upgrades::{create_to_store, unpack},
};

const SHAPE: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 5000, ..SETTINGS };
const CONTENT: [&str; 4] = ["text", "fields", "vector", "tokens"];
/// The stories whose filings 0.5.0 showed under a veiled revision, with veiled vectors, or on an admin's finding.
const NEWLY_WITHHELD: [&str; 8] = [
    "found-public",
    "found-public-corrected",
    "found-public-edited",
    "imported-veil-corrected",
    "quiet-found-public",
    "veiled-corrected",
    "veiled-higher-text",
    "veiled-new-vectors",
];

fn newly_withheld() -> BTreeSet<String> {
    let stories =
        NEWLY_WITHHELD.iter().flat_map(|story| ["early", "late"].map(|age| format!("{age}-{story}")));
    // The upgrade sweeps each rule again, and a hold keeps the revision with which the second was in a sealed docket.
    stories.chain(["handed-over-corrected", "late-moved-out"].map(String::from)).collect()
}

fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

fn strings(list: &Value) -> BTreeSet<String> {
    items(list).iter().map(|it| it.as_str().unwrap().into()).collect()
}

struct Stored {
    cluster: Cluster,
    root: PathBuf,
    record: Value,
    _turn: TcpListener,
}

impl Stored {
    async fn start() -> Self {
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_veils/8d80439.tar.zst");
        let (mut cluster, _turn) = unpack(&archive).await;
        let root = cluster.node("log-1").folder.parent().unwrap().to_owned();
        let record = fs::read_to_string(root.join("record.json")).unwrap().parse().unwrap();
        cluster.start_stopped().await;
        let stored = Self { cluster, root, record, _turn };
        let cluster = &stored.cluster;
        assert_shows_no_more("before the sweeps", &stored.view(cluster, None).await, stored.last());
        let is_swept = async || {
            let rules = cluster.get("/v1/seal-rules").await.ok()?;
            items(&rules["rules"]).iter().all(|rule| rule["swept"] == true).then_some(())
        };
        eventually("the cluster sweeps the rules again by itself", is_swept).await;
        let is_over = async || {
            (cluster.post("/v1/seal-orders/sweep", json!({})).await.ok()?["unswept"] == 0).then_some(())
        };
        eventually("no sweep is left", is_over).await;
        stored
    }

    /// What 0.5.0 showed last.
    fn last(&self) -> &Value {
        &self.record["outcomes"]["stored"]
    }

    async fn try_run(&self, words: &[&str]) -> Result<String, String> {
        let mut command = Command::new(PROGRAM);
        outcome(command.current_dir(&self.root).env("TIDEMARK_CACHE", self.root.join("cache")).args(words))
            .await
    }

    async fn run_on(&self, cluster: &Cluster, words: &[&str]) -> String {
        self.try_run(&[words, &["--url", &cluster.url]].concat()).await.unwrap()
    }

    async fn withheld(&self, cluster: &Cluster) -> BTreeSet<String> {
        let listed: Value = self.run_on(cluster, &["seals", "withheld", "--json"]).await.parse().unwrap();
        items(&listed["filings"]).iter().map(|it| it["id"].as_str().unwrap().into()).collect()
    }

    async fn release(&self, cluster: &Cluster, ids: &BTreeSet<String>, options: &[&str]) {
        assert!(self.withheld(cluster).await.is_superset(ids), "each is listed");
        let ids = Vec::from_iter(ids.iter().map(String::as_str));
        self.run_on(cluster, &[&["seals", "settle", "--public", "--yes"], options, &ids].concat()).await;
    }

    /// What a search and the reads show, now or at a hold's commits, in the record's form.
    async fn view(&self, cluster: &Cluster, at: Option<&Value>) -> Value {
        let session = cluster.load(&[]).await;
        let pin = |at: Option<&Value>| at.map_or(json!({"session": session}), |at| json!({"at": at}));
        let query = json!({"text": "motion", "limit": 200, "timeout_ms": 30_000});
        let found = cluster.post("/v1/search", with(query, pin(at))).await.unwrap();
        let mut view = json!({"shown": BTreeSet::from_iter(ids(&found))});
        let all = Vec::from_iter(items(&self.last()["keyword"]).iter().map(|it| &it["id"]));
        for index in INDEXES {
            let read = with(json!({"ids": all}), pin(at.map(|at| &at[index])));
            view[index] = cluster.read(index, read).await["documents"].take();
        }
        view
    }

    /// Every hit is one that the receipt had, bit for bit. Only the `excused` may be gone.
    async fn assert_receipts(&self, what: &str, cluster: &Cluster, old: &Value, excused: &BTreeSet<String>) {
        for (receipt, old) in items(&self.record["receipts"]).iter().zip(items(&old["opened"])) {
            let opened = cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap();
            let hits = items(&opened["hits"]);
            let (kept, gone): (Vec<_>, Vec<_>) = items(old).iter().partition(|hit| hits.contains(hit));
            let gone = BTreeSet::from_iter(gone.iter().map(|hit| hit["id"].as_str().unwrap().to_owned()));
            assert_eq!(&gone - excused, BTreeSet::new(), "{what}");
            let gained = Vec::from_iter(hits.iter().filter(|hit| !kept.contains(hit)).map(|hit| &hit["id"]));
            assert!(hits.iter().eq(kept), "{what}: a receipt gains {gained:?}");
        }
    }

    async fn assert_holds(&self) {
        for (label, old) in self.record["holds"].as_object().unwrap() {
            let held = self.view(&self.cluster, Some(&old["at"])).await;
            assert_shows_no_more(label, &held, old);
            assert_eq!(strings(&held["shown"]), &strings(&old["shown"]) - &newly_withheld(), "{label}");
        }
    }

    /// Sends every put of the cluster's life again, each with a new stamp. No draft is shown on the way.
    async fn deliver_history(&self, cluster: &Cluster, index: &str) {
        for put in items(&self.record["puts"]).iter().filter(|put| put["index"] == index) {
            let session = cluster.correct_or_lose(index, &put["op"]).await;
            if put["op"]["text"] == "motion secret" {
                let read = cluster.read(index, json!({"ids": [put["op"]["id"]], "session": session})).await;
                assert_ne!(read["documents"][0]["text"], "motion secret", "{put}");
            }
        }
    }
}

impl Gateway {
    /// Returns the session.
    async fn correct_or_lose(&self, index: &str, op: &Value) -> Value {
        let stamp = self.write(index, json!([])).await["commit"].take();
        self.try_write(index, json!({"ops": [op], "stamp": stamp})).await.unwrap()["session"].take()
    }
}

/// Token vectors that are put again get scales of 16 bits, where 0.5.0's had 32.
fn forgive_rounding(new: &mut Value, old: &Value) {
    let values = |it: &Value| Vec::from_iter(items(it).iter().flat_map(items).map(|it| it.as_f64().unwrap()));
    for (new, old) in new.as_array_mut().unwrap().iter_mut().zip(items(old)) {
        let (Some(new), Some(old)) = (new.get_mut("tokens"), old.get("tokens")) else { continue };
        let (own, other) = (values(new), values(old));
        if own.len() == other.len() && own.iter().zip(other).all(|(a, b)| (a - b).abs() <= b.abs() / 2048.0) {
            *new = old.clone();
        }
    }
}

/// Whatever content `new` has, `old` had too.
#[track_caller]
fn assert_shows_no_more(what: &str, new: &Value, old: &Value) {
    assert_eq!(&strings(&new["shown"]) - &strings(&old["shown"]), BTreeSet::new(), "{what}");
    for index in INDEXES {
        for (new, old) in items(&new[index]).iter().zip(items(&old[index])) {
            for key in CONTENT.into_iter().filter(|key| new.get(key).is_some()) {
                assert_eq!((&new["revision"], &new[key]), (&old["revision"], &old[key]), "{what}: {new}");
            }
        }
    }
}

#[tokio::test]
async fn the_upgrade_shows_nothing_that_was_hidden_and_lists_what_it_withholds() {
    let mut stored = Stored::start().await;
    // The second time, the files have been written by this version.
    for _ in 0..2 {
        let (cluster, old) = (&stored.cluster, stored.last());
        let now = stored.view(cluster, None).await;
        assert_shows_no_more("now", &now, old);
        assert_eq!(&strings(&old["shown"]) - &strings(&now["shown"]), newly_withheld());
        for index in INDEXES {
            let revisions = |view: &Value| {
                let entries = items(&view[index]).iter();
                Vec::from_iter(entries.map(|it| json!([it["id"], it["revision"], it["deleted_revision"]])))
            };
            assert_eq!(revisions(&now), revisions(old), "{index} holds what it held");
        }
        stored.assert_holds().await;
        stored.assert_receipts("upgraded", cluster, old, &newly_withheld()).await;

        let listed = stored.withheld(cluster).await;
        let unlisted = &(&newly_withheld() | &strings(&old["doubts"])) - &listed;
        assert_eq!(Vec::from_iter(unlisted), ["early-refilled-match"], "0.5.0 has erased all of that one");
        let is_counted =
            async || (cluster.get("/v1/status").await.ok()?["doubts"] == listed.len()).then_some(());
        eventually("the status counts the withheld filings", is_counted).await;
        let of_upgrade =
            cluster.get("/v1/status").await.unwrap()["doubts_of_upgrade"].as_u64().unwrap() as usize;
        let newly_listed = (&newly_withheld() & &listed).len();
        assert!((newly_listed..=listed.len()).contains(&of_upgrade), "{of_upgrade} of {}", listed.len());
        let said = outcome(Command::new(PROGRAM).args(["status", "--url", &cluster.url])).await;
        let (Ok(said) | Err(said)) = said;
        assert!(said.contains(&format!("The upgrade withholds {of_upgrade} of them")), "{said}");
        let filters =
            |rules: &Value| BTreeSet::from_iter(items(rules).iter().map(|it| it["filter"].to_string()));
        let rules = cluster.get("/v1/seal-rules").await.unwrap();
        assert_eq!(filters(&rules["rules"]), filters(&stored.record["rules"]));

        stored.cluster.local.stop().await;
        stored.cluster.start_stopped().await;
    }
    stored.deliver_history(&stored.cluster, "keyword").await;
    assert_shows_no_more("delivered again", &stored.view(&stored.cluster, None).await, stored.last());
    for (label, old) in stored.record["holds"].as_object().unwrap() {
        assert_shows_no_more(label, &stored.view(&stored.cluster, Some(&old["at"])).await, old);
    }
    stored.cluster.kill_all().await;
}

#[tokio::test]
async fn a_higher_revision_and_a_release_bring_back_each_filing_and_none_of_its_drafts() {
    let mut stored = Stored::start().await;
    let cluster = &stored.cluster;
    let corrected =
        |id: &String| Filing { id: id.clone(), revision: 3, text: "motion".into(), ..Filing::ranked(0) };
    cluster.load(&Vec::from_iter(newly_withheld().iter().map(corrected))).await;
    // This waits for all three indexes. A filing is listed until the last has applied its correction.
    stored.view(cluster, None).await;
    let still_withheld = &stored.withheld(cluster).await & &newly_withheld();
    let is_freed = |id: &&String| id.contains("-veiled-") || id.starts_with("handed-over");
    assert_eq!(still_withheld.iter().find(is_freed), None, "a higher revision ends a veil by itself");
    stored.release(cluster, &still_withheld, &[]).await;

    assert_eq!(stored.view(cluster, None).await["shown"], stored.last()["shown"]);
    stored.assert_holds().await;
    stored.assert_receipts("released", cluster, stored.last(), &newly_withheld()).await;
    stored.cluster.kill_all().await;
}

#[tokio::test]
async fn no_erasure_destroys_what_the_upgrade_withholds() {
    let mut stored = Stored::start().await;
    let cluster = &stored.cluster;
    let refusal = stored.try_run(&["erase", "--wait", "--yes", "--url", &cluster.url]).await.unwrap_err();
    assert!(refusal.contains("--keep-withheld"), "{refusal}");
    stored.run_on(cluster, &["erase", "--wait", "--keep-withheld", "--yes"]).await;
    stored.release(cluster, &newly_withheld(), &["--whole"]).await;

    let now = stored.view(cluster, None).await;
    assert_shows_no_more("released", &now, stored.last());
    assert_shows_no_more("before the upgrade", stored.last(), &now);
    stored.cluster.kill_all().await;
}

#[tokio::test]
async fn restores_and_imports_of_its_files_show_nothing_that_was_hidden() {
    let mut stored = Stored::start().await;
    let seeds = stored.cluster.local.layout.seeds();
    let audit_log = ["seals", "import", "--audit-log", "audit.log", "--logs-are-whole"];
    let ways: [(_, &[&str], Option<&[&str]>); _] = [
        ("restored", &["backup", "--accept-missing-seals"], None),
        ("restored with the cluster's seals", &["backup-before", "--seals-from", &seeds], None),
        ("restored with the audit log", &["backup-before", "--accept-missing-seals"], Some(&audit_log)),
    ];
    for (way, options, import) in ways {
        let (mut new, _) = create_to_store(PROGRAM, SHAPE).await;
        stored.try_run(&[&["restore", "--join", &new.local.layout.seeds()], options].concat()).await.unwrap();
        if let Some(import) = import {
            stored.run_on(&new, import).await;
        }
        stored.run_on(&new, &["open"]).await;
        let (old, now) = (&stored.record["outcomes"][way], stored.view(&new, None).await);
        assert_shows_no_more(way, &now, old);
        let hidden = &strings(&old["shown"]) - &strings(&now["shown"]);
        assert_eq!(&hidden - &newly_withheld(), BTreeSet::new(), "{way}");
        // A rule also catches the earlier backup's first revisions, of filings that left its docket later.
        let excused =
            &newly_withheld() | &["late-moved-out", "late-traced-redacted"].map(String::from).into();
        stored.assert_receipts(way, &new, old, &excused).await;

        stored.release(&new, &hidden, &["--whole"]).await;
        assert_shows_no_more(way, old, &stored.view(&new, None).await);
        new.kill_all().await;
    }

    let (mut new, _) = create_to_store(PROGRAM, SHAPE).await;
    stored.run_on(&new, &["seals", "import", "seals.jsonl"]).await;
    for index in INDEXES {
        stored.deliver_history(&new, index).await;
    }
    let mut now = stored.view(&new, None).await;
    forgive_rounding(&mut now["token"], &stored.last()["token"]);
    assert_shows_no_more("imported", &now, stored.last());
    let hidden = &strings(&stored.last()["shown"]) - &strings(&now["shown"]);
    stored.release(&new, &hidden, &["--whole"]).await;
    assert_eq!(stored.view(&new, None).await["shown"], stored.last()["shown"]);
    new.kill_all().await;
    stored.cluster.kill_all().await;
}
