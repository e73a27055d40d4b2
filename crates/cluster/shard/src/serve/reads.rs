//! What each of a gateway's calls needs of the replica, and how it runs on the store.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, Index, View};
use tidemark_env::Kind;
use tidemark_rpc::Router;
use tidemark_store::Store;
use tidemark_wire::shard::{
    Count, ExportPuts, Fetch, Gather, GatherHits, GetDocument, GetStandings, HoldCosts, Inventory, List,
    Missing, Prepare, Read, ReadError,
};

use super::batches::{StoreCall, route};
use crate::{
    shard::Shard,
    usage::{Meter, Work},
};

pub(super) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    route::<Prepare>(router, shard);
    route::<Gather>(router, shard);
    route::<GatherHits>(router, shard);
    route::<Fetch>(router, shard);
    route::<GetDocument>(router, shard);
    route::<GetStandings>(router, shard);
    route::<Read>(router, shard);
    route::<Missing>(router, shard);
    route::<List>(router, shard);
    route::<Count>(router, shard);
    route::<HoldCosts>(router, shard);
    route::<Inventory>(router, shard);
    route::<ExportPuts>(router, shard);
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

impl StoreCall for GatherHits {
    fn needs(&self) -> View {
        self.gather.view
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        let gathered = self.gather.run(store, meter, stop)?;
        // Without token vectors those scores are all zero, and the stages' ranks decide.
        let stages = [&gathered.keyword, &gathered.dense];
        let mut best =
            Vec::from_iter(stages.into_iter().flat_map(|stage| stage.candidates.iter().zip(0u32..)));
        best.sort_unstable_by(|a, b| b.0.token_score.total_cmp(&a.0.token_score).then(a.1.cmp(&b.1)));
        let mut keys = Vec::with_capacity(self.hits.into());
        for (candidate, _) in best {
            if keys.len() < self.hits.into() && !keys.contains(&candidate.key) {
                keys.push(candidate.key);
            }
        }
        let fetch = Fetch { view: self.gather.view, keys, snippets: None };
        let found = fetch.run(store, meter, stop)?;
        Ok((gathered, fetch.keys.into_iter().zip(found).filter_map(|(key, hit)| Some((key, hit?))).collect()))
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

impl StoreCall for Count {
    fn needs(&self) -> View {
        self.selection.view
    }

    fn run(&self, store: &Store, meter: &Meter, stop: &dyn Fn() -> bool) -> Result<Self::Reply, ReadError> {
        meter.time(Work::Read, || store.count(self, stop))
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
