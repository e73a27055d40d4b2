//! The content of each revision of each document.

use rand::{Rng, seq::IndexedRandom};
use rand_distr::StandardNormal;
use tidemark_core::Revision;

use crate::{
    Block, CorpusShape, Day, EVENTS_PER_BLOCK, Fields, Word,
    fields::COURTS,
    random::{Random, Stream, ZipfTable, add_scaled, blur, direction, fill_direction},
    spell,
    words::Vocabulary,
};

const TOPICS: u32 = 4096;
const LENGTH_SIGMA: f64 = 0.6;
const WORDS_PER_TOKEN: usize = 6;
const MIN_TOKENS: usize = 4;

/// What every near-duplicate varies.
const ORIGINAL: Version = Version::loaded(u64::MAX);
/// A near-duplicate replaces one word in this many.
const WORDS_PER_VARIATION: usize = 40;
const VARIATION_NOISE: f32 = 0.1;

/// One revision of one document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    pub document: u64,
    pub revision: Revision,
}

impl Version {
    /// The document as the bulk load has it.
    pub const fn loaded(document: u64) -> Self {
        Self { document, revision: Revision(1) }
    }
}

pub fn document_id(document: u64) -> String {
    format!("d{document}")
}

pub fn document_number(id: &str) -> Option<u64> {
    id.strip_prefix('d')?.parse().ok()
}

/// The generator.
pub struct Corpus {
    shape: CorpusShape,
    vocabulary: Vocabulary,
    topics: ZipfTable,
    pub(crate) courts: ZipfTable,
    /// Each topic's direction before any drift.
    centres: Vec<Vec<f32>>,
}

impl Corpus {
    pub fn new(shape: CorpusShape) -> Self {
        Self {
            shape,
            vocabulary: Vocabulary::new(shape.seed),
            topics: ZipfTable::new(TOPICS, 0.5),
            courts: ZipfTable::new(COURTS, 1.0),
            centres: (0..TOPICS).map(|topic| centre(&shape, topic, 0)).collect(),
        }
    }

    pub fn shape(&self) -> &CorpusShape {
        &self.shape
    }

    pub fn text(&self, version: Version) -> String {
        spell(&self.words(version))
    }

    pub fn words(&self, version: Version) -> Vec<Word> {
        let random = &mut self.random(Stream::Words, version);
        if self.is_near_duplicate(version) {
            let mut words = self.words(ORIGINAL);
            for _ in 0..words.len().div_ceil(WORDS_PER_VARIATION) {
                let place = random.random_range(0..words.len());
                words[place] = self.vocabulary.any_word(random);
            }
            return words;
        }
        let [main, second] = self.topics_of(version);
        let stretch = (LENGTH_SIGMA * random.sample::<f64, _>(StandardNormal)).exp().clamp(0.125, 12.5);
        let length = (f64::from(self.shape.median_words) * stretch) as usize;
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

    pub fn fields(&self, version: Version) -> Fields {
        let random = &mut self.random(Stream::Fields, version);
        Fields { court: self.courts.draw(random), filed: Day::at_share(random.random()) }
    }

    /// Of unit length.
    pub fn vector(&self, version: Version) -> Vec<f32> {
        let (mut vector, noise) = match self.is_near_duplicate(version) {
            true => (self.vector(ORIGINAL), VARIATION_NOISE),
            false => (self.topic_mixture(version), 0.9),
        };
        blur(&mut self.random(Stream::Vector, version), &mut vector, noise);
        vector
    }

    /// Unit vectors for the rarest words, row after row.
    pub fn tokens(&self, version: Version) -> Vec<f32> {
        let mut words = self.words(version);
        let count = (words.len() / WORDS_PER_TOKEN).clamp(MIN_TOKENS, self.shape.max_tokens as usize);
        words.sort_unstable_by_key(|&word| std::cmp::Reverse(word));
        words.dedup();
        self.token_vectors(&mut self.random(Stream::Tokens, version), &words, count)
    }

    /// One vector for each of the first `count` words, which repeat if there are fewer.
    pub(crate) fn token_vectors(&self, random: &mut Random, words: &[Word], count: usize) -> Vec<f32> {
        let mut rows = vec![0.0; count * self.shape.token_dims];
        for (row, &word) in rows.chunks_exact_mut(self.shape.token_dims).zip(words.iter().cycle()) {
            fill_direction(&mut Stream::WordVector.open(self.shape.seed, word.into(), 0), row);
            blur(random, row, 0.3);
        }
        rows
    }

    fn random(&self, stream: Stream, version: Version) -> Random {
        stream.open(self.shape.seed, version.document, version.revision.0)
    }

    fn topics_of(&self, version: Version) -> [u32; 2] {
        let random = &mut self.random(Stream::Topics, version);
        [self.topics.draw(random), self.topics.draw(random)]
    }

    fn topic_mixture(&self, version: Version) -> Vec<f32> {
        let drift = self.shape.drift_events.zip(Block::of(version.revision));
        let era = drift.map(|(period, block)| 1 + block.0 * EVENTS_PER_BLOCK / period);
        let [mut main, second] = self.topics_of(version).map(|topic| match era {
            Some(era) => centre(&self.shape, topic, era),
            None => self.centres[topic as usize].clone(),
        });
        add_scaled(&mut main, 0.6, &second);
        main
    }

    /// Near-duplicates are spread evenly through the load.
    fn is_near_duplicate(&self, version: Version) -> bool {
        let CorpusShape { documents, near_duplicates, .. } = self.shape;
        version.document < documents
            && version.document * near_duplicates.min(documents) % documents < near_duplicates
    }
}

fn centre(shape: &CorpusShape, topic: u32, era: u64) -> Vec<f32> {
    direction(&mut Stream::TopicCentre.open(shape.seed, topic.into(), era), shape.dense_dims)
}
