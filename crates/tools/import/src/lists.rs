//! Lists in a cell.
//!
//! Programs write a list as `{a,b}`, `[a]` or `c("a", "b")`, and people write `[Redacted]` or `(Souter, J.)`. Nothing in
//! the cell tells the two apart, so the user must give the type of any column that has a cell in brackets.

use tidemark_core::spelling::is_numeral;

use crate::options::ListSyntax;

const BRACKETS: [(char, char); 3] = [('[', ']'), ('{', '}'), ('(', ')')];
const QUOTES: [char; 2] = ['"', '\''];
/// What R, Python, Scala and SQL write before a list's brackets.
const CONSTRUCTORS: [&str; 10] = [
    "array",
    "arraybuffer",
    "arrayseq",
    "c",
    "character",
    "frozenset",
    "list",
    "set",
    "vector",
    "wrappedarray",
];

/// How R writes a list with no items.
const EMPTY_LISTS: [&str; 4] = ["character(0)", "integer(0)", "logical(0)", "numeric(0)"];

/// What stands between the brackets, if one pair of them encloses the whole cell.
pub fn within_brackets(cell: &str) -> Option<&str> {
    if EMPTY_LISTS.contains(&cell) {
        return Some("");
    }
    let (name, rest) = cell.split_at(cell.find(|it: char| !it.is_ascii_alphabetic())?);
    let (open, close) = BRACKETS.into_iter().find(|&(open, _)| rest.starts_with(open))?;
    let inside = rest.strip_prefix(open)?.strip_suffix(close)?.trim();
    // As in `[2019] UKSC 5 at [12]`.
    let closes_early =
        inside.split_once(close).is_some_and(|(before, _)| !before.contains([open, '"', '\'']));
    // The word before the brackets of `Defendant(s)` is part of the value.
    let is_syntax = name.is_empty()
        || inside.starts_with(QUOTES)
        || CONSTRUCTORS.iter().any(|it| it.eq_ignore_ascii_case(name));
    (is_syntax && !closes_early).then_some(inside)
}

/// Whether a string of JSON or Parquet holds a list that a program has printed, as `['a']` and `{a,b}` do. The file says that
/// it is text, so a remark such as `[Redacted]` or `(Souter, J.)` is taken to be one.
pub fn is_printed(text: &str) -> bool {
    let has_items = |inside: &str| {
        inside.starts_with(QUOTES) || is_call(inside) || (inside.contains(',') && !text.starts_with('('))
    };
    within_brackets(text).is_some_and(has_items) && !matches!(text.parse(), Ok(serde_json::Value::Object(_)))
}

/// The items of a cell, or nothing if it is not in this syntax.
pub fn items(cell: &str, syntax: ListSyntax) -> Option<Vec<String>> {
    match (syntax, within_brackets(cell)) {
        (ListSyntax::Plain, _) | (ListSyntax::Usual, None) => {
            Some(cell.split(';').map(String::from).collect())
        }
        (ListSyntax::Usual, Some(_)) => serde_json::from_str(cell).ok(),
        (ListSyntax::Bracketed, Some(inside)) => {
            serde_json::from_str(cell).ok().or_else(|| parted_by_commas(inside))
        }
        // R writes a list of one item without brackets.
        (ListSyntax::Bracketed, None) => is_bare_item(cell).then(|| vec![cell.into()]),
    }
}

/// NumPy parts quoted items by spaces alone, so a comma after one is optional.
fn parted_by_commas(mut rest: &str) -> Option<Vec<String>> {
    let mut items = Vec::new();
    while let Some(first) = rest.chars().next() {
        let (item, after) = if QUOTES.contains(&first) {
            quoted_item(&rest[1..], first)?
        } else {
            let (item, after) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
            is_bare_item(item.trim()).then(|| (item.into(), after))?
        };
        items.push(item);
        rest = match after.trim_start().strip_prefix(',') {
            Some(next) => next.trim_start(),
            None if after.is_empty() || after.trim_start().starts_with(QUOTES) => after.trim_start(),
            None => return None,
        };
    }
    Some(items)
}

/// The item up to its closing quote, and what follows. A quote within it is doubled, or follows a backslash.
fn quoted_item(text: &str, quote: char) -> Option<(String, &str)> {
    let mut item = String::new();
    let mut characters = text.chars();
    loop {
        item.push(match characters.next()? {
            '\\' => characters.next().filter(|next| !next.is_alphanumeric())?,
            character if character != quote => character,
            _ if characters.as_str().starts_with(quote) => characters.next()?,
            _ => return Some((item, characters.as_str())),
        });
    }
}

/// Whether it can only be one plain item, unlike `[a]`, `u'a'`, `a; b` and NumPy's `1 2`.
fn is_bare_item(item: &str) -> bool {
    let are_numbers = item.contains(' ') && item.split_whitespace().all(is_numeral);
    !(item.starts_with(['[', '{'])
        || item.ends_with(QUOTES)
        || item.contains(';')
        || are_numbers
        || is_call(item))
}

/// Whether it begins as a program prints a value, like `np.int64(3)` or `Row(name='a')`, and unlike `Fed.R.Civ.P.12(b)`.
fn is_call(item: &str) -> bool {
    let Some((name, inside)) = item.split_once('(') else { return false };
    let is_name = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || "._".contains(it));
    let is_of_module = name.contains('.')
        && name.starts_with(|first: char| first.is_ascii_lowercase())
        && name
            .split('.')
            .all(|part| part.len() > 1 && !part.starts_with(|first: char| first.is_ascii_digit()));
    is_name && (is_of_module || inside.starts_with(QUOTES) || inside.starts_with('[') || inside.contains('='))
}
