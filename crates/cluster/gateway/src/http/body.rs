//! Reads request bodies within a fixed amount of memory, however many clients send and however slowly.
//!
//! Memory is taken from a budget as bytes arrive, not as they are announced, so a client that stalls holds
//! no more than it has sent. It is given back when the body has been parsed.

use std::{io::Write, sync::Arc, time::Duration};

use axum::{
    body::{BodyDataStream, HttpBody},
    extract::Request,
    http::header,
};
use bytes::Bytes;
use flate2::write::MultiGzDecoder;
use futures::StreamExt;
use tidemark_api::ApiError;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout, timeout_at},
};

use super::pace;
use crate::error::{overloaded, unavailable};

/// The start of every body draws on a budget of its own, so that large bodies cannot crowd out small ones.
const SMALL_BODY_BYTES: usize = 1 << 20;
const SMALL_BUDGET_BYTES: usize = 128 << 20;
/// Four of the largest batches.
const LARGE_BUDGET_BYTES: usize = 256 << 20;

/// A client has this long, and more as it keeps its [`pace`]. It may fall silent for this long, and a second more for
/// each [`BYTES_A_SILENT_SECOND`] that it has sent.
const GRACE: Duration = Duration::from_secs(10);
const BYTES_A_SILENT_SECOND: usize = 256 << 10;

/// Gzip is unpacked this much at a time, which makes a megabyte at most.
const PACKED_STEP_BYTES: usize = 1 << 10;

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
    /// Reads a body of up to `limit` bytes, both as it is sent and once it is unpacked.
    pub async fn read(&self, request: &mut Request, limit: usize) -> Result<Bytes, ApiError> {
        let is_gzip = match request
            .headers()
            .get(header::CONTENT_ENCODING)
            .map(|name| name.as_bytes().to_ascii_lowercase())
            .as_deref()
        {
            _ if request.body().size_hint().lower() > limit as u64 => Err(too_large(limit)),
            None | Some(b"identity") => Ok(false),
            Some(b"gzip" | b"x-gzip") => Ok(true),
            Some(_) => Err(ApiError::invalid("the only `Content-Encoding` that is read is gzip")),
        };
        let is_gzip = match is_gzip {
            Ok(is_gzip) => is_gzip,
            Err(error) => return Err(refuse(std::mem::take(request), error).await),
        };
        let mut chunks = std::mem::take(request.body_mut()).into_data_stream();
        let read = self.read_chunks(&mut chunks, is_gzip, limit).await;
        if read.is_err() {
            discard(chunks).await;
        }
        read
    }

    async fn read_chunks(
        &self,
        chunks: &mut BodyDataStream,
        is_gzip: bool,
        limit: usize,
    ) -> Result<Bytes, ApiError> {
        let (mut due, mut received, mut body) = (Instant::now() + GRACE, 0, Charged::default());
        let mut gzip = is_gzip.then(|| MultiGzDecoder::new(Vec::new()));
        let bad_gzip = |error| ApiError::invalid(format!("the body is not whole gzip: {error}"));
        loop {
            let chunk = match timeout_at(due, chunks.next()).await {
                Ok(Some(Ok(chunk))) => chunk,
                Ok(None) => break,
                Ok(Some(Err(error))) => {
                    return Err(ApiError::invalid(format!("the body broke off: {error}")));
                }
                // The request itself may be sound, so this is an error that clients retry.
                Err(_) => {
                    return Err(unavailable(
                        "the body arrived too slowly; send it again, or in smaller batches",
                    ));
                }
            };
            received += chunk.len();
            if received > limit {
                return Err(too_large(limit));
            }
            let silence = GRACE + Duration::from_secs((received / BYTES_A_SILENT_SECOND) as u64);
            due = pace::extended(due, chunk.len(), silence);
            let Some(gzip) = &mut gzip else {
                self.append(&mut body, &chunk, limit)?;
                continue;
            };
            for step in chunk.chunks(PACKED_STEP_BYTES) {
                gzip.write_all(step).map_err(bad_gzip)?;
                self.append(&mut body, gzip.get_ref(), limit)?;
                gzip.get_mut().clear();
                tokio::task::yield_now().await;
            }
        }
        if let Some(gzip) = gzip {
            self.append(&mut body, &gzip.finish().map_err(bad_gzip)?, limit)?;
        }
        Ok(Bytes::from_owner(body))
    }

    fn append(&self, body: &mut Charged, bytes: &[u8], limit: usize) -> Result<(), ApiError> {
        if body.bytes.len() + bytes.len() > limit {
            return Err(too_large(limit));
        }
        self.charge(body, bytes.len())?;
        // The allocator has pages at hand for a large buffer of such a size.
        body.bytes.reserve_exact((body.bytes.len() + bytes.len()).next_power_of_two() - body.bytes.len());
        body.bytes.extend_from_slice(bytes);
        Ok(())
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

fn too_large(limit: usize) -> ApiError {
    ApiError::too_large(format!("the body is over the limit of {limit} bytes; split it"))
}

/// Refuses a request whose body has not been touched. A client that waits for `100 Continue` is not asked to send it.
pub async fn refuse(request: Request, error: ApiError) -> ApiError {
    if !request.headers().contains_key(header::EXPECT) {
        discard(request.into_body().into_data_stream()).await;
    }
    error
}

async fn discard(mut chunks: BodyDataStream) {
    let _ = timeout(DISCARD_TIME, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use futures::stream;
    use tidemark_api::ErrorCode;

    use super::*;

    fn megabytes(count: usize) -> impl futures::Stream<Item = Result<Bytes, std::io::Error>> {
        stream::repeat(Bytes::from(vec![b' '; 1 << 20])).take(count).map(Ok)
    }

    #[tokio::test]
    async fn gzip_is_unpacked_within_the_limit() {
        let read = async |packed: Vec<u8>| {
            let mut request =
                Request::builder().header("content-encoding", "gzip").body(packed.into()).unwrap();
            Budget::default().read(&mut request, 1 << 20).await.map_err(|error| error.code)
        };
        let pack = |bytes: &[u8]| {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(bytes).unwrap();
            encoder.finish().unwrap()
        };
        let text: String = (0..50_000).map(|number| number.to_string()).collect();
        let packed = pack(text.as_bytes());
        assert_eq!(read(packed.clone()).await, Ok(text.into()));
        assert_eq!(read(packed[..packed.len() - 4].into()).await, Err(ErrorCode::InvalidRequest));
        assert_eq!(read(pack(&vec![b' '; 2 << 20])).await, Err(ErrorCode::TooLarge));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_may_send_a_body_but_a_trickle_may_not_keep_one() {
        let read = async |at_once, bytes_a_second| {
            let slowly =
                stream::repeat(Bytes::from(vec![b' '; bytes_a_second])).take(600).then(async |chunk| {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    Ok(chunk)
                });
            let mut request = Request::new(Body::from_stream(megabytes(at_once).chain(slowly)));
            Budget::default()
                .read(&mut request, 64 << 20)
                .await
                .map(|body| body.len())
                .map_err(|error| error.code)
        };
        assert_eq!(read(0, 10_000).await, Ok(6_000_000));
        assert_eq!(read(32, 100).await, Err(ErrorCode::Unavailable));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_uploads_fill_only_the_large_budget_and_only_for_a_time() {
        let budget = Arc::new(Budget::default());
        let read = async |body| {
            budget
                .read(&mut Request::new(body), 64 << 20)
                .await
                .map(|bytes| bytes.len())
                .map_err(|error| error.code)
        };
        let stalled: Vec<_> = (0..4)
            .map(|_| {
                let (budget, body) =
                    (budget.clone(), Body::from_stream(megabytes(64).chain(stream::pending())));
                tokio::spawn(async move { budget.read(&mut Request::new(body), 64 << 20).await })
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
