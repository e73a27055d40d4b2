//! What some rows of one segment add to the statistics, so that it can be taken out of the [tally](super::Tally)'s again.

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidemark_segment::{Stopped, checked_apart};
use tidemark_text::{Query, Statistics, Term};

use crate::{KeywordSegment, Probe, Stop, bound::count_root, word_key::WordKey};

/// On reaching it, all are forgotten.
const REMEMBERED_TERMS: usize = 1 << 10;
/// Up to so many rows are sought in a word's postings one by one, which is quicker than a pass over those.
const FEW_ROWS: usize = 64;

/// Some rows of a segment. Every call must name that same segment.
#[derive(Default)]
pub struct Subset {
    rows: FixedBitSet,
    documents: u64,
    length: u64,
    /// The same rows, if they are few.
    few: Option<Vec<u32>>,
    /// By word, and whether that is a root.
    frequencies: Mutex<HashMap<(WordKey, bool), u64>>,
}

impl Subset {
    pub fn is(&self, rows: &FixedBitSet) -> bool {
        self.rows == *rows
    }

    /// A subset of other rows. It reads only the lengths of those that differ.
    pub fn changed_to(&self, segment: &KeywordSegment, rows: FixedBitSet) -> Self {
        let (old, new) = (self.rows.as_slice(), rows.as_slice());
        let length_of_those_only_in = |own: &[usize], other: &[usize]| {
            let blocks =
                own.iter().zip(other.iter().chain(std::iter::repeat(&0))).map(|(own, other)| own & !other);
            let only = FixedBitSet::with_capacity_and_blocks(segment.rows() as usize, blocks);
            only.ones().map(|row| u64::from(segment.length(row as u32))).sum::<u64>()
        };
        let length = checked_apart(|| {
            (self.length + length_of_those_only_in(new, old))
                .saturating_sub(length_of_those_only_in(old, new))
        });
        let documents = rows.count_ones(..);
        let few = (documents <= FEW_ROWS).then(|| rows.ones().map(|row| row as u32).collect());
        Self { rows, documents: documents as u64, length, few, frequencies: Mutex::default() }
    }

    /// The most memory that a subset of so many rows takes.
    pub fn most_bytes(rows: u32) -> usize {
        size_of::<Self>() + rows as usize / 8 + 64 * Self::most_terms(rows)
    }

    /// A small segment is counted about as quickly as an answer is looked up.
    fn most_terms(rows: u32) -> usize {
        (rows as usize / 256).min(REMEMBERED_TERMS)
    }

    /// Takes its rows out of statistics that have them all.
    pub fn subtract_from(
        &self,
        statistics: &mut Statistics,
        query: &Query,
        segment: &KeywordSegment,
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        if self.documents == 0 {
            return Ok(());
        }
        // Only a damaged segment, whose result is thrown away, can have more than all.
        statistics.documents = statistics.documents.saturating_sub(self.documents);
        statistics.total_length = statistics.total_length.saturating_sub(self.length);
        for (term, frequency) in query.terms().iter().zip(&mut statistics.frequencies) {
            if *frequency > 0 {
                *frequency = frequency.saturating_sub(self.frequency(term, segment, stop)?);
            }
        }
        Ok(())
    }

    fn frequency(&self, term: &Term, segment: &KeywordSegment, stop: Stop<'_>) -> Result<u64, Stopped> {
        let key = (WordKey::of(term.text.as_bytes()), term.root);
        if let Some(&known) = self.frequencies.lock().get(&key) {
            return Ok(known);
        }
        stop()?;
        let counted = checked_apart(|| match &self.few {
            _ if term.root => count_root(segment, term.text.as_bytes(), &self.rows, stop),
            Some(few) => {
                let mut probe = Probe::of_term(segment, term);
                Ok(few.iter().filter(|&&row| probe.has(row)).count() as u64)
            }
            None => Ok(segment.lists(term).map(|list| u64::from(list.count_in(&self.rows))).sum()),
        })?;
        let mut known = self.frequencies.lock();
        if known.len() >= Self::most_terms(segment.rows()) {
            known.clear();
        }
        known.insert(key, counted);
        Ok(counted)
    }
}
