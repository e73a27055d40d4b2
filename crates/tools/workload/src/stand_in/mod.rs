//! Made-up documents: words and vectors drawn around two topics each.

mod queries;
mod words;

use rand::{Rng, seq::IndexedRandom};

pub use self::words::spell;
use self::words::{Vocabulary, Word};
use crate::{
    CorpusShape, Version,
    random::{Random, Stream, ZipfTable, add_scaled, blur, direction, fill_direction, vary},
};

const TOPICS: u32 = 4096;
const VARIATION_NOISE: f32 = 0.1;

pub(crate) struct StandIn {
    shape: CorpusShape,
    vocabulary: Vocabulary,
    topics: ZipfTable,
    /// Each topic's direction before any drift.
    centres: Vec<Vec<f32>>,
}

impl StandIn {
    pub fn new(shape: CorpusShape) -> Self {
        Self {
            shape,
            vocabulary: Vocabulary::new(shape.seed),
            topics: ZipfTable::new(TOPICS, 0.5),
            centres: (0..TOPICS).map(|topic| centre(&shape, topic, 0)).collect(),
        }
    }

    pub fn text(&self, version: Version) -> String {
        spell(&self.words(version))
    }

    fn words(&self, version: Version) -> Vec<Word> {
        let random = &mut self.shape.random(Stream::Words, version);
        if self.shape.is_near_duplicate(version.document) {
            let mut words = self.words(Version::ORIGINAL);
            vary(random, &mut words, |random| self.vocabulary.any_word(random));
            return words;
        }
        let [main, second] = self.topics_of(version);
        let length = self.shape.draw_length(random);
        let mut words = Vec::with_capacity(length);
        while words.len() < length {
            words.extend(match random.random_range(0..100) {
                0..55 => Some(self.vocabulary.any_word(random)),
                55..78 => Some(self.vocabulary.topic_word(main, random)),
                78..90 => Some(self.vocabulary.topic_word(second, random)),
                _ => words.choose(random).copied(),
            });
        }
        words
    }

    pub fn vector(&self, version: Version) -> Vec<f32> {
        let (mut vector, noise) = match self.shape.is_near_duplicate(version.document) {
            true => (self.vector(Version::ORIGINAL), VARIATION_NOISE),
            false => (self.topic_mixture(version), 0.9),
        };
        blur(&mut self.shape.random(Stream::Vector, version), &mut vector, noise);
        vector
    }

    pub fn tokens(&self, version: Version) -> Vec<f32> {
        let mut words = self.words(version);
        let count = self.shape.token_count(words.len());
        words.sort_unstable_by_key(|&word| std::cmp::Reverse(word));
        words.dedup();
        self.token_vectors(&mut self.shape.random(Stream::Tokens, version), &words, count)
    }

    /// One vector for each of the first `count` words, which repeat if there are fewer.
    fn token_vectors(&self, random: &mut Random, words: &[Word], count: usize) -> Vec<f32> {
        let mut rows = vec![0.0; count * self.shape.token_dims];
        for (row, &word) in rows.chunks_exact_mut(self.shape.token_dims).zip(words.iter().cycle()) {
            fill_direction(&mut Stream::WordVector.open(self.shape.seed, word.into(), 0), row);
            blur(random, row, 0.3);
        }
        rows
    }

    fn topics_of(&self, version: Version) -> [u32; 2] {
        let random = &mut self.shape.random(Stream::Topics, version);
        [self.topics.draw(random), self.topics.draw(random)]
    }

    fn topic_mixture(&self, version: Version) -> Vec<f32> {
        let [mut main, second] = self.topics_of(version).map(|topic| match self.shape.era(version) {
            Some(era) => centre(&self.shape, topic, era),
            None => self.centres[topic as usize].clone(),
        });
        add_scaled(&mut main, 0.6, &second);
        main
    }
}

fn centre(shape: &CorpusShape, topic: u32, era: u64) -> Vec<f32> {
    direction(&mut Stream::TopicCentre.open(shape.seed, topic.into(), era), shape.dense_dims)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::{words::VOCABULARY, *};

    #[test]
    fn no_two_words_are_spelt_alike() {
        let all = spell(&(0..VOCABULARY).collect::<Vec<_>>());
        assert_eq!(all.split(' ').collect::<HashSet<_>>().len(), VOCABULARY as usize);
    }
}
