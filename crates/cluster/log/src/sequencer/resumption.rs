//! How an index's leader resumes it after a forced recovery: at which number, and without which batches.

use tidemark_consensus::Group;
use tidemark_core::{Commit, Index, Timestamp};
use tidemark_wire::log::Action;

use super::State;
use crate::LogClient;

/// Half of the shortest gap between commits.
const MS_PER_COMMIT: u64 = 10;
/// Over five hours of commits at their fastest, for clocks that are slow.
const LEAST_SKIP: u64 = 1_000_000;
/// Eight months of them. A clock that is years fast must not take the numbers past 32 bits, where searches cost more.
const MOST_SKIP: u64 = 1 << 30;

/// Each takes over 2^41 of the numbers that clients see, which must stay below 2^53.
const MOST_RECOVERIES: u64 = 64;

/// How many forced recoveries can lie between the last commit that the log has kept and the `first` of its resumption,
/// counting this one. The voter may know nothing of the others, but it resumes beyond any shard that followed them.
pub fn recoveries_between(last: Commit, first: Commit) -> u64 {
    (first.0.saturating_sub(last.0) / LEAST_SKIP).clamp(1, MOST_RECOVERIES)
}

/// The order that resumes the index, if it is interrupted. It waits for every survivor that may have a batch.
pub async fn order(log: &LogClient, group: &Group<State>, index: Index, now: Timestamp) -> Option<Action> {
    let survivors = group.read(|state| state.survivors().cloned())?;
    let (last, batches) = group.read(|state| (state.newest(), state.untrimmed_batches()));
    let mut lost_batches = group.read(State::given_up_batches);
    if !survivors.is_empty() {
        lost_batches.extend(log.lost_batches(index, &batches, &survivors).await);
    }
    let writes_through = group.read(|state| state.writes_whole_through(&lost_batches));
    let by_clock = last.commit.0 + (now.millis_since(last.time) / MS_PER_COMMIT).min(MOST_SKIP);
    let (shard, caller) = tokio::join!(log.furthest_shard(index), log.furthest_caller(index, &survivors));
    let furthest = shard.max(caller).max(group.read(State::furthest_stray));
    let commit = Commit(by_clock.max(furthest.0) + LEAST_SKIP);
    tracing::warn!(
        %index, last_kept = %last.commit, next = %commit, lost_batches = lost_batches.len(),
        "resuming after a forced recovery"
    );
    Some(Action::Resume { commit, lost_batches, writes_through })
}
