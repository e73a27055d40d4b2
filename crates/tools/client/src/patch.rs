//! Patching until the batch is saved.

use std::time::Duration;

use tidemark_api::{ErrorCode, Op, WriteRequest, WriteResponse};
use tidemark_core::Index;
use tokio::time::Instant;

use crate::{Client, Error, Request, deliver::Pauses};

impl Client {
    /// Sends a batch of patches until it is saved, it is rejected, or `patience` runs out.
    ///
    /// It takes a new stamp when another writer has come between, unless an attempt may have been saved: that writer may then have
    /// changed what the attempt had set. So [`ErrorCode::NeedsStamp`] leaves open whether the batch took effect.
    pub async fn patch(&self, ops: Vec<Op>, patience: Duration) -> Result<WriteResponse, Error> {
        let mut pauses = Pauses::until(Instant::now() + patience);
        let (mut batch, mut failed) = (WriteRequest::from(ops), 0);
        loop {
            let attempt = async {
                if batch.stamp.is_none() {
                    batch.stamp = Some(self.take_stamp(Index::Keyword).await?);
                }
                self.call_counting(&Request::write(Index::Keyword, &batch), &mut failed).await
            };
            let error = match attempt.await {
                Err(error) if error.code() == Some(ErrorCode::NeedsStamp) && failed == 0 => {
                    batch.stamp = None;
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
