//! Decides what `&` and `-word` are in a query that reads as a sentence.
//!
//! Names have an `&`, and printed opinions leave a space before a hyphen, as in `Teague -barred`. Read as
//! operators, these would hide the very filing that the sentence was pasted from.

use super::{
    Problem, QueryError,
    lexer::{Token, last_stretch},
    lower_case::{MAX_TERSE_ITEMS, is_prose_word},
    operator::HYPHENS,
};

/// Whether the token at `at` is an `&` between two capitalised words.
pub(super) fn joins_name(text: &str, (at, token): &(usize, Token)) -> bool {
    let (before, rest) = text.split_at(*at);
    let Some(after) = rest.strip_prefix('&').filter(|_| *token == Token::And) else { return false };
    let previous = before.rsplit(|last: char| last.is_whitespace() || last == '(').find(|it| !it.is_empty());
    [previous.unwrap_or_default(), after.trim_start()].iter().all(|word| word.starts_with(char::is_uppercase))
}

/// Whether the token is an operator that no pasted name or caption has. Those have an `&` between capitalised words, or
/// an `AND` between words in capitals.
pub(super) fn is_sure_operator(text: &str, token: &(usize, Token)) -> bool {
    let is_in_caption = || {
        let (before, rest) = text.split_at(token.0);
        let after = rest.strip_prefix("AND").and_then(|after| after.split_whitespace().next());
        after.is_some_and(|after| {
            let is_in_capitals =
                |word: &str| word.contains(char::is_uppercase) && !word.contains(char::is_lowercase);
            is_in_capitals(last_stretch(before)) && is_in_capitals(after)
        })
    };
    token.1.is_operator() && !joins_name(text, token) && !is_in_caption()
}

fn is_hyphen(text: &str, (at, token): &(usize, Token)) -> bool {
    let after = text[*at..].strip_prefix(HYPHENS);
    *token == Token::Not && after.is_some_and(|word| word.starts_with(char::is_alphabetic))
}

/// Whether the hyphen at `at` stands between a name and a word in lower case, where printers leave the space.
fn follows_name(text: &str, at: usize) -> bool {
    let name = last_stretch(&text[..at]);
    name.contains(char::is_uppercase)
        && name.ends_with(char::is_lowercase)
        && text[at..].trim_start_matches(HYPHENS).starts_with(char::is_lowercase)
}

/// Makes punctuation of a name's `&`, and refuses a hyphen that may or may not exclude.
pub(super) fn read_signs(text: &str, tokens: &mut Vec<(usize, Token)>) -> Result<(), QueryError> {
    let items = tokens.iter().filter(|(_, token)| token.is_words()).count();
    let side_by_side = tokens.windows(2).filter(|pair| pair[0].1.ends_item() && pair[1].1.begins_item());
    let is_prose = |it: &(usize, Token)| {
        it.1.begins_item() || it.1.ends_item() || joins_name(text, it) || is_hyphen(text, it)
    };
    if !tokens.iter().all(is_prose) {
        return Ok(());
    }
    let is_sentence = items > MAX_TERSE_ITEMS && 2 * side_by_side.count() > items;
    let is_fragment = tokens.iter().any(|it| is_prose_word(text, it));
    let is_unclear = |it: &&(usize, Token)| {
        is_hyphen(text, it) && (is_sentence || (is_fragment && follows_name(text, it.0)))
    };
    if let Some(&(at, _)) = tokens.iter().find(is_unclear) {
        return Err(QueryError::new(text, at, Problem::UnclearExclusion));
    }
    tokens.retain(|it| !(is_sentence && joins_name(text, it)));
    Ok(())
}
