//! `tidemark bench` against a real cluster. Its answers are checked here, but never its speed.

use std::{
    process::Stdio,
    time::{Duration, SystemTime},
};

use serde_json::Value;
use tidemark_client::{Client, ClientOptions};
use tidemark_core::{PerIndex, Timestamp, TokenBits};
use tidemark_wire::map::Settings;
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use crate::{commands::tidemark, harness::*};

const TRAFFIC: &str = "--writes 200 --searches 20 --pagers 1 --warm-up 2 --checks 5 --writers 2";
/// No answer can be judged while a write is being retried, which takes seconds on a slow disk. A run must outlast several of those.
const SECONDS: u64 = 20;

struct Bench {
    cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Bench {
    async fn start() -> Self {
        Self::start_with(TokenBits::Eight).await
    }

    async fn start_with(token_bits: TokenBits) -> Self {
        let settings = Settings { replicas: 1, dense_dims: 16, token_dims: 8, token_bits, ..SETTINGS };
        Self { cluster: Cluster::start_with(settings, |_| {}).await, folder: tempfile::tempdir().unwrap() }
    }

    /// `FILES` stands for a scratch folder, and `URL` for the option that names the gateways.
    fn arguments(&self, line: &str) -> Vec<String> {
        let (url, files) = (format!("--url={}", self.cluster.local.urls().join(",")), self.folder.path());
        let words = ["bench"].into_iter().chain(line.split(' '));
        words.map(|word| word.replace("URL", &url).replace("FILES", files.to_str().unwrap())).collect()
    }

    async fn run(&self, line: &str) -> Result<String, String> {
        tidemark(&self.arguments(line).iter().map(String::as_str).collect::<Vec<_>>()).await
    }

    /// A broken promise fails the command. This makes sure that something was checked.
    async fn assert_checked(&self, line: &str) {
        let shown = self.run(&format!("{line} --json FILES/report")).await.unwrap();
        let report: Value =
            serde_json::from_slice(&std::fs::read(self.folder.path().join("report")).unwrap()).unwrap();
        assert!(report["verification"]["answers_checked"].as_u64() > Some(0), "{shown}");
        assert!(shown.trim_end().ends_with("The run does not count."), "{shown}");
    }
}

#[tokio::test]
async fn with_two_bits_the_check_and_the_benchmark_judge_the_vectors_as_stored() {
    let bench = Bench::start_with(TokenBits::Two).await;
    bench.assert_checked(&format!("run URL {TRAFFIC} --documents 2000 --seconds {SECONDS}")).await;
    let history = format!("--history={}/history", bench.folder.path().display());
    let report = tidemark(&["check", "--url", &bench.cluster.url, "--duration=4s", &history]).await.unwrap();
    assert!(report.contains("PASSED"), "{report}");
}

#[tokio::test]
async fn runs_follow_one_another_also_after_an_interruption() {
    let bench = Bench::start().await;
    assert!(
        bench
            .run("run URL --burst dense --seconds 10 --documents 2000")
            .await
            .unwrap_err()
            .contains("--seconds")
    );
    bench.assert_checked(&format!("run URL {TRAFFIC} --documents 2000 --seconds {SECONDS}")).await;
    assert!(bench.run("load URL --documents 3000").await.unwrap_err().contains("another corpus"));

    let mut interrupted = Command::new(PROGRAM);
    interrupted.args(bench.arguments(&format!("run URL {TRAFFIC} --seconds 20 --burst token --calm 0")));
    let mut interrupted = interrupted.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let writing = async {
        while bench
            .cluster
            .client
            .status()
            .await
            .unwrap()
            .indexes
            .values()
            .any(|index| index.source_time.is_none())
        {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, writing).await.unwrap();
    interrupted.kill().await.unwrap();
    bench
        .assert_checked(&format!(
            "run URL {TRAFFIC} --seconds {SECONDS} --no-watermarks --phrases 0.3 --proximity 0.3 --snippets 0.5"
        ))
        .await;
}

#[tokio::test]
async fn an_aged_cluster_has_its_tombstones_and_answers_rightly() {
    let bench = Bench::start().await;
    assert!(bench.run("age URL").await.unwrap_err().contains("empty"));
    bench
        .assert_checked(&format!("run URL {TRAFFIC} --documents 2000 --seconds {SECONDS} --fresh-load"))
        .await;
    assert!(bench.run("age URL --days 0.25").await.unwrap().contains("12960 tombstones"));
    let read = bench.cluster.read("dense", serde_json::json!({"ids": ["d10000012959"]})).await;
    assert_eq!(read["documents"][0]["deleted_revision"], 1);
    assert!(bench.run("run URL --fresh-load").await.unwrap_err().contains("has had a run"));
    bench.assert_checked(&format!("run URL {TRAFFIC} --seconds {SECONDS}")).await;
}

#[tokio::test]
async fn a_run_splits_into_parts_and_merges() {
    let bench = Bench::start().await;
    let load = async |part| bench.run(&format!("load URL --documents 2000 --part {part}/2")).await;
    tokio::try_join!(load(1), load(2)).unwrap();

    let start = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64).plus_millis(15_000);
    let run = async |part| {
        bench
            .run(&format!(
                "run URL {TRAFFIC} --seconds {SECONDS} --part {part}/2 --start-at {start} --record FILES/{part}"
            ))
            .await
    };
    tokio::try_join!(run(1), run(2)).unwrap();
    assert!(bench.run("report FILES/1").await.unwrap_err().contains("2 parts"));
    bench.assert_checked("report FILES/2 FILES/1").await;
}

#[tokio::test]
async fn a_corpus_is_loaded_in_steps_with_runs_between_them() {
    let bench = Bench::start().await;
    let load = async |options| bench.run(&format!("load URL --documents 6000 {options}")).await;
    assert!(load("--up-to 7000").await.unwrap_err().contains("at most --documents"));
    assert!(load("--up-to 1500").await.unwrap().contains("Loaded 1500 "));
    assert!(bench.run("run URL --burst dense").await.unwrap_err().contains("whole corpus"));
    bench.assert_checked(&format!("run URL {TRAFFIC} --seconds {SECONDS}")).await;

    assert!(load("--up-to 1000").await.unwrap_err().contains("went up to 1500"));
    assert!(load("--up-to 5000 --part 2/2").await.unwrap().contains("Loaded 1500 "));
    assert!(bench.run("run URL").await.unwrap_err().contains("up to 5000 is incomplete"));
    assert!(load("--up-to 6000").await.unwrap_err().contains("up to 5000 is incomplete"));
    assert!(load("--up-to 5000 --part 1/2").await.unwrap().contains("Loaded 2000 "));

    tokio::try_join!(load("--part 1/2"), load("--part 2/2")).unwrap();
    bench.assert_checked(&format!("run URL {TRAFFIC} --seconds {SECONDS}")).await;
}

#[tokio::test]
async fn no_writer_starts_before_the_ledger_has_the_run() {
    let bench = Bench::start().await;
    bench.run("load URL --documents 2000").await.unwrap();
    let start = Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64).plus_millis(8000);
    // Part 1, which would note the run, never starts.
    let part = format!("run URL {TRAFFIC} --seconds 3 --part 2/2 --start-at {start} --record FILES/2");
    let ended = timeout(Duration::from_secs(11), bench.run(&part)).await;
    assert!(ended.is_err(), "{ended:?}");
    let indexes = bench.cluster.client.status().await.unwrap().indexes;
    assert_eq!(
        indexes.map(|index| (index.documents, index.source_time)),
        PerIndex::from_fn(|_| (2001, None))
    );
}

#[tokio::test]
async fn a_flood_comes_from_another_key_and_is_counted_apart() {
    let mut bench = Bench::start().await;
    let file = bench.folder.path().join("keys.json").display().to_string();
    let add = async |name, role, share| {
        let secret = tidemark(&["key", "api", &file, "--name", name, "--role", role, "--share", share]).await;
        secret.map(|secret| secret.trim().to_owned())
    };
    assert!(add("none", "search", "0").await.unwrap_err().contains("--share"));
    let (usual, flood) =
        (add("usual", "admin", "3").await.unwrap(), add("job", "search", "1").await.unwrap());
    assert_eq!(std::fs::read_to_string(&file).unwrap().matches("share").count(), 1);
    let gateway = bench.cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={file}"));
    gateway.start().unwrap();
    let url = gateway.url().unwrap();
    Client::new(&ClientOptions::new([&url])).unwrap().wait_until_ready(PATIENCE).await.unwrap();

    let run = format!(
        "run --url {url} --key {usual} {TRAFFIC} --documents 2000 --seconds {SECONDS} --calm 5 --flood 20"
    );
    assert!(bench.run(&format!("{run} --flood-key {usual}")).await.unwrap_err().contains("--flood-key"));
    bench.assert_checked(&format!("{run} --flood-key {flood}")).await;
    let report = std::fs::read_to_string(bench.folder.path().join("report")).unwrap();
    assert!(!report.contains(&flood));
    let report: Value = serde_json::from_str(&report).unwrap();
    assert!(report["flood"]["answered"].as_f64() > Some(0.0), "{report}");
    assert!(report["overall"]["searches"]["count"].as_u64() < Some(30 * SECONDS), "{report}");
}
