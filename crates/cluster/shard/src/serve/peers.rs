//! Other replicas' calls: copying this one's files, and following its commits.

use std::sync::Arc;

use tidemark_env::Lane;
use tidemark_rpc::Router;
use tidemark_wire::{
    Refusal,
    map::NodeState,
    replica::{CutLentFile, LendFiles, ReadLentFile, RelayChanges, RelayRecords, ReturnFiles},
};

use crate::shard::Shard;

pub(super) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    shard.route(router, async |shard, request: LendFiles, _| {
        let replica = shard.ready_replica()?;
        if !replica.slots.covers(request.slots) {
            return Err(Refusal::NotReady("the shard holds another partition".into()));
        }
        replica.loans.reserve(request.loan, replica.store.erased())?;
        let lend = move || {
            let files = replica
                .store
                .export_for(request.slots)
                .map_err(|error| Refusal::NotReady(error.to_string()))?;
            replica.loans.lend(request.loan, files)
        };
        shard.env.run(Lane::Heavy, lend).await
    });
    shard.route(router, async |shard, request: CutLentFile, _| {
        let replica = shard.open_replica()?;
        shard.env.run(Lane::Heavy, move || replica.loans.cut(&request)).await
    });
    shard.route(router, async |shard, request: ReadLentFile, _| {
        let replica = shard.open_replica()?;
        let chunk = replica.loans.read(&request)?;
        let map = shard.map();
        let ready = shard.ready_replicas(replica.partition).len();
        let filling = map.holders(replica.partition).filter(|it| it.state == NodeState::CatchingUp).count();
        // A split's children borrow from all their parent's replicas at once.
        let sharers = if map.partitionings().filling().is_some() { 1 } else { ready / filling.max(1) };
        let sharers = sharers as f64 / (1.0 + f64::from(request.other_lenders.0));
        replica.loans.until_turn(chunk.len(), sharers, || shard.env.load(Lane::Search)).await;
        // The copy pages the file in, away from the network's threads.
        Ok(shard.env.run(Lane::Heavy, move || chunk.to_vec().into()).await)
    });
    shard.route(router, async |shard, request: ReturnFiles, _| {
        shard.open_replica().map(|replica| replica.loans.end(request.loan))
    });
    shard.route(router, async |shard, request: RelayRecords, _| {
        shard.ready_replica()?.relays[request.index].records(request.after).await
    });
    shard.route(router, async |shard, request: RelayChanges, _| {
        let RelayChanges { index, slots, after, through, hash } = request;
        let replica = shard.holding(slots)?;
        let changes = replica.relays[index].changes(after, through).await?;
        if replica.contradicts(index, through, hash) {
            return Err(Refusal::Diverged { index, commit: through });
        }
        Ok(changes)
    });
}
