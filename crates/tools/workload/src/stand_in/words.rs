//! Choosing words, and spelling them.
//!
//! Rare words are computed, not looked up: with tables of the whole vocabulary, every word misses the cache.

use rand::RngCore;

use crate::random::{Random, Stream, ZipfTable, mix};

pub(crate) const VOCABULARY: u32 = 1_000_000;

/// A word's rank in the vocabulary; 0 is the commonest.
pub type Word = u32;

const WORDS_PER_TOPIC: u32 = 1000;
/// Commoner words belong to no topic.
const FIRST_TOPIC_WORD: f64 = 100.0;
/// Beyond this rank, Zipf 1 is a log-uniform number to within one part in two thousand.
const TABULATED_WORDS: u32 = 1000;

struct LogUniform {
    first: f64,
    octaves: f64,
}

impl LogUniform {
    fn new(first: f64) -> Self {
        Self { first, octaves: (f64::from(VOCABULARY) / first).log2() }
    }

    fn word(&self, bits: u64) -> Word {
        let share = (bits >> 11) as i64 as f64 / (1_u64 << 53) as f64;
        ((self.first * (self.octaves * share).exp2()) as Word).min(VOCABULARY - 1)
    }
}

pub(crate) struct Vocabulary {
    common: ZipfTable,
    rare: LogUniform,
    topic_places: ZipfTable,
    topical: LogUniform,
    topic_seed: u64,
}

impl Vocabulary {
    pub(crate) fn new(seed: u64) -> Self {
        let rare = LogUniform::new(TABULATED_WORDS.into());
        Self {
            common: ZipfTable::with_tail(
                TABULATED_WORDS,
                1.0,
                (rare.octaves * std::f64::consts::LN_2) as f32,
            ),
            rare,
            topic_places: ZipfTable::new(WORDS_PER_TOPIC, 1.0),
            topical: LogUniform::new(FIRST_TOPIC_WORD),
            topic_seed: Stream::TopicWords.open(seed, 0, 0).next_u64(),
        }
    }

    /// Zipf 1 over all words.
    #[inline]
    pub(crate) fn any_word(&self, random: &mut Random) -> Word {
        match self.common.draw(random) {
            TABULATED_WORDS => self.rare.word(random.next_u64()),
            word => word,
        }
    }

    /// Zipf 1 over the topic's words, whose ranks in the vocabulary are log-uniform.
    #[inline]
    pub(crate) fn topic_word(&self, topic: u32, random: &mut Random) -> Word {
        let place = topic * WORDS_PER_TOPIC + self.topic_places.draw(random);
        self.topical.word(mix(self.topic_seed ^ u64::from(place)))
    }
}

/// The words with spaces between them. Each is one to three syllables and a `k`, so common words are short
/// and none is an operator.
pub fn spell(words: &[Word]) -> String {
    const CONSONANTS: &[u8; 20] = b"bcdfghjklmnpqrstvwxz";
    const VOWELS: &[u8; 5] = b"aeiou";
    let mut text = Vec::with_capacity(words.len() * 8);
    for &word in words {
        let mut rest = word as usize;
        loop {
            text.extend([CONSONANTS[rest % 20], VOWELS[rest / 20 % 5]]);
            rest /= 100;
            if rest == 0 {
                break;
            }
        }
        text.extend(b"k ");
    }
    text.pop();
    String::from_utf8(text).expect("the letters are ASCII")
}
