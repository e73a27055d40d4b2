//! One call to a partition, which may take several of its replicas to answer.
//!
//! Every attempt sends the same request, naming the same commits, so it never matters whose reply is used.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};
use tidemark_core::Commits;
use tidemark_rpc::{CallError, LinkError};
use tidemark_wire::{Call, Refusal, shard::Addressed};
use tokio::time::{Instant, timeout_at};

use super::{Replica, Shards, rotation::commits_behind};

/// How often a waiting call looks at whether to ask another replica too.
const CHECK_EVERY: Duration = Duration::from_millis(25);
/// A call is late once it has taken this many times what another replica usually needs. Under load that grows
/// with the queues, where a second call would only lengthen them.
const LATE_AFTER_LATENCIES: u32 = 4;
/// A replica that has left the rotation since a call was sent can most likely answer it, and has this long.
const LAGGARD_PATIENCE: Duration = Duration::from_millis(75);
/// A wave's own replica is kept until it looks this much slower than another, since calls that go together
/// share packets.
const LOYALTY: f32 = 1.25;

/// How soon a call should be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// At once, with no turn on a search thread. It is hedged when it is late.
    Lookup,
    /// Within milliseconds of its turn. It goes where the queue is shortest, and is hedged when it is late.
    Quick,
    /// Its own work may take long, so it is hedged only when its replica is seen to be unwell.
    Slow,
}

impl Pace {
    /// The pace of the look-ups that go with work of this pace.
    pub fn for_lookups(self) -> Self {
        if self == Self::Slow { self } else { Self::Lookup }
    }
}

/// Why one more replica should be asked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// The last one is slow or busy.
    Hedge,
    /// The last one has failed, fallen behind or gone silent.
    Replacement,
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
    /// Asks `usual` or a better placed replica, and further ones if that fails or is late. The request needs `at`.
    pub async fn call<C: Call>(
        &self,
        partition: u16,
        usual: Option<&Arc<Replica>>,
        at: Commits,
        request: &Addressed<C>,
        pace: Pace,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        self.hedges.earn();
        let sent = Instant::now();
        let sound = self.best_placed(partition, usual, at, pace);
        let Some(first) = sound.or_else(|| self.next_replica(partition, &[])) else {
            return Err(CallError::Unreachable(LinkError::Io("no replica is up and ready".into())));
        };
        let mut attempt = pin!(self.attempt(&first, request, pace, deadline));
        // Nearly every call ends here, having allocated nothing.
        let attempt = match timeout_at(sent + CHECK_EVERY, &mut attempt).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(error)) => ready(Err(error)).boxed(),
            Err(_) => attempt.boxed(),
        };
        Box::pin(self.persist((first.clone(), sent), attempt, request, pace, deadline)).await
    }

    /// Carries on with a call whose first attempt has failed or is late.
    async fn persist<'a, C: Call>(
        &'a self,
        (mut latest, mut sent): (Arc<Replica>, Instant),
        first: BoxFuture<'a, Result<C::Reply, CallError>>,
        request: &'a Addressed<C>,
        pace: Pace,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        let mut attempts = FuturesUnordered::from_iter([first]);
        let mut asked = vec![latest.clone()];
        let mut failure = None;
        let mut next_check = sent + CHECK_EVERY;
        loop {
            let need = match timeout_at(next_check, attempts.next()).await {
                Ok(Some(Ok(reply))) => return Ok(reply),
                Ok(Some(Err(error @ CallError::Refused(Refusal::Invalid(_))))) => return Err(error),
                Ok(Some(Err(error))) => {
                    let overloaded = matches!(error, CallError::Refused(Refusal::Overloaded));
                    failure = failure.into_iter().chain([error]).max_by_key(weight);
                    match (attempts.is_empty(), overloaded) {
                        (false, _) => continue,
                        (true, true) => Need::Hedge,
                        (true, false) => Need::Replacement,
                    }
                }
                Ok(None) => return Err(failure.expect("every attempt has failed")),
                Err(_) => {
                    let now = Instant::now();
                    next_check = now + CHECK_EVERY;
                    let Some(other) = self.next_replica(latest.partition, &asked) else { continue };
                    let (standing, waited) = (latest.standing(now), now - sent);
                    let late = waited >= other.standing(now).latency * LATE_AFTER_LATENCIES;
                    let lags = !standing.in_rotation && (late || waited >= LAGGARD_PATIENCE);
                    if !standing.is_ready() || standing.silent || lags {
                        Need::Replacement
                    } else if pace != Pace::Slow && asked.len() == 1 && late {
                        Need::Hedge
                    } else {
                        continue;
                    }
                }
            };
            let next = self.next_replica(latest.partition, &asked).filter(|_| Instant::now() < deadline);
            if let Some(next) = next.filter(|_| need == Need::Replacement || self.hedges.spend()) {
                self.metrics.count_extra_call(if attempts.is_empty() { "retry" } else { "hedge" });
                (latest, sent) = (next.clone(), Instant::now());
                asked.push(next.clone());
                attempts.push(async move { self.attempt(&next, request, pace, deadline).await }.boxed());
            }
        }
    }

    /// The sound replica that should answer soonest. Choosing for each call, not for each wave, keeps the queues
    /// level, which is what lets the cores fill before the latency climbs. A session may be ahead of the
    /// watermark, so having the commits comes first.
    fn best_placed(
        &self,
        partition: u16,
        usual: Option<&Arc<Replica>>,
        at: Commits,
        pace: Pace,
    ) -> Option<Arc<Replica>> {
        let (replicas, now) = (self.replicas.load(), Instant::now());
        let loyalty = if pace == Pace::Quick { LOYALTY } else { f32::INFINITY };
        let choices = replicas[usize::from(partition)].iter().filter_map(|replica| {
            let (applied, cost) = replica.offer(now)?;
            let is_usual = usual.is_some_and(|usual| Arc::ptr_eq(usual, replica));
            Some((commits_behind(&applied, &at), if is_usual { cost / loyalty } else { cost }, replica))
        });
        choices.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., replica)| replica.clone())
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
        replica: &Replica,
        request: &Addressed<C>,
        pace: Pace,
        deadline: Instant,
    ) -> Result<C::Reply, CallError> {
        if pace != Pace::Slow {
            replica.expect_answer();
        }
        let _timed = (pace == Pace::Quick).then(|| replica.time_call());
        let answer = self.rpc.call(&replica.address, request, deadline).await;
        let answer = answer.inspect_err(|error| replica.note_error(error))?;
        replica.note_answer(answer.applied);
        Ok(answer.reply)
    }
}
