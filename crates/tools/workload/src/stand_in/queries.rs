//! The stand-in's searches, each made from one document.

use rand::{Rng, seq::IndexedRandom};

use super::{StandIn, Word, spell};
use crate::{
    Chain, Query, QueryKind, QueryShape, Reach, Term, Version, Wording,
    random::{Random, blur},
};

const MAX_DISTANCE: usize = 10;

impl StandIn {
    /// It has no filter yet, and asks for no snippets.
    pub fn query(&self, random: &mut Random, shape: &QueryShape, source: Version) -> Query {
        let (kind, wording, words) = choose_words(random, shape, &self.words(source));
        let mut vector = self.vector(source);
        blur(random, &mut vector, 0.5);
        Query::new(kind, wording, vector, self.token_vectors(random, &words, shape.query_tokens as usize))
    }
}

fn choose_words(random: &mut Random, shape: &QueryShape, text: &[Word]) -> (QueryKind, Wording, Vec<Word>) {
    let term = |word: &Word| Term::word(spell(&[*word]));
    let choice: f64 = random.random();
    if choice < shape.phrases {
        let length = random.random_range(2..=4).min(text.len());
        let words = &text[random.random_range(0..=text.len() - length)..][..length];
        let phrase = Chain::phrase(words.iter().map(term).collect());
        return (QueryKind::Phrases, Wording::new(vec![phrase], Vec::new(), Vec::new()), words.to_vec());
    }
    if choice < shape.phrases + shape.proximity {
        let distance = random.random_range(2..=MAX_DISTANCE);
        let gap = random.random_range(1..=distance.min(text.len() - 1));
        let start = random.random_range(0..text.len() - gap);
        let words = vec![text[start], text[start + gap]];
        let sides = words.iter().map(|word| vec![vec![term(word)]]).collect();
        let near = Chain { sides, reaches: vec![Reach::Words(distance)] };
        return (QueryKind::Connectors, Wording::new(vec![near], Vec::new(), Vec::new()), words);
    }
    let usual = if random.random_bool(0.9) { 2..=8 } else { 9..=24 };
    let count = shape.query_words.unwrap_or(random.random_range(usual));
    let words: Vec<Word> = (0..count).filter_map(|_| text.choose(random).copied()).collect();
    (QueryKind::Words, Wording::new(Vec::new(), words.iter().map(term).collect(), Vec::new()), words)
}
