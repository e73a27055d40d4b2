//! The map's Raft group, and the notes in a node's folder.

use tidemark_samples::Samples;

use super::{era::Shards, follow::cancels::Sight, membership::Membership};
use crate::roster::{Command, MapState};

#[test]
fn released_files_keep_their_bytes() {
    let mut samples = Samples::default();
    samples.add::<Command>("command");
    samples.add::<MapState>("snapshot");
    samples.add::<Membership>("membership");
    samples.add::<Shards>("shards");
    samples.add::<Sight>("sight");
    tidemark_samples::check("map", &samples);
}
