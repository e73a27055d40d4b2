//! Builds a query from its tokens. `OR` binds tightest, as in the legal research services.
//!
//! ```text
//! query   = all { BUT NOT all }
//! all     = list { AND list }
//! list    = { [NOT] chain }
//! chain   = either { connector either }
//! either  = primary { OR primary }
//! primary = words | citation | "phrase" | ( query )
//! ```

use std::{iter::Peekable, vec};

use super::{
    Condition, Pattern, Problem, Query, QueryError,
    error::{MAX_CONNECTORS, MAX_DEPTH},
    lexer::{Role, Token, tokenize},
    order,
    spelling::{Phrase, earlier_word, runs, unsplit_words},
    terms::Terms,
};
use crate::matching::distinct;

pub(super) fn parse_plain(text: &str, mut terms: Terms) -> Result<Query, QueryError> {
    let words = terms.read(text, 0..text.len())?;
    let unsplit = runs(&words).flat_map(|run| unsplit_words(text, run));
    for word in
        words.iter().map(|word| word.text.clone()).chain(unsplit).chain(words.iter().filter_map(earlier_word))
    {
        let id = terms.id(&word, false, None);
        terms.list[id].repeats += 1;
    }
    Ok(Query { terms: terms.list, ..Query::default() })
}

pub(super) fn parse_legal(text: &str, terms: Terms) -> Result<Query, QueryError> {
    let (tokens, terms) = tokenize(text, terms)?;
    if tokens.is_empty() {
        return Ok(Query::default());
    }
    let mut connectors = tokens.iter().filter(|(_, token)| matches!(token, Token::Connector(_)));
    if let Some(&(at, _)) = connectors.nth(MAX_CONNECTORS) {
        return Err(QueryError::new(text, at, Problem::TooManyConnectors));
    }
    let binds =
        tokens.iter().any(|(_, token)| !token.is_unquoted() && !matches!(token, Token::Open | Token::Close));
    let citations = if binds { None } else { only_citations(&tokens) };
    // Among plain words, both readings of such a parenthesis find the same.
    if let Some(at) = unclear_parenthesis(&tokens).filter(|_| binds || citations.is_some()) {
        return Err(QueryError::new(text, at, Problem::UnclearCourt));
    }
    let mut parser =
        Parser { text, tokens: tokens.into_iter().peekable(), terms, binds, depth: 0, negations: 0 };
    let condition = parser.query()?.condition;
    if let Some((at, _)) = parser.tokens.next() {
        return Err(QueryError::new(text, at, Problem::UnopenedParenthesis));
    }
    if !finds_something(&condition) {
        return Err(QueryError::new(text, 0, Problem::OnlyExcludes));
    }
    let binds = binds || citations.is_some();
    let condition = citations.or((binds || condition.needs_positions()).then_some(condition));
    Ok(Query { terms: parser.terms.list, condition, binds, groups: parser.terms.groups, ..Query::default() })
}

fn unclear_parenthesis(tokens: &[(usize, Token)]) -> Option<usize> {
    tokens.iter().find_map(|(_, token)| match token {
        Token::Cited { unclear, .. } => *unclear,
        _ => None,
    })
}

/// That a document has one of the citations, if the query is nothing but those and the words that go with them.
fn only_citations(tokens: &[(usize, Token)]) -> Option<Condition> {
    let mut phrases = Vec::new();
    for (_, token) in tokens {
        match token {
            Token::Bare(_, Role::Words) => return None,
            Token::Bare(phrase, Role::Citation(_) | Role::LaterSection) => phrases.push(phrase),
            Token::Cited { citations, .. } => phrases.extend(citations),
            _ => {}
        }
    }
    let citations = Vec::from_iter(phrases.iter().map(|phrase| Condition::Has(phrase.pattern.clone())));
    (!citations.is_empty()).then_some(Condition::Any(citations))
}

/// Whether every document that meets the condition holds a term from outside a `NOT`.
fn finds_something(condition: &Condition) -> bool {
    match condition {
        Condition::Has(_) => true,
        Condition::All(parts) => parts.iter().any(finds_something),
        Condition::Any(parts) => parts.iter().all(finds_something),
        Condition::Not(_) => false,
    }
}

/// A parsed stretch of the query.
struct Part {
    condition: Condition,
    /// It is unquoted words, or alternatives of them: in a list it need not match.
    optional: bool,
    /// The condition says all that was written: no word in it only adds to the score.
    whole: bool,
}

impl Part {
    fn join(mut parts: Vec<Self>, join: fn(Vec<Condition>) -> Condition) -> Self {
        if parts.len() == 1 {
            return parts.remove(0);
        }
        let (optional, whole) = (parts.iter().all(|part| part.optional), parts.iter().all(|part| part.whole));
        let condition = join(parts.into_iter().map(|part| part.condition).collect());
        Self { optional: optional && matches!(condition, Condition::Any(_)), whole, condition }
    }
}

fn to_pattern(condition: &Condition) -> Option<Pattern> {
    match condition {
        Condition::Has(pattern) => Some(pattern.clone()),
        Condition::Any(parts) => distinct(parts).map(to_pattern).collect::<Option<_>>().map(Pattern::Either),
        Condition::All(_) | Condition::Not(_) => None,
    }
}

struct Parser<'a> {
    text: &'a str,
    tokens: Peekable<vec::IntoIter<(usize, Token)>>,
    terms: Terms,
    /// The query has a quote, an operator or a connector.
    binds: bool,
    depth: usize,
    /// How many `NOT`s enclose the token being read.
    negations: usize,
}

impl Parser<'_> {
    fn take(&mut self, wanted: &Token) -> bool {
        self.tokens.next_if(|(_, token)| token == wanted).is_some()
    }

    fn place(&mut self) -> usize {
        self.tokens.peek().map_or(self.text.len(), |&(at, _)| at)
    }

    fn error(&self, at: usize, problem: Problem) -> QueryError {
        QueryError::new(self.text, at, problem)
    }

    fn query(&mut self) -> Result<Part, QueryError> {
        let mut parts = vec![self.all()?];
        while self.take(&Token::ButNot) {
            parts.push(self.negated(Self::all)?);
        }
        Ok(Part::join(parts, Condition::All))
    }

    fn all(&mut self) -> Result<Part, QueryError> {
        let mut parts = vec![self.list()?];
        while self.take(&Token::And) {
            parts.push(self.list()?);
        }
        Ok(Part::join(parts, Condition::All))
    }

    /// Items side by side. Optional ones only add to the score, unless nothing else finds documents.
    fn list(&mut self) -> Result<Part, QueryError> {
        let mut items = vec![self.item()?];
        while !matches!(self.tokens.peek(), None | Some((_, Token::And | Token::ButNot | Token::Close))) {
            items.push(self.item()?);
        }
        let (optional, mut required): (Vec<_>, Vec<_>) = items.into_iter().partition(|item| item.optional);
        let left_out = !optional.is_empty() && required.iter().any(|item| finds_something(&item.condition));
        if !optional.is_empty() && !left_out {
            required.insert(0, Part::join(optional, Condition::Any));
        }
        let list = Part::join(required, Condition::All);
        Ok(Part { whole: list.whole && !left_out, ..list })
    }

    fn item(&mut self) -> Result<Part, QueryError> {
        if self.take(&Token::Not) { self.negated(Self::chain) } else { self.chain() }
    }

    fn negated(&mut self, read: fn(&mut Self) -> Result<Part, QueryError>) -> Result<Part, QueryError> {
        self.negations += 1;
        let inner = read(self)?;
        self.negations -= 1;
        Ok(Part { condition: Condition::Not(Box::new(inner.condition)), optional: false, whole: inner.whole })
    }

    fn chain(&mut self) -> Result<Part, QueryError> {
        let start = self.place();
        let mut sides = vec![(start, self.either()?)];
        let mut connectors = Vec::new();
        while let Some(&(_, Token::Connector(connector))) = self.tokens.peek() {
            self.tokens.next();
            connectors.push(connector);
            sides.push((self.place(), self.either()?));
        }
        if connectors.is_empty() {
            return Ok(sides.remove(0).1);
        }
        let patterns = sides.into_iter().map(|(at, side)| {
            to_pattern(&side.condition)
                .filter(|_| side.whole)
                .ok_or_else(|| self.error(at, Problem::NotPlaceable))
        });
        let chain = order::chain(&patterns.collect::<Result<Vec<_>, _>>()?, &connectors)
            .map_err(|problem| self.error(start, problem))?;
        Ok(Part { condition: Condition::Has(chain), optional: false, whole: true })
    }

    fn either(&mut self) -> Result<Part, QueryError> {
        let mut parts = vec![self.primary()?];
        while self.take(&Token::Or) {
            parts.push(self.primary()?);
        }
        Ok(Part::join(parts, Condition::Any))
    }

    fn primary(&mut self) -> Result<Part, QueryError> {
        let at = self.place();
        match self.tokens.next() {
            Some((_, Token::Bare(phrase, _))) => Ok(self.phrase(phrase, true)),
            Some((_, Token::Quoted(phrase))) => Ok(self.phrase(phrase, false)),
            Some((_, Token::Cited { citations, others, .. })) => Ok(self.cited(citations, others)),
            Some((_, Token::Open)) => self.group(at),
            Some((_, Token::Close)) if self.depth == 0 => Err(self.error(at, Problem::UnopenedParenthesis)),
            _ => Err(self.error(at, Problem::MissingOperand)),
        }
    }

    fn phrase(&mut self, phrase: Phrase, optional: bool) -> Part {
        for &id in &phrase.scoring {
            self.terms.list[id].repeats += u32::from(self.negations == 0);
        }
        Part { condition: Condition::Has(phrase.pattern), optional, whole: true }
    }

    /// The other words only add to the score, unless the query is plain words, of which any may match.
    fn cited(&mut self, citations: Vec<Phrase>, others: Vec<Phrase>) -> Part {
        let mut parts = Vec::from_iter(citations.into_iter().map(|phrase| self.phrase(phrase, true)));
        let others = Vec::from_iter(others.into_iter().map(|phrase| self.phrase(phrase, true)));
        if !self.binds {
            parts.extend(others);
        }
        Part::join(parts, Condition::Any)
    }

    fn group(&mut self, open: usize) -> Result<Part, QueryError> {
        if self.depth == MAX_DEPTH {
            return Err(self.error(open, Problem::TooDeep));
        }
        self.depth += 1;
        let inner = self.query()?;
        self.depth -= 1;
        if self.take(&Token::Close) { Ok(inner) } else { Err(self.error(open, Problem::UnclosedParenthesis)) }
    }
}
