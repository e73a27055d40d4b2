//! One call to a partition, which may take several of its replicas to answer.
//!
//! Every attempt sends the same request, naming the same commits, so it never matters whose reply is used.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tidemark_rpc::{CallError, LinkError};
use tidemark_wire::{Call, Refusal, shard::Addressed};
use tokio::time::{Instant, timeout};

use super::{Replica, Shards};

/// How often a waiting call looks at whether to ask another replica too.
const CHECK_EVERY: Duration = Duration::from_millis(25);
/// A call to a sound replica is hedged once it has taken this many times that replica's usual latency...
const HEDGE_AFTER_LATENCIES: u32 = 4;
/// ...or this long.
const HEDGE_AFTER_AT_MOST: Duration = Duration::from_millis(75);

/// How soon a call should be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Within milliseconds. It is timed, to compare replicas, and hedged when it is late.
    Quick,
    /// Its own work may take long, so it is hedged only when its replica is seen to be unwell.
    Slow,
}

/// Bounds the extra calls caused by slowness, which under overload would only add to it. Calls that
/// replace those to a silent, lagging or dead replica are free.
#[derive(Default)]
pub struct HedgeBudget {
    /// In calls: each ordinary one pays back one.
    spent: AtomicI64,
}

impl HedgeBudget {
    /// One hedge for this many calls, in the long run.
    const PRICE: i64 = 100;
    /// Covers the calls that a busy gateway sends to a replica before noticing that it is slow.
    const BURST: i64 = 256 * Self::PRICE;

    fn earn(&self) {
        if self.spent.load(Relaxed) > 0 {
            self.spent.fetch_sub(1, Relaxed);
        }
    }

    fn spend(&self) -> bool {
        let pay = |spent| (spent < Self::BURST).then_some(spent + Self::PRICE);
        self.spent.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }
}

/// Which error to report when replicas give different ones: the higher.
fn weight(error: &CallError) -> u8 {
    match error {
        CallError::Unreachable(_) => 0,
        CallError::Timeout => 1,
        CallError::Refused(Refusal::Overloaded) => 3,
        CallError::Refused(Refusal::Expired { .. }) => 4,
        CallError::Refused(_) => 2,
    }
}

impl Shards {
    /// Asks `first`, and further replicas of the partition if that one fails or is late.
    pub async fn call<C: Call>(
        &self,
        partition: u16,
        first: Option<&Arc<Replica>>,
        request: &Addressed<C>,
        pace: Pace,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        self.hedges.earn();
        let mut sent = Instant::now();
        let mut failure = CallError::Unreachable(LinkError::Io("no replica is up and ready".into()));
        let first = first.filter(|replica| replica.standing(sent).is_sound()).cloned();
        let Some(mut latest) = first.or_else(|| self.next_replica(partition, &[])) else {
            return Err(failure);
        };
        let mut asked = Vec::new();
        let mut attempts = FuturesUnordered::new();
        attempts.push(self.attempt(latest.clone(), request, pace, deadline));
        loop {
            // `None`: keep waiting. Otherwise whether asking one more replica takes from the budget.
            let charged = match timeout(CHECK_EVERY, attempts.next()).await {
                Ok(Some(Ok(reply))) => return Ok(reply),
                Ok(Some(Err(error @ CallError::Refused(Refusal::Invalid(_))))) => return Err(error),
                Ok(Some(Err(error))) => {
                    let overloaded = matches!(error, CallError::Refused(Refusal::Overloaded));
                    failure = std::cmp::max_by_key(failure, error, weight);
                    attempts.is_empty().then_some(overloaded)
                }
                Ok(None) => return Err(failure),
                Err(_) => {
                    let standing = latest.standing(Instant::now());
                    let patience = (standing.latency * HEDGE_AFTER_LATENCIES).min(HEDGE_AFTER_AT_MOST);
                    let late = pace == Pace::Quick && asked.is_empty() && sent.elapsed() >= patience;
                    if standing.is_sound() { late.then_some(true) } else { Some(false) }
                }
            };
            let Some(charged) = charged.filter(|_| Instant::now() < deadline) else { continue };
            asked.push(latest.clone());
            match self.next_replica(partition, &asked).filter(|_| !charged || self.hedges.spend()) {
                Some(next) => {
                    self.metrics.count_extra_call(if attempts.is_empty() { "retry" } else { "hedge" });
                    attempts.push(self.attempt(next.clone(), request, pace, deadline));
                    (latest, sent) = (next, Instant::now());
                }
                None => drop(asked.pop()),
            }
        }
    }

    /// The most promising ready replica that has not been asked.
    fn next_replica(&self, partition: u16, asked: &[Arc<Replica>]) -> Option<Arc<Replica>> {
        let (replicas, now) = (self.replicas.load(), Instant::now());
        let promising = (replicas[usize::from(partition)].iter())
            .filter(|replica| !asked.iter().any(|other| Arc::ptr_eq(other, replica)))
            .map(|replica| (replica, replica.standing(now)))
            .filter(|(_, standing)| standing.is_ready())
            .max_by_key(|(_, standing)| (!standing.silent, standing.in_rotation, standing.weight as u64));
        promising.map(|(replica, _)| replica.clone())
    }

    async fn attempt<C: Call>(
        &self,
        replica: Arc<Replica>,
        request: &Addressed<C>,
        pace: Pace,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        let _timed = (pace == Pace::Quick).then(|| replica.time_call());
        let answer = self.rpc.call(&replica.address, request, deadline).await;
        let answer = answer.inspect_err(|error| replica.note_error(error))?;
        replica.note_answer(answer.applied);
        Ok(answer.reply)
    }
}
