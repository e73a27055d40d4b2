//! Decides how each list takes part in the search of a window.
//!
//! Lists are in order of length. The *essential* ones are the fewest from the front without which no row of the
//! window reaches the threshold. Those are *added* up; further ones are too, if that looks cheaper than probing
//! them for the candidates that there would otherwise be. The costs and estimates here change the time, and
//! never the answer.

use super::{plan::Plan, window::Window};

/// A sum within this many standard deviations of the mean is one that too many rows have to probe for.
const DEVIATIONS: f32 = 4.5;

/// About how many nanoseconds each step takes.
mod cost {
    pub const ESSENTIAL_POSTING: f32 = 1.2;
    pub const FURTHER_POSTING: f32 = 0.6;
    /// For each row of the window.
    pub const DENSE_LIST: f32 = 2.0 / 64.0;
    pub const READING_SUMS: f32 = 1.0 / 64.0;
    /// For each candidate.
    pub const DENSE_PROBE: f32 = 6.0;
    pub const SPARSE_PROBE: f32 = 20.0;
    /// For each row that passes a filter and each dense list, of which most rows need only the first few.
    pub const PASSING_ROW: f32 = 2.0;
}

#[derive(Clone, Copy, Default)]
pub(super) struct Strategy {
    /// The rows that pass the filter take the place of the essential lists.
    pub starts_from_filter: bool,
    pub essential: usize,
    pub added: usize,
    /// About how many rows the sparse lists and the filter will bring, for each row of the window.
    pub postings_per_row: f32,
}

impl Strategy {
    #[inline(always)]
    pub fn choose(plan: &Plan<'_>, window: &Window, cut: f32) -> Self {
        let middle = window.zones.len() / 2;
        let length = plan.lengths.shortest_from(window.zones.start)[middle];
        let mut estimate = Estimate::new(plan, length, window.dampings[middle]);
        while window.zones_reaching(estimate.added, cut) != 0 {
            estimate.add(true);
        }
        let (essential, mut probing) = (estimate.added, 0.0);
        while estimate.added < plan.lists.len() {
            let candidates = estimate.candidates(cut - window.rest(estimate.added)[middle], essential);
            if estimate.cost_of_next(false) > candidates * estimate.cost_of_probe() {
                probing = candidates * cost::DENSE_PROBE;
                break;
            }
            estimate.add(false);
        }
        let bitmaps = estimate.added.saturating_sub(plan.sparse) as f32;
        let per_passing_row = cost::ESSENTIAL_POSTING + cost::PASSING_ROW * (1.0 + bitmaps);
        let is_filter_cheaper = plan.listing_cost + plan.share * per_passing_row < estimate.cost + probing;
        if !is_filter_cheaper {
            let Estimate { added, sparse_postings, .. } = estimate;
            return Self { starts_from_filter: false, essential, added, postings_per_row: sparse_postings };
        }
        let mut estimate = Estimate::new(plan, length, window.dampings[middle]);
        while estimate.added < plan.sparse && estimate.cost_of_next(false) < plan.share * cost::SPARSE_PROBE {
            estimate.add(false);
        }
        let postings_per_row = estimate.sparse_postings + plan.share;
        Self { starts_from_filter: true, essential: 0, added: estimate.added, postings_per_row }
    }
}

/// What adding up the first lists is likely to cost and yield, for each row of one length.
struct Estimate<'a> {
    plan: &'a Plan<'a>,
    /// A longer row is likelier to hold any word.
    density_per_posting: f32,
    damping: f32,
    added: usize,
    cost: f32,
    sparse_postings: f32,
    /// Of a row's sum.
    mean: f32,
    variance: f32,
}

impl<'a> Estimate<'a> {
    #[inline(always)]
    fn new(plan: &'a Plan<'a>, length: u32, damping: f32) -> Self {
        let density_per_posting = length.max(1) as f32 / plan.lengths.total() as f32;
        let (added, cost, sparse_postings, mean, variance) = Default::default();
        Self { plan, density_per_posting, damping, added, cost, sparse_postings, mean, variance }
    }

    #[inline(always)]
    fn density(&self, list: usize) -> f32 {
        (self.plan.lists[list].postings.count() as i32 as f32 * self.density_per_posting).min(1.0)
    }

    #[inline(always)]
    fn cost_of_next(&self, is_essential: bool) -> f32 {
        match self.added.checked_sub(self.plan.sparse) {
            None if is_essential => self.density(self.added) * cost::ESSENTIAL_POSTING,
            None => self.density(self.added) * cost::FURTHER_POSTING,
            Some(0) => cost::DENSE_LIST + cost::READING_SUMS,
            Some(_) => cost::DENSE_LIST,
        }
    }

    #[inline(always)]
    fn cost_of_probe(&self) -> f32 {
        if self.added < self.plan.sparse { cost::SPARSE_PROBE } else { cost::DENSE_PROBE }
    }

    #[inline(always)]
    fn add(&mut self, is_essential: bool) {
        let (density, usual) =
            (self.density(self.added), self.plan.lists[self.added].weight / (1.0 + self.damping));
        self.cost += self.cost_of_next(is_essential);
        self.sparse_postings += if self.added < self.plan.sparse { density } else { 0.0 };
        self.mean += density * usual;
        self.variance += density * usual * usual;
        self.added += 1;
    }

    /// The share of rows whose sum reaches `needed`: through many postings, or one in an essential list.
    #[inline(always)]
    fn candidates(&self, needed: f32, essential: usize) -> f32 {
        if needed < self.mean + DEVIATIONS * self.variance.sqrt() && self.mean > 0.0 {
            return (self.mean * self.mean / self.variance).min(1.0);
        }
        let alone = |list: usize| {
            let spare = self.plan.lists[list].weight - needed;
            let tf = (self.damping * needed / spare).ceil().max(1.0);
            if spare > 0.0 { self.density(list) / (tf * tf * tf) } else { 0.0 }
        };
        (0..essential).map(alone).sum()
    }
}
