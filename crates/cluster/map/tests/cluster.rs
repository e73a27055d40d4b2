//! Real keepers and clients on real Raft groups, over an in-process network under paused time.

#[path = "../../../tools/sim/src/entropy.rs"]
mod entropy;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tidemark_consensus::{GroupId, StateMachine, Voter};
use tidemark_core::{Index, TokenBits};
use tidemark_env::{Disk, Testbed, disk::DiskImage};
use tidemark_map::{AdminError, Identity, JoinError, Keeper, MapClient, NodeAction};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::{
    Address, Call,
    map::{ClusterMap, NodeState, Report, Role, Settings, WatchMap},
};
use tokio::time::{Instant, sleep, timeout};

const LOGS: [&str; 3] = ["log1:1", "log2:1", "log3:1"];

/// Stands where a sequencer would.
#[derive(Clone, Serialize, Deserialize)]
struct Idle;

impl StateMachine for Idle {
    type Command = ();
    type Output = ();

    fn apply(&mut self, (): ()) {}
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn settings(partitions: u16) -> Settings {
    Settings {
        partitions,
        replicas: 2,
        dense_dims: 8,
        token_dims: 8,
        retention_ms: 60_000,
        lag_bound_ms: 10_000,
        token_bits: TokenBits::Eight,
        models: None,
    }
}

struct Cluster {
    bed: Testbed,
    seeds: Vec<Address>,
    nodes: BTreeMap<String, (Rpc, MapClient)>,
}

impl Cluster {
    fn new() -> Self {
        Self { bed: Testbed::new(1), seeds: LOGS.map(Address::from).into(), nodes: BTreeMap::new() }
    }

    /// Three voters, a gateway, and two ready replicas of one partition.
    async fn running() -> Self {
        let mut cluster = Self::new();
        cluster.start_all(&LOGS).await;
        cluster.start_all(&["gateway:1", "shard1:1", "shard2:1"]).await;
        cluster.init(1).await.unwrap();
        for name in ["gateway:1", "shard1:1", "shard2:1"] {
            cluster.make_ready(name, "5.5.5").await;
        }
        cluster.until(10, |map| states(map) == "ready ready ready ready ready ready").await;
        cluster
    }

    async fn start_all(&mut self, names: &[&str]) {
        for name in names {
            self.start(name).await.unwrap();
        }
    }

    /// The name gives the role. One that ends in `-clone` advertises the address before that.
    async fn start(&mut self, name: &str) -> Result<(), JoinError> {
        let role = [Role::Log, Role::Gateway]
            .into_iter()
            .find(|role| name.starts_with(&role.to_string()))
            .unwrap_or(Role::Shard);
        let identity = Identity {
            address: name.trim_end_matches("-clone").into(),
            role,
            zone: None,
            spare: name.starts_with("spare"),
        };
        let env = self.bed.env(name);
        let rpc = Rpc::new(env.clone());
        let client = MapClient::join(env.clone(), rpc.clone(), self.seeds.clone(), identity).await?;
        let router = Router::new();
        client.routes(&router);
        if role == Role::Log {
            let voter = Voter::new(env.clone(), rpc.clone(), name.into());
            for index in Index::ALL {
                voter.host(GroupId::Sequencer(index), Idle).await.unwrap();
            }
            voter.routes(&router);
            Keeper::start(&env, &router, voter, client.clone()).await.unwrap();
            client.set_report(Report { ready: true, ..Report::default() });
        } else {
            client.set_report(Report::default());
        }
        rpc.listen(name, router).await.unwrap();
        self.nodes.insert(name.into(), (rpc, client));
        Ok(())
    }

    async fn init(&self, partitions: u16) -> Result<u128, AdminError> {
        let env = self.bed.env("operator:1");
        tidemark_map::init(
            &env,
            &Rpc::new(env.clone()),
            &self.seeds,
            settings(partitions),
            Instant::now() + seconds(20),
        )
        .await
    }

    fn client(&self, name: &str) -> &MapClient {
        &self.nodes[name].1
    }

    async fn joined(&self, name: &str) -> Result<Arc<ClusterMap>, JoinError> {
        Ok(timeout(seconds(20), self.client(name).map())
            .await
            .unwrap_or_else(|_| panic!("{name} neither joins nor is refused"))?
            .borrow()
            .clone())
    }

    async fn make_ready(&self, name: &str, checkpointed: &str) {
        let partition = self.joined(name).await.unwrap().member(name).unwrap().partition;
        self.client(name).set_report(Report {
            ready: true,
            partition,
            checkpointed: checkpointed.parse().ok(),
            ..Report::default()
        });
    }

    /// Waits until the gateway's map passes the test.
    async fn until(&self, limit_seconds: u64, test: impl Fn(&ClusterMap) -> bool) {
        let mut map = self.client("gateway:1").map().await.unwrap();
        let in_time = timeout(seconds(limit_seconds), map.wait_for(|map| test(map))).await.is_ok();
        assert!(in_time, "{:#?}", map.borrow());
    }

    async fn administer(&self, name: &str, action: NodeAction) -> Result<(), AdminError> {
        self.client("gateway:1").administer(name.into(), action, Instant::now() + seconds(10)).await
    }
}

/// In the order of the addresses: gateway, logs, shards, spares.
fn states(map: &ClusterMap) -> String {
    map.members
        .iter()
        .map(|member| format!("{:?}", member.state).to_lowercase())
        .collect::<Vec<_>>()
        .join(" ")
}

fn voters(map: &ClusterMap) -> Vec<&str> {
    map.members.iter().filter(|member| member.voter).map(|member| &*member.address).collect()
}

#[tokio::test(start_paused = true)]
async fn only_init_creates_a_cluster_and_only_once() {
    let mut cluster = Cluster::new();
    cluster.start_all(&LOGS[..2]).await;
    assert!(cluster.init(2).await.unwrap_err().to_string().contains("log3:1"));
    cluster.start_all(&["log3:1", "gateway:1"]).await;
    assert!(timeout(seconds(30), cluster.client("gateway:1").map()).await.is_err());
    assert!(cluster.init(0).await.unwrap_err().to_string().contains("partitions must be from 1"));

    let (first, second) = tokio::join!(cluster.init(2), cluster.init(3));
    let map = cluster.joined("gateway:1").await.unwrap();
    let (winner, loser) = if map.settings.partitions == 2 { (first, second) } else { (second, first) };
    assert_eq!(winner.unwrap(), map.cluster);
    assert!(matches!(loser, Err(AdminError::AlreadyExists(existing)) if existing == map.settings));

    cluster.until(10, |map| map.with_role(Role::Log).all(|member| member.state == NodeState::Ready)).await;
    cluster.bed.crash("log1:1");
    assert!(matches!(cluster.init(4).await, Err(AdminError::AlreadyExists(_))));
}

#[tokio::test(start_paused = true)]
async fn losing_any_log_node_marks_only_that_node_down() {
    let mut cluster = Cluster::running().await;
    for (name, is_silent) in LOGS.into_iter().flat_map(|name| [(name, true), (name, false)]) {
        if is_silent {
            cluster.bed.network.isolate(name)
        } else {
            cluster.bed.crash(name)
        }
        let is_lost = |map: &ClusterMap| {
            assert!(
                map.members.iter().all(|member| &*member.address == name || member.state == NodeState::Ready),
                "{map:#?}"
            );
            map.member(name).unwrap().state == NodeState::Down
        };
        cluster.until(10, is_lost).await;
        cluster.bed.network.heal();
        if !is_silent {
            cluster.start(name).await.unwrap();
        }
        cluster.until(10, |map| !is_lost(map) && map.member(name).unwrap().state == NodeState::Ready).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_map_after_a_power_cut_shows_the_nodes_as_they_are_now() {
    // An emptied shard is not let in while no other can vouch for the restarted voters.
    for (is_emptied, state) in [(false, NodeState::CatchingUp), (true, NodeState::Down)] {
        let mut cluster = Cluster::running().await;
        cluster.nodes.keys().for_each(|name| cluster.bed.crash(name));
        if is_emptied {
            cluster.bed.disk("shard1:1").restore(&DiskImage::new());
        }
        cluster.start_all(&["gateway:1", "shard1:1"]).await;
        cluster.start_all(&LOGS).await;

        let map = cluster.joined("gateway:1").await.unwrap();
        let shards: Vec<_> = map.replicas(0).map(|member| member.state).collect();
        assert_eq!(shards, [state, NodeState::Down]);
    }
}

#[tokio::test(start_paused = true)]
async fn every_log_node_learns_the_trim_point_and_a_restarted_shard_withdraws_its_checkpoint() {
    let mut cluster = Cluster::running().await;
    let trim_points = |cluster: &Cluster| {
        LOGS.map(|name| cluster.client(name).trim_point().borrow().checkpointed.to_string())
    };
    cluster.make_ready("shard1:1", "9.7.9").await;
    cluster.make_ready("shard2:1", "6.9.6").await;
    sleep(seconds(3)).await;
    assert_eq!(trim_points(&cluster), ["6.7.6"; 3]);

    cluster.bed.crash("shard2:1");
    cluster.start("shard2:1").await.unwrap();
    sleep(seconds(2)).await;
    assert_eq!(trim_points(&cluster), ["0.0.0"; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_folder_without_its_membership_is_refused_in_another_role_than_its_data_has() {
    let mut cluster = Cluster::running().await;
    let (log, store) = ("raft/keyword/000000000001.log", "store/keyword/manifest");
    for (name, path, owner) in
        [("shard8:1", log, Role::Log), ("gateway8:1", store, Role::Shard), ("log8:1", store, Role::Shard)]
    {
        let disk = cluster.bed.disk(name);
        disk.replace(path, b"data").unwrap();
        let before = disk.snapshot();
        assert!(
            matches!(cluster.start(name).await, Err(JoinError::OtherRole(role)) if role == owner),
            "{name}"
        );
        assert_eq!(disk.snapshot(), before);
    }

    // Earlier versions could leave both roles' data in one folder.
    for path in [log, store] {
        cluster.bed.disk("shard9:1").replace(path, b"data").unwrap();
    }
    cluster.start("shard9:1").await.unwrap();
    cluster.joined("shard9:1").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_folder_from_another_cluster_or_role_is_refused_but_a_damaged_one_rejoins() {
    let (mut cluster, mut other) = (Cluster::running().await, Cluster::new());
    other.bed = Testbed::new(2);
    other.start_all(&LOGS).await;
    other.init(1).await.unwrap();

    let folder = cluster.bed.disk("shard1:1").snapshot();
    for name in ["shard1:1", "gateway:1"] {
        other.bed.disk(name).restore(&folder);
    }
    other.start("shard1:1").await.unwrap();
    assert!(matches!(other.joined("shard1:1").await, Err(JoinError::ForeignFolder(_))));
    assert_eq!(other.bed.disk("shard1:1").snapshot(), folder);
    assert!(matches!(other.start("gateway:1").await, Err(JoinError::OtherRole(Role::Shard))));

    cluster.bed.crash("shard1:1");
    cluster.bed.disk("shard1:1").flip_bit("membership", 100).unwrap();
    cluster.start("shard1:1").await.unwrap();
    assert_eq!(
        cluster.joined("shard1:1").await.unwrap().member("shard1:1").unwrap().partition,
        Some(0.into())
    );
    assert_eq!(cluster.bed.disk("shard1:1").read("membership").unwrap(), folder["membership"]);

    for path in ["membership", "membership.copy"] {
        cluster.bed.crash("shard1:1");
        cluster.bed.disk("shard1:1").remove(path).unwrap();
        cluster.start("shard1:1").await.unwrap();
        cluster.joined("shard1:1").await.unwrap();
        assert!(cluster.bed.disk("shard1:1").read(path).is_err(), "it may yet refuse its store");
        cluster.make_ready("shard1:1", "5.5.5").await;
        tokio::time::sleep(Duration::from_secs(4)).await;
        assert_eq!(cluster.bed.disk("shard1:1").read(path).unwrap(), folder[path]);
    }

    // Damage must not pass a foreign folder off as a new one.
    let disk = other.bed.disk("shard2:1");
    disk.restore(&folder);
    disk.flip_bit("membership", 100).unwrap();
    other.start("shard2:1").await.unwrap();
    assert!(matches!(other.joined("shard2:1").await, Err(JoinError::ForeignFolder(_))));
    other.bed.crash("shard2:1");
    ["membership", "membership.copy"].iter().for_each(|path| disk.flip_bit(path, 100).unwrap());
    let damaged = disk.snapshot();
    other.start("shard2:1").await.unwrap();
    assert!(matches!(other.joined("shard2:1").await, Err(JoinError::UnknownFolder)));
    assert_eq!(disk.snapshot(), damaged);

    // Nor may too little be left to tell, or the role change.
    for length in [0, 12] {
        other.bed.crash("shard2:1");
        for path in ["membership", "membership.copy"] {
            disk.replace(path, &folder["membership"][..length]).unwrap();
        }
        other.start("shard2:1").await.unwrap();
        assert!(matches!(other.joined("shard2:1").await, Err(JoinError::UnknownFolder)));
    }
    cluster.bed.disk("gateway2:1").restore(&damaged);
    cluster.start("gateway2:1").await.unwrap();
    assert!(matches!(cluster.joined("gateway2:1").await, Err(JoinError::UnknownFolder)));

    // In its own cluster, the same folder needs no operator.
    cluster.bed.crash("shard1:1");
    cluster.bed.disk("shard1:1").restore(&damaged);
    cluster.start("shard1:1").await.unwrap();
    cluster.joined("shard1:1").await.unwrap();
    assert_eq!(cluster.bed.disk("shard1:1").snapshot(), folder);
}

#[tokio::test(start_paused = true)]
async fn spares_replace_a_dead_voter_and_a_dead_shard() {
    let mut cluster = Cluster::running().await;
    cluster.start_all(&["log4:1", "spare:1"]).await;
    cluster.bed.crash("log1:1");
    cluster.bed.crash("shard1:1");
    cluster
        .until(45, |map| voters(map) == ["log2:1", "log3:1", "log4:1"] && map.replicas(0).count() == 3)
        .await;
    sleep(seconds(10)).await;

    // The newcomer really votes: without it, no map could change now.
    cluster.bed.crash("log2:1");
    for name in ["log1:1", "shard1:1"] {
        cluster.administer(name, NodeAction::Forget).await.unwrap();
    }
    cluster.until(10, |map| states(map) == "ready down ready ready ready catchingup").await;
}

#[tokio::test(start_paused = true)]
async fn a_node_finds_its_cluster_after_all_its_seeds_have_been_drained() {
    let mut cluster = Cluster::running().await;
    let successors = ["log4:1", "log5:1", "log6:1"];
    cluster.start_all(&successors).await;
    assert!(matches!(cluster.administer("log9:1", NodeAction::Drain).await, Err(AdminError::Invalid(_))));
    for name in LOGS {
        cluster.administer(name, NodeAction::Drain).await.unwrap();
    }
    cluster.until(60, |map| voters(map) == successors).await;
    sleep(seconds(20)).await;
    LOGS.into_iter().chain(["gateway:1"]).for_each(|name| cluster.bed.crash(name));

    cluster.start("gateway:1").await.unwrap();
    cluster.joined("gateway:1").await.unwrap();
    cluster.until(10, |map| map.with_role(Role::Log).count() == 3).await;
}

#[tokio::test(start_paused = true)]
async fn after_a_forced_recovery_from_an_old_disk_nodes_follow_the_surviving_map() {
    let mut cluster = Cluster::running().await;
    let old_disk = cluster.bed.disk("log1:1").snapshot();
    let off = ["shard3:1", "shard4:1", "shard5:1", "shard6:1", "shard7:1"];
    for name in off {
        cluster.start(name).await.unwrap();
        cluster.joined(name).await.unwrap();
        cluster.bed.crash(name);
    }
    LOGS.into_iter().for_each(|name| cluster.bed.crash(name));
    cluster.bed.disk("log1:1").restore(&old_disk);
    cluster.start("log1:1").await.unwrap();
    let env = cluster.bed.env("operator:1");
    let (operator, deadline) = (Rpc::new(env.clone()), Instant::now() + seconds(20));
    tidemark_map::force_recovery(&env, &operator, &["log1:1".into()], &off.map(Into::into), deadline)
        .await
        .unwrap();
    // The other shards have told the recovery of those that joined in the lost commits.
    cluster
        .until(20, |map| states(map) == "ready ready down down ready ready down down down down down")
        .await;
    for name in off {
        cluster.administer(name, NodeAction::Forget).await.unwrap();
    }
    cluster
        .until(20, |map| voters(map) == ["log1:1"] && states(map) == "ready ready down down ready ready")
        .await;

    cluster.start_all(&LOGS[1..]).await;
    // They have missed the recovery, so they wait for an operator's word.
    let (mut adopted, deadline) = (0, Instant::now() + seconds(20));
    while adopted < 2 {
        assert!(Instant::now() < deadline, "the old voters do not ask to be adopted");
        sleep(seconds(1)).await;
        adopted += tidemark_map::adopt(&operator, &["log1:1".into()], deadline).await.unwrap().len();
    }
    cluster.until(20, |map| voters(map) == LOGS).await;
    sleep(seconds(10)).await;
    cluster.bed.crash("log1:1");
    cluster.until(10, |map| states(map) == "ready down ready ready ready ready").await;
}

#[tokio::test(start_paused = true)]
async fn the_checkpoints_of_a_cloned_shard_never_let_the_log_be_trimmed() {
    for original_is_up in [true, false] {
        let mut cluster = Cluster::running().await;
        if !original_is_up {
            cluster.bed.crash("shard1:1");
        }
        cluster.start("shard1:1-clone").await.unwrap();
        let checkpointed = "9.9.9".parse().ok();
        let ahead = Report { ready: true, partition: Some(0.into()), checkpointed, ..Report::default() };
        for name in ["shard1:1-clone", "shard2:1"] {
            cluster.client(name).set_report(ahead.clone());
        }
        let mut point = cluster.client("log1:1").trim_point();
        let trimmed = point.wait_for(|point| point.checkpointed.keyword.0 > 5);
        assert!(timeout(seconds(20), trimmed).await.is_err());

        if !original_is_up {
            cluster.start("shard1:1").await.unwrap();
        }
        cluster.client("shard1:1").set_report(ahead);
        sleep(seconds(5)).await;
        for _ in 0..20 {
            assert_eq!(Some(point.borrow().checkpointed), checkpointed, "the clone hides the original");
            sleep(seconds(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_operator_changes_the_number_of_voters() {
    let mut cluster = Cluster::running().await;
    let (operator, seeds) = (Rpc::new(cluster.bed.env("operator:1")), cluster.seeds.clone());
    let set = async |count| {
        tidemark_map::set_voter_count(&operator, &seeds, count, Instant::now() + seconds(10)).await
    };
    assert!(set(4).await.unwrap_err().to_string().contains("1, 3 or 5"));
    assert!(set(5).await.unwrap_err().to_string().contains("there are 3"));
    cluster.start_all(&["log4:1", "log5:1"]).await;
    sleep(seconds(3)).await;
    for count in [5, 1, 5, 3, 5] {
        set(count).await.unwrap();
        sleep(seconds(10)).await;
        cluster.until(0, |map| voters(map).len() == usize::from(count)).await;
    }
    // The map can only say so if three of the five vote.
    ["log1:1", "log2:1"].into_iter().for_each(|name| cluster.bed.crash(name));
    cluster.until(10, |map| states(map) == "ready down down ready ready ready ready ready").await;
}

#[tokio::test(start_paused = true)]
async fn a_thousand_shards_join_in_few_versions_and_then_cost_almost_nothing() {
    let mut cluster = Cluster::new();
    cluster.bed.network.set_delay(Duration::from_millis(1));
    cluster.start_all(&LOGS).await;
    cluster.start("gateway:1").await.unwrap();
    cluster.init(125).await.unwrap();
    for number in 0..1000 {
        cluster.start(&format!("shard{number}:1")).await.unwrap();
        sleep(Duration::from_millis(3)).await;
    }
    sleep(seconds(3)).await;

    let map = cluster.joined("gateway:1").await.unwrap();
    assert!((0..125).all(|partition| map.replicas(partition).count() == 8));
    assert!(map.version < 30, "{}", map.version);
    assert!(
        cluster.joined("shard0:1").await.unwrap() == map
            && cluster.joined("shard999:1").await.unwrap() == map
    );

    let received =
        |cluster: &Cluster| cluster.nodes["shard0:1"].0.traffic().methods[&WatchMap::METHOD].bytes_received;
    let before = received(&cluster);
    cluster.make_ready("shard7:1", "1.1.1").await;
    sleep(seconds(3)).await;
    assert_eq!(cluster.joined("shard0:1").await.unwrap().member("shard7:1").unwrap().state, NodeState::Ready);
    assert!(received(&cluster) - before < 200);
}
