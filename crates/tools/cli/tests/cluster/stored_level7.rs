//! A cluster of 0.6.0 shows just what it showed, before and after `upgrade finish`. So do its backup, seals file and receipts.
//! `stored_level7/make.py` tells its life, and what the release recorded.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_core::Level;
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::{
    harness::*,
    upgrades::{create_to_store, unpack},
};

const SHAPE: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 5000, ..SETTINGS };

fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

/// Later releases may add keys to an answer, but change none.
fn has_all_of(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(_), Value::Object(old)) => old.iter().all(|(key, old)| has_all_of(&new[key], old)),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| has_all_of(new, old))
        }
        _ => new == old,
    }
}

#[track_caller]
fn assert_same(what: &str, new: &Value, old: &Value) {
    assert!(has_all_of(new, old), "{what}:\n{new}\nwas\n{old}");
}

struct Stored {
    root: PathBuf,
    record: Value,
}

impl Stored {
    async fn run(&self, words: &[&str]) -> String {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&self.root).env("TIDEMARK_CACHE", self.root.join("cache")).args(words);
        outcome(&mut command).await.unwrap()
    }

    /// What a search and the reads show, now or at a hold's commits.
    async fn view(&self, cluster: &Cluster, at: Option<&Value>) -> Value {
        let session = cluster.load(&[]).await;
        let pin = |at: Option<&Value>| at.map_or(json!({"session": session}), |at| json!({"at": at}));
        let query = json!({"text": "motion", "limit": 200, "timeout_ms": 30_000});
        let found = cluster.post("/v1/search", with(query, pin(at))).await.unwrap();
        let mut view = json!({"shown": BTreeSet::from_iter(ids(&found))});
        for index in INDEXES {
            let read = with(json!({"ids": self.record["ids"]}), pin(at.map(|at| &at[index])));
            view[index] = cluster.read(index, read).await["documents"].take();
        }
        view
    }

    async fn withheld(&self, cluster: &Cluster) -> Value {
        let listed = self.run(&["seals", "withheld", "--json", "--url", &cluster.url]).await;
        let listed: Value = listed.parse().unwrap();
        json!(BTreeSet::from_iter(items(&listed["filings"]).iter().map(|it| it["id"].as_str().unwrap())))
    }

    async fn assert_shows(&self, what: &str, cluster: &Cluster, old: &Value) {
        assert_same(what, &self.view(cluster, None).await, &old["view"]);
        assert_same(what, &self.withheld(cluster).await, &old["withheld"]);
        for (receipt, old) in items(&self.record["receipts"]).iter().zip(items(&old["opened"])) {
            let opened = cluster.post("/v1/receipts/open", json!({"receipt": receipt})).await.unwrap();
            assert_same(what, &opened, old);
        }
    }

    async fn assert_whole(&self, what: &str, cluster: &Cluster) {
        self.assert_shows(what, cluster, &self.record["stored"]).await;
        assert_same(what, &cluster.get("/v1/seal-rules").await.unwrap()["rules"], &self.record["rules"]);
        for hold in items(&self.record["holds"]) {
            assert_same(what, &self.view(cluster, Some(&hold["at"])).await, &hold["view"]);
        }
    }
}

#[tokio::test]
async fn a_cluster_of_0_6_0_and_its_files_open_whole() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_level7/e40569f.tar.zst");
    let (mut cluster, _turn) = unpack(&archive).await;
    let root = cluster.node("log-1").folder.parent().unwrap().to_owned();
    let stored =
        Stored { record: fs::read_to_string(root.join("record.json")).unwrap().parse().unwrap(), root };
    let level = async |cluster: &Cluster| cluster.client.status().await.unwrap().level;

    cluster.start_stopped().await;
    assert_eq!(level(&cluster).await, Level::L7.number());
    stored.assert_whole("at level 7", &cluster).await;
    // The restore below is to read what 0.6.0 wrote.
    assert!(
        Command::new("cp")
            .current_dir(&stored.root)
            .args(["-r", "backup", "followed"])
            .status()
            .await
            .unwrap()
            .success()
    );
    stored.run(&["backup", "follow", "followed", "--once", "--join", &cluster.local.layout.seeds()]).await;
    stored.run(&["admin", "upgrade", "finish", "--join", &cluster.local.layout.seeds()]).await;
    let has_risen = async || (level(&cluster).await == Level::NEWEST.number()).then_some(());
    eventually("the status has the new level", has_risen).await;
    stored.assert_whole("finished", &cluster).await;
    cluster.local.stop().await;
    cluster.start_stopped().await;
    stored.assert_whole("restarted", &cluster).await;

    let (mut new, _) = create_to_store(PROGRAM, SHAPE).await;
    stored.run(&["restore", "backup", "--accept-missing-seals", "--join", &new.local.layout.seeds()]).await;
    stored.run(&["open", "--url", &new.url]).await;
    stored.assert_shows("restored", &new, &stored.record["restored"]).await;
    new.kill_all().await;

    let (mut new, _) = create_to_store(PROGRAM, SHAPE).await;
    stored.run(&["seals", "import", "seals.jsonl", "--url", &new.url]).await;
    for put in items(&stored.record["puts"]) {
        new.correct(put["index"].as_str().unwrap(), json!([put["op"]])).await;
    }
    let old = &stored.record["stored"];
    assert_same("imported", &stored.view(&new, None).await["shown"], &old["view"]["shown"]);
    assert_same("imported", &stored.withheld(&new).await, &old["withheld"]);
    new.kill_all().await;
    cluster.kill_all().await;
}
