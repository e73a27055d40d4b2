//! One model: how text becomes its input, and its output becomes vectors.

use serde::Deserialize;
use tidemark_core::{Model, limits::MAX_QUERY_TOKENS};
use tokenizers::Tokenizer;

use crate::{
    Problem,
    bert::{Bert, Config},
    files::{self, Files},
};

/// A sentence model's token vectors are the first dimensions of its output. More rank no better.
const SENTENCE_TOKEN_DIMS: usize = 128;
/// ColBERT's usual lengths: shorter queries are filled up with masks.
const COLBERT_QUERY: usize = 32;
const COLBERT_WINDOW: usize = 220;
/// The tokenizer takes a few hundred bytes for each piece, so a long text goes through it in parts.
const PART_BYTES: usize = 32 << 10;

pub struct LoadedModel {
    pub identity: Model,
    pub kind: Kind,
    pub bert: Bert,
    tokenizer: Tokenizer,
    /// The most pieces in one input, markers included.
    window: usize,
    start: u32,
    end: u32,
}

pub enum Kind {
    Sentence(Pooling),
    Colbert { query_marker: u32, document_marker: u32, mask: u32, punctuation: Vec<u32> },
}

/// Which rows of a sentence model's output are averaged into the dense vector.
#[derive(Clone, Copy, PartialEq)]
pub enum Pooling {
    All,
    First,
}

/// One input of the model, with its output.
pub struct Window {
    pub pieces: Vec<u32>,
    pub rows: Vec<f32>,
}

/// All of a model but its weights, so that one of the wrong kind is refused before those are downloaded.
pub struct Settings {
    pub kind: Kind,
    config: Config,
    tokenizer: Tokenizer,
    window: usize,
    start: u32,
    end: u32,
}

impl Settings {
    pub fn read(files: &Files) -> Result<Self, Problem> {
        let config = Config::read(files)?;
        let mut tokenizer =
            Tokenizer::from_bytes(files.bytes(files::TOKENIZER)?).map_err(Problem::Tokenizer)?;
        tokenizer.with_padding(None).with_truncation(None).map_err(Problem::Tokenizer)?;
        // A filing that says "[SEP]" is text like any other.
        tokenizer.set_encode_special_tokens(true);
        let marker = |name: &str| {
            tokenizer.token_to_id(name).ok_or_else(|| Problem::Unsupported(format!("it has no {name} token")))
        };
        let (kind, window) = if config.is_colbert() {
            let punctuation = ('!'..='~').filter(char::is_ascii_punctuation);
            let kind = Kind::Colbert {
                query_marker: marker("[unused0]")?,
                document_marker: marker("[unused1]")?,
                mask: marker("[MASK]")?,
                punctuation: punctuation
                    .filter_map(|mark| tokenizer.token_to_id(&mark.to_string()))
                    .collect(),
            };
            (kind, COLBERT_WINDOW)
        } else {
            sentence_settings(files)?
        };
        let window = window.min(config.max_position_embeddings);
        if window < COLBERT_QUERY
            || tokenizer.get_vocab(true).values().any(|&id| id as usize >= config.vocab_size)
        {
            return Err(Problem::Unsupported(
                "its window is too short, or its tokenizer is another's".into(),
            ));
        }
        Ok(Self { kind, window, start: marker("[CLS]")?, end: marker("[SEP]")?, config, tokenizer })
    }
}

impl LoadedModel {
    pub fn new(identity: Model, settings: Settings, files: &Files) -> Result<Self, Problem> {
        let Settings { kind, config, tokenizer, window, start, end } = settings;
        let bert = Bert::load(&config, files.bytes(files::WEIGHTS)?)?;
        Ok(Self { identity, kind, bert, tokenizer, window, start, end })
    }

    pub fn token_dims(&self) -> usize {
        match self.kind {
            Kind::Sentence(_) => self.bert.dims().min(SENTENCE_TOKEN_DIMS),
            Kind::Colbert { .. } => self.bert.dims(),
        }
    }

    /// The text's word pieces, up to the part that takes them past `enough`.
    fn pieces(&self, mut text: &str, enough: usize) -> Result<Vec<u32>, Problem> {
        let mut pieces = Vec::new();
        while !text.is_empty() && pieces.len() < enough {
            let most = text.floor_char_boundary(PART_BYTES);
            let space = text[..most].rfind([' ', '\n']).filter(|&space| space > 0 && most < text.len());
            let (part, rest) = text.split_at(space.unwrap_or(most));
            pieces.extend(self.tokenizer.encode_fast(part, false).map_err(Problem::Tokenizer)?.get_ids());
            text = rest;
        }
        Ok(pieces)
    }

    /// Reads as much of a query as fits one window.
    pub fn query(&self, text: &str) -> Result<Window, Problem> {
        let room = self.window.min(MAX_QUERY_TOKENS) - 1;
        let mut pieces = vec![self.start];
        if let Kind::Colbert { query_marker, .. } = self.kind {
            pieces.push(query_marker);
        }
        pieces.extend(self.pieces(&text[..text.floor_char_boundary(PART_BYTES)], room)?);
        pieces.truncate(room);
        pieces.push(self.end);
        let attended = pieces.len();
        if let Kind::Colbert { mask, .. } = self.kind {
            pieces.resize(attended.max(COLBERT_QUERY), mask);
        }
        Ok(Window { rows: self.bert.run(&pieces, attended), pieces })
    }

    /// Cuts a filing into the fewest inputs, of equal length so that none is a scrap without context.
    pub fn inputs(&self, text: &str) -> Result<Vec<Vec<u32>>, Problem> {
        let pieces = self.pieces(text, usize::MAX)?;
        let mut head = vec![self.start];
        if let Kind::Colbert { document_marker, .. } = self.kind {
            head.push(document_marker);
        }
        let count = pieces.len().div_ceil(self.window - head.len() - 1).max(1);
        let cut = |number: usize| number * pieces.len() / count;
        Ok((0..count).map(|n| [&head, &pieces[cut(n)..cut(n + 1)], &[self.end]].concat()).collect())
    }
}

/// Reads the files that the sentence-transformers library saves. A bare BERT model gets its defaults.
fn sentence_settings(files: &Files) -> Result<(Kind, usize), Problem> {
    #[derive(Deserialize)]
    struct Module {
        r#type: String,
    }
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Sentence {
        max_seq_length: Option<usize>,
        do_lower_case: bool,
    }
    let unsupported = |what: &str| Err(Problem::Unsupported(format!("it uses {what}")));
    for module in files.optional_json::<Vec<Module>>(files::MODULES)?.unwrap_or_default() {
        if ![".Transformer", ".Pooling", ".Normalize"].iter().any(|known| module.r#type.ends_with(known)) {
            return unsupported(&module.r#type);
        }
    }
    let sentence: Sentence = files.optional_json(files::SENTENCE_CONFIG)?.unwrap_or_default();
    if sentence.do_lower_case {
        return unsupported("do_lower_case");
    }
    if let Some(mode) = files.pooling_mode() {
        #[derive(Deserialize)]
        struct TokenizerConfig {
            /// 10^30 stands for no limit.
            model_max_length: Option<f64>,
        }
        let TokenizerConfig { model_max_length } = files.json(files::TOKENIZER_CONFIG)?;
        let window = sentence.max_seq_length.or(model_max_length.map(|it| it as usize)).unwrap_or(usize::MAX);
        return match mode.as_str() {
            Some("mean") => Ok((Kind::Sentence(Pooling::All), window)),
            Some("cls") => Ok((Kind::Sentence(Pooling::First), window)),
            _ => unsupported(&format!("the pooling {mode}")),
        };
    }
    let modes = files.optional_json::<serde_json::Map<_, _>>(files::POOLING)?.map(|settings| {
        let chosen =
            settings.into_iter().filter(|(key, value)| key.starts_with("pooling_mode") && *value == true);
        chosen.map(|(key, _)| key).collect::<Vec<_>>().join(" and ")
    });
    let pooling = match modes.as_deref() {
        None | Some("pooling_mode_mean_tokens") => Pooling::All,
        Some("pooling_mode_cls_token") => Pooling::First,
        Some(other) => return unsupported(&format!("the pooling {other:?}")),
    };
    Ok((Kind::Sentence(pooling), sentence.max_seq_length.unwrap_or(usize::MAX)))
}
