//! Choosing the commit numbers of a restored cluster.
//!
//! They must be above the old cluster's. Two restores of one backup know nothing of each other, so the time of day orders
//! them: each second has a slot of a million numbers, and a session from an earlier restore asks nothing of a later one.
//! A restore lasts for a second at least, so the next has a later slot. Restores can still share one, if they overlap or a
//! clock is wrong. So each index starts at its own random place in the slot,
//! and an `at`, which names all three, is most unlikely to fit the other cluster.

use std::time::Duration;

use tidemark_core::{Commit, PerIndex, Timestamp};

const SLOT: u64 = 1_000_000;
/// A restore ends no sooner than this after it has chosen its numbers.
pub const SLOT_TIME: Duration = Duration::from_secs(1);
/// Room for the old cluster to go on, through a few forced recoveries or hundreds of restarts.
const HEADROOM: u64 = 1 << 43;
/// A clock that is behind the backup counts in a cycle of this many seconds, which is 115 days.
const WRONG_CLOCK_CYCLE: i64 = 10_000_000;
/// Commit numbers must stay exact in JSON, below 2^53. The time of day reaches this in 2191.
const MAX_BY_CLOCK: u64 = 7_000_000_000_000_000;

/// `old_newest` is the highest number that the old cluster is known to have used.
pub fn choose(
    now: Timestamp,
    backed_up: Timestamp,
    old_newest: Commit,
    random: impl Fn() -> u64,
) -> PerIndex<u64> {
    let slots = |seconds: i64| (seconds.max(0) as u64).saturating_mul(SLOT).min(MAX_BY_CLOCK);
    let first = slots(backed_up.0 / 1000).max(old_newest.0 + HEADROOM);
    let seconds_since = match now.0 / 1000 - backed_up.0 / 1000 {
        behind @ ..0 => WRONG_CLOCK_CYCLE + behind.rem_euclid(WRONG_CLOCK_CYCLE),
        since => since,
    };
    let slot = (first + slots(seconds_since)).min(MAX_BY_CLOCK).max(first);
    // The slot's last tenth stays free, so that the next second's restore is ahead by half an hour of commits.
    PerIndex::from_fn(|_| slot + random() % (SLOT - SLOT / 10))
}

#[cfg(test)]
mod tests {
    use std::{
        cell::Cell,
        hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    };

    use tidemark_core::Index;

    use super::*;

    const BACKED_UP: Timestamp = Timestamp(1_800_000_000_000);
    /// A cluster that was never restored, and one that was restored just before its backup.
    const OLD_NEWEST: [Commit; 2] = [Commit(500), Commit(1_800_000_000_000_500)];

    fn offsets(now: Timestamp, old_newest: Commit, seed: u64) -> PerIndex<u64> {
        let draws = Cell::new(0);
        let random =
            || BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, draws.replace(draws.get() + 1)));
        choose(now, BACKED_UP, old_newest, random)
    }

    #[test]
    fn restores_at_the_same_time_of_day_never_keep_the_same_view() {
        const RETAINED_COMMITS: i64 = 3000;
        for now in [BACKED_UP, BACKED_UP.plus_millis(86_400_000), Timestamp(600_000), Timestamp(i64::MAX)] {
            for (old_newest, seed) in OLD_NEWEST.into_iter().cycle().zip(0..200) {
                let [one, other] = [seed, seed + 1000].map(|seed| offsets(now, old_newest, seed));
                // The indexes commit at much the same pace, so these distances last while the lower cluster catches up.
                let mut distances = Index::ALL.map(|index| one[index] as i64 - other[index] as i64);
                distances.sort();
                assert!(distances[2] - distances[0] > RETAINED_COMMITS, "{one:?} and {other:?}");
                assert!(one.values().all(|offset| (old_newest.0 + HEADROOM..1 << 53).contains(offset)));
            }
        }
    }

    #[test]
    fn a_later_restore_has_higher_numbers_by_a_right_clock_or_one_that_is_behind_the_backup() {
        let times = [0, 1000, 60_000, -3_600_000, -3_599_000].map(|ms| Timestamp(BACKED_UP.0 + ms));
        for old_newest in OLD_NEWEST {
            let restores = Vec::from_iter((0..).zip(times).map(|(seed, now)| offsets(now, old_newest, seed)));
            for index in Index::ALL {
                assert!(restores.is_sorted_by(|earlier, later| earlier[index] + 100_000 <= later[index]));
            }
        }
    }
}
