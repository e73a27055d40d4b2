//! Decides whether `and`, `or`, `not` and `but not` in lower case are operators.
//!
//! They are in a query that is plainly terms and connectors, and are words in prose. Where an exclusion could be
//! either, the query is refused: read as words, it would rank first what it was meant to leave out.

use super::{Problem, QueryError, lexer::Token};

/// A query with more items than this, and no operator, is a sentence.
pub(super) const MAX_TERSE_ITEMS: usize = 8;
/// After `but not`, these go on with a sentence. Nobody excludes them.
const PROSE_WORDS: &str = "a after against all always an any as at because before both by enough entirely every for \
                           from her here his if in into its just least less limited more much necessarily now of on \
                           one only otherwise so sufficient such that the their these this those to too under \
                           unless until upon when where with within without yet";

/// The letters of the unquoted word at `at`, if no punctuation touches it.
fn bare_word<'a>(text: &'a str, (at, token): &(usize, Token)) -> &'a str {
    let (before, rest) = text.split_at(*at);
    let (word, after) = rest.split_at(rest.bytes().take_while(u8::is_ascii_alphabetic).count());
    let is_free = before.ends_with(|last: char| last.is_whitespace() || last == ')')
        && after.starts_with(|next: char| next.is_whitespace() || next == '(');
    if is_free && matches!(token, Token::Bare(..)) { word } else { "" }
}

/// Whether the token is a word in lower case that holds a sentence together, and that nobody searches for.
pub(super) fn is_prose_word(text: &str, token: &(usize, Token)) -> bool {
    let word = text[token.0..].split(|next: char| !next.is_alphanumeric()).next().unwrap_or_default();
    token.1.is_unquoted() && PROSE_WORDS.split(' ').chain(["is", "not"]).any(|listed| listed == word)
}

/// Words between two items that may be an operator.
struct Candidate {
    place: usize,
    length: usize,
    operator: Token,
}

fn candidates(text: &str, tokens: &[(usize, Token)]) -> Vec<Candidate> {
    let is = |place: usize, word| {
        tokens.get(place).is_some_and(|it| bare_word(text, it).eq_ignore_ascii_case(word))
    };
    let (mut found, mut place) = (Vec::<Candidate>::new(), 1);
    while place + 1 < tokens.len() {
        let (length, operator) = match () {
            () if is(place, "but") && is(place + 1, "not") => (2, Some(Token::ButNot)),
            () if is(place, "and") && is(place + 1, "not") => (2, Some(Token::Not)),
            () if is(place, "and") => (1, Some(Token::And)),
            () if is(place, "or") => (1, Some(Token::Or)),
            () => (1, is(place, "not").then_some(Token::Not)),
        };
        let before = &tokens[place - 1].1;
        let has_left = (before.ends_item() || (*before == Token::And && is(place, "not")))
            && found.last().is_none_or(|last| last.place + last.length < place);
        let has_right = tokens.get(place + length).is_some_and(|(_, next)| {
            next.begins_item() || (*next == Token::Not && operator == Some(Token::And))
        });
        found.extend(operator.filter(|_| has_left && has_right).map(|operator| Candidate {
            place,
            length,
            operator,
        }));
        place += length;
    }
    found
}

/// Turns the words that are operators into operators.
pub(super) fn read_operators(
    text: &str,
    tokens: &mut Vec<(usize, Token)>,
    has_root: bool,
) -> Result<(), QueryError> {
    let found = candidates(text, tokens);
    if found.is_empty() {
        return Ok(());
    }
    let is_item = |place| !found.iter().any(|it| (it.place..it.place + it.length).contains(&place));
    let stand_together = |place: usize| {
        tokens[place - 1].1.ends_item()
            && tokens[place].1.begins_item()
            && is_item(place - 1)
            && is_item(place)
    };
    let has = |wanted: fn(&Token) -> bool| tokens.iter().any(|(_, token)| wanted(token));
    let has_syntax = has_root || has(|token| !token.is_unquoted());
    let is_all_joined = !(1..tokens.len()).any(stand_together);
    let is_connectors = has(|token| matches!(token, Token::Connector(_))) || (has_syntax && is_all_joined);
    let is_terse = tokens.len() <= MAX_TERSE_ITEMS
        || tokens.iter().any(|(at, token)| {
            matches!(token, Token::And | Token::Or) && text[*at..].starts_with(['A', 'O'])
        });
    for Candidate { place, length, operator } in found.into_iter().rev() {
        let (at, next) = (tokens[place].0, &tokens[place + length]);
        let next_word = text[next.0..].split(|next: char| !next.is_alphanumeric()).next().unwrap_or_default();
        let is_prose = text[..at].trim_end().ends_with([',', ';', '.', '—'])
            || PROSE_WORDS.split(' ').any(|word| word.eq_ignore_ascii_case(next_word));
        let is_unclear = match is_connectors {
            // `plea not guilty /s withdraw!` excludes nothing.
            true => {
                operator == Token::Not
                    && length == 1
                    && tokens[place - 1].1.ends_item()
                    && next.1.is_unquoted()
            }
            false => length == 2 && is_terse && !is_prose,
        };
        if is_unclear {
            return Err(QueryError::new(text, at, Problem::UnclearExclusion));
        }
        if is_connectors && !(length == 2 && next_word == "limited") {
            let and = (length == 2 && operator == Token::Not).then_some((at, Token::And));
            tokens.splice(place..place + length, and.into_iter().chain([(at, operator)]));
        }
    }
    Ok(())
}
