//! The machines of a simulated cluster, each running one real node.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use tidemark_api::SearchRequest;
use tidemark_core::{Commit, Commits, Index, Program};
use tidemark_env::{Env, Testbed};
use tidemark_gateway::Caller;
use tidemark_gateway::Gateway;
use tidemark_log::LogNode;
use tidemark_map::{Identity, MapClient, NodeAction};
use tidemark_rpc::{Router, Rpc, Traffic};
use tidemark_shard::ShardConfig;
use tidemark_wire::{
    Address,
    map::{ClusterMap, NodeState, Role, WatchMap},
};
use tokio::time::{Instant, sleep};

use crate::{Client, Shape, panics, trace};

/// The machine that an operator's commands come from. No fault touches it.
pub(crate) const OPERATOR: &str = "operator:1";
/// A node that exits is started again after this long, as a service manager would.
const RESTART_PAUSE: Duration = Duration::from_secs(1);
const START_PATIENCE: Duration = Duration::from_secs(60);

/// Its machines are switched off when it is dropped, so the nodes hold it only weakly.
pub struct Cluster {
    pub bed: Testbed,
    pub shape: Shape,
    pub operator: Rpc,
    seeds: Mutex<Vec<Address>>,
    machines: Mutex<BTreeMap<Address, Machine>>,
    /// What a new machine runs.
    program: Mutex<Program>,
    /// The newest commits that a client has been told of.
    acknowledged: Mutex<Commits>,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.machines.get_mut().keys().for_each(|address| self.bed.kill(address));
        [OPERATOR, crate::recovery::ADOPTER].into_iter().for_each(|address| self.bed.kill(address));
    }
}

struct Machine {
    identity: Identity,
    process: Option<Process>,
    starts: u64,
    /// Switched off for good.
    retired: bool,
    config: ShardConfig,
    /// What it runs from its next start on.
    program: Program,
    /// Why its node last exited.
    exit: Option<String>,
}

#[derive(Clone)]
pub(crate) struct Process {
    pub env: Env,
    pub gateway: Arc<OnceLock<Gateway>>,
    /// What had been acknowledged when it started.
    pub owed: Commits,
    rpc: Rpc,
    log: Arc<OnceLock<LogNode>>,
    membership: Arc<OnceLock<MapClient>>,
}

impl Cluster {
    /// Starts the nodes, creates the cluster and waits until it serves.
    pub async fn start(seed: u64, shape: Shape) -> Result<Arc<Self>> {
        panics::make_fatal();
        let bed = Testbed::new(seed);
        bed.network.set_delay(shape.network_delay);
        let seeds: Vec<_> = (0..shape.voters).map(|number| address(Role::Log, number)).collect();
        // It stands for the commands of both programs.
        let both = Program { oldest: Program::RELEASE.oldest, ..Program::REHEARSAL };
        let operator = Rpc::new(bed.env(OPERATOR).running(both));
        let cluster = Arc::new(Self {
            bed,
            shape,
            operator,
            seeds: Mutex::new(seeds.clone()),
            machines: Mutex::default(),
            program: Mutex::default(),
            acknowledged: Mutex::default(),
        });
        let shape = &cluster.shape;
        for (role, count, spare) in [
            (Role::Log, shape.voters + shape.spare_logs, false),
            (Role::Shard, usize::from(shape.partitions * shape.replicas), false),
            (Role::Shard, shape.spare_shards, true),
            (Role::Gateway, shape.gateways, false),
        ] {
            (0..count).for_each(|_| drop(cluster.add(role, spare)));
        }
        let (env, deadline) = (cluster.bed.env(OPERATOR), Instant::now() + START_PATIENCE);
        tidemark_map::init(&env, &cluster.operator, &seeds, shape.settings(), deadline).await?;
        cluster.until_healthy(START_PATIENCE).await?;
        Ok(cluster)
    }

    /// Starts a node on a new machine, in the zone whose turn it is.
    pub fn add(self: &Arc<Self>, role: Role, spare: bool) -> Address {
        let zone = self.ever_added(role).checked_rem(self.shape.zones);
        self.add_in_zone(role, spare, zone.map(|zone| format!("zone{zone}")))
    }

    fn ever_added(&self, role: Role) -> usize {
        self.machines.lock().values().filter(|machine| machine.identity.role == role).count()
    }

    pub fn add_in_zone(self: &Arc<Self>, role: Role, spare: bool, zone: Option<String>) -> Address {
        let address = address(role, self.ever_added(role));
        let identity = Identity { address: address.clone(), role, zone, spare };
        let mut machines = self.machines.lock();
        machines.insert(
            address.clone(),
            Machine {
                identity,
                process: None,
                starts: 0,
                retired: false,
                config: ShardConfig::default(),
                program: *self.program.lock(),
                exit: None,
            },
        );
        drop(machines);
        self.boot(&address);
        address
    }

    /// Starts the machine's node, unless it is running.
    pub fn boot(self: &Arc<Self>, address: &Address) {
        let mut machines = self.machines.lock();
        let machine = machines.get_mut(address).expect("the machine exists");
        if machine.process.is_some() || machine.retired {
            return;
        }
        let env = self.bed.env(address).running(machine.program);
        self.restore_speed(address);
        let process = self.new_process(&env);
        (machine.process, machine.starts) = (Some(process.clone()), machine.starts + 1);
        let (cluster, identity, start) = (Arc::downgrade(self), machine.identity.clone(), machine.starts);
        env.spawn(async move {
            let address = identity.address.clone();
            if let Err(error) = Self::run_node(&cluster, process, identity, &address).await
                && let Some(cluster) = cluster.upgrade()
            {
                tracing::warn!(reason = %error, "a node exited");
                cluster.machines.lock().get_mut(&address).expect("the machine exists").exit =
                    Some(error.to_string());
                tokio::spawn(cluster.restart_after_exit(address, start));
            }
        });
    }

    /// Starts a second machine with a copy of this one's disk, which advertises this one's address. Returns the
    /// name by which the testbed knows it.
    pub fn boot_clone(self: &Arc<Self>, original: &Address) -> Address {
        let name: Address = format!("clone-of-{original}").into();
        self.bed.disk(&name).restore(&self.bed.disk(original).snapshot());
        let env = self.bed.env(&name).running(self.machines.lock()[original].program);
        let identity = self.machines.lock()[original].identity.clone();
        let (cluster, process, listen) = (Arc::downgrade(self), self.new_process(&env), name.clone());
        env.spawn(async move {
            if let Err(error) = Self::run_node(&cluster, process, identity, &listen).await
                && let Some(cluster) = cluster.upgrade()
            {
                tracing::warn!(reason = %error, "a clone exited");
                cluster.bed.kill(&listen);
            }
        });
        name
    }

    fn new_process(&self, env: &Env) -> Process {
        Process {
            rpc: Rpc::new(env.clone()),
            env: env.clone(),
            owed: *self.acknowledged.lock(),
            gateway: Arc::default(),
            log: Arc::default(),
            membership: Arc::default(),
        }
    }

    pub(crate) fn note_acknowledged(&self, index: Index, commit: Commit) {
        let newest = &mut self.acknowledged.lock()[index];
        *newest = commit.max(*newest);
    }

    /// What `tidemark node` does, less the HTTP server.
    async fn run_node(
        cluster: &Weak<Self>,
        Process { env, rpc, gateway, log, membership: joined, .. }: Process,
        identity: Identity,
        listen: &Address,
    ) -> Result<()> {
        let (router, role) = (Router::new(), identity.role);
        let cluster = || cluster.upgrade().ok_or_else(|| anyhow!("the cluster is gone"));
        let seeds = cluster()?.seeds.lock().clone();
        let membership = MapClient::join(env.clone(), rpc.clone(), seeds, identity).await?;
        let _ = joined.set(membership.clone());
        membership.routes(&router);
        rpc.listen(listen, router.clone()).await?;
        match role {
            Role::Log => {
                let retention = cluster()?.shape.raft_retention;
                let _ =
                    log.set(LogNode::with_retention(env, rpc, &router, membership.clone(), retention).await?);
            }
            Role::Shard => {
                let config = cluster()?.machines.lock()[&membership.identity().address].config.clone();
                match tidemark_shard::run(env, rpc, router, membership.clone(), config).await? {}
            }
            Role::Gateway => drop(gateway.set(Gateway::start(env, rpc, &router, membership.clone()))),
        }
        let refused = async {
            match log.get() {
                Some(node) => Err(node.refused().await.into()),
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            error = membership.refused() => Err(error.into()),
            refusal = refused => refusal,
        }
    }

    async fn restart_after_exit(self: Arc<Self>, address: Address, start: u64) {
        let Some(exited) = self.process(&address).filter(|_| self.machines.lock()[&address].starts == start)
        else {
            return;
        };
        // The process stays on record, so that a fault which ends it meanwhile also ends this restart.
        self.bed.kill(&address);
        sleep(RESTART_PAUSE).await;
        if self.process(&address).is_some_and(|process| Arc::ptr_eq(&process.log, &exited.log)) {
            self.kill(&address);
            self.boot(&address);
        }
    }

    pub fn restore_speed(&self, address: &Address) {
        let speed = self.bed.speed(address);
        speed.set_disk_time(self.shape.disk_time);
        speed.set_cpu_time(self.shape.cpu_time);
    }

    /// Ends the process at once. What it wrote stays, synced or not.
    pub fn kill(&self, address: &Address) {
        self.bed.kill(address);
        let process = self.machines.lock().get_mut(address).and_then(|machine| machine.process.take());
        process.inspect(|process| trace::count_calls(&process.rpc.traffic()));
    }

    pub fn cut_power(&self, address: &Address) {
        self.kill(address);
        self.bed.crash(address);
    }

    /// Puts a program on a machine, for its next start.
    pub fn install(&self, address: &Address, program: Program) {
        let mut machines = self.machines.lock();
        let machine = machines.get_mut(address).expect("the machine exists");
        (machine.program, machine.exit) = (program, None);
    }

    /// What the node said if it has exited, since its program was installed.
    pub fn exit(&self, address: &Address) -> Option<String> {
        self.machines.lock()[address].exit.clone()
    }

    /// The same on the machines that are added from now on.
    pub fn install_on_new_machines(&self, program: Program) {
        *self.program.lock() = program;
    }

    /// That of the node that is running.
    pub fn program(&self, address: &Address) -> Option<Program> {
        self.process(address).map(|process| process.env.program())
    }

    /// What the node's `/safe-to-stop` says.
    pub async fn check_safe_to_stop(&self, address: &Address) -> Result<()> {
        let process = self.process(address).ok_or_else(|| anyhow!("{address} is not running"))?;
        let membership = process.membership.get().ok_or_else(|| anyhow!("{address} is starting"))?;
        if let Some(gateway) = process.gateway.get() {
            gateway.ready().await?;
        }
        membership.check_safe_to_stop().map_err(|reason| anyhow!("{address}: {reason}"))
    }

    /// Restarts a shard as `--apply-delay` would.
    pub fn delay_applying(self: &Arc<Self>, shard: &Address, index: Index, delay: Duration) {
        self.kill(shard);
        self.machines.lock().get_mut(shard).expect("the machine exists").config.apply_delay[index] = delay;
        self.boot(shard);
    }

    /// Restarts a shard as on a machine with so much memory.
    pub fn limit_memory(self: &Arc<Self>, shard: &Address, bytes: u64) {
        self.kill(shard);
        self.machines.lock().get_mut(shard).expect("the machine exists").config.memory_bytes = Some(bytes);
        self.boot(shard);
    }

    /// Retires a shard's machine, and starts its disk at a new address.
    pub fn move_shard(self: &Arc<Self>, shard: &Address, zone: Option<String>) -> Address {
        self.retire(shard);
        let spare = self.machines.lock()[shard].identity.spare;
        let successor = self.add_in_zone(Role::Shard, spare, zone);
        self.kill(&successor);
        self.bed.disk(&successor).restore(&self.bed.disk(shard).snapshot());
        self.boot(&successor);
        successor
    }

    /// Restarts two machines, each with the other's disk.
    pub fn swap_disks(self: &Arc<Self>, one: &Address, other: &Address) {
        let images = [other, one].map(|address| {
            self.cut_power(address);
            self.bed.disk(address).snapshot()
        });
        for (address, image) in [one, other].into_iter().zip(images) {
            self.bed.disk(address).restore(&image);
            self.boot(address);
        }
    }

    /// Ends the process as SIGTERM does: a log node first hands over the groups that it leads.
    pub async fn stop(&self, address: &Address) {
        if let Some(process) = self.process(address)
            && let Some(node) = process.log.get().cloned()
        {
            let handover = process.env.spawn(async move { node.stop().await });
            let _ = tokio::time::timeout(Duration::from_secs(3), handover).await;
        }
        self.kill(address);
    }

    pub fn retire(&self, address: &Address) {
        self.kill(address);
        self.machines.lock().get_mut(address).expect("the machine exists").retired = true;
        // The operator updates `--join`: a node that has lost its disk knows only its seeds.
        if self.seeds.lock().contains(address) {
            *self.seeds.lock() = self.with_role(Role::Log);
        }
    }

    /// Every machine of the zone goes silent at once, and never returns.
    pub fn destroy_zone(&self, zone: &str) {
        for address in self.in_zone(zone) {
            self.bed.network.isolate(&address);
            self.retire(&address);
        }
    }

    pub fn in_zone(&self, zone: &str) -> Vec<Address> {
        let is_inside =
            |address: &Address| self.machines.lock()[address].identity.zone.as_deref() == Some(zone);
        self.all().into_iter().filter(is_inside).collect()
    }

    pub(crate) fn process(&self, address: &Address) -> Option<Process> {
        self.machines.lock()[address].process.clone()
    }

    pub fn is_running(&self, address: &Address) -> bool {
        self.process(address).is_some()
    }

    /// Whether the node runs and holds itself to be ready, whatever the map says.
    pub fn is_ready(&self, address: &Address) -> bool {
        self.process(address).is_some_and(|process| process.membership.get().is_some_and(MapClient::is_ready))
    }

    /// Sets how often the log nodes that are running begin an erasure.
    pub fn erase_every(&self, interval: Duration) {
        let processes = self.all().into_iter().filter_map(|address| self.process(&address));
        processes.for_each(|process| process.log.get().into_iter().for_each(|log| log.erase_every(interval)));
    }

    /// Every machine that is not retired.
    pub fn all(&self) -> Vec<Address> {
        let machines = self.machines.lock();
        machines.iter().filter(|(_, machine)| !machine.retired).map(|(address, _)| address.clone()).collect()
    }

    /// The retired ones too, which a survivor may still know of.
    pub fn nodes_that_are_off(&self) -> Vec<Address> {
        let machines = self.machines.lock();
        let off = machines.values().filter(|it| it.identity.role != Role::Gateway && it.process.is_none());
        off.map(|machine| machine.identity.address.clone()).collect()
    }

    pub fn with_role(&self, role: Role) -> Vec<Address> {
        self.all().into_iter().filter(|address| self.role(address) == role).collect()
    }

    pub fn role(&self, address: &Address) -> Role {
        self.machines.lock()[address].identity.role
    }

    pub fn clients(self: &Arc<Self>) -> Vec<Client> {
        self.with_role(Role::Gateway).into_iter().map(|address| Client::new(self.clone(), address)).collect()
    }

    /// Since the node last started.
    pub fn traffic(&self, address: &Address) -> Traffic {
        self.process(address).map(|process| process.rpc.traffic()).unwrap_or_default()
    }

    /// The newest map that a log node has.
    pub async fn map(&self) -> Result<ClusterMap> {
        let (request, deadline) =
            (&WatchMap { known: 0, wait_ms: 0 }, Instant::now() + Duration::from_millis(300));
        let logs = self.with_role(Role::Log);
        let replies =
            futures::future::join_all(logs.iter().map(|log| self.operator.call(log, request, deadline)))
                .await;
        let maps = replies.into_iter().filter_map(|reply| Some(reply.ok()??.map));
        maps.max_by_key(|map| map.version).ok_or_else(|| anyhow!("no log node serves the map"))
    }

    pub async fn administer(&self, address: &Address, action: NodeAction) -> Result<()> {
        let (logs, deadline) = (self.with_role(Role::Log), Instant::now() + Duration::from_secs(3));
        Ok(tidemark_map::administer(&self.operator, &logs, address.clone(), action, deadline).await?)
    }

    /// Succeeds if every node is ready and every gateway can answer.
    pub async fn health(self: &Arc<Self>) -> Result<()> {
        let map = self.map().await?;
        for address in self.all() {
            let state = map.member(&address).map(|member| member.state);
            ensure!(state == Some(NodeState::Ready), "{address} is {state:?}");
        }
        for client in self.clients() {
            let request = SearchRequest { text: Some("anything".into()), ..SearchRequest::default() };
            let search = client.call(|gateway| async move {
                gateway.ready().await.and(gateway.search(&Caller::local(), request).await)
            });
            search.await.map_err(|failure| anyhow!("{} does not answer: {failure}", client.address))?;
        }
        Ok(())
    }

    pub async fn until_healthy(self: &Arc<Self>, patience: Duration) -> Result<()> {
        within(patience, async || self.health().await).await
    }
}

/// Repeats an attempt until it succeeds. Once `patience` is used up, gives the last failure.
pub async fn within<T, E>(patience: Duration, attempt: impl AsyncFn() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + patience;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
            outcome => return outcome,
        }
    }
}

fn address(role: Role, number: usize) -> Address {
    format!("{role}{number}:1").into()
}
