//! What some rows of one segment add to the statistics, so that it can be taken out of the [tally](super::Tally)'s again.
//!
//! Counting a term takes a pass over its postings, so the count is remembered. Under writes nearly every commit ends some of
//! the rows. The next subset then inherits the counts, less the words in those rows' texts.
//!
//! Reading the texts is paid for with *credit*, which searches earn by what their terms cost to count. So a subset that is
//! seldom asked, or changes much, starts afresh, and no pattern of searches costs more than twice what counting would.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidemark_segment::{Stopped, checked_apart, undecodable, verify_reads};
use tidemark_text::{Query, Statistics, Term, Words};

use super::{changes::read_words, stems::Stems};
use crate::{
    KeywordSegment, Probe, Stop,
    bound::count_root,
    content::{self, Coded, code_book::BOOK},
    head::{first_bytes, head_of, length_of},
    segment::WordHash,
    word_key::WordKey,
};

/// It fills a table of 4,096 slots. A rarer word has about one row in a thousand.
const REMEMBERED_TERMS: usize = 3584;
/// Up to so many rows are sought in a word's postings one by one, which is quicker than a pass over those.
const FEW_ROWS: usize = 64;
/// Their texts are read together.
const ROWS_AT_ONCE: usize = 1024;

// Costs are in postings passed, of about a nanosecond each.
const SEEKING_COST: usize = 32;
const ROOT_COST: u32 = 512;
const WORD_OF_A_TEXT_COST: u64 = 64;
/// A cheaper term is not worth a slot.
const LEAST_REMEMBERED_COST: u32 = 32;
/// Other searches wait while it is spent.
const MOST_CREDIT: u64 = 10_000_000;

/// Some rows of a segment. Every call must name that same segment.
#[derive(Default)]
pub struct Subset {
    rows: FixedBitSet,
    documents: u64,
    length: u64,
    /// The same rows, if they are few.
    few: Option<Vec<u32>>,
    known: Mutex<Known>,
}

/// A word, and whether it is a root.
type TermKey = (WordKey, bool);

#[derive(Clone, Copy)]
struct Count {
    documents: u32,
    cost: u32,
    /// How often it has been asked for lately.
    uses: u16,
    /// The row that [`Known::add`] last counted for it, numbered from 1.
    last_row: u16,
}

impl Count {
    fn new(documents: u32, cost: u32) -> Self {
        Self { documents, cost, uses: 1, last_row: 0 }
    }
}

#[derive(Clone, Default)]
struct Known {
    terms: HashMap<TermKey, Count>,
    /// A bit for the length of each root that has been among them.
    root_lengths: u16,
    credit: u64,
}

impl Known {
    fn earn(&mut self, count: Count) {
        self.credit = (self.credit + u64::from(count.cost)).min(MOST_CREDIT);
    }

    fn documents(&mut self, key: TermKey) -> Option<u32> {
        let count = self.terms.get_mut(&key)?;
        count.uses = count.uses.saturating_add(1);
        let count = *count;
        self.earn(count);
        Some(count.documents)
    }

    /// When it is full, the quarter that has saved the least makes way.
    fn remember(&mut self, term: &Term, key: TermKey, count: Count, most: usize) {
        if self.terms.len() >= most {
            let mut all = Vec::from_iter(self.terms.drain());
            all.sort_unstable_by_key(|(key, count)| {
                (u64::from(count.cost) * (1 + 4 * u64::from(count.uses)), key.0.bits(), key.1)
            });
            let aged = |(key, count): (_, Count)| (key, Count { uses: count.uses / 2, ..count });
            self.terms.extend(all.drain(most / 4 + 1..).map(aged));
        }
        self.terms.insert(key, count);
        if term.root {
            self.root_lengths |= 1 << term.text.len();
        }
        self.earn(count);
    }

    /// Counts each row as so many more documents of each known term that its text has.
    fn add(&mut self, segment: &KeywordSegment, rows: &[u32], documents: i32) {
        let (mut keys, mut heads, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        let (rows, mut codes) = (Vec::from_iter(rows.iter().map(|&row| (segment, row))), Vec::new());
        let root_lengths = Vec::from_iter((0..16).filter(|length| self.root_lengths >> length & 1 == 1));
        self.terms.values_mut().for_each(|count| count.last_row = 0);
        for (row, packed) in (1..).zip(KeywordSegment::packed_texts(&rows, &mut copies)) {
            read_text(packed, &mut codes, &mut keys, &mut heads);
            let roots = heads.drain(..).flat_map(|head| {
                let lengths = root_lengths.iter().take_while(move |&&length| length <= length_of(head));
                lengths.map(move |&length| (WordKey::of_head(first_bytes(head, length)), true))
            });
            let terms = keys.drain(..).map(|key| (key, false)).chain(roots);
            for key in terms {
                if let Some(count) = self.terms.get_mut(&key).filter(|count| count.last_row != row) {
                    (count.documents, count.last_row) = (count.documents.wrapping_add_signed(documents), row);
                }
            }
        }
    }
}

/// Adds the keys and heads of a text's words to the two lists, some perhaps twice.
fn read_text(packed: &[u8], codes: &mut Vec<u16>, keys: &mut Vec<WordKey>, heads: &mut Vec<u128>) {
    let Some(coded) = Coded::of_rules_in_force(packed) else {
        let text = content::decompress(packed).unwrap_or_else(|_| undecodable("text"));
        return read_words(Words::new(&text), keys, heads);
    };
    let (book, mut literals, mut folded) = (&*BOOK, coded.literals(), Vec::new());
    while let Some(word) = literals.next_word(&mut folded) {
        keys.push(WordKey::of(word.as_bytes()));
        heads.push(head_of(word.as_bytes()));
    }
    coded.read_codes(codes);
    codes.sort_unstable();
    codes.dedup();
    let words = codes.iter().filter_map(|&code| book.word(code));
    heads.extend(words.inspect(|&head| keys.push(WordKey::of_head(head))));
}

impl Subset {
    pub fn is(&self, rows: &FixedBitSet) -> bool {
        self.rows == *rows
    }

    /// A subset of other rows. It reads only those that differ.
    pub fn changed_to(&self, segment: &KeywordSegment, rows: FixedBitSet) -> Self {
        let only_in = |own: &FixedBitSet, other: &FixedBitSet| {
            let others = other.as_slice().iter().chain(std::iter::repeat(&0));
            let blocks = own.as_slice().iter().zip(others).map(|(own, other)| own & !other);
            FixedBitSet::with_capacity_and_blocks(segment.rows() as usize, blocks)
        };
        let changed = [only_in(&rows, &self.rows), only_in(&self.rows, &rows)];
        let (length, known) = checked_apart(|| {
            let length_of =
                |rows: &FixedBitSet| rows.ones().map(|row| u64::from(segment.length(row as u32))).sum();
            let [gained, lost]: [u64; 2] = changed.each_ref().map(length_of);
            let mut known = self.inherited((gained + lost) * WORD_OF_A_TEXT_COST).unwrap_or_default();
            if !known.terms.is_empty() {
                for (rows, documents) in changed.iter().zip([1, -1]) {
                    let rows = Vec::from_iter(rows.ones().map(|row| row as u32));
                    rows.chunks(ROWS_AT_ONCE).for_each(|rows| known.add(segment, rows, documents));
                }
            }
            ((self.length + gained).saturating_sub(lost), known)
        });
        let documents = rows.count_ones(..);
        let few = (documents <= FEW_ROWS).then(|| rows.ones().map(|row| row as u32).collect());
        Self { rows, documents: documents as u64, length, few, known: Mutex::new(known) }
    }

    /// Nothing, unless the counts are worth `cost`, and it has been earned.
    fn inherited(&self, cost: u64) -> Option<Known> {
        let known = self.known.lock();
        let worth: u64 = known.terms.values().map(|count| u64::from(count.cost)).sum();
        let credit = known.credit.checked_sub(cost).filter(|_| cost <= worth)?;
        Some(Known { credit, ..known.clone() })
    }

    /// The most memory that a subset of so many rows takes.
    pub fn most_bytes(rows: u32) -> usize {
        let slots = (Self::most_terms(rows) * 8 / 7).next_power_of_two();
        size_of::<Self>() + rows as usize / 8 + slots * (1 + size_of::<(TermKey, Count)>())
    }

    /// In a small segment, few terms cost more to count than to look up.
    fn most_terms(rows: u32) -> usize {
        (rows as usize / 64).clamp(7, REMEMBERED_TERMS)
    }

    /// Takes the rows of each subset, given with its segment, out of statistics that have them all.
    pub fn subtract(
        subsets: &[(Arc<Self>, &KeywordSegment)],
        statistics: &mut Statistics,
        query: &Query,
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        let terms = query.terms().iter().enumerate().filter(|&(place, _)| statistics.frequencies[place] > 0);
        let terms = Vec::from_iter(
            terms.map(|(place, term)| (place, term, (WordKey::of(term.text.as_bytes()), term.root))),
        );
        let share = |&frequency: &u64| frequency as f32 / statistics.documents as f32;
        let shares = Vec::from_iter(statistics.frequencies.iter().map(share));
        // Only a damaged segment, whose result is thrown away, can have more than all.
        let take = |all: &mut u64, own: u64| *all = all.saturating_sub(own);
        let (mut unknown, mut learnt) = (Vec::new(), Vec::new());
        for (subset, segment) in subsets.iter().filter(|(subset, _)| subset.documents > 0) {
            take(&mut statistics.documents, subset.documents);
            take(&mut statistics.total_length, subset.length);
            let mut known = subset.known.lock();
            for &(place, term, key) in &terms {
                match known.documents(key) {
                    Some(documents) => take(&mut statistics.frequencies[place], documents.into()),
                    None => unknown.push((subset, *segment, place, term, key)),
                }
            }
        }
        let words = unknown.iter().filter(|it| !it.3.root);
        let words = Vec::from_iter(words.map(|it| (&it.1.dictionary, WordHash::of(it.3.text.as_bytes()))));
        words.iter().for_each(|&(dictionary, hash)| dictionary.prefetch_slot(hash));
        words.iter().for_each(|&(dictionary, hash)| dictionary.prefetch_entry(hash));
        for (subset, segment, place, term, key) in unknown {
            stop()?;
            let count = subset.count(term, shares[place], segment, stop)?;
            take(&mut statistics.frequencies[place], count.documents.into());
            if count.cost >= LEAST_REMEMBERED_COST && (!term.root || Stems::could_have(term.text.as_bytes()))
            {
                learnt.push((subset, Self::most_terms(segment.rows()), term, key, count));
            }
        }
        if !learnt.is_empty() {
            verify_reads();
        }
        for (subset, most, term, key, count) in learnt {
            subset.known.lock().remember(term, key, count, most);
        }
        Ok(())
    }

    /// `share` is of all the partition's rows, those that have the term.
    fn count(
        &self,
        term: &Term,
        share: f32,
        segment: &KeywordSegment,
        stop: Stop<'_>,
    ) -> Result<Count, Stopped> {
        // A common word has a bitmap, and a root is counted in one.
        let most_cost = (segment.rows() / 16).max(LEAST_REMEMBERED_COST);
        if term.root {
            let documents = count_root(segment, term.text.as_bytes(), &self.rows, stop)? as u32;
            return Ok(Count::new(
                documents,
                ROOT_COST + most_cost.min((share * segment.rows() as f32) as u32),
            ));
        }
        let Some(list) = segment.lists(term).next() else { return Ok(Count::new(0, 0)) };
        let cost = list.count().min(most_cost as usize);
        let (documents, cost) = match self.few.as_ref().filter(|few| few.len() * SEEKING_COST < cost) {
            Some(few) => {
                let mut probe = Probe::new(std::iter::once(list));
                (few.iter().filter(|&&row| probe.has(row)).count() as u32, few.len() * SEEKING_COST)
            }
            None => (list.count_in(&self.rows), cost),
        };
        Ok(Count::new(documents, cost as u32))
    }
}
