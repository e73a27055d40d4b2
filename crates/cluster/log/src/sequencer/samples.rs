//! The sequencers' Raft groups, and the archive.

use tidemark_samples::Samples;

use super::state::{State, Tick};
use crate::{ForLeader, archive::page::Page};

#[test]
fn released_messages_and_files_keep_their_bytes() {
    let mut samples = Samples::default();
    samples.add::<Tick>("tick");
    samples.add::<State>("snapshot");
    samples.add::<Page>("page");
    samples.add::<ForLeader<()>>("for_leader");
    tidemark_samples::check("log", &samples);
}
