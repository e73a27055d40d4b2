//! Keeps walled callers from the commits that were made before the upgrade to 0.6.0.
//!
//! A text vouches for vectors by the times of their corrections, and earlier releases kept none. So their commits could pair
//! one draft's text with the vectors of another, which is behind the wall. A shard can't tell which commits those are.

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Commits};
use tidemark_log::LogClient;

use super::{Seen, Wanted};
use crate::error::unavailable;

/// Refuses a view with any such commit.
pub fn check_view(seen: &Seen, wanted: &Wanted, at: Commits) -> Result<(), ApiError> {
    let earlier = || at.iter().filter(|&(index, &commit)| commit <= seen.last_before_walls[index]);
    match earlier().find(|&(index, _)| wanted.at[index].is_some()) {
        Some((index, _)) => Err(ApiError::new(
            ErrorCode::Forbidden,
            format!(
                "that {index} commit is from before the upgrade to 0.6.0, so a caller with a filter can't read it; ask \
                 again without `at`"
            ),
        )),
        None if earlier().next().is_some() => {
            Err(unavailable("the cluster has just been upgraded; try again"))
        }
        None => Ok(()),
    }
}

/// Refuses a read of vectors while a hold keeps such a keyword commit.
///
/// A read names no keyword commit, so a shard takes the last text of the vectors' revision that is still kept. That may be the
/// hold's, if a later draft has expired.
pub async fn check_read(seen: &Seen, wanted: &Wanted, log: &LogClient) -> Result<(), ApiError> {
    let last = seen.last_before_walls.keyword;
    if last == Commit::ZERO {
        return Ok(());
    }
    let holds = log.holds(None, wanted.deadline).await.map_err(|refusal| {
        unavailable(format!("the log could not list the holds ({refusal}); try again, and see /v1/status"))
    })?;
    if holds.iter().all(|hold| hold.at.keyword > last) {
        return Ok(());
    }
    let message = "a hold from before the upgrade to 0.6.0 remains, so a caller with a filter can search vectors but not \
                   read them; ask an admin to end that hold";
    Err(ApiError::new(ErrorCode::Forbidden, message))
}
