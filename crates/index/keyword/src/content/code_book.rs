//! The fixed spellings and gaps that [coded](super::coded) texts refer to.
//!
//! They are part of the stored format, so they may never change. `examples/code_book.rs` made them from public opinions.
//! No filing adds to them, so an erasure has nothing to purge here.

use std::sync::LazyLock;

use foldhash::HashMap;
use tidemark_segment::prefetch;

use crate::{head::head_of, word_key::WordKey};

/// A line for each gap, with its bytes and its marks in hexadecimal; an empty line; and a line for each spelling.
const LINES: &str = include_str!("legal.codes");

pub(crate) const CODES: usize = 1 << 15;
/// The code of a word or a gap that is written out. No spelling, word or gap of the book has it.
pub(crate) const LITERAL: u16 = 0;
pub(super) const MAX_SPELLING_BYTES: usize = 15;

/// What stands before a word, and that word's marks as bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Gap {
    /// Up to seven, with their number in the last byte.
    pub bytes: u64,
    pub marks: u64,
}

impl Gap {
    /// Nothing if it is too long for the book.
    #[inline(always)]
    pub fn new(bytes: &[u8], marks: u64) -> Option<Self> {
        let packed = || bytes.iter().rev().fold(0, |all, &byte| all << 8 | u64::from(byte));
        (bytes.len() < 8).then(|| Self { bytes: packed() | (bytes.len() as u64) << 56, marks })
    }
}

/// Short strings as [heads](crate::head), numbered from 1 in the order in which they were added.
pub(crate) struct Heads {
    by_number: Box<[u128; CODES]>,
    count: u16,
    /// A hash table of the numbers. The commonest come first, and so have the first slots that they try.
    slots: Box<[u16; 1 << 16]>,
}

fn zeros<T: Clone + Default, const N: usize>() -> Box<[T; N]> {
    vec![T::default(); N].try_into().unwrap_or_else(|_| unreachable!("it has that length"))
}

impl Heads {
    /// One more than the last number.
    pub fn len(&self) -> usize {
        usize::from(self.count) + 1
    }

    fn new() -> Self {
        Self { by_number: zeros(), count: 0, slots: zeros() }
    }

    #[inline(always)]
    fn home(head: u128) -> u16 {
        let mixed = (head as u64 ^ ((head >> 64) as u64).rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> 48) as u16
    }

    /// The first of two steps that let the misses of many look-ups overlap.
    #[inline(always)]
    pub fn prefetch_slot(&self, head: u128) {
        prefetch(&self.slots[usize::from(Self::home(head))]);
    }

    #[inline(always)]
    pub fn prefetch_head(&self, head: u128) {
        self.prefetch_number(self.slots[usize::from(Self::home(head))]);
    }

    #[inline(always)]
    pub fn prefetch_number(&self, number: u16) {
        prefetch(&self.by_number[usize::from(number) % CODES]);
    }

    /// The head's slot, or the free one that it would take.
    #[inline(always)]
    fn slot(&self, head: u128) -> usize {
        let mut slot = Self::home(head);
        while self.get(self.slots[usize::from(slot)]) != head && self.slots[usize::from(slot)] != LITERAL {
            slot = slot.wrapping_add(1);
        }
        slot.into()
    }

    fn add(&mut self, head: u128) -> u16 {
        let slot = self.slot(head);
        if self.slots[slot] == LITERAL {
            self.count += 1;
            (self.slots[slot], self.by_number[usize::from(self.count)]) = (self.count, head);
        }
        self.slots[slot]
    }

    /// [`LITERAL`] if it has no number.
    #[inline(always)]
    pub fn find(&self, head: u128) -> u16 {
        self.slots[self.slot(head)]
    }

    #[inline(always)]
    pub fn get(&self, number: u16) -> u128 {
        self.by_number[usize::from(number) % CODES]
    }
}

pub(crate) struct CodeBook {
    pub(super) spellings: Heads,
    /// A spelling's word is its letters and digits in lower case. So `Court` and `court` have one, and `U.S.` has `us`.
    pub words: Heads,
    /// By word.
    pub keys: Vec<WordKey>,
    word_of: Box<[u16; CODES]>,
    pub(super) gaps: [Gap; 256],
    pub(super) gap_codes: HashMap<Gap, u8>,
}

pub(crate) static BOOK: LazyLock<CodeBook> = LazyLock::new(|| {
    let (gaps, spellings) = LINES.split_once("\n\n").expect("it has two parts");
    let mut book = CodeBook {
        spellings: Heads::new(),
        words: Heads::new(),
        keys: Vec::new(),
        word_of: zeros(),
        gaps: [Gap::default(); 256],
        gap_codes: HashMap::default(),
    };
    for (code, line) in (1..=u8::MAX).zip(gaps.lines()) {
        let number = |digits| u64::from_str_radix(digits, 16).expect("it is hexadecimal");
        let (bytes, marks) = line.split_once(':').expect("a gap has marks");
        let bytes = Vec::from_iter((0..bytes.len()).step_by(2).map(|at| number(&bytes[at..at + 2]) as u8));
        let gap = Gap::new(&bytes, number(marks)).expect("a gap is short");
        book.gaps[usize::from(code)] = gap;
        book.gap_codes.insert(gap, code);
    }
    for spelling in spellings.lines() {
        let letters = spelling.bytes().rev().filter(u8::is_ascii_alphanumeric);
        let word = letters.fold(0, |head, letter| head << 8 | u128::from(letter.to_ascii_lowercase()));
        book.word_of[usize::from(book.spellings.add(head_of(spelling.as_bytes())))] = book.words.add(word);
    }
    book.keys = (0..=book.words.count).map(|word| WordKey::of_head(book.words.get(word))).collect();
    book
});

impl CodeBook {
    /// The number of a spelling's word.
    #[inline(always)]
    pub fn word_of(&self, code: u16) -> u16 {
        self.word_of[usize::from(code) % CODES]
    }

    /// The head of a spelling's word. Nothing for a [`LITERAL`].
    #[inline(always)]
    pub fn word(&self, code: u16) -> Option<u128> {
        Some(self.words.get(self.word_of(code))).filter(|&head| head != 0)
    }
}

#[test]
fn the_book_has_not_changed() {
    assert_eq!(xxhash_rust::xxh3::xxh3_64(LINES.as_bytes()), 5924371854150405451);
    assert_eq!((usize::from(BOOK.spellings.count), BOOK.gap_codes.len()), (CODES - 1, 255));
}
