//! The order of the legal ranking: a tier for each [`Reason`], and then the other hits.
//!
//! A hit's score is its tier's base plus its merit within the tier, which is from 0 to 1. For example, the second tier from
//! the bottom has scores from 2 to 3. A filing that several tiers have is listed in the first of them.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use tidemark_api::Reason;
use tidemark_core::{DocKey, PerIndex};
use tidemark_text::{
    Authorities, CaseName, Citing, Manner, Meaning, Query, Reference, Sameness, Syntax, citations_in,
};
use tidemark_wire::shard::Case;

use super::{
    merge::{Ranked, best_first},
    merit,
};

/// A case has a handful of citations, but dozens of orders can share a page.
const MOST_PARALLEL_CITATIONS: usize = 8;

/// One query finds no more.
const CITATIONS_IN_A_QUERY: usize = 32;

const MOST_NAMED: usize = 5;
/// A title may lack a small word of the name, or abbreviate one.
const LIKENESS_OF_THE_NAME: f32 = 0.8;
/// A title that is further behind is not listed.
const LIKENESS_BEHIND_THE_BEST: f32 = 0.25;

/// A search's text, as the keyword stage and the legal ranking take it.
#[derive(Clone)]
pub struct Reading {
    pub query: Arc<Query>,
    /// If the search asks for the legal ranking, and has words to rank by.
    pub legal: Option<Box<Legal>>,
}

impl Reading {
    pub fn new(text: &str, syntax: Syntax, query: Query, manner: Manner, is_legal: bool) -> Self {
        let is_ranked = is_legal && !query.terms().is_empty();
        Self {
            legal: is_ranked.then(|| Box::new(Legal::of(text, syntax, &query, manner))),
            query: query.into(),
        }
    }

    /// As it is taken when it is counted, sorted or followed, if that differs.
    pub fn as_meant(&self, text: &str, syntax: Syntax, manner: Manner, is_followed: bool) -> Option<Self> {
        // Beside a field, a name is an item already.
        if manner.is_operand {
            return None;
        }
        let Meaning { query, titles } = Meaning::of(text, syntax, &self.query, is_followed)?;
        let mut meant = Self::new(text, syntax, query, manner, self.legal.is_some());
        if let Some(legal) = &mut meant.legal {
            (legal.titles, legal.lists_only_matches) = (titles.map(Arc::new), true);
        }
        Some(meant)
    }

    /// The same, with [no page mark for a volume](Query::with_true_volumes), if that differs.
    pub fn with_true_volumes(&self) -> Option<Self> {
        let mut exact = Self { query: self.query.with_true_volumes()?.into(), legal: self.legal.clone() };
        if let Some(Legal { citing: Citing::Some(citing), .. }) = exact.legal.as_deref_mut() {
            *citing = true_volumes(std::mem::take(citing));
        }
        Some(exact)
    }
}

pub fn true_volumes(query: Query) -> Query {
    query.with_true_volumes().unwrap_or(query)
}

/// What the legal ranking reads in a search's text.
#[derive(Clone, Default)]
pub struct Legal {
    /// Finds one of the query's citations.
    pub cited: Option<Arc<Query>>,
    /// Those that are of cases.
    pub references: Vec<Reference>,
    /// Finds the titles of the cases that it [means](Meaning) by their names alone.
    pub titles: Option<Arc<Query>>,
    /// It is read by its [`Meaning`], so its hits must be among those that it counts.
    pub lists_only_matches: bool,
    pub citing: Citing,
    pub name: Option<CaseName>,
    pub has_operators: bool,
}

impl Legal {
    fn of(text: &str, syntax: Syntax, query: &Query, manner: Manner) -> Self {
        if syntax == Syntax::Plain {
            return Self { name: CaseName::find(text).filter(|name| name.is_marked), ..Self::default() };
        }
        let Authorities { cited, references, citing, name, has_operators } =
            Authorities::read_as(text, query, manner);
        Self { cited: cited.map(Arc::new), references, citing, name, has_operators, ..Self::default() }
    }

    /// Whether the query cites nothing and has no sure sign of a name, so that its hits' passages will likely be read.
    pub fn is_prose(&self) -> bool {
        self.cited.is_none()
            && self.citing == Citing::None
            && !self.name.as_ref().is_some_and(|name| name.is_marked)
    }

    /// Finds the filings that cite these cases in a form that the query lacks, and says if it leaves some forms out.
    pub fn parallel_query(&self, query: &Query, cases: &[Case]) -> Option<(Query, bool)> {
        let all = self.parallel_citations(cases);
        let taken = &all[..all.len().min(MOST_PARALLEL_CITATIONS)];
        Some((query.citing_instead(taken)?, taken.len() < all.len()))
    }

    /// The same for all those forms, however many they are.
    pub fn parallel_queries(&self, cases: &[Case]) -> Vec<Query> {
        let all = self.parallel_citations(cases);
        all.chunks(CITATIONS_IN_A_QUERY).filter_map(Query::of_citations).map(true_volumes).collect()
    }

    /// A query with operators says itself what to find.
    fn parallel_citations<'a>(&self, cases: &'a [Case]) -> Vec<&'a str> {
        let mut seen = BTreeSet::new();
        let values = cases.iter().filter(|_| !self.has_operators).flat_map(|case| &case.citations);
        let is_in_query = |citation| self.cited.as_ref().is_some_and(|cited| cited.matches(citation));
        let all = values.flat_map(|value| citations_in(value));
        all.filter(|&citation| seen.insert(citation) && !is_in_query(citation)).collect()
    }
}

/// The few titles that a name most likely means.
pub fn named_cases(mut cases: Vec<Case>) -> Vec<(Reason, Case)> {
    merit::order_by_name(&mut cases);
    let best = cases.iter().map(|case| case.likeness.on_same_side).fold(0.0, f32::max);
    let has_same = cases.iter().any(|case| case.likeness.sameness != Sameness::None);
    let close =
        cases.into_iter().filter(|case| case.likeness.on_same_side >= best - LIKENESS_BEHIND_THE_BEST);
    let reason = |case: &Case| match case.likeness.sameness {
        Sameness::None if has_same || case.likeness.on_same_side < LIKENESS_OF_THE_NAME => {
            Reason::SimilarName
        }
        _ => Reason::NamedCase,
    };
    close.take(MOST_NAMED).map(|case| (reason(&case), case)).collect()
}

fn base(reason: Option<Reason>) -> f32 {
    match reason {
        Some(Reason::CitedCase) => 8.0,
        Some(Reason::NamedCase | Reason::SimilarName | Reason::NameDiffers) => 6.0,
        Some(Reason::HasCitation) => 4.0,
        Some(Reason::HasParallelCitation) => 2.0,
        None | Some(Reason::Other) => 0.0,
    }
}

/// The tiers of one ranking. They are added from the first to the last.
#[derive(Default)]
pub struct Tiers {
    ranking: Vec<Ranked>,
    places: HashMap<DocKey, usize>,
}

impl Tiers {
    /// The cases come in their own order.
    pub fn add_cases<'a>(&mut self, cases: impl Iterator<Item = (Reason, &'a Case)>) {
        for ((reason, case), rank) in cases.zip(1_u16..) {
            self.add(Some(reason), [Ranked { score: 1.0 / f32::from(rank), ..Ranked::of(case.key) }]);
        }
    }

    /// Each hit's `score` is its merit.
    pub fn add(&mut self, reason: Option<Reason>, hits: impl IntoIterator<Item = Ranked>) {
        for hit in hits {
            let place = *self.places.entry(hit.key).or_insert_with(|| {
                self.ranking.push(Ranked { score: base(reason) + hit.score, reason, ..hit });
                self.ranking.len() - 1
            });
            let scores = &mut self.ranking[place].scores;
            *scores = PerIndex::from_fn(|index| scores[index].or(hit.scores[index]));
        }
    }

    pub fn into_ranking(mut self) -> Vec<Ranked> {
        self.ranking.sort_unstable_by(|a, b| best_first((a.score, a.key), (b.score, b.key)));
        self.ranking
    }
}
