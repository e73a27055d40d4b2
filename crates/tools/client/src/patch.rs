//! Patching until the batch is saved.

use std::time::Duration;

use tidemark_api::{ErrorCode, Op, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index};
use tokio::time::Instant;

use crate::{Client, Error, Request, deliver::Pauses};

impl Client {
    /// [`Client::patch_from`], for one whole batch that begins now.
    pub async fn patch(&self, ops: Vec<Op>, patience: Duration) -> Result<WriteResponse, Error> {
        self.patch_from(self.stamp_for_patches(patience).await?, ops, false, patience).await
    }

    /// One stamp serves any number of batches, if they are of different filings. Take it before their content is read.
    pub async fn stamp_for_patches(&self, patience: Duration) -> Result<Commit, Error> {
        let (mut start, mut pauses) = (self.start(Index::Keyword), Pauses::until(Instant::now() + patience));
        loop {
            match self.stamp_from(Index::Keyword, &mut start).await {
                Err(error) if error.is_transient() && pauses.wait(&error).await => {}
                outcome => return outcome,
            }
        }
    }

    /// Sends a batch of patches until it is saved, it is rejected, or `patience` runs out. A patch that would replace a field which
    /// has been changed since `first_stamp` is left out, and listed in `lost`.
    ///
    /// It takes a new stamp when another writer has come between. The first still guards the fields.
    ///
    /// A batch is saved only if none of its filings is written between its stamp and its commit, and that time grows with their
    /// writes since `first_stamp`. So if the caller `can_split` it, a second `needs_stamp` is returned.
    pub async fn patch_from(
        &self,
        first_stamp: Commit,
        ops: Vec<Op>,
        can_split: bool,
        patience: Duration,
    ) -> Result<WriteResponse, Error> {
        let mut pauses = Pauses::until(Instant::now() + patience);
        let (mut batch, mut failed) = (WriteRequest { stamp: Some(first_stamp), ..ops.into() }, 0);
        loop {
            let attempt = async {
                if batch.stamp.is_none() {
                    batch.stamp = Some(self.take_stamp(Index::Keyword).await?);
                }
                self.call_counting(&Request::write(Index::Keyword, &batch), &mut failed).await
            };
            let outcome = attempt.await;
            let may_restamp = !can_split || batch.first_stamp.is_none();
            let error = match outcome {
                Err(error) if error.code() == Some(ErrorCode::NeedsStamp) && may_restamp => {
                    (batch.stamp, batch.first_stamp) = (None, Some(first_stamp));
                    error
                }
                Err(error) if error.is_transient() => error,
                Err(error) => return Err(error.after_unanswered(failed)),
                Ok(saved) => {
                    self.commit_times().note(Index::Keyword, &saved);
                    return Ok(saved);
                }
            };
            if !pauses.wait(&error).await {
                return Err(error.after_unanswered(failed));
            }
        }
    }
}
