//! Works out what commits do to the statistics. This is most of the tally's work, and needs no lock and no order.

use std::sync::Arc;

use tidemark_segment::undecodable;
use tidemark_text::Words;

use super::{
    Totals,
    coded_sums::CodedSums,
    stems::{StemChange, StemCounter, Stems},
};
use crate::{
    KeywordSegment,
    content::{self, Coded},
    wide::wide,
    word_key::WordKey,
};

/// Slots in which rows' words are summed: few enough to stay in the processor's cache.
const SUM_SLOTS: usize = 4096;

/// What one commit does to the statistics.
#[derive(Clone, Default)]
pub struct Change {
    pub(super) gained: Totals,
    pub(super) lost: Totals,
    /// Each word with the documents that it gains, and then those that it loses. A word may come more than once.
    pub(super) words: Vec<(WordKey, i32)>,
    pub(super) stems: Option<StemChange>,
}

impl Change {
    /// The changes of `commits` commits that bring all of a segment's rows. `commit_of` gives a row's place among
    /// them. The postings tell the words, so no text is read.
    pub fn of_births(
        segment: &KeywordSegment,
        commits: usize,
        commit_of: impl Fn(u32) -> usize,
    ) -> Vec<Self> {
        let mut changes = vec![Self::default(); commits];
        let places: Vec<u32> = (0..segment.rows()).map(|row| commit_of(row) as u32).collect();
        for (row, &place) in (0..).zip(&places) {
            changes[place as usize].gained.add(segment.length(row));
        }
        // A word's rows in each commit, and the commits in which it has any.
        let (mut rows, mut touched) = (vec![0; commits], vec![0; commits + 1]);
        for (key, list) in segment.words() {
            let mut count = 0;
            list.for_each(|_, row| {
                let place = places[row as usize] as usize;
                touched[count] = place;
                count += usize::from(rows[place] == 0);
                rows[place] += 1;
            });
            for &place in &touched[..count] {
                changes[place].words.push((key, std::mem::take(&mut rows[place])));
            }
        }
        changes
    }

    /// The same from the rows' texts, which is quicker if those are coded.
    pub(super) fn of_coded_births(
        segment: &KeywordSegment,
        commits: usize,
        commit_of: impl Fn(u32) -> usize,
        stems: Option<&Arc<Stems>>,
    ) -> Vec<Self> {
        let mut rows = vec![Vec::new(); commits];
        (0..segment.rows()).for_each(|row| rows[commit_of(row)].push((segment, row)));
        let of_commit = |rows: Vec<_>| {
            let stems = stems.map(|stems| StemChange { stems: stems.clone(), gains: Vec::new() });
            let mut change = Self { stems, ..Self::default() };
            change.gained = change.count(&rows, 1);
            change
        };
        rows.into_iter().map(of_commit).collect()
    }

    /// Adds rows that the commit ends. Their text is read again, which spares the index a list of words for each.
    pub fn add_deaths(&mut self, rows: &[(&KeywordSegment, u32)]) {
        let Totals { documents, length } = self.count(rows, -1);
        self.lost.documents += documents;
        self.lost.length += length;
    }

    /// Counts each row as so many `documents` of each of its words and stems.
    fn count(&mut self, rows: &[(&KeywordSegment, u32)], documents: i32) -> Totals {
        let lengths: Vec<u32> = rows.iter().map(|&(segment, row)| segment.length(row)).collect();
        let mut totals = Totals::default();
        lengths.iter().for_each(|&length| totals.add(length));
        let Some(&longest) = lengths.iter().max() else { return totals };
        let slots = (8 * totals.length as usize).min(SUM_SLOTS).max(2 * longest as usize + 1);
        let (mut sums, mut coded_sums) = (Sums::new(slots, documents, &mut self.words), CodedSums::default());
        let mut stems = self.stems.as_ref().map(|change| StemCounter::new(&change.stems));
        let mut copies = Vec::new();
        let packed = KeywordSegment::packed_texts(rows, &mut copies);
        let (mut keys, mut heads) = (Vec::new(), Vec::new());
        for (place, &length) in lengths.iter().enumerate() {
            packed.get(place + 2).inspect(|next| content::prefetch(next));
            keys.clear();
            heads.clear();
            if let Some(coded) = Coded::of_rules_in_force(packed[place]) {
                let words = coded_sums.add_row(&coded, &mut keys, &mut heads);
                stems.iter_mut().for_each(|stems| stems.add_coded(words));
            } else {
                let text = content::decompress(packed[place]).unwrap_or_else(|_| undecodable("text"));
                read_words(Words::new(&text), &mut keys, &mut heads);
            }
            // Only a damaged text, whose result is thrown away, can be longer.
            keys.truncate(length as usize);
            sums.add_row(&keys);
            if let Some(stems) = &mut stems {
                heads.iter().for_each(|&head| stems.add_word(head));
                stems.end_row(documents);
            }
        }
        sums.finish();
        self.words.extend(coded_sums.into_rows().map(|(key, rows)| (key, documents * rows)));
        self.stems
            .iter_mut()
            .zip(&mut stems)
            .for_each(|(change, stems)| change.gains.push(stems.take_gains()));
        totals
    }
}

/// Whether [`Change::of_coded_births`] suits a segment. Splitting a text again costs several times what its postings do.
pub(super) fn is_mostly_coded(segment: &KeywordSegment) -> bool {
    let (rows, mut copies) = (Vec::from_iter((0..segment.rows()).map(|row| (segment, row))), Vec::new());
    let texts = (0..).zip(KeywordSegment::packed_texts(&rows, &mut copies));
    let uncoded = texts.filter(|(_, text)| Coded::of_rules_in_force(text).is_none());
    8 * uncoded.map(|(row, _)| u64::from(segment.length(row))).sum::<u64>() < segment.lengths.total()
}

/// Adds each word's key and [head](tidemark_text::Word::head) to the two lists.
#[inline(never)]
fn read_words(mut words: Words<'_>, keys: &mut Vec<WordKey>, heads: &mut Vec<u128>) {
    wide(
        #[inline(always)]
        || loop {
            words.read_ordinary(
                #[inline(always)]
                |head| {
                    keys.push(WordKey::of_ordinary(head));
                    heads.push(head);
                },
            );
            let Some(word) = words.next_word() else { break };
            keys.push(WordKey::of_read(&word));
            heads.push(word.head);
        },
    );
}

#[derive(Clone, Copy, Default)]
struct Sum {
    key: WordKey,
    change: i32,
    /// The row that last counted, numbered from 1.
    last_row: u32,
}

/// Counts each of a row's words once, and sums a word over rows for as long as no other wants its slot.
///
/// A slot that the present row has used is never given up, so a repeat always finds its word. Any other is simply
/// taken over, which needs no branch that the processor could guess wrong.
struct Sums<'a> {
    /// A power of two, and more than any row has words.
    slots: Vec<Sum>,
    row: u32,
    /// What each row counts as.
    documents: i32,
    out: &'a mut Vec<(WordKey, i32)>,
}

impl<'a> Sums<'a> {
    fn new(slots: usize, documents: i32, out: &'a mut Vec<(WordKey, i32)>) -> Self {
        Self { slots: vec![Sum::default(); slots.next_power_of_two()], row: 0, documents, out }
    }

    #[inline(never)]
    fn add_row(&mut self, keys: &[WordKey]) {
        self.row += 1;
        let (row, mask, start) = (self.row, self.slots.len() - 1, self.out.len());
        self.out.resize(start + keys.len(), Default::default());
        let (slots, out, mut count) = (&mut self.slots[..=mask], &mut self.out[start..], 0);
        for &key in keys {
            let mut place = (key.table_hash() >> 32) as usize & mask;
            while key.differs_if(slots[place].key, slots[place].last_row == row) {
                place = (place + 1) & mask;
            }
            let Sum { key: old, change, last_row } = slots[place];
            let is_same = old.is(key);
            out[count] = (old, change);
            count += usize::from(!is_same & (change != 0));
            let change = change * i32::from(is_same) + self.documents * i32::from(last_row != row);
            slots[place] = Sum { key, change, last_row: row };
        }
        self.out.truncate(start + count);
    }

    fn finish(self) {
        self.out.extend(self.slots.iter().filter(|sum| sum.change != 0).map(|sum| (sum.key, sum.change)));
    }
}
