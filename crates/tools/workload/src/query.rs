//! Searches, and the options that both workloads give them.

use rand::Rng;

use crate::{
    Corpus, Day, QueryKind, QueryShape, Restriction, Version, Wording,
    corpus::Source,
    fields::DAYS,
    random::{Random, Stream, zipf},
};

const DISTINCT_QUERIES: u64 = 10_000_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub kind: QueryKind,
    pub wording: Wording,
    pub vector: Vec<f32>,
    /// Row after row.
    pub tokens: Vec<f32>,
    pub restriction: Option<Restriction>,
    pub snippets: bool,
}

impl Query {
    pub(crate) fn new(kind: QueryKind, wording: Wording, vector: Vec<f32>, tokens: Vec<f32>) -> Self {
        Self { kind, wording, vector, tokens, restriction: None, snippets: false }
    }

    /// The number of the next query that a user sends. Some are far more popular than others.
    pub fn draw_number(random: &mut impl Rng) -> u64 {
        zipf(random, DISTINCT_QUERIES, 0.7)
    }
}

impl Corpus {
    /// Query `number`: made from a random document of the stand-in's load, or from an opinion that is held out.
    pub fn query(&self, shape: &QueryShape, number: u64) -> Query {
        self.make_query(shape, number, None)
    }

    pub fn query_about(&self, shape: &QueryShape, number: u64, source: Version) -> Query {
        self.make_query(shape, number, Some(source))
    }

    fn make_query(&self, shape: &QueryShape, number: u64, about: Option<Version>) -> Query {
        let stream = |purpose| Stream::Query.open(self.shape().seed, number, purpose);
        let any_document = Version::loaded(stream(0).random_range(0..self.shape().documents));
        let random = &mut stream(1);
        let (query, snippets) = match &self.source {
            Source::StandIn(source) => (source.query(random, shape, about.unwrap_or(any_document)), 0.0),
            Source::Opinions(source) => (source.query(random, shape, about), 0.5),
        };
        Query {
            restriction: self.choose_restriction(random, shape, any_document),
            snippets: random.random_bool(shape.snippets.unwrap_or(snippets)),
            ..query
        }
    }

    /// A filter has nothing to do with the query's words, which is the hard case for a dense index.
    fn choose_restriction(
        &self,
        random: &mut Random,
        shape: &QueryShape,
        any: Version,
    ) -> Option<Restriction> {
        let mut restriction = Restriction::default();
        if let Some(share) = shape.selectivity {
            let start = random.random::<f64>() * (1.0 - share);
            let (first, end) = (Day::at_share(start), Day::at_share(start + share));
            restriction.filed = Some((first, Day(end.0.saturating_sub(1)).max(first)));
            return Some(restriction);
        }
        match (&self.source, random.random_range(0..100)) {
            (Source::StandIn(_), 0..15) => restriction.courts = vec![self.courts.draw(random)],
            (Source::Opinions(_), 0..15) => restriction.courts = self.some_courts(random),
            (Source::StandIn(_), 15..20) | (Source::Opinions(_), 15..30) => {
                restriction.filed = Some(some_years(random))
            }
            (Source::Opinions(_), 30..40) => {
                restriction.courts = self.some_courts(random);
                restriction.filed = Some(some_years(random));
            }
            (Source::Opinions(_), 40..45) => restriction.case = self.fields(any).case,
            _ => return None,
        }
        Some(restriction)
    }

    fn some_courts(&self, random: &mut Random) -> Vec<u32> {
        let mut courts: Vec<u32> =
            (0..random.random_range(1..=3)).map(|_| self.courts.draw(random)).collect();
        courts.sort_unstable();
        courts.dedup();
        courts
    }
}

fn some_years(random: &mut Random) -> (Day, Day) {
    let days = random.random_range(1..=10) * 365;
    let first = random.random_range(0..=DAYS - days);
    (Day(first), Day(first + days - 1))
}
