//! The grammar of version 0.3.0, which knew citations by their shape alone, and no case names.
//!
//! A search under a hold of that version must give the answer that was cited, so nothing here may be corrected.

use super::{
    Citation, Item, Kind, Piece, Role,
    authority::{self, MAX_SHORT_NAME_BYTES, REPORTER_PARTS, UNMISTAKABLE},
    docket,
    locator::{LONG_PAGED, SECTION_WORDS, has_thousands, is_label, is_year, number_end, split_series},
};
use crate::{
    Mark,
    words::{EARLY_REPORTERS, is_abbreviation, nominative_end},
    written::Written,
};

/// The courts in states' citations by year and number, such as `2020 IL 124112`.
const NEUTRAL_COURTS: &[&str] =
    &["CO", "COA", "IL", "ME", "MT", "ND", "NMCA", "NMSC", "OK", "PA", "SD", "UT", "VT", "WI", "WY"];
/// Abbreviations that stand between numbers in prose.
const NOT_REPORTERS: &[&str] = &[
    "am", "apr", "art", "aug", "dec", "doc", "dr", "ex", "feb", "fig", "i", "ibid", "id", "jan", "jul",
    "july", "jun", "june", "mar", "march", "may", "mr", "mrs", "ms", "no", "nos", "nov", "oct", "para", "pm",
    "pp", "sec", "sep", "sept", "v", "vol", "vs",
];
const MAX_NAME_WORDS: usize = 6;

pub(super) fn find(words: &[Written<'_>]) -> Option<Citation> {
    docket::find(words)
        .or_else(|| reported(words))
        .or_else(|| named(words))
        .or_else(|| authority::section(words))
}

/// Whether only what can stand inside a citation parts the word from the one before.
fn continues(word: &Written<'_>) -> bool {
    !word.root && word.gap.chars().all(|sign| sign.is_whitespace() || ".'’§&".contains(sign))
}

/// Whether the word shows that the name that it is part of is a reporter's or a code's.
fn is_telling(word: &Written<'_>, next: &Written<'_>) -> bool {
    let is_dotted = next.gap.starts_with('.') || word.raw.contains('.');
    word.is_one_of(UNMISTAKABLE)
        || (word.is_capitalised()
            && is_abbreviation(word.raw)
            && !word.is_one_of(NOT_REPORTERS)
            && (is_dotted || word.text.len() > 1))
}

/// Whether the word may be a reporter's name that no list has.
fn is_short_name(word: &Written<'_>, next: &Written<'_>) -> bool {
    let is_abbreviated = next.gap.starts_with('.') && (2..=MAX_SHORT_NAME_BYTES).contains(&word.text.len());
    let is_early = EARLY_REPORTERS.iter().any(|&(name, ..)| word.is_one_of(&[name]));
    word.is_capitalised() && !word.is_one_of(NOT_REPORTERS) && (is_abbreviated || is_early)
}

/// Whether an `&` with this text on its two sides is inside a reporter's name, as in `12 I. & N. Dec. 866`.
pub(crate) fn joins_reporter(before: &str, after: &str) -> bool {
    let is_abbreviated = |word: &str| {
        word.strip_suffix('.').is_some_and(|letters| {
            letters.starts_with(char::is_uppercase) && letters.chars().all(char::is_alphabetic)
        })
    };
    let mut before = before.split_whitespace().rev();
    after.starts_with(char::is_whitespace)
        && before.next().is_some_and(is_abbreviated)
        && before.next().is_some_and(|volume| volume.ends_with(|last: char| last.is_ascii_digit()))
        && after.split_whitespace().next().is_some_and(is_abbreviated)
}

/// Whether the words are an appellate district between a citation's name and its page: `2020 IL App (1st) 123456`.
fn is_district(name: &str, inside: &str) -> bool {
    name == "app" && matches!(inside, "1st" | "2d" | "2nd" | "3d" | "3rd" | "4th" | "5th")
}

/// The place of the `)` that ends a district, a subsection or a reporter's own name, if the `(` at `open` begins one.
pub(crate) fn insert_end(query: &str, open: usize) -> Option<usize> {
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

/// The number of words in the parenthesis that follows the first of `words`, if it is part of a name.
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
        let fits = word.is_capitalised()
            || has_series(word)
            || word.is_one_of(UNMISTAKABLE)
            || word.is_one_of(REPORTER_PARTS);
        fits && continues(word) && !word.is_one_of(SECTION_WORDS)
    };
    let name = 1..1 + words[1..].iter().take(MAX_NAME_WORDS).take_while(in_name).count();
    if let Some(insert) = insert_length(&words[name.end - 1..]).filter(|_| !name.is_empty()) {
        let page = name.end + insert;
        return Some(Citation { kind: Kind::Report, length: number_end(words, page)?, name: 1..page });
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
    is_name.then_some(Citation { kind: Kind::Report, length, name })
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
    let is_code = words[number].marks.has(Mark::Section)
        && is_short(0)
        && words[..number].iter().all(Written::is_capitalised);
    let is_rule = number > 1
        && words[0].is_one_of(&["fed", "pub"])
        && (1..number).all(|at| is_short(at) || words[at].is_one_of(&["no"]));
    let holds_together = !words[0].root && words[1..=number].iter().all(continues);
    ((is_code || is_rule) && holds_together).then_some(Citation { kind: Kind::Law, length, name: 0..0 })
}

/// Adds the next pieces to the item, if they go with a citation of this kind.
pub(super) fn take_more(item: &mut Item, pieces: &[Piece<'_>], kind: Kind) -> bool {
    let at = item.pieces.end;
    let [next, rest @ ..] = &pieces[at..] else { return false };
    let is_parallel = matches!(next.role, Role::Citation(_)) && next.gap.contains(',');
    let joins_list =
        matches!(next.word, "and" | "or") && rest.first().is_some_and(|it| it.role == Role::LaterSection);
    item.pieces.end += if is_detail(pieces, at, kind) || joins_list {
        1
    } else if is_parallel || next.role == Role::LaterSection {
        item.citations.push(at);
        1
    } else {
        parenthesis_length(&pieces[at..]).unwrap_or(0)
    };
    item.pieces.end > at
}

/// Whether the piece at `at` is a further page, a footnote, a judge's initials or `et seq.`
fn is_detail(pieces: &[Piece<'_>], at: usize, kind: Kind) -> bool {
    let [before, piece] = [&pieces[at - 1], &pieces[at]];
    let is_note = |piece: &Piece<'_>| {
        let mut after = piece.text.chars().chain(piece.after.chars()).skip_while(char::is_ascii_lowercase);
        matches!(piece.word, "n" | "nn" | "fn")
            && after.find(|next| !matches!(next, '.' | ' ')).is_some_and(|next| next.is_ascii_digit())
    };
    let is_page =
        piece.starts_with_digit() && (piece.gap.contains(',') || before.word == "at" || is_note(before));
    let is_initials =
        !piece.gap.contains(char::is_whitespace) || piece.text.starts_with(&piece.word.to_ascii_uppercase());
    match piece.role {
        _ if is_note(piece) => true,
        Role::Incidental => {
            is_page || matches!(piece.word, "at" | "et" | "seq") || (kind == Kind::Docket && is_initials)
        }
        Role::Citation(Kind::Docket) => kind != Kind::Docket && is_page,
        _ => false,
    }
}

/// The length of the parenthesis that the pieces begin with, if it only says which court decided, when or how.
fn parenthesis_length(pieces: &[Piece<'_>]) -> Option<usize> {
    let [Piece { role: Role::Open, .. }, rest @ ..] = pieces else { return None };
    let close = rest.iter().position(|it| it.word.is_empty()).filter(|&at| rest[at].role == Role::Close)?;
    let inside = &rest[..close];
    let is_incidental = |piece: &Piece<'_>| piece.role == Role::Incidental;
    let words = Vec::from_iter(inside.iter().map(|piece| piece.word));
    let goes_with = inside.last().is_some_and(|last| is_incidental(last) && is_year(last.word))
        || inside.iter().all(is_incidental)
        || matches!(words[..], ["en", "banc"] | ["per", "curiam"]);
    goes_with.then_some(close + 2)
}
