//! Answers a gateway's batch of calls, in slices.
//!
//! Each call waits for the commits that it names, and then for a thread. The answers go back together if they are all
//! ready within the batch's patience. So most batches cost one reply, and a slow call holds up no other for long.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tidemark_core::{Level, Stake, View};
use tidemark_env::{Batch, Kind, Lane, Unserved};
use tidemark_rpc::{PartSender, Router};
use tidemark_store::Scoped;
use tidemark_wire::{
    Call, Refusal,
    shard::{self, Addressed, Guarded, Load, ReadError, SLICE_EVERY, Scope, ShardCall, Slice},
};
use tokio::time::{Instant, sleep_until};

use crate::{
    replica::Replica,
    shard::Shard,
    usage::{Meter, Work},
};

/// Gives up waiting this early, so that the caller learns why instead of timing out.
const REPLY_MARGIN: Duration = Duration::from_millis(10);
/// Keeps the loop that looks for answers from spinning.
const LEAST_PATIENCE: Duration = Duration::from_millis(1);
/// A slice takes no more answers once it is this large, which keeps it within the limit on a message.
const FULL_SLICE_BYTES: usize = 1 << 20;

/// What a call runs with.
#[derive(Clone, Copy)]
pub(super) struct Job<'a> {
    pub store: Scoped<'a>,
    pub meter: &'a Meter,
    pub stop: &'a dyn Fn() -> bool,
}

impl Job<'_> {
    /// For work that is no step of a ranked search.
    pub fn read<T>(self, read: impl FnOnce(Scoped<'_>) -> T) -> T {
        self.meter.time(Work::Read, || read(self.store))
    }
}

/// The commits that must be applied, and those whose deletes must be known.
type Needs<C> = fn(&C) -> View;
type Run<C> = fn(&C, Job<'_>) -> Result<<C as Call>::Reply, ReadError>;

/// A call's place in its batch, and its encoded reply.
type Answer = (u16, Result<Bytes, Refusal>);

pub(super) struct Routes<'a> {
    pub router: &'a Router,
    pub shard: &'a Arc<Shard>,
}

impl Routes<'_> {
    pub fn add<C: ShardCall>(&self, kind: Kind, needs: Needs<C>, run: Run<C>) {
        let shard = self.shard.clone();
        self.router.route_in_parts(move |batch, context, slices| {
            answer(shard.clone(), (kind, needs, run), batch, context.deadline, slices)
        });
    }
}

pub(super) fn load(shard: &Shard, replica: &Replica, arrived: Instant) -> Load {
    let searches = shard.env.load(Lane::Search);
    Load {
        applied: replica.state().applied,
        level: replica.store.level(),
        queue_wait: searches.wait,
        least_wait: searches.least_wait,
        wait_per_search: searches.wait_per_job,
        held: arrived.elapsed(),
    }
}

async fn answer<C: ShardCall>(
    shard: Arc<Shard>,
    (kind, needs, run): (Kind, Needs<C>, Run<C>),
    batch: Addressed<C>,
    deadline: Instant,
    slices: PartSender<Addressed<C>>,
) -> Result<Slice, Refusal> {
    // Voters that a recovery has replaced may still pass their gateway's barriers, without the seals since.
    if batch.era.is_some_and(|era| !shard.membership.followed_era().heeds(era)) {
        return Err(Refusal::NotReady("a forced recovery lies between this gateway and the shard".into()));
    }
    let (replica, arrived) = (&shard.holding(batch.slots)?, Instant::now());
    let (mut behind, mut unanswered) = (batch.calls.len(), batch.calls.len());
    let checks = (0..=u16::MAX).zip(batch.calls).map(|(place, call)| async move {
        (place, checked(replica, &call, needs, deadline - REPLY_MARGIN).await)
    });
    let mut checks = FuturesUnordered::from_iter(checks).ready_chunks(behind.max(1));
    let (jobs, mut answers, mut stakes) = (Batch::default(), Vec::new(), BTreeSet::new());
    let (patience, mut last_slice) = (batch.patience.clamp(LEAST_PATIENCE, SLICE_EVERY), arrived);
    let mut next_look = pin!(sleep_until(arrived + patience));
    loop {
        tokio::select! {
            biased;
            Some(checked) = checks.next() => {
                behind -= checked.len();
                let accepted = checked.into_iter().filter_map(|(place, call)| {
                    let (stake, call) = call.map_err(|refusal| answers.push((place, Err(refusal)))).ok()?;
                    stakes.insert(stake);
                    Some((place, stake, job(&shard, replica, stake, call, run)))
                });
                shard.env.schedule_all(&jobs, kind, deadline, Vec::from_iter(accepted));
                continue;
            }
            () = jobs.ended(), if unanswered > behind => {}
            () = &mut next_look => {}
        }
        answers.extend(jobs.take().into_iter().map(|(place, reply)| (place, reply.unwrap_or_else(refusal))));
        unanswered -= answers.len();
        let slice = |answers| {
            let load = load(&shard, replica, arrived);
            let queueing = stakes.iter().filter(|_| !load.queue_wait.is_zero());
            let waits = queueing.map(|&stake| (stake, shard.env.wait_of(stake))).collect();
            Slice { load, is_behind: behind > 0, waits, answers }
        };
        while let Some(end) = full_slice(&answers) {
            slices.send(slice(answers.drain(..end).collect()));
        }
        if unanswered == 0 {
            return Ok(slice(answers));
        }
        let now = Instant::now();
        if !answers.is_empty() || now >= last_slice + SLICE_EVERY {
            slices.send(slice(std::mem::take(&mut answers)));
            last_slice = now;
        }
        next_look.as_mut().reset((now + patience).min(last_slice + SLICE_EVERY));
    }
}

/// How many of the answers fill a slice, if that leaves some over.
fn full_slice(answers: &[Answer]) -> Option<usize> {
    let mut bytes = 0;
    answers.iter().position(|(_, reply)| {
        let is_full = bytes >= FULL_SLICE_BYTES;
        bytes += reply.as_ref().map_or(0, Bytes::len);
        is_full
    })
}

/// Decodes a call, and waits until the replica has its commits, under the caller's history. Also returns whose rules it follows.
async fn checked<C: ShardCall>(
    replica: &Replica,
    call: &[u8],
    needs: Needs<C>,
    deadline: Instant,
) -> Result<(Stake, (C, Level, Scope)), Refusal> {
    let Guarded::<C> { history, fence, rules, stake, scope, call } = shard::decode(call)
        .ok_or_else(|| Refusal::Invalid(format!("a request for method {} is malformed", C::METHOD)))?;
    let rules = rules.unwrap_or(replica.store.level());
    if rules > Level::LAST || !rules.has_words_of(replica.store.level()) {
        return Err(Refusal::NotReady(format!("the shard does not have the words of level {rules}")));
    }
    let mut needs = needs(&call);
    needs.at.keyword = needs.at.keyword.max(fence);
    replica.reach(needs.at, needs.seals.merge(history.map(|(commit, _)| *commit)), deadline).await?;
    match history.iter().find(|&(index, &(commit, hash))| replica.contradicts(index, commit, hash)) {
        Some((index, &(commit, _))) => Err(Refusal::Diverged { index, commit }),
        None => Ok((stake, (call, rules, scope))),
    }
}

fn job<C: ShardCall>(
    shard: &Shard,
    replica: &Replica,
    stake: Stake,
    (call, rules, scope): (C, Level, Scope),
    run: Run<C>,
) -> impl FnOnce(&dyn Fn() -> bool) -> Result<Bytes, Refusal> + use<C> {
    let (store, meter) = (replica.store.clone(), shard.meter.clone());
    move |stop| {
        let reply = rules.apply(|| {
            run(&call, Job { store: store.within(&scope).for_caller(stake), meter: &meter, stop })
        })?;
        Ok(shard::encode(Level::in_force(), &reply))
    }
}

fn refusal(unserved: Unserved) -> Result<Bytes, Refusal> {
    Err(match unserved {
        Unserved::Overloaded => Refusal::Overloaded,
        Unserved::DeadlinePassed => Refusal::DeadlinePassed,
    })
}
