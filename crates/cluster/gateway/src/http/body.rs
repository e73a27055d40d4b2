//! Reads request bodies within a fixed amount of memory, however many clients send and however slowly.
//!
//! Memory is taken from a budget as bytes arrive, not as they are announced, so a client that stalls holds
//! no more than it has sent. It is given back when the body has been parsed.

use std::{sync::Arc, time::Duration};

use axum::body::{Body, BodyDataStream, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use tidemark_api::ApiError;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout, timeout_at},
};

use crate::error::overloaded;

/// The start of every body draws on a budget of its own, so that large bodies cannot crowd out small ones.
const SMALL_BODY_BYTES: usize = 1 << 20;
const SMALL_BUDGET_BYTES: usize = 128 << 20;
/// Four of the largest batches.
const LARGE_BUDGET_BYTES: usize = 256 << 20;

/// A client has this long, and a second more for each [`SLOWEST_BYTES_PER_SECOND`] that it sends.
const GRACE: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_SECOND: usize = 256 << 10;

/// Many clients read no answer until they have sent everything, so a refused body is read for this long.
const DISCARD_TIME: Duration = Duration::from_secs(5);

pub struct Budget {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            small: Semaphore::new(SMALL_BUDGET_BYTES).into(),
            large: Semaphore::new(LARGE_BUDGET_BYTES).into(),
        }
    }
}

/// Bytes that count against a budget until they are dropped.
#[derive(Default)]
struct Charged {
    bytes: Vec<u8>,
    permits: [Option<OwnedSemaphorePermit>; 2],
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Budget {
    pub async fn read(&self, body: Body, limit: usize) -> Result<Bytes, ApiError> {
        let announced = body.size_hint().lower();
        let mut chunks = body.into_data_stream();
        let read = self.read_chunks(&mut chunks, announced, limit).await;
        if read.is_err() {
            discard(chunks).await;
        }
        read
    }

    async fn read_chunks(
        &self,
        chunks: &mut BodyDataStream,
        announced: u64,
        limit: usize,
    ) -> Result<Bytes, ApiError> {
        let too_large =
            || ApiError::too_large(format!("the body is over the limit of {limit} bytes; split it"));
        if announced > limit as u64 {
            return Err(too_large());
        }
        let started = Instant::now();
        let mut body = Charged::default();
        loop {
            let allowed = GRACE + Duration::from_secs((body.bytes.len() / SLOWEST_BYTES_PER_SECOND) as u64);
            let chunk = match timeout_at(started + allowed, chunks.next()).await {
                Ok(Some(Ok(chunk))) => chunk,
                Ok(None) => return Ok(Bytes::from_owner(body)),
                Ok(Some(Err(error))) => {
                    return Err(ApiError::invalid(format!("the body broke off: {error}")));
                }
                Err(_) => return Err(ApiError::invalid("the body arrived too slowly; send it again")),
            };
            if body.bytes.len() + chunk.len() > limit {
                return Err(too_large());
            }
            self.charge(&mut body, chunk.len())?;
            body.bytes.extend_from_slice(&chunk);
        }
    }

    /// Counts an answer against the budget until the client has taken it.
    pub fn hold(&self, bytes: Vec<u8>) -> Result<Bytes, ApiError> {
        if bytes.len() <= SMALL_BODY_BYTES / 16 {
            return Ok(bytes.into());
        }
        let mut answer = Charged::default();
        self.charge(&mut answer, bytes.len().min(LARGE_BUDGET_BYTES))?;
        Ok(Bytes::from_owner(Charged { bytes, ..answer }))
    }

    fn charge(&self, body: &mut Charged, added: usize) -> Result<(), ApiError> {
        let is_large = body.bytes.len() + added > SMALL_BODY_BYTES;
        let pool = if is_large { &self.large } else { &self.small };
        let permit = pool.clone().try_acquire_many_owned(added as u32);
        let permit = permit.map_err(|_| overloaded("the gateway is moving too many large bodies at once"))?;
        match &mut body.permits[usize::from(is_large)] {
            Some(held) => held.merge(permit),
            none => *none = Some(permit),
        }
        Ok(())
    }
}

pub async fn discard(mut chunks: BodyDataStream) {
    let _ = timeout(DISCARD_TIME, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use tidemark_api::ErrorCode;

    use super::*;

    fn megabytes(count: usize) -> impl futures::Stream<Item = Result<Bytes, std::io::Error>> {
        stream::repeat(Bytes::from(vec![b' '; 1 << 20])).take(count).map(Ok)
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_uploads_fill_only_the_large_budget_and_only_for_a_time() {
        let budget = Arc::new(Budget::default());
        let read = async |body| {
            budget.read(body, 64 << 20).await.map(|bytes| bytes.len()).map_err(|error| error.code)
        };
        let stalled: Vec<_> = (0..4)
            .map(|_| {
                let (budget, body) =
                    (budget.clone(), Body::from_stream(megabytes(64).chain(stream::pending())));
                tokio::spawn(async move { budget.read(body, 64 << 20).await })
            })
            .collect();
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(read(Body::from_stream(megabytes(8))).await, Err(ErrorCode::Overloaded));
        assert_eq!(read(Body::from("{}")).await, Ok(2));
        for upload in stalled {
            assert!(upload.await.unwrap().unwrap_err().message.contains("too slowly"));
        }
        assert_eq!(read(Body::from_stream(megabytes(64))).await, Ok(64 << 20));
        assert_eq!(read(Body::from_stream(megabytes(65))).await, Err(ErrorCode::TooLarge));
    }
}
