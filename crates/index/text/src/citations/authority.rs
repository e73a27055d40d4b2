//! Recognises the citation of a reporter, a code or a rule: perhaps a volume, then a name and a locator.
//!
//! No table of names is complete. So a name counts if it is listed, if it has the shape of a reporter's, or if it is
//! made as the names of codes are.

use std::ops::Range;

use super::{
    Citation, Kind,
    locator::{LARGE_DIVISIONS, Lead, Locator, SECTION_WORDS, is_year, number_end, split_series},
    names::{self, Book, Name},
};
use crate::{
    Mark,
    words::is_abbreviation,
    written::{Written, joined},
};

/// Words of reporters' names that show a citation in any case and without dots.
const UNMISTAKABLE: &[&str] = &[
    "alaska", "appx", "br", "cfr", "cranch", "ct", "dall", "fr", "frd", "fsupp", "idaho", "iowa", "lexis",
    "ne", "nlrb", "nw", "ohio", "sct", "se", "stat", "supp", "sw", "us", "usc", "usca", "uscs", "utah", "wl",
];
/// Parts of such names that are ordinary words or letters too, and so prove nothing.
const REPORTER_PARTS: &[&str] = &[
    "a", "app", "c", "e", "ed", "f", "fed", "how", "l", "led", "n", "p", "pet", "r", "reg", "s", "so", "u",
    "w", "x",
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
/// One of these says what kind of book a code or a set of rules is.
const CODE_NOUNS: &[&str] = &[
    "ann",
    "civ",
    "code",
    "codes",
    "const",
    "constitution",
    "crim",
    "evid",
    "law",
    "laws",
    "ordinance",
    "ordinances",
    "r",
    "reg",
    "regs",
    "regulations",
    "restatement",
    "rule",
    "rules",
    "stat",
    "stats",
    "statutes",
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
        word.text.bytes().take(2).any(|byte| byte.is_ascii_digit()) || word.is_one_of(LARGE_DIVISIONS)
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
    best.map(|(citation, _)| citation).or_else(|| rule(words))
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

/// Whether a word is in parentheses, given its gap and whether the word before it was.
fn is_enclosed(word: &Written<'_>, was_enclosed: bool) -> bool {
    let last_sign = word.gap.bytes().rfind(|sign| b"()[]".contains(sign));
    last_sign.map_or(was_enclosed, |sign| matches!(sign, b'(' | b'['))
}

/// Each place where a name that begins at `start` may end, which is not inside a parenthesis.
fn name_ends(words: &[Written<'_>], start: usize) -> impl Iterator<Item = usize> {
    let mut enclosed = false;
    let ends = (start..words.len() - 1).take(MAX_NAME_WORDS).map_while(move |at| {
        let word = &words[at];
        let is_nested = enclosed && word.gap.contains('(') && !word.gap.contains(')');
        enclosed = at > start && is_enclosed(word, enclosed);
        let is_joined = at == 0 || word.follows_only(if at == start { ".,-" } else { ".'’&,()[]-" });
        let is_word = enclosed || !word.starts_with_digit() || (at > start && has_series(word));
        let is_operator = matches!(word.raw, "AND" | "OR" | "NOT") && !words[at + 1].gap.starts_with('.');
        let fits = is_joined && !is_nested && is_word && !is_operator && !word.root && !word.is_unspaced();
        fits.then(|| (!is_enclosed(&words[at + 1], enclosed)).then_some(at + 1))
    });
    ends.flatten()
}

fn has_series(word: &Written<'_>) -> bool {
    split_series(&word.text).is_some()
}

/// The name's words that are, or that are not, in parentheses.
fn part<'a, 'q>(name: &'a [Written<'q>], in_parentheses: bool) -> impl Iterator<Item = &'a Written<'q>> {
    let mut enclosed = false;
    name.iter().enumerate().filter_map(move |(at, word)| {
        enclosed = at > 0 && is_enclosed(word, enclosed);
        (enclosed == in_parentheses).then_some(word)
    })
}

/// A name as the table knows it.
pub(super) struct Title {
    /// The folded words, without the series and without a publisher or an edition in parentheses.
    pub base: String,
    pub series: String,
    pub listed: Option<&'static Name>,
}

impl Title {
    pub fn of(name: &[Written<'_>]) -> Self {
        let whole = Self::of_words(joined(name));
        // A series or an appellate district in parentheses names another book: `46 F. (2d) 43`, `61 Ohio St. (n.s.) 494`.
        let is_needed =
            |word: &Written<'_>| has_series(word) || word.is_one_of(&["1st", "ns", "second", "third"]);
        let has_needless = part(name, true).next().is_some() && !part(name, true).all(is_needed);
        if whole.listed.is_none() && has_needless { Self::of_words(joined(part(name, false))) } else { whole }
    }

    fn of_words(words: String) -> Self {
        let (base, series) = split_series(&words).unwrap_or((&words, ""));
        let base = base.trim_end();
        Self { listed: names::name(base), base: base.to_owned(), series: series.to_owned() }
    }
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

    /// What the table says that the name is, unless the words are more likely prose. Many reporters are named for
    /// people, such as `Day` and `Story`.
    fn listed_book(&self) -> Option<Book> {
        let Title { base, series, listed } = Title::of(self.name());
        let listed = listed.or_else(|| names::name(&joined(part(self.name(), false))))?;
        let is_one_word = !base.contains(' ') && series.is_empty();
        let is_unmistakable = UNMISTAKABLE.contains(&base.as_str());
        let is_code = listed.book == Book::Code;
        let has_comma = self.locator.lead == Lead::Comma;
        if (is_one_word && NOT_REPORTERS.contains(&base.as_str()))
            || !part(self.name(), true).all(fits_a_title)
        {
            return None;
        }
        let is_clear_in_lower_case = is_unmistakable
            || !series.is_empty()
            || (listed.spellings.contains(&base)
                && (!is_one_word || if is_code { base.len() > 2 } else { self.has_dots() }));
        let is_written_as_name =
            self.is_capitalised() || (is_clear_in_lower_case && !has_comma && (is_code || self.has_volume()));
        let is_plain_word = !self.has_dots() && self.name()[0].raw.contains(char::is_lowercase);
        let is_date =
            self.ends_in_year() && (has_comma || (is_plain_word && !is_unmistakable && series.is_empty()));
        let fits_its_place = if self.has_volume() {
            let is_volume_apart = self.name()[0].gap.contains(',');
            (!is_volume_apart || (is_code && self.locator.is_signed && listed.spellings[0] == "usc"))
                && !(has_comma && is_year(&self.words[0].text))
        } else if is_code {
            !has_comma && (self.locator.is_signed || !is_unmistakable)
        } else {
            listed.book == Book::Unnumbered
                && !self.ends_in_year()
                && self.locator.lead != Lead::At
                && !self.words[self.locator.number].gap.contains('§')
        };
        (is_written_as_name && fits_its_place && !is_date).then_some(listed.book)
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

    /// Whether the word may be an abbreviation that no list has.
    fn is_short(&self, at: usize) -> bool {
        let word = &self.words[at];
        word.is_capitalised()
            && !word.is_one_of(NOT_REPORTERS)
            && self.words[at + 1].gap.starts_with('.')
            && (2..=MAX_SHORT_NAME_BYTES).contains(&word.text.len())
    }

    /// Between a volume and a page, abbreviations or a series are enough: `8 Johns. Ch. 119`.
    fn is_like_a_reporter(&self) -> bool {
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

    /// With no volume, an abbreviated name before a `§` is enough, and so is a name that says it is a code's.
    fn is_like_a_code(&self) -> bool {
        let name = self.name();
        // A state begins a name. So the first word of `Insurance Cal. Penal Code § 550` is no part of it.
        let has_later_state = (1..name.len()).any(|at| {
            name[at].is_capitalised()
                && names::is_state(&name[at].text)
                && !name[at - 1].is_one_of(&["of", "w", "west"])
                && !(name[at].is_one_of(&["us"]) && names::is_state(&name[0].text))
        });
        let is_abbreviated = self.words[self.name.end].marks.has(Mark::Section)
            && self.is_telling(0)
            && name.len() <= MAX_UNLISTED_WORDS
            && name.iter().all(Written::is_capitalised)
            && self.has_only(".'’§");
        is_abbreviated || (!has_later_state && self.names_a_code())
    }

    /// Whether the name is made as those of codes are: `Cal. Health & Safety Code`, `Restatement (Second) of Torts`.
    fn names_a_code(&self) -> bool {
        let name = self.name();
        let Some(noun) = name.iter().rposition(|word| word.is_one_of(CODE_NOUNS)) else { return false };
        let has_state = (1..name.len().min(3)).any(|length| names::is_state(&joined(&name[..length])));
        let has_authority = has_state || name[0].is_one_of(&["fed", "model", "restatement"]);
        let is_known = |word: &Written<'_>| names::is_in_vocabulary(&word.text) || word.is_one_of(CODE_NOUNS);
        let is_written_as_name = if self.is_capitalised() {
            is_known(&name[0]) && !name[0].is_one_of(SMALL_WORDS) && !name[0].is_one_of(&["an", "i"])
        } else if name[0].is_one_of(&["restatement"]) {
            self.locator.is_signed && name.iter().any(|word| word.is_one_of(&["of"]))
        } else {
            // Without its dot, Oregon's `or` is the ordinary word.
            let is_ordinary = name[0].is_one_of(&["or", "me"]) && !self.is_dotted(0);
            has_authority && !is_ordinary && name.iter().all(is_known)
        };
        let signs_fit = (1..name.len()).all(|at| {
            name[at].follows_only(".'’()")
                || (name[at].follows_only(".&") && !names::is_state(&name[at - 1].text) && at <= noun)
                || (name[at].follows_only(".,)") && name[at - 1].is_one_of(&["ann", "code", "restatement"]))
        });
        // `Texas law` and `Federal Rule` name no book.
        let is_vague = name[noun].is_one_of(&["law", "rule", "rules"])
            && name.len() <= 2 + usize::from(name[0].is_one_of(&["new", "north", "south"]))
            && (has_state || !self.locator.is_signed || name[0].is_one_of(&["federal"]));
        let is_located = match self.locator.lead {
            Lead::Sign => true,
            Lead::Division => self.locator.is_signed || self.has_dots(),
            Lead::Nothing => {
                !self.ends_in_year()
                    && !self.words[self.name.end].is_attached()
                    && (self.has_dots() || has_authority || name[noun].is_one_of(&["code"]))
                    && name.iter().all(is_known)
            }
            Lead::Comma | Lead::At => false,
        };
        let ends_well =
            !name[name.len() - 1].is_one_of(SMALL_WORDS) || self.words[self.name.end].gap.contains(')');
        let is_long_enough = name.len() > 1 || name[0].is_one_of(&["const"]);
        is_long_enough && is_written_as_name && signs_fit && ends_well && is_located && !is_vague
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
