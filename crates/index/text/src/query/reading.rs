//! Decides what a query's tokens mean together, before the parser builds on them.
//!
//! Case names and provisions are loose words in a query of plain words, and items in one with an operator. But a name can
//! have an `&` of its own, and can make an operator of an `and` beside it. So a query that may have both is read with
//! its names as items, and that reading stands only if an operator is left.

use super::{
    Manner, Problem, QueryError, cited,
    lexer::{Token, tokenize},
    lower_case, sentence,
    terms::Terms,
};
use crate::citations::{self, Compound, Piece, Role, ampersands};

pub(super) struct Reading {
    /// Each with its byte offset.
    pub tokens: Vec<(usize, Token)>,
    pub terms: Terms,
}

pub(super) fn read(text: &str, terms: Terms) -> Result<Reading, QueryError> {
    let loose = tokenize(text, terms, &[])?;

    let beside_subjects =
        if text.contains('&') { ampersands::beside_subjects(&loose.pieces(text)) } else { Vec::new() };
    let reading = with_names(text, loose)?;
    match beside_subjects.into_iter().find(|&at| !reading.tokens.contains(&(at, Token::And))) {
        Some(at) => Err(QueryError::new(text, at, Problem::UnclearAmpersand)),
        None => Ok(reading),
    }
}

/// An `&` beside a case name that has two fair readings, and the one that was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ampersand {
    /// Counted in code points, from 1.
    pub character: usize,
    /// Otherwise it was read as part of the name.
    pub is_operator: bool,
}

/// For a text in the legal syntax. `Hishon v. King & Spalding` has the shape of `Roe v. Wade & Blackmun`.
pub fn unclear_ampersand(text: &str, manner: Manner) -> Option<Ampersand> {
    let loose = text.contains('&').then(|| tokenize(text, Terms::of(manner), &[]))?.ok()?;
    let at = ampersands::first_in_doubt(&loose.pieces(text))?;
    let is_operator = with_names(text, loose).ok()?.tokens.contains(&(at, Token::And));
    Some(Ampersand { character: text[..at].chars().count() + 1, is_operator })
}

fn with_names(text: &str, mut loose: Reading) -> Result<Reading, QueryError> {
    if loose.has_only_ampersands(text) && ampersands::are_in_companies(&loose.pieces(text)) {
        loose.tokens.retain(|(_, token)| !token.is_operator());
    }
    if loose.may_have_operator() {
        let compounds = citations::compounds(&loose.pieces(text));
        if !compounds.is_empty() {
            let mut joined = tokenize(text, loose.terms.emptied(), &compounds)?;
            let outcome = joined.join(text);
            let outcome = joined.check_names(text, &compounds).and(outcome);
            if joined.has_operator() && (outcome.is_ok() || joined.has_sure_operator(text)) {
                return outcome.map(|()| joined);
            }
            // The name stays words, so an `&` between its capitalised ones is no operator.
            if loose.has_only_ampersands(text) && ampersands::are_beside_one_case(&loose.pieces(text)) {
                loose.tokens.retain(|token| !sentence::joins_name(text, token));
            }
        }
    }
    loose.join(text).map(|()| loose)
}

/// Whether a citation, a case name or a provision begins before this offset and ends after it.
pub(super) fn is_inside_item(text: &str, at: usize) -> bool {
    let Ok(Reading { tokens, terms }) = tokenize(text, Terms::default(), &[]) else { return false };
    let pieces = cited::pieces(text, &tokens, &terms);
    let compounds = citations::compounds(&pieces);
    let mut places = pieces.iter().map(|it| &it.place).chain(compounds.iter().map(|it| &it.place));
    places.any(|place| place.start < at && at < place.end)
}

impl Reading {
    fn pieces<'a>(&'a self, text: &'a str) -> Vec<Piece<'a>> {
        cited::pieces(text, &self.tokens, &self.terms)
    }

    /// Whether it would be plain words but for its `&`.
    fn has_only_ampersands(&self, text: &str) -> bool {
        !self.terms.is_operand
            && self.has_operator()
            && !self.has_root()
            && self.pieces(text).iter().all(|piece| piece.role != Role::Other)
    }

    fn has_operator(&self) -> bool {
        self.terms.is_operand || self.tokens.iter().any(|(_, token)| token.is_operator())
    }

    /// Only such a query is refused for a name or a citation that cannot be read.
    fn has_sure_operator(&self, text: &str) -> bool {
        self.terms.is_operand || self.tokens.iter().any(|token| sentence::is_sure_operator(text, token))
    }

    fn has_root(&self) -> bool {
        self.terms.list.iter().any(|term| term.root)
    }

    /// Whether it has an operator, or a word that may turn out to be one.
    fn may_have_operator(&self) -> bool {
        let has_syntax = || self.has_root() || self.tokens.iter().any(|(_, token)| !token.is_unquoted());
        let has_word = || self.terms.list.iter().any(|term| matches!(&term.text[..], "and" | "or" | "not"));
        self.has_operator() || (has_syntax() && has_word())
    }

    /// Makes items of the citations, and decides which signs and words are operators.
    fn join(&mut self, text: &str) -> Result<(), QueryError> {
        let pieces = cited::pieces(text, &self.tokens, &self.terms);
        let items = citations::items(&pieces);
        cited::join(&mut self.tokens, &items);
        sentence::read_signs(text, &mut self.tokens)?;
        let has_root = self.has_root();
        lower_case::read_operators(text, &mut self.tokens, has_root)?;
        if let Some(at) = citations::unread(&pieces, &items, self.has_sure_operator(text)) {
            Err(QueryError::new(text, at, Problem::UnreadCitation))
        } else if let Some(at) = self.partly_excluded_name(text) {
            Err(QueryError::new(text, at, Problem::PartlyExcluded))
        } else if let Some(at) = self.and_or_as_operator(text) {
            Err(QueryError::new(text, at, Problem::UnknownOperator))
        } else {
            Ok(())
        }
    }

    /// The offset of an `and/or` that is no prose: the query has an operator, or it stands out by its capitals. In a heading
    /// such as `MOTION TO DISMISS AND/OR STRIKE`, its neighbours and one of theirs are in capitals too.
    fn and_or_as_operator(&self, text: &str) -> Option<usize> {
        let word = |place: usize| match self.tokens.get(place) {
            Some((_, Token::Bare(phrase, _))) => &text[phrase.place.clone()],
            _ => "",
        };
        let is_and_or = |place| ["and/or", "or/and"].iter().any(|it| word(place).eq_ignore_ascii_case(it));
        let is_in_capitals =
            |place| word(place).contains(char::is_uppercase) && !word(place).contains(char::is_lowercase);
        let is_in_heading = |place: usize| {
            let near = [-2, -1, 1, 2].map(|step| place.wrapping_add_signed(step));
            matches!(
                near.map(|it| is_in_capitals(it) && !is_and_or(it)),
                [true, true, true, _] | [_, true, true, true]
            )
        };
        let mut places = (0..self.tokens.len()).filter(|&place| is_and_or(place));
        let place = places.find(|&place| {
            (is_in_capitals(place) && !is_in_heading(place)) || self.has_sure_operator(text)
        })?;
        Some(self.tokens[place].0)
    }

    /// The offset of capitalised words or numbers of which a `NOT` takes only the first. In `RICO NOT Puerto Rico`, the
    /// second would find the very filings that were to be excluded.
    fn partly_excluded_name(&self, text: &str) -> Option<usize> {
        let may_be_in_name = |word: &str| {
            word.starts_with(|first: char| first.is_uppercase() || first.is_ascii_digit())
                && !word.contains(' ')
        };
        let is_link = |(_, token): &&(usize, Token)| matches!(token, Token::Bare(it, _) if ["and", "of", "or", "the"].contains(&&text[it.place.clone()]));
        let place = |(_, token): &(usize, Token)| match token {
            Token::Bare(phrase, _) => Some(phrase.place.clone()),
            Token::Cited(cited) => Some(cited.place.clone()),
            _ => None,
        };
        (0..self.tokens.len()).find_map(|start| {
            let [(_, Token::Not), words @ ..] = &self.tokens[start..] else { return None };
            let [(at, Token::Bare(first, _)), rest @ ..] = words else { return None };
            let links = rest.iter().take_while(is_link).count();
            let next = &place(rest.get(links)?)?;
            let gap = text.get(place(&words[links])?.end..next.start)?;
            let is_joined = gap.chars().all(|sign| sign.is_whitespace() || ".]".contains(sign));
            (is_joined && [&first.place, next].into_iter().all(|place| may_be_in_name(&text[place.clone()])))
                .then_some(*at)
        })
    }

    fn check_names(&self, text: &str, compounds: &[Compound]) -> Result<(), QueryError> {
        let has_only_and = self.tokens.iter().all(|(_, token)| !token.is_operator() || *token == Token::And);
        if let Some(name) = compounds.iter().find(|name| name.is_unclear(has_only_and)) {
            return Err(QueryError::new(text, name.place.start, Problem::UnclearName));
        }
        // In `privacy NOT Roe v. Wade; Doe v. Bolton`, the second case would be required.
        match self.tokens.windows(2).find(|pair| pair[0].1.has_name() && pair[1].1.has_name()) {
            Some(pair) => Err(QueryError::new(text, pair[1].0, Problem::ListOfCases)),
            None => Ok(()),
        }
    }
}
