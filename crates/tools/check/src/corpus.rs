//! A run's documents. Content is a function of the seed and the put, so a history needs only the put.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidemark_api::{Fields, Op, Tokens, tokens_as_stored};
use tidemark_core::{Index, Revision, TokenBits};

use crate::random::Random;

/// Few enough that most documents match most queries.
const WORDS: u8 = 20;
pub const COURTS: usize = 4;
pub const YEARS: usize = 20;
/// Only the gauges have it.
pub const GAUGE_WORD: u8 = WORDS;
/// The lengths of documents 0 and 1, whose scores reveal a shared cluster's BM25 statistics.
pub const GAUGE_LENGTHS: [usize; 2] = [1, 60];
/// Documents below this number are never deleted, so a search among them must repeat exactly.
pub const LASTING: u32 = 40;

/// A document's number within the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Doc(pub u32);

impl fmt::Display for Doc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "document {}", self.0)
    }
}

/// One op, for any index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The number tells apart puts of one revision with different content.
    Put(Doc, Revision, u8),
    Delete(Doc, Revision),
}

impl Change {
    pub fn doc(self) -> Doc {
        let (Self::Put(doc, ..) | Self::Delete(doc, _)) = self;
        doc
    }

    pub fn is_delete(&self) -> bool {
        matches!(self, Self::Delete(..))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Corpus {
    /// Lower-case letters. It starts every id and word, and must be new to the cluster.
    pub name: String,
    pub seed: u64,
    pub dense_dims: usize,
    pub token_dims: usize,
    /// Histories of version 3 and earlier lack it.
    #[serde(default)]
    pub token_bits: TokenBits,
}

#[derive(Debug)]
pub struct Content {
    pub words: Vec<u8>,
    pub court: usize,
    pub year: usize,
    pub vector: Vec<f32>,
    pub tokens: Vec<Vec<f32>>,
}

impl Corpus {
    pub fn id(&self, doc: Doc) -> String {
        format!("{}-{}", self.name, doc.0)
    }

    pub fn doc(&self, id: &str) -> Option<Doc> {
        id.strip_prefix(&self.name)?.strip_prefix('-')?.parse().ok().map(Doc)
    }

    pub fn text(&self, words: &[u8]) -> String {
        let words: Vec<_> =
            words.iter().map(|word| format!("{}{}", self.name, char::from(b'a' + word))).collect();
        words.join(" ")
    }

    /// The names are the check's own, so that its values mix with nobody else's.
    pub fn fields(&self, doc: Doc, content: &Content) -> Value {
        json!({
            "check_run": self.name,
            "check_court": format!("court-{}", content.court),
            "check_year": content.year,
            "check_lasting": doc.0 < LASTING,
        })
    }

    pub fn content(&self, doc: Doc, revision: Revision, variant: u8) -> Content {
        let mut random = Random::new(&[self.seed, doc.0.into(), revision.0, variant.into()]);
        if random.percent(10) {
            // Twins, which tie in every stage.
            random = Random::new(&[self.seed, random.below(2) as u64]);
        }
        let words = match GAUGE_LENGTHS.get(doc.0 as usize) {
            Some(&length) => [GAUGE_WORD].into_iter().chain([GAUGE_WORD + 1].repeat(length - 1)).collect(),
            None => (0..1 + random.below(12)).map(|_| word(&mut random)).collect(),
        };
        Content {
            words,
            court: random.below(COURTS),
            year: random.below(YEARS),
            vector: random.unit_vector(self.dense_dims),
            tokens: self.tokens(&mut random),
        }
    }

    /// The content as the cluster holds it, and scores it.
    pub fn stored_content(&self, doc: Doc, revision: Revision, variant: u8) -> Content {
        let sent = self.content(doc, revision, variant);
        let tokens = tokens_as_stored(self.token_bits, &sent.tokens.concat(), self.token_dims);
        Content { tokens: tokens.chunks(self.token_dims).map(Vec::from).collect(), ..sent }
    }

    pub fn tokens(&self, random: &mut Random) -> Vec<Vec<f32>> {
        (0..1 + random.below(2)).map(|_| random.unit_vector(self.token_dims)).collect()
    }

    pub fn op(&self, index: Index, change: Change) -> Op {
        let id = self.id(change.doc());
        let (doc, revision, content) = match change {
            Change::Delete(_, revision) => return Op::delete(id, revision),
            Change::Put(doc, revision, variant) => (doc, revision, self.content(doc, revision, variant)),
        };
        match index {
            Index::Keyword => {
                let fields = Fields::from_value(&self.fields(doc, &content)).expect("a value is JSON");
                Op::put_text(id, revision, self.text(&content.words), Some(fields))
            }
            Index::Dense => Op::put_vector(id, revision, content.vector),
            Index::Token => {
                Op::put_tokens(id, revision, Tokens::new(content.tokens.concat(), self.token_dims))
            }
        }
    }
}

/// Low numbers are commoner.
pub fn word(random: &mut Random) -> u8 {
    random.below(WORDS.into()).min(random.below(WORDS.into())) as u8
}
