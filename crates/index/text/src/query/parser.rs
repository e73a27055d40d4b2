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
    lexer::{Cited, Token, is_quote},
    order,
    outline::{Outline, plain_words},
    plurals::is_exact,
    reading::{self, Reading},
    spelling::Phrase,
    terms::Terms,
};
use crate::{citations::Role, matching::distinct};

pub(super) fn parse_plain(
    text: &str,
    mut terms: Terms,
    plurals: bool,
    understood: Option<&mut String>,
) -> Result<Query, QueryError> {
    let words = terms.read(text, 0..text.len())?;
    for word in &words {
        let id = terms.id(&word.text, false, None);
        terms.list[id].repeats += 1;
    }
    for word in words.iter().filter(|word| plurals && !is_exact(text, word.place.start)) {
        let id = terms.id(&word.text, false, None);
        terms.add_forms(id).into_iter().for_each(|form| terms.list[form].repeats += 1);
    }
    if let Some(understood) = understood {
        *understood = plain_words(text, &words);
    }
    Ok(Query { terms: terms.list, forms: terms.forms, ..Query::default() })
}

pub(super) fn parse_legal(
    text: &str,
    terms: Terms,
    plurals: bool,
    understood: Option<&mut String>,
) -> Result<Query, QueryError> {
    let Reading { tokens, terms } = reading::read(text, terms)?;
    if tokens.is_empty() {
        return Ok(Query::default());
    }
    let mut connectors = tokens.iter().filter(|(_, token)| matches!(token, Token::Connector(_)));
    if let Some(&(at, _)) = connectors.nth(MAX_CONNECTORS) {
        return Err(QueryError::new(text, at, Problem::TooManyConnectors));
    }
    let binds = terms.is_operand
        || tokens
            .iter()
            .any(|(_, token)| !token.is_unquoted() && !matches!(token, Token::Open | Token::Close));
    let has_operator =
        tokens.iter().any(|(_, token)| token.is_operator() || (terms.is_operand && token.has_name()));
    let citations = if binds { None } else { only_citations(&tokens) };
    let mut parser =
        Parser { text, tokens: tokens.into_iter().peekable(), terms, plurals, binds, depth: 0, negations: 0 };
    let Part { condition, outline, .. } = parser.query()?;
    if let Some((at, _)) = parser.tokens.next() {
        return Err(QueryError::new(text, at, Problem::UnopenedParenthesis));
    }
    // Beside a field, that field says what to find.
    let is_beside_field = parser.terms.is_operand && parser.terms.list.iter().all(|term| term.repeats == 0);
    if !finds_something(&condition) && !is_beside_field {
        return Err(QueryError::new(text, 0, Problem::OnlyExcludes));
    }
    if let Some(understood) = understood {
        *understood = if has_operator { outline.with_operators(text) } else { outline.as_prose(text) };
    }
    let binds = binds || citations.is_some();
    let condition = citations.or((binds || condition.needs_positions()).then_some(condition));

    let Terms { list: terms, groups, forms, .. } = parser.terms;
    let mut query = Query { terms, condition, binds, groups, forms, ..Query::default() };
    if has_operator {
        query.drop_unused_terms();
    }
    Ok(query)
}

/// That a document has one of the citations, if the query is nothing but those and the words that go with them.
fn only_citations(tokens: &[(usize, Token)]) -> Option<Condition> {
    let mut phrases = Vec::new();
    for (_, token) in tokens {
        match token {
            Token::Bare(_, Role::Words) => return None,
            Token::Bare(phrase, Role::LaterSection) => phrases.push(phrase),
            Token::Cited(cited) => phrases.extend(&cited.citations),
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
    outline: Outline,
}

impl Part {
    fn any(parts: Vec<Self>) -> Self {
        Self::join(parts, Condition::Any, Outline::Any)
    }

    fn all(parts: Vec<Self>) -> Self {
        Self::join(parts, Condition::All, Outline::All)
    }

    fn join(
        mut parts: Vec<Self>,
        join: fn(Vec<Condition>) -> Condition,
        outline: fn(Vec<Outline>) -> Outline,
    ) -> Self {
        if parts.len() == 1 {
            return parts.remove(0);
        }
        let optional = parts.iter().all(|part| part.optional);
        let whole = parts.iter().all(|part| part.whole);
        let (conditions, outlines) = parts.into_iter().map(|part| (part.condition, part.outline)).unzip();
        let condition = join(conditions);
        Self {
            optional: optional && matches!(condition, Condition::Any(_)),
            whole,
            condition,
            outline: outline(outlines),
        }
    }
}

/// Takes the outlines of items side by side, in the order of the query. Optional neighbours are shown as alternatives.
fn take_outlines(items: &mut [Part]) -> Outline {
    let take = |item: &mut Part| std::mem::replace(&mut item.outline, Outline::List(Vec::new()));
    let is_run = |one: &Part, next: &Part| one.optional && next.optional;
    // With several runs, one word of any run is enough, and groups would suggest that each is needed.
    let has_one_run = items.chunk_by(is_run).filter(|run| run[0].optional).count() == 1;
    let is_needed =
        has_one_run && !items.iter().any(|item| !item.optional && finds_something(&item.condition));
    let runs = items.chunk_by_mut(|one, next| is_needed && is_run(one, next));
    Outline::of(
        runs.map(|run| Outline::of(run.iter_mut().map(take).collect(), Outline::Any)).collect(),
        Outline::List,
    )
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
    plurals: bool,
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
        let follows_field = self.terms.is_operand
            && self.depth == 0
            && matches!(self.tokens.peek(), Some((_, Token::ButNot)));
        let mut parts = if follows_field { Vec::new() } else { vec![self.all()?] };
        while self.take(&Token::ButNot) {
            parts.push(self.negated(Self::all)?);
        }
        Ok(Part::all(parts))
    }

    fn all(&mut self) -> Result<Part, QueryError> {
        let mut parts = vec![self.list()?];
        while self.take(&Token::And) {
            parts.push(self.list()?);
        }
        Ok(Part::all(parts))
    }

    /// Items side by side. Optional ones only add to the score, unless nothing else finds documents.
    fn list(&mut self) -> Result<Part, QueryError> {
        let mut items = vec![self.item()?];
        while !matches!(self.tokens.peek(), None | Some((_, Token::And | Token::ButNot | Token::Close))) {
            items.push(self.item()?);
        }
        let outline = take_outlines(&mut items);
        let (optional, mut required): (Vec<_>, Vec<_>) = items.into_iter().partition(|item| item.optional);
        let left_out = !optional.is_empty() && required.iter().any(|item| finds_something(&item.condition));
        if !optional.is_empty() && !left_out {
            required.insert(0, Part::any(optional));
        }
        let list = Part::all(required);
        Ok(Part { whole: list.whole && !left_out, outline, ..list })
    }

    fn item(&mut self) -> Result<Part, QueryError> {
        if self.take(&Token::Not) { self.negated(Self::chain) } else { self.chain() }
    }

    fn negated(&mut self, read: fn(&mut Self) -> Result<Part, QueryError>) -> Result<Part, QueryError> {
        self.negations += 1;
        let inner = read(self)?;
        self.negations -= 1;
        let outline = Outline::Not(Box::new(inner.outline));
        Ok(Part {
            condition: Condition::Not(Box::new(inner.condition)),
            optional: false,
            whole: inner.whole,
            outline,
        })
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
        let patterns = sides.iter().map(|(at, side)| {
            to_pattern(&side.condition)
                .filter(|_| side.whole)
                .ok_or_else(|| self.error(*at, Problem::NotPlaceable))
        });
        let chain = order::chain(&patterns.collect::<Result<Vec<_>, _>>()?, &connectors)
            .map_err(|problem| self.error(start, problem))?;
        let outline = Outline::Chain(sides.into_iter().map(|(_, side)| side.outline).collect(), connectors);
        Ok(Part { condition: Condition::Has(chain), optional: false, whole: true, outline })
    }

    fn either(&mut self) -> Result<Part, QueryError> {
        let mut parts = vec![self.primary()?];
        while self.take(&Token::Or) {
            parts.push(self.primary()?);
        }
        Ok(Part::any(parts))
    }

    fn primary(&mut self) -> Result<Part, QueryError> {
        let at = self.place();
        match self.tokens.next() {
            Some((_, Token::Bare(phrase, Role::Words | Role::Incidental))) => Ok(self.words(phrase, true)),
            Some((_, Token::Bare(phrase, _))) => Ok(self.phrase(phrase, true)),
            Some((_, Token::Quoted(phrase))) => Ok(self.words(phrase, false)),
            Some((_, Token::Cited(cited))) => Ok(self.cited(cited)),
            Some((_, Token::Open)) => self.group(at),
            Some((_, Token::Close)) if self.depth == 0 => Err(self.error(at, Problem::UnopenedParenthesis)),
            _ => Err(self.error(at, Problem::MissingOperand)),
        }
    }

    /// A phrase that is no citation or name.
    fn words(&mut self, phrase: Phrase, optional: bool) -> Part {
        let is_exact = !optional && self.text[..phrase.place.start].trim_end_matches(is_quote).ends_with('#');
        let phrase =
            if self.plurals && !is_exact { phrase.with_forms(self.text, &mut self.terms) } else { phrase };
        self.phrase(phrase, optional)
    }

    fn phrase(&mut self, mut phrase: Phrase, optional: bool) -> Part {
        if !self.binds {
            phrase.loosen();
        }
        for &id in &phrase.scoring {
            self.terms.list[id].repeats += u32::from(self.negations == 0);
        }
        let outline = if optional { Outline::Words(phrase.place) } else { Outline::Phrase(phrase.place) };
        Part { condition: Condition::Has(phrase.pattern), optional, whole: true, outline }
    }

    /// The other words only add to the score, unless the query is plain words, of which any may match. An item with a
    /// name is required, as a quoted phrase is.
    fn cited(&mut self, Cited { citations, others, has_name, place }: Cited) -> Part {
        let mut parts = Vec::from_iter(citations.into_iter().map(|phrase| self.phrase(phrase, !has_name)));
        if has_name && parts.len() == 1 && others.is_empty() {
            return parts.remove(0);
        }
        let others = Vec::from_iter(others.into_iter().map(|phrase| self.phrase(phrase, true)));
        if !self.binds {
            parts.extend(others);
        }
        Part { outline: Outline::Citation(place), ..Part::any(parts) }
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
