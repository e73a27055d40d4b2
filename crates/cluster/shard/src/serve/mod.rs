//! The calls that a shard answers: gateways' reads, and peers' copies and relays.

mod peers;
mod reads;

use std::{sync::Arc, time::Duration};

use tidemark_rpc::Router;
use tidemark_wire::{
    Refusal,
    shard::{GetCodebook, GetProgress, GetUsage, Progress},
};
use tokio::time::{Instant, timeout_at};

use crate::shard::Shard;

/// A long poll answers this much before its deadline, so that the answer arrives in time.
const POLL_MARGIN: Duration = Duration::from_millis(100);

pub(crate) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    reads::add_routes(router, shard);
    peers::add_routes(router, shard);
    shard.route(router, progress);
    shard.route(router, async |shard, _: GetUsage, _| Ok(shard.meter.usage()));
    shard.route(router, async |shard, request: GetCodebook, _| {
        Ok(shard.open_replica()?.store.codebook(request.generation))
    });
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
