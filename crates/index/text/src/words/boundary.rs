//! Where sentences and paragraphs end.
//!
//! Legal text is full of dots that end nothing. In doubt a sentence runs on, because `/s` then finds a
//! filing too many, which a reader can see, rather than one too few.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::unicode;

/// A stretch of text that a connector can confine its two sides to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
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

pub(super) fn has_blank_line(gap: &str) -> bool {
    if gap.len() < 3 {
        return matches!(gap, "\n\n" | "\r\r");
    }
    if gap.as_bytes().windows(2).take(4).any(|pair| pair == b"\n\n") {
        return true;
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
    if let [letter] = word.as_bytes()
        && letter.is_ascii_alphabetic()
    {
        return true;
    }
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

/// Whether the text ends in a stop, or in quotes and brackets that close after one.
pub(super) fn ends_in_stop(text: &str) -> bool {
    text.trim_end().trim_end_matches(['"', '”', '\'', '’', ')', ']']).ends_with(['.', '?', '!'])
}

pub(super) fn without_number(text: &str) -> &str {
    text.trim_end_matches(|last: char| last.is_ascii_digit())
}

/// Whether a sentence ends between the word at `previous` and the one that starts at `next`.
///
/// The gap after the first ends at `gap_end`, where a header may begin. If the first `is_call`, the stop may stand before it.
#[inline]
pub(super) fn ends_sentence(
    text: &str,
    previous: &Range<usize>,
    gap_end: usize,
    next: usize,
    is_call: bool,
) -> bool {
    let word = &text[previous.clone()];
    let gap = &text[previous.end..gap_end];
    let lower_case = |text: &str| text.starts_with(unicode::is_lowercase);
    if is_call || gap.starts_with(']') {
        let before = &text[..previous.start];
        let before = if is_call {
            // Two calls may stand together.
            let first =
                before.strip_suffix(',').filter(|it| it.ends_with(|last: char| last.is_ascii_digit()));
            Some(first.map_or(before, without_number))
        } else {
            before.strip_suffix('[').filter(|it| !it.ends_with(char::is_whitespace))
        };
        if before.is_some_and(ends_in_stop) && gap.contains(char::is_whitespace) && !lower_case(&text[next..])
        {
            return true;
        }
    }
    let stop = gap.bytes().rposition(|byte| matches!(byte, b'.' | b'?' | b'!')).map(|at| &gap[at..]);
    let spaced = |stop: &&str| {
        *stop == ". " || (stop.contains(char::is_whitespace) && !stop.contains([',', ';', ':']))
    };
    stop.filter(spaced).is_some_and(|stop| {
        if stop.starts_with('.') && gap.starts_with('.') {
            dot_ends_sentence(word, &text[next..])
        } else {
            !continues(word, &text[next..])
        }
    })
}

/// Whether the text goes on in lower case after a name or a number, so that a stop between them ends nothing.
#[inline]
fn continues(word: &str, following: &str) -> bool {
    following.starts_with(unicode::is_lowercase) && !word.starts_with(unicode::is_lowercase)
}

/// Whether a dot and a space after the word end a sentence.
#[inline]
pub(super) fn dot_ends_sentence(word: &str, following: &str) -> bool {
    !continues(word, following) && !is_abbreviation(word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lists_are_sorted_for_binary_search() {
        assert!(ABBREVIATIONS.is_sorted() && LOWER_CASE_ABBREVIATIONS.is_sorted());
    }
}
