//! Splits text into words, the same way for filings and for queries.
//!
//! A word is a run of letters and digits, folded so that case, accents and ligatures make no difference.
//! Dotted initials are one word, and a possessive `'s` is none. The rules are part of the stored format, since the
//! index finds the words of a deleted filing by reading its text again. A change to released rules takes a new level.

mod ascii;
mod boundary;
mod breaks;
mod calls;
mod codes;

mod fold;
mod footnotes;
mod inserts;
mod joints;
mod layout;
mod lines;
mod lists;
mod marks;
mod nominative;
mod ordinary;
mod pages;
mod paragraphs;
mod pieces;
mod ranges;
mod reader;
mod rehearsal;
mod sections;
mod titles;
mod unicode;

pub use boundary::Unit;
pub(crate) use boundary::is_abbreviation;
pub(crate) use fold::is_unspaced_word;
pub use marks::{List, Mark, Marks};
pub(crate) use nominative::{EARLY_REPORTERS, nominative_end};
pub(crate) use pages::{MAX_PRINTED_WORDS, page_mark_end, starred_end};
pub(crate) use ranges::{blocks_with, is_implied};
use reader::Reader;
use rehearsal::Respeller;

/// One word, with where it stood in the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word<'a> {
    /// Folded, and never empty.
    pub text: &'a str,
    /// The first 16 bytes of `text`, little-endian and padded with zeros: a key that costs nothing to make.
    pub head: u128,
    /// Byte offsets, end exclusive. Those of a [`Mark::Rejoined`] word take in both its halves, and
    /// the words that a range of sections implies, or a [`Mark::Parted`] one, have those of the word before them.
    pub start: usize,
    pub end: usize,
}

/// Reads a text's words in order, by the rules of the level in force, without allocating for each.
pub struct Words<'a>(Reader<'a>, Respeller);

impl<'a> Words<'a> {
    /// The longest word that [`Self::read_ordinary`] takes.
    pub const ORDINARY_BYTES: usize = 12;

    pub fn new(text: &'a str) -> Self {
        Self(Reader::of_filing(text), Respeller::new())
    }

    pub(crate) fn of_query(text: &'a str) -> Self {
        Self(Reader::of_query(text), Respeller::new())
    }

    #[inline]
    pub fn next_word(&mut self) -> Option<Word<'_>> {
        self.next_with_marks().map(|(word, _)| word)
    }

    #[inline]
    pub fn next_with_marks(&mut self) -> Option<(Word<'_>, Marks)> {
        self.0.next_with_marks().map(|(word, marks)| (self.1.respell(word), marks))
    }

    /// Visits the [heads](Word::head) of the next words, for as long as they are ordinary ones, which have no
    /// marks. It may stop sooner, so call it before each [`Self::next_word`] or [`Self::next_with_marks`].
    #[inline(always)]
    pub fn read_ordinary(&mut self, mut visit: impl FnMut(u128)) {
        self.read_ordinary_as_written(
            #[inline(always)]
            |head, _, _| visit(head),
        );
    }

    /// The same, and each head comes with the word as it is written, and with its place in the text.
    #[inline(always)]
    pub fn read_ordinary_as_written(&mut self, visit: impl FnMut(u128, u128, std::ops::Range<usize>)) {
        if !self.1.is_on()
            && let Some(run) = self.0.ordinary_run()
        {
            run.read(visit);
        }
    }
}

/// Calls `visit` with each folded word of `text`.
#[inline]
pub fn for_each_word(text: &str, mut visit: impl FnMut(&str)) {
    let mut words = Words::new(text);
    while let Some(word) = words.next_word() {
        visit(word.text);
    }
}

/// The folded words of `text`.
pub fn words(text: &str) -> Vec<String> {
    let mut all = Vec::new();
    for_each_word(text, |word| all.push(word.to_owned()));
    all
}

/// The same for a text that is searched for.
pub fn query_words(text: &str) -> Vec<String> {
    let mut words = Words::of_query(text);
    std::iter::from_fn(|| words.next_word().map(|word| word.text.to_owned())).collect()
}
