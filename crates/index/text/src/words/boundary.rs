//! Where sentences and paragraphs end.
//!
//! Legal text is full of dots that end nothing. In doubt a sentence runs on, because `/s` then finds a
//! filing too many, which a reader can see, rather than one too few.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A stretch of text that a connector can confine its two sides to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
    Sentence,
    Paragraph,
}

impl Unit {
    pub const ALL: [Self; 2] = [Self::Sentence, Self::Paragraph];
}

/// What ends between two neighbouring words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Boundary {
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
    let line_ends = gap.matches('\n').count().max(gap.matches('\r').count());
    line_ends >= 2 || gap.contains('\u{2029}')
}

fn is_abbreviation(word: &str) -> bool {
    if word.len() > 6 || !word.is_ascii() || word.bytes().any(|byte| byte.is_ascii_digit()) {
        return word.contains('.');
    }
    let lower = word.to_ascii_lowercase();
    let listed = if lower == word { LOWER_CASE_ABBREVIATIONS } else { ABBREVIATIONS };
    word.len() == 1
        || word.contains('.')
        || !lower.contains(['a', 'e', 'i', 'o', 'u', 'y'])
        || listed.binary_search(&lower.as_str()).is_ok()
}

impl Boundary {
    pub fn ends(self, unit: Unit) -> bool {
        self == Self::Paragraph || (self == Self::Sentence && unit == Unit::Sentence)
    }

    /// Judges the gap between the word at `previous` and the one that starts at `next`.
    pub(super) fn between(text: &str, previous: Range<usize>, next: usize) -> Self {
        let (word, gap, following) = (&text[previous.clone()], &text[previous.end..next], &text[next..]);
        if word.is_empty() || gap == ", " {
            return Self::None;
        }
        // A footnote mark is a word, which may stand between a sentence's stop and the space after it.
        let before_mark = text[..previous.start].strip_suffix('[').filter(|_| gap.starts_with(']'));
        if before_mark.is_some_and(|before| before.trim_end_matches(['"', '”', ')']).ends_with('.'))
            && following.starts_with(char::is_uppercase)
        {
            return if has_blank_line(gap) { Self::Paragraph } else { Self::Sentence };
        }
        let stop = gap.rfind(['.', '?', '!']).map(|at| &gap[at..]);
        let spaced = |stop: &&str| stop.contains(char::is_whitespace) && !stop.contains([',', ';', ':']);
        let lower_case = |text: &str| text.starts_with(char::is_lowercase);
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
