//! The order of the legal ranking: a tier for each [`Reason`], and then the other hits.
//!
//! A hit's score is its tier's base plus its merit within the tier, which is from 0 to 1. For example, the second tier from
//! the bottom has scores from 2 to 3. A filing that several tiers have is listed in the first of them.

use std::{collections::HashMap, sync::Arc};

use tidemark_api::Reason;
use tidemark_text::{Authorities, Citing, Query, Syntax, citations_in};
use tidemark_wire::shard::Case;

use super::merge::{Ranked, best_first};

/// A case has a handful of citations, but dozens of orders can share a page.
const MOST_PARALLEL_CITATIONS: usize = 8;

/// What the legal ranking reads in a search's text.
#[derive(Default)]
pub struct Legal {
    /// Finds one of the query's citations.
    pub cited: Option<Arc<Query>>,
    pub citing: Citing,
    pub has_operators: bool,
}

impl Legal {
    pub fn of(text: &str, syntax: Syntax, query: &Query) -> Self {
        if syntax == Syntax::Plain {
            return Self::default();
        }
        let Authorities { cited, citing, has_operators } = Authorities::of(text, query);
        Self { cited: cited.map(Arc::new), citing, has_operators }
    }

    /// Finds the filings that cite these cases in a form that the query lacks. A query with operators says itself what to find.
    pub fn parallel_query(&self, query: &Query, cases: &[Case]) -> Option<Query> {
        let cited = self.cited.as_ref().filter(|_| !self.has_operators)?;
        let mut others = Vec::new();
        for citation in cases.iter().flat_map(|case| &case.citations).flat_map(|value| citations_in(value)) {
            if others.len() == MOST_PARALLEL_CITATIONS {
                break;
            }
            if !others.contains(&citation) && !cited.matches(citation) {
                others.push(citation);
            }
        }
        query.citing_instead(&others)
    }
}

fn base(reason: Option<Reason>) -> f32 {
    match reason {
        Some(Reason::CitedCase) => 8.0,
        Some(Reason::HasCitation) => 4.0,
        Some(Reason::HasParallelCitation) => 2.0,
        None => 0.0,
    }
}

/// The tiers of one ranking. They are added from the first to the last.
#[derive(Default)]
pub struct Tiers {
    ranking: Vec<Ranked>,
    places: HashMap<tidemark_core::DocKey, usize>,
}

impl Tiers {
    /// The cases come in their own order.
    pub fn add_cases(&mut self, reason: Reason, cases: &[Case]) {
        let ranked =
            |(case, rank): (&Case, u16)| Ranked { score: 1.0 / f32::from(rank), ..Ranked::of(case.key) };
        self.add(Some(reason), cases.iter().zip(1..).map(ranked));
    }

    /// Each hit's `score` is its merit.
    pub fn add(&mut self, reason: Option<Reason>, hits: impl IntoIterator<Item = Ranked>) {
        for hit in hits {
            let place = *self.places.entry(hit.key).or_insert_with(|| {
                self.ranking.push(Ranked { score: base(reason) + hit.score, reason, ..hit });
                self.ranking.len() - 1
            });
            let scores = &mut self.ranking[place].scores;
            *scores = tidemark_core::PerIndex::from_fn(|index| scores[index].or(hit.scores[index]));
        }
    }

    pub fn into_ranking(mut self) -> Vec<Ranked> {
        self.ranking.sort_unstable_by(|a, b| best_first((a.score, a.key), (b.score, b.key)));
        self.ranking
    }
}

/// Turns the scores of a list that is in the order of the stages into merits, in the same order.
pub fn by_stages(mut hits: Vec<Ranked>) -> Vec<Ranked> {
    let best = hits.first().map_or(0.0, |hit| hit.score);
    let range = best - hits.last().map_or(0.0, |hit| hit.score.min(0.0));
    for hit in &mut hits {
        hit.score = if range > 0.0 { 1.0 - (best - hit.score) / range } else { 1.0 };
    }
    hits
}
