//! Small made-up filings and queries, for runs that need a load but no oracle.

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_api::{Op, SearchRequest, Tokens, Vector};
use tidemark_core::{Index, Revision};

use crate::DIMENSIONS;

const VOCABULARY: u32 = 30;

pub fn id(number: u64) -> String {
    format!("filing-{number}")
}

pub fn put(index: Index, number: u64, revision: u64) -> Op {
    let (mut random, id, revision) = (random_for(number, revision), id(number), Revision(revision));
    match index {
        Index::Keyword => Op::put_text(id, revision, words(&mut random, 12), None),
        Index::Dense => Op::put_vector(id, revision, vector(&mut random)),
        Index::Token => Op::put_tokens(id, revision, Tokens::new(vector(&mut random), DIMENSIONS)),
    }
}

/// A revision's dense vector, which is also its one token vector.
pub(crate) fn vector_of(number: u64, revision: u64) -> Vec<f32> {
    vector(&mut random_for(number, revision))
}

fn random_for(number: u64, revision: u64) -> StdRng {
    StdRng::seed_from_u64(number << 20 | revision)
}

/// A search that uses all three stages.
pub fn query(number: u64) -> SearchRequest {
    let mut random = StdRng::seed_from_u64(number);
    SearchRequest {
        text: Some(words(&mut random, 3)),
        vector: Some(Vector(vector(&mut random))),
        tokens: Some(Tokens::new(vector(&mut random), DIMENSIONS)),
        ..SearchRequest::default()
    }
}

fn words(random: &mut StdRng, count: usize) -> String {
    (0..count).map(|_| format!("word{} ", random.random_range(0..VOCABULARY))).collect()
}

fn vector(random: &mut StdRng) -> Vec<f32> {
    (0..DIMENSIONS).map(|_| random.random_range(-1.0..1.0)).collect()
}
