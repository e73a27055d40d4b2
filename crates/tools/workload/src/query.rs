//! Searches, each made from one document.

use rand::{Rng, seq::IndexedRandom};

use crate::{
    Corpus, Day, QueryShape, Restriction, Version, Word,
    fields::DAYS,
    random::{Random, Stream, blur, zipf},
    spell,
};

const DISTINCT_QUERIES: u64 = 10_000_000;
const MAX_DISTANCE: usize = 10;

/// What a query asks of its words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    AnyWord,
    Phrase,
    /// Two words, at most this far apart.
    Near(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub words: Vec<Word>,
    pub form: Form,
    pub vector: Vec<f32>,
    /// Row after row.
    pub tokens: Vec<f32>,
    pub restriction: Option<Restriction>,
    pub snippets: bool,
}

impl Query {
    /// The number of the next query that a user sends. Some are far more popular than others.
    pub fn draw_number(random: &mut impl Rng) -> u64 {
        zipf(random, DISTINCT_QUERIES, 0.7)
    }

    pub fn text(&self) -> String {
        match self.form {
            Form::AnyWord => spell(&self.words),
            Form::Phrase => format!("\"{}\"", spell(&self.words)),
            Form::Near(distance) => {
                format!("{} /{distance} {}", spell(&self.words[..1]), spell(&self.words[1..]))
            }
        }
    }

    /// Whether a text has what the query requires of every hit. Plain words require nothing.
    pub fn admits(&self, text: &[Word]) -> bool {
        let places = |word: Word| (0..text.len()).filter(move |&place| text[place] == word);
        match self.form {
            Form::AnyWord => true,
            Form::Phrase => text.windows(self.words.len()).any(|window| window == self.words),
            Form::Near(distance) => places(self.words[0]).any(|first| {
                places(self.words[1]).any(|second| (1..=distance).contains(&first.abs_diff(second)))
            }),
        }
    }
}

impl Corpus {
    /// Query `number`, made from a random document of the load.
    pub fn query(&self, shape: &QueryShape, number: u64) -> Query {
        let document =
            Stream::Query.open(self.shape().seed, number, 0).random_range(0..self.shape().documents);
        self.query_about(shape, number, Version::loaded(document))
    }

    pub fn query_about(&self, shape: &QueryShape, number: u64, source: Version) -> Query {
        let random = &mut Stream::Query.open(self.shape().seed, number, 1);
        let (form, words) = choose_words(random, shape, &self.words(source));
        let mut vector = self.vector(source);
        blur(random, &mut vector, 0.5);
        Query {
            form,
            vector,
            tokens: self.token_vectors(random, &words, shape.query_tokens as usize),
            words,
            restriction: self.choose_restriction(random, shape),
            snippets: random.random_bool(shape.snippets),
        }
    }

    /// A filter has nothing to do with the query's document, which is the hard case for a dense index.
    fn choose_restriction(&self, random: &mut Random, shape: &QueryShape) -> Option<Restriction> {
        if let Some(share) = shape.selectivity {
            let start = random.random::<f64>() * (1.0 - share);
            let (first, end) = (Day::at_share(start), Day::at_share(start + share));
            return Some(Restriction::Filed(first, Day(end.0.saturating_sub(1)).max(first)));
        }
        match random.random_range(0..100) {
            0..15 => Some(Restriction::Court(self.courts.draw(random))),
            15..20 => {
                let days = random.random_range(1..=10) * 365;
                let first = random.random_range(0..=DAYS - days);
                Some(Restriction::Filed(Day(first), Day(first + days - 1)))
            }
            _ => None,
        }
    }
}

fn choose_words(random: &mut Random, shape: &QueryShape, text: &[Word]) -> (Form, Vec<Word>) {
    let choice: f64 = random.random();
    if choice < shape.phrases {
        let length = random.random_range(2..=4).min(text.len());
        let start = random.random_range(0..=text.len() - length);
        return (Form::Phrase, text[start..start + length].to_vec());
    }
    if choice < shape.phrases + shape.proximity {
        let distance = random.random_range(2..=MAX_DISTANCE);
        let gap = random.random_range(1..=distance.min(text.len() - 1));
        let start = random.random_range(0..text.len() - gap);
        return (Form::Near(distance), vec![text[start], text[start + gap]]);
    }
    let usual = if random.random_bool(0.9) { 2..=8 } else { 9..=24 };
    let count = shape.query_words.unwrap_or(random.random_range(usual));
    (Form::AnyWord, (0..count).filter_map(|_| text.choose(random).copied()).collect())
}
