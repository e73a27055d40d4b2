//! Makes vectors from the windows of one text.

use std::collections::BTreeMap;

use tidemark_core::limits::MAX_DOCUMENT_TOKENS;

use crate::{
    Encoded,
    bert::normalize,
    model::{Kind, LoadedModel, Pooling, Window},
};

pub struct Pool<'a> {
    model: &'a LoadedModel,
    dense: Vec<f32>,
    tokens: TokenRows,
    left_out: &'a [u32],
}

enum TokenRows {
    /// A vector for each place in the text.
    InOrder(Vec<f32>),
    /// A vector for each distinct word piece: the mean over its places. A text of any length has few.
    ByPiece(BTreeMap<u32, Vec<f32>>),
}

impl<'a> Pool<'a> {
    pub fn for_query(model: &'a LoadedModel) -> Self {
        Self {
            model,
            dense: vec![0.0; model.bert.dims()],
            tokens: TokenRows::InOrder(Vec::new()),
            left_out: &[],
        }
    }

    /// ColBERT was trained with a vector for each place, and keeps them if they fit.
    pub fn for_filing(model: &'a LoadedModel, inputs: &[Vec<u32>]) -> Self {
        let mut pool = Self::for_query(model);
        if let Kind::Colbert { punctuation, .. } = &model.kind {
            pool.left_out = punctuation;
            if inputs.iter().flatten().filter(|piece| !punctuation.contains(piece)).count()
                <= MAX_DOCUMENT_TOKENS
            {
                return pool;
            }
        }
        Self { tokens: TokenRows::ByPiece(BTreeMap::new()), ..pool }
    }

    pub fn add(&mut self, Window { pieces, mut rows }: Window) {
        let all_rows = matches!(self.model.kind, Kind::Sentence(Pooling::All));
        for (place, (piece, row)) in pieces.iter().zip(rows.chunks_exact_mut(self.dense.len())).enumerate() {
            if all_rows || place == 0 {
                add(&mut self.dense, row);
            }
            let row = &mut row[..self.model.token_dims()];
            normalize(row);
            match &mut self.tokens {
                _ if self.left_out.contains(piece) => {}
                TokenRows::InOrder(all) => all.extend_from_slice(row),
                TokenRows::ByPiece(sums) => {
                    add(sums.entry(*piece).or_insert_with(|| vec![0.0; row.len()]), row)
                }
            }
        }
    }

    pub fn finish(mut self) -> Encoded {
        normalize(&mut self.dense);
        let tokens = match self.tokens {
            TokenRows::InOrder(all) => all,
            TokenRows::ByPiece(mut sums) => {
                sums.values_mut().for_each(|sum| normalize(sum));
                // Vocabularies list the commonest pieces first, and those say least about a filing.
                let excess = sums.len().saturating_sub(MAX_DOCUMENT_TOKENS);
                sums.into_values().skip(excess).flatten().collect()
            }
        };
        Encoded { vector: self.dense, tokens }
    }
}

fn add(sum: &mut [f32], row: &[f32]) {
    sum.iter_mut().zip(row).for_each(|(sum, value)| *sum += value);
}
