//! A word as a query has it, with its capitals and the signs before it.

use std::ops::Range;

use crate::{Marks, words::is_unspaced_word};

#[derive(Clone)]
pub(crate) struct Written<'a> {
    /// Folded.
    pub text: String,
    pub raw: &'a str,
    /// What stands between the word before and this one.
    pub gap: &'a str,
    pub place: Range<usize>,
    pub marks: Marks,
    pub root: bool,
}

impl Written<'_> {
    /// Whether no space parts it from the word before.
    pub fn is_attached(&self) -> bool {
        !self.gap.contains(char::is_whitespace)
    }

    pub fn is_unspaced(&self) -> bool {
        is_unspaced_word(&self.text)
    }

    pub fn is_one_of(&self, words: &[&str]) -> bool {
        !self.root && words.contains(&self.text.as_str())
    }

    pub fn starts_with_digit(&self) -> bool {
        !self.root && self.text.starts_with(|first: char| first.is_ascii_digit())
    }

    pub fn is_number(&self) -> bool {
        !self.root && self.text.bytes().all(|byte| byte.is_ascii_digit())
    }

    pub fn is_capitalised(&self) -> bool {
        self.raw.starts_with(|first: char| first.is_ascii_uppercase())
    }

    /// Whether the gap before it has nothing but spaces and these signs. An apostrophe allows a possessive too.
    pub fn follows_only(&self, signs: &str) -> bool {
        let is_possessive = |sign: char| matches!(sign, 's' | 'S') && signs.contains('\'');
        self.gap.chars().all(|sign| sign.is_whitespace() || signs.contains(sign) || is_possessive(sign))
    }
}

/// The folded words, with spaces between them.
pub(crate) fn joined<'a, 'q: 'a>(words: impl IntoIterator<Item = &'a Written<'q>>) -> String {
    Vec::from_iter(words.into_iter().map(|word| word.text.as_str())).join(" ")
}
