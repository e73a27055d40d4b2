//! Finds the title of a federal code that follows its sections, as statutes write it: `section 922(g) of title 18`.

use super::{lines::leading_digits, lists::word_end, pages::skip_printed};

/// The United States Code has no more titles, nor has the Code of Federal Regulations.
const LAST_TITLE: u8 = 54;
/// How their names begin.
const NAMES: &[&str] = &[
    "united states code",
    "u. s. c",
    "u.s.c",
    "u.s.c.a",
    "u. s. code",
    "u.s. code",
    "usc",
    "usca",
    "judicial code",
    "criminal code of the united states",
];
const REGULATIONS: &[&str] = &["code of federal regulations", "c.f.r", "cfr"];

pub(super) struct Title {
    /// Where its number starts.
    pub start: usize,
    /// Whether it is of the Code of Federal Regulations, if the text names its code.
    pub is_of_regulations: Option<bool>,
}

/// The end of one of `names` at `at`, whatever space parts its words.
fn name_end(text: &str, at: usize, names: &[&str]) -> Option<usize> {
    names.iter().find_map(|name| {
        name.split(' ').try_fold(at, |at, word| {
            let at = skip_printed(text, at);
            let is_there = text.get(at..at + word.len())?.eq_ignore_ascii_case(word);
            is_there.then_some(at + word.len())
        })
    })
}

/// The federal code's title, if one follows the sections that end at `end`.
///
/// A title with no code's name counts after `of`, since Congress writes it so and few states do.
pub(super) fn after_sections(text: &str, end: usize) -> Option<Title> {
    let skip = |at: usize, words: &[&str]| word_end(text, at, words).map(|end| skip_printed(text, end));
    let next = skip_printed(text, end);
    if !text[next..].starts_with([',', 'o', 'O']) {
        return None;
    }
    let next = skip(next, &[","]).unwrap_or(next);
    let after_of = skip(next, &["of"]);
    let number = skip(after_of.unwrap_or(next), &["title", "tit."])?;
    let digits = leading_digits(&text[number..]);
    let is_title = text[number..number + digits].parse().is_ok_and(|title: u8| title <= LAST_TITLE);
    if !is_title || text[number + digits..].starts_with(|next: char| next.is_alphanumeric() || next == '-') {
        return None;
    }
    let after = skip_printed(text, number + digits);
    let after = skip(after, &[","]).unwrap_or(after);
    let name = skip(after, &["of"]).map_or(after, |at| skip(at, &["the"]).unwrap_or(at));
    let regulations = name_end(text, name, REGULATIONS);
    let named = regulations.or_else(|| name_end(text, name, NAMES));
    let is_federal = match named {
        Some(end) => {
            let rest = text[end..].trim_start_matches(['.', ',', ' ']);
            !rest.starts_with("App")
        }
        None => {
            let is_capitalised = text[name..].starts_with(|first: char| first.is_ascii_uppercase());
            after_of.is_some() && !is_capitalised && word_end(text, name, &["this", "said"]).is_none()
        }
    };
    is_federal.then_some(Title { start: number, is_of_regulations: named.map(|_| regulations.is_some()) })
}
