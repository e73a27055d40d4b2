//! Tells a list in a cell from other text in brackets.
//!
//! Programs write lists as `{a,b}`, `[a, b]`, `('a', 'b')` or `c("a", "b")`, and people write `[Redacted]` or `(Souter, J.)`.
//! Quoted items and numbers make a list in any brackets. Bare words do so only in braces or square brackets.

use serde_json::{Map, Value};
use tidemark_core::spelling::is_numeral;

const QUOTES: [char; 2] = ['\'', '"'];
/// Words with which people say, in square brackets, that a value was taken out.
const WITHHOLDING_WORDS: [&str; 4] = ["omitted", "redacted", "sealed", "withheld"];

/// A cell that is wholly within one pair of brackets, perhaps after a name such as `c` or `ARRAY`.
struct Bracketed<'a> {
    name: &'a str,
    open: char,
    inside: &'a str,
}

impl<'a> Bracketed<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let (name, rest) = text.split_at(text.find(|c: char| !c.is_ascii_alphabetic())?);
        let (open, close) =
            [('[', ']'), ('{', '}'), ('(', ')')].into_iter().find(|&(open, _)| rest.starts_with(open))?;
        let inside = rest.strip_prefix(open)?.strip_suffix(close)?.trim();
        // As in `[2019] UKSC 5 at [12]`.
        let unquoted = unquoted(inside);
        let closes_early = unquoted.split_once(close).is_some_and(|(before, _)| !before.contains(open));
        (is_quoted(inside) || !closes_early).then_some(Self { name, open, inside })
    }

    /// Whether its items are written as a programming language writes them. `(1)` and `("Acme")` are prose.
    fn has_literals(&self) -> bool {
        let mut words = self.inside.split([',', ' ']).filter(|word| !word.is_empty()).peekable();
        let is_of_numbers = words.peek().is_some() && words.all(is_numeral);
        // Not the comma of `(11,470)`, nor one within a quotation.
        let has_comma =
            unquoted(self.inside).split(',').skip(1).any(|item| !item.starts_with(char::is_numeric));
        match (self.name, self.open) {
            ("", '(') => has_comma && (is_quoted(self.inside) || is_of_numbers),
            ("", _) => is_quoted(self.inside) || is_of_numbers,
            _ => is_quoted(self.inside) || (has_comma && is_of_numbers),
        }
    }

    /// Whether its items need no quotes, as in PostgreSQL's `{Lynch,"Van Dyke"}` or DuckDB's `[Lynch, Van Dyke]`.
    fn has_bare_items(&self) -> bool {
        if !self.name.is_empty() || self.open == '(' {
            return false;
        }
        let unquoted = unquoted(self.inside);
        let has_digit = |item: &str| item.contains(|c: char| c.is_ascii_digit());
        let is_word = |item: &str| !item.trim().contains([' ', '{', '}', '\\']);
        if !self.inside.contains(',') {
            // `[Lynch]` has the form of `[Redacted]`.
            return is_word(&unquoted) && (self.open == '{' || has_digit(&unquoted));
        }
        let has_bare_comma = unquoted.split(',').skip(1).any(|item| !item.starts_with(' '));
        let is_of_names = !self.inside.contains([':', '=']) && self.inside.split(',').all(is_capitalised);
        let is_of_citations = unquoted.split(',').all(|item| has_digit(item) && !is_word(item));
        unquoted.split(',').all(is_word) || has_bare_comma || is_of_names || is_of_citations
    }

    fn says_withheld(&self) -> bool {
        let last = self.inside.rsplit(' ').next().unwrap_or_default();
        !self.inside.contains([',', ';'])
            && WITHHOLDING_WORDS.iter().any(|word| word.eq_ignore_ascii_case(last))
    }
}

/// The text outside double quotes.
fn unquoted(text: &str) -> String {
    text.replace(r"\\", "").replace(r#"\""#, "").split('"').step_by(2).collect()
}

fn is_quoted(items: &str) -> bool {
    items.starts_with(QUOTES) && items.trim_end_matches(',').ends_with(QUOTES)
}

/// Whether its first and last words have capitals, as `Bank of Ohio` does and `See the note` does not.
fn is_capitalised(item: &str) -> bool {
    let mut words = item.split_whitespace();
    [words.next(), words.next_back()].into_iter().flatten().all(|word| word.contains(char::is_uppercase))
}

/// Windows writes a GUID in braces too, but in capitals.
fn is_windows_guid(text: &str) -> bool {
    text.split('-').map(str::len).eq([8, 4, 4, 4, 12]) && !text.contains(char::is_lowercase)
}

/// Whether it is one or more of JSON's objects or Python's dictionaries.
fn has_keys(text: &str) -> bool {
    serde_json::from_str::<Map<String, Value>>(text).is_ok()
        || serde_json::from_str::<Vec<Map<String, Value>>>(text).is_ok()
        || unquoted(text).contains("':")
}

/// Whether a program wrote it for a list.
pub fn is_list(text: &str) -> bool {
    Bracketed::of(text).is_some_and(|cell| {
        (cell.has_literals() || cell.has_bare_items()) && !has_keys(text) && !is_windows_guid(cell.inside)
    })
}

/// The items of a cell that the user calls a list: `Lynch; Stahl`, or a JSON array. Nothing if it is in another syntax.
pub fn items(text: &str) -> Option<Vec<String>> {
    let may_be_list = |cell: Bracketed<'_>| cell.name.is_empty() && cell.open != '(' && !cell.says_withheld();
    if is_list(text) || Bracketed::of(text).is_some_and(may_be_list) {
        return serde_json::from_str(text).ok();
    }
    Some(text.split(';').map(String::from).collect())
}
