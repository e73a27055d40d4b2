//! Bounds on the content that is on its way to answers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidemark_api::ApiError;
use tidemark_core::SLOTS;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout_at},
};

use crate::error::overloaded;

/// The most content in one answer: sixteen of the largest documents.
pub const MAX_READ_BYTES: usize = 128 << 20;
/// The content of all the reads being gathered: three of the largest.
const MAX_GATHERED_BYTES: usize = 3 * MAX_READ_BYTES;
/// Calls for content that one partition has at once. Each takes about a millisecond for a usual filing.
const MAX_CONTENT_CALLS: usize = 8;
/// The hits that long pages fetch at once: 256 MiB, if each has the largest fields.
const MAX_FETCHED_HITS: usize = 4096;
/// A page of no more hits takes no turn. The limit on open requests bounds those.
const FEW_HITS: usize = 16;
/// A hundred hits of this size cost less to send than a round of calls does.
const SMALL_HIT_BYTES: usize = 2 << 10;

/// Bounds the memory that content takes on its way to an answer. A reply's size is unknown until a shard has
/// built it, so a rush for one large filing would otherwise fill every replica of its partition.
pub struct ContentRoom {
    /// For as many partitions as splits can make.
    pub(super) calls: Vec<Semaphore>,
    pub(super) gathered_bytes: Semaphore,
    fetched_hits: Semaphore,
    /// The bytes of the largest hit on the last page that had any.
    largest_hit: AtomicUsize,
}

impl ContentRoom {
    pub fn new() -> Self {
        Self {
            calls: (0..SLOTS).map(|_| Semaphore::new(MAX_CONTENT_CALLS)).collect(),
            gathered_bytes: Semaphore::new(MAX_GATHERED_BYTES),
            fetched_hits: Semaphore::new(MAX_FETCHED_HITS),
            largest_hit: AtomicUsize::new(0),
        }
    }

    pub fn note_largest_hit(&self, bytes: usize) {
        if bytes > 0 {
            self.largest_hit.store(bytes, Relaxed);
        }
    }

    /// A guess, which only decides in which round hits are sent.
    pub fn are_hits_small(&self) -> bool {
        self.largest_hit.load(Relaxed) <= SMALL_HIT_BYTES
    }

    /// Waits until a page of this many hits may be fetched.
    pub async fn for_page(
        &self,
        hits: usize,
        deadline: Instant,
    ) -> Result<Option<SemaphorePermit<'_>>, ApiError> {
        if hits <= FEW_HITS {
            return Ok(None);
        }
        let room = timeout_at(deadline, self.fetched_hits.acquire_many(hits as u32)).await;
        Ok(room.map_err(|_| overloaded("too many long pages of hits are waiting"))?.ok())
    }
}
