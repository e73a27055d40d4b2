//! Bounds the text that the log has saved and the shards have yet to apply.
//!
//! A shard must apply all that is saved, and can say that new words have filled its memory only once it has. The log holds
//! texts packed, so only their gateway knows how many words may be on their way.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tidemark_core::{Commit, Index, record::Put};

use crate::fanout::Survey;

/// A text of nothing but new words takes about 16 times its size, so the whole backlog takes a quarter of the memory at most.
const MEMORY_PER_TEXT_BYTE: u64 = 64;

/// Bytes of text, by partition.
type Texts = BTreeMap<u16, u64>;

#[derive(Default)]
struct Waiting {
    /// In batches that have no answer yet.
    submitted_bytes: u64,
    /// By commit, nearly in order.
    saved: VecDeque<(Commit, u64)>,
    /// The sum of `saved`.
    saved_bytes: u64,
}

/// What this gateway has sent to each partition.
#[derive(Default)]
pub struct Backlog(Mutex<BTreeMap<u16, Waiting>>);

/// A batch's place in the backlog, while it is being submitted.
pub struct Place<'a> {
    backlog: &'a Backlog,
    texts: Texts,
}

impl Backlog {
    /// Nothing, if the puts would take a partition past this gateway's share. A batch of any size may go alone.
    pub fn enter(&self, puts: &[Put], survey: &Survey, gateways: usize) -> Option<Place<'_>> {
        let mut texts = Texts::new();
        for put in puts {
            let bytes = tidemark_keyword::text_bytes(&put.content) as u64;
            *texts.entry(put.key.partition(survey.partitions())).or_default() += bytes;
        }
        let mut partitions = self.0.lock();
        for (partition, report) in (0..).zip(survey.furthest(Index::Keyword)) {
            let Some((bytes, report)) = texts.get(&partition).zip(report) else { continue };
            let waiting = partitions.entry(partition).or_default();
            let applied = report.applied.keyword.commit;
            while let Some((_, bytes)) = waiting.saved.pop_front_if(|(commit, _)| *commit <= applied) {
                waiting.saved_bytes -= bytes;
            }
            let share =
                survey.least_memory_bytes(partition.into()) / MEMORY_PER_TEXT_BYTE / gateways.max(1) as u64;
            let ahead = waiting.submitted_bytes + waiting.saved_bytes;
            if ahead > 0 && ahead + bytes > share {
                return None;
            }
        }
        for (&partition, bytes) in &texts {
            partitions.entry(partition).or_default().submitted_bytes += bytes;
        }
        Some(Place { backlog: self, texts })
    }
}

impl Place<'_> {
    /// Keeps the place until the shards have applied this commit.
    pub fn keep_until(self, commit: Commit) {
        let mut partitions = self.backlog.0.lock();
        for (&partition, &bytes) in &self.texts {
            let waiting = partitions.entry(partition).or_default();
            waiting.saved.push_back((commit, bytes));
            waiting.saved_bytes += bytes;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut partitions = self.backlog.0.lock();
        for (&partition, bytes) in &self.texts {
            partitions.entry(partition).or_default().submitted_bytes -= bytes;
        }
    }
}
