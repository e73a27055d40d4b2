//! Recognises docket numbers by their shape.

use super::{Citation, Kind};
use crate::{Mark, written::Written};

/// The kinds of case in a federal docket number.
const CASE_TYPES: &[&str] =
    &["ap", "bk", "civ", "cr", "crim", "cv", "mc", "md", "mdl", "mj", "ml", "po", "sw", "vv"];

/// Splits `25cv00025` into its year, type and number.
pub(super) fn split_docket(word: &str) -> Option<[&str; 3]> {
    let is_digit = |character: char| character.is_ascii_digit();
    let (year, rest) = word.split_at(word.find(|next| !is_digit(next))?);
    let (kind, number) = rest.split_at(rest.find(is_digit)?);
    (!year.is_empty() && CASE_TYPES.contains(&kind) && number.chars().all(is_digit))
        .then_some([year, kind, number])
}

/// Makes a word of the initials that are written against a docket's number, as in `25-cv-00025ABC`.
pub(crate) fn part_initials(words: &mut Vec<Written<'_>>) {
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

/// `3:25-cv-00025`, `25cv25`, `CV-08-1234`, `08-1234`, `22A123`, `650025/2025` or `No. 5`, without a judge's initials.
pub(super) fn find(words: &[Written<'_>]) -> Option<Citation> {
    let found = |length, name| Some(Citation { kind: Kind::Docket, length, name });
    if words.first()?.marks.has(Mark::Section) {
        return None;
    }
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
