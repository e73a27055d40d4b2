//! The citations that a query asks for, which the legal ranking looks up and puts first.

mod meaning;
mod name_patterns;
mod references;
mod volumes;

pub use meaning::Meaning;
use references::Mentions;
pub use references::Reference;

use super::{
    Condition, Manner, Pattern, Query, Syntax,
    lexer::Token,
    reading::{self, Reading},
    spelling::Phrase,
    terms::Terms,
};
use crate::{
    CaseName,
    citations::{self, Role},
    written::Written,
};

/// Each citation costs a look-up in every segment. A pasted paragraph seldom has more.
const MOST_LOOKED_UP: usize = 32;

/// What a query in the legal syntax cites.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Authorities {
    /// Finds a text that has one of the citations, quoted ones too. Nothing, if the query cites nothing.
    pub cited: Option<Query>,
    /// Those that are of cases.
    pub references: Vec<Reference>,
    pub citing: Citing,
    /// The first case that it names.
    pub name: Option<CaseName>,
    /// It has a quote, an operator or a connector, so a case that is looked up must also match it.
    pub has_operators: bool,
}

/// Which of a query's matches have one of its unquoted citations.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Citing {
    #[default]
    None,
    All,
    /// Those that match this query, which scores them as the whole one does.
    Some(Query),
}

impl Authorities {
    /// `query` is what `text` was parsed to.
    pub fn of(text: &str, query: &Query) -> Self {
        Self::read_as(text, query, Manner::default())
    }

    /// `query` is what `text` was parsed to in this `manner`.
    pub fn read_as(text: &str, query: &Query, manner: Manner) -> Self {
        // Prose without a number or a sign needs no second reading.
        if !query.binds && query.groups.is_empty() {
            return Self { name: CaseName::find(text), ..Self::default() };
        }
        let Ok(Reading { tokens, terms }) = reading::read(text, Terms::of(manner)) else {
            return Self::default();
        };
        let mut written = Vec::new();
        let mut patterns = Vec::new();
        for (_, token) in &tokens {
            if let Token::Quoted(phrase) = token {
                written.extend(citations_in(&text[phrase.place.clone()]));
            }
            for phrase in unquoted_citations(token) {
                let group = phrase.scoring.first().and_then(|&id| terms.list[id].group);
                // The words of an excluded citation do not score.
                let scores = |group| query.terms.iter().any(|it| it.group == Some(group) && it.repeats > 0);
                if let Some(group) = group.filter(|&group| scores(group)) {
                    written.push(&text[phrase.place.clone()]);
                    patterns.push(&query.groups[group]);
                }
            }
        }
        let citing = match &query.condition {
            _ if patterns.is_empty() => Citing::None,
            Some(condition) if query.binds && needs_one_of(condition, &patterns) => Citing::All,
            _ => Citing::Some(query.requiring_one_of(&patterns)),
        };
        let is_grouping = |token: &Token| matches!(token, Token::Open | Token::Close);
        let start = |citation: &str| citation.as_ptr().addr() - text.as_ptr().addr();
        let places = written.iter().take(MOST_LOOKED_UP).map(|it| start(it)..start(it) + it.len());
        let places = Vec::from_iter(places);
        Self {
            references: if places.is_empty() { Vec::new() } else { Mentions::of(text, &places).references },
            name: name_beside(text, &written),
            cited: Query::of_citations(&written),
            citing,
            has_operators: tokens.iter().any(|(_, token)| {
                (!token.is_unquoted() && !is_grouping(token)) || (manner.is_operand && token.has_name())
            }),
        }
    }
}

fn name_beside(text: &str, citations: &[&str]) -> Option<CaseName> {
    let mut stretches = vec![text];
    for citation in citations.iter().take(MOST_LOOKED_UP) {
        let rest = stretches.pop().unwrap_or_default();
        let (before, after) = rest.split_once(citation).unwrap_or((rest, ""));
        // Further pages go with the citation.
        stretches
            .extend([before, after.trim_start_matches(|next: char| !next.is_alphabetic() && next != '(')]);
    }
    let mut names = stretches.iter().map(|stretch| CaseName::find(stretch));
    let first = names.next()?;
    if first.as_ref().is_some_and(|name| name.is_marked) {
        return first;
    }
    names.flatten().find(|name| name.is_marked).or(first)
}

fn unquoted_citations(token: &Token) -> &[Phrase] {
    match token {
        Token::Cited(cited) => &cited.citations,
        Token::Bare(phrase, Role::LaterSection) => std::slice::from_ref(phrase),
        _ => &[],
    }
}

/// The citations in a short text, as it writes them.
pub fn citations_in(text: &str) -> Vec<&str> {
    citations::places(&written_words(text)).into_iter().map(|place| &text[place]).collect()
}

/// Nothing, if it has more than a query may.
pub(crate) fn written_words(text: &str) -> Vec<Written<'_>> {
    Terms::default().read(text, 0..text.len()).unwrap_or_default()
}

/// Whether every text that meets the condition has one of the patterns.
fn needs_one_of(condition: &Condition, patterns: &[&Pattern]) -> bool {
    match condition {
        Condition::Has(pattern) => patterns.contains(&pattern),
        Condition::All(parts) => parts.iter().any(|part| needs_one_of(part, patterns)),
        Condition::Any(parts) => parts.iter().all(|part| needs_one_of(part, patterns)),
        Condition::Not(_) => false,
    }
}

impl Query {
    /// Finds a text that has one of these citations. Whatever is no citation by itself is passed over.
    pub fn of_citations(written: &[&str]) -> Option<Self> {
        Self::default().citing_instead(written)
    }

    /// As [`Self::of_citations`], and this query's words outside its own citations add to the score.
    pub fn citing_instead(&self, written: &[&str]) -> Option<Self> {
        let words = self
            .terms
            .iter()
            .cloned()
            .enumerate()
            .filter(|(_, term)| term.group.is_none() && term.repeats > 0);
        let (kept, terms): (Vec<_>, _) = words.unzip();
        let forms = self.forms.iter().filter_map(|form| form.among(&kept)).collect();
        Self { terms, forms, ..Self::default() }.requiring_citation(written)
    }

    /// Finds the texts that match this query and have one of these citations, which add to the score.
    pub fn and_citing(&self, written: &[&str]) -> Self {
        self.clone().binding().requiring_citation(written).unwrap_or_default()
    }

    fn requiring_citation(self, written: &[&str]) -> Option<Self> {
        let mut all = self;
        let mut patterns = Vec::new();
        for citation in written.iter().take(MOST_LOOKED_UP) {
            let Ok(mut one) = Self::parse(citation, Syntax::Legal) else { continue };
            if one.groups.is_empty() || !one.binds {
                continue;
            }
            one.for_each_id(&mut |id| *id += all.terms.len());
            for term in &mut one.terms {
                term.group = term.group.map(|group| group + all.groups.len());
            }
            patterns.push(one.groups[0].clone());
            all.terms.append(&mut one.terms);
            all.groups.append(&mut one.groups);
        }
        (!patterns.is_empty()).then(|| all.requiring_one_of(&Vec::from_iter(&patterns)))
    }

    fn requiring_one_of(&self, patterns: &[&Pattern]) -> Self {
        let one = Condition::Any(patterns.iter().map(|&pattern| Condition::Has(pattern.clone())).collect());
        let condition = match self.condition.clone().filter(|_| self.binds) {
            Some(own) => Condition::All(vec![own, one]),
            None => one,
        };
        Self { condition: Some(condition), binds: true, ..self.clone() }
    }
}
