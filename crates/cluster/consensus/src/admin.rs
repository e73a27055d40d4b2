//! An operator's commands, which any process may send.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use tidemark_core::PerIndex;
use tidemark_rpc::{CallError, Rpc};
use tidemark_wire::{Address, Refusal, receipts::Loss};
use tokio::time::{Instant, sleep};

use crate::{
    AdminError, GroupId,
    era::is_of_era,
    messages::{ChangeVoters, Envelope, Force, Found, Lineage, Message, RollCall, Vouch},
    raft::{Ballot, LEASE, Name},
    recovery::Holding,
    roster::Roster,
};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(1);

type Answers = BTreeMap<Address, Holding>;

/// Creates all four groups on `voters`, waiting for them to start. Nothing else ever creates a group.
///
/// If the cluster exists, this only returns its id. If an earlier call was cut short, this finishes it.
pub async fn create(
    rpc: &Rpc,
    voters: &BTreeSet<Address>,
    cluster: u128,
    deadline: Instant,
) -> Result<u128, AdminError> {
    let has_run = |answers: &Answers| {
        answers.values().any(|held| held.last.as_ref().is_some_and(|last| last.index > 0))
    };
    let survey = |group| survey(rpc, group, voters, deadline, has_run);
    let groups = try_join_all(GroupId::ALL.map(survey)).await?;
    let mut cluster = sole_cluster(&groups)?.unwrap_or(cluster);
    // Beside a group that has run, one with no founder left was lost, and must not start again from nothing.
    let is_new_cluster = !groups.iter().any(has_run);
    let is_due =
        |answers: &Answers| !has_run(answers) && (is_new_cluster || answers.values().any(|held| held.whole));
    let due: Vec<_> = GroupId::ALL.into_iter().zip(&groups).filter(|(_, answers)| is_due(answers)).collect();
    // A node joins only a cluster that has all its groups. A spare has none of them, and looks like a new node.
    let joined = groups.iter().flatten().find(|(_, held)| held.cluster.is_some());
    if let Some((node, _)) = joined.filter(|_| !due.is_empty()) {
        return Err(AdminError::AlreadyJoined(node.clone()));
    }
    // In a fixed order, so that of two calls at once, the second takes the first one's id.
    for voter in voters {
        for &(group, _) in &due {
            cluster =
                insist(rpc, voter, group, Found { cluster, voters: voters.clone() }, deadline).await?.cluster;
        }
    }
    Ok(cluster)
}

/// Tells the voters that wait for absent ones that their disks are those which they last ran on, and returns them. They
/// then go on as in plain Raft. `nodes` need only lead to the voters.
///
/// It is refused unless the voters that run with a whole log make a majority of every group.
pub async fn vouch_for_disks(
    rpc: &Rpc,
    nodes: &BTreeSet<Address>,
    deadline: Instant,
) -> Result<BTreeSet<Address>, AdminError> {
    let named = join_all(GroupId::ALL.map(|group| ask_all(rpc, group, nodes, deadline, |_| false))).await;
    if named.iter().any(Answers::is_empty) {
        return Err(AdminError::Absent(nodes.clone()));
    }
    sole_cluster(&named)?;
    let widen = |(group, named)| ask_all_known(rpc, group, named, deadline);
    let known = join_all(GroupId::ALL.into_iter().zip(&named).map(widen)).await;
    let mut waiting = Vec::new();
    for (group, answers) in GroupId::ALL.into_iter().zip(&known).filter(|(_, answers)| !can_elect(answers)) {
        let is_whole = |voter: &Address| answers.get(voter).is_some_and(|held| held.whole);
        let roster = newest_roster(answers).filter(|roster| roster.is_quorum(is_whole));
        let voters = roster.ok_or(AdminError::NoMajority)?.voters().into_iter().filter(is_whole);
        waiting.extend(
            voters.filter(|voter| !answers[voter].ready).map(|it| (group, answers[&it].incarnation, it)),
        );
    }
    for &(group, incarnation, ref voter) in &waiting {
        insist(rpc, voter, group, Vouch { incarnation }, deadline).await?;
    }
    Ok(waiting.into_iter().map(|(.., voter)| voter).collect())
}

/// Restarts every group from the most advanced log among the survivors, and makes them its voters.
///
/// Whatever only the other nodes held is lost. The map's group restarts first, so that the shards can enter the new era
/// and the map can record the loss before any index answers again.
pub struct ForcedRecovery<'a> {
    rpc: &'a Rpc,
    survivors: &'a BTreeSet<Address>,
    /// For each of [`GroupId::ALL`], the survivors' answers.
    named: Vec<Answers>,
    /// And those of all the nodes with its newest lineage.
    known: Vec<Answers>,
    sequencers: Vec<(GroupId, Address, Force)>,
}

impl<'a> ForcedRecovery<'a> {
    /// Changes nothing.
    pub async fn survey(
        rpc: &'a Rpc,
        survivors: &'a BTreeSet<Address>,
        deadline: Instant,
    ) -> Result<Self, AdminError> {
        let named =
            try_join_all(GroupId::ALL.map(|group| survey(rpc, group, survivors, deadline, |_| false)))
                .await?;
        sole_cluster(&named)?;
        let widen = |(group, named)| ask_all_known(rpc, group, named, deadline);
        let mut known = join_all(GroupId::ALL.into_iter().zip(&named).map(widen)).await;
        if known.iter().any(|answers| works(answers) && !can_elect(answers)) {
            // A leader takes a while to miss the voters that it has just lost.
            sleep(2 * LEASE).await;
            known = join_all(GroupId::ALL.into_iter().zip(&named).map(widen)).await;
        }
        Ok(Self { rpc, survivors, named, known, sequencers: Vec::new() })
    }

    pub fn cluster(&self) -> Option<u128> {
        self.named.iter().find_map(cluster_of)
    }

    fn eras(&self) -> impl Iterator<Item = u64> {
        self.known.iter().flat_map(Answers::values).filter_map(|held| Some(held.lineage?.era))
    }

    pub fn highest_era(&self) -> u64 {
        self.eras().max().unwrap_or(0)
    }

    /// The era in which every group has a working majority, if there is one.
    pub fn working_era(&self) -> Option<u64> {
        let era = self.highest_era();
        (self.known.iter().all(works) && self.eras().all(|own| is_of_era(own, era))).then_some(era)
    }

    /// Whether an earlier recovery was cut short while one survivor was the only voter. [`Self::finish`] then ends it.
    pub fn lacks_only_voters(&self) -> bool {
        self.working_era().is_some()
            && self.known.iter().any(|answers| is_half_recovered(answers, self.survivors))
    }

    /// Fails while a node that is not named runs with a newer log.
    pub fn check_none_left_out(&self) -> Result<(), AdminError> {
        let groups = self.named.iter().zip(&self.known);
        let left_out = BTreeSet::from_iter(groups.flat_map(|(named, known)| further_on(named, known)));
        if left_out.is_empty() { Ok(()) } else { Err(AdminError::LeavesOut(left_out)) }
    }

    /// Restarts the map's group in `era`, which is above [`Self::highest_era`]. Returns what the indexes may have lost.
    pub async fn begin(&mut self, era: u64, deadline: Instant) -> Result<Loss, AdminError> {
        let mut loss = Loss { kept_through: PerIndex::default(), before_era: 0 };
        let mut orders = Vec::new();
        for (group, answers) in GroupId::ALL.into_iter().zip(&self.named) {
            let copies =
                answers.iter().filter_map(|(node, held)| Some((held.lineage?, held.last.as_ref()?, node)));
            let (lineage, _, best) = copies.max().ok_or(AdminError::NoCopy(group))?;
            let term =
                answers.values().filter_map(|held| Some(held.ballot.as_ref()?.term)).max().unwrap_or(0);
            let ballot = Ballot { term: term + 1, node_id: Name(best.clone()) };
            let (lineage, survivors) = (Lineage { era, ..lineage }, self.survivors.clone());
            orders.push((group, best.clone(), Force { lineage, ballot, survivors }));
            if let GroupId::Sequencer(index) = group {
                loss.before_era += era;
                loss.kept_through[index] = answers[best].last_time;
            }
        }
        let (group, node, force) = orders.pop().expect("the map's group comes last");
        insist(self.rpc, &node, group, force, deadline).await?;
        self.sequencers = orders;
        Ok(loss)
    }

    pub async fn finish(self, deadline: Instant) -> Result<(), AdminError> {
        let Self { rpc, survivors, sequencers, .. } = self;
        let restart = async |(group, node, force)| insist::<Force>(rpc, &node, group, force, deadline).await;
        try_join_all(sequencers.into_iter().map(restart)).await?;
        try_join_all(GroupId::ALL.map(|group| change_voters(rpc, group, survivors, survivors, deadline)))
            .await
            .map(drop)
    }
}

/// Asks the `named` nodes again, then every node that an answer mentions, and so on. The named ones may have been
/// retired long ago. Only the answers of the newest lineage are returned.
async fn ask_all_known(rpc: &Rpc, group: GroupId, named: &Answers, deadline: Instant) -> Answers {
    let (mut to_ask, mut cluster) = (mentioned(named), cluster_of(named));
    let (mut answers, mut asked) = (Answers::new(), BTreeSet::new());
    while !to_ask.is_empty() {
        answers.extend(ask_all(rpc, group, &to_ask, deadline, |_| false).await);
        cluster = cluster.or_else(|| cluster_of(&answers));
        answers.retain(|_, held| held.lineage.is_none_or(|lineage| Some(lineage.cluster) == cluster));
        asked.extend(to_ask);
        to_ask = &mentioned(&answers) - &asked;
    }
    let newest = answers.values().filter_map(|held| held.lineage).max();
    answers.retain(|_, held| held.lineage == newest);
    answers
}

fn mentioned(answers: &Answers) -> BTreeSet<Address> {
    let rosters = answers.values().flat_map(|held| &held.rosters);
    let acquaintances = answers.values().flat_map(|held| &held.acquaintances);
    rosters.flat_map(|roster| &roster.members).chain(acquaintances).chain(answers.keys()).cloned().collect()
}

fn cluster_of(answers: &Answers) -> Option<u128> {
    answers.values().find_map(|held| held.cluster.or(Some(held.lineage?.cluster)))
}

/// Repeats the check for newer logs on the node that is about to be forced, whose answer is `own`. It may reach nodes
/// that the operator's machine can't, and they would set their logs aside on hearing from it.
pub(crate) async fn check_none_left_out(
    rpc: &Rpc,
    group: GroupId,
    own: Answers,
    survivors: &BTreeSet<Address>,
    deadline: Instant,
) -> Result<(), AdminError> {
    let mut known = ask_all_known(rpc, group, &own, deadline).await;
    known.retain(|node, _| !survivors.contains(node));
    let left_out = BTreeSet::from_iter(further_on(&own, &known));
    if left_out.is_empty() { Ok(()) } else { Err(AdminError::LeavesOut(left_out)) }
}

/// The `known` nodes whose logs go beyond those of all the `named`.
fn further_on(named: &Answers, known: &Answers) -> Vec<Address> {
    let reach = |held: &Holding| held.lineage.zip(held.last.clone());
    let best = named.values().filter_map(reach).max();
    let others = known.iter().filter(|(node, _)| !named.contains_key(*node));
    others.filter(|(_, held)| reach(held) > best).map(|(node, _)| node.clone()).collect()
}

/// Whether the group has a leader, or the voters to elect one.
fn works(answers: &Answers) -> bool {
    answers.values().any(|held| held.leading) || can_elect(answers)
}

fn can_elect(answers: &Answers) -> bool {
    let votes = |voter: &Address| answers.get(voter).is_some_and(|held| held.ready);
    newest_roster(answers).is_some_and(|roster| roster.is_quorum(votes))
}

/// The last roster in the most advanced log.
fn newest_roster(answers: &Answers) -> Option<&Roster> {
    answers.values().max_by_key(|held| &held.last)?.rosters.last()
}

/// Whether an earlier call forced a recovery, and was cut short while one survivor was the only voter.
fn is_half_recovered(answers: &Answers, survivors: &BTreeSet<Address>) -> bool {
    let votes_alone = |(node, held): (&Address, &Holding)| {
        let voters = held.rosters.last().and_then(|roster| roster.halves.first());
        survivors.contains(node)
            && held.lineage.is_some_and(|lineage| lineage.era > 0)
            && voters.is_some_and(|voters| voters.iter().eq([node]))
    };
    survivors.len() > 1 && answers.iter().any(votes_alone)
}

/// Finds the group's leader through `nodes`, and has it change the voters.
pub(crate) async fn change_voters(
    rpc: &Rpc,
    group: GroupId,
    nodes: &BTreeSet<Address>,
    target: &BTreeSet<Address>,
    deadline: Instant,
) -> Result<(), AdminError> {
    if target.is_empty() {
        return Err(AdminError::NoVoters);
    }
    let request = Envelope::from_operator(group, ChangeVoters { target: target.clone() });
    let (mut nodes, mut cause) = (nodes.clone(), "it has no leader".to_owned());
    while Instant::now() < deadline {
        let has_leader = |answers: &Answers| answers.values().any(|held| held.leading);
        let answers = ask_all(rpc, group, &nodes, deadline, has_leader).await;
        nodes.extend(
            answers.values().flat_map(|held| &held.rosters).flat_map(|roster| &roster.members).cloned(),
        );
        if let Some((leader, _)) = answers.iter().find(|(_, held)| held.leading) {
            match call(rpc, leader, &request, deadline).await {
                Ok(()) => return Ok(()),
                Err(error) => cause = error.to_string(),
            }
        }
        sleep(RETRY_PAUSE).await;
    }
    Err(AdminError::Unfinished { group, cause })
}

/// One roll call, which ends early if the answers so far are `enough`.
pub(crate) async fn ask_all(
    rpc: &Rpc,
    group: GroupId,
    nodes: &BTreeSet<Address>,
    deadline: Instant,
    enough: impl Fn(&Answers) -> bool,
) -> Answers {
    let deadline = deadline.min(Instant::now() + ROLL_CALL_TIMEOUT);
    let request = &Envelope::from_operator(group, RollCall);
    let ask = |node: Address| async move {
        call(rpc, &node, request, deadline).await.ok().map(|held| (node, held))
    };
    let mut asked: FuturesUnordered<_> = nodes.iter().cloned().map(ask).collect();
    let mut answers = Answers::new();
    while !enough(&answers)
        && let Some(answer) = asked.next().await
    {
        answers.extend(answer);
    }
    answers
}

/// Calls the roll until all of `nodes` answer, or the answers are `enough`.
async fn survey(
    rpc: &Rpc,
    group: GroupId,
    nodes: &BTreeSet<Address>,
    deadline: Instant,
    enough: impl Fn(&Answers) -> bool,
) -> Result<Answers, AdminError> {
    if nodes.is_empty() {
        return Err(AdminError::NoVoters);
    }
    loop {
        let answers = ask_all(rpc, group, nodes, deadline, |_| false).await;
        let absent: BTreeSet<_> = nodes.iter().filter(|node| !answers.contains_key(*node)).cloned().collect();
        if absent.is_empty() || enough(&answers) {
            return Ok(answers);
        }
        // A last round with no time left would blame every node.
        if Instant::now() + 2 * RETRY_PAUSE >= deadline {
            return Err(AdminError::Absent(absent));
        }
        sleep(RETRY_PAUSE).await;
    }
}

fn sole_cluster(groups: &[Answers]) -> Result<Option<u128>, AdminError> {
    let lineages = groups.iter().flat_map(Answers::values).filter_map(|held| held.lineage);
    let clusters: BTreeSet<u128> = lineages.map(|lineage| lineage.cluster).collect();
    if clusters.len() > 1 { Err(AdminError::MixedClusters) } else { Ok(clusters.first().copied()) }
}

/// Sends a message that is safe to repeat, until it is served.
async fn insist<M: Message>(
    rpc: &Rpc,
    node: &Address,
    group: GroupId,
    message: M,
    deadline: Instant,
) -> Result<M::Reply, AdminError> {
    let request = Envelope::from_operator(group, message);
    loop {
        match call(rpc, node, &request, deadline).await {
            Ok(reply) => return Ok(reply),
            Err(CallError::Refused(Refusal::Invalid(reason))) => {
                return Err(AdminError::Refused { node: node.clone(), reason });
            }
            Err(error) if Instant::now() >= deadline => {
                return Err(AdminError::Unfinished { group, cause: format!("{node}: {error}") });
            }
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

async fn call<M: Message>(
    rpc: &Rpc,
    node: &Address,
    request: &Envelope<M>,
    deadline: Instant,
) -> Result<M::Reply, CallError> {
    Ok(rpc.call(node, request, deadline).await?.reply?)
}
