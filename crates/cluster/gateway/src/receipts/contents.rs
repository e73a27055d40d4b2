//! Making a receipt of an answer, and reading the answer back.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidemark_api::{ApiError, ErrorCode, Hit, SearchRequest, SearchResponse, Stages};
use tidemark_env::Env;
use tidemark_wire::receipts::ReceiptKey;
use tokio::time::Instant;

use super::{
    envelope::{self, Envelope},
    ring::Ring,
};
use crate::{error::unavailable, heavy::off_thread};

/// A larger answer is made into a receipt off the threads that serve other searches.
const INLINE_BYTES: usize = 64 << 10;

/// What a receipt holds, as JSON, so that these types can gain optional keys and still open old receipts.
#[derive(Serialize, Deserialize)]
pub struct Contents<Hits> {
    pub request: Box<RawValue>,
    pub hits: Hits,
    pub stages: Stages,
    /// Tells whether the receipt is from before a forced recovery.
    #[serde(default)]
    pub era: u64,
}

/// Makes the receipt of one search.
pub struct Issuer {
    /// As the client sent it, without the vectors that the gateway makes from its text.
    request: Box<RawValue>,
    max_staleness_ms: Option<u64>,
    deadline: Instant,
    key: ReceiptKey,
}

impl Issuer {
    /// The time that this takes is deducted from the request's `timeout_ms`.
    pub async fn new(
        ring: &Ring,
        request: &mut SearchRequest,
        sent: Box<RawValue>,
    ) -> Result<Self, ApiError> {
        let deadline = Instant::now() + crate::ranking::check_timeout(request)?;
        let key = ring.known(deadline).await?[0].clone();
        request.timeout_ms = Some(((deadline - Instant::now()).as_millis() as u64).max(1));
        Ok(Self { request: sent, max_staleness_ms: request.max_staleness_ms, deadline, key })
    }

    pub async fn issue(
        self,
        env: &Env,
        mut answer: SearchResponse,
        era: u64,
    ) -> Result<SearchResponse, ApiError> {
        let (Self { request, max_staleness_ms, deadline, key }, began) = (self, Instant::now());
        let contents = Contents { request, hits: &answer.hits, stages: answer.stages, era };
        let contents = serde_json::to_vec(&contents).expect("an answer is plain data");
        let (is_small, nonce) = (contents.len() <= INLINE_BYTES, env.random_bytes());
        let close = move || envelope::close(&contents, &key, nonce);
        if is_small {
            return Ok(SearchResponse { receipt: Some(close()?), ..answer });
        }
        answer.receipt = Some(off_thread(env, deadline, close).await??);
        // A staleness limit holds when the answer is sent.
        let staleness_ms = answer.staleness_ms + began.elapsed().as_millis() as u64;
        match max_staleness_ms.filter(|&limit| staleness_ms > limit) {
            None => Ok(answer),
            Some(limit) => {
                let message = format!(
                    "the answer was {staleness_ms} ms stale once its receipt was made, over the limit of \
                     {limit} ms; try again, or lower `limit`"
                );
                let stages = Some(Box::new(answer.stages));
                Err(ApiError { stages, ..ApiError::new(ErrorCode::TooStale, message) })
            }
        }
    }
}

/// A receipt's contents, and the key that opened it.
pub async fn read(
    env: &Env,
    ring: &Ring,
    receipt: String,
    deadline: Instant,
) -> Result<(Contents<Vec<Hit>>, ReceiptKey), ApiError> {
    // A copy of the ring might lack a loss.
    let keys = ring.current(deadline).await?;
    let opened = off_thread(env, deadline, move || {
        let envelope = Envelope::parse(&receipt)?;
        let found = keys.iter().find_map(|key| Some((envelope.open(key)?, key.clone())));
        let parsed = found.map(|(json, key)| Ok((serde_json::from_slice(&json)?, key)));
        parsed.transpose().map_err(|error: serde_json::Error| {
            unavailable(format!("this gateway cannot read the receipt ({error}); upgrade it"))
        })
    });
    opened.await??.ok_or_else(|| {
        ApiError::invalid(
            "this receipt is another cluster's, or has been altered. Open it on the cluster that made it, or \
             on one restored from that cluster's backup",
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Receipts like this one are in people's files, so it must open whatever becomes of the API's types.
    const FIRST_FORMAT: &str = include_str!("first-format.receipt");

    #[test]
    fn a_receipt_of_the_first_format_opens() {
        let key = ReceiptKey::new([1; 32]);
        let json = Envelope::parse(FIRST_FORMAT).unwrap().open(&key).unwrap();
        let Contents::<Vec<Hit>> { request, hits, stages, .. } = serde_json::from_slice(&json).unwrap();
        assert_eq!((request.get(), stages.dense.commit.0), (r#"{"text":"immunity","receipt":true}"#, 812));
        assert_eq!((&*hits[0].id, hits[0].score, hits[0].fields.json()), ("a", 6.91, r#"{"court":"ca1"}"#));
        assert_eq!(hits[0].snippet.as_ref().unwrap().highlights, [(3, 11)]);
    }
}
