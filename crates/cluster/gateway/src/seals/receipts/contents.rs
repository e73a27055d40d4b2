//! Making a receipt of an answer, and reading the answer back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tidemark_api::{
    ApiError, CheckResponse, CheckedCitation, Hit, SearchRequest, SearchResponse, Stage, Stages, Unchecked,
};
use tidemark_core::{PerIndex, PutStamp, Revision};
use tidemark_env::Env;
use tidemark_wire::receipts::ReceiptKey;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::{
    envelope::{Envelope, Unfinished},
    ring::Ring,
};
use crate::{
    caller::Caller,
    error::{overloaded, unavailable},
    heavy::off_thread,
    staleness::Judged,
};

/// A larger answer is made into a receipt off the threads that serve other searches.
const INLINE_BYTES: usize = 64 << 10;

/// What finishing a larger receipt and encoding its answer take, with room to spare.
const FINISHING: Duration = Duration::from_millis(20);

/// Eight of the largest. Each takes about three times its size until its receipt is made.
const MAX_WAITING_BYTES: usize = 128 << 20;

/// Bounds the answers that wait for their receipts, since fetching hits is faster than making those.
#[derive(Clone)]
pub struct Backlog(Arc<Semaphore>);

impl Backlog {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_WAITING_BYTES)))
    }

    fn join(&self, bytes: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let place = self.0.clone().try_acquire_many_owned(bytes.min(MAX_WAITING_BYTES) as u32);
        place.map_err(|_| overloaded("too many large receipts are being made"))
    }
}

/// What a receipt holds, as JSON, so that these types can gain optional keys and still open old receipts.
#[derive(Serialize, Deserialize)]
pub struct Contents<Hits, Figures = Stages, Check = Findings> {
    pub request: Box<RawValue>,
    pub hits: Hits,
    /// The stamp of each hit's keyword row, which tells that put from another of its revision.
    #[serde(default)]
    pub stamps: Vec<PutStamp>,
    /// By their places among the hits and then the sources: the first stamps of the texts that were sent again. Receipts of 0.6.0
    /// and earlier have none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_stamps: BTreeMap<usize, PutStamp>,
    /// Tells whether the receipt is from before a forced recovery.
    #[serde(default)]
    pub era: u64,
    /// The mark of the wall that its caller was behind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wall: Option<u128>,
    /// The fields that the filings of `like` and `cites` had, for walls and rules to test.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<String>,
    /// Their revisions, and their keyword rows' stamps. Receipts of 0.6.0 and earlier have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub source_puts: Vec<(PerIndex<Revision>, PutStamp)>,
    /// Only a check has these. Its `hits` are the filings that they name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub findings: Option<Check>,
    /// Last, so that they can be written once the slow work on the rest is done.
    pub stages: Figures,
}

pub type Findings = (Vec<CheckedCitation>, Vec<Unchecked>);

/// Makes the receipt of one search or check.
pub struct Issuer {
    /// As the client sent it, without the vectors that the gateway makes from its text.
    request: Box<RawValue>,
    max_staleness_ms: Option<u64>,
    wall: Option<u128>,
    deadline: Instant,
    key: ReceiptKey,
    backlog: Backlog,
}

impl Issuer {
    /// The time that this takes is deducted from the request's `timeout_ms`.
    pub async fn new(
        ring: &Ring,
        caller: &Caller,
        request: &mut SearchRequest,
        sent: Box<RawValue>,
    ) -> Result<Self, ApiError> {
        let deadline = Instant::now() + crate::ranking::check_timeout(request)?;
        let issuer = Self::until(ring, caller, deadline, request.max_staleness_ms, sent).await?;
        request.timeout_ms = Some(((deadline - Instant::now()).as_millis() as u64).max(1));
        Ok(issuer)
    }

    pub async fn until(
        ring: &Ring,
        caller: &Caller,
        deadline: Instant,
        max_staleness_ms: Option<u64>,
        request: Box<RawValue>,
    ) -> Result<Self, ApiError> {
        let key = ring.known(deadline).await?[0].clone();
        Ok(Self {
            request,
            max_staleness_ms,
            wall: caller.wall_mark(),
            deadline,
            key,
            backlog: ring.backlog.clone(),
        })
    }

    pub async fn issue(
        self,
        env: &Env,
        mut answer: SearchResponse,
        era: u64,
    ) -> Result<SearchResponse, ApiError> {
        let sources = std::mem::take(&mut answer.sources);
        answer.receipt = Some(self.close(env, (&answer.hits, sources, None), &mut answer.stages, era).await?);
        answer.staleness_ms = answer.stages.values().map(|stage| stage.staleness_ms).fold(0, u64::max);
        Ok(answer)
    }

    /// `cited` are the filings that the answer names.
    pub async fn issue_for_check(
        self,
        env: &Env,
        mut answer: CheckResponse,
        cited: &[Hit],
        era: u64,
    ) -> Result<CheckResponse, ApiError> {
        let findings =
            to_raw_value(&(&answer.citations, &answer.unchecked)).expect("an answer is plain data");
        answer.receipt =
            Some(self.close(env, (cited, Vec::new(), Some(findings)), &mut answer.stages, era).await?);
        answer.staleness_ms = answer.stages.values().map(|stage| stage.staleness_ms).fold(0, u64::max);
        Ok(answer)
    }

    /// The `stages` age by the time that a large receipt takes.
    async fn close(
        self,
        env: &Env,
        (hits, sources, findings): (&[Hit], Vec<Hit>, Option<Box<RawValue>>),
        stages: &mut Stages,
        era: u64,
    ) -> Result<String, ApiError> {
        let Self { request, max_staleness_ms, wall, deadline, key, backlog } = self;
        let judged = Judged::now(*stages, None, max_staleness_ms);
        let stamps = Vec::from_iter(hits.iter().map(|hit| hit.stamp.last));
        let all = hits.iter().chain(&sources).map(|it| it.stamp).enumerate();
        let first_stamps = BTreeMap::from_iter(
            all.filter(|(_, it)| it.first != it.last).map(|(place, it)| (place, it.first)),
        );
        let source_puts = Vec::from_iter(sources.iter().map(|it| (it.revisions, it.stamp.last)));
        let sources = Vec::from_iter(sources.iter().map(|it| it.fields.json().into()));
        let hits = to_raw_value(hits).expect("an answer is plain data");
        let bytes = [&hits, &request].into_iter().chain(&findings).map(|json| json.get().len()).sum();
        let ending = |stages| format!("{}}}", to_raw_value(&stages).expect("an answer is plain data"));
        let longest = stages.map(|stage| Stage { staleness_ms: u64::MAX, ..*stage });
        let end_bytes = ending(longest).len();
        let begin = move || {
            let contents = Contents {
                request,
                hits,
                stamps,
                first_stamps,
                era,
                wall,
                sources,
                source_puts,
                findings,
                stages: (),
            };
            let json = serde_json::to_vec(&contents).expect("an answer is plain data");
            Unfinished::new(json.strip_suffix(b"null}").expect("the stages come last"), end_bytes)
        };
        let receipt = if bytes <= INLINE_BYTES {
            begin()?
        } else {
            let place = backlog.join(bytes)?;
            let work = move || {
                // Work whose search has gone keeps its copy of the hits until its turn.
                let _place = place;
                begin()
            };
            let receipt = off_thread(env, deadline, work).await??;
            let passed = judged.elapsed() + FINISHING;
            judged.check_after(passed)?;
            *stages = judged.after(passed);
            receipt
        };
        receipt.close(&ending(*stages), &key, env.random_bytes())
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
