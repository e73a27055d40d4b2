//! `import`, `search` and `seal`, as a person runs them.

use std::{fs, process::Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidemark_wire::map::Role;
use tokio::process::Command;

use crate::harness::*;

/// A folder to work in, which also keeps import's bookmarks.
pub struct Desk(TempDir);

impl Desk {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &std::path::Path {
        self.0.path()
    }

    pub fn write(&self, name: &str, rows: impl IntoIterator<Item = Value>) {
        fs::write(
            self.0.path().join(name),
            rows.into_iter().map(|row| format!("{row}\n")).collect::<String>(),
        )
        .unwrap();
    }

    /// `line` is split at its spaces.
    pub fn command(&self, gateway: &Gateway, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).current_dir(&self.0).stdin(Stdio::null()).kill_on_drop(true);
        command.env("TIDEMARK_URL", &gateway.url).env("TIDEMARK_CACHE", self.0.path());
        command
    }

    pub async fn run(&self, gateway: &Gateway, line: &str) -> Result<String, String> {
        let output = self.command(gateway, line).output().await.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    pub async fn json(&self, gateway: &Gateway, line: &str) -> Value {
        self.run(gateway, &format!("{line} --json")).await.unwrap().parse().unwrap()
    }
}

#[track_caller]
pub fn assert_says(output: &str, parts: &[&str]) {
    for part in parts {
        assert!(output.contains(part), "{output}\nshould say {part:?}");
    }
}

#[tokio::test]
async fn text_alone_is_reported_as_unsearchable_until_its_vectors_arrive() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let run = async |line| desk.run(&cluster, line).await;
    let text =
        |id, court| json!({"id": id, "text": "qualified immunity", "title": "Doe \u{1b}[2J", "court": court});
    desk.write("text.jsonl", [text("a", "ca1"), text("b", "scotus")]);
    desk.write("bad.jsonl", [text("c", "ca1"), json!({"id": "c", "vector": [1, 2]})]);
    desk.write("vectors.jsonl", [json!({"id": "a", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]})]);

    assert_says(
        &run("import bad.jsonl").await.unwrap_err(),
        &["nothing was imported", "bad.jsonl, line 2", "2 dimensions"],
    );
    assert_says(
        &run("import text.jsonl").await.unwrap(),
        &["the dense index lacks 2 filings", "--models default"],
    );
    assert_says(
        &run("search immunity").await.unwrap(),
        &["No hits", "2 filings that the token index", "--blank-vectors"],
    );

    run("import vectors.jsonl").await.unwrap();
    let shown = run("search immunity").await.unwrap();
    assert_says(
        &shown,
        &["court: ca1", "qualified immunity", "at least 1 filing that the dense", "staleness"],
    );
    assert!(!shown.contains('\u{1b}'));
    let at = shown.split("--at ").nth(1).unwrap().trim();

    assert_eq!(desk.json(&cluster, "import text.jsonl --blank-vectors").await["warnings"], json!([]));
    assert_eq!(ids(&desk.json(&cluster, "search immunity --where court=scotus").await), ["b"]);
    assert_eq!(ids(&desk.json(&cluster, &format!("search immunity --at {at}")).await), ["a"]);
    assert_says(&run("search immunity --max-staleness 0s").await.unwrap_err(), &["stale"]);

    assert_says(&run("seal a typo --through 1").await.unwrap(), &["Sealed 2 filings"]);
    assert_eq!(ids(&desk.json(&cluster, "search immunity").await), ["b"]);
    assert_says(&run("import text.jsonl --blank-vectors").await.unwrap(), &["1 filing not taken"]);
    run("import text.jsonl --blank-vectors --revision 2").await.unwrap();
    assert_eq!(ids(&desk.json(&cluster, "search immunity").await).len(), 2);
}

#[tokio::test]
async fn a_killed_import_resumes_and_misses_nothing() {
    const FILINGS: u64 = 40_000;
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    // Each id comes twice, in different batches, so the order in which they land shows.
    let row = |n: u64| json!({"id": (n / 4000 * 2000 + n % 2000).to_string(), "text": "x", "last": n % 4000 >= 2000});
    desk.write("many.jsonl", (0..FILINGS).map(row));
    let line = "import many.jsonl --blank-vectors";

    let mut first = desk.command(&cluster, line).spawn().unwrap();
    let bookmark = async || {
        let file = fs::read_dir(desk.0.path().join("imports")).ok()?.next()?.ok()?;
        fs::read_to_string(file.path()).ok().filter(|count| !count.is_empty())
    };
    eventually("a batch is saved", bookmark).await;
    first.kill().await.unwrap();

    let report = desk.json(&cluster, line).await;
    let resumed_after = report["resumed_after"].as_u64().unwrap();
    assert!(resumed_after > 0 && report["written"]["token"] == FILINGS - resumed_after, "{report}");
    let latest = desk.json(&cluster, "seal --where last=true --forever --dry-run").await;
    assert_eq!(latest["documents"].as_array().unwrap().len() as u64, FILINGS / 2);
    for index in ["dense", "token"] {
        assert_eq!(
            cluster.get(&format!("/v1/indexes/{index}/missing")).await.unwrap()["documents"],
            json!([])
        );
    }
    assert!(bookmark().await.is_none());
}

#[tokio::test]
async fn sealing_a_docket_covers_filings_that_are_unapplied_or_that_other_indexes_lack() {
    let delay = |node: &mut tidemark_local::Node| {
        node.arguments.extend((node.plan.role == Role::Shard).then(|| "--apply-delay=keyword=2s".into()));
    };
    let (cluster, desk) = (Cluster::start_with(SETTINGS, delay).await, Desk::new());
    let filing = |rank| Filing {
        text: "immunity".into(),
        fields: json!({"docket": if rank < 4500 { 1138 } else { 7 }}),
        ..Filing::ranked(rank)
    };
    let filings: Vec<_> = (0..4503).map(filing).collect();
    cluster.load(&filings[4000..]).await;
    cluster.write("dense", deletes([4000], 1)).await;
    cluster.load_into(&["keyword"], &filings[..4000]).await;

    let report = desk.json(&cluster, "seal --where docket=1138 --forever").await;
    assert_eq!(report["documents"].as_array().unwrap().len(), 4499, "a sealed id is not listed");
    let session = cluster.load(&filings).await;
    let mut left = ids(&cluster.search(json!({"session": session})).await);
    left.sort();
    assert_eq!(left, names(4500..4503));

    let said = desk.run(&cluster, "seal --where docket=1139 --through 1").await.unwrap();
    assert_says(&said, &["no unsealed filing matches"]);
    for line in ["seal --filter {} --forever", "seal filing-4500", "seal --forever"] {
        assert!(desk.run(&cluster, line).await.is_err(), "{line}");
    }
    assert_says(
        &desk.run(&cluster, "seal typo --forever --dry-run").await.unwrap(),
        &["This would seal 1 filing"],
    );
}
