//! Counts the rows that have each word of the book of codes.
//!
//! Rows are taken a *lot* at a time, and each word has a bit for each row of the lot. So an occurrence only sets a bit,
//! and a word's repeats, count and stems are dealt with once for the lot.

use super::{RowBits, stems::StemCounter};
use crate::{
    content::{
        Coded,
        code_book::{BOOK, CODES, LITERAL},
    },
    head::head_of,
    word_key::WordKey,
};

/// Its arrays are indexed by word, and are empty until a coded text comes.
#[derive(Default)]
pub(super) struct CodedRows {
    rows: Vec<RowBits>,
    /// The words that the lot has.
    in_lot: WordList,
    /// What the lots so far have gained, and the words that they had.
    gains: Vec<i32>,
    is_gaining: Vec<bool>,
    gaining: WordList,
    /// Of the row being read.
    codes: Vec<u16>,
    literals: Vec<(WordKey, u128)>,
    folded: Vec<u8>,
}

/// Whether a word is new to a list can't be foreseen. So each is written past the end, which moves only if it is.
#[derive(Default)]
struct WordList {
    room: Vec<u16>,
    length: usize,
}

impl WordList {
    fn take(&mut self) -> &[u16] {
        &self.room[..std::mem::take(&mut self.length)]
    }
}

impl CodedRows {
    /// `row` is its bit. The words that the book lacks go to `keys` and `heads`.
    #[inline(always)]
    pub fn add_row(
        &mut self,
        text: &Coded<'_>,
        row: RowBits,
        keys: &mut Vec<WordKey>,
        heads: &mut Vec<u128>,
    ) {
        let book = &*BOOK;
        if self.rows.is_empty() {
            let words = book.words.len();
            (self.rows, self.gains, self.is_gaining) = (vec![0; words], vec![0; words], vec![false; words]);
            (self.in_lot.room, self.gaining.room) = (vec![0; CODES], vec![0; CODES]);
            // So it is never listed.
            self.rows[usize::from(LITERAL)] = RowBits::MAX;
        }
        let mut literals = text.literals();
        while let Some(word) = literals.next_word(&mut self.folded) {
            let head = head_of(word.as_bytes());
            book.words.prefetch_slot(head);
            self.literals.push((WordKey::of(word.as_bytes()), head));
        }
        text.read_codes(&mut self.codes);
        self.literals.iter().for_each(|&(_, head)| book.words.prefetch_head(head));
        self.codes.iter_mut().for_each(|code| *code = book.word_of(*code));
        // The book may have a literal's word in another spelling, and the row must count once for both.
        for (key, head) in self.literals.drain(..) {
            match book.words.find(head) {
                LITERAL => {
                    keys.push(key);
                    heads.push(head);
                }
                word => self.codes.push(word),
            }
        }
        let (rows, listed, mut length) = (&mut self.rows[..], &mut self.in_lot.room[..], self.in_lot.length);
        for &word in &self.codes {
            let own = &mut rows[usize::from(word)];
            listed[length] = word;
            length += usize::from(*own == 0);
            *own |= row;
        }
        self.in_lot.length = length;
    }

    /// Counts each row of the lot as so many `documents`.
    #[inline(always)]
    pub fn end_lot(&mut self, documents: i32, stems: Option<&mut StemCounter>) {
        let words = self.in_lot.take();
        if let Some(stems) = stems {
            words.iter().for_each(|&word| stems.add_coded(word, self.rows[usize::from(word)]));
        }
        let (listed, mut length) = (&mut self.gaining.room[..], self.gaining.length);
        for &word in words {
            let place = usize::from(word);
            self.gains[place] += documents * std::mem::take(&mut self.rows[place]).count_ones() as i32;
            listed[length] = word;
            length += usize::from(!std::mem::replace(&mut self.is_gaining[place], true));
        }
        self.gaining.length = length;
    }

    /// Appends each word that gains or loses, and starts afresh.
    #[inline(always)]
    pub fn take_gains(&mut self, out: &mut Vec<(WordKey, i32)>) {
        let (words, mut end) = (self.gaining.take(), out.len());
        if words.is_empty() {
            return;
        }
        let keys = &BOOK.keys[..];
        out.resize(end + words.len(), Default::default());
        for place in words.iter().copied().map(usize::from) {
            let gain = std::mem::take(&mut self.gains[place]);
            (out[end], self.is_gaining[place]) = ((keys[place], gain), false);
            end += usize::from(gain != 0);
        }
        out.truncate(end);
    }
}
