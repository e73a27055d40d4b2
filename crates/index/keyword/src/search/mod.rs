//! Finds the rows with the best BM25 scores, skipping only what provably scores below the collector's threshold.
//!
//! Terms are taken heaviest first, which is nearly always rarest first. Once a segment's rows that hold one term
//! have been dealt with, that term is out of play there: what remains can score no more than the later terms'
//! bounds. There are two ways to deal with rows:
//!
//! - A short list [leads](lead): each of its rows is a candidate. Leading in every segment before going on to
//!   the next term finds good rows early, and often the threshold then puts the common terms out of reach.
//! - All the remaining lists are [swept](sweep) together, adding up a one-byte bound for every row.
//!
//! Either way, [candidates] get their exact score from probes of the later lists. A row that holds an earlier
//! term comes up again with part of its score. If it was offered, it is recognised; if it was dropped, the part
//! is no more than the whole was, and it is dropped again.

mod candidates;
mod kernels;
mod lead;
mod plan;
mod sweep;

use fixedbitset::FixedBitSet;
use foldhash::{HashSet, HashSetExt};
use tidemark_segment::{Collector, Stopped};
use tidemark_text::{Query, Statistics};

use candidates::Candidates;
pub use kernels::Instructions;
use kernels::Kernels;
use plan::Plan;
use sweep::Window;

use crate::{
    KeywordSegment,
    bm25::{self, Damping},
    postings::Decoded,
};

/// A segment to search.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub segment: &'a KeywordSegment,
    /// If given, only these rows are offered. It has a bit for each row.
    pub filter: Option<&'a FixedBitSet>,
}

/// Offers the collector every row that matches the query and could reach its threshold, with its BM25 score.
pub fn search(
    sources: &[Source<'_>],
    query: &Query,
    statistics: &Statistics,
    collector: &mut impl Collector,
) -> Result<(), Stopped> {
    search_with(Instructions::best(), sources, query, statistics, collector)
}

/// [`search`], with a choice of instructions. All choices give the same scores.
pub fn search_with(
    instructions: Instructions,
    sources: &[Source<'_>],
    query: &Query,
    statistics: &Statistics,
    collector: &mut dyn Collector,
) -> Result<(), Stopped> {
    let weights = bm25::weigh(query, statistics);
    let damping = Damping::new(statistics.documents, statistics.total_length);
    let stop = &mut || collector.check();
    let roots = plan::merge_roots(sources, query, &weights, stop)?;
    let mut plans = plan::plan(sources, query, &weights, damping, &roots, stop)?;
    let mut run = Run {
        damping,
        // Each addition, in a score or in a sum of bounds, may be off by half an epsilon.
        safety: 1.0 - (weights.len() + 32) as f32 * f32::EPSILON,
        collector,
        offered: HashSet::with_capacity(256),
        candidates: Candidates::default(),
        decoded: vec![Decoded::default(); weights.len()],
        window: Window::FIRST,
        work: 0,
    };
    instructions.run(&mut run, &mut plans)
}

/// The state of one search.
struct Run<'a> {
    damping: Damping,
    safety: f32,
    collector: &'a mut dyn Collector,
    /// The rows that leads have offered, each with its segment's place.
    offered: HashSet<(u32, u32)>,
    candidates: Candidates,
    /// For each list of the current segment, the block last probed.
    decoded: Vec<Decoded>,
    window: Window,
    /// Roughly the nanoseconds spent since the collector was last asked whether to stop.
    work: usize,
}

impl Run<'_> {
    #[inline(always)]
    fn all(&mut self, kernels: impl Kernels, plans: &mut [Plan<'_>]) -> Result<(), Stopped> {
        for rank in 0..self.decoded.len() {
            for plan in plans.iter_mut() {
                if plan.lists.get(plan.done).is_some_and(|list| list.rank == rank) && plan.should_lead() {
                    self.lead(kernels, plan)?;
                    plan.done += 1;
                }
            }
        }
        for plan in plans {
            self.sweep(kernels, plan)?;
        }
        Ok(())
    }

    /// Whatever has a computed bound below this has a score below the threshold, rounding included.
    #[inline(always)]
    fn cut(&self) -> f32 {
        self.collector.threshold().max(0.0) * self.safety
    }

    #[inline(always)]
    fn spend(&mut self, work: usize) -> Result<(), Stopped> {
        self.work += work;
        if self.work < 100_000 {
            return Ok(());
        }
        self.work = 0;
        self.collector.check()
    }

    fn enter(&mut self, plan: &Plan<'_>) {
        self.decoded[plan.done..plan.lists.len()].iter_mut().for_each(Decoded::forget);
    }
}
