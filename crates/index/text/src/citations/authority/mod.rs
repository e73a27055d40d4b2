//! Recognises the citation of a reporter, a code or a rule: perhaps a volume, then a name and a locator.
//!
//! No table of names is complete. So a name counts if it is listed, if it has the shape of a reporter's, or if it is
//! made as the names of codes are.

mod code;
mod listed;
mod reporter;

use std::ops::Range;

pub(crate) use code::is_party_and_section;

use super::{
    Citation, Kind,
    locator::{LARGE_DIVISIONS, Lead, Locator, NOTES, PREAMBLE, is_year, number_end},
    names::Book,
    spellings,
    title::{Title, has_series, is_enclosed},
};
use crate::{Mark, words::is_abbreviation, written::Written};

/// Words of reporters' names that show a citation in any case and without dots.
pub(super) const UNMISTAKABLE: &[&str] = &[
    "alaska", "appx", "br", "cfr", "cranch", "ct", "dall", "fr", "frd", "fsupp", "idaho", "iowa", "lexis",
    "ne", "nlrb", "nw", "ohio", "sct", "se", "stat", "supp", "sw", "us", "usc", "usca", "uscs", "utah", "wl",
];
/// Words that stand between numbers in prose.
pub(super) const NOT_REPORTERS: &[&str] = &[
    "am",
    "apr",
    "april",
    "art",
    "aug",
    "august",
    "dec",
    "december",
    "doc",
    "dr",
    "ex",
    "feb",
    "february",
    "fig",
    "i",
    "ibid",
    "id",
    "jan",
    "january",
    "jul",
    "july",
    "jun",
    "june",
    "mar",
    "march",
    "may",
    "mr",
    "mrs",
    "ms",
    "no",
    "nos",
    "nov",
    "november",
    "oct",
    "october",
    "para",
    "pm",
    "pp",
    "sec",
    "sep",
    "sept",
    "september",
    "v",
    "vol",
    "vs",
];
/// The words that a name may have in lower case.
const SMALL_WORDS: &[&str] = &["and", "ed", "for", "of", "on", "the"];
/// The longest names, such as `N.H. Rev. Stat. Ann. Adv. Legis. Serv. (West)`, have about this many words.
const MAX_NAME_WORDS: usize = 9;
/// A name that no table has is believed up to this many words.
const MAX_UNLISTED_WORDS: usize = 6;
/// A longer word before a dot more likely ends a sentence than abbreviates a reporter.
pub(super) const MAX_SHORT_NAME_BYTES: usize = 5;

/// The longest citation that `words` begin with.
pub(super) fn find(words: &[Written<'_>]) -> Option<Citation> {
    let may_locate = |word: &Written<'_>| {
        word.text.bytes().take(2).any(|byte| byte.is_ascii_digit())
            || word.is_one_of(LARGE_DIVISIONS)
            || word.is_one_of(PREAMBLE)
    };
    let start = volume_end(words)?;
    if !words[start..].iter().skip(1).take(MAX_NAME_WORDS + 2).any(may_locate) {
        return None;
    }
    let readings = name_ends(words, start).filter_map(|end| {
        let locator = Locator::read(words, end)?;
        let length = locator.end;
        let (kind, is_listed) = Candidate { words, name: start..end, locator }.judge()?;
        Some((Citation { kind, length, name: start..end }, is_listed))
    });
    let best = readings.max_by_key(|(citation, is_listed)| (citation.length, *is_listed));
    best.map(|(citation, _)| with_note(words, citation)).or_else(|| rule(words))
}

/// Takes in the `note` of `8 U.S.C. § 1101 note`, which is another law than that section. In `§ 1983 note holder` it stays out.
fn with_note(words: &[Written<'_>], citation: Citation) -> Citation {
    let [note, after @ ..] = &words[citation.length..] else { return citation };
    let is_note = note.is_one_of(NOTES)
        && note.follows_only(",()")
        && after.first().is_none_or(|next| {
            !next.follows_only("") && !next.starts_with_digit() || next.gap.contains([',', ';'])
        })
        && spellings::is_federal_code(&words[citation.name.clone()]);
    Citation { length: citation.length + usize::from(is_note), ..citation }
}

/// A section alone: `§ 1983`, `12(b)(6)`.
pub(super) fn section(words: &[Written<'_>]) -> Option<Citation> {
    let length = number_end(words, 0)?;
    let is_section = words[0].marks.has(Mark::Section) || words[1..length].iter().any(|part| part.gap == "(");
    is_section.then_some(Citation { kind: Kind::Law, length, name: 0..0 })
}

/// A rule alone: `Rule 11`. In `Rule 12(b)` the number is a citation by itself, and finds more without the word.
fn rule(words: &[Written<'_>]) -> Option<Citation> {
    let length = number_end(words, 1).filter(|_| words[0].is_one_of(&["rule"]))?;
    let is_rule = words[1].follows_only("") && !is_year(&words[1].text) && super::find(&words[1..]).is_none();
    is_rule.then_some(Citation { kind: Kind::Law, length, name: 0..0 })
}

/// The number of words in the volume, as in `410`, `17A` or `1982-1`. It is 0 if the first word is no number.
fn volume_end(words: &[Written<'_>]) -> Option<usize> {
    let [first, second, ..] = words else { return None };
    if !first.starts_with_digit() {
        return Some(0);
    }
    // The circuit of `9th Cir. R. 36` stands where a volume does.
    if second.is_one_of(&["cir"]) && words.get(2).is_some_and(|rules| rules.is_one_of(&["r", "rule"])) {
        return Some(1);
    }
    let digits = first.raw.strip_suffix(|last: char| last.is_ascii_uppercase()).unwrap_or(&first.text);
    let is_volume = digits.len() <= 4 && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_volume.then_some(1 + usize::from(second.is_number() && second.gap == "-" && !first.gap.contains('§')))
}

/// Each place where a name that begins at `start` may end, which is not inside a parenthesis.
fn name_ends(words: &[Written<'_>], start: usize) -> impl Iterator<Item = usize> {
    let mut enclosed = false;
    let ends = (start..words.len() - 1).take(MAX_NAME_WORDS).map_while(move |at| {
        let word = &words[at];
        let is_nested = enclosed && word.gap.contains('(') && !word.gap.contains(')');
        enclosed = at > start && is_enclosed(word, enclosed);
        let is_joined = at == 0 || word.follows_only(if at == start { ".,-" } else { ".'’&,:()[]-" });
        let is_word = enclosed || !word.starts_with_digit() || (at > start && has_series(word));
        let is_operator = matches!(word.raw, "AND" | "OR" | "NOT") && !words[at + 1].gap.starts_with('.');
        let fits = is_joined && !is_nested && is_word && !is_operator && !word.root && !word.is_unspaced();
        fits.then(|| (!is_enclosed(&words[at + 1], enclosed)).then_some(at + 1))
    });
    ends.flatten()
}

/// Words that have a citation's form. Whether they are one depends on the name.
struct Candidate<'a, 'q> {
    words: &'a [Written<'q>],
    name: Range<usize>,
    locator: Locator,
}

impl<'q> Candidate<'_, 'q> {
    fn name(&self) -> &[Written<'q>] {
        &self.words[self.name.clone()]
    }

    fn has_volume(&self) -> bool {
        self.name.start > 0
    }

    fn is_dotted(&self, at: usize) -> bool {
        self.words[at + 1].gap.starts_with('.') || self.words[at].raw.contains('.')
    }

    fn has_dots(&self) -> bool {
        self.name.clone().any(|at| self.is_dotted(at))
    }

    /// Whether only spaces and these signs part its words, up to the locator.
    fn has_only(&self, signs: &str) -> bool {
        self.words[1..=self.name.end].iter().all(|word| word.follows_only(signs))
    }

    /// Whether the number may well be a year, as in `Texas Laws 2010`.
    fn ends_in_year(&self) -> bool {
        let Locator { lead, number, end, .. } = self.locator;
        matches!(lead, Lead::Nothing | Lead::Comma) && end == number + 1 && is_year(&self.words[number].text)
    }

    /// Whether the name has capitals as a title does.
    fn is_capitalised(&self) -> bool {
        self.name()[0].is_capitalised() && self.name().iter().all(fits_a_title)
    }

    /// The kind of the citation, if it is one, and whether its name is listed.
    fn judge(&self) -> Option<(Kind, bool)> {
        // A state's own form has dashes after the year: `2017-Ohio-2951`.
        let is_dashed = self.words[self.name.start].gap.contains('-') && is_year(&self.words[0].text);
        if !self.words[self.name.end].follows_only(if is_dashed { "-" } else { ".'’,§¶)]" })
            || (self.has_volume() && !is_dashed && self.words[self.name.start].gap.contains('-'))
        {
            return None;
        }
        let book = self.listed_book();
        let is_citation = book.is_some()
            || if self.has_volume() { self.is_like_a_reporter() } else { self.is_like_a_code() };
        // In `Acme Corp. v. U.S. 410 U.S. 113`, the first number is the volume of the citation that follows.
        let may_be_volume =
            self.locator.lead == Lead::Comma || (self.locator.lead == Lead::Nothing && !self.has_volume());
        if !is_citation || (may_be_volume && begins_with_volume(&self.words[self.locator.number..])) {
            return None;
        }
        let is_law = book.map_or(!self.has_volume() || self.locator.is_signed, |book| book == Book::Code);
        Some((if is_law { Kind::Law } else { Kind::Report }, book.is_some()))
    }

    /// Whether the word shows that the name that it is part of is a reporter's or a code's.
    fn is_telling(&self, at: usize) -> bool {
        let word = &self.words[at];
        word.is_one_of(UNMISTAKABLE)
            || (word.is_capitalised()
                && is_abbreviation(word.raw)
                && !word.is_one_of(NOT_REPORTERS)
                && (self.is_dotted(at) || word.text.len() > 1))
    }
}

/// Whether the words begin with a volume and a listed name. It does not read on, so a chain of citations takes linear time.
fn begins_with_volume(words: &[Written<'_>]) -> bool {
    let Some(start) = volume_end(words).filter(|&start| start > 0) else { return false };
    name_ends(words, start).any(|end| {
        words[start].follows_only("")
            && Locator::read(words, end).is_some()
            && Title::of(&words[start..end]).listed.is_some()
    })
}

/// Whether the word is the end of an abbreviation such as `Gov't`.
fn is_after_apostrophe(word: &Written<'_>) -> bool {
    matches!(word.gap, "'" | "’")
}

fn fits_a_title(word: &Written<'_>) -> bool {
    word.is_capitalised()
        || word.starts_with_digit()
        || word.is_one_of(SMALL_WORDS)
        || is_after_apostrophe(word)
        || word.raw.contains('.')
        || word.marks.has(Mark::Aside)
}
