//! The calls that a shard answers: gateways' reads, and peers' copies and relays.

mod reads;
mod scheduling;

use std::{sync::Arc, time::Duration};

pub(crate) use scheduling::{Scheduler, StopOnDrop};
use tidemark_core::SlotRange;
use tidemark_env::Lane;
use tidemark_rpc::Router;
use tidemark_wire::{
    Call, Refusal,
    replica::{LendFiles, ReadLentFile, RelayChanges, RelayRecords, ReturnFiles},
    shard::{GetCodebook, GetProgress, GetUsage, Progress},
};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Shard, replica::Replica};

/// A long poll answers this much before its deadline, so that the answer arrives in time.
const POLL_MARGIN: Duration = Duration::from_millis(100);

pub(crate) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    reads::add_routes(router, shard);
    route(router, shard, progress);
    route(router, shard, async |shard, _: GetUsage, _| Ok(shard.meter.usage()));
    route(router, shard, async |shard, request: GetCodebook, _| {
        Ok(shard.open_replica()?.store.codebook(request.generation))
    });

    route(router, shard, async |shard, request: LendFiles, _| {
        let replica = holding(&shard, request.slots)?;
        replica.loans.reserve(request.loan)?;
        let lend = move || {
            let files = replica.store.export().map_err(|error| Refusal::NotReady(error.to_string()))?;
            replica.loans.lend(request.loan, files)
        };
        shard.env.run(Lane::Heavy, lend).await
    });
    route(router, shard, async |shard, request: ReadLentFile, _| {
        let replica = shard.open_replica()?;
        let chunk = replica.loans.read(&request)?;
        sleep_until(replica.loans.turn(chunk.len(), shard.env.load(Lane::Search))).await;
        // The copy pages the file in, away from the network's threads.
        Ok(shard.env.run(Lane::Heavy, move || chunk.to_vec().into()).await)
    });
    route(router, shard, async |shard, request: ReturnFiles, _| {
        shard.open_replica().map(|replica| replica.loans.end(request.loan))
    });
    route(router, shard, async |shard, request: RelayRecords, _| {
        shard.ready_replica()?.relays[request.index].records(request.after).await
    });
    route(router, shard, async |shard, request: RelayChanges, _| {
        let RelayChanges { index, slots, after, through, hash } = request;
        let replica = holding(&shard, slots)?;
        let changes = replica.relays[index].changes(after, through).await?;
        if replica.contradicts(index, through, hash) {
            return Err(Refusal::Diverged { index, commit: through });
        }
        Ok(changes)
    });
}

fn route<C, F>(
    router: &Router,
    shard: &Arc<Shard>,
    handle: impl Fn(Arc<Shard>, C, Instant) -> F + Send + Sync + 'static,
) where
    C: Call,
    F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
{
    let shard = shard.clone();
    router.route(move |request: C, context| handle(shard.clone(), request, context.deadline));
}

/// The ready replica, if it holds the slots that the caller's map says it does.
fn holding(shard: &Shard, slots: SlotRange) -> Result<Arc<Replica>, Refusal> {
    let replica = shard.ready_replica()?;
    if replica.slots == slots {
        Ok(replica)
    } else {
        Err(Refusal::NotReady("the shard holds another partition".into()))
    }
}

async fn progress(shard: Arc<Shard>, request: GetProgress, deadline: Instant) -> Result<Progress, Refusal> {
    let replica = shard.open_replica()?;
    if let Some(known) = request.beyond {
        let _ =
            timeout_at(deadline - POLL_MARGIN, replica.until(|state| !known.reaches(&state.applied))).await;
    }
    let state = replica.state();
    Ok(Progress { ready: state.ready, room: state.room, ..replica.store.progress() })
}
