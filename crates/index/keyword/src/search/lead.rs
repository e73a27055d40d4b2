//! Deals with the rows of one short list.

use tidemark_segment::Stopped;

use super::{Run, candidates::BATCH, plan::Plan};
use crate::{
    bm25,
    postings::{BLOCK, Decoded, Rows},
};

impl Run<'_> {
    #[inline(always)]
    pub(super) fn lead(&mut self, plan: &mut Plan<'_>) -> Result<(), Stopped> {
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
            if rest[zones].iter().any(|&rest| own + rest >= cut) {
                let count = blocks.decode(block, &mut decoded);
                for (posting, &row) in (block * BLOCK..).zip(&decoded.rows[..count]) {
                    let damping = self.damping.of(lengths.of(row));
                    let score = bm25::score(list.weight, list.postings.tf(posting), damping);
                    let in_reach = score + rest[lengths.zone_of(row)] >= cut;
                    let wanted = in_reach & allowed.is_none_or(|rows| rows.contains(row as usize));
                    self.candidates.push_if(wanted, row, score, damping);
                }
                self.spend(2 * count)?;
            }
            if self.candidates.count >= BATCH || block + 1 == blocks.blocks() {
                self.finish_batch(plan, later)?;
            }
        }
        Ok(())
    }
}
