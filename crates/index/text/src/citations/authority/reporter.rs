//! Recognises a reporter that the table lacks, by the shape of its name.

use super::{
    Candidate, MAX_SHORT_NAME_BYTES, MAX_UNLISTED_WORDS, NOT_REPORTERS, UNMISTAKABLE, is_after_apostrophe,
};
use crate::{
    Mark,
    citations::{
        locator::{Lead, SECTION_WORDS, is_year},
        names,
        title::has_series,
    },
    written::Written,
};

/// Parts of reporters' names that are ordinary words or letters too, and so prove nothing.
pub(crate) const REPORTER_PARTS: &[&str] = &[
    "a", "app", "c", "e", "ed", "f", "fed", "how", "l", "led", "n", "p", "pet", "r", "reg", "s", "so", "u",
    "w", "x",
];

impl Candidate<'_, '_> {
    /// Whether the word may be an abbreviation that no list has.
    fn is_short(&self, at: usize) -> bool {
        let word = &self.words[at];
        word.is_capitalised()
            && !word.is_one_of(NOT_REPORTERS)
            && self.words[at + 1].gap.starts_with('.')
            && (2..=MAX_SHORT_NAME_BYTES).contains(&word.text.len())
    }

    /// Between a volume and a page, abbreviations or a series are enough: `8 Johns. Ch. 119`.
    pub(super) fn is_like_a_reporter(&self) -> bool {
        let is_in_name = |&at: &usize| !self.words[at].marks.has(Mark::Aside);
        let name = self.name.start..self.name.start + self.name.clone().take_while(is_in_name).count();
        let words = &self.words[name.clone()];
        let fits = |word: &Written<'_>| {
            let is_known = word.is_one_of(UNMISTAKABLE) || word.is_one_of(REPORTER_PARTS);
            (word.is_capitalised() || has_series(word) || is_known || is_after_apostrophe(word))
                && word.follows_only(".'’&")
                && !word.is_one_of(SECTION_WORDS)
        };
        // A reporter's own name may follow in parentheses, which the rules for words mark as an aside.
        let has_own_name = name.end < self.name.end;
        let is_whole = name.start == 1
            && (1..=MAX_UNLISTED_WORDS).contains(&name.len())
            && words.iter().all(fits)
            && !words[0].gap.contains('&')
            && !(name.end..self.name.end).any(|at| is_in_name(&at))
            && (self.locator.lead != Lead::Comma || has_own_name);
        let has_ampersand = |at: usize| self.words[at].gap.contains('&');
        let is_abbreviated = |at: usize| self.is_dotted(at) && self.words[at].is_capitalised();
        is_whole
            && name
                .clone()
                .filter(|&at| has_ampersand(at))
                .all(|at| is_abbreviated(at - 1) && is_abbreviated(at))
            && (name.clone().all(|at| self.is_short(at))
                || name
                    .clone()
                    .any(|at| has_series(&self.words[at]) || self.is_telling(at) || has_ampersand(at))
                || (name.len() > 1 && words.iter().all(|word| word.is_one_of(REPORTER_PARTS)))
                || self.is_of_a_states_court())
    }

    /// Whether it is a year, and a court that begins with a state's letters: `2020 OK JUD ETH 1`.
    fn is_of_a_states_court(&self) -> bool {
        let state = &self.name()[0];
        let is_in_capitals = state.raw.len() == 2 && state.raw.bytes().all(|byte| byte.is_ascii_uppercase());
        is_year(&self.words[0].text) && is_in_capitals && names::name(&state.text).is_some()
    }
}
