//! Passing the barrier: ask every voter, and stop at the first answers that settle all three indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidemark_core::{Index, PerIndex, ReadTerms};
use tidemark_rpc::Rpc;
use tidemark_wire::Address;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Knowledge, Mandate, Passed, SeenRosters, rule};
use crate::{
    BarrierError, FollowedEra,
    contact::HAIL_INTERVAL,
    messages::{Answer, Ask, Hail, Remind},
    roster::is_majority,
};

/// How soon a node that was down or recovering is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// How soon a node that has answered for every index is asked again. Barriers overlap while they are slow, so asking
/// sooner would add to the congestion that slows them.
const REFRESH_PAUSE: Duration = Duration::from_millis(400);

/// How long the known voters have before the seeds are asked too, in case all were replaced.
const PATIENCE: Duration = Duration::from_millis(100);

/// After this long without a barrier, most of the seeds get [`PATIENCE`] to answer the next.
const VOTERS_FRESH_FOR: Duration = Duration::from_millis(500);

type Answers = BTreeMap<Address, Answer>;

/// The answer furthest along that any barrier has settled on, and when one last settled.
type Furthest = Option<(Knowledge, Instant)>;

/// A client of the barrier. Clones share what they learn of the voters.
#[derive(Clone)]
pub struct Barrier {
    rpc: Rpc,
    seeds: Arc<Mutex<Vec<Address>>>,
    /// As of the last pass.
    voters: Arc<Mutex<BTreeSet<Address>>>,
    furthest: Arc<Mutex<PerIndex<Furthest>>>,
    seen: Arc<Mutex<SeenRosters>>,
    followed: Arc<Mutex<FollowedEra>>,
}

impl Barrier {
    /// `seeds` are log nodes. One that is a voter is enough to find the rest.
    pub fn start(rpc: Rpc, seeds: Vec<Address>) -> Self {
        let voters = Arc::new(Mutex::new(seeds.iter().cloned().collect()));
        Self {
            rpc,
            voters,
            seeds: Arc::new(Mutex::new(seeds)),
            furthest: Arc::default(),
            seen: Arc::default(),
            followed: Arc::default(),
        }
    }

    /// Passes over the nodes of any other era.
    pub fn follow(&self, era: FollowedEra) {
        *self.followed.lock() = era;
    }

    pub fn followed_era(&self) -> Option<u64> {
        self.followed.lock().get()
    }

    /// Replaces the nodes that are asked when the known voters don't answer.
    pub fn set_seeds(&self, seeds: Vec<Address>) {
        // The first seeds only stood in for the voters, and one of them may lead a log of its own.
        if self.furthest.lock().values().all(Option::is_none) {
            *self.voters.lock() = seeds.iter().cloned().collect();
        }
        *self.seeds.lock() = seeds;
    }

    /// Shows the voters which of them a gateway can reach, so that one of those leads. It never returns.
    pub async fn hail_voters(self) {
        let mut answered = BTreeSet::new();
        loop {
            let (voters, deadline) = (self.voters.lock().clone(), Instant::now() + HAIL_INTERVAL);
            let hail = async |voter: Address| {
                let request = Hail { last_was_answered: answered.contains(&voter) };
                self.rpc.call(&voter, &request, deadline).await.ok().map(|()| voter)
            };
            answered = join_all(voters.into_iter().map(hail)).await.into_iter().flatten().collect();
            sleep_until(deadline).await;
        }
    }

    pub fn seen_rosters(&self) -> SeenRosters {
        self.seen.lock().clone()
    }

    /// Goes on as if this client had seen these rosters too.
    pub fn recall(&self, rosters: &SeenRosters) {
        let own = &mut self.seen.lock().0;
        for (index, seen) in rosters.0.iter() {
            seen.clone().into_iter().for_each(|seen| seen.note_in(&mut own[index]));
        }
    }

    /// A client that shares the rosters which this one has seen, but does not know how long the logs were.
    pub fn afresh(&self, seeds: Vec<Address>) -> Self {
        Self {
            seen: self.seen.clone(),
            followed: self.followed.clone(),
            ..Self::start(self.rpc.clone(), seeds)
        }
    }

    /// Goes on as if this client had seen nothing, since the history that it followed is lost.
    pub fn forget(&self) {
        let mut furthest = self.furthest.lock();
        *self.seen.lock() = SeenRosters::default();
        *furthest = PerIndex::default();
    }

    /// Tells the voters of the latest rosters, in case one of them has a disk from when it voted alone.
    pub async fn remind(&self, deadline: Instant) {
        let request = &Remind(self.seen_rosters());
        let voters =
            BTreeSet::from_iter(request.0.0.values().flatten().flat_map(|seen| seen.roster.voters()));
        join_all(voters.iter().map(|voter| self.rpc.call(voter, request, deadline))).await;
    }

    /// What a leader of `index` must have, by the barriers so far, and when the latest of them ended.
    pub fn mandate(&self, index: Index) -> Option<(Mandate, Instant)> {
        self.furthest.lock()[index].as_ref().map(|(known, settled)| (known.mandate(), *settled))
    }

    /// The furthest commits that the barriers so far have settled on.
    pub fn commits(&self) -> tidemark_core::Commits {
        self.furthest.lock().map(|it| it.as_ref().map(|(known, _)| known.stamp.commit).unwrap_or_default())
    }

    /// Brings [`Self::mandate`] up to date. The other indexes need not work.
    pub async fn renew_mandate(&self, index: Index, deadline: Instant) -> Result<(), BarrierError> {
        let (_, settled) = self.gather(index, deadline, |answers| self.settle(answers, index)).await?;
        *self.voters.lock() = settled.roster.voters();
        Ok(())
    }

    /// Asks at once, with one call to each voter. The result serves every request that arrived before this
    /// call, so a busy caller should share it among them. Passes may overlap.
    pub async fn pass_now(&self, deadline: Instant) -> Result<Arc<Passed>, BarrierError> {
        let started = Instant::now();
        self.gather(Index::Keyword, deadline, |answers| self.conclude(answers, started)).await.map(Arc::new)
    }

    /// Asks until the answers are enough for `conclude`, which settles `index` if no other.
    async fn gather<T>(
        &self,
        index: Index,
        deadline: Instant,
        conclude: impl Fn(&Answers) -> Result<T, BarrierError>,
    ) -> Result<T, BarrierError> {
        let ask = |node: Address, not_before: Option<Instant>| async move {
            if let Some(instant) = not_before {
                sleep_until(instant).await;
            }
            let answer = self.rpc.call(&node, &Ask, deadline).await.ok();
            (answer.filter(|answer| self.followed.lock().heeds(answer.era)), node)
        };
        let (mut asked, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        let mut to_ask = self.voters.lock().clone();
        // The voters may have changed unseen, and the first to answer may be a former sole voter with an old disk.
        let is_fresh = self.mandate(index).is_some_and(|(_, settled)| settled.elapsed() < VOTERS_FRESH_FOR);
        let mut awaited =
            if is_fresh { BTreeSet::new() } else { self.seeds.lock().iter().cloned().collect() };
        to_ask.extend(awaited.iter().cloned());
        let (mut answers, mut heard) = (Answers::new(), BTreeSet::new());
        let mut wake = Instant::now() + PATIENCE;
        loop {
            if Instant::now() >= wake.min(deadline) {
                to_ask.extend(self.seeds.lock().iter().cloned());
                awaited.clear();
                wake = Instant::now() + PATIENCE;
            }
            if awaited.is_empty() || is_majority(&awaited, |seed| heard.contains(seed)) {
                let outcome = conclude(&answers);
                if outcome.is_ok() || Instant::now() >= deadline {
                    return outcome;
                }
            }
            let fresh = std::mem::take(&mut to_ask).into_iter().filter(|node| asked.insert(node.clone()));
            calls.extend(fresh.map(|node| ask(node, None)));
            match timeout_at(wake.min(deadline), calls.next()).await {
                Ok(Some((answer, node))) => {
                    let is_whole = answer.as_ref().is_some_and(|it| it.indexes.values().all(Option::is_some));
                    let pause = if is_whole { REFRESH_PAUSE } else { RETRY_PAUSE };
                    calls.push(ask(node.clone(), Some(Instant::now() + pause)));
                    if let Some(answer) = answer {
                        let rosters = answer.indexes.values().flatten().map(|known| &known.roster);
                        to_ask.extend(rosters.flat_map(|roster| roster.halves.iter().flatten()).cloned());
                        heard.insert(node.clone());
                        answers.insert(node, answer);
                    }
                }
                Ok(None) => sleep_until(wake.min(deadline)).await,
                Err(_) => {}
            }
        }
    }

    fn settle(&self, answers: &Answers, index: Index) -> Result<(Address, Knowledge), BarrierError> {
        let claims = || answers.values().flat_map(|answer| &answer.claims);
        let counts = |(node, known): &(&Address, &Knowledge)| {
            self.rpc.cluster().is_none_or(|cluster| cluster == known.lineage.cluster)
                && claims().all(|(address, claim)| address != *node || *claim <= known.claim)
        };
        // The node may have changed its era since they came.
        let heeded = answers.iter().filter(|(_, answer)| self.followed.lock().heeds(answer.era));
        let known = heeded.filter_map(|(node, answer)| Some((node, answer.indexes[index].as_ref()?)));
        let furthest = &mut self.furthest.lock()[index];
        let latest = &mut self.seen.lock().0[index];
        let (source, settled) = rule::settle(&Vec::from_iter(known.filter(counts)), latest.as_ref())
            .ok_or(BarrierError { index })?;
        settled.seen_roster().note_in(latest);
        let further = furthest.take().map(|(known, _)| known).filter(|it| it.mandate() > settled.mandate());
        *furthest = Some((further.unwrap_or_else(|| settled.clone()), Instant::now()));
        Ok((source.clone(), settled))
    }

    fn conclude(&self, answers: &Answers, started: Instant) -> Result<Passed, BarrierError> {
        let settled = PerIndex::try_from_fn(|index| {
            let (source, known) = self.settle(answers, index)?;
            if known.terms.is_interrupted { Err(BarrierError { index }) } else { Ok((source, known)) }
        })?;
        let voters: BTreeSet<_> = settled.values().flat_map(|(_, known)| known.roster.voters()).collect();
        let clocks = voters.iter().filter_map(|voter| Some(answers.get(voter)?.clock)).collect();
        *self.voters.lock() = voters;
        let era = settled.values().map(|(_, known)| known.lineage.era).sum();
        Ok(Passed {
            stamps: settled.map(|(_, known)| known.stamp),
            allowances: PerIndex::from_fn(|index| answers[&settled[index].0].allowances[index].clone()),
            terms: ReadTerms::of_all(PerIndex::from_fn(|index| &settled[index].1.terms), era),
            last_before_walls: settled.map(|(_, known)| known.terms.last_before_walls()),
            ceiling: settled.map(|(_, known)| known.ceiling),
            heard_leader: PerIndex::from_fn(|index| heard_leader(answers, index)),
            sources: settled.map(|(source, _)| Address::clone(source)),
            leaders: settled.map(|(_, known)| known.leader.clone()),
            clocks,
            started,
        })
    }
}

/// Every answer must name it: a deposed leader may still name itself, but a quorum has a voter that knows better.
fn heard_leader(answers: &Answers, index: Index) -> bool {
    let known = || answers.iter().filter_map(|(node, answer)| Some((node, answer.indexes[index].as_ref()?)));
    known().any(|(node, _)| known().all(|(_, other)| other.leader.as_ref() == Some(node)))
}
