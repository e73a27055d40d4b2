//! Real voters on simulated machines, and the checks that every test makes of them.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Once},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_consensus::{
    AdminError, Barrier, Group, GroupId, Passed, Retention, StateMachine, Status, Voter, create,
};
use tidemark_core::{Commit, CommitStamp, Index};
use tidemark_env::{MemoryDisk, Testbed};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::Address;
use tokio::time::{Instant, sleep, timeout_at};

/// The group that the tests write to. The other three run beside it.
pub const WRITTEN: GroupId = GroupId::Sequencer(Index::Keyword);
pub const CLUSTER: u128 = 42;
const RETENTION: Retention =
    Retention { entries_between_snapshots: 40, entries_kept: 10, log_bytes: 1 << 20, segment_bytes: 2_000 };

/// Makes one commit of each value.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub values: Vec<u64>,
    pub padding: String,
}

impl StateMachine for Ledger {
    type Command = (u64, String);
    type Output = Commit;

    fn apply(&mut self, (value, padding): Self::Command) -> Commit {
        self.values.push(value);
        self.padding += &padding;
        self.stamp().commit
    }

    fn stamp(&self) -> CommitStamp {
        let hash = self.values.last().copied().unwrap_or(0);
        CommitStamp { commit: Commit(self.values.len() as u64), hash, ..CommitStamp::default() }
    }
}

#[derive(Clone)]
pub struct Node {
    pub rpc: Rpc,
    pub voter: Voter,
    pub group: Group<Ledger>,
}

#[derive(Default)]
struct History {
    values_sent: u64,
    /// Every commit that any replica or barrier has shown, with its value.
    seen: BTreeMap<Commit, u64>,
    acknowledged: Commit,
}

pub struct Cluster {
    pub testbed: Testbed,
    pub operator: Rpc,
    pub barrier: Barrier,
    nodes: Mutex<BTreeMap<char, Node>>,
    history: Mutex<History>,
}

pub fn address(name: char) -> Address {
    format!("{name}:1").into()
}

pub fn addresses(names: &str) -> BTreeSet<Address> {
    names.chars().map(address).collect()
}

pub fn after(millis: u64) -> Instant {
    Instant::now() + Duration::from_millis(millis)
}

pub async fn pause(millis: u64) {
    sleep(Duration::from_millis(millis)).await;
}

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// tokio hides a task's panic, and a replica restarts its Raft. In a release build it would end the process.
fn watch_for_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            report(panic);
        }));
    });
    HAS_PANICKED.set(false);
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let names: String = self.nodes.lock().keys().collect();
        self.kill(&names);
        assert!(std::thread::panicking() || !HAS_PANICKED.get(), "a task panicked");
    }
}

impl Cluster {
    /// Starts nodes, one for each letter, but creates no group.
    pub async fn uninitialised(seed: u64, names: &str) -> Arc<Self> {
        watch_for_panics();
        let testbed = Testbed::new(seed);
        testbed.network.set_delay(Duration::from_millis(1));
        let operator = Rpc::new(testbed.env("operator:1"));
        let barrier = Barrier::start(Rpc::new(testbed.env("gateway:1")), Vec::from_iter(addresses(names)));
        let cluster = Self { testbed, operator, barrier, nodes: Mutex::default(), history: Mutex::default() };
        cluster.start(names).await;
        Arc::new(cluster)
    }

    pub async fn new(seed: u64, voters: &str) -> Arc<Self> {
        let cluster = Self::uninitialised(seed, voters).await;
        assert_eq!(create(&cluster.operator, &addresses(voters), CLUSTER, after(5_000)).await, Ok(CLUSTER));
        cluster.settle(voters).await;
        cluster
    }

    /// A capital letter is a second machine that advertises the address of the small one.
    pub async fn start(&self, names: &str) {
        for name in names.chars() {
            let env = self.testbed.env(&address(name));
            let (rpc, router) = (Rpc::new(env.clone()), Router::default());
            let voter =
                Voter::with_retention(env, rpc.clone(), address(name.to_ascii_lowercase()), RETENTION);
            voter.routes(&router);
            rpc.listen(&address(name), router).await.unwrap();
            for id in GroupId::ALL {
                let group = voter.host(id, Ledger::default()).await.unwrap();
                if id == WRITTEN {
                    self.nodes.lock().insert(name, Node { rpc: rpc.clone(), voter: voter.clone(), group });
                }
            }
        }
    }

    /// Ends the processes, and leaves their unsynced writes in place.
    pub fn kill(&self, names: &str) {
        for name in names.chars() {
            self.nodes.lock().remove(&name);
            self.testbed.kill(&address(name));
        }
    }

    pub fn cut_power(&self, names: &str) {
        self.kill(names);
        names.chars().for_each(|name| self.disk(name).crash());
    }

    pub fn wipe(&self, names: &str) {
        self.kill(names);
        names.chars().for_each(|name| self.disk(name).restore(&MemoryDisk::new(0).snapshot()));
    }

    pub fn disk(&self, name: char) -> MemoryDisk {
        self.testbed.disk(&address(name))
    }

    pub fn isolate(&self, names: &str) {
        names.chars().for_each(|name| self.testbed.network.isolate(&address(name)));
    }

    pub fn node(&self, name: char) -> Node {
        self.running(name).unwrap_or_else(|| panic!("{name} is not running"))
    }

    pub fn running(&self, name: char) -> Option<Node> {
        self.nodes.lock().get(&name).cloned()
    }

    pub fn status(&self, name: char) -> Status {
        self.node(name).group.status().borrow().clone()
    }

    pub fn leader(&self) -> Option<char> {
        let term = |(name, node): (&char, &Node)| Some((node.group.status().borrow().leading?, *name));
        self.nodes.lock().iter().filter_map(term).max().map(|(_, name)| name)
    }

    /// The leader, then the rest of `names`.
    pub fn by_role<const N: usize>(&self, names: &str) -> [String; N] {
        let leader = self.leader().expect("there is a leader");
        let others = names.chars().filter(|name| *name != leader);
        Vec::from_iter([leader].into_iter().chain(others).map(String::from)).try_into().unwrap()
    }

    pub async fn change_voters(&self, through: char, target: &str) -> Result<(), AdminError> {
        self.node(through).voter.change_voters(addresses(target), after(10_000)).await
    }

    /// One attempt at a write. Says whether it was acknowledged.
    pub async fn try_write(&self, padding: usize, deadline: Instant) -> bool {
        let Some(leader) = self.leader() else { return false };
        self.try_write_through(leader, padding, deadline).await
    }

    pub async fn try_write_through(&self, leader: char, padding: usize, deadline: Instant) -> bool {
        let value = {
            let mut history = self.history.lock();
            history.values_sent += 1;
            history.values_sent
        };
        let (node, env) = (self.node(leader), self.testbed.env(&address(leader)));
        let command = (value, "x".repeat(padding));
        // A process that has died acknowledges nothing.
        let outcome = tokio::select! {
            biased;
            () = env.stopped() => return false,
            outcome = node.group.propose(&command, deadline) => outcome,
        };
        let Ok(commit) = outcome else { return false };
        self.witness(commit, value);
        let mut history = self.history.lock();
        history.acknowledged = history.acknowledged.max(commit);
        true
    }

    /// Says whether a write was acknowledged within `millis`.
    pub async fn writes_within(&self, millis: u64) -> bool {
        let deadline = after(millis);
        while Instant::now() < deadline {
            if self.try_write(0, deadline.min(after(200))).await {
                return true;
            }
            pause(10).await;
        }
        false
    }

    pub async fn write(&self, count: usize) {
        for _ in 0..count {
            assert!(self.writes_within(10_000).await, "no write was acknowledged: {}", self.describe());
        }
    }

    /// Passes a barrier if it can, and checks what that promises.
    pub async fn pass(&self, millis: u64) -> Option<Arc<Passed>> {
        self.check_replicas();
        let (acknowledged, existing) =
            (self.acknowledged(), self.history.lock().seen.keys().next_back().copied());
        let passed = self.barrier.pass_now(after(millis)).await.ok()?;
        let stamp = passed.stamps.keyword;
        assert!(
            stamp.commit >= acknowledged,
            "the barrier gave {} after {acknowledged} was acknowledged",
            stamp.commit
        );
        assert!(Some(passed.ceiling.keyword) >= existing, "{existing:?} is above the barrier's ceiling");
        if stamp.commit > Commit::ZERO {
            self.witness(stamp.commit, stamp.hash);
        }
        Some(passed)
    }

    /// Waits until these nodes are ready and hold every acknowledged write, and the group takes another.
    pub async fn settle(&self, names: &str) {
        self.write(1).await;
        let acknowledged = self.acknowledged();
        for name in names.chars() {
            let Node { voter, group, .. } = self.node(name);
            let caught_up = async {
                while !voter.is_ready() || group.read(Ledger::stamp).commit < acknowledged {
                    pause(10).await;
                }
            };
            assert!(
                timeout_at(after(10_000), caught_up).await.is_ok(),
                "{name} is stuck: {}",
                self.describe()
            );
        }
        assert!(self.pass(2_000).await.is_some(), "no barrier: {}", self.describe());
    }

    pub fn acknowledged(&self) -> Commit {
        self.history.lock().acknowledged
    }

    /// Accepts the loss of all commits after `commit`.
    pub fn forget_after(&self, commit: Commit) {
        let mut history = self.history.lock();
        history.seen.split_off(&commit.next());
        history.acknowledged = commit;
    }

    fn check_replicas(&self) {
        for node in self.nodes.lock().values() {
            node.group.read(|ledger| {
                (1..).zip(&ledger.values).for_each(|(commit, value)| self.witness(Commit(commit), *value));
            });
        }
    }

    fn witness(&self, commit: Commit, value: u64) {
        let first = *self.history.lock().seen.entry(commit).or_insert(value);
        assert_eq!(first, value, "commit {commit} has meant two things");
    }

    pub fn describe(&self) -> String {
        let line = |(name, node): (&char, &Node)| {
            let (commit, all_ready) = (node.group.read(Ledger::stamp).commit, node.voter.is_ready());
            format!("\n{name} at {commit}, all ready: {all_ready}, {:?}", *node.group.status().borrow())
        };
        self.nodes.lock().iter().map(line).collect()
    }
}
