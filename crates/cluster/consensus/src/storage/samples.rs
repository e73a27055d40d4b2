//! Raft's messages and files.

use std::path::Path;

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest};
use tidemark_samples::Samples;
use tidemark_wire::Call;

use super::{machine::SavedSnapshot, writer::Frame};
use crate::{messages::*, raft::Types, recovery::farewell::Farewells};

fn add<C: Call>(samples: &mut Samples) {
    samples.add::<C>(format!("{}", C::METHOD));
    samples.add::<C::Reply>(format!("{}.reply", C::METHOD));
}

#[test]
fn released_messages_and_files_keep_their_bytes() {
    let mut samples = Samples::default();
    let calls = [
        add::<Envelope<AppendEntriesRequest<Types>>>,
        add::<Envelope<TransferLeaderRequest<Types>>>,
        add::<Envelope<Canvass>>,
        add::<Envelope<SnapshotPart>>,
        add::<Envelope<AppendPart>>,
        add::<Envelope<RollCall>>,
        add::<Envelope<Admit>>,
        add::<Envelope<Confirm>>,
        add::<Envelope<Farewells>>,
        add::<Envelope<Found>>,
        add::<Envelope<ChangeVoters>>,
        add::<Envelope<Force>>,
        add::<Envelope<Vouch>>,
        add::<Remind>,
        add::<Ask>,
        add::<Greet>,
        add::<Hail>,
    ];
    calls.into_iter().for_each(|add| add(&mut samples));
    samples.add::<Frame>("frame");
    samples.add::<SavedSnapshot>("snapshot");
    samples.require_methods(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    tidemark_samples::check("consensus", &samples);
}
