//! Counts the rows that have each word of the book of codes, in an array that those words' numbers index.

use crate::{
    content::{
        Coded,
        code_book::{BOOK, LITERAL},
    },
    head::head_of,
    word_key::WordKey,
};

#[derive(Clone, Copy, Default)]
struct Sum {
    rows: i32,
    /// The row that last counted, numbered from 1.
    last_row: u32,
}

#[derive(Default)]
pub(super) struct CodedSums {
    /// By word. It is empty until a coded text comes.
    sums: Vec<Sum>,
    row: u32,
    /// The first `counted` are the words that have any rows.
    touched: Vec<u16>,
    counted: usize,
    words: Vec<u16>,
    folded: Vec<u8>,
}

impl CodedSums {
    /// Returns the row's distinct words that the book has. Its other words go to `keys` and `heads`.
    #[inline(never)]
    pub fn add_row(&mut self, text: &Coded<'_>, keys: &mut Vec<WordKey>, heads: &mut Vec<u128>) -> &[u16] {
        let book = &*BOOK;
        self.sums.resize(book.words.len(), Sum::default());
        self.touched.resize(book.words.len(), 0);
        self.row += 1;
        text.read_codes(&mut self.words);
        self.words.iter_mut().for_each(|code| *code = book.word_of(*code));
        let mut literals = text.literals();
        while let Some(word) = literals.next_word(&mut self.folded) {
            // The book may have the word in another spelling, and the row must count once for both.
            let head = head_of(word.as_bytes());
            match book.words.find(head) {
                LITERAL => {
                    keys.push(WordKey::of(word.as_bytes()));
                    heads.push(head);
                }
                number => self.words.push(number),
            }
        }
        // Whether a word is new can't be foreseen, so no branch depends on that.
        let (sums, words, touched) = (&mut self.sums[..], &mut self.words[..], &mut self.touched[..]);
        let (row, mut distinct, mut counted) = (self.row, 0, self.counted);
        sums[usize::from(LITERAL)] = Sum { rows: 1, last_row: row };
        for place in 0..words.len() {
            let word = words[place];
            let Sum { rows, last_row } = sums[usize::from(word)];
            sums[usize::from(word)] = Sum { rows: rows + i32::from(last_row != row), last_row: row };
            (words[distinct], touched[counted]) = (word, word);
            distinct += usize::from(last_row != row);
            counted += usize::from(rows == 0);
        }
        self.counted = counted;
        &self.words[..distinct]
    }

    /// Each word that any row has, with the number of those.
    pub fn into_rows(self) -> impl Iterator<Item = (WordKey, i32)> {
        let sum =
            move |word: u16| (WordKey::of_head(BOOK.words.get(word)), self.sums[usize::from(word)].rows);
        self.touched.into_iter().take(self.counted).map(sum)
    }
}
