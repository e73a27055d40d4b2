//! The commands that force a recovery and adopt nodes. `docs/internals/forced-recovery.md` gives the steps.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use tidemark_consensus::{AdminError::Healthy, Barrier, ForcedRecovery, new_era};
use tidemark_core::Level;
use tidemark_env::Env;
use tidemark_rpc::{CallError, Rpc};
use tidemark_wire::{
    Address, Call,
    fence::{AwaitShards, EnterEra, Inspect, Inspection, Voters},
    map::{Adopt, ClusterMap, GetCallers, Role, WhichStart},
};
use tokio::time::{Instant, sleep};

use crate::{
    AdminError, CALLS_WITHIN, VOTERS_PATIENCE,
    admin::{ATTEMPT_TIMEOUT, ask_leader},
    current_map, receipt_keys,
};

const PAUSE: Duration = Duration::from_millis(250);
/// For a node to be inspected. A shard spends up to a second of it on its voters.
const INSPECTION_TIME: Duration = Duration::from_secs(2);
/// For a shard that is not named as switched off, which may be starting.
const SHARD_PATIENCE: Duration = Duration::from_secs(5);

/// Carries on with only the `survivors` of the log nodes. If it is cut short, running it again finishes the job.
///
/// Every shard must answer, and a survivor must be among the latest voters, but for the nodes in `without`. Those are switched
/// off on the operator's word.
pub async fn force_recovery(
    env: &Env,
    rpc: &Rpc,
    survivors: &[Address],
    without: &[Address],
    deadline: Instant,
) -> Result<(), AdminError> {
    // By then every running node has missed its voters, and has called the survivors.
    let all_have_called = Instant::now() + VOTERS_PATIENCE + CALLS_WITHIN;
    let voters = survivors.iter().cloned().collect();
    let mut recovery = ForcedRecovery::survey(rpc, &voters, deadline).await?;
    if !recovery.lacks_only_voters() {
        let nodes =
            Nodes { rpc, cluster: recovery.cluster(), survivors, without, deadline, found: BTreeMap::new() };
        begin_era(env, &mut recovery, nodes).await?;
    }
    recovery.finish(deadline).await?;
    // No barrier passes until every index has resumed.
    let passed = Barrier::start(rpc.clone(), survivors.to_vec()).pass_now(deadline).await;
    passed.map_err(|error| AdminError::NotResumed(error.index))?;
    adopt_running_nodes(rpc, survivors, all_have_called.min(deadline - ATTEMPT_TIMEOUT), deadline).await
}

/// All that must be done before an index restarts.
async fn begin_era(
    env: &Env,
    recovery: &mut ForcedRecovery<'_>,
    mut nodes: Nodes<'_>,
) -> Result<(), AdminError> {
    let Nodes { rpc, survivors, deadline, .. } = nodes;
    let working_era = recovery.working_era();
    if working_era.is_none() {
        recovery.check_none_left_out()?;
    }
    nodes.inspect(survivors.iter().cloned().collect(), working_era.is_none()).await;
    // Voters that work can confirm nothing once the shards have left them for a recovery, which may be lost by now.
    if working_era.is_some_and(|era| nodes.highest_era() <= era) {
        return Err(Healthy.into());
    }
    recovery.check_none_left_out()?;
    nodes.check()?;

    let era = new_era(recovery.highest_era().max(nodes.highest_era()), env.now(), env.random());
    let loss = recovery.begin(era, deadline).await?;
    let mut entered = BTreeSet::new();
    nodes.enter(era, &mut entered).await?;
    // Nodes of a release before 0.6.0 have no list of shards.
    let map = current_map(rpc, survivors, deadline).await?;
    nodes.inspect(map.with_role(Role::Shard).map(|shard| shard.address.clone()).collect(), true).await;
    nodes.enter(era, &mut entered).await?;
    // A shard that joined in the lost commits may have their last seals. On the map, it keeps the cluster closed.
    let unlisted = BTreeSet::from_iter(nodes.shards().filter(|shard| map.member(shard).is_none()).cloned());
    if !unlisted.is_empty() && map.level.spoken.max(env.level()) >= Level::L8 {
        ask_leader(rpc, survivors, &AwaitShards(unlisted), deadline).await?;
    }

    // No receipt can be opened until the indexes restart.
    let mut keys = receipt_keys(env, rpc, survivors, Vec::new(), deadline).await?;
    keys[0].losses.add(loss);
    keys[1..].iter_mut().for_each(|key| key.losses.add_as_inherited());
    receipt_keys(env, rpc, survivors, keys, deadline).await.map(drop)
}

/// The survivors, and every shard that they or those shards know of.
struct Nodes<'a> {
    rpc: &'a Rpc,
    cluster: Option<u128>,
    survivors: &'a [Address],
    without: &'a [Address],
    deadline: Instant,
    /// With no inspection if it was silent.
    found: BTreeMap<Address, Option<Inspection>>,
}

impl Nodes<'_> {
    /// Asks those of `nodes` that are new, then every shard that an answer names, and so on.
    async fn inspect(&mut self, mut nodes: BTreeSet<Address>, is_patient: bool) {
        loop {
            nodes.retain(|node| !self.found.contains_key(node));
            if nodes.is_empty() {
                return;
            }
            let ask = async |node: Address| {
                let waits = is_patient && !self.without.contains(&node);
                let give_up = Instant::now() + if waits { SHARD_PATIENCE } else { Duration::ZERO };
                let answer =
                    insist(self.rpc, &node, &Inspect, INSPECTION_TIME, give_up.min(self.deadline)).await;
                (node, answer.ok())
            };
            let answers = join_all(nodes.into_iter().map(ask)).await;
            self.found.extend(answers);
            nodes = self.answers().flat_map(|(_, answer)| &answer.known.shards).cloned().collect();
        }
    }

    /// A shard's address may have passed to another kind of node, or to another cluster.
    fn answers(&self) -> impl Iterator<Item = (&Address, &Inspection)> {
        let answers = self.found.iter().filter_map(|(node, answer)| Some((node, answer.as_ref()?)));
        answers.filter(|(node, answer)| {
            answer.cluster.is_none_or(|cluster| Some(cluster) == self.cluster)
                && (answer.follower.role == Role::Shard || self.survivors.contains(node))
        })
    }

    /// Those that have answered, and those that were silent.
    fn shards(&self) -> impl Iterator<Item = &Address> {
        let silent = self.found.iter().filter(|(_, answer)| answer.is_none()).map(|(node, _)| node);
        self.answers().map(|(node, _)| node).chain(silent).filter(|node| !self.survivors.contains(node))
    }

    fn highest_era(&self) -> u64 {
        self.answers().filter_map(|(_, answer)| answer.follower.era).max().unwrap_or(0)
    }

    #[expect(clippy::result_large_err, reason = "a command ends with it")]
    fn check(&self) -> Result<(), AdminError> {
        if let Some((shard, _)) = self.answers().find(|(_, answer)| answer.has_working_voters) {
            return Err(AdminError::VotersWork(shard.clone()));
        }
        let silent = self.found.iter().filter(|(_, answer)| answer.is_none()).map(|(node, _)| node.clone());
        let (logs, mut shards): (BTreeSet<_>, BTreeSet<_>) =
            silent.partition(|it| self.survivors.contains(it));
        shards.retain(|shard| !self.without.contains(shard));
        if !logs.is_empty() {
            return Err(tidemark_consensus::AdminError::Absent(logs).into());
        }
        if !shards.is_empty() {
            return Err(AdminError::SilentShards(Vec::from_iter(shards)));
        }
        let untold = self.untold_voters();
        if untold.is_empty() { Ok(()) } else { Err(AdminError::LaterVoters(Vec::from_iter(untold))) }
    }

    /// The latest voters that shards have vouched for, if no survivor is among them. They would pass the fence by themselves.
    fn untold_voters(&self) -> BTreeSet<Address> {
        let all = || self.answers().flat_map(|(_, answer)| &answer.known.voters);
        let is_outdated = |it: &Voters| {
            all().any(|other| (other.era, &other.group) == (it.era, &it.group) && other.entry > it.entry)
        };
        let untold =
            all().filter(|it| !is_outdated(it) && !self.survivors.iter().any(|node| it.nodes.contains(node)));
        untold.flat_map(|it| &it.nodes).filter(|node| !self.without.contains(node)).cloned().collect()
    }

    /// Has each node that answers save the era. It may have let in another shard, or vouched for other voters, since it was inspected.
    async fn enter(&mut self, era: u64, entered: &mut BTreeSet<Address>) -> Result<(), AdminError> {
        let request = &EnterEra { era, voters: self.survivors.to_vec() };
        loop {
            self.check()?;
            let due = self.answers().map(|(node, _)| node).filter(|node| !entered.contains(*node));
            let due = Vec::from_iter(due.cloned());
            if due.is_empty() {
                return Ok(());
            }
            let time = self.deadline.saturating_duration_since(Instant::now());
            let enter =
                async |node: &Address| match insist(self.rpc, node, request, time, self.deadline).await {
                    Ok(known) => Ok(known),
                    Err(cause) => Err(AdminError::EraNotSaved { node: node.clone(), cause }),
                };
            let known = try_join_all(due.iter().map(enter)).await?;
            let shards = known.iter().flat_map(|it| &it.shards).cloned().collect();
            for (node, known) in due.iter().zip(known) {
                if let Some(Some(answer)) = self.found.get_mut(node) {
                    answer.known = known;
                }
            }
            entered.extend(due);
            self.inspect(shards, true).await;
        }
    }
}

/// Gives each call so much `time`, and makes none after `give_up` but the first.
async fn insist<C: Call>(
    rpc: &Rpc,
    node: &Address,
    request: &C,
    time: Duration,
    give_up: Instant,
) -> Result<C::Reply, CallError> {
    loop {
        match rpc
            .call(node, request, give_up.min(Instant::now() + time).max(Instant::now() + INSPECTION_TIME))
            .await
        {
            Err(_) if Instant::now() + PAUSE < give_up => sleep(PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// Adopts the gateways and the other log nodes as they call, until all on the map follow or it is the `end`.
async fn adopt_running_nodes(
    rpc: &Rpc,
    voters: &[Address],
    end: Instant,
    deadline: Instant,
) -> Result<(), AdminError> {
    let mut adopted = BTreeSet::new();
    loop {
        let map = current_map(rpc, voters, deadline).await?;
        let is_complete = is_followed_by_all(rpc, voters, &map, deadline).await;
        adopted.extend(ask_leader(rpc, voters, &Adopt, deadline).await?);
        // A caller that the map lacks shows that it may lack more.
        if (is_complete && adopted.iter().all(|node| map.member(node).is_some())) || Instant::now() >= end {
            until_following(rpc, voters, &adopted, deadline).await;
            return Ok(());
        }
        sleep(PAUSE).await;
    }
}

/// The nodes that follow the leader among `voters`. Each has saved the era before it says so.
async fn followers(rpc: &Rpc, voters: &[Address], deadline: Instant) -> BTreeSet<Address> {
    let soon = deadline.min(Instant::now() + PAUSE);
    let replies = join_all(voters.iter().map(|voter| rpc.call(voter, &GetCallers, soon))).await;
    replies.into_iter().flatten().flat_map(|callers| callers.following).collect()
}

/// Returns once the `adopted` nodes follow, or their adoptions have lapsed.
async fn until_following(rpc: &Rpc, voters: &[Address], adopted: &BTreeSet<Address>, deadline: Instant) {
    let end = (Instant::now() + 2 * CALLS_WITHIN).min(deadline - ATTEMPT_TIMEOUT);
    while Instant::now() < end && !adopted.is_subset(&followers(rpc, voters, deadline).await) {
        sleep(PAUSE).await;
    }
}

/// Whether the leader among `voters` hears from every shard and log node on its map that answers, and from every gateway.
/// Those can't be called.
async fn is_followed_by_all(rpc: &Rpc, voters: &[Address], map: &ClusterMap, deadline: Instant) -> bool {
    let following = followers(rpc, voters, deadline).await;
    let absent = |role| map.with_role(role).filter(|node| !following.contains(&node.address));
    let soon = deadline.min(Instant::now() + PAUSE);
    let callable = absent(Role::Shard).chain(absent(Role::Log));
    let answers = join_all(callable.map(|node| rpc.call(&node.address, &WhichStart, soon))).await;
    answers.iter().all(Result::is_err) && absent(Role::Gateway).next().is_none()
}

/// Lets the nodes that the log on `log_nodes` turns away follow it, and returns them. If there are any, it goes on for as
/// long as more turn up.
pub async fn adopt(
    rpc: &Rpc,
    log_nodes: &[Address],
    deadline: Instant,
) -> Result<BTreeSet<Address>, AdminError> {
    let (mut adopted, mut end) = (BTreeSet::new(), Instant::now());
    loop {
        for node in ask_leader(rpc, log_nodes, &Adopt, deadline).await? {
            if adopted.insert(node) {
                end = deadline.min(Instant::now() + CALLS_WITHIN);
            }
        }
        if Instant::now() >= end {
            return Ok(adopted);
        }
        sleep(PAUSE).await;
    }
}

/// Fails unless the `adopted` nodes follow soon. One that finds its own voters again meanwhile stays with those.
pub async fn check_following(
    rpc: &Rpc,
    log_nodes: &[Address],
    adopted: &BTreeSet<Address>,
    deadline: Instant,
) -> Result<(), AdminError> {
    let map = current_map(rpc, log_nodes, deadline).await?;
    let voters = Vec::from_iter(map.members.iter().filter(|it| it.voter).map(|it| it.address.clone()));
    until_following(rpc, &voters, adopted, deadline).await;
    let astray = Vec::from_iter(adopted - &followers(rpc, &voters, deadline).await);
    if astray.is_empty() { Ok(()) } else { Err(AdminError::NotFollowing(astray)) }
}
