//! Gateways' calls. Each waits until the replica has the commits that it names, then runs on the store.

use std::{sync::Arc, time::Duration};

use tidemark_core::{Commit, Commits, Index, View};
use tidemark_env::{Kind, Unserved};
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

use crate::{
    shard::Shard,
    usage::{Meter, Work},
};

/// Gives up waiting this early, so that the caller learns why instead of timing out.
const REPLY_MARGIN: Duration = Duration::from_millis(10);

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
    const KIND: Kind = Kind::Search;

    /// The commits that must be applied, and those whose deletes must be known.
    fn needs(&self) -> View;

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
    let job = move |stop: &dyn Fn() -> bool| call.run(&store, &meter, stop);
    let reply = shard.env.schedule(C::KIND, deadline, job).await.map_err(|unserved| match unserved {
        Unserved::Overloaded => Refusal::Overloaded,
        Unserved::DeadlinePassed => Refusal::DeadlinePassed,
    })??;
    Ok(Answer { applied: replica.state().applied, reply })
}

impl StoreCall for Prepare {
    const KIND: Kind = Kind::Lookup;

    fn needs(&self) -> View {
        View { at: self.at, seals: self.at }
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Prepare, || store.prepare(self, stop))
    }
}

impl StoreCall for Gather {
    fn needs(&self) -> View {
        self.view
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        let mut lap = meter.laps();
        store.gather(self, stop, &mut |stage| lap(Work::Stage(stage)))
    }
}

impl StoreCall for Fetch {
    const KIND: Kind = Kind::Lookup;

    fn needs(&self) -> View {
        self.view
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Fetch, || store.fetch(self, stop))
    }
}

impl StoreCall for GetDocument {
    const KIND: Kind = Kind::Lookup;

    fn needs(&self) -> View {
        self.view
    }

    fn run(&self, store: &Store, meter: &Meter, _: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.get_document(self))
    }
}

impl StoreCall for GetStandings {
    const KIND: Kind = Kind::Lookup;

    fn needs(&self) -> View {
        self.view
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
