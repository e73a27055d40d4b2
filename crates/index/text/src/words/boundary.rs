//! Where sentences and paragraphs end.
//!
//! Legal text is full of dots that end nothing. In doubt a sentence runs on, because `/s` then finds a
//! filing too many, which a reader can see, rather than one too few.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Mark, Marks, unicode};

/// A stretch of text that a connector can confine its two sides to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
    Sentence,
    Paragraph,
}

/// What ends between two neighbouring words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Boundary {
    None,
    Sentence,
    Paragraph,
}

/// Abbreviations that have a vowel and are often followed by a capital, in sorted order.
const ABBREVIATIONS: &[&str] = &[
    "admin", "al", "ala", "am", "amend", "ann", "app", "appx", "apr", "ariz", "ark", "art", "assn", "atty",
    "aug", "ave", "bankr", "bros", "bus", "cal", "calif", "capt", "cas", "cert", "cir", "civ", "co", "col",
    "colo", "com", "comm", "comp", "cong", "conn", "const", "corp", "cos", "crim", "dec", "def", "del",
    "dept", "dist", "div", "doc", "ed", "educ", "elec", "eng", "esq", "evid", "ex", "exec", "feb", "fed",
    "fig", "fla", "ga", "gen", "gov", "hon", "ibid", "id", "ill", "inc", "ind", "ins", "jan", "jur", "kan",
    "la", "mass", "messrs", "mich", "minn", "misc", "miss", "mo", "mont", "mut", "nat", "neb", "nev", "no",
    "nos", "nov", "oct", "okla", "op", "ore", "pa", "pac", "para", "pet", "proc", "prof", "pub", "rec",
    "reg", "rel", "rep", "res", "resp", "rev", "sec", "sen", "sept", "serv", "sess", "so", "stat", "sup",
    "super", "supp", "tel", "tenn", "tex", "tit", "univ", "util", "va", "viz", "vol", "wall", "wash",
    "wheat", "wis", "wyo",
];

/// The abbreviations that are also written in lower case; the others are then ordinary words.
const LOWER_CASE_ABBREVIATIONS: &[&str] =
    &["al", "art", "cert", "ed", "ibid", "id", "op", "para", "rel", "sec", "supp", "tit", "viz", "vol"];

/// A line with this many bytes may have ended at the margin. A longer one is a whole paragraph.
const FULL_LINE: Range<usize> = 40..120;

pub(super) fn has_blank_line(gap: &str) -> bool {
    if gap.len() < 3 {
        return matches!(gap, "\n\n" | "\r\r");
    }
    let count = |end| gap.bytes().filter(|&byte| byte == end).count();
    count(b'\n').max(count(b'\r')) >= 2 || (!gap.is_ascii() && gap.contains('\u{2029}'))
}

/// A word of up to eight bytes as a number. Those of sorted words ascend.
const fn key(word: &[u8]) -> u64 {
    let (mut key, mut at) = (0, 0);
    while at < word.len() {
        key |= (word[at] as u64) << (56 - 8 * at);
        at += 1;
    }
    key
}

const fn keys<const N: usize>(words: &[&str]) -> [u64; N] {
    let (mut keys, mut at) = ([0; N], 0);
    while at < N {
        keys[at] = key(words[at].as_bytes());
        at += 1;
    }
    keys
}

pub(crate) fn is_abbreviation(word: &str) -> bool {
    const KEYS: &[u64; ABBREVIATIONS.len()] = &keys(ABBREVIATIONS);
    const LOWER_CASE_KEYS: &[u64; LOWER_CASE_ABBREVIATIONS.len()] = &keys(LOWER_CASE_ABBREVIATIONS);
    let has = |test: fn(&u8) -> bool| word.as_bytes().iter().any(test);
    if has(|&byte| byte == b'.') {
        return true;
    }
    if word.len() > 6 || has(|byte| !byte.is_ascii() || byte.is_ascii_digit()) {
        return false;
    }
    let written = key(word.as_bytes());
    let lower = u64::from_be_bytes(written.to_be_bytes().map(|byte| byte.to_ascii_lowercase()));
    let listed: &[u64] = if lower == written { LOWER_CASE_KEYS } else { KEYS };
    word.len() == 1
        || !has(|letter| matches!(letter.to_ascii_lowercase(), b'a' | b'e' | b'i' | b'o' | b'u' | b'y'))
        || listed.binary_search(&lower).is_ok()
}

impl Boundary {
    /// The marks of the word after it.
    pub fn marks(self) -> Marks {
        Marks::when(self != Self::None, Mark::Sentence)
            | Marks::when(self == Self::Paragraph, Mark::Paragraph)
    }

    /// As [`Self::between`], where a header or the like begins at `gap_end`. The blank lines around that end nothing.
    pub fn across(text: &str, previous: Range<usize>, gap_end: usize, next: usize) -> Self {
        let gap = &text[previous.end..gap_end];
        let is_stopped =
            gap.contains(['?', '!']) || (gap.contains('.') && !is_abbreviation(&text[previous.clone()]));
        if is_stopped || gap.starts_with(']') {
            Self::of_gap(text, previous, gap_end, next)
        } else {
            Self::None
        }
    }

    /// Judges the gap between the word at `previous` and the one that starts at `next`.
    #[inline]
    pub fn between(text: &str, previous: Range<usize>, next: usize) -> Self {
        Self::of_gap(text, previous, next, next)
    }

    fn of_gap(text: &str, previous: Range<usize>, gap_end: usize, next: usize) -> Self {
        let (word, gap, following) = (&text[previous.clone()], &text[previous.end..gap_end], &text[next..]);
        if word.is_empty() || gap.len() < 2 || gap == ", " {
            return Self::None;
        }
        // A footnote mark is a word, which may stand between a sentence's stop and the space after it.
        let before_mark = gap.strip_prefix(']').and_then(|_| text[..previous.start].strip_suffix('['));
        if before_mark.is_some_and(|before| before.trim_end_matches(['"', '”', ')']).ends_with('.'))
            && following.starts_with(unicode::is_uppercase)
        {
            return if has_blank_line(gap) { Self::Paragraph } else { Self::Sentence };
        }
        let stop = gap.bytes().rposition(|byte| matches!(byte, b'.' | b'?' | b'!')).map(|at| &gap[at..]);
        let spaced = |stop: &&str| {
            *stop == ". " || (stop.contains(char::is_whitespace) && !stop.contains([',', ';', ':']))
        };
        let lower_case = |text: &str| text.starts_with(unicode::is_lowercase);
        let ends_sentence = stop.filter(spaced).is_some_and(|stop| {
            let continues = lower_case(following) && !lower_case(word);
            !(continues || (stop.starts_with('.') && gap.starts_with('.') && is_abbreviation(word)))
        });
        if has_blank_line(gap) {
            // Double-spaced filings have a blank line after every line.
            let line = text.as_bytes()[..previous.end].iter().rev().take(FULL_LINE.end);
            let full_line = FULL_LINE.contains(&line.take_while(|&&byte| byte != b'\n').count());
            let runs_on = lower_case(following) || (stop.is_none() && !gap.contains(':'));
            if ends_sentence || !(full_line && runs_on) {
                return Self::Paragraph;
            }
        }
        if ends_sentence { Self::Sentence } else { Self::None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lists_are_sorted_for_binary_search() {
        assert!(ABBREVIATIONS.is_sorted() && LOWER_CASE_ABBREVIATIONS.is_sorted());
    }
}
