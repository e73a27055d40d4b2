//! Answers a gateway's batch of calls, in slices.
//!
//! Each call waits for the commits that it names, and then for a thread. The answers go back together, except that none
//! waits for a call that lacks its commits or has turned out to be slow. So most batches cost one reply.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    Stream, StreamExt,
    stream::{self, FuturesUnordered, SelectAll},
};
use tidemark_core::View;
use tidemark_env::{Kind, Lane, Unserved};
use tidemark_rpc::{PartSender, Router};
use tidemark_store::Store;
use tidemark_wire::{
    Refusal,
    shard::{self, Addressed, Guarded, Load, ReadError, SLICE_EVERY, ShardCall, Slice},
};
use tokio::time::{Instant, sleep};

use crate::{replica::Replica, shard::Shard, usage::Meter};

/// Gives up waiting this early, so that the caller learns why instead of timing out.
const REPLY_MARGIN: Duration = Duration::from_millis(10);
/// A slice takes no more answers once it is this large, which keeps it within the limit on a message.
const FULL_SLICE_BYTES: usize = 1 << 20;

/// A call that runs on the store.
pub(super) trait StoreCall: ShardCall {
    const KIND: Kind = Kind::Search;

    /// The commits that must be applied, and those whose deletes must be known.
    fn needs(&self) -> View;

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError>;
}

/// A call's place in its batch, and its encoded reply.
type Answer = (u16, Result<Bytes, Refusal>);

pub(super) fn route<C: StoreCall>(router: &Router, shard: &Arc<Shard>) {
    let shard = shard.clone();
    router.route_in_parts(move |batch, context, slices| {
        answer::<C>(shard.clone(), batch, context.deadline, slices)
    });
}

pub(super) fn load(shard: &Shard, replica: &Replica, arrived: Instant) -> Load {
    Load {
        applied: replica.state().applied,
        queue_wait: shard.env.load(Lane::Search).wait,
        held: arrived.elapsed(),
    }
}

async fn answer<C: StoreCall>(
    shard: Arc<Shard>,
    batch: Addressed<C>,
    deadline: Instant,
    slices: PartSender<Addressed<C>>,
) -> Result<Slice, Refusal> {
    let (replica, arrived) = (&shard.holding(batch.slots)?, Instant::now());
    let (mut behind, mut unanswered) = (batch.calls.len(), batch.calls.len());
    let checks = (0..=u16::MAX).zip(batch.calls).map(|(place, call)| async move {
        (place, checked::<C>(replica, &call, deadline - REPLY_MARGIN).await)
    });
    let mut checks = FuturesUnordered::from_iter(checks).ready_chunks(behind.max(1));
    let mut running = SelectAll::new();
    loop {
        let mut answers = Vec::new();
        tokio::select! {
            biased;
            Some(checked) = checks.next() => {
                behind -= checked.len();
                let mut calls = Vec::with_capacity(checked.len());
                for (place, call) in checked {
                    match call {
                        Ok(call) => calls.push((place, call)),
                        Err(refusal) => answers.push((place, Err(refusal))),
                    }
                }
                running.push(Box::pin(run(&shard, replica, calls, deadline)));
                if answers.is_empty() {
                    continue;
                }
            }
            Some(finished) = running.next() => answers = finished,
            () = sleep(SLICE_EVERY) => {}
        }
        unanswered -= answers.len();
        let slice = |answers| Slice { load: load(&shard, replica, arrived), is_behind: behind > 0, answers };
        while let Some(end) = full_slice(&answers) {
            slices.send(slice(answers.drain(..end).collect()));
        }
        if unanswered == 0 {
            return Ok(slice(answers));
        }
        slices.send(slice(answers));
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

/// Decodes a call, and waits until the replica has its commits, under the caller's history.
async fn checked<C: StoreCall>(replica: &Replica, call: &[u8], deadline: Instant) -> Result<C, Refusal> {
    let Guarded::<C> { history, fence, call } = shard::decode(call)
        .ok_or_else(|| Refusal::Invalid(format!("a request for method {} is malformed", C::METHOD)))?;
    let mut needs = call.needs();
    needs.at.keyword = needs.at.keyword.max(fence);
    replica.reach(needs.at, needs.seals.merge(history.map(|(commit, _)| *commit)), deadline).await?;
    match history.iter().find(|&(index, &(commit, hash))| replica.contradicts(index, commit, hash)) {
        Some((index, &(commit, _))) => Err(Refusal::Diverged { index, commit }),
        None => Ok(call),
    }
}

/// Queues the calls at once. Their answers come in as few groups as the slow ones allow.
fn run<C: StoreCall>(
    shard: &Shard,
    replica: &Replica,
    calls: Vec<(u16, C)>,
    deadline: Instant,
) -> impl Stream<Item = Vec<Answer>> + use<C> {
    let (places, calls): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    let jobs = calls.into_iter().map(|call| {
        let (store, meter) = (replica.store.clone(), shard.meter.clone());
        (deadline, move |stop: &dyn Fn() -> bool| Ok(shard::encode(&call.run(&store, &meter, stop)?)))
    });
    stream::unfold((shard.env.schedule_all(C::KIND, jobs), places), |(mut jobs, places)| async move {
        let finished = jobs.next(places.len()).await.into_iter();
        let answers = Vec::from_iter(finished.map(|(job, outcome)| {
            let reply = outcome.unwrap_or_else(|unserved| match unserved {
                Unserved::Overloaded => Err(Refusal::Overloaded),
                Unserved::DeadlinePassed => Err(Refusal::DeadlinePassed),
            });
            (places[job], reply)
        }));
        (!answers.is_empty()).then_some((answers, (jobs, places)))
    })
}
