//! Tells whether a store's commit numbers say what it has of the log's history.
//!
//! They don't if it passed a forced recovery that was then lost itself. Say that one took it from commit 100 to 2,000,000,
//! and the log has since resumed at 1,000,000 and saved more writes. Going on from its own number would pass over those.
//!
//! So a store keeps a list of the recoveries that it has passed, which is compared with the log's. A replica that lacks
//! commits which the log counts as kept is a *stray*. It does not serve, report a checkpoint or offer a basis. It hands over
//! and copies a peer, or else waits for a recovery that counts those commits as lost, and so tells the admin of them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, Commits, Index, Partition, PerIndex, WholeThrough};
use tidemark_env::state_file::{self, StateFileError};
use tidemark_store::{FOLDER, RECOVERIES_FILE, StoreError};
use tidemark_wire::recovery::{Lack, Recoveries};
use tokio::time::sleep;

use super::source::recoveries_by;
use crate::{
    replica::{Ended, Replica},
    shard::Shard,
};

const VERSION: u32 = 1;
/// The log sends nothing to a replica that is ahead of it. Any other gets several commits a second.
const SILENCE: Duration = Duration::from_secs(4);

/// A recovery that a store has passed. Part of the stored format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Passed {
    /// The first number that the store passed over.
    first_lacked: Commit,
    resumed: Commit,
    /// What that recovery told the admin.
    whole: WholeThrough,
}

/// Oldest first.
pub(crate) type Ancestry = PerIndex<Vec<Passed>>;

fn path(folder: &str) -> String {
    format!("{folder}/{RECOVERIES_FILE}")
}

/// How a store stands to the log.
pub(crate) struct Review {
    pub recoveries: PerIndex<Recoveries>,
    last: Commits,
    /// A new copy has none, nor has an earlier release's store. Their numbers are taken at their word.
    ancestry: Option<Ancestry>,
}

impl Review {
    /// Of the store in `folder`, which has come as far as `last`. It waits for the indexes' leaders.
    pub async fn of_folder(
        shard: &Shard,
        partition: Partition,
        folder: &str,
        last: Commits,
    ) -> Result<Self, StoreError> {
        // The shard's own client may expect a longer log than there now is.
        let log = shard.log.afresh();
        let ask = |index| recoveries_by(&log, index, partition);
        let (keyword, dense, token) = tokio::join!(ask(Index::Keyword), ask(Index::Dense), ask(Index::Token));
        let file = path(folder);
        let ancestry = match shard.on_disk(move |disk| state_file::load(disk, &file, VERSION)).await {
            Ok(ancestry) => ancestry,
            // A kept copy's damage is met when it is opened, and must not count against the shard's own store.
            Err(StateFileError::Damaged { .. }) if folder != FOLDER => None,
            Err(error @ StateFileError::Damaged { .. }) => {
                return Err(StoreError::Damaged { file: path(folder), cause: error.to_string() });
            }
            Err(StateFileError::Io(source)) => return Err(StoreError::Io { file: path(folder), source }),
            Err(StateFileError::Newer { path, found, .. }) => {
                return Err(StoreError::Newer { file: path, version: found });
            }
        };
        Ok(Self { recoveries: PerIndex { keyword, dense, token }, last, ancestry })
    }

    /// Also notes in the replica's state what it lacks.
    pub async fn of_replica(shard: &Shard, replica: &Replica) -> Result<Self, StoreError> {
        let review = Self::of_folder(shard, replica.partition, &replica.folder, replica.store.sealed());
        let review = Box::pin(review).await?;
        replica.update(|state| state.lacks = review.lacks());
        Ok(review)
    }

    fn lacks(&self) -> PerIndex<Option<Lack>> {
        PerIndex::from_fn(|index| {
            lack(&self.ancestry.as_ref()?[index], self.last[index], &self.recoveries[index])
        })
    }

    pub fn resumed(&self) -> Commits {
        self.recoveries.map(Recoveries::resumed)
    }

    /// Whether a recovery lies between the store and the log, on either side.
    pub fn must_rejoin(&self) -> bool {
        !self.last.reaches(&self.resumed()) || self.lacks().values().any(Option::is_some)
    }

    pub fn is_stray(&self) -> bool {
        let is_unnamed = |index, lack: Lack| !self.recoveries[index].all.iter().any(|it| it.covers(&lack));
        self.lacks().iter().any(|(index, lack)| lack.is_some_and(|lack| is_unnamed(index, lack)))
    }

    /// The store's last commit in the log's numbers, if old disks have lost it and no forced recovery has said so.
    pub fn hidden_loss(&self, index: Index) -> Option<Commit> {
        let last = self.lacks()[index].map_or(self.last[index], |lack| lack.after);
        self.recoveries[index].is_hidden_loss(last).then_some(last)
    }

    /// Records that the store has passed the log's recoveries up to `through`, or is about to. `basis` is how far the
    /// partition's basis had come.
    pub async fn note_passed(
        &self,
        shard: &Shard,
        through: Commits,
        basis: PerIndex<Option<Commit>>,
    ) -> Result<(), StoreError> {
        let ancestry = Ancestry::from_fn(|index| {
            let known = self.ancestry.as_ref().map_or(&[][..], |ancestry| &ancestry[index]);
            let mut all = after_passing(known, basis[index], &self.recoveries[index]);
            all.retain(|passed| passed.resumed <= through[index]);
            all
        });
        let file = || path(FOLDER);
        let saved = shard.on_disk(move |disk| state_file::save(disk, &file(), VERSION, &ancestry)).await;
        saved.map_err(|source| StoreError::Io { file: file(), source })
    }
}

/// What a store at `last` has passed over, unless the first recovery that it has missed counts all that as lost.
fn lack(ancestry: &[Passed], last: Commit, log: &Recoveries) -> Option<Lack> {
    let passed = || ancestry.iter().filter(|passed| passed.resumed <= last);
    let lack_from = |first: Commit, whole| Lack { after: Commit(first.0 - 1), through: last, whole };
    let unknown = passed().find(|passed| !log.has_resumed_at(passed.resumed));
    let missed = log.all.iter().find(|it| !passed().any(|passed| passed.resumed == it.lost.end));
    let overtaken = missed.filter(|missed| missed.lost.end <= last);

    let by_unknown = unknown.map(|unknown| lack_from(unknown.first_lacked, unknown.whole));
    let by_overtaken = overtaken.map(|it| lack_from(it.lost.start, log.whole_before(it)));
    let lack = by_unknown.into_iter().chain(by_overtaken).reduce(Lack::merge)?;
    Some(lack).filter(|lack| !missed.is_some_and(|missed| missed.covers(lack)))
}

/// The ancestry of a store that goes on from `basis` past all of the log's recoveries.
fn after_passing(known: &[Passed], basis: Option<Commit>, log: &Recoveries) -> Vec<Passed> {
    let unknown = known.iter().find(|passed| !log.has_resumed_at(passed.resumed));
    let first_lacked = unknown.map(|unknown| unknown.first_lacked).or(basis.map(Commit::next));
    Vec::from_iter(log.all.iter().map(|recovery| {
        let lost = &recovery.lost;
        known.iter().copied().find(|passed| passed.resumed == lost.end).unwrap_or(Passed {
            first_lacked: first_lacked.filter(|first| lost.contains(first)).unwrap_or(lost.start),
            resumed: lost.end,
            whole: log.whole_before(recovery),
        })
    }))
}

/// Fails if the replica lacks commits below its own. It comes before any report, since the log would be trimmed past those.
pub(crate) async fn check(shard: &Shard, replica: &Replica) -> Result<(), Ended> {
    let review = Review::of_replica(shard, replica).await?;
    if review.lacks().values().any(Option::is_some) {
        return Err(Ended::Recovered);
    }
    let basis = PerIndex::from_fn(|index| Some(review.recoveries.keyword.basis?.stamps[index]?.commit));
    // A replica on a full disk serves all the same.
    if review.ancestry.is_none()
        && let Err(error) = review.note_passed(shard, review.last, basis).await
    {
        tracing::warn!(%error, "cannot save the list of forced recoveries");
    }
    Ok(())
}

/// Checks again while an index sends nothing, since the log may have been replaced under a running shard.
pub(crate) async fn watch(shard: &Shard, replica: &Replica) -> Ended {
    loop {
        let before = replica.state().sealed;
        sleep(SILENCE).await;
        if replica.state().sealed.iter().any(|(index, now)| *now == before[index])
            && let Err(stray @ Ended::Recovered) = check(shard, replica).await
        {
            return stray;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidemark_wire::recovery::Recovery;

    use super::*;

    fn log(lost: &[(u64, u64)]) -> Recoveries {
        let recovery = |&(first, resumed)| Recovery {
            index: Index::Keyword,
            lost: Commit(first)..Commit(resumed),
            lost_batches: Default::default(),
        };
        Recoveries { all: lost.iter().map(recovery).collect(), ..Recoveries::default() }
    }

    /// The store went on from commit 20.
    fn lacked(passed: &[(u64, u64)], last: u64, now: &[(u64, u64)]) -> Option<Range<u64>> {
        let ancestry = after_passing(&[], Some(Commit(20)), &log(passed));
        lack(&ancestry, Commit(last), &log(now)).map(|lack| lack.after.0 + 1..lack.through.0 + 1)
    }

    #[test]
    fn a_store_lacks_what_it_passed_over_unless_the_next_recovery_lost_that_too() {
        assert_eq!(lacked(&[], 20, &[(10, 100), (150, 200)]), None, "it is only behind");
        assert_eq!(lacked(&[(10, 100)], 120, &[(10, 100)]), None);
        assert_eq!(lacked(&[(10, 100)], 20, &[(30, 200)]), None, "it never got past its recovery");
        assert_eq!(lacked(&[(10, 100)], 120, &[(21, 200)]), None, "it has all that the second voter kept");
        assert_eq!(lacked(&[(10, 100)], 120, &[(22, 200)]), Some(21..121));
        assert_eq!(lacked(&[(10, 100)], 120, &[(15, 90)]), Some(15..121));
        assert_eq!(lacked(&[(10, 100)], 120, &[(15, 90), (95, 200)]), Some(15..121));
        assert_eq!(lacked(&[(10, 100)], 120, &[]), Some(21..121), "old disks have lost the recovery");
        assert_eq!(lacked(&[], 120, &[(15, 90)]), Some(15..121), "a restart's skip took it that far");
    }
}
