//! Bounds the text that the log has saved and the shards have yet to apply.
//!
//! A shard must apply all that is saved, and can say that new words have filled its memory only once it has. The log holds
//! texts packed, so only their gateway knows how many words may be on their way. One that has just started takes the worst
//! of all that was saved before.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    sync::OnceLock,
};

use parking_lot::Mutex;
use tidemark_core::{Commit, Index, record::Put};

use crate::fanout::Survey;

/// A text of nothing but new words takes about 16 times its size, so the whole backlog takes a quarter of the memory at most.
const MEMORY_PER_TEXT_BYTE: u64 = 64;
/// A word takes 100 bytes, so a share of the text stands for a word in each of so many of its bytes.
const TEXT_BYTES_PER_NEW_WORD: u64 = 6;
/// Words that differ in a digit have been seen to pack into half a byte each.
const MOST_TEXT_PER_PACKED_BYTE: u64 = 32;
/// Taken for a partition that this gateway has yet to hear from.
const UNKNOWN_MEMORY_BYTES: u64 = 2 << 30;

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

#[derive(Default)]
pub struct Backlog {
    /// What this gateway has sent to each partition.
    partitions: Mutex<BTreeMap<u16, Waiting>>,
    /// A commit that covers all that it had saved before it started.
    inherited_through: OnceLock<Commit>,
}

/// A batch's place in the backlog, while it is being submitted.
pub struct Place<'a> {
    backlog: &'a Backlog,
    texts: Texts,
}

impl Backlog {
    /// Nothing, if the puts would take a partition past this gateway's share. A larger batch may go alone, if
    /// its words are within the [share](WordShares). `newest` is the keyword commit of the last barrier.
    pub fn enter(
        &self,
        puts: &[Put],
        survey: &Survey,
        newest: Option<Commit>,
        gateways: usize,
    ) -> Option<Place<'_>> {
        let inherited_through = newest.map_or(Commit::NEVER, |it| *self.inherited_through.get_or_init(|| it));
        let texts = texts_of(puts, survey.partitions());
        let mut partitions = self.partitions.lock();
        for (partition, report) in (0..).zip(survey.furthest(Index::Keyword)) {
            let Some(bytes) = texts.get(&partition) else { continue };
            let waiting = partitions.entry(partition).or_default();
            let applied = report.map_or(Commit::ZERO, |it| it.applied.keyword.commit);
            while let Some((_, bytes)) = waiting.saved.pop_front_if(|(commit, _)| *commit <= applied) {
                waiting.saved_bytes -= bytes;
            }
            let share = share_of_text(survey, partition, report.is_some(), gateways);
            let inherited =
                report.filter(|_| applied < inherited_through).map_or(0, |it| it.waiting_keyword_bytes);
            let ahead = waiting.submitted_bytes + waiting.saved_bytes + inherited * MOST_TEXT_PER_PACKED_BYTE;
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

fn texts_of(puts: &[Put], partitions: u16) -> Texts {
    let mut texts = Texts::new();
    for put in puts {
        *texts.entry(put.key.partition(partitions)).or_default() +=
            tidemark_keyword::text_bytes(&put.content) as u64;
    }
    texts
}

/// The bytes that one gateway may have on their way to a partition.
fn share_of_text(survey: &Survey, partition: u16, has_reported: bool, gateways: usize) -> u64 {
    let memory_bytes =
        if has_reported { survey.least_memory_bytes(partition.into()) } else { UNKNOWN_MEMORY_BYTES };
    memory_bytes / MEMORY_PER_TEXT_BYTE / gateways.max(1) as u64
}

/// The most distinct words that a batch may have, for each partition in which its text is over the gateway's share.
///
/// Ordinary text repeats its words, so a large batch of it is safe. Only counting tells it from one of new words alone.
pub struct WordShares {
    partitions: u16,
    most_words: Vec<(u16, usize)>,
}

impl WordShares {
    pub fn if_at_risk(puts: &[Put], survey: &Survey, gateways: usize) -> Option<Self> {
        let texts = texts_of(puts, survey.partitions());
        let at_risk = (0..).zip(survey.furthest(Index::Keyword)).filter_map(|(partition, report)| {
            let share = share_of_text(survey, partition, report.is_some(), gateways);
            (*texts.get(&partition)? > share)
                .then_some((partition, (share / TEXT_BYTES_PER_NEW_WORD) as usize))
        });
        Some(Self { partitions: survey.partitions(), most_words: at_risk.collect() })
            .filter(|it| !it.most_words.is_empty())
    }

    /// The share that the puts exceed, if any. It keeps a hash of each word, up to that many.
    pub fn exceeded_by(&self, puts: &[Put]) -> Option<usize> {
        let exceeded = self.most_words.iter().find(|&&(partition, most)| {
            let mut words = BTreeSet::new();
            puts.iter().filter(|put| put.key.partition(self.partitions) == partition).any(|put| {
                let text = tidemark_keyword::text_of(&put.content).expect("this gateway encoded it");
                let fields = tidemark_keyword::fields_of(&put.content).expect("this gateway encoded it");
                for part in [&*text, fields] {
                    tidemark_text::for_each_word(part, |word| {
                        let mut hasher = DefaultHasher::new();
                        word.hash(&mut hasher);
                        words.insert(hasher.finish());
                    });
                }
                words.len() > most
            })
        });
        exceeded.map(|&(_, most)| most)
    }
}

/// The most text that a batch may have, if the puts have more. A larger one may go alone only while words take little memory.
pub fn exceeded_text_bytes(puts: &[Put], survey: &Survey) -> Option<u64> {
    let crowded = survey.reports().filter(|report| report.is_vocabulary_large);
    let most_bytes = crowded.filter_map(|report| report.memory_bytes).min()? / MEMORY_PER_TEXT_BYTE;
    let bytes: u64 = puts.iter().map(|put| tidemark_keyword::text_bytes(&put.content) as u64).sum();
    (bytes > most_bytes).then_some(most_bytes)
}

impl Place<'_> {
    /// Keeps the place until the shards have applied this commit.
    pub fn keep_until(self, commit: Commit) {
        let mut partitions = self.backlog.partitions.lock();
        for (&partition, &bytes) in &self.texts {
            let waiting = partitions.entry(partition).or_default();
            waiting.saved.push_back((commit, bytes));
            waiting.saved_bytes += bytes;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut partitions = self.backlog.partitions.lock();
        for (&partition, bytes) in &self.texts {
            partitions.entry(partition).or_default().submitted_bytes -= bytes;
        }
    }
}
