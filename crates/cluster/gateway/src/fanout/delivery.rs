//! The one loop that sees calls answered: it sends them in batches, and sends again only what is unanswered.
//!
//! Every attempt at a call sends the same bytes, naming the same commits, so it never matters whose reply is used.
//! A call is never repeated for being slow work, since a shard that is working says so, but only for being on a slow machine.

use std::{
    future::poll_fn,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use tidemark_core::Commits;
use tidemark_rpc::{CallError, LinkError, Parts};
use tidemark_wire::{
    Link, Refusal,
    shard::{Addressed, ShardCall, Slice},
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};

use super::{
    replica::{Replica, Replicas, Standing},
    rotation::commits_behind,
    shards::Shards,
    survey::shortest_wait,
};

/// Over twice the time between a working shard's slices. A search can lose this much and still end within 200 ms.
const SILENCE: Duration = Duration::from_millis(55);
/// A batch is hedged if it has waited this long for commits, or another replica's queue is this much shorter.
const LATE: Duration = Duration::from_millis(25);
/// A replica that takes this many times as long over each search has lost most of its cores. Another soon overtakes it.
const SLOWER: u32 = 2;
/// Delays that differ by less than this are equal, so that gateways with the same figures choose differently.
const DELAY_NOISE: Duration = Duration::from_millis(2);
/// A convoy's later rounds find some caches warm on its first replica, and leave that only for one that is this much sooner.
const WARMTH: Duration = Duration::from_millis(10);

/// One call to one partition.
pub struct Errand {
    partition: u16,
    method: Method,
    /// The commits that the replica must have applied.
    at: Commits,
    call: Bytes,
    deadline: Instant,
    answer: oneshot::Sender<Result<Bytes, CallError>>,
    expired: Arc<OnceLock<CallError>>,
}

/// The caller's end of an errand. Dropping it gives the call up.
pub struct Awaited {
    answer: oneshot::Receiver<Result<Bytes, CallError>>,
    /// A replica's word that a commit has expired. It stands if the others say nothing in time, as one that lags may.
    expired: Arc<OnceLock<CallError>>,
}

impl Awaited {
    pub async fn until(self, deadline: Instant) -> Result<Bytes, CallError> {
        let answer = timeout_at(deadline, self.answer).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| Err(self.expired.get().cloned().unwrap_or(CallError::Timeout)))
    }
}

/// What is left of a call's type once it is encoded.
#[derive(Clone, Copy)]
struct Method {
    number: u16,
    link: Link,
    send: SendBatch,
}

type SendBatch = fn(&Shards, &Replica, Vec<Bytes>, Duration, Instant) -> Result<Parts<Slice>, CallError>;

impl Errand {
    /// `call` is an encoded `Guarded<C>`.
    pub fn new<C: ShardCall>(partition: u16, at: Commits, call: Bytes, deadline: Instant) -> (Self, Awaited) {
        let send: SendBatch = |shards, replica, calls, patience, deadline| {
            let batch = Addressed::<C>::new(replica.slots, calls).with_patience(patience).in_era(shards.era);
            shards.rpc.call_in_parts(&replica.address, &batch, deadline)
        };
        let (method, (answer, answered)) =
            (Method { number: C::METHOD, link: C::LINK, send }, oneshot::channel());
        let awaited = Awaited { answer: answered, expired: Arc::default() };
        (Self { partition, method, at, call, deadline, answer, expired: awaited.expired.clone() }, awaited)
    }

    /// Calls with large replies gain nothing from company.
    pub fn goes_alone(&self) -> bool {
        self.method.link != Link::Search
    }
}

/// A call that is not answered yet.
struct Open {
    errand: Errand,
    /// Places among the partition's replicas, in the order asked.
    asked: Vec<usize>,
    /// How many of those still owe an answer.
    owing: usize,
    failure: Option<CallError>,
}

/// One batch at one replica. Dropping it cancels what is left of it.
struct Attempt {
    replica: Arc<Replica>,
    place: usize,
    link: Link,
    /// For each call of the batch, its number, until it is answered.
    owed: Vec<Option<usize>>,
    slices: Parts<Slice>,
    sent: Instant,
    heard: Option<Instant>,
    is_behind: bool,
    /// It is behind although it has applied the commits of all these calls.
    lacks_seals: bool,
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.replica.note_settled(self.owed.iter().flatten().count());
    }
}

/// Why a call should go to one more replica.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// The last one is only busy or late, so this draws on the budget for hedges.
    Hedge,
    /// There was none, or it has refused, failed, fallen behind or gone silent.
    Replica,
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

/// The calls of one convoy.
pub struct Delivery {
    shards: Arc<Shards>,
    replicas: Arc<Replicas>,
    /// The wave's pace. An answer waits that long at most to share a message.
    pace: Duration,
    /// For each partition, the replica chosen for the last round.
    usual: Vec<Option<usize>>,
    /// By number; `None` once settled.
    calls: Vec<Option<Open>>,
    /// The calls to send next.
    due: Vec<(usize, Need)>,
    attempts: Vec<Attempt>,
}

impl Delivery {
    /// `replicas` are those of the wave's survey, by whose partitions its requests number their calls.
    pub fn new(shards: Arc<Shards>, replicas: Arc<Replicas>, pace: Duration) -> Self {
        let usual = vec![None; replicas.len()];
        Self { shards, replicas, pace, usual, calls: Vec::new(), due: Vec::new(), attempts: Vec::new() }
    }

    pub fn send(&mut self, errands: Vec<Errand>) {
        self.shards.hedges.earn(errands.len());
        for errand in errands {
            self.due.push((self.calls.len(), Need::Replica));
            self.calls.push(Some(Open { errand, asked: Vec::new(), owing: 0, failure: None }));
        }
        self.dispatch();
    }

    /// Hands out answers as they arrive, and retries what is refused. It never ends, and may be dropped at any time.
    pub async fn receive(&mut self) {
        poll_fn(|context| {
            loop {
                self.take_slices(context);
                if self.due.is_empty() {
                    return Poll::Pending;
                }
                self.dispatch();
            }
        })
        .await
    }

    /// Cancels batches that nobody waits for, and looks for other replicas for those in trouble.
    pub fn check(&mut self) {
        for call in &mut self.calls {
            call.take_if(|call| call.errand.answer.is_closed());
        }
        self.attempts
            .retain(|attempt| attempt.owed.iter().flatten().any(|&number| self.calls[number].is_some()));
        for attempt in &self.attempts {
            let Some(need) = self.trouble(attempt) else { continue };
            let replicas = &self.replicas[usize::from(attempt.replica.partition)];
            let standings = Vec::from_iter(replicas.iter().map(|replica| replica.standing()));
            // A session that is ahead of them all would only wait elsewhere too.
            let is_early = |call: &Open| {
                let lacks = |it: &Standing| !it.is_sound() || !it.applied.reaches(&call.errand.at);
                attempt.is_behind && standings[attempt.place].is_sound() && standings.iter().all(lacks)
            };
            let waits_here = |call: &Open| {
                call.asked.last() == Some(&attempt.place)
                    && (need == Need::Replica || call.asked.len() == 1)
                    && !is_early(call)
            };
            let numbers =
                attempt.owed.iter().flatten().filter(|&&n| self.calls[n].as_ref().is_some_and(waits_here));
            self.due.extend(numbers.map(|&number| (number, need)));
        }
        self.dispatch();
    }

    fn trouble(&self, attempt: &Attempt) -> Option<Need> {
        let Attempt { replica, link, sent, heard, is_behind, .. } = attempt;
        if sent.elapsed() < LATE {
            return None;
        }
        let standing = replica.standing();
        let is_long_ago = |moment: Instant| moment.elapsed() >= SILENCE + standing.transit;
        let is_quiet = *link == Link::Search
            && is_long_ago(heard.unwrap_or(*sent))
            && !self.shards.rpc.is_receiving(&replica.address, *link);
        if is_quiet && standing.heard.is_none_or(is_long_ago) {
            replica.note_silent();
            return Some(Need::Replica);
        }
        if !standing.is_ready() || standing.silent || (*is_behind && !standing.in_rotation) {
            return Some(Need::Replica);
        }
        let peers = self.replicas[usize::from(replica.partition)].iter().map(|peer| peer.standing());
        let peers = Vec::from_iter(peers.filter(Standing::is_sound));
        // One whose disk hangs may stay in the rotation for seconds, and its calls would use up the budget for hedges.
        let has_passed =
            |peer: &Standing| peer.applied.reaches(&standing.applied) && peer.applied != standing.applied;
        if *is_behind
            && is_long_ago(*sent)
            && let Some(peer) = peers.iter().find(|it| has_passed(it))
        {
            if attempt.lacks_seals {
                replica.note_stuck(peer.applied);
            }
            return Some(Need::Replica);
        }
        let soonest = peers.iter().map(|peer| peer.delay(0)).min()?;
        // While searches are refused, a call that is made twice costs another its answer.
        let is_late = standing.transit + standing.queue_wait > 2 * soonest + LATE
            && !self.shards.shedding.is_refusing();
        let is_slow = peers.iter().any(|peer| {
            standing.wait_per_search() > SLOWER * peer.wait_per_search() && sent.elapsed() > 2 * peer.delay(0)
        });
        (is_quiet || *is_behind || is_late || is_slow).then_some(Need::Hedge)
    }

    fn take_slices(&mut self, context: &mut Context<'_>) {
        let mut attempts = std::mem::take(&mut self.attempts);
        attempts.retain_mut(|attempt| {
            while attempt.owed.iter().any(Option::is_some) {
                match attempt.slices.poll_next(context) {
                    Poll::Pending => return true,
                    Poll::Ready(Ok(slice)) => self.take_slice(attempt, slice),
                    Poll::Ready(Err(error)) => {
                        attempt.replica.note_error(&error);
                        attempt.owed.iter().flatten().for_each(|&number| self.fail(number, error.clone()));
                        break;
                    }
                }
            }
            false
        });
        self.attempts = attempts;
    }

    fn take_slice(&mut self, attempt: &mut Attempt, slice: Slice) {
        let is_first = attempt.heard.replace(Instant::now()).is_none();
        // A large reply's time on the way says nothing of the path.
        attempt
            .replica
            .note_load(slice.load, (is_first && attempt.link == Link::Search).then_some(attempt.sent));
        attempt.is_behind = slice.is_behind;
        let is_applied = |&number: &usize| {
            self.calls[number].as_ref().is_some_and(|call| slice.load.applied.reaches(&call.errand.at))
        };
        attempt.lacks_seals = slice.is_behind && attempt.owed.iter().flatten().all(is_applied);
        self.shards.shedding.hear(&slice.waits, slice.load.queue_wait);
        let mut settled = 0;
        for (place, answer) in slice.answers {
            let Some(number) = attempt.owed.get_mut(usize::from(place)).and_then(Option::take) else {
                continue;
            };
            settled += 1;
            match answer.map_err(CallError::Refused) {
                Ok(reply) => self.settle(number, Ok(reply)),
                Err(error) => {
                    attempt.replica.note_error(&error);
                    self.fail(number, error);
                }
            }
        }
        attempt.replica.note_settled(settled);
    }

    fn settle(&mut self, number: usize, outcome: Result<Bytes, CallError>) {
        if let Some(call) = self.calls[number].take() {
            let _ = call.errand.answer.send(outcome);
        }
    }

    /// One replica will not answer this call.
    fn fail(&mut self, number: usize, error: CallError) {
        let Some(call) = &mut self.calls[number] else { return };
        if matches!(error, CallError::Refused(Refusal::Invalid(_))) {
            return self.settle(number, Err(error));
        }
        if matches!(error, CallError::Refused(Refusal::Expired { .. })) {
            call.errand.expired.get_or_init(|| error.clone());
        }
        call.failure = call.failure.take().into_iter().chain([error]).max_by_key(weight);
        call.owing -= 1;
        if call.owing == 0 {
            self.due.push((number, Need::Replica));
        }
    }

    /// Sends the calls that are due, in one batch for each replica and method.
    fn dispatch(&mut self) {
        while !self.due.is_empty() {
            let mut due = Vec::from_iter(self.due.drain(..).filter_map(|(number, need)| {
                Some((self.calls[number].as_ref()?.errand.partition.into(), number, need))
            }));
            due.sort_by_key(|&(partition, ..)| partition);
            for due in due.chunk_by(|a, b| a.0 == b.0) {
                let partition: usize = due[0].0;
                let standings =
                    Vec::from_iter(self.replicas[partition].iter().map(|replica| replica.standing()));
                let preferred = self.preference(partition, &standings, due.len());
                let mut chosen = Vec::from_iter(
                    due.iter()
                        .filter_map(|&(_, number, need)| self.choose(number, need, &standings, &preferred)),
                );
                chosen.sort_unstable();
                for batch in chosen.chunk_by(|a, b| a.0 == b.0) {
                    self.attempt(
                        partition,
                        batch[0].0.place,
                        batch.iter().map(|&(_, number)| number).collect(),
                    );
                }
            }
        }
    }

    /// The places of a partition's ready replicas, the most promising for this many calls first.
    fn preference(&mut self, partition: usize, standings: &[Standing], calls: usize) -> Vec<usize> {
        let mut places = Vec::from_iter((0..standings.len()).filter(|&place| standings[place].is_ready()));
        let gateways = self.shards.gateways_per_replica();
        let shortest = shortest_wait(standings);
        places.sort_by_cached_key(|&place| {
            let Standing { silent, in_rotation, .. } = standings[place];
            let noise = DELAY_NOISE * (self.shards.env.random() % 256) as u32 / 256;
            let cold = if self.usual[partition] == Some(place) { Duration::ZERO } else { WARMTH };
            (silent, !in_rotation, standings[place].delay_among(gateways, shortest, calls) + noise + cold)
        });
        self.usual[partition] = places.first().copied();
        places
    }

    /// Finds a call its next replica. A call that has none left, and that nobody owes an answer, fails.
    fn choose(
        &mut self,
        number: usize,
        need: Need,
        standings: &[Standing],
        preferred: &[usize],
    ) -> Option<(BatchKey, usize)> {
        let call = self.calls[number].as_mut()?;
        let Errand { method, at, deadline, .. } = &call.errand;
        // A session may be ahead of the watermark, so among sound replicas, having the commits comes first.
        let lack = |&place: &usize| match standings[place].is_sound() {
            true => commits_behind(&standings[place].applied, at),
            false => u64::MAX,
        };
        let place = preferred.iter().copied().filter(|place| !call.asked.contains(place)).min_by_key(lack);
        let is_allowed = |_: &usize| {
            call.asked.is_empty()
                || (Instant::now() < *deadline && (need == Need::Replica || self.shards.hedges.spend()))
        };
        let Some(place) = place.filter(is_allowed) else {
            if call.owing == 0 {
                let failure = call.failure.take();
                self.settle(
                    number,
                    Err(failure.unwrap_or_else(|| LinkError::Io("no replica is up and ready".into()).into())),
                );
            }
            return None;
        };
        if !call.asked.is_empty() {
            self.shards.metrics.count_extra_call(if call.owing == 0 { "retry" } else { "hedge" });
        }
        let key =
            BatchKey { place, method: method.number, alone: call.errand.goes_alone().then_some(number) };
        call.asked.push(place);
        call.owing += 1;
        Some((key, number))
    }

    fn attempt(&mut self, partition: usize, place: usize, numbers: Vec<usize>) {
        let errands = || numbers.iter().filter_map(|&number| Some(&self.calls[number].as_ref()?.errand));
        let Some(&Errand { method, deadline, .. }) = errands().max_by_key(|errand| errand.deadline) else {
            return;
        };
        let (replica, calls) =
            (self.replicas[partition][place].clone(), errands().map(|errand| errand.call.clone()));
        match (method.send)(&self.shards, &replica, calls.collect(), self.pace, deadline) {
            Ok(slices) => {
                replica.note_sent(numbers.len());
                let (link, owed, sent) =
                    (method.link, numbers.into_iter().map(Some).collect(), Instant::now());
                self.attempts.push(Attempt {
                    replica,
                    place,
                    link,
                    owed,
                    slices,
                    sent,
                    heard: None,
                    is_behind: false,
                    lacks_seals: false,
                });
            }
            Err(error) => {
                replica.note_error(&error);
                numbers.into_iter().for_each(|number| self.fail(number, error.clone()));
            }
        }
    }
}

/// Calls to one partition share a batch if these are equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BatchKey {
    place: usize,
    method: u16,
    alone: Option<usize>,
}
