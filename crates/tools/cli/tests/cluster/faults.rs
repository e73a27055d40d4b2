//! `tidemark check` runs while a seeded schedule crashes and pauses nodes and spoils their disks.
//!
//! A round strikes at most one log node, one replica of each partition and one gateway, which is what the
//! copies cover. The next begins once the cluster reports every node ready.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use rustix::process::{Pid, Signal, kill_process};
use tidemark_core::Index;
use tidemark_wire::map::{Role, Settings};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep},
};

use crate::harness::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Pause,
    Crash,
    EmptyDisk,
    OldDisk,
    TornFile,
    FlippedBit,
    LostFile,
}

const FAULTS: [Fault; 7] = [
    Fault::Pause,
    Fault::Crash,
    Fault::EmptyDisk,
    Fault::OldDisk,
    Fault::TornFile,
    Fault::FlippedBit,
    Fault::LostFile,
];

const STORM_BLOWS: usize = 30;

#[tokio::test]
async fn the_promises_hold_while_every_role_suffers_every_fault() {
    Ordeal::start(1, SETTINGS, Duration::from_secs(3)).await.run(1).await;
}

/// `TIDEMARK_SEED=7 TIDEMARK_PASSES=10 cargo test --release -p tidemark --test cluster long_ordeal -- --ignored`
#[tokio::test]
#[ignore = "takes minutes"]
async fn long_ordeal() {
    let setting = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    // Commits expire during an outage, and a node is sometimes away for longer than the log is kept.
    let settings = Settings { retention_ms: 5_000, dense_dims: 64, token_dims: 32, ..SETTINGS };
    let longest_outage = Duration::from_secs(setting("TIDEMARK_OUTAGE_SECONDS", 50));
    let mut ordeal = Ordeal::start(setting("TIDEMARK_SEED", 2), settings, longest_outage).await;
    if let documents @ 1.. = setting("TIDEMARK_BENCH_DOCUMENTS", 0) {
        ordeal.add_bench_load(documents).await;
    }
    ordeal.run(setting("TIDEMARK_PASSES", 3)).await;
}

/// Every log node is struck, so every leader is.
#[tokio::test]
#[ignore = "measures time, so it needs a quiet machine"]
async fn losing_one_node_fails_no_search_and_writes_resume_within_two_seconds() {
    let mut ordeal = Ordeal::start(1, SETTINGS, Duration::ZERO).await;
    let check = ordeal.start_check(&["--max-gap=2s"]).await;
    for node in 0..ordeal.cluster.local.nodes.len() - ordeal.cluster.gateways.len() {
        for fault in [Fault::Pause, Fault::Crash] {
            ordeal.inflict(node, fault).await;
            sleep(Duration::from_secs(4)).await;
            ordeal.bring_back(node);
            ordeal.recover().await;
            sleep(Duration::from_secs(1)).await;
        }
    }
    let report = ordeal.finish_check(check).await;
    assert!(ordeal.cluster.gateways.iter().all(|gateway| report.contains(&format!("{}: 0 of", gateway.url))));
}

struct Ordeal {
    cluster: Cluster,
    seed: u64,
    random: StdRng,
    longest_outage: Duration,
    /// Old copies of the nodes' folders, and the history.
    scratch: tempfile::TempDir,
    bench: Option<Child>,
    began: Instant,
}

impl Ordeal {
    async fn start(seed: u64, settings: Settings, longest_outage: Duration) -> Self {
        let (cluster, scratch) = (Cluster::start_with(settings, |_| {}).await, tempfile::tempdir().unwrap());
        let random = StdRng::seed_from_u64(seed);
        Self { cluster, seed, random, longest_outage, scratch, bench: None, began: Instant::now() }
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments).env("TIDEMARK_URL", self.cluster.local.urls().join(","));
        command.current_dir(self.scratch.path()).kill_on_drop(true);
        command
    }

    async fn add_bench_load(&mut self, documents: u64) {
        let documents = format!("--documents={documents}");
        assert!(self.command(&["bench", "load", &documents]).status().await.unwrap().success());
        let run = ["bench", "run", &documents, "--writes=2000", "--searches=200", "--seconds=3600"];
        self.bench = Some(self.command(&run).stdout(Stdio::null()).spawn().unwrap());
    }

    async fn start_check(&mut self, options: &[&str]) -> Child {
        let (seed, retention) =
            (self.seed.to_string(), format!("{}ms", self.cluster.local.layout.settings.retention_ms));
        let arguments =
            ["check", "--duration=1h", "--history=history", "--seed", &seed, "--retention", &retention];
        let check = self.command(&arguments).args(options).stdout(Stdio::piped()).spawn().unwrap();
        eventually("the check starts", async || self.scratch.path().join("history").exists().then_some(()))
            .await;
        self.began = Instant::now();
        sleep(Duration::from_secs(1)).await;
        check
    }

    /// Returns the report.
    async fn finish_check(&self, check: Child) -> String {
        sleep(Duration::from_secs(2)).await;
        for child in self.bench.iter().chain([&check]) {
            kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        }
        let output = check.wait_with_output().await.unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        println!("{report}");
        assert!(output.status.success(), "the check failed");
        report
    }

    /// In each pass every role suffers every fault once, then comes a storm, and then every process is killed.
    async fn run(mut self, passes: u64) {
        let check = self.start_check(&[]).await;
        (0..self.cluster.local.nodes.len()).for_each(|node| self.keep_copy(node));
        for _ in 0..passes {
            let decks = [(); 4].map(|()| {
                let mut deck = FAULTS;
                deck.shuffle(&mut self.random);
                deck
            });
            for round in 0..FAULTS.len() {
                let victims = self.choose_victims().await;
                let blows = victims.into_iter().zip(decks.map(|deck| deck[round]));
                self.strike(blows.collect()).await;
            }
            self.storm().await;
            self.kill_everything().await;
        }
        self.finish_check(check).await;
    }

    /// A log node, usually a leader, a replica of each partition, and a gateway.
    async fn choose_victims(&mut self) -> [usize; 4] {
        let status = self.cluster.client.status().await.unwrap();
        let leader = status.indexes[*Index::ALL.choose(&mut self.random).unwrap()].leader.clone();
        let leader = leader.filter(|_| self.random.random_bool(0.75));
        let nodes = &self.cluster.local.nodes;
        let mut any = |role, partition: Option<u16>, address: Option<String>| {
            let fits = |&node: &usize| {
                let plan = &nodes[node].plan;
                plan.role == role
                    && address.as_ref().is_none_or(|address| *address == plan.address)
                    && status.nodes.iter().any(|it| it.address == plan.address && it.partition == partition)
            };
            *(0..nodes.len()).filter(fits).collect::<Vec<_>>().choose(&mut self.random).unwrap()
        };
        [
            any(Role::Log, None, leader),
            any(Role::Shard, Some(0), None),
            any(Role::Shard, Some(1), None),
            any(Role::Gateway, None, None),
        ]
    }

    /// The blows fall one soon after another, and each lasts for a time of its own.
    async fn strike(&mut self, mut blows: Vec<(usize, Fault)>) {
        blows.shuffle(&mut self.random);
        for &(node, fault) in &blows {
            sleep(Duration::from_millis(self.random.random_range(0..200))).await;
            self.inflict(node, fault).await;
        }
        blows.shuffle(&mut self.random);
        // Most outages are short.
        let outage = self.longest_outage.mul_f64(self.random.random::<f64>().powi(3));
        let mut waits = [outage, Duration::ZERO, Duration::from_millis(300), Duration::from_secs(1)];
        waits.shuffle(&mut self.random);
        for (&(node, _), wait) in blows.iter().zip(waits) {
            sleep(wait).await;
            self.bring_back(node);
        }
        self.recover().await;
    }

    async fn inflict(&mut self, node: usize, fault: Fault) {
        self.say(node, &format!("{fault:?}"));
        if fault == Fault::Pause {
            return self.cluster.local.nodes[node].pause();
        }
        self.cluster.local.nodes[node].kill().await;
        let folder = self.cluster.local.nodes[node].folder.clone();
        match fault {
            Fault::Pause => {}
            Fault::Crash => self.keep_copy(node),
            Fault::EmptyDisk => fs::remove_dir_all(&folder).unwrap(),
            Fault::OldDisk => replace_folder(&folder, &self.copy_of(node)),
            Fault::TornFile | Fault::FlippedBit | Fault::LostFile => {
                let files = files_in(&folder);
                let count = self.random.random_range(1..=3);
                for file in files.choose_multiple(&mut self.random, count) {
                    let mut bytes = fs::read(file).unwrap();
                    let place = self.random.random_range(0..bytes.len());
                    self.say(
                        node,
                        &format!(
                            "{} at {place} of {}",
                            file.strip_prefix(&folder).unwrap().display(),
                            bytes.len()
                        ),
                    );
                    bytes[place] ^= 1 << self.random.random_range(0..8);
                    match fault {
                        Fault::TornFile => fs::write(file, &bytes[..place]).unwrap(),
                        Fault::FlippedBit => fs::write(file, bytes).unwrap(),
                        _ => fs::remove_file(file).unwrap(),
                    }
                }
            }
        }
    }

    /// Any nodes crash, pause and return in quick succession, also in the midst of recovering. No disk is harmed.
    async fn storm(&mut self) {
        let mut struck: Vec<usize> = Vec::new();
        for _ in 0..STORM_BLOWS {
            sleep(
                self.longest_outage.min(Duration::from_secs(10)).mul_f64(self.random.random::<f64>() / 8.0),
            )
            .await;
            let node = self.random.random_range(0..self.cluster.local.nodes.len());
            if !struck.contains(&node) {
                let fault = *[Fault::Pause, Fault::Crash].choose(&mut self.random).unwrap();
                self.inflict(node, fault).await;
                struck.push(node);
            }
            while !struck.is_empty() && self.random.random_bool(0.45) {
                let node = struck.swap_remove(self.random.random_range(0..struck.len()));
                self.bring_back(node);
            }
        }
        struck.into_iter().for_each(|node| self.bring_back(node));
        self.recover().await;
    }

    fn bring_back(&mut self, node: usize) {
        self.say(node, "returns");
        let node = &mut self.cluster.local.nodes[node];
        match node.pid() {
            Some(_) => node.resume(),
            None => node.start().unwrap(),
        }
    }

    /// One log node and one shard come back with a worse disk than they had.
    async fn kill_everything(&mut self) {
        let [log, shard, ..] = self.choose_victims().await;
        println!("{:7.1} s: every process is killed", self.began.elapsed().as_secs_f64());
        self.cluster.kill_all().await;
        for node in [log, shard] {
            let fault = *FAULTS[1..].choose(&mut self.random).unwrap();
            self.inflict(node, fault).await;
        }
        self.cluster.local.start().unwrap();
        self.recover().await;
    }

    /// Fails if a node exits, or the cluster does not heal by itself.
    async fn recover(&mut self) {
        // For a moment the status may still describe a node's last life. One that answers has reported.
        let (client, nodes) = (self.cluster.client.clone(), self.cluster.local.nodes.len());
        let others = nodes - self.cluster.gateways.len();
        let all_answer = async || client.usage().await.ok().filter(|usage| usage.nodes.len() > others);
        tokio::select! {
            _ = eventually("every node answers", all_answer) => {}
            node = self.cluster.local.next_exit() => panic!("{}", self.cluster.local.nodes[node].last_words()),
        }
        self.cluster.start_stopped().await;
        println!("{:7.1} s: all are ready", self.began.elapsed().as_secs_f64());
    }

    fn copy_of(&self, node: usize) -> PathBuf {
        self.scratch.path().join(&self.cluster.local.nodes[node].plan.name)
    }

    /// Of a running node this is no snapshot, like many a backup.
    fn keep_copy(&self, node: usize) {
        replace_folder(&self.copy_of(node), &self.cluster.local.nodes[node].folder);
    }

    fn say(&self, node: usize, what: &str) {
        println!(
            "{:7.1} s: {} {what}",
            self.began.elapsed().as_secs_f64(),
            self.cluster.local.nodes[node].plan.name
        );
    }
}

impl Drop for Ordeal {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in &self.cluster.local.nodes {
                let _ = fs::copy(&node.log_file, self.scratch.path().join(format!("{}.log", node.plan.name)));
            }
            self.scratch.disable_cleanup(true);
            println!("seed {}: the history and the logs are in {}", self.seed, self.scratch.path().display());
        }
    }
}

/// The files that are not empty, in a fixed order.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let has_bytes = |entry: &walkdir::DirEntry| entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    entries.filter(has_bytes).map(walkdir::DirEntry::into_path).collect()
}

fn replace_folder(folder: &Path, source: &Path) {
    if folder.exists() {
        fs::remove_dir_all(folder).unwrap();
    }
    fs::create_dir_all(folder).unwrap();
    for file in files_in(source) {
        let target = folder.join(file.strip_prefix(source).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        // A running node may have removed it since.
        let _ = fs::copy(file, target);
    }
}
