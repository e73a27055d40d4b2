//! Finds a segment's finalists when it has only one of the query's lists.
//!
//! There is nothing to add up then, and the stored tfs say more than any bound. So it goes through those, a *span* at a
//! time, and works out a posting's row only if its tf is enough. A span is a sparse list's block, or a quad of a bitmap.

use std::ops::Range;

use tidemark_segment::Stopped;
use zerocopy::FromBytes;

use super::{Run, kernels::Kernels, plan::Plan};
use crate::{
    bm25,
    encoding::{ones, prefetch},
    postings::{BLOCK, Blocks, CLASS_TFS, LARGE_TF, Postings, QUAD_ROWS, Rows, Sketch},
};

/// So many spans come from memory together.
const SPANS: usize = 16;
/// Rows are gathered up to this many. Fewer would raise the threshold sooner, but cost more each.
const WORTH_SCORING: usize = 24;
/// How many postings ahead a sparse list's tfs are asked for.
const TFS_AHEAD: usize = 8 * BLOCK;

#[derive(Clone, Default)]
struct Span {
    /// Its block or its quad.
    number: usize,
    postings: Range<usize>,
    /// None of its rows is shorter.
    shortest: u32,
}

impl Run<'_> {
    /// Returns false if it gives up, as [`Self::segment`] does.
    #[inline(always)]
    pub(super) fn lone_list(&mut self, kernels: impl Kernels, plan: &mut Plan<'_>) -> Result<bool, Stopped> {
        let (postings, sketch) = (plan.lists[0].postings, plan.lists[0].sketch);
        let (mut spans, mut next, mut block) = (Vec::with_capacity(SPANS), 0, [0; BLOCK]);
        let (mut rows, mut tfs) = (Vec::with_capacity(BLOCK), Vec::with_capacity(BLOCK));
        loop {
            match (postings.rows, sketch) {
                (Rows::Sparse(blocks), _) => self.next_blocks(kernels, plan, &blocks, &mut next, &mut spans),
                (_, Some(sketch)) => self.next_quads(plan, &sketch, &mut next, &mut spans),
                (Rows::Dense(_), None) => unreachable!("a list with a bitmap has a sketch"),
            }
            if spans.is_empty() {
                apart!(kernels, self.score_with_tfs(kernels, plan, &mut rows, &mut tfs))?;
                return Ok(true);
            }
            for span in spans.drain(..) {
                if let Rows::Sparse(blocks) = postings.rows {
                    blocks.unpack(span.number, &mut block);
                }
                let least = self.least_tf(plan, span.shortest);
                for_each_reaching(
                    kernels,
                    &postings,
                    span.postings.clone(),
                    least,
                    #[inline(always)]
                    |posting| {
                        let row = match postings.rows {
                            Rows::Sparse(_) => block[posting % BLOCK],
                            Rows::Dense(bitmap) => bitmap.row_of(posting, quad_rows(span.number)),
                        };
                        let (tf, shortest) =
                            (postings.probe_tf(posting), plan.lengths.shortest((row / QUAD_ROWS) as usize));
                        // A block may cover many zones.
                        if shortest == span.shortest && tf >= least || tf >= self.least_tf(plan, shortest) {
                            plan.lengths.prefetch(row);
                            rows.push(row);
                            tfs.push(tf);
                        }
                    },
                );
                self.spend(64 + span.postings.len() / 8)?;
                if rows.len() >= WORTH_SCORING {
                    apart!(kernels, self.score_with_tfs(kernels, plan, &mut rows, &mut tfs))?;
                    if self.threshold() == 0.0 && self.guess.gives_up() {
                        return Ok(false);
                    }
                }
            }
        }
    }

    /// A row of at least this length scores below the threshold with any smaller tf.
    #[inline(always)]
    fn least_tf(&self, plan: &Plan<'_>, shortest: u32) -> u32 {
        bm25::least_tf(plan.lists[0].weight, self.damping.of(shortest), self.threshold() * self.safety)
    }

    /// Finds some blocks from the `next` on in which a tf is enough, and starts loading their rows.
    #[inline(always)]
    fn next_blocks(
        &self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        blocks: &Blocks<'_>,
        next: &mut usize,
        spans: &mut Vec<Span>,
    ) {
        let list = &plan.lists[0].postings;
        while *next < blocks.blocks() && spans.len() < SPANS {
            let (number, first) = (*next, *next * BLOCK);
            (0..2).for_each(|line| prefetch(list.small_tfs, first + TFS_AHEAD + 64 * line));
            let rows =
                [number.checked_sub(1).map_or(0, |before| blocks.last_row(before)), blocks.last_row(number)];
            let [low, high] = rows.map(|row| (row.min(plan.lengths.rows() - 1) / QUAD_ROWS) as usize);
            let (postings, shortest) =
                (first..list.count().min(first + BLOCK), plan.lengths.shortest_in(low..high + 1));
            let mut reaches = false;
            for_each_reaching(kernels, list, postings.clone(), self.least_tf(plan, shortest), |_| {
                reaches = true
            });
            if reaches {
                blocks.prefetch_block(number);
                spans.push(Span { number, postings, shortest });
            }
            *next += 1;
        }
    }

    /// Finds some quads from the `next` on whose peaks are enough, and starts loading their tfs.
    #[inline(always)]
    fn next_quads(&self, plan: &Plan<'_>, sketch: &Sketch<'_>, next: &mut usize, spans: &mut Vec<Span>) {
        let (list, quads) = (&plan.lists[0].postings, plan.lengths.rows().div_ceil(QUAD_ROWS) as usize);
        let (mut zone, mut least) = (None, 0);
        while *next < quads && spans.len() < SPANS {
            let (shortest, rows) = (plan.lengths.shortest(*next), quad_rows(*next));
            if zone.replace(shortest) != Some(shortest) {
                least = self.least_tf(plan, shortest);
            }
            if CLASS_TFS[usize::from(sketch.peak(rows.start))] >= least {
                [rows.start, rows.start + QUAD_ROWS / 2, rows.end - 1]
                    .into_iter()
                    .for_each(|row| list.prefetch_row(row));
                spans.push(Span { number: *next, postings: 0..0, shortest });
            }
            *next += 1;
        }
        for span in spans {
            span.postings = list.probe_all(quad_rows(span.number));
            span.postings.clone().step_by(64).take(4).for_each(|posting| prefetch(list.small_tfs, posting));
            prefetch(list.small_tfs, span.postings.end);
        }
    }
}

#[inline(always)]
fn quad_rows(quad: usize) -> Range<u32> {
    quad as u32 * QUAD_ROWS..(quad as u32 + 1) * QUAD_ROWS
}

/// Visits those of some postings that have at least this tf, or a large one.
#[inline(always)]
fn for_each_reaching<K: Kernels>(
    kernels: K,
    list: &Postings<'_>,
    postings: Range<usize>,
    least: u32,
    mut visit: impl FnMut(usize),
) {
    let least = least.min(LARGE_TF.into()) as u8;
    for first in postings.clone().step_by(size_of::<K::Bytes>()) {
        let (tfs, _) = K::Bytes::read_from_prefix(&list.small_tfs[first..]).expect("the tfs run on");
        let own = u64::MAX >> 64_usize.saturating_sub(postings.end - first);
        for lane in ones(kernels.at_least(tfs, least) & own) {
            visit(first + lane as usize);
        }
    }
}
