//! What each of a gateway's calls needs of the replica, and how it runs on the store.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, Index, View};
use tidemark_env::Kind::{Lookup, Search};
use tidemark_rpc::Router;
use tidemark_wire::Call;
use tidemark_wire::shard::{
    AnyPasses, Count, CountWithheld, Describe, EachPasses, ExportPasts, ExportPuts, Fetch, Gather,
    GatherHits, Gathered, GetDocument, GetGaps, GetStandings, HoldCosts, Inventory, LackedDeletes, List,
    ListChanges, ListDoubts, ListGroups, ListRows, LookUp, Missing, Prepare, Read, ReadError, ReadPassages,
    Rerank, SampleFields,
};

use super::batches::{Job, Routes};
use crate::{shard::Shard, usage::Work};

pub(super) fn add_routes(router: &Router, shard: &Arc<Shard>) {
    let routes = Routes { router, shard };
    routes.add::<Prepare>(
        Lookup,
        |call| View { at: call.at, seals: call.at },
        |call, job| job.meter.time(Work::Prepare, || job.store.prepare(call, job.stop)),
    );
    routes.add::<Gather>(Search, |call| call.view, gather);
    routes.add::<GatherHits>(Search, |call| call.gather.view, gather_hits);
    routes.add::<Rerank>(
        Lookup,
        |call| call.view,
        |call, job| job.meter.time(Work::Stage(Index::Token), || job.store.rerank(call, job.stop)),
    );
    routes.add::<LookUp>(
        Lookup,
        |call| call.view,
        |call, job| job.meter.time(Work::Fetch, || job.store.look_up(call, job.stop)),
    );
    routes.add::<Describe>(
        Lookup,
        |call| call.view,
        |call, job| job.meter.time(Work::Fetch, || job.store.describe(call, job.stop)),
    );
    routes.add::<ReadPassages>(
        Lookup,
        |call| call.view,
        |call, job| job.meter.time(Work::Fetch, || job.store.read_passages(call, job.stop)),
    );
    routes.add::<Fetch>(Lookup, |call| call.view, fetch);

    routes.add::<GetDocument>(
        Lookup,
        |call| call.view,
        |call, job| job.read(|store| store.try_get_document(call, job.stop)),
    );
    routes.add::<GetGaps>(
        Lookup,
        |call| call.0.view,
        |call, job| job.read(|store| store.try_get_document(&call.0, job.stop)),
    );
    // A wall does not bind it: a receipt must know of every seal, and nothing of the reply goes to a caller.
    routes.add::<GetStandings>(
        Lookup,
        |call| call.view,
        |call, job| job.read(|store| store.try_standings(call, job.stop)),
    );
    routes.add::<CountWithheld>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.unless_walled()?.count_withheld(call, job.stop)),
    );
    routes.add::<Missing>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.try_missing(call, job.stop)),
    );
    routes.add::<LackedDeletes>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.unless_walled()?.lacked_deletes(call, job.stop)),
    );
    routes.add::<List>(Search, |call| call.view, |call, job| job.read(|store| store.list(call, job.stop)));
    routes.add::<ListChanges>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.unless_walled()?.list_changes(call, job.stop)),
    );
    routes.add::<ListRows>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.unless_walled()?.list_rows(call, job.stop)),
    );
    routes.add::<ListDoubts>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.unless_walled()?.list_doubts(call, job.stop)),
    );
    routes.add::<Count>(
        Search,
        |call| call.selection.view,
        |call, job| job.read(|store| store.count(call, job.stop)),
    );
    routes.add::<ListGroups>(
        Search,
        |call| call.selection.view,
        |call, job| job.read(|store| store.list_groups(call, job.stop)),
    );
    routes.add::<AnyPasses>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.any_passes(call.view, &call.filter, job.stop)),
    );
    routes.add::<EachPasses>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.each_passes(call.view, &call.entries, job.stop)),
    );
    routes.add::<SampleFields>(
        Search,
        |call| call.view,
        |call, job| job.read(|store| store.sample_fields(call, job.stop)),
    );
    routes.add::<HoldCosts>(
        Search,
        |_| View { at: Commits::default(), seals: Commits::default() },
        |call, job| job.read(|store| store.unless_walled()?.hold_costs(call, job.stop)),
    );
    routes.add::<Read>(
        Search,
        |call| {
            let mut needs = only(call.index, call.at, call.seals);
            if call.seals.is_some() {
                needs.seals.keyword = needs.seals.keyword.max(call.text_at);
            }
            needs
        },
        |call, job| job.read(|store| store.read(call, job.stop)),
    );
    routes.add::<Inventory>(
        Search,
        |call| only(call.index, call.at, None),
        |call, job| job.read(|store| store.unless_walled()?.inventory(call, job.stop)),
    );
    routes.add::<ExportPuts>(
        Search,
        |call| only(call.index, call.at, None),
        |call, job| job.read(|store| store.unless_walled()?.export_puts(call, job.stop)),
    );
    routes.add::<ExportPasts>(
        Search,
        |call| {
            let mut needs = only(call.index, call.at[call.index], None);
            needs.at.keyword = call.at.keyword;
            needs
        },
        |call, job| job.read(|store| store.unless_walled()?.export_pasts(call, job.stop)),
    );
}

/// The view that needs one commit of one index, and of the others only any `seals`.
fn only(index: Index, commit: Commit, seals: Option<Commits>) -> View {
    let mut at = Commits::default();
    at[index] = commit;
    View { at, seals: seals.unwrap_or(at) }
}

fn gather(call: &Gather, job: Job<'_>) -> Result<Gathered, ReadError> {
    let mut lap = job.meter.laps();
    job.store.gather(call, job.stop, &mut |stage| lap(Work::Stage(stage)))
}

fn fetch(call: &Fetch, job: Job<'_>) -> Result<<Fetch as Call>::Reply, ReadError> {
    job.meter.time(Work::Fetch, || job.store.fetch(call, job.stop))
}

fn gather_hits(call: &GatherHits, job: Job<'_>) -> Result<<GatherHits as Call>::Reply, ReadError> {
    let mut lap = job.meter.laps();
    let reply = job.store.gather_hits(call, job.stop, &mut |stage| lap(Work::Stage(stage)));
    lap(Work::Fetch);
    reply
}
