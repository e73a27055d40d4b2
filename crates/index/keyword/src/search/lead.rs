//! Deals with the rows of one short list.

use tidemark_segment::Stopped;

use super::{Run, candidates::BATCH, kernels::Kernels, plan::Plan};
use crate::{
    bm25,
    postings::{BLOCK, Decoded, Rows},
};

impl Run<'_> {
    #[inline(always)]
    pub(super) fn lead(&mut self, kernels: impl Kernels, plan: &mut Plan<'_>) -> Result<(), Stopped> {
        if !plan.prepare(self.cut()) {
            return Ok(());
        }
        self.enter(plan);
        let (lengths, later) = (plan.lengths, plan.done + 1);
        let Rows::Sparse(blocks) = plan.lists[plan.done].postings.rows else {
            unreachable!("only sparse lists lead")
        };
        let mut decoded = Decoded::default();
        for block in 0..blocks.blocks() {
            let (cut, list, rest, allowed) =
                (self.cut(), &plan.lists[plan.done], plan.rest(later), plan.allowed());
            let (low, high) = blocks.reach(block);
            let zones = lengths.zone_of(low)..=lengths.zone_of(high.min(lengths.rows() - 1));
            let own = list.bound(*blocks.impacts.get(block).unwrap_or(&list.postings.impact));
            let needed =
                cut - rest[zones].iter().fold(0.0, |most: f32, &rest| if rest > most { rest } else { most });
            if own >= needed {
                let count = blocks.decode(block, &mut decoded);
                // Most postings have a tf of 1, and often none of those can be enough.
                let least_damping = self.damping.of(lengths.shortest_in(lengths.zone_of(decoded.rows[0])));
                let least_tf = 1 + u32::from(bm25::score(list.weight, 1, least_damping) < needed);
                self.candidates.extend((block * BLOCK..).zip(&decoded.rows[..count]).map(
                    |(posting, &row)| {
                        let tf = list.postings.tf(posting);
                        (row, tf, (tf >= least_tf) & allowed.is_none_or(|rows| rows.contains(row as usize)))
                    },
                ));
                self.spend(2 * count)?;
            }
            if self.candidates.count >= BATCH || block + 1 == blocks.blocks() {
                self.finish_batch(kernels, plan, later)?;
            }
        }
        Ok(())
    }
}
