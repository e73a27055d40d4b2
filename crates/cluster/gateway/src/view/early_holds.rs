//! Which keyword commits from before the cluster last opened can still be read.
//!
//! A closed cluster may hold revisions that are sealed elsewhere, so its opening ends all earlier commits, except those that
//! analysts hold. Those are from before the closure, since a closed cluster takes no hold but a backup's. For the same
//! reason there are never more of them, so a gateway lists them once for each opening.

use std::{collections::BTreeSet, sync::Arc};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::Commit;
use tidemark_log::LogClient;
use tidemark_wire::log::Owner;
use tokio::{sync::Mutex, time::Instant};

use super::Seen;
use crate::error::unavailable;

pub struct EarlyHolds {
    log: LogClient,
    /// The commit of an opening, and the held commits before it. The lock makes requests share one listing.
    known: Mutex<(Commit, Arc<BTreeSet<Commit>>)>,
}

impl EarlyHolds {
    pub fn new(log: LogClient) -> Self {
        Self { log, known: Mutex::default() }
    }

    /// Refuses a keyword commit that the last opening has ended.
    pub async fn check(&self, seen: &Seen, at: Commit, deadline: Instant) -> Result<(), ApiError> {
        let opened = seen.terms.restored_at.keyword;
        if at >= opened || Box::pin(self.before(opened, deadline)).await?.contains(&at) {
            return Ok(());
        }
        let message = "that keyword commit is from before the end of the restore or the cluster's last opening; ask \
            again without `at` or `cursor`";
        Err(ApiError::new(ErrorCode::ViewExpired, message))
    }

    /// No keyword commit before this one can be read.
    pub async fn first_readable(&self, seen: &Seen, deadline: Instant) -> Result<Commit, ApiError> {
        let opened = seen.terms.restored_at.keyword;
        Ok(self.before(opened, deadline).await?.first().copied().unwrap_or(opened))
    }

    async fn before(&self, opened: Commit, deadline: Instant) -> Result<Arc<BTreeSet<Commit>>, ApiError> {
        let mut known = self.known.lock().await;
        if known.0 != opened {
            let holds = self.log.holds(None, deadline).await.map_err(|refusal| {
                unavailable(format!(
                    "the log could not list the holds ({refusal}); try again, and see /v1/status"
                ))
            })?;
            let held = holds.iter().filter(|hold| hold.owner != Owner::Backup).map(|hold| hold.at.keyword);
            *known = (opened, Arc::new(held.filter(|&at| at < opened).collect()));
        }
        Ok(known.1.clone())
    }
}
