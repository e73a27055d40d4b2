//! Every call that this crate defines, and the formats that it encodes by hand.

use std::path::Path;

use tidemark_core::{
    Commit, DocKey, PutStamp, Revision,
    record::{BatchId, Put},
};
use tidemark_samples::Samples;

use crate::{
    Call, Refusal, batch, erasure::*, fence::*, log::*, map::*, parking::*, receipts::*, recovery::*,
    replica::*, seals::*, shard::*, shedding::*, splits::*, upgrade::*,
};

macro_rules! add_calls {
    ($samples:ident: $($call:ty),* $(,)?) => {$(
        $samples.add::<$call>(format!("{}", <$call>::METHOD));
        $samples.add::<<$call as Call>::Reply>(format!("{}.reply", <$call>::METHOD));
    )*};
}

#[test]
fn released_messages_keep_their_bytes() {
    let mut samples = Samples::default();
    samples.add::<Refusal>("refusal");
    samples.add::<Addressed<Prepare>>("addressed");
    samples.add::<Guarded<()>>("guarded");
    samples.add::<Slice>("slice");
    add_calls! { samples:
        Heartbeat, WatchMap, InitCluster, Administer, SetVoterCount, WhichStart, GetVitals, GetCallers, Adopt,
        BeginSplit, CancelSplit, CompleteRing, GetUpgrade, RaiseLevel, WhichEra, LetIn, Inspect, EnterEra, VouchFor, AwaitShards,

        StoreBatch, FetchBatches, Submit, GetRecords, GetArchived, GetSequencer, GetHolds, GetCopies, IsReady,
        GetOrders, GetOrdersOf, LastEvents, GetMissingBatches, GetRecoveries,
        GetErasures, GetRequiredErasure, Clean, Survey, HasCopy,
        GetParkingRoom, ParkPiece, ReadParked, ListParked, ListVariants, GetReliance,

        Prepare, Gather, GatherHits, Rerank, Fetch, Read, Missing, HoldCosts, GetDocument, GetGaps, GetStandings, List, Count,
        LookUp, Describe, ReadPassages, LackedDeletes, ListDoubts, CountWithheld, Inventory, ExportPuts, AnyPasses,
        ExportPasts,
        EachPasses, ListChanges, ListGroups, ListRows, SampleFields, GetProgress, WatchProgress, GetCodebook, GetUsage,
        GetLacks, OwesHandover, DiskFails, GetMigration,
        LendFiles, CutLentFile, ReadLentFile, ReturnFiles, RelayRecords, RelayChanges,

        EvenRefusals,
    }
    samples.add::<tidemark_vector::Directive>("directive.codebook");
    samples.add::<Removals>("directive.removals");
    samples.add::<WaiverNotice>("directive.waiver");
    samples.add_bytes("batch", || {
        let put = |id: &str| Put {
            key: DocKey::of(id),
            id: id.into(),
            revision: Revision(3),
            stamp: PutStamp::at(Commit(5)),
            content: "content".into(),
        };
        batch::encode(BatchId([7; 16]), Commit(9), &["a", "b"].map(put), &["directive".into()])
            .unwrap()
            .into()
    });
    samples.require_methods(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    tidemark_samples::check("wire", &samples);
}
