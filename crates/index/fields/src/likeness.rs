//! Stored texts that are not the value which a seal names, but that a person would take for it.

use std::borrow::Cow;

use tidemark_core::spelling::{is_digits, is_numeral};

const DASHES: [char; 5] = ['‐', '‑', '–', '—', '−'];

/// The value without what a spreadsheet, a data frame or a word processor adds: `1,539` and `1539.0` become `1539`, and
/// `24–1138` gets a hyphen.
pub(crate) fn plain(value: &str) -> Cow<'_, str> {
    let value = match value.split_once('.') {
        Some((whole, zeros))
            if zeros.bytes().all(|byte| byte == b'0') && is_numeral(&value.replace(',', "")) =>
        {
            whole
        }
        _ => value,
    };
    let has_thousands = value.split_once(',').is_some_and(|(first, rest)| {
        is_digits(first) && rest.split(',').all(|group| group.len() == 3 && is_digits(group))
    });
    if has_thousands {
        value.replace(',', "").into()
    } else if value.contains(DASHES) {
        value.replace(DASHES, "-").into()
    } else {
        value.into()
    }
}

/// The text, and its items if it may be a list that was stored as one text: `['a', 'b']`, `a; b` or `24-1138, 24-1139`.
pub(crate) fn parts(text: &str) -> impl Iterator<Item = &str> {
    let inside = text.strip_prefix(['[', '{', '(']).and_then(|rest| rest.strip_suffix([']', '}', ')']));
    let quoted = inside.into_iter().flat_map(|inside| inside.split('\'').chain(inside.split('"')));
    let list = inside.unwrap_or(text);
    // The comma of `Acme, Inc.` parts no items.
    let is_of_numbers = text.split(", ").all(|item| item.starts_with(|first: char| first.is_ascii_digit()));
    let comma = if inside.is_some() { Some(",") } else { is_of_numbers.then_some(", ") };
    let items = list.split(';').chain(comma.into_iter().flat_map(|comma| list.split(comma)));
    [text].into_iter().chain(quoted).chain(items).map(str::trim).filter(|part| !part.is_empty())
}
