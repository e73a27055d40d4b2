//! Exact BM25 statistics at any commit that the segments can still show.
//!
//! Nearly every search pins one of the newest commits. Those are answered from a table of each word's current
//! count, with a log that undoes the last few seconds of changes. Any other commit is counted from the postings,
//! which needs nothing but the rows that retention keeps anyway. So nothing here is stored, and the memory
//! taken does not depend on how many commits are readable or for how long.

mod changes;
mod coded_rows;
mod counts;
mod recent;
mod recount;
mod roots;
mod stems;
mod subset;

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use parking_lot::RwLock;
use tidemark_core::Commit;
use tidemark_segment::{Stopped, checked_apart};
use tidemark_text::{Query, Statistics};

pub use changes::Change;
use changes::Counter;
use recent::Recent;
pub(crate) use recount::VisibleRows;
use recount::{Recounts, length_of};
use roots::Roots;
use stems::{StemChange, Stems};
pub use subset::Subset;

use crate::{KeywordSegment, Stop, word_key::WordKey};

/// Words changed under one taking of the lock, so that a large commit holds up no search for long.
const WORDS_PER_LOCK: usize = 1024;
/// Stems that one call of [`Tally::maintain`] counts: some tens of milliseconds.
const STEMS_AT_ONCE: usize = 64;

/// What a word takes in the table, which is half empty once it has grown, and in the one before while that is copied.
const WORD_BYTES: u64 = 100;

/// A bit for each of the rows that are counted together.
type RowBits = u128;
const LOT_ROWS: usize = RowBits::BITS as usize;

/// The size of a corpus.
#[derive(Clone, Copy, Default)]
struct Totals {
    documents: u64,
    length: u64,
}

impl Totals {
    fn add(&mut self, length: u32) {
        self.documents += 1;
        self.length += u64::from(length);
    }
}

/// One partition's statistics. One thread applies commits while any number read.
pub struct Tally {
    recent: RwLock<Recent>,
    roots: RwLock<Roots>,
    recounts: Recounts,
}

impl Tally {
    /// Counts what is held at `commit`: the rows that `visible` gives for each segment's place.
    pub fn rebuild(
        commit: Commit,
        segments: &[&KeywordSegment],
        visible: impl Fn(usize) -> FixedBitSet,
    ) -> Self {
        let share = |(place, segment): (usize, &&KeywordSegment)| Self::share(segment, &visible(place));
        Self::sum(commit, segments.iter().enumerate().map(share))
    }

    /// What some rows of one segment add to the statistics.
    pub fn share(segment: &KeywordSegment, rows: &FixedBitSet) -> Change {
        let gained = Totals { documents: rows.count_ones(..) as u64, length: length_of(segment, rows) };
        let words = segment.words().map(|(key, list)| (key, list.count_in(rows) as i32));
        Change { gained, words: words.filter(|&(_, rows)| rows > 0).collect(), ..Change::default() }
    }

    /// Starts at `commit`, from every segment's [share](Self::share).
    pub fn sum(commit: Commit, shares: impl IntoIterator<Item = Change>) -> Self {
        let roots = RwLock::new(Roots::starting_at(commit));
        let tally = Self { recent: RwLock::default(), roots, recounts: Recounts::default() };
        let mut totals = Totals::default();
        for Change { gained, words, .. } in shares {
            totals.documents += gained.documents;
            totals.length += gained.length;
            tally.change(&words);
        }
        tally.recent.write().end_commit(commit, totals);
        tally
    }

    /// About the most memory that the newest commit's distinct words take.
    pub fn bytes_of_words(&self) -> u64 {
        self.recent.read().distinct_words * WORD_BYTES
    }

    fn change(&self, words: &[(WordKey, i32)]) {
        for some in words.chunks(WORDS_PER_LOCK) {
            // Searches go on while the table is copied, and nobody else writes.
            let grown = self.recent.read().grown_counts(some.len());
            let _outgrown = grown.map(|grown| std::mem::replace(&mut self.recent.write().counts, grown));
            self.recent.write().change(some);
        }
    }

    /// The changes of some commits that bring all of a segment's rows, and each end some `deaths`. `commit_of` gives a
    /// row's place among those commits.
    pub fn changes(
        &self,
        segment: &KeywordSegment,
        commit_of: impl Fn(u32) -> usize,
        deaths: &[Vec<(&KeywordSegment, u32)>],
    ) -> Vec<Change> {
        let stems = self.roots.read().stems();
        let mut births = vec![Vec::new(); deaths.len()];
        let mut changes = if changes::is_mostly_coded(segment) {
            (0..segment.rows()).for_each(|row| births[commit_of(row)].push((segment, row)));
            let stems = stems.clone().map(|stems| StemChange { stems, gains: Vec::new() });
            vec![Change { stems, ..Change::default() }; deaths.len()]
        } else {
            let mut changes = Change::of_births(segment, deaths.len(), &commit_of);
            let of_stems = stems
                .iter()
                .flat_map(|stems| StemChange::of_births(stems, segment, deaths.len(), &commit_of));
            changes.iter_mut().zip(of_stems).for_each(|(change, own)| change.stems = Some(own));
            changes
        };
        let mut counter = Counter::new(stems.as_ref());
        for ((change, births), deaths) in changes.iter_mut().zip(&births).zip(deaths) {
            counter.count(births, deaths, change);
        }
        changes
    }

    /// Notes what `commit` changes, before any search can name it.
    /// Commits must ascend; one that changes nothing may be skipped.
    pub fn apply(&self, commit: Commit, change: &Change) {
        let Change { gained, lost, words, stems } = change;
        if gained.documents + lost.documents == 0 {
            return;
        }
        self.change(words);
        self.roots.write().apply(commit, stems.as_ref());
        let mut recent = self.recent.write();
        let before = recent.newest_totals();
        let totals = Totals {
            documents: (before.documents + gained.documents).strict_sub(lost.documents),
            length: (before.length + gained.length).strict_sub(lost.length),
        };
        recent.end_commit(commit, totals);
    }

    /// This partition's share of the query's statistics at a commit that has been applied.
    /// `visible` gives, for a segment's place, its rows that are held at that commit.
    pub fn statistics(
        &self,
        query: &Query,
        at: Commit,
        segments: &[&KeywordSegment],
        visible: impl Fn(usize) -> FixedBitSet,
        stop: Stop<'_>,
    ) -> Result<Statistics, Stopped> {
        let mut frequencies: Vec<Option<u64>> =
            query.terms().iter().map(|term| (term.repeats == 0).then_some(0)).collect();
        let mut totals = None;
        let words = query.terms().iter().enumerate().filter(|(_, term)| term.repeats > 0 && !term.root);
        let keys = Vec::from_iter(words.clone().map(|(_, term)| WordKey::of(term.text.as_bytes())));
        let recent = self.recent.read();
        keys.iter().for_each(|&key| recent.counts.prefetch(key));
        if let Some(view) = recent.at(at) {
            totals = Some(view.totals());
            for ((place, _), documents) in words.zip(view.frequencies(&keys).unwrap_or_default()) {
                frequencies[place] = Some(documents.into());
            }
        }
        drop(recent);
        let recount = self.recounts.at(at, segments, visible);
        let totals = totals.map_or_else(|| recount.totals(), Ok)?;
        let frequencies = query.terms().iter().zip(frequencies).map(|(term, known)| {
            let text = term.text.as_bytes();
            match known.or_else(|| term.root.then(|| self.roots.read().frequency(text, at))?.map(u64::from)) {
                Some(known) => Ok(known),
                None if term.root => recount
                    .frequency(term, stop)
                    .inspect(|&counted| self.roots.write().learn(text, at, counted)),
                None => recount.frequency(term, stop),
            }
        });
        Ok(Statistics {
            documents: totals.documents,
            total_length: totals.length,
            frequencies: frequencies.collect::<Result<_, _>>()?,
        })
    }

    /// Takes a step towards having the frequencies of the common roots at hand, if searches ask for them.
    /// The arguments are as for [`Self::statistics`]. Returns whether there was a step to take.
    pub fn maintain(
        &self,
        at: Commit,
        segments: &[&KeywordSegment],
        visible: impl Fn(usize) -> FixedBitSet,
    ) -> bool {
        let words = segments.iter().map(|segment| segment.lengths.total()).sum();
        if self.roots.read().wants_stems(words) {
            let stems = checked_apart(|| Stems::choose(segments));
            self.roots.write().start_over(Some(Arc::new(stems)));
            return true;
        }
        let uncounted = self.roots.read().uncounted(at, STEMS_AT_ONCE);
        let recount = self.recounts.at(at, segments, visible);
        for stem in &uncounted {
            let Ok(counted) = recount.of_root(stem, &mut || Ok(())) else { unreachable!("nothing stops it") };
            self.roots.write().learn(stem, at, counted);
        }
        !uncounted.is_empty()
    }
}
