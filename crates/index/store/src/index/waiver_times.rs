//! The times through which the latest waivers go, as one index's log has announced them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{PerIndex, Timestamp};
use tidemark_requests::WaiverNotice;

/// A notice comes before its waiver, whose request may then fail. So the waiver in force may not be the last announced.
const NOTICES_KEPT: usize = 4;

/// For each index that is waived, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WaiverTimes(PerIndex<Vec<Timestamp>>);

impl WaiverTimes {
    pub fn follow(&mut self, directives: &[Bytes]) {
        for WaiverNotice { lacking, through } in directives.iter().filter_map(|it| WaiverNotice::decode(it)) {
            let times = &mut self.0[lacking];
            times.retain(|&time| time != through);
            if times.len() == NOTICES_KEPT {
                times.remove(0);
            }
            times.push(through);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = Timestamp> {
        self.0.values().flatten().copied()
    }
}
