//! Backups and restores, by the commands that an operator uses.

mod age;
mod briefs;
pub mod bucket;
mod closed_output;
mod cold_tombstones;
mod corrections;
mod followers;
mod histories;
mod imports;
mod levels;
mod meanwhile;
mod old_disks;
mod outages;
mod past_seals;
mod receipts;
mod refusals;
pub mod replays;
mod roles;
mod s3;
mod seals;
mod splits;
mod token_bits;
mod two_clusters;
mod two_restores;
mod withheld;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    process::Stdio,
};

use serde_json::{Value, json};
use tidemark_core::{Commits, Index};
use tidemark_wire::map::Settings;
use tokio::process::Command;

use crate::harness::*;

const FILINGS: usize = 1500;
/// These are in the vector indexes alone, so sealing them in the keyword index changes no BM25 statistics.
const WITHOUT_TEXT: std::ops::Range<usize> = FILINGS..FILINGS + 20;
/// More than a follower keeps in its seals file.
const NEVER_PUT: std::ops::Range<usize> = WITHOUT_TEXT.end..WITHOUT_TEXT.end + 5000;

/// Where a backup goes, and the only variables that the commands get.
pub struct Place {
    location: String,
    environment: Vec<(&'static str, String)>,
}

impl Place {
    fn folder(path: &std::path::Path) -> Self {
        Self { location: path.to_str().unwrap().into(), environment: Vec::new() }
    }

    fn s3(address: &str) -> Self {
        let environment = vec![
            ("AWS_ENDPOINT", format!("http://{address}")),
            ("AWS_METADATA_ENDPOINT", format!("http://{address}")),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_ACCESS_KEY_ID", "test".into()),
            ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
        ];
        Self { location: "s3://backups/of/tidemark".into(), environment }
    }

    pub fn command(&self, words: &str, cluster: Option<&Cluster>) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(words.split(' ')).arg(&self.location).kill_on_drop(true);
        command.args(cluster.map(|cluster| format!("--join={}", cluster.local.layout.seeds())));
        command.env_clear().envs(self.environment.clone());
        command
    }

    /// It opens a restored cluster, as an operator does who has nothing to deliver or seal again.
    pub async fn run(&self, words: &str, cluster: Option<&Cluster>) -> Result<String, String> {
        let said = outcome(&mut self.command(words, cluster)).await?;
        let is_closed =
            words.contains("--accept-missing-seals") || said.contains("until its keyword writers");
        if let Some(closed) = cluster.filter(|_| is_closed) {
            crate::closure::open(closed).await;
        }
        Ok(said)
    }

    /// Waits until the backup's seals reach a session.
    async fn wait_for_seals(&self, session: &Value) {
        let wanted: Commits = session.as_str().unwrap().parse().unwrap();
        let reached = async || {
            let said = self.run("backup verify", None).await.unwrap();
            commits_after("seals reach commits ", &said).reaches(&wanted).then_some(())
        };
        eventually("the seals reach the backup", reached).await;
    }
}

fn commits_after(words: &str, said: &str) -> Commits {
    said.split_once(words).unwrap().1.split_once(',').unwrap().0.parse().unwrap()
}

fn filing(number: usize, revision: u64) -> Filing {
    let salt = number + 7 * revision as usize;
    let angle = salt as f32;
    Filing {
        revision,
        text: format!("{}{}topic{}", "immunity ".repeat(1 + salt % 4), "filler ".repeat(salt % 23), salt % 9),
        vector: [angle.cos(), angle.sin(), 0.25, (angle / 3.0).sin()],
        ..Filing::ranked(number)
    }
}

/// Every op that was acknowledged, with its index and commit.
#[derive(Default)]
struct Ledger(RefCell<Vec<(Index, u64, Value)>>);

impl Ledger {
    async fn write(&self, gateway: &Gateway, index: Index, ops: Value) -> Value {
        let attempt = async || gateway.try_write(index.name(), json!({"ops": ops})).await;
        let unthrottled =
            async || Some(attempt().await).filter(|it| !matches!(it, Err(Refused { status: 429, .. })));
        let mut saved = eventually("the write is taken", unthrottled).await.unwrap();
        let commit = saved["commit"].as_u64().unwrap();
        self.0.borrow_mut().extend(ops.as_array().unwrap().iter().map(|op| (index, commit, op.clone())));
        saved["session"].take()
    }

    async fn put(
        &self,
        gateway: &Gateway,
        index: Index,
        numbers: impl Iterator<Item = usize>,
        revision: u64,
    ) {
        self.write(gateway, index, numbers.map(|it| filing(it, revision).put(index.name())).collect()).await;
    }

    /// Each id's held and deleted revision, after the puts up to `at` and all the deletes.
    fn expected(&self, index: Index, at: Commits) -> BTreeMap<String, (Option<u64>, Option<u64>)> {
        let mut documents = BTreeMap::<_, (_, _)>::new();
        for (_, commit, op) in self.0.borrow().iter().filter(|entry| entry.0 == index) {
            let (held, deleted) = documents.entry(op["id"].as_str().unwrap().to_owned()).or_default();
            if op["op"] == "delete" {
                *deleted = op["revision"].as_u64().max(*deleted);
            } else if *commit <= at[index].0 {
                *held = op["revision"].as_u64().max(*held);
            }
            *held = held.filter(|_| *held > *deleted);
        }
        documents
    }
}

/// Each document's content, or nulls where it is absent or sealed; and its two revisions.
async fn documents(gateway: &Gateway, index: Index, at: Option<u64>) -> Vec<Value> {
    let mut all = Vec::new();
    for ids in names(0..NEVER_PUT.end).chunks(1000) {
        let mut read = gateway.read(index.name(), with(json!({"ids": ids}), json!({"at": at}))).await;
        all.append(read["documents"].as_array_mut().unwrap());
    }
    all
}

async fn hits(gateway: &Gateway, pin: Value) -> Vec<Value> {
    let mut all = Vec::new();
    for text in ["immunity", "topic3 filler", "\"filler topic5\""] {
        let query =
            json!({"text": text, "tokens": [[1, 0, 0, 0], [0, 0.6, 0.8, 0]], "limit": 300, "exact": true});
        let found = gateway.search(with(query, pin.clone())).await["hits"].take();
        assert!(found.as_array().unwrap().len() > 50, "{text}");
        all.push(found);
    }
    all
}

/// A session that covers all that has been acknowledged, once it is readable.
async fn settled(gateway: &Gateway) -> Value {
    let session = gateway.load(&[]).await;
    gateway.search_through_faults(json!({"session": session})).await.unwrap();
    session
}

async fn back_up_under_load_destroy_and_restore(place: &Place, partitions: u16) {
    let mut source = Cluster::start_with(Settings { retention_ms: 3_600_000, ..SETTINGS }, |_| {}).await;
    let ledger = Ledger::default();
    for (index, first) in Index::ALL.into_iter().zip([0, 10, 20]) {
        let end = if index == Index::Keyword { FILINGS } else { WITHOUT_TEXT.end };
        ledger.put(&source, index, 0..end, 1).await;
        ledger.write(&source, index, deletes((first..FILINGS).step_by(50), 1)).await;
    }
    // The map still calls it ready, so the backup finds out for itself.
    source.node("shard-1").kill().await;

    let is_copied = Cell::new(false);
    let rewrite = async |index: Index| {
        let mut revision = 2;
        // The last round starts after the backup has ended, and must not be in it.
        loop {
            let is_last = is_copied.get();
            ledger.put(&source, index, (revision as usize % 31..FILINGS).step_by(31), revision).await;
            if index != Index::Keyword {
                ledger.write(&source, index, deletes([revision as usize * 13 % FILINGS], revision)).await;
            }
            revision += 1;
            if is_last {
                break;
            }
        }
    };
    let create = async {
        let said = place.run("backup create", Some(&source)).await.unwrap();
        is_copied.set(true);
        commits_after("is of commits ", &said)
    };
    let (at, _) = tokio::join!(create, futures::future::join_all(Index::ALL.map(rewrite)));
    assert_eq!(source.get("/v1/holds").await.unwrap()["holds"], json!([]));

    // Seals come while a follower runs, while it is dead, and after it has been started again.
    let follow = || place.command("backup follow", Some(&source)).stdout(Stdio::null()).spawn().unwrap();
    let mut follower = follow();
    place.wait_for_seals(&ledger.write(&source, Index::Token, deletes(100..140, 1000)).await).await;
    follower.kill().await.unwrap();
    ledger.write(&source, Index::Dense, deletes(NEVER_PUT.chain(200..240), 1000)).await;
    let mut follower = follow();
    ledger.write(&source, Index::Keyword, deletes(WITHOUT_TEXT, 1)).await;
    place.wait_for_seals(&settled(&source).await).await;
    follower.kill().await.unwrap();

    let old_hits = hits(&source, json!({"at": at})).await;
    let mut old_documents = Vec::new();
    for index in Index::ALL {
        old_documents.push(documents(&source, index, Some(at[index].0)).await);
    }
    drop(source);

    let target = Cluster::start_with(Settings { partitions, replicas: 1, ..SETTINGS }, |_| {}).await;
    let said = place.run(refusals::RESTORE, Some(&target)).await.unwrap();
    assert!(said.contains("Its seals reach commits"), "{said}");
    assert_eq!(hits(&target, json!({"session": settled(&target).await})).await, old_hits);
    let status = target.client.status().await.unwrap();
    for (index, old_documents) in Index::ALL.into_iter().zip(old_documents) {
        let expected = ledger.expected(index, at);
        for (new, old) in documents(&target, index, None).await.into_iter().zip(old_documents) {
            let revisions = expected.get(new["id"].as_str().unwrap()).copied().unwrap_or_default();
            assert_eq!((new["revision"].as_u64(), new["deleted_revision"].as_u64()), revisions, "{new}");
            let content = |document| with(document, json!({"revision": null, "deleted_revision": null}));
            assert_eq!(content(new), content(old));
        }
        let held = expected.values().filter(|(held, _)| held.is_some()).count();
        assert_eq!(status.indexes[index].documents, held as u64);
        assert_eq!(
            Vec::from_iter(status.indexes[index].writers.iter().map(|it| &it.name)),
            ["restored-backup"]
        );
    }
}

#[tokio::test]
async fn a_folder_restores_the_backups_commits_and_the_later_seals() {
    let folder = tempfile::tempdir().unwrap();
    back_up_under_load_destroy_and_restore(&Place::folder(&folder.path().join("new/backup")), 3).await;
}

#[tokio::test]
async fn an_s3_store_restores_the_backups_commits_and_the_later_seals() {
    let Some(server) = s3::Server::start().await else {
        let is_required = std::env::var_os("TIDEMARK_REQUIRE_S3").is_some();
        assert!(!is_required, "SeaweedFS was installed for this run, but its `weed` is not there");
        return skip("the backup to S3", "SeaweedFS's `weed` is neither on the path nor in target/s3/bin");
    };
    back_up_under_load_destroy_and_restore(&server.place, 1).await;
}

#[tokio::test]
async fn a_follower_that_comes_after_the_log_has_been_trimmed_leaves_no_gap() {
    let (folder, source) = (tempfile::tempdir().unwrap(), Cluster::start().await);
    let place = Place::folder(folder.path());
    source.load(&ranked(0..20)).await;
    place.run("backup create", Some(&source)).await.unwrap();
    source.write("keyword", json!([deletes([0], 1)[0], Filing::ranked(20).put("keyword")])).await;
    let has_metric = async |line: &str| source.client.metrics().await.unwrap().contains(line);
    let trimmed = async || has_metric("tidemark_log_backlog_bytes{index=\"keyword\"} 0").await.then_some(());
    eventually("the log is trimmed", trimmed).await;
    let said = place.run("backup follow --once", Some(&source)).await.unwrap();
    assert!(said.contains("seals reach"), "{said}");

    // It has ended, and stays in sight until it is removed.
    let id = std::fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().file_name());
    let id = id.map(|name| name.into_string().unwrap()).find(|name| name != "manifest").unwrap();
    assert!(folder.path().join(&id).join("later").exists(), "the tombstones were copied again");
    let metric = format!("tidemark_backup_lag_commits{{index=\"dense\",backup=\"{id}\"}}");
    eventually("the follower is a metric", async || has_metric(&metric).await.then_some(())).await;
    let list = ["backup", "followers", "--join", &source.local.layout.seeds()];
    assert!(crate::commands::tidemark(&list).await.unwrap().contains(&id));
    assert!(
        !crate::commands::tidemark(&[&list[..], &["--remove", &id]].concat()).await.unwrap().contains(&id)
    );
    drop(source);

    let target = Cluster::start().await;
    place.run(refusals::RESTORE, Some(&target)).await.unwrap();
    assert_eq!(ids(&target.search(json!({"session": settled(&target).await})).await), names(1..11));
}
