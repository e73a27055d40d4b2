//! Late interaction: for each query vector its best dot product with a document's vectors, summed.

use tidemark_segment::Paged;

use super::segment::{TokenSegment, stored};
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
    /// Each block of query vectors in turn, four dimensions at a time.
    blocks: Vec<TokenQuads>,
    /// The length of a block.
    quads: usize,
    scales: Vec<f32>,
}

impl MaxSim {
    pub fn new(query: &Vectors) -> Self {
        let quads = query.dims().div_ceil(4).max(1);
        let mut blocks = vec![TokenQuads::default(); query.len().div_ceil(BLOCK_TOKENS) * quads];
        for (place, (row, _)) in query.rows().enumerate() {
            for (dim, value) in row.iter().enumerate() {
                blocks[place / BLOCK_TOKENS * quads + dim / 4].0[place % BLOCK_TOKENS][dim % 4] = value.get();
            }
        }
        Self { blocks, quads, scales: query.rows().map(|(_, scale)| scale).collect() }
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
            kernel.run(
                #[inline(always)]
                || stored(content).widen(&mut values, &mut scales),
            );
            // Only a damaged header gives another width, and the job's result is then thrown away.
            if scales.is_empty() || values.len() != 4 * self.quads * scales.len() {
                return 0.0;
            }
            let mut sum = 0.0;
            for (block, own_scales) in self.blocks.chunks(self.quads).zip(self.scales.chunks(BLOCK_TOKENS)) {
                let best =
                    kernel.best_dots(block, values.as_chunks().0, &scales, rest.next().unwrap_or_default());
                sum = best.iter().zip(own_scales).fold(sum, |sum, (best, scale)| sum + best * scale);
            }
            sum
        };
        contents.iter().enumerate().map(score).collect()
    }
}
