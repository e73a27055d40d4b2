//! Late interaction: for each query vector its best dot product with a document's vectors, summed.

use std::sync::OnceLock;

use tidemark_segment::Paged;

use super::{
    document::Document,
    packed,
    segment::{TokenSegment, stored},
};
use crate::{
    Vectors,
    kernel::{
        Kernel, prefetch,
        tokens::{BLOCK_TOKENS, TokenQuads, parts},
    },
};

/// Documents are scattered in memory, so the start of each is asked for this many turns early.
const DOCUMENTS_AHEAD: usize = 8;
/// The rest of a document is asked for while the one before it is scored.
const PREFETCH_BYTES: usize = 1536;

/// A query's token vectors, arranged for scoring.
pub struct MaxSim {
    query: Vectors,
    /// Each block of query vectors in turn, four dimensions at a time. It is made when a document first needs it.
    plain: OnceLock<Vec<TokenQuads>>,
    /// The same for documents of fewer than eight bits.
    rotated: OnceLock<Vec<TokenQuads>>,
    /// The length of a block.
    quads: usize,
    scales: Vec<f32>,
}

impl MaxSim {
    pub fn new(query: &Vectors) -> Self {
        Self {
            query: query.clone(),
            plain: OnceLock::new(),
            rotated: OnceLock::new(),
            quads: query.dims().div_ceil(4).max(1),
            scales: query.rows().map(|(_, scale)| scale).collect(),
        }
    }

    fn blocks_for(&self, document: &Document<'_>) -> &[TokenQuads] {
        match document.is_rotated() {
            true => self.rotated.get_or_init(|| self.arrange(&packed::rotated(&self.query))),
            false => self.plain.get_or_init(|| self.arrange(&self.query)),
        }
    }

    fn arrange(&self, query: &Vectors) -> Vec<TokenQuads> {
        let mut blocks = vec![TokenQuads::default(); query.len().div_ceil(BLOCK_TOKENS) * self.quads];
        for (place, (row, _)) in query.rows().enumerate() {
            let block = &mut blocks[place / BLOCK_TOKENS * self.quads..];
            for (dim, value) in row.iter().enumerate() {
                block[dim / 4].0[place % BLOCK_TOKENS][dim % 4] = value.get();
            }
        }
        blocks
    }

    /// The score of each of these rows. A document with no token vectors scores zero.
    pub fn score(&self, rows: &[(&TokenSegment, u32)]) -> Vec<f32> {
        let kernel = Kernel::best();
        rows.iter().for_each(|&(segment, row)| segment.prefetch_span(row));
        let mut copies = Vec::new();
        let contents =
            Paged::read_scattered(rows.iter().map(|&(segment, row)| segment.place_of(row)), &mut copies);
        // Each document is on a page of its own. Asking for one line of each lets the page walks overlap.
        contents.iter().for_each(|content| tidemark_segment::prefetch(content.as_ptr()));
        let mut ahead = contents.iter().map(|content| &content[..content.len().min(PREFETCH_BYTES)]);
        ahead.by_ref().take(DOCUMENTS_AHEAD).for_each(prefetch);
        let longest = contents.iter().map(|content| content.len()).max().unwrap_or(0);
        let (mut values, mut scales) =
            (Vec::with_capacity(longest), Vec::with_capacity(longest / 4 / self.quads));
        let score = |(place, content): (usize, &&[u8])| {
            let rest =
                contents.get(place + 1).and_then(|next| next.get(PREFETCH_BYTES..)).unwrap_or_default();
            let mut rest = parts(rest, self.scales.len().div_ceil(BLOCK_TOKENS));
            prefetch(ahead.next().unwrap_or_default());
            let document = stored(content);
            kernel.run(
                #[inline(always)]
                || document.widen(&mut values, &mut scales),
            );
            // Only a damaged header gives another width, and the job's result is then thrown away.
            if scales.is_empty() || values.len() != 4 * self.quads * scales.len() {
                return 0.0;
            }
            let mut sum = 0.0;
            let blocks = self.blocks_for(&document).chunks(self.quads);
            for (block, own_scales) in blocks.zip(self.scales.chunks(BLOCK_TOKENS)) {
                let best =
                    kernel.best_dots(block, values.as_chunks().0, &scales, rest.next().unwrap_or_default());
                sum = best.iter().zip(own_scales).fold(sum, |sum, (best, scale)| sum + best * scale);
            }
            sum
        };
        contents.iter().enumerate().map(score).collect()
    }
}
