//! The calls that a shard answers: gateways' reads, and peers' copies and relays.

mod batches;
mod peers;
mod reads;

use std::{sync::Arc, time::Duration};

use tidemark_rpc::Router;
use tidemark_wire::{
    Refusal,
    recovery::GetLacks,
    replica::{DiskFails, GetMigration},
    shard::{GetCodebook, GetProgress, GetUsage, Load, Progress, WatchProgress},
};
use tokio::time::{Instant, timeout_at};

use crate::{
    replica::{Replica, State},
    room::{Allowance, vocabulary_fill},
    shard::Shard,
};

/// A long poll answers this much before its deadline, so that the answer arrives in time.
const POLL_MARGIN: Duration = Duration::from_millis(100);

pub(crate) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    reads::add_routes(router, shard);
    peers::add_routes(router, shard);
    shard.route(router, watch);
    shard.route(router, async |shard, _: GetProgress, _| Ok(progress(&shard, &*shard.open_replica()?)));
    shard.route(router, async |shard, GetLacks, _| Ok(shard.open_replica()?.state().lacks));
    shard.route(router, async |shard, DiskFails, _| Ok(shard.health.is_failing()));
    shard.route(router, async |shard, GetMigration, _| Ok(shard.health.migration()));
    shard.route(router, async |shard, _: GetUsage, _| Ok(shard.meter.usage()));
    shard.route(router, async |shard, request: GetCodebook, _| {
        Ok(shard.open_replica()?.store.codebook(request.generation))
    });
}

fn progress(shard: &Shard, replica: &Replica) -> Progress {
    let (state, progress) = (replica.state(), replica.store.progress());
    let Allowance { room, reserve_bytes, lacking_bytes } = Allowance::of(replica);
    // It covers every commit that is reported as applied, since gateways send more text on hearing of those.
    let vocabulary = vocabulary_fill(shard, &replica.store);
    Progress {
        ready: replica.is_ready(),
        room,
        reserve_bytes,
        lacking_bytes,
        awaits_cells: state.awaits_cells,
        is_vocabulary_full: vocabulary > 1.0,
        is_vocabulary_large: vocabulary > 0.5,
        waiting_keyword_bytes: state.waiting_bytes.keyword,
        memory_bytes: shard.config.memory_bytes,
        ..progress
    }
}

async fn watch(
    shard: Arc<Shard>,
    request: WatchProgress,
    deadline: Instant,
) -> Result<(Progress, Load), Refusal> {
    let (replica, arrived) = (shard.open_replica()?, Instant::now());
    if let Some(known) = request.beyond {
        let awaited_cells = replica.state().awaits_cells;
        let has_news = |state: &State| !known.reaches(&state.applied) || state.awaits_cells != awaited_cells;
        let _ = timeout_at(deadline - POLL_MARGIN, replica.until(has_news)).await;
    }
    Ok((progress(&shard, &replica), batches::load(&shard, &replica, arrived)))
}
