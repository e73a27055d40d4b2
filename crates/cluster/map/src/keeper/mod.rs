//! The map's side of a log node: every voter serves the map, and the leader also hears heartbeats and decides.

mod acquaintances;
mod admission;
mod callbacks;
mod leader;
mod levels;
mod lookout;
mod veterans;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_consensus::{Group, GroupId, OpenError, Voter};
use tidemark_core::Commits;
use tidemark_env::Env;
use tidemark_rpc::{Context, Router};
use tidemark_wire::{
    Address, Refusal,
    fence::AwaitShards,
    map::{
        Administer, Adopt, Callers, GetCallers, GetVitals, Heartbeat, HeartbeatReply, InitCluster,
        InitOutcome, MapUpdate, Role, SetVoterCount, Vitals, WatchMap, WhichStart,
    },
    receipts::{CompleteRing, ReceiptKey},
    splits::{BeginSplit, CancelSplit},
    upgrade::{GetUpgrade, RaiseLevel},
};
use tokio::time::{Instant, timeout_at};

use crate::{
    MapClient, admin, plan,
    roster::{Change, Command, History, MapState, Roster},
};
use admission::{Admission, Log};
use callbacks::{Callbacks, Standing};
use leader::Term;
use veterans::Veterans;

pub struct Keeper {
    voter: Voter,
    group: Group<MapState>,
    client: MapClient,
    callbacks: Callbacks,
    admission: Mutex<Admission>,
    veterans: Mutex<Veterans>,
    absences: Mutex<plan::Absences>,
    /// See [`Callers::commits`].
    commits: Mutex<Commits>,
    /// Present while this node leads.
    term: Mutex<Option<Term>>,
}

impl Keeper {
    /// Hosts the map's group on `voter`, and serves the map's calls.
    pub async fn start(
        env: &Env,
        router: &Router,
        voter: Voter,
        client: MapClient,
    ) -> Result<Arc<Self>, OpenError> {
        voter.follow(client.followed_era());
        voter.fence().set_shards(client.listed_shards());
        voter.fence().set_outlook(0, None);
        acquaintances::start(env, voter.clone(), client.clone()).await;
        let group = voter.host(GroupId::Map, MapState::default()).await?;
        client.note_opened(voter.cluster().map(|_| group.era()));
        env.spawn(acquaintances::follow_log(group.clone(), client.clone()));
        let callbacks = Callbacks::new(env.clone(), client.clone());
        let keeper = Arc::new(Self {
            voter,
            group,
            client,
            callbacks,
            admission: Mutex::default(),
            veterans: Mutex::default(),
            absences: Mutex::default(),
            commits: Mutex::default(),
            term: Mutex::default(),
        });
        keeper.route(router, |keeper, request, _| async move { keeper.hear(request) });
        keeper.route(router, |keeper, _: GetVitals, _| async move { keeper.vitals() });
        keeper.route(router, |keeper, _: Adopt, _| async move { keeper.adopt() });
        keeper.route(router, |keeper, _: GetCallers, _| async move { Ok(keeper.callers()) });
        keeper.route(router, Self::watch);
        keeper.route(router, Self::init);
        keeper.route(router, Self::administer);
        keeper.route(router, Self::await_shards);
        keeper.route(router, Self::set_voter_count);
        keeper.route(router, Self::begin_split);
        keeper.route(router, Self::cancel_split);
        keeper.route(router, Self::complete_ring);
        keeper.route(router, |keeper, _: GetUpgrade, _| async move { keeper.upgrade() });
        keeper.route(router, Self::raise_level);
        let rpc = keeper.client.rpc();
        router.pass_on::<Heartbeat>(rpc).pass_on::<WhichStart>(rpc).pass_on::<CompleteRing>(rpc);
        router.pass_on::<Administer>(rpc).pass_on::<SetVoterCount>(rpc).pass_on::<Adopt>(rpc);
        router.pass_on::<BeginSplit>(rpc).pass_on::<CancelSplit>(rpc);
        router.pass_on::<GetUpgrade>(rpc).pass_on::<RaiseLevel>(rpc).pass_on::<AwaitShards>(rpc);
        env.spawn(keeper.clone().count_absences());
        env.spawn(keeper.clone().look_out());
        env.spawn(keeper.clone().lead());
        Ok(keeper)
    }

    /// Whether this node leads, and has for some seconds turned away a shard of another era.
    pub fn keeps_shard_waiting(&self) -> bool {
        self.check_leading().is_ok() && self.admission.lock().keeps_shard_waiting(self.group.era())
    }

    fn route<C, F>(self: &Arc<Self>, router: &Router, handler: fn(Arc<Self>, C, Context) -> F)
    where
        C: tidemark_wire::Call,
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        let keeper = self.clone();
        router.route(move |request, context| handler(keeper.clone(), request, context));
    }

    fn read<T>(&self, look: impl FnOnce(&History) -> T) -> Result<T, Refusal> {
        let absent = || Refusal::NotReady("the cluster has not been created yet".into());
        self.group.read(|state| state.0.as_ref().map(look)).ok_or_else(absent)
    }

    fn not_leader(&self) -> Refusal {
        // A node that missed a change of voters, or whose seeds are out of date, may know only this one.
        if let Some(voter) = self.client.another_voter() {
            return Refusal::NotLeader { leader: Some(voter) };
        }
        let status = self.group.status().borrow().clone();
        match (status.leader, status.waiting) {
            (None, Some(reason)) => Refusal::NotReady(reason),
            (leader, _) => Refusal::NotLeader { leader },
        }
    }

    fn check_leading(&self) -> Result<(), Refusal> {
        let is_leading = self.group.status().borrow().leading.is_some();
        if is_leading { Ok(()) } else { Err(self.not_leader()) }
    }

    /// Whether a leader has recorded this start of this node. Until then the local roster may be far behind,
    /// or may describe the nodes as they were before the whole cluster stopped.
    fn is_current(&self, roster: &Roster) -> bool {
        roster.nodes.get(&self.client.identity().address).is_some_and(|me| me.start == self.client.start())
    }

    /// Saves what `decide` makes of the roster. Returns false if another change got in first.
    async fn change(
        &self,
        deadline: Instant,
        decide: impl FnOnce(&Roster) -> Result<Roster, Refusal>,
    ) -> Result<bool, Refusal> {
        let (version, roster) = self.read(|history| (history.version, history.roster.clone()))?;
        let Some(change) = Change::between(version, &roster, &decide(&roster)?) else { return Ok(true) };
        for member in change.changed.iter().map(|node| &node.member) {
            let (address, state, partition, voter) =
                (&member.address, member.state, member.partition, member.voter);
            tracing::info!(%address, role = %member.role, ?state, partition = partition.map(|it| it.number), voter, draining = member.draining, "updating a node");
        }
        if let Some(splits) = change.splits {
            tracing::info!(?splits, "a split has moved on");
        }
        for address in &change.forgotten {
            tracing::info!(%address, "forgetting a node");
        }
        // It passes no fence, so that the map shows what is down while a voter and every shard are.
        Ok(self.group.commit(&Command::Change(change), deadline).await?.0)
    }

    fn hear(&self, mut heartbeat: Heartbeat) -> Result<HeartbeatReply, Refusal> {
        self.note_commits(heartbeat.allegiance.commits);
        self.admission.lock().note(&heartbeat);
        self.check_leading()?;
        let era = self.group.era();
        let (me, voters) = (&self.client.identity().address, self.group.status().borrow().voters.clone());
        if voters.len() == 1 && self.read(|it| self.veterans.lock().must_wait(&heartbeat, me, &it.roster))? {
            return Err(self
                .admission
                .lock()
                .turn_away(&heartbeat.identity.address, veterans::REASON.into()));
        }
        self.read(|history| {
            let term = self.term.lock();
            let is_following =
                &|node: &Address| term.as_ref().is_some_and(|it| it.seen.report(node).is_some());
            self.admission.lock().check(&heartbeat, Log { era, history, is_following })
        })??;
        let (version, started_by) = self.read(|history| {
            (history.version, plan::started_by(&heartbeat, &history.roster, history.version))
        })?;
        let address = heartbeat.identity.address.clone();
        if heartbeat.identity.role != Role::Gateway {
            match self.callbacks.standing(&address, heartbeat.start) {
                Standing::Reached => {}
                Standing::Unknown => heartbeat.report.checkpointed = None,
                Standing::Rival => {
                    return Err(Refusal::Invalid(format!(
                        "another node answers at {address}, which this one advertises; if this machine is a \
                         clone, give it an --advertise address of its own"
                    )));
                }
            }
        }
        let is_spare = heartbeat.identity.role == Role::Log && !voters.contains(&address);
        let is_deaf = is_spare && self.callbacks.is_deaf(&address, heartbeat.start);
        let mut term = self.term.lock();
        let term = term.as_mut().ok_or_else(|| Refusal::NotReady("the leader is taking over".into()))?;
        term.seen.hear(heartbeat, started_by);
        term.seen.note_deafness(address, is_deaf);
        Ok(HeartbeatReply { version, era, trim_point: term.trim_point })
    }

    fn note_commits(&self, seen: Commits) {
        let mut commits = self.commits.lock();
        *commits = commits.merge(seen);
    }

    fn callers(&self) -> Callers {
        let (era, term) = (self.group.era(), self.term.lock());
        let heard =
            term.iter().flat_map(|term| term.seen.recent()).filter(|it| it.allegiance.era == Some(era));
        Callers {
            following: heard.map(|heartbeat| heartbeat.identity.address.clone()).collect(),
            awaiting_adoption: self.admission.lock().awaiting_adoption(era),
            commits: *self.commits.lock(),
        }
    }

    fn adopt(&self) -> Result<BTreeSet<Address>, Refusal> {
        self.check_leading()?;
        self.veterans.lock().have_spoken = true;
        self.admission.lock().adopt(self.group.era())
    }

    fn vitals(&self) -> Result<BTreeMap<Address, Vitals>, Refusal> {
        let of_node = |heard: &Heartbeat| Some((heard.identity.address.clone(), heard.vitals?));
        let all = self.term.lock().as_ref().map(|term| term.seen.recent().filter_map(of_node).collect());
        all.ok_or_else(|| self.not_leader())
    }

    async fn watch(self: Arc<Self>, request: WatchMap, _: Context) -> Result<Option<MapUpdate>, Refusal> {
        let give_up = Instant::now() + Duration::from_millis(request.wait_ms.into());
        if !self.group.status().borrow().ready {
            return Err(match self.client.another_voter() {
                Some(voter) => Refusal::NotLeader { leader: Some(voter) },
                None => Refusal::NotReady("the log node is catching up".into()),
            });
        }
        let mut applied = self.group.applied();
        loop {
            applied.mark_unchanged();
            let era = self.group.era();
            let update = self.read(|history| {
                self.is_current(&history.roster).then(|| history.update_since(request.known, era))
            });
            if let Ok(Some(Some(update))) = update {
                return Ok(Some(update));
            }
            if !matches!(timeout_at(give_up, applied.changed()).await, Ok(Ok(()))) {
                return update?.ok_or_else(|| Refusal::NotReady("the log node has just started".into()));
            }
        }
    }

    async fn init(self: Arc<Self>, request: InitCluster, context: Context) -> Result<InitOutcome, Refusal> {
        admin::check_settings(&request.settings).map_err(Refusal::Invalid)?;
        self.check_leading()?;
        let init = Command::InitAt(request, self.client.env().program().newest);
        if self.group.commit(&init, context.deadline).await?.0 {
            return Ok(InitOutcome::Created);
        }
        self.read(|history| InitOutcome::AlreadyExists(history.roster.settings.clone()))
    }

    /// Goes through the log even if nothing changes, so that the reply lacks no key that was saved before.
    async fn complete_ring(
        self: Arc<Self>,
        request: CompleteRing,
        context: Context,
    ) -> Result<Vec<ReceiptKey>, Refusal> {
        self.check_leading()?;
        self.read(|_| ())?;
        self.group.propose(&Command::CompleteRing(request), context.deadline).await?;
        self.read(|history| history.ring.0.clone())
    }

    async fn administer(self: Arc<Self>, request: Administer, context: Context) -> Result<(), Refusal> {
        self.obey(context, |roster, seen| plan::administer(roster, seen, &request.address, request.action))
            .await
    }

    async fn await_shards(self: Arc<Self>, request: AwaitShards, context: Context) -> Result<(), Refusal> {
        self.obey(context, |roster, _| {
            request.0.iter().for_each(|shard| roster.await_shard(shard));
            Ok(())
        })
        .await
    }

    fn check_heard_all(&self) -> Result<(), Refusal> {
        self.check_leading()?;
        let roster = self.read(|history| history.roster.clone())?;
        if !self.term.lock().as_ref().is_some_and(|term| term.seen.has_heard_all(&roster)) {
            return Err(Refusal::NotReady("waiting for the nodes to report".into()));
        }
        Ok(())
    }

    async fn begin_split(self: Arc<Self>, request: BeginSplit, context: Context) -> Result<(), Refusal> {
        self.check_heard_all()?;
        if self.read(|history| history.level.rules < history.level.spoken)? {
            return Err(Refusal::Invalid("an upgrade is being finished; wait for its end".into()));
        }
        self.obey(context, |roster, _| plan::splits::begin(roster, request.partitions)).await
    }

    async fn cancel_split(self: Arc<Self>, request: CancelSplit, context: Context) -> Result<(), Refusal> {
        self.check_heard_all()?;
        if request.is_repeated && !self.read(History::has_recovered_splits)? {
            return Err(Refusal::Invalid("the split was begun after the recovery".into()));
        }
        self.obey(context, |roster, seen| plan::splits::cancel(roster, seen, request.partitions)).await
    }

    async fn set_voter_count(
        self: Arc<Self>,
        request: SetVoterCount,
        context: Context,
    ) -> Result<(), Refusal> {
        self.obey(context, |roster, _| plan::set_voter_count(roster, request.0.into())).await
    }

    /// Saves an operator's edit of the roster, unless the edit gives a reason against it.
    async fn obey(
        &self,
        context: Context,
        edit: impl Fn(&mut Roster, &plan::Observations) -> Result<(), String>,
    ) -> Result<(), Refusal> {
        self.check_leading()?;
        let decide = |roster: &Roster| {
            let mut next = roster.clone();
            let term = self.term.lock();
            let nothing = plan::Observations::default();
            let seen = term.as_ref().map_or(&nothing, |term| &term.seen);
            edit(&mut next, seen).map_err(Refusal::Invalid)?;
            Ok(next)
        };
        while !self.change(context.deadline, decide).await? {}
        Ok(())
    }
}
