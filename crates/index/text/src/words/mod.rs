//! Splits text into words, the same way for filings and for queries.
//!
//! A word is a run of letters and digits, folded so that case, accents and ligatures make no difference.
//! Dotted initials are one word, and a possessive `'s` is none. These rules are part of the stored format:
//! the index finds the words of a deleted filing by reading its text again.

mod boundary;
mod fold;

use std::ops::RangeInclusive;

pub use boundary::{Boundary, Unit};

/// One word, with where it stood in the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Word<'a> {
    /// Folded, and never empty.
    pub text: &'a str,
    /// The first 16 bytes of `text`, little-endian and padded with zeros: a key that costs nothing to make.
    pub head: u128,
    /// Byte offsets, end exclusive.
    pub start: usize,
    pub end: usize,
}

/// Reads a text's words in order, without allocating for each.
pub struct Words<'a> {
    text: &'a str,
    /// Where the search for the next word begins.
    at: usize,
    /// The byte range of the word last read; empty before the first.
    last: (usize, usize),
    head: u128,
    folded: String,
}

/// For each of 16 bytes that is ASCII and within `range`, its top bit. It tests all at once.
#[inline]
fn bytes_within(bytes: u128, range: RangeInclusive<u8>) -> u128 {
    const EACH: u64 = u64::MAX / 255;
    let half = |bytes: u64| {
        // Adding to seven bits carries into the eighth just if they are at least `least`.
        let at_least = |least: u8| (bytes & (0x7f * EACH)) + u64::from(0x80 - least) * EACH;
        u128::from(at_least(*range.start()) & !at_least(range.end() + 1) & !bytes & (0x80 * EACH))
    };
    half(bytes as u64) | half((bytes >> 64) as u64) << 64
}

impl<'a> Words<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: 0, last: (0, 0), head: 0, folded: String::new() }
    }

    #[inline]
    pub fn next_word(&mut self) -> Option<Word<'_>> {
        let plain = self.advance()?;
        Some(self.current(plain))
    }

    /// The next word, and what ends between the previous word and it.
    #[inline]
    pub fn next_with_boundary(&mut self) -> Option<(Word<'_>, Boundary)> {
        let (previous_start, previous_end) = self.last;
        let plain = self.advance()?;
        let boundary = match self.last.0 - previous_end {
            0 | 1 => Boundary::None,
            _ => Boundary::between(self.text, previous_start..previous_end, self.last.0),
        };
        Some((self.current(plain), boundary))
    }

    #[inline]
    fn current(&self, plain: bool) -> Word<'_> {
        let (start, end) = self.last;
        Word { text: if plain { &self.text[start..end] } else { &self.folded }, head: self.head, start, end }
    }

    /// Moves to the next word. Returns whether it is written as it folds; if not, it is in `self.folded`.
    #[inline]
    fn advance(&mut self) -> Option<bool> {
        self.advance_ascii().or_else(|| self.advance_folding().map(|()| false))
    }

    /// Reads a short ASCII word that no special rule can touch, as nearly all are. Otherwise returns `None`.
    #[inline]
    fn advance_ascii(&mut self) -> Option<bool> {
        const EACH: u128 = u128::MAX / 255;
        let rest = &self.text.as_bytes()[self.at..];
        let gap = rest.iter().position(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())?;
        let ahead: &[u8; 18] = rest[gap..].first_chunk()?;
        let written = u128::from_le_bytes(*ahead.first_chunk()?);
        let lower = written | (0x20 * EACH);
        let belonging = bytes_within(lower, b'a'..=b'z') | bytes_within(written, b'0'..=b'9');
        let length = (!belonging & (0x80 * EACH)).trailing_zeros() as usize / 8;
        let ends_plainly = |byte: u8| byte.is_ascii() && byte != b'\'';
        let simple = match ahead[length] {
            b'.' => length > 1 && ends_plainly(ahead[length + 1]),
            next => ends_plainly(next),
        };
        if !simple || !(1..16).contains(&length) {
            return None;
        }
        let mask = (1 << (8 * length)) - 1;
        self.head = lower & mask;
        self.last = (self.at + gap, self.at + gap + length);
        self.at = self.last.1;
        let plain = self.head == written & mask;
        if !plain {
            self.text[self.last.0..self.last.1].clone_into(&mut self.folded);
            self.folded.make_ascii_lowercase();
        }
        Some(plain)
    }

    fn advance_folding(&mut self) -> Option<()> {
        self.folded.clear();
        let mut start = self.at;
        while self.folded.is_empty() {
            start = self.at + self.text[self.at..].find(fold::starts_word)?;
            self.at = start + fold::fold_word(&self.text[start..], &mut self.folded);
        }
        if let [letter] = *self.folded.as_bytes()
            && letter.is_ascii_alphabetic()
        {
            self.join_initials();
        }
        self.last = (start, self.at);
        self.head = self.folded.bytes().take(16).rev().fold(0, |head, byte| head << 8 | u128::from(byte));
        self.skip_possessive();
        Some(())
    }

    /// Extends a single letter over the initials after it: `U.S.C`, `U.S.C.` and `U. S. C.` alike.
    fn join_initials(&mut self) {
        while let Some(after_dot) = self.text[self.at..].strip_prefix('.') {
            let rest = after_dot.trim_start();
            let gap = &after_dot[..after_dot.len() - rest.len()];
            let joined = self.folded.len();
            // Two characters tell whether a letter stands alone, however long the word is.
            let peek = rest.char_indices().nth(2).map_or(rest, |(end, _)| &rest[..end]);
            let width = fold::fold_word(peek, &mut self.folded);
            let joins = match self.folded.as_bytes()[joined - 1..] {
                [before, letter]
                    if letter.is_ascii_alphabetic() && !rest[width..].starts_with(fold::starts_word) =>
                {
                    // The "v." of a case name stays apart from its parties, as in "U. S. v. J. Smith".
                    let versus = before == b'v' || letter == b'v';
                    gap.is_empty()
                        || (rest[width..].starts_with('.') && !versus && !boundary::has_blank_line(gap))
                }
                _ => false,
            };
            if !joins {
                self.folded.truncate(joined);
                return;
            }
            self.at += 1 + gap.len() + width;
        }
    }

    /// Steps over an `'s` after the word, or after its dot as in `Inc.'s`.
    fn skip_possessive(&mut self) {
        let rest = &self.text[self.at..];
        let after = rest.strip_prefix('.').unwrap_or(rest).strip_prefix(fold::is_apostrophe);
        if let Some(after) = after.and_then(|after| after.strip_prefix(['s', 'S']))
            && !after.starts_with(fold::starts_word)
        {
            self.at = self.text.len() - after.len();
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
