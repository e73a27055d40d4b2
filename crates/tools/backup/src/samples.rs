//! A backup's files. Its puts, deletes and facts are as the calls have them.

use tidemark_samples::Samples;

use crate::{Manifest, Seals, orders::SavedOrders};

#[test]
fn released_files_keep_their_bytes() {
    let mut samples = Samples::default();
    samples.add::<Manifest>("manifest");
    samples.add::<Seals>("seals");
    samples.add::<SavedOrders>("rules");
    tidemark_samples::check("backup", &samples);
}
