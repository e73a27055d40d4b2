//! Gateways' calls. Each waits until the replica has the commits that it names, then runs on the store.

use std::{sync::Arc, time::Duration};

use tidemark_core::{Commit, Commits, Index, View};
use tidemark_rpc::Router;
use tidemark_store::Store;
use tidemark_wire::{
    Call, Refusal,
    shard::{
        Addressed, Answer, ExportPuts, Fetch, Gather, GetDocument, GetStandings, HoldCosts, Inventory, List,
        Missing, Prepare, Read, ReadError,
    },
};
use tokio::time::Instant;

use super::scheduling::Weight;
use crate::{
    shard::Shard,
    usage::{Meter, Work},
};

/// Gives up waiting this early, so that the caller learns why instead of timing out.
const REPLY_MARGIN: Duration = Duration::from_millis(10);
/// Fetching this many hits takes about as long as waking another thread.
const TRIVIAL_HITS: usize = 16;
/// About four seconds under load. Further back, even a look-up walks through too many changes.
const RECENT_COMMITS: u64 = 200;

pub(super) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    shard.route(router, answer::<Prepare>);
    shard.route(router, answer::<Gather>);
    shard.route(router, answer::<Fetch>);
    shard.route(router, answer::<GetDocument>);
    shard.route(router, answer::<GetStandings>);
    shard.route(router, answer::<Read>);
    shard.route(router, answer::<Missing>);
    shard.route(router, answer::<List>);
    shard.route(router, answer::<HoldCosts>);
    shard.route(router, answer::<Inventory>);
    shard.route(router, answer::<ExportPuts>);
}

trait StoreCall: Call {
    /// The commits that must be applied, and those whose deletes must be known.
    fn needs(&self) -> View;

    fn weight(&self, _applied: Commits) -> Weight {
        Weight::Heavy
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError>;
}

async fn answer<C: StoreCall>(
    shard: Arc<Shard>,
    request: Addressed<C>,
    deadline: Instant,
) -> Result<Answer<C::Reply>, Refusal> {
    let Addressed { slots, history, fence, call } = request;
    let replica = shard.holding(slots)?;
    let mut needs = call.needs();
    needs.at.keyword = needs.at.keyword.max(fence);
    replica
        .reach(needs.at, needs.seals.merge(history.map(|(commit, _)| *commit)), deadline - REPLY_MARGIN)
        .await?;
    for (index, &(commit, hash)) in history.iter() {
        if replica.contradicts(index, commit, hash) {
            return Err(Refusal::Diverged { index, commit });
        }
    }
    let (store, meter) = (replica.store.clone(), shard.meter.clone());
    let reply = shard
        .scheduler
        .run(call.weight(replica.state().applied), move |stop| Ok(call.run(&store, &meter, stop)?))
        .await?;
    Ok(Answer { applied: replica.state().applied, reply })
}

impl StoreCall for Prepare {
    fn needs(&self) -> View {
        View { at: self.at, seals: self.at }
    }

    /// Recent statistics are a look-up. Queueing that behind gathers would double a search's waiting.
    fn weight(&self, applied: Commits) -> Weight {
        match &self.query {
            Some(query) if query.is_heavy() => Weight::Heavy,
            _ if applied.keyword.0 <= self.at.keyword.0 + RECENT_COMMITS => Weight::Trivial,
            _ => Weight::Ordinary,
        }
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Prepare, || store.prepare(self, stop))
    }
}

impl StoreCall for Gather {
    fn needs(&self) -> View {
        self.view
    }

    fn weight(&self, _: Commits) -> Weight {
        let heavy = self.dense.as_ref().is_some_and(|stage| stage.exact)
            || self.keyword.as_ref().is_some_and(|stage| stage.query.is_heavy());
        if heavy { Weight::Heavy } else { Weight::Ordinary }
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        let mut lap = meter.laps();
        store.gather(self, stop, &mut |stage| lap(Work::Stage(stage)))
    }
}

impl StoreCall for Fetch {
    fn needs(&self) -> View {
        self.view
    }

    fn weight(&self, _: Commits) -> Weight {
        if self.snippets.is_none() && self.keys.len() <= TRIVIAL_HITS {
            Weight::Trivial
        } else {
            Weight::Heavy
        }
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Fetch, || store.fetch(self, stop))
    }
}

impl StoreCall for GetDocument {
    fn needs(&self) -> View {
        self.view
    }

    fn weight(&self, _: Commits) -> Weight {
        Weight::Ordinary
    }

    fn run(&self, store: &Store, meter: &Meter, _: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.get_document(self))
    }
}

impl StoreCall for GetStandings {
    fn needs(&self) -> View {
        self.view
    }

    fn weight(&self, _: Commits) -> Weight {
        Weight::Ordinary
    }

    fn run(&self, store: &Store, meter: &Meter, _: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.standings(self))
    }
}

impl StoreCall for Read {
    fn needs(&self) -> View {
        let View { at, .. } = only(self.index, self.at);
        View { at, seals: self.seals.unwrap_or(at) }
    }

    fn weight(&self, _: Commits) -> Weight {
        if self.seals.is_some() && self.keys.len() > TRIVIAL_HITS { Weight::Heavy } else { Weight::Ordinary }
    }

    fn run(&self, store: &Store, meter: &Meter, _: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.read(self))
    }
}

impl StoreCall for Missing {
    fn needs(&self) -> View {
        self.view
    }

    fn run(&self, store: &Store, meter: &Meter, _: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.missing(self))
    }
}

impl StoreCall for List {
    fn needs(&self) -> View {
        self.view
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.list(self, stop))
    }
}

impl StoreCall for HoldCosts {
    fn needs(&self) -> View {
        View { at: Commits::default(), seals: Commits::default() }
    }

    fn run(&self, store: &Store, meter: &Meter, _: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.hold_costs(self))
    }
}

/// The view that needs one commit of one index, and nothing of the others.
fn only(index: Index, commit: Commit) -> View {
    let mut at = Commits::default();
    at[index] = commit;
    View { at, seals: at }
}

impl StoreCall for Inventory {
    fn needs(&self) -> View {
        only(self.index, self.at)
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.inventory(self, stop))
    }
}

impl StoreCall for ExportPuts {
    fn needs(&self) -> View {
        only(self.index, self.at)
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.export_puts(self, stop))
    }
}
