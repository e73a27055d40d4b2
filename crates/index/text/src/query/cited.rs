//! Lets the grammar of citations read a query's tokens, and makes one token of each item that it finds.

use super::{
    lexer::{Cited, Token},
    spelling::Phrase,
    terms::Terms,
};
use crate::citations::{Item, Kind, Piece, Role};

/// A piece for each token.
pub(super) fn pieces<'a>(text: &'a str, tokens: &[(usize, Token)], terms: &'a Terms) -> Vec<Piece<'a>> {
    let mut previous_end = 0;
    let pieces = tokens.iter().map(|(at, token)| {
        let sign = |role| (role, *at..at + 1, "");
        let (role, place, word) = match token {
            Token::Bare(phrase, role) => {
                (*role, phrase.place.clone(), &terms.list[phrase.scoring[0]].text[..])
            }
            Token::Quoted(phrase) => (Role::Other, phrase.place.clone(), ""),
            Token::Open => sign(Role::Open),
            Token::Close => sign(Role::Close),
            Token::And if text[*at..].starts_with('&') && !text[*at..].starts_with("&&") => {
                sign(Role::Ampersand)
            }
            _ => (Role::Other, *at..*at, ""),
        };
        let gap = text.get(previous_end..place.start).unwrap_or_default();
        previous_end = place.end;
        Piece { role, word, gap, text: &text[place.clone()], after: &text[place.end..], place }
    });
    pieces.collect()
}

/// Replaces the tokens of each item by one.
pub(super) fn join(tokens: &mut Vec<(usize, Token)>, items: &[Item]) {
    let has_connector = tokens.iter().any(|(_, token)| matches!(token, Token::Connector(_)));
    for item in items.iter().rev() {
        let start = item.pieces.start;
        let mut cited = Cited::default();
        for (place, (at, token)) in item.pieces.clone().zip(tokens.drain(item.pieces.clone())) {
            let Token::Bare(phrase, role) = token else {
                cited.place.end = at + 1;
                continue;
            };
            cited.place =
                if place == start { phrase.place.start } else { cited.place.start }..phrase.place.end;
            let is_first = cited.citations.is_empty();
            cited.has_name |= is_first && matches!(role, Role::Lead | Role::Citation(Kind::CaseName));
            if !item.citations.contains(&place) {
                cited.others.push(phrase);
                continue;
            }
            // A connector reaches from the name, where a filing has it before the citation.
            if is_first && has_connector && cited.has_name && role != Role::Citation(Kind::CaseName) {
                cited.citations.push(Phrase::unscored_run(cited.others.iter().chain([&phrase])));
            }
            cited.citations.push(phrase);
        }
        tokens.insert(start, (cited.place.start, Token::Cited(cited)));
    }
}
