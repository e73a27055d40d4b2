//! What a search asks for, in the short form that a history keeps.

use serde::{Deserialize, Serialize};
use serde_json::json;
use tidemark_api::{SearchRequest, Tokens, Vector};

use crate::{
    corpus::{self, COURTS, Content, Corpus, Doc, GAUGE_WORD, LASTING, YEARS},
    random::Random,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// Empty for no keyword stage.
    pub words: Vec<u8>,
    /// The seed of the dense vector.
    pub vector: Option<u64>,
    /// The seed of the token vectors.
    pub tokens: Option<u64>,
    /// Filters on the run's name.
    pub own_only: bool,
    pub lasting_only: bool,
    pub courts: Option<[usize; 2]>,
    /// From the first, and before the second.
    pub years: Option<(usize, usize)>,
    pub limit: usize,
    pub candidates: usize,
    pub same_revision: bool,
    pub exact: bool,
    #[serde(default)]
    pub tolerate_missing: usize,
}

impl Query {
    pub(crate) fn random(random: &mut Random, alone: bool) -> Self {
        let (keyword, dense) = random.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let word_count = if keyword { 1 + random.below(4) } else { 0 };
        let first_year = random.below(YEARS);
        let query = Self {
            words: (0..word_count).map(|_| corpus::word(random)).collect(),
            vector: dense.then(|| random.seed()),
            tokens: random.percent(60).then(|| random.seed()),
            own_only: !alone || random.percent(20),
            lasting_only: random.percent(30),
            courts: random.percent(20).then(|| [random.below(COURTS), random.below(COURTS)]),
            years: random.percent(15).then(|| (first_year, first_year + 1 + random.below(YEARS))),
            limit: random.pick(&[3, 5, 10, 10, 25]),
            candidates: random.pick(&[3, 5, 10, 30, 200]),
            same_revision: random.percent(15),
            // Beside others' documents it would be a heavy load.
            exact: dense && random.percent(if alone { 50 } else { 2 }),
            tolerate_missing: 0,
        };
        Self { tolerate_missing: if query.limit == 5 { word_count } else { 0 }, ..query }
    }

    /// Finds the two gauges.
    pub(crate) fn gauge() -> Self {
        Self { words: vec![GAUGE_WORD], limit: 2, candidates: 2, ..Self::default() }
    }

    pub(crate) fn dense_vector(&self, corpus: &Corpus) -> Option<Vec<f32>> {
        self.vector.map(|seed| Random::new(&[seed]).unit_vector(corpus.dense_dims))
    }

    pub(crate) fn token_vectors(&self, corpus: &Corpus) -> Option<Vec<Vec<f32>>> {
        self.tokens.map(|seed| corpus.tokens(&mut Random::new(&[seed])))
    }

    pub(crate) fn admits(&self, doc: Doc, content: &Content) -> bool {
        (!self.lasting_only || doc.0 < LASTING)
            && self.courts.is_none_or(|courts| courts.contains(&content.court))
            && self.years.is_none_or(|(from, before)| (from..before).contains(&content.year))
    }

    pub(crate) fn request(&self, corpus: &Corpus) -> SearchRequest {
        let conditions = [
            ("check_run", self.own_only.then(|| json!(corpus.name))),
            ("check_lasting", self.lasting_only.then_some(json!(true))),
            ("check_court", self.courts.map(|courts| json!(courts.map(|court| format!("court-{court}"))))),
            ("check_year", self.years.map(|(from, before)| json!({"gte": from, "lt": before}))),
        ];
        let filter: serde_json::Map<_, _> = conditions
            .into_iter()
            .filter_map(|(field, condition)| Some((field.into(), condition?)))
            .collect();
        SearchRequest {
            text: (!self.words.is_empty()).then(|| corpus.text(&self.words)),
            vector: self.dense_vector(corpus).map(Vector),
            tokens: self.token_vectors(corpus).map(|rows| Tokens::new(rows.concat(), corpus.token_dims)),
            filter: (!filter.is_empty())
                .then(|| serde_json::from_value(filter.into()).expect("it is a filter")),
            limit: Some(self.limit as u64),
            candidates: Some(self.candidates as u64),
            same_revision: self.same_revision,
            exact: self.exact,
            tolerate_missing: Some(self.tolerate_missing as u64),
            ..SearchRequest::default()
        }
    }
}
