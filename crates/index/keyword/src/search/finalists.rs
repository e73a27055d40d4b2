//! Gives exact scores to the rows whose bounds reached the threshold, and offers them.

use tidemark_segment::{Scored, Stopped, undecodable};

use super::{Run, kernels::Kernels, plan::Plan, stream::Stream, window::Window};
use crate::{
    bm25,
    burst::Burst,
    encoding::ones,
    postings::{CLASS_TFS, Decoded, Rows, STRIP_ROWS, class_in},
};

/// The most rows that are scored together.
const BATCH: usize = 64;
/// Rows are gathered over windows up to this many. Fewer would raise the threshold sooner, but cost more each.
const WORTH_SCORING: usize = 24;

/// With more sketches than this, the start of a window has left the cache by its end.
const CACHED_SKETCHES: usize = 16;

/// A tf that a sketch could only bound, and that has to be read from the stored list.
#[derive(Clone, Copy)]
struct Doubt {
    list: u16,
    finalist: u16,
    posting: u32,
}

/// Rows of one segment, ascending.
#[derive(Default)]
pub(super) struct Finalists {
    rows: Vec<u32>,
    /// For each list and row. A list with a sketch has its cells first, and gets its tfs from those.
    cells: Vec<[u8; BATCH]>,
    tfs: Vec<[u32; BATCH]>,
    /// For each list, a bit for each row whose tf is only a bound.
    bounded: Vec<u64>,
    doubts: Vec<Doubt>,
    decoded: Decoded,
}

impl Finalists {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.cells) + size_of_val(&*self.tfs) + self.doubts.capacity() * size_of::<Doubt>()
    }

    /// Adds rows of the current window, and reads what their scores need while that is in the cache.
    #[inline(always)]
    fn add(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        streams: &[Stream],
        window: &Window,
        rows: &[u32],
    ) {
        let (first, lists) = (self.rows.len(), self.tfs.len().max(plan.lists.len()));
        self.rows.extend(rows);
        self.cells.resize(lists, [0; BATCH]);
        self.tfs.resize(lists, [0; BATCH]);
        self.bounded.resize(lists, 0);
        rows.iter().for_each(|&row| plan.lengths.prefetch(row));

        let (mut strips, mut count) = ([(0, &rows[..0]); BATCH], 0);
        for (strip, own) in strips.iter_mut().zip(rows.chunk_by(|a, b| a / STRIP_ROWS == b / STRIP_ROWS)) {
            (*strip, count) = (((own[0] / STRIP_ROWS) as usize, own), count + 1);
        }
        let strips = &strips[..count];
        for (&(index, _), stream) in plan.rare.iter().zip(streams) {
            let (tfs, postings) = (&mut self.tfs[index], &plan.lists[index].postings);
            if first == 0 {
                *tfs = [0; BATCH];
            }
            stream.find(kernels, rows, window, |place, posting, _| tfs[first + place] = postings.tf(posting));
        }
        let mut places = [0; BATCH];
        places[first..].iter_mut().zip(rows).for_each(|(place, &row)| *place = (row % 64) as u8);
        let mut later = if plan.sketches.len() > CACHED_SKETCHES { &plan.sketches[..] } else { &[] };
        for (list, cells) in plan.lists.iter().zip(&mut self.cells) {
            let Some(sketch) = &list.sketch else { continue };
            if let [_, _, second, _, fourth, ..] = later {
                for &(strip, _) in strips {
                    second.0.prefetch_strip(strip);
                    fourth.0.prefetch_start(strip);
                }
                later = &later[1..];
            }
            let (mut picked, mut next) = (*cells, first);
            for &(strip, own) in strips {
                let finalists = u64::MAX >> (BATCH - own.len()) << next;
                kernels.pick(&mut picked, finalists, &kernels.spread(sketch.strip(strip)), &places);
                next += own.len();
            }
            *cells = picked;
        }
    }

    /// Turns the cells into tfs, or bounds on them.
    #[inline(always)]
    fn read_cells(&mut self, kernels: impl Kernels, plan: &Plan<'_>) {
        let mut quarters = [0; BATCH];
        quarters.iter_mut().zip(&self.rows).for_each(|(quarter, row)| *quarter = 1 << (row / 64 % 4));
        let small_tfs = const {
            let (mut tfs, mut class) = ([u8::MAX; 16], 0);
            while class < 15 {
                (tfs[class], class) = (CLASS_TFS[class] as u8, class + 1);
            }
            tfs
        };
        for (index, list) in plan.lists.iter().enumerate() {
            self.bounded[index] = 0;
            if list.sketch.is_none() {
                continue;
            }
            let (cells, mut classes, mut is_bound) = (self.cells[index], [0; BATCH], [0; BATCH]);
            for at in 0..BATCH {
                let (class, is_exact) = class_in(cells[at], quarters[at]);
                (classes[at], is_bound[at]) = (class, u8::from(!is_exact));
            }
            self.bounded[index] = kernels.at_least(&is_bound, 1);
            for (tf, small) in self.tfs[index].iter_mut().zip(kernels.look_up(&classes, &small_tfs)) {
                *tf = if small == u8::MAX { CLASS_TFS[15] } else { small.into() };
            }
        }
    }

    /// The scores of the first `count` rows. A tf of 0 adds 0, which changes no bit.
    #[inline(always)]
    fn scores(&self, plan: &Plan<'_>, dampings: &[f32; BATCH], count: usize) -> [f32; BATCH] {
        const LANES: usize = 16;
        let mut scores = [0.0; BATCH];
        for first in (0..count.min(BATCH)).step_by(LANES) {
            let lanes = first..first + LANES;
            let mut sums = [0; LANES];
            for (place, (list, tfs)) in plan.lists.iter().zip(&self.tfs).enumerate() {
                // A sketch bounds a large tf by the largest that a score takes.
                let add = |(sum, &tf): (&mut u32, &u32)| *sum = (*sum + tf).min(i32::MAX as u32);
                sums.iter_mut().zip(&tfs[lanes.clone()]).for_each(add);
                if plan.lists.get(place + 1).is_some_and(|next| next.rank == list.rank) {
                    continue;
                }
                let parts = std::mem::take(&mut sums).into_iter().zip(&dampings[lanes.clone()]);
                for (score, (tf, &damping)) in scores[lanes.clone()].iter_mut().zip(parts) {
                    *score += bm25::score(list.weight, tf, damping);
                }
            }
        }
        scores
    }

    /// Reads the true tfs of the rows whose bits are set. Each step goes through them all, so that their cache misses
    /// overlap. Returns how many there were.
    #[inline(always)]
    fn settle_doubts(&mut self, plan: &Plan<'_>, rows: &[u32], wanted: u64) -> usize {
        self.doubts.clear();
        for (list, bounded) in (0..).zip(&self.bounded[..plan.lists.len()]) {
            self.doubts.extend(ones(bounded & wanted).map(|at| Doubt {
                list,
                finalist: at as u16,
                posting: 0,
            }));
        }
        let parts = |doubt: &Doubt| {
            (&plan.lists[usize::from(doubt.list)].postings, rows[usize::from(doubt.finalist)])
        };
        for (postings, row) in self.doubts.iter().map(parts) {
            postings.prefetch_row(row);
        }
        let mut burst = Burst::new();
        let mut decoded_list = None;
        for doubt in &mut self.doubts {
            let (postings, row) = parts(doubt);
            let posting = match postings.rows {
                Rows::Dense(bitmap) => postings.probe_rank(&bitmap, row),
                Rows::Sparse(_) => {
                    if decoded_list.replace(doubt.list) != Some(doubt.list) {
                        self.decoded.forget();
                    }
                    postings.find(row, &mut self.decoded).unwrap_or_else(|| undecodable("posting"))
                }
            };
            burst.add(postings.small_tfs, posting);
            doubt.posting = posting as u32;
        }
        burst.fire();
        for doubt in &self.doubts {
            self.tfs[usize::from(doubt.list)][usize::from(doubt.finalist)] =
                parts(doubt).0.probe_tf(doubt.posting as usize);
        }
        self.doubts.len()
    }
}

/// A bit for each score that is at least `least`.
#[inline(always)]
fn reaching(scores: &[f32], least: f32) -> u64 {
    scores.iter().rfold(0, |bits, &score| bits << 1 | u64::from(score >= least))
}

/// Of the `rows` whose bits are set, the best `count` and those that tie with them. It takes all if few would be left.
#[inline(always)]
fn best_of(rows: u64, scores: &[f32; BATCH], count: usize) -> u64 {
    if rows.count_ones() as usize <= count + count / 2 {
        return rows;
    }
    // Scores are not negative, so they order as their bits do.
    let own = &mut [0; BATCH][..rows.count_ones() as usize];
    own.iter_mut().zip(ones(rows)).for_each(|(own, at)| *own = scores[at as usize].to_bits());
    let (_, &mut least, _) = own.select_nth_unstable(own.len() - count);
    rows & reaching(scores, f32::from_bits(least))
}

impl Run<'_> {
    /// Takes rows of the current window, and scores them once there are enough.
    #[inline(always)]
    pub(super) fn take_finalists(
        &mut self,
        kernels: impl Kernels,
        plan: &mut Plan<'_>,
        mut rows: &[u32],
    ) -> Result<(), Stopped> {
        loop {
            let batch;
            (batch, rows) = rows.split_at(rows.len().min(BATCH - self.finalists.rows.len()));
            if !batch.is_empty() {
                apart!(
                    kernels,
                    self.finalists.add(kernels, plan, self.sweep.scatter.streams(), self.window, batch)
                );
            }
            if self.finalists.rows.len() >= WORTH_SCORING || self.window.is_growing() {
                apart!(kernels, self.score_finalists(kernels, plan))?;
            }
            if rows.is_empty() {
                return Ok(());
            }
        }
    }

    #[inline(always)]
    pub(super) fn score_finalists(
        &mut self,
        kernels: impl Kernels,
        plan: &mut Plan<'_>,
    ) -> Result<(), Stopped> {
        if self.finalists.rows.is_empty() {
            return Ok(());
        }
        self.finalists.read_cells(kernels, plan);
        let mut rows = std::mem::take(&mut self.finalists.rows);
        let mut dampings = [1.0; BATCH];
        dampings.iter_mut().zip(&rows).for_each(|(own, &row)| *own = self.damping.of(plan.lengths.of(row)));
        let with_group = self.rows_with_groups(plan, &rows)?;
        for (index, list) in plan.lists.iter().enumerate() {
            let Some(group) = list.group else { continue };
            for (at, _) in rows.iter().enumerate().filter(|(_, row)| !with_group[group].contains(row)) {
                self.finalists.tfs[index][at] = 0;
                self.finalists.bounded[index] &= !(1 << at);
            }
        }
        // These are bounds where a tf is in doubt, and far tighter than the sweep's.
        let mut scores = self.finalists.scores(plan, &dampings, rows.len());
        self.spend((64 + 2 * rows.len()) * plan.lists.len())?;
        // The best go first, since they may lift the threshold past the others, which then cost no more cache misses.
        let mut left = u64::MAX;
        let mut turn = self.guess.rows_to_rise().map_or(BATCH, |rows| rows.min(BATCH));
        loop {
            left &= reaching(&scores[..rows.len()], self.threshold() * self.safety);
            if left == 0 {
                break;
            }
            let best = best_of(left, &scores, turn);
            left &= !best;
            let doubts = self.finalists.settle_doubts(plan, &rows, best);
            if doubts > 0 {
                scores = self.finalists.scores(plan, &dampings, rows.len());
            }
            self.spend(16 * doubts)?;
            self.offer(
                plan,
                ones(best).map(|at| Scored { row: rows[at as usize], score: scores[at as usize] }),
            )?;
            turn *= 2;
        }
        rows.clear();
        self.finalists.rows = rows;
        Ok(())
    }

    /// For each of the query's groups, the rows of the batch that have it.
    fn rows_with_groups(&mut self, plan: &mut Plan<'_>, batch: &[u32]) -> Result<Vec<Vec<u32>>, Stopped> {
        let Some(groups) = &mut plan.groups else { return Ok(Vec::new()) };
        let mut with_group = vec![Vec::new(); groups.count()];
        for &row in batch {
            for (group, rows) in with_group.iter_mut().enumerate() {
                self.spend(plan.lengths.of(row) as usize)?;
                if groups.is_in(group, row, &mut || self.ranking.check())? {
                    rows.push(row);
                }
            }
        }
        Ok(with_group)
    }

    fn offer(&mut self, plan: &mut Plan<'_>, rows: impl Iterator<Item = Scored>) -> Result<(), Stopped> {
        let (threshold, mut count) = (self.threshold(), 0);
        let mut offers = [Scored { row: 0, score: 0.0 }; BATCH];
        for Scored { row, score } in rows {
            let is_known = || plan.offered[..plan.offered_before].binary_search(&row).is_ok();
            if score < threshold || score == 0.0 || is_known() {
                continue;
            }
            plan.offered.push(row);
            offers[count] = Scored { row, score };
            count += 1;
        }
        if count > 0 {
            self.ranking.offer(plan.place, &offers[..count]);
            self.guess.note_offers(count, self.ranking);
        }
        self.spend(64 * count)
    }
}
