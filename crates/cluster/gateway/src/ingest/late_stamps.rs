//! Tells a writer whose stamp came late which commit was the newest when it began.
//!
//! An answer that is too low lets the writer's put lose to an older one, which is reported. One that is too high would undo a
//! correction in silence. So it goes by the latest that each commit can have been made, and trusts no clock to be right.
//!
//! That time is some milliseconds loose, so the commit of a draft that was confirmed just before may not be among the certain ones.
//! The next is therefore taken too, if it came soon after. No correction that began later is in it, since one takes two commits.

use std::time::Duration;

use tidemark_core::{Commit, CommitStamp, Index};
use tidemark_wire::Refusal;
use tokio::time::Instant;

use crate::services::Services;

/// Commits are no closer than this.
const COMMIT_GAP: Duration = Duration::from_millis(20);
/// Well within the time for which a stamp counts as on time.
const SOON: Duration = Duration::from_millis(100);
/// So many earlier commits help to place the later ones.
const EARLIER_COMMITS: u64 = 16;
/// The writer distrusts an answer that takes twice as long.
const RECORDS_PATIENCE: Duration = Duration::from_millis(250);

/// As the log counts. It is 0 if nothing shows that any commit is so old.
pub async fn newest_commit_before(services: &Services, index: Index, ago: Duration) -> Commit {
    let Some(began) = Instant::now().checked_sub(ago) else { return Commit::ZERO };
    let barriers = &services.views.barriers;
    let seen = barriers.with_history(|history, _| history.seen_by(index, began));
    let heard = seen.max(services.ingest.stamper.acknowledged_by(index, began));
    let most_since = ago.div_duration_f64(COMMIT_GAP).ceil() as u64;
    let least = heard.0.max(barriers.saved()[index].0.saturating_sub(most_since));
    let stamps = stamps_after(services, index, Commit(least.saturating_sub(EARLIER_COMMITS))).await;
    let made_by = barriers.with_history(|history, now| history.made_by(index, &stamps, now));
    let certain =
        stamps.iter().zip(&made_by).take_while(|&(it, &by)| it.commit <= heard || by <= began).count();
    let next = made_by.get(certain).filter(|&&by| certain > 0 && by <= began + SOON);
    stamps[..certain + usize::from(next.is_some())].last().map_or(heard, |it| it.commit.max(heard))
}

/// As many as the log still has, and sends at once.
async fn stamps_after(services: &Services, index: Index, after: Commit) -> Vec<CommitStamp> {
    let deadline = Instant::now() + RECORDS_PATIENCE;
    let records = match services.log.kept_records(index, after, deadline).await {
        Err(Refusal::Expired { oldest, .. }) => {
            services.log.kept_records(index, Commit(oldest.0.saturating_sub(1)), deadline).await
        }
        records => records,
    };
    records.unwrap_or_default().records.iter().map(|record| record.stamp).collect()
}
