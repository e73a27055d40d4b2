//! Patching until the batch is saved.

use std::time::Duration;

use tidemark_api::{ErrorCode, Op, WriteRequest, WriteResponse};
use tidemark_core::{Commit, Index};
use tokio::time::Instant;

use crate::{Client, Error, Request, deliver::Pauses};

impl Client {
    /// [`Client::patch_from`], for one batch that begins now.
    pub async fn patch(&self, ops: Vec<Op>, patience: Duration) -> Result<WriteResponse, Error> {
        self.patch_from(self.stamp_for_patches(patience).await?, ops, patience).await
    }

    /// One stamp serves any number of batches, if they are of different filings. Take it before their content is read.
    pub async fn stamp_for_patches(&self, patience: Duration) -> Result<Commit, Error> {
        Ok(self.deliver(Index::Keyword, &WriteRequest::default(), patience).await?.response.commit)
    }

    /// Sends a batch of patches until it is saved, it is rejected, or `patience` runs out. A patch that would replace a field which
    /// has been changed since `first_stamp` is left out, and listed in `lost`.
    ///
    /// It takes a new stamp when another writer has come between, unless an attempt may have been saved: that writer may then have
    /// set back what the attempt had changed. So [`ErrorCode::NeedsStamp`] leaves open whether the batch took effect.
    pub async fn patch_from(
        &self,
        first_stamp: Commit,
        ops: Vec<Op>,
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
            let error = match attempt.await {
                Err(error) if error.code() == Some(ErrorCode::NeedsStamp) && failed == 0 => {
                    (batch.stamp, batch.first_stamp) = (None, Some(first_stamp));
                    error
                }
                Err(error) if error.is_transient() => error,
                outcome => return outcome,
            };
            if !pauses.wait(&error).await {
                return Err(error);
            }
        }
    }
}
