//! Random faults under writes, barriers and changes of voters.
//!
//! `TIDEMARK_SEEDS=FIRST..END` runs other seeds than the few that every test run gets.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_core::Commit;
use tidemark_env::{Disk, disk::DiskImage};
use tokio::task::{JoinHandle, JoinSet};

use crate::harness::{Cluster, address, addresses, after, pause};

const FAULTS_PER_SEED: usize = 40;

struct Chaos {
    cluster: Arc<Cluster>,
    random: StdRng,
    /// The voters and one spare.
    names: Vec<char>,
    voter_count: usize,
    /// Nodes that have not been ready since their disks were lost. They must stay a minority.
    lost: BTreeSet<char>,
    backups: BTreeMap<char, Vec<DiskImage>>,
    change: Option<JoinHandle<()>>,
    story: Vec<String>,
}

impl Chaos {
    async fn strike(&mut self) {
        let cluster = self.cluster.clone();
        let (anyone, other) = (self.any_name(), self.any_name());
        let name = cluster.leader().filter(|_| self.random.random_bool(0.4)).unwrap_or(anyone);
        let victim = name.to_string();
        self.lost.retain(|&name| !cluster.running(name).is_some_and(|node| node.voter.is_ready()));
        let may_lose_disk = self.lost.len() < self.voter_count / 2 || self.lost.contains(&name);
        let fault = match self.random.random_range(0..20) {
            0 => ("kill", cluster.kill(&victim)),
            1 => ("power loss", cluster.cut_power(&victim)),
            2 => ("isolate", cluster.isolate(&victim)),
            3 | 4 => ("cut one way", cluster.testbed.network.cut(&address(name), &address(other))),
            5 => ("fill disk", cluster.disk(name).set_capacity(cluster.disk(name).used_bytes() + 60)),
            6 => {
                cluster.disk(name).fail_after(self.random.random_range(0..12));
                pause(60).await;
                ("power loss in a write", cluster.cut_power(&victim))
            }
            7 => ("power cut", cluster.cut_power(&String::from_iter(&self.names))),
            8..=11 if may_lose_disk => ("lose disk", self.lose_disk(name).await),
            12 | 13 => ("change voters", self.change_voters(name, other)),
            14 | 15 => ("start the stopped", self.start_the_stopped().await),
            _ => ("mend all", self.mend().await),
        };
        self.story.push(format!("{} {name} {other} at {}", fault.0, cluster.acknowledged()));
        self.backups.entry(other).or_default().push(cluster.disk(other).snapshot());
    }

    fn any_name(&mut self) -> char {
        *self.names.choose(&mut self.random).unwrap()
    }

    async fn lose_disk(&mut self, name: char) {
        let disk = self.cluster.disk(name);
        self.lost.insert(name);
        self.cluster.cut_power(&name.to_string());
        let backup = self.backups.entry(name).or_default().choose(&mut self.random);
        let files = disk.list("raft/keyword").unwrap();
        match (self.random.random_range(0..4), backup, files.choose(&mut self.random)) {
            (0 | 1, Some(backup), _) => disk.restore(backup),
            (2, _, Some(file)) => drop(disk.flip_bit(&format!("raft/keyword/{file}"), self.random.random())),
            _ => self.cluster.wipe(&name.to_string()),
        }
        self.cluster.start(&name.to_string()).await;
    }

    fn change_voters(&mut self, through: char, spare: char) {
        let target = addresses(&self.names.iter().filter(|name| **name != spare).collect::<String>());
        if let Some(node) = self.cluster.running(through) {
            let change = async move { drop(node.voter.change_voters(target, after(3_000)).await) };
            let change = self.cluster.testbed.env(&address(through)).spawn(change);
            self.change.replace(change).inspect(|earlier| earlier.abort());
        }
    }

    async fn start_the_stopped(&self) {
        let stopped = self.names.iter().filter(|name| self.cluster.running(**name).is_none());
        self.cluster.start(&stopped.collect::<String>()).await;
    }

    async fn mend(&self) {
        self.cluster.testbed.network.heal();
        self.names.iter().for_each(|&name| self.cluster.disk(name).set_capacity(u64::MAX));
        self.start_the_stopped().await;
    }
}

impl Drop for Chaos {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.story.join("\n"));
        }
    }
}

/// Returns how many commits were acknowledged, and what happened when.
async fn run(seed: u64) -> (Commit, Vec<String>) {
    let (voters, spare) =
        [("abc", "d"), ("abcde", "f"), ("abc", "d"), ("abcde", "f"), ("a", "")][seed as usize % 5];
    let cluster = Cluster::new(seed, voters).await;
    cluster.start(spare).await;
    let all = format!("{voters}{spare}");
    cluster.barrier.set_seeds(Vec::from_iter(addresses(&all)));

    let mut load = JoinSet::new();
    for is_writer in [true, true, false] {
        let cluster = cluster.clone();
        load.spawn(async move {
            loop {
                if !is_writer || cluster.try_write(0, after(1_500)).await {
                    cluster.pass(100).await;
                }
                pause(50).await;
            }
        });
    }
    let mut chaos = Chaos {
        cluster: cluster.clone(),
        random: StdRng::seed_from_u64(seed),
        names: all.chars().collect(),
        voter_count: voters.len(),
        lost: BTreeSet::new(),
        backups: BTreeMap::new(),
        change: None,
        story: Vec::new(),
    };
    for _ in 0..FAULTS_PER_SEED {
        chaos.strike().await;
        pause(*[0, 3, 20, 150, 700, 1_600].choose(&mut chaos.random).unwrap()).await;
    }
    chaos.mend().await;

    // The group must come back by itself, before anyone asks for the first voters again.
    cluster.write(1).await;
    pause(3_000).await;
    cluster.write(1).await;
    cluster.change_voters(cluster.leader().unwrap(), voters).await.unwrap();
    cluster.settle(voters).await;
    assert!(load.try_join_next().is_none(), "a check under load failed");
    load.shutdown().await;
    (cluster.acknowledged(), std::mem::take(&mut chaos.story))
}

fn simulate(seed: u64) -> (Commit, Vec<String>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(run(seed))
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("TIDEMARK_SEEDS") else { return 0..10 };
    let (first, end) = text.split_once("..").expect("TIDEMARK_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_acknowledged_write_is_lost_or_missed_and_the_group_comes_back() {
    let mut acknowledged = 0;
    for seed in seeds() {
        println!("seed {seed}");
        acknowledged += simulate(seed).0.0;
    }
    println!("{acknowledged} writes acknowledged");
    assert!(acknowledged > 100 * seeds().count() as u64, "the faults left too little service to test");
}

#[test]
fn a_seed_replays() {
    assert_eq!(simulate(3).1, simulate(3).1);
}
