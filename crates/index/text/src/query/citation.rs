//! Recognises citations and docket numbers by their shape, so that no list of reporters has to be complete.

use std::ops::Range;

use super::terms::Written;
use crate::{
    Mark,
    words::{EARLY_REPORTERS, is_abbreviation, nominative_end},
};

/// Names of reporters and codes that count in any case and without dots.
const REPORTERS: &[&str] = &[
    "alaska", "appx", "br", "cfr", "cranch", "ct", "dall", "fr", "frd", "fsupp", "idaho", "iowa", "lexis",
    "ne", "nlrb", "nw", "ohio", "sct", "se", "stat", "supp", "sw", "us", "usc", "usca", "uscs", "utah", "wl",
];
/// The courts in states' citations by year and number, such as `2020 IL 124112`. They count only in capitals.
const NEUTRAL_COURTS: &[&str] =
    &["CO", "COA", "IL", "ME", "MT", "ND", "NMCA", "NMSC", "OK", "PA", "SD", "UT", "VT", "WI", "WY"];
/// The last words of the names of publications whose page numbers have a comma, as in `85 Fed. Reg. 12,345`.
pub(super) const LONG_PAGED: &[&str] = &["fr", "rec", "reg"];
/// Parts of such names that are ordinary words or letters too, and so prove nothing.
const REPORTER_PARTS: &[&str] = &[
    "a", "app", "c", "e", "ed", "f", "fed", "how", "l", "led", "n", "p", "pet", "r", "reg", "s", "so", "u",
    "w", "x",
];
/// Abbreviations that stand between numbers in prose.
const NOT_REPORTERS: &[&str] = &[
    "am", "apr", "art", "aug", "dec", "doc", "dr", "ex", "feb", "fig", "i", "ibid", "id", "jan", "jul",
    "july", "jun", "june", "mar", "march", "may", "mr", "mrs", "ms", "no", "nos", "nov", "oct", "para", "pm",
    "pp", "sec", "sep", "sept", "v", "vol", "vs",
];
/// The kinds of case in a federal docket number.
const CASE_TYPES: &[&str] =
    &["ap", "bk", "civ", "cr", "crim", "cv", "mc", "md", "mdl", "mj", "ml", "po", "sw", "vv"];
/// Words that introduce a citation or a docket number.
pub(super) const LEADS: &[&str] = &[
    "action", "appeal", "ca", "case", "cause", "index", "civ", "civil", "crim", "criminal", "dkt", "docket",
    "no", "nos", "number", "rule", "sec", "section", "see", "title",
];
/// Those that introduce a report, a code or a rule.
pub(super) const AUTHORITY_LEADS: &[&str] = &["rule", "sec", "section", "see", "title"];
pub(super) const SECTION_WORDS: &[&str] = &["sec", "secs", "section", "sections"];
/// The longest names, such as `U.S. Code Cong. & Admin. News`, have about this many words.
const MAX_NAME_WORDS: usize = 6;
/// A longer word before a dot more likely ends a sentence than abbreviates a reporter.
const MAX_SHORT_NAME_BYTES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Authority,
    Docket,
}

pub(super) struct Citation {
    pub kind: Kind,
    /// Its number of words.
    pub length: usize,
    /// The words that texts spell in several ways: a reporter's name, or a docket's year, type and number.
    pub variable: Range<usize>,
}

/// The citation or docket number that `words` begin with.
pub(super) fn find(words: &[Written<'_>]) -> Option<Citation> {
    docket(words).or_else(|| reported(words)).or_else(|| named(words)).or_else(|| section(words))
}

/// If `words` begin with a later section of a list, its length and its whole citation. `first` is the list's first.
pub(super) fn later_section<'q>(
    first: &[Written<'q>],
    words: &[Written<'q>],
) -> Option<(usize, Vec<Written<'q>>)> {
    let length = number_end(words, 0).filter(|_| words[0].marks.has(Mark::LaterSection))?;
    let place = first.iter().position(|word| word.marks.has(Mark::FirstSection))?;
    let mut whole = [&first[..place], &words[..length]].concat();
    (whole[place].gap, whole[place].marks) = (first[place].gap, first[place].marks);
    Some((length, whole))
}

/// Whether a word may go with a citation. `cited` is the kind of the last one before it.
pub(super) fn goes_with(cited: Option<Kind>, word: &Written<'_>) -> bool {
    let is_initials = word.text.len() <= 4
        && (word.text.len() <= 3
            || word.is_attached()
            || word.raw.bytes().all(|byte| byte.is_ascii_uppercase()));
    let is_detail = word.starts_with_digit()
        || is_abbreviation(word.raw)
        || word.is_one_of(&["and", "at", "cir", "et", "or", "seq"]);
    word.is_one_of(LEADS)
        || (!word.root && cited.is_some_and(|kind| is_detail || (kind == Kind::Docket && is_initials)))
}

/// Splits `f3d` into `f` and `3d`. The first part may be empty.
pub(super) fn split_series(word: &str) -> Option<(&str, &str)> {
    let (name, series) = word.split_at(word.find(|next: char| next.is_ascii_digit())?);
    matches!(&series[1..], "d" | "nd" | "rd" | "th").then_some((name, series))
}

/// Splits `25cv00025` into its year, type and number.
pub(super) fn split_docket(word: &str) -> Option<[&str; 3]> {
    let is_digit = |character: char| character.is_ascii_digit();
    let (year, rest) = word.split_at(word.find(|next| !is_digit(next))?);
    let (kind, number) = rest.split_at(rest.find(is_digit)?);
    (!year.is_empty() && CASE_TYPES.contains(&kind) && number.chars().all(is_digit))
        .then_some([year, kind, number])
}

/// Makes a word of the initials that are written against a docket's number, as in `25-cv-00025ABC`.
pub(super) fn part_initials(words: &mut Vec<Written<'_>>) {
    for at in (2..words.len()).rev() {
        let word = &words[at];
        let digits = word.raw.bytes().take_while(u8::is_ascii_digit).count();
        let (number, initials) = word.raw.split_at(digits);
        let are_initials =
            (2..=4).contains(&initials.len()) && initials.bytes().all(|byte| byte.is_ascii_alphabetic());
        if digits > 0
            && are_initials
            && !word.root
            && words[at - 2].is_number()
            && words[at - 1].is_one_of(CASE_TYPES)
        {
            let (start, end) = (word.place.start, word.place.end);
            let parts = [
                Written { text: number.to_owned(), raw: number, place: start..start + digits, ..*word },
                Written {
                    text: initials.to_ascii_lowercase(),
                    raw: initials,
                    gap: "-",
                    place: start + digits..end,
                    ..*word
                },
            ];
            words.splice(at..=at, parts);
        }
    }
}

/// The end of the number that begins at `start`, with all that is attached to it, as in `2000e-2(a)`.
fn number_end(words: &[Written<'_>], start: usize) -> Option<usize> {
    words.get(start).filter(|word| word.starts_with_digit())?;
    let parts = words[start + 1..].iter().take_while(|word| {
        word.is_attached() && !word.gap.contains([',', ';']) && !word.marks.has(Mark::LaterSection)
    });
    let end = start + 1 + parts.count();
    words[start..end].iter().all(|word| !word.root && !word.is_unspaced()).then_some(end)
}

fn is_capitalised(word: &Written<'_>) -> bool {
    word.raw.starts_with(|first: char| first.is_ascii_uppercase())
}

/// Whether only what can stand inside a citation parts the word from the one before.
fn continues(word: &Written<'_>) -> bool {
    !word.root && word.gap.chars().all(|sign| sign.is_whitespace() || ".'’§&".contains(sign))
}

/// Whether the word shows that the name that it is part of is a reporter's or a code's.
fn is_telling(word: &Written<'_>, next: &Written<'_>) -> bool {
    let is_dotted = next.gap.starts_with('.') || word.raw.contains('.');
    word.is_one_of(REPORTERS)
        || (is_capitalised(word)
            && is_abbreviation(word.raw)
            && !word.is_one_of(NOT_REPORTERS)
            && (is_dotted || word.text.len() > 1))
}

/// Whether the word may be a reporter's name that no list has. That counts only between a volume and a page.
fn is_short_name(word: &Written<'_>, next: &Written<'_>) -> bool {
    let is_abbreviated = next.gap.starts_with('.') && (2..=MAX_SHORT_NAME_BYTES).contains(&word.text.len());
    let is_early = EARLY_REPORTERS.iter().any(|&(name, ..)| word.is_one_of(&[name]));
    is_capitalised(word) && !word.is_one_of(NOT_REPORTERS) && (is_abbreviated || is_early)
}

/// Whether an `&` with this text on its two sides is inside a reporter's name, as in `12 I. & N. Dec. 866`.
pub(super) fn joins_reporter(before: &str, after: &str) -> bool {
    let is_abbreviated = |word: &str| {
        word.strip_suffix('.').is_some_and(|letters| {
            letters.starts_with(char::is_uppercase) && letters.chars().all(char::is_alphabetic)
        })
    };
    let mut before = before.split_whitespace().rev();
    before.next().is_some_and(is_abbreviated)
        && before.next().is_some_and(|volume| volume.ends_with(|last: char| last.is_ascii_digit()))
        && after.split_whitespace().next().is_some_and(is_abbreviated)
}

/// Whether the text may name a subsection: `b`, `12` or `iii`.
pub(super) fn is_label(text: &str) -> bool {
    let is_all =
        |most: usize, fits: fn(u8) -> bool| (1..=most).contains(&text.len()) && text.bytes().all(fits);
    is_all(1, |byte| byte.is_ascii_alphabetic())
        || is_all(2, |byte| byte.is_ascii_digit())
        || is_all(4, |byte| b"ivx".contains(&byte))
}

/// Whether the words begin with a number such as `12,345`.
pub(super) fn has_thousands(words: &[Written<'_>]) -> bool {
    matches!(words, [high, low, ..]
        if high.is_number() && high.text.len() <= 3 && low.is_number() && low.text.len() == 3 && low.gap == ",")
}

/// Whether the words are an appellate district between a citation's name and its page: `2020 IL App (1st) 123456`.
fn is_district(name: &str, inside: &str) -> bool {
    name == "app" && matches!(inside, "1st" | "2d" | "2nd" | "3d" | "3rd" | "4th" | "5th")
}

/// The place of the `)` that ends a district, a subsection or a reporter's own name, if the `(` at `open` begins one and not a group.
pub(super) fn insert_end(query: &str, open: usize) -> Option<usize> {
    const NEARBY_BYTES: usize = 24;
    nominative_end(query, open).or_else(|| {
        let close = open + query[open..].bytes().take(NEARBY_BYTES).position(|byte| byte == b')')?;
        let before = &query[query.floor_char_boundary(open.saturating_sub(NEARBY_BYTES))..open];
        let follows_section =
            before.trim_end().ends_with(|last: char| last.is_ascii_alphanumeric() || last == ')');
        if follows_section && is_label(&query[open + 1..close]) {
            return Some(close);
        }
        let before = crate::words(before);
        let has_page = query[close + 1..].trim_start().starts_with(|first: char| first.is_ascii_digit());
        (has_page && is_district(before.last()?, &crate::words(&query[open..close]).join(" ")))
            .then_some(close)
    })
}

/// The number of words in the insert that follows the first of `words`, if one does.
fn insert_length(words: &[Written<'_>]) -> Option<usize> {
    let first = words.get(1).filter(|first| first.gap.ends_with('('))?;
    let length = 1 + words[2..].iter().take(MAX_NAME_WORDS).position(|next| next.gap.contains(')'))?;
    let is_insert = first.marks.has(Mark::Aside) || (length == 1 && is_district(&words[0].text, &first.text));
    (is_insert && words[1..=length].iter().all(|word| !word.root)).then_some(length)
}

/// A volume, a name and a page or section: `410 U.S. 113`, `42 U.S.C. § 1983`, `2019 WL 123456`.
fn reported(words: &[Written<'_>]) -> Option<Citation> {
    words.first().filter(|volume| volume.is_number() && volume.text.len() <= 4)?;
    let has_series = |word: &Written<'_>| split_series(&word.text).is_some();
    let in_name = |word: &&Written<'_>| {
        let fits = is_capitalised(word)
            || has_series(word)
            || word.is_one_of(REPORTERS)
            || word.is_one_of(REPORTER_PARTS);
        fits && continues(word) && !word.is_one_of(SECTION_WORDS)
    };
    let name = 1..1 + words[1..].iter().take(MAX_NAME_WORDS).take_while(in_name).count();
    if let Some(insert) = insert_length(&words[name.end - 1..]).filter(|_| !name.is_empty()) {
        let page = name.end + insert;
        return Some(Citation { kind: Kind::Authority, length: number_end(words, page)?, variable: 1..page });
    }
    let page = name.end + usize::from(words.get(name.end)?.is_one_of(SECTION_WORDS));
    let mut length = number_end(words, page).filter(|_| continues(&words[page]))?;
    if words[page - 1].is_one_of(LONG_PAGED) && has_thousands(&words[page..]) {
        length = page + 2;
    }
    let is_neutral = words[0].text.len() == 4 && NEUTRAL_COURTS.contains(&words[1].raw);
    let is_name = !words[1].starts_with_digit()
        && (is_neutral
            || (!name.is_empty() && name.clone().all(|at| is_short_name(&words[at], &words[at + 1])))
            || (name.len() > 1 && words[2].marks.has(Mark::Ampersand))
            || name.clone().any(|at| has_series(&words[at]) || is_telling(&words[at], &words[at + 1]))
            || (name.len() > 1 && words[name.clone()].iter().all(|word| word.is_one_of(REPORTER_PARTS))));
    is_name.then_some(Citation { kind: Kind::Authority, length, variable: name })
}

/// An abbreviated name and a number: `Fed. R. Civ. P. 12(b)`, `Cal. Penal Code § 187`, `Pub. L. No. 111-148`.
fn named(words: &[Written<'_>]) -> Option<Citation> {
    let is_short = |at: usize| {
        is_telling(&words[at], &words[at + 1])
            || words[at].is_one_of(&["fed", "r", "p", "civ", "crim", "evid", "pub", "l"])
    };
    let number =
        words.iter().take(MAX_NAME_WORDS + 1).position(Written::starts_with_digit).filter(|&at| at > 0)?;
    let length = number_end(words, number)?;
    let is_code =
        words[number].marks.has(Mark::Section) && is_short(0) && words[..number].iter().all(is_capitalised);
    let is_rule = number > 1
        && words[0].is_one_of(&["fed", "pub"])
        && (1..number).all(|at| is_short(at) || words[at].is_one_of(&["no"]));
    let holds_together = !words[0].root && words[1..=number].iter().all(continues);
    ((is_code || is_rule) && holds_together).then_some(Citation {
        kind: Kind::Authority,
        length,
        variable: 0..0,
    })
}

/// A section alone: `§ 1983`, `12(b)(6)`.
fn section(words: &[Written<'_>]) -> Option<Citation> {
    let length = number_end(words, 0)?;
    let is_section = words[0].marks.has(Mark::Section) || words[1..length].iter().any(|part| part.gap == "(");
    is_section.then_some(Citation { kind: Kind::Authority, length, variable: 0..0 })
}

/// `3:25-cv-00025`, `25cv25`, `CV-08-1234`, `08-1234`, `22A123`, `650025/2025` or `No. 5`, without a judge's initials.
fn docket(words: &[Written<'_>]) -> Option<Citation> {
    let found = |length, variable| Some(Citation { kind: Kind::Docket, length, variable });
    let is_dashed = |word: &Written<'_>| matches!(word.gap, "-" | "‐" | "‑" | "–" | "—" | "−");
    let has_office = matches!(words, [office, year, ..] if office.is_number() && year.gap == ":");
    let start = usize::from(has_office);
    match &words[start..] {
        [fused, ..] if !fused.root && split_docket(&fused.text).is_some() => {
            return found(start + 1, start..start + 1);
        }
        [year, kind, number, ..]
            if year.is_number()
                && number.is_number()
                && kind.is_one_of(CASE_TYPES)
                && (has_office
                    || kind.is_one_of(&["cv", "cr", "civ"])
                    || (is_dashed(kind) && is_dashed(number))) =>
        {
            return found(start + 3, start..start + 3);
        }
        [number, year, rest @ ..]
            if !has_office
                && number.is_number()
                && number.text.len() > 4
                && year.is_number()
                && year.gap == "/"
                && rest.first().is_none_or(|next| !next.is_attached()) =>
        {
            return found(2, 0..0);
        }
        [lead, number, rest @ ..]
            if !has_office
                && lead.is_one_of(&["no"])
                && number.is_number()
                && number.gap.starts_with('.')
                && rest.first().is_none_or(|next| !next.is_attached()) =>
        {
            return found(2, 0..0);
        }
        _ => {}
    }
    // Other courts' numbers are parts joined by dashes. Letters after the last number are a judge's initials.
    let parts = 1 + words.get(start + 1..)?.iter().take_while(|word| is_dashed(word)).count();
    let parts = &words[start..start + parts];
    let parts = &parts[..=parts.iter().rposition(Written::starts_with_digit)?];
    // A few letters may be written against the year, as in `IPR2025-00025`.
    let is_numbered = |word: &Written<'_>| {
        let year = word.text.trim_start_matches(|next: char| next.is_ascii_alphabetic());
        let has_year = year.len() == 4 && year.bytes().all(|byte| byte.is_ascii_digit());
        word.starts_with_digit() || (!word.root && has_year && word.text.len() <= 8)
    };
    let is_part = |word: &Written<'_>| {
        is_numbered(word) || (!word.root && word.text.len() <= 4 && word.text.is_ascii())
    };
    let is_application = |word: &Written<'_>| {
        let (term, number) = word.text.split_once(['a', 'm', 'o']).unwrap_or_default();
        term.len() == 2
            && !number.is_empty()
            && term.bytes().chain(number.bytes()).all(|byte| byte.is_ascii_digit())
    };
    let is_docket = match parts {
        [one] => is_application(one),
        _ => parts.iter().all(is_part) && parts.iter().filter(|word| is_numbered(word)).count() > 1,
    };
    // What else is attached makes it something else, such as the section `2000e-2(a)`.
    let length = start + parts.len();
    let ends = words.get(length).is_none_or(|next| {
        !next.is_attached() || is_dashed(next) || next.text.len() > 1 && !next.is_number()
    });
    if is_docket && ends { found(length, 0..0) } else { None }
}
