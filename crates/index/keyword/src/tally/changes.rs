//! Works out what commits do to the statistics. This is most of the tally's work, and needs no lock and no order.

use std::sync::Arc;

use tidemark_segment::undecodable;
use tidemark_text::Words;

use super::{
    LOT_ROWS, RowBits, Totals,
    coded_rows::CodedRows,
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

type Row<'a> = (&'a KeywordSegment, u32);

/// What one commit does to the statistics.
#[derive(Clone, Default)]
pub struct Change {
    pub(super) gained: Totals,
    pub(super) lost: Totals,
    /// Each word with the documents that it gains or loses. A word may come more than once.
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

    /// Adds more rows that the commit ends.
    pub fn add_deaths(&mut self, rows: &[(&KeywordSegment, u32)]) {
        Counter::new(self.stems.as_ref().map(|change| &change.stems)).count(&[], rows, self);
    }
}

/// Counts rows' words and stems from their texts, which spares the index a list of words for each row.
pub(super) struct Counter {
    coded: CodedRows,
    /// For the words that are not counted by their codes.
    sums: Sums,
    stems: Option<StemCounter>,
}

impl Counter {
    pub fn new(stems: Option<&Arc<Stems>>) -> Self {
        Self { coded: CodedRows::default(), sums: Sums::default(), stems: stems.map(StemCounter::new) }
    }

    /// A word that is both gained and lost mostly comes to one entry, or to none.
    pub fn count(&mut self, births: &[Row<'_>], deaths: &[Row<'_>], change: &mut Change) {
        if births.is_empty() && deaths.is_empty() {
            return;
        }
        wide(
            #[inline(always)]
            || {
                for (rows, documents, totals) in
                    [(births, 1, &mut change.gained), (deaths, -1, &mut change.lost)]
                {
                    self.add(rows, documents, totals, &mut change.words);
                }
                self.coded.take_gains(&mut change.words);
            },
        );
        self.sums.take(&mut change.words);
        change
            .stems
            .iter_mut()
            .zip(&mut self.stems)
            .for_each(|(own, stems)| own.gains.push(stems.take_gains()));
    }

    /// Counts each row as so many `documents` of each of its words and stems.
    #[inline(always)]
    fn add(&mut self, rows: &[Row<'_>], documents: i32, totals: &mut Totals, out: &mut Vec<(WordKey, i32)>) {
        const AHEAD: usize = 4;
        let lengths: Vec<u32> = rows.iter().map(|&(segment, row)| segment.length(row)).collect();
        lengths.iter().for_each(|&length| totals.add(length));
        let mut copies = Vec::new();
        let packed = KeywordSegment::packed_texts(rows, &mut copies);
        let (mut keys, mut heads) = (Vec::new(), Vec::new());
        for (place, (&text, &length)) in packed.iter().zip(&lengths).enumerate() {
            packed.get(place + AHEAD).inspect(|later| content::prefetch(later));
            let row: RowBits = 1 << (place % LOT_ROWS);
            keys.clear();
            heads.clear();
            if let Some(coded) = Coded::of_rules_in_force(text) {
                self.coded.add_row(&coded, row, &mut keys, &mut heads);
            } else {
                let text = content::decompress(text).unwrap_or_else(|_| undecodable("text"));
                read_words(Words::new(&text), &mut keys, &mut heads);
            }
            // Only a damaged text, whose result is thrown away, can be longer.
            keys.truncate(length as usize);
            self.sums.add_row(&keys, documents, out);
            if let Some(stems) = &mut self.stems {
                stems.add_words(&heads, place % LOT_ROWS);
            }
            if (place + 1).is_multiple_of(LOT_ROWS) || place + 1 == rows.len() {
                self.coded.end_lot(documents, self.stems.as_mut());
                self.stems.iter_mut().for_each(|stems| stems.end_lot(documents));
            }
        }
    }
}

/// Whether a new segment's words are best counted from its texts. Splitting a text again costs several times what its postings do.
pub(super) fn is_mostly_coded(segment: &KeywordSegment) -> bool {
    let (rows, mut copies) = (Vec::from_iter((0..segment.rows()).map(|row| (segment, row))), Vec::new());
    let texts = (0..).zip(KeywordSegment::packed_texts(&rows, &mut copies));
    let uncoded = texts.filter(|(_, text)| Coded::of_rules_in_force(text).is_none());
    8 * uncoded.map(|(row, _)| u64::from(segment.length(row))).sum::<u64>() < segment.lengths.total()
}

/// Adds each word's key and [head](tidemark_text::Word::head) to the two lists.
#[inline(never)]
pub(super) fn read_words(mut words: Words<'_>, keys: &mut Vec<WordKey>, heads: &mut Vec<u128>) {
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
#[derive(Default)]
struct Sums {
    /// A power of two, and more than twice the words of any row.
    slots: Vec<Sum>,
    row: u32,
    /// The words since the slots were last emptied.
    words: usize,
}

impl Sums {
    /// Counts a row as so many `documents`. Sums that lose their slots go to `all`.
    #[inline(never)]
    fn add_row(&mut self, keys: &[WordKey], documents: i32, all: &mut Vec<(WordKey, i32)>) {
        if keys.is_empty() {
            return;
        }
        let wanted = (2 * (self.words + keys.len())).min(SUM_SLOTS).max(2 * keys.len() + 1);
        if wanted > self.slots.len() {
            self.take(all);
            self.slots =
                vec![
                    Sum::default();
                    (8 * keys.len()).max(8 * self.slots.len()).min(SUM_SLOTS).max(wanted).next_power_of_two()
                ];
        }
        (self.row, self.words) = (self.row + 1, self.words + keys.len());
        let (row, mask, start) = (self.row, self.slots.len() - 1, all.len());
        all.resize(start + keys.len(), Default::default());
        let (slots, out, mut count) = (&mut self.slots[..=mask], &mut all[start..], 0);
        for &key in keys {
            let mut place = (key.table_hash() >> 32) as usize & mask;
            while key.differs_if(slots[place].key, slots[place].last_row == row) {
                place = (place + 1) & mask;
            }
            let Sum { key: old, change, last_row } = slots[place];
            let is_same = old.is(key);
            out[count] = (old, change);
            count += usize::from(!is_same & (change != 0));
            let change = change * i32::from(is_same) + documents * i32::from(last_row != row);
            slots[place] = Sum { key, change, last_row: row };
        }
        all.truncate(start + count);
    }

    fn take(&mut self, all: &mut Vec<(WordKey, i32)>) {
        if std::mem::take(&mut self.words) == 0 {
            return;
        }
        let mut end = all.len();
        all.resize(end + self.slots.len(), Default::default());
        for sum in &mut self.slots {
            all[end] = (sum.key, sum.change);
            end += usize::from(std::mem::take(&mut sum.change) != 0);
        }
        all.truncate(end);
        all.shrink_to(2 * end);
    }
}
