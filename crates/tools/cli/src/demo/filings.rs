//! Made-up filings, and a toy encoder that needs no model.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;
use tidemark_client::api::{Fields, Op, SearchRequest, Tokens, Vector};
use tidemark_core::{DocKey, Index, Revision};

use crate::cluster::settings::LOCAL;

const COURTS: &[&str] = &["ca1", "ca2", "ca5", "ca9", "scotus"];
const ORDERS: &[&str] =
    &["Order denying", "Order granting", "Opinion on", "Appeal concerning", "Motion for", "Brief on"];
const SUBJECTS: &[&str] = &[
    "qualified immunity",
    "summary judgment",
    "class certification",
    "attorney fees",
    "personal jurisdiction",
    "a preliminary injunction",
    "punitive damages",
    "arbitration",
    "habeas relief",
    "sanctions",
];
const SETTINGS: &[&str] = &[
    "after a traffic stop",
    "in a school search",
    "for prison officers",
    "in a patent dispute",
    "over a lease",
    "after a data breach",
    "in a wage claim",
    "over water rights",
    "in an antitrust suit",
    "after an arrest",
];

pub struct Filing {
    pub id: String,
    text: String,
    court: &'static str,
}

impl Filing {
    pub fn new(id: &str, text: &str) -> Self {
        Self { id: id.into(), text: text.into(), court: COURTS[0] }
    }

    pub fn put(&self, index: Index) -> Op {
        let (id, revision) = (self.id.as_str(), Revision(1));
        match index {
            Index::Keyword => {
                let fields = Fields::from_value(&json!({"title": self.text, "court": self.court})).ok();
                Op::put_text(id, revision, &self.text, fields)
            }
            Index::Dense => Op::put_vector(id, revision, dense(&self.text)),
            Index::Token => Op::put_tokens(id, revision, tokens(&self.text)),
        }
    }
}

pub fn corpus() -> Vec<Filing> {
    let random = &mut StdRng::seed_from_u64(1);
    let titles = ORDERS.iter().flat_map(|order| {
        SUBJECTS.iter().flat_map(move |subject| {
            SETTINGS.iter().map(move |setting| format!("{order} {subject} {setting}"))
        })
    });
    let filing = |(number, text)| Filing {
        id: format!("filing-{number:03}"),
        text,
        court: COURTS.choose(random).expect("there are courts"),
    };
    (1..).zip(titles).map(filing).collect()
}

pub fn search(text: &str) -> SearchRequest {
    SearchRequest {
        text: Some(text.into()),
        vector: Some(Vector(dense(text))),
        tokens: Some(tokens(text)),
        limit: Some(3),
        ..SearchRequest::default()
    }
}

fn dense(text: &str) -> Vec<f32> {
    let words = word_vectors(text, LOCAL.dense_dims);
    unit(words.reduce(|sum, word| sum.iter().zip(word).map(|(a, b)| a + b).collect()).unwrap_or_default())
}

fn tokens(text: &str) -> Tokens {
    Tokens::new(word_vectors(text, LOCAL.token_dims).flatten().collect(), LOCAL.token_dims.into())
}

/// A random direction for each word, always the same one.
fn word_vectors(text: &str, dims: u16) -> impl Iterator<Item = Vec<f32>> {
    text.split_whitespace().map(move |word| {
        let mut random =
            StdRng::seed_from_u64(u128::from_le_bytes(DocKey::of(&word.to_lowercase()).0) as u64);
        unit((0..dims).map(|_| random.random_range(-1.0..1.0)).collect())
    })
}

fn unit(vector: Vec<f32>) -> Vec<f32> {
    let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    vector.iter().map(|value| value / length).collect()
}
