//! A shard's files, apart from its store's.

use tidemark_samples::Samples;

use super::parcels::Parcel;
use crate::{follow::ancestry::Ancestry, parking::Parked};

#[test]
fn released_files_keep_their_bytes() {
    let mut samples = Samples::default();
    samples.add::<Parcel>("parcel");
    samples.add::<Ancestry>("recoveries");
    samples.add::<Parked>("parked");
    tidemark_samples::check("shard", &samples);
}
