//! Withholds the drafts that landed while their veils were away.
//!
//! After a forced recovery, only a shard that is down may have a veil, and writes go on without it. So the veil is tested against
//! those puts when it returns: here if the shard keeps its files, and by its [`Courier`](super::courier::Courier) if it hands them over.

use std::time::Duration;

use tidemark_core::{Commit, FilingFact, Index, View};
use tidemark_env::Lane;
use tidemark_log::Submission;
use tidemark_store::Store;
use tidemark_wire::{
    seals::Found,
    shard::{GetStandings, ListRows, ReadError, RowsOf},
};
use tokio::time::{Instant, sleep};

use super::{RETRY_PAUSE, courier::Obstacle};
use crate::{replica::Replica, shard::Shard};

const CALL_TIME: Duration = Duration::from_secs(5);
const SAVED_AT_ONCE: usize = 2000;

/// Returns false if the log is full, which may last until this replica is ready.
pub(super) async fn doubt_drafts(shard: &Shard, replica: &Replica) -> bool {
    while let Err(obstacle) = try_once(shard, replica).await {
        tracing::warn!(%obstacle, "the shard has yet to test its veils against the puts since the recovery");
        sleep(RETRY_PAUSE).await;
        if obstacle.is_full_log() {
            return false;
        }
    }
    true
}

async fn try_once(shard: &Shard, replica: &Replica) -> Result<(), Obstacle> {
    if !replica.store.has_veils() {
        return Ok(());
    }
    let passed = shard.log.pass_barrier(Instant::now() + CALL_TIME).await?;
    let recoveries = passed.terms.lost.iter().filter(|(index, _)| *index == Index::Keyword);
    let resumed = Vec::from_iter(recoveries.map(|(_, lost)| lost.end));
    if resumed.is_empty() || (passed.terms.refilled_since.is_none() && !passed.terms.may_lack_seals()) {
        return Ok(());
    }
    let store = replica.store.clone();
    for doubts in shard.env.run(Lane::Heavy, move || doubts(&store, &resumed)).await?.chunks(SAVED_AT_ONCE) {
        let submission = Submission { facts: doubts.into(), ..Submission::default() };
        shard.log.submit(Index::Keyword, submission, Instant::now() + CALL_TIME).await?;
    }
    Ok(())
}

fn doubts(store: &Store, resumed: &[Commit]) -> Result<Vec<FilingFact>, ReadError> {
    let (mut doubts, view) = (Vec::new(), View { at: store.applied(), seals: store.sealed() });
    for veil in store.veils_passed_across(view, resumed)? {
        let key = veil.key;
        let rows = ListRows { view, from: Commit::NEVER, of: RowsOf::Keys(vec![key]) };
        let rows = store.list_rows(&rows, &|| false)?.filings.pop();
        let standing = store.standings(&GetStandings { view, keys: vec![key] })?.remove(0);
        doubts.extend(Found { key, rows, standing }.filing().doubt_past_late_veil(&veil));
    }
    Ok(doubts)
}
