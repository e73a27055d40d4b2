//! Late interaction: for each query vector its best dot product with a document's vectors, summed.

use super::{TokenSegment, segment::stored};
use crate::{
    Vectors,
    kernel::{BLOCK_TOKENS, Kernel, TokenPairs, prefetch},
};

/// Documents are scattered in memory, so the start of each is asked for this many turns early.
const DOCUMENTS_AHEAD: usize = 8;
/// Past this much of a document, the processor follows on by itself.
const PREFETCH_BYTES: usize = 1536;

/// A query's token vectors, arranged for scoring.
pub struct MaxSim {
    /// Each block of query vectors in turn, two dimensions at a time.
    blocks: Vec<TokenPairs>,
    pairs: usize,
    scales: Vec<f32>,
}

impl MaxSim {
    pub fn new(query: &Vectors) -> Self {
        let pairs = query.dims().div_ceil(2).max(1);
        let mut blocks = vec![TokenPairs::default(); query.len().div_ceil(BLOCK_TOKENS) * pairs];
        for (place, (row, _)) in query.rows().enumerate() {
            for (dim, value) in row.iter().enumerate() {
                blocks[place / BLOCK_TOKENS * pairs + dim / 2][place % BLOCK_TOKENS][dim % 2] = value.get();
            }
        }
        Self { blocks, pairs, scales: query.rows().map(|(_, scale)| scale).collect() }
    }

    /// The score of each of these rows. A document with no token vectors scores zero.
    pub fn score(&self, rows: &[(&TokenSegment, u32)]) -> Vec<f32> {
        let kernel = Kernel::best();
        rows.iter().for_each(|&(segment, row)| segment.prefetch_span(row));
        let contents: Vec<&[u8]> = rows.iter().map(|&(segment, row)| segment.bytes_for_later(row)).collect();
        let mut ahead = contents.iter().map(|content| &content[..content.len().min(PREFETCH_BYTES)]);
        ahead.by_ref().take(DOCUMENTS_AHEAD).for_each(prefetch);
        let (mut values, mut scales) = (Vec::new(), Vec::new());
        let score = |content: &&[u8]| {
            prefetch(ahead.next().unwrap_or_default());
            kernel.run(
                #[inline(always)]
                || stored(content).widen(&mut values, &mut scales),
            );
            if scales.is_empty() {
                return 0.0;
            }
            let best = self
                .blocks
                .chunks(self.pairs)
                .flat_map(|block| kernel.best_dots(block, values.as_chunks().0, &scales));
            best.zip(&self.scales).fold(0.0, |sum, (best, scale)| sum + best * scale)
        };
        contents.iter().map(score).collect()
    }
}
