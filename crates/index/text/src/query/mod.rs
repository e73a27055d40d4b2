//! A keyword query: the terms that score, and the condition that a document must meet.

mod authorities;
mod cited;

mod error;
mod fields;
mod lexer;
mod lower_case;
mod operator;
mod order;
mod orders;
mod outline;
mod parser;
mod plurals;
mod reading;
mod sentence;
mod slot;
mod spelling;
mod terms;
mod unused;
mod whole;

use std::convert::Infallible;

use serde::{Deserialize, Serialize};
use tidemark_core::limits::MAX_QUERY_TEXT_BYTES;

pub(crate) use authorities::written_words;
pub use authorities::{Authorities, Citing, Meaning, Reference, citations_in};

pub use error::{Problem, QueryError};
pub use fields::{FieldName, FieldQuery, Fielded};
pub use reading::{Ampersand, unclear_ampersand};
pub use slot::{Demand, Slot};
pub(crate) use spelling::{NAME_WORDS, RAILROAD};
use terms::Terms;

use crate::{
    Unit,
    scan::Scan,
    words::{is_implied, is_unspaced_word},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Syntax {
    /// Words, phrases, operators, connectors and roots.
    #[default]
    Legal,
    /// Words alone, for pasted text.
    Plain,
}

/// What decides how a text is read, besides its syntax.
#[derive(Clone, Copy, Debug, Default)]
pub struct Manner {
    pub plurals: bool,
    /// The text is what stood beside a query's fields, so it is read as one side of an `AND` is.
    pub is_operand: bool,
}

/// A place in [`Query::terms`].
pub type TermId = usize;

/// A word, or a root that stands for every word that starts with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub text: String,
    pub root: bool,
    /// How many times it counts in the score: once for each time it is written outside a `NOT`.
    pub repeats: u32,
    /// A place in [`Query::groups`], if it scores only in documents that have that group.
    pub group: Option<usize>,
}

impl Term {
    /// Whether it stands for sections that a range has without naming them.
    pub fn is_implied(&self) -> bool {
        is_implied(&self.text)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Has(Pattern),
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
}

/// Something that is found at places in a text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pattern {
    /// One or more terms, side by side.
    Phrase(Vec<TermId>),
    /// A phrase with parts that texts spell in several ways, or whose signs matter.
    Spelled(Vec<Slot>),
    Either(Vec<Pattern>),
    /// A place for each pattern, such that each connector holds between the places on its two sides.
    /// There is one connector fewer than patterns.
    Chain(Vec<Pattern>, Vec<Connector>),
}

/// Relates two places that do not overlap, by their nearer ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connector {
    pub reach: Reach,
    /// The left side must come first.
    pub ordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// Neighbours are 1 apart.
    Words(u32),
    Same(Unit),
}

/// A parsed query. Every document that it matches holds at least one term that scores, unless it [only excludes](Self::only_excludes).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    terms: Vec<Term>,
    condition: Option<Condition>,
    binds: bool,
    groups: Vec<Pattern>,
    pub(crate) forms: Vec<plurals::Form>,
    pub(crate) passages: u8,
    pub(crate) citation_field: Option<String>,
    pub(crate) quotes_elsewhere: bool,
    pub(crate) quotes_citations: bool,
}

impl Query {
    /// A text without any word gives a query that matches nothing.
    pub fn parse(text: &str, syntax: Syntax) -> Result<Self, QueryError> {
        Self::parse_into(text, syntax, Terms::default(), false, None)
    }

    /// As [`Self::parse`], and also says how the text was understood, in a form that parses to the same query.
    pub fn understand(text: &str, syntax: Syntax) -> Result<(Self, String), QueryError> {
        Self::understand_as(text, syntax, Manner::default())
    }

    /// As [`Self::understand`], and each word that has no `#` before it also finds its plural or singular.
    pub fn understand_with_plurals(text: &str, syntax: Syntax) -> Result<(Self, String), QueryError> {
        Self::understand_as(text, syntax, Manner { plurals: true, ..Manner::default() })
    }

    pub fn understand_as(text: &str, syntax: Syntax, manner: Manner) -> Result<(Self, String), QueryError> {
        let plurals = manner.plurals;
        if syntax == Syntax::Legal
            && let Some(at) = plurals::misplaced_mark(text)
        {
            return Err(QueryError::new(text, at, Problem::MisplacedExactMark));
        }
        let mut understood = String::new();
        let query = Self::parse_into(text, syntax, Terms::of(manner), plurals, Some(&mut understood))?;
        // Writing a query out can take it past a limit, or drop a sign that decided how a word was read. So it is parsed
        // again, unless it has only gained braces around the whole. Those matter only to a parenthesis before a page.
        let inside_braces = understood.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
        let is_same = understood == text
            || (inside_braces == Some(text) && !text.trim_end_matches(')').contains(')'))
            || Self::parse_into(&understood, syntax, Terms::of(manner), plurals, None)
                .is_ok_and(|again| again == query);
        Ok((query, if is_same { understood } else { text.to_owned() }))
    }

    fn parse_into(
        text: &str,
        syntax: Syntax,
        terms: Terms,
        plurals: bool,
        understood: Option<&mut String>,
    ) -> Result<Self, QueryError> {
        if text.len() > MAX_QUERY_TEXT_BYTES {
            let at = text.floor_char_boundary(MAX_QUERY_TEXT_BYTES);
            return Err(QueryError::new(text, at, Problem::TooLong));
        }
        match syntax {
            Syntax::Legal => parser::parse_legal(text, terms, plurals, understood),
            Syntax::Plain => parser::parse_plain(text, terms, plurals, understood),
        }
    }

    /// The terms, in the order of their first use. Groups and other spellings have terms of their own.
    pub fn terms(&self) -> &[Term] {
        &self.terms
    }

    /// The words that it looks for, as text without operators. A run of unspaced characters is given whole.
    pub fn sought(&self) -> String {
        let mut sought = String::new();
        let mut follows_unspaced = false;
        for term in self.terms.iter().filter(|term| term.repeats > 0 && !term.is_implied()) {
            let is_unspaced = is_unspaced_word(&term.text);
            let is_in_run = follows_unspaced && is_unspaced;
            sought.extend([
                if sought.is_empty() || is_in_run { "" } else { " " },
                term.text.trim_end_matches('_'),
            ]);
            follows_unspaced = is_unspaced;
        }
        sought
    }

    /// The unquoted citations, docket numbers and runs of unspaced characters, whose words score only where
    /// they stand together. None has a root.
    pub fn groups(&self) -> &[Pattern] {
        &self.groups
    }

    /// What a matching document must meet; `None` if any one term is enough.
    pub fn condition(&self) -> Option<&Condition> {
        self.condition.as_ref()
    }

    /// The query that scores every document as this one does, and that any one term is enough for.
    pub fn without_condition(&self) -> Self {
        Self {
            terms: self.terms.clone(),
            groups: self.groups.clone(),
            forms: self.forms.clone(),
            ..Self::default()
        }
    }

    /// Whether the query has a quote, an operator or a connector, or is only citations, so that every hit
    /// must match it, from whichever stage it comes.
    pub fn binds(&self) -> bool {
        self.binds
    }

    /// The query that every hit must match, from whichever stage it comes.
    pub fn binding(self) -> Self {
        let any_term = || {
            Condition::Any(
                (0..self.terms.len()).map(|id| Condition::Has(Pattern::Phrase(vec![id]))).collect(),
            )
        };
        let condition = self.condition.clone().or_else(|| (!self.terms.is_empty()).then(any_term));
        Self { binds: condition.is_some(), condition, ..self }
    }

    /// Whether it has a `NOT`, so that a text can stop matching by growing.
    pub fn excludes(&self) -> bool {
        self.condition.as_ref().is_some_and(Condition::excludes)
    }

    /// Whether it is the `NOT privacy` of `ju(brennan) NOT privacy`. Its matches have no score, and can only be listed.
    pub fn only_excludes(&self) -> bool {
        self.excludes() && self.terms.iter().all(|term| term.repeats == 0)
    }

    /// Whether a document with this text matches.
    pub fn matches(&self, text: &str) -> bool {
        self.tester().matches(text)
    }

    /// For many texts.
    pub fn tester(&self) -> Tester<'_> {
        Tester { query: self, scan: Scan::for_query(self) }
    }

    /// As [`Self::matches`], but gives up as [`Condition::holds`] does.
    pub fn try_matches<E>(&self, text: &str, stop: &mut dyn FnMut() -> Result<(), E>) -> Result<bool, E> {
        self.tester().try_matches(text, stop)
    }
}

/// Tells which texts match one query.
pub struct Tester<'q> {
    query: &'q Query,
    scan: Scan<'q>,
}

impl Tester<'_> {
    pub fn matches(&mut self, text: &str) -> bool {
        let Ok(verdict) = self.try_matches::<Infallible>(text, &mut || Ok(()));
        verdict
    }

    fn try_matches<E>(&mut self, text: &str, stop: &mut dyn FnMut() -> Result<(), E>) -> Result<bool, E> {
        self.scan.read(text);
        match &self.query.condition {
            Some(condition) => condition.holds(&mut self.scan, stop),
            None => Ok(self.scan.found_any()),
        }
    }
}

impl Condition {
    fn excludes(&self) -> bool {
        match self {
            Self::Has(_) => false,
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::excludes),
            Self::Not(_) => true,
        }
    }

    /// Whether the terms' places matter, and not only their presence.
    pub fn needs_positions(&self) -> bool {
        match self {
            Self::Has(pattern) => pattern.needs_positions(),
            Self::All(parts) | Self::Any(parts) => parts.iter().any(Self::needs_positions),
            Self::Not(inner) => inner.needs_positions(),
        }
    }
}

impl Pattern {
    /// Whether the terms' places matter, and not only their presence.
    pub fn needs_positions(&self) -> bool {
        match self {
            Self::Phrase(terms) => terms.len() > 1,
            Self::Either(patterns) => patterns.iter().any(Self::needs_positions),
            Self::Spelled(_) | Self::Chain(..) => true,
        }
    }
}
