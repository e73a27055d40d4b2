//! Passing the barrier: ask every voter, and stop at the first answers that settle all three indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tidemark_core::{PerIndex, ReadTerms};
use tidemark_rpc::Rpc;
use tidemark_wire::Address;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Knowledge, Passed, rule};
use crate::{
    BarrierError,
    contact::HAIL_INTERVAL,
    messages::{Answer, Ask, Hail},
};

/// How soon a node that was down or recovering is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// How long the known voters have before the seeds are asked too, in case all were replaced.
const PATIENCE: Duration = Duration::from_millis(100);

/// A client of the barrier. Clones share what they learn of the voters.
#[derive(Clone)]
pub struct Barrier {
    rpc: Rpc,
    seeds: Arc<Mutex<Vec<Address>>>,
    /// As of the last pass.
    voters: Arc<Mutex<BTreeSet<Address>>>,
}

impl Barrier {
    /// `seeds` are log nodes. One that is a voter is enough to find the rest.
    pub fn start(rpc: Rpc, seeds: Vec<Address>) -> Self {
        let voters = Arc::new(Mutex::new(seeds.iter().cloned().collect()));
        Self { rpc, voters, seeds: Arc::new(Mutex::new(seeds)) }
    }

    /// Replaces the nodes that are asked when the known voters don't answer.
    pub fn set_seeds(&self, seeds: Vec<Address>) {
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

    /// Asks at once, with one call to each voter. The result serves every request that arrived before this
    /// call, so a busy caller should share it among them. Passes may overlap.
    pub async fn pass_now(&self, deadline: Instant) -> Result<Arc<Passed>, BarrierError> {
        let started = Instant::now();
        let ask = |node: Address, not_before: Option<Instant>| async move {
            if let Some(instant) = not_before {
                sleep_until(instant).await;
            }
            (self.rpc.call(&node, &Ask, deadline).await.ok(), node)
        };
        let (mut asked, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
        let mut to_ask = self.voters.lock().clone();
        let mut answers = BTreeMap::new();
        let mut wake = started + PATIENCE;
        loop {
            let unsettled = match self.conclude(&answers, started) {
                Ok(passed) => return Ok(Arc::new(passed)),
                Err(unsettled) => unsettled,
            };
            if Instant::now() >= deadline {
                return Err(unsettled);
            }
            if Instant::now() >= wake {
                to_ask.extend(self.seeds.lock().iter().cloned());
                wake = Instant::now() + PATIENCE;
            }
            let fresh = std::mem::take(&mut to_ask).into_iter().filter(|node| asked.insert(node.clone()));
            calls.extend(fresh.map(|node| ask(node, None)));
            match timeout_at(wake.min(deadline), calls.next()).await {
                Ok(Some((answer, node))) => {
                    calls.push(ask(node.clone(), Some(Instant::now() + RETRY_PAUSE)));
                    if let Some(answer) = answer {
                        let rosters = answer.indexes.values().flatten().map(|known| &known.roster);
                        to_ask.extend(rosters.flat_map(|roster| roster.halves.iter().flatten()).cloned());
                        answers.insert(node, answer);
                    }
                }
                Ok(None) => sleep_until(wake.min(deadline)).await,
                Err(_) => {}
            }
        }
    }

    fn conclude(
        &self,
        answers: &BTreeMap<Address, Answer>,
        started: Instant,
    ) -> Result<Passed, BarrierError> {
        let claims = || answers.values().flat_map(|answer| &answer.claims);
        let counts = |(node, known): &(&Address, &Knowledge)| {
            !known.terms.is_interrupted
                && claims().all(|(address, claim)| address != *node || *claim <= known.claim)
        };
        let settled = PerIndex::try_from_fn(|index| {
            let known =
                answers.iter().filter_map(|(node, answer)| Some((node, answer.indexes[index].as_ref()?)));
            rule::settle(&known.filter(counts).collect::<Vec<_>>()).ok_or(BarrierError { index })
        })?;
        let voters: BTreeSet<_> = settled.values().flat_map(|(_, known)| known.roster.voters()).collect();
        let clocks = voters.iter().filter_map(|voter| Some(answers.get(voter)?.clock)).collect();
        *self.voters.lock() = voters;
        let era = settled.values().map(|(_, known)| known.lineage.era).sum();
        Ok(Passed {
            stamps: settled.map(|(_, known)| known.stamp),
            allowances: PerIndex::from_fn(|index| answers[settled[index].0].allowances[index].clone()),
            terms: ReadTerms::of_all(PerIndex::from_fn(|index| &settled[index].1.terms), era),
            ceiling: settled.map(|(_, known)| known.ceiling),
            sources: settled.map(|(source, _)| Address::clone(source)),
            leaders: settled.map(|(_, known)| known.leader.clone()),
            clocks,
            started,
        })
    }
}
