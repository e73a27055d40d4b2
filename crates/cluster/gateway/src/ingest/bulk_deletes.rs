//! Keeps a bulk delete to the shards' pace.
//!
//! Every search waits until the shards have noted all saved deletes, and the log saves them several times as fast. So a large batch is
//! saved at once, like any other, but its writer gets the answer only when the shards have kept up. The waits are bounded by the
//! batch's size, so a shard that is stuck slows a bulk delete, and neither stops it nor holds back a single seal.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidemark_core::{Commit, CommitStamp, Index, PerIndex};
use tokio::time::{Instant, sleep};

use crate::{fanout::Survey, view::Views};

/// A smaller batch never waits. It would take a thousand connections for those to outrun a shard.
const FEWEST_DELETES: usize = 50;
/// What all gateways together may have waiting for one partition: about an eighth of a second of its work.
const MOST_UNNOTED: usize = 64_000;
/// The longest wait for a batch to be noted, for each of its deletes. A shard needs about 2 µs.
const TO_NOTE_ONE: Duration = Duration::from_micros(500);
/// The same until the index's lag is within half of its bound. It is shorter, as the lag may be other writers' doing.
const TO_APPLY_ONE: Duration = Duration::from_micros(50);
/// So many commits have more than any share, so earlier ones can be forgotten while a shard is stuck.
const MOST_COMMITS: usize = 1 << 14;
const LOOK_PAUSE: Duration = Duration::from_millis(10);

/// By commit, this gateway's deletes that some partition may have yet to note.
#[derive(Default)]
pub struct BulkDeletes(PerIndex<Mutex<BTreeMap<Commit, usize>>>);

/// A batch that has just been saved.
pub struct SavedDeletes {
    pub index: Index,
    pub stamp: CommitStamp,
    pub count: usize,
}

impl BulkDeletes {
    /// Returns when the batch's answer may go.
    pub async fn await_shards(&self, saved: SavedDeletes, views: &Views, gateways: usize, lag_bound_ms: u64) {
        let SavedDeletes { index, stamp, count } = saved;
        if count < FEWEST_DELETES {
            return;
        }
        *self.0[index].lock().entry(stamp.commit).or_default() += count;
        let began = Instant::now();
        let has_waited = |each: Duration| began.elapsed() >= each * count as u32;
        let may_go = |survey: &Survey| {
            let applied = survey.slowest_live(|report| report.applied[index].elapsed_ms);
            let lags = applied.is_some_and(|applied| applied + lag_bound_ms / 2 < stamp.elapsed_ms);
            (self.is_within_share(index, stamp.commit, survey, gateways) || has_waited(TO_NOTE_ONE))
                && (!lags || has_waited(TO_APPLY_ONE))
        };
        while !may_go(&views.waves.latest().survey) {
            sleep(LOOK_PAUSE).await;
        }
    }

    fn is_within_share(&self, index: Index, through: Commit, survey: &Survey, gateways: usize) -> bool {
        let noted = survey.slowest_live(|report| report.sealed[index].commit).unwrap_or(Commit::NEVER);
        let mut unnoted = self.0[index].lock();
        while unnoted.first_key_value().is_some_and(|(&first, _)| first <= noted)
            || unnoted.len() > MOST_COMMITS
        {
            unnoted.pop_first();
        }
        let share = MOST_UNNOTED * usize::from(survey.partitions()) / gateways.max(1);
        unnoted.range(..=through).try_fold(share, |left, (_, &count)| left.checked_sub(count)).is_some()
    }
}
