//! Takes the stamp that a batch of puts keeps through all its attempts.
//!
//! A batch must beat every put that was acknowledged before it began, to this client or to any other. So its stamp is the
//! commit of a write that is sent after it began. The client's last acknowledged commit won't do: another client may have
//! saved a draft since then, and the correction would lose to that.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::{WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep_until},
};

use crate::{Client, Error, Request};

/// The least time between two empty writes for stamps. Commits are no closer than this, so more would gain nothing.
const PACE: Duration = Duration::from_millis(20);

/// Lets the batches that begin close together share one empty write to their index.
#[derive(Default)]
pub(crate) struct Stamps {
    /// The empty write that has not been sent yet. It gives its commit, or nothing if it fails.
    next: Mutex<Arc<OnceCell<Option<Commit>>>>,
    last_sent: Mutex<Option<Instant>>,
}

pub(crate) fn lacks_stamp(write: &WriteRequest) -> bool {
    write.stamp.is_none() && !write.only_if_newer && write.has_puts()
}

impl Client {
    /// A stamp for a batch that begins now.
    pub async fn take_stamp(&self, index: Index) -> Result<Commit, Error> {
        let stamps = self.stamps(index);
        let shared = stamps.next.lock().clone();
        let mut own_outcome = None;
        let send = async || {
            let due = stamps.last_sent.lock().map(|last| last + PACE);
            if let Some(due) = due.filter(|due| *due > Instant::now()) {
                sleep_until(due).await;
            }
            *stamps.last_sent.lock() = Some(Instant::now());
            *stamps.next.lock() = Arc::default();
            own_outcome.insert(self.empty_write(index).await).as_ref().ok().copied()
        };
        match (*shared.get_or_init(send).await, own_outcome) {
            (_, Some(outcome)) => outcome,
            (Some(commit), None) => Ok(commit),
            // Another batch has the error of the shared write.
            (None, None) => self.empty_write(index).await,
        }
    }

    async fn empty_write(&self, index: Index) -> Result<Commit, Error> {
        let saved: WriteResponse = self.call(&Request::write(index, &WriteRequest::default())).await?;
        self.commit_times().note(index, &saved);
        Ok(saved.commit)
    }
}
