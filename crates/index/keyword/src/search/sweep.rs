//! Adds up a window's first lists, and makes candidates of the rows whose sums are high enough.
//!
//! Each row has a byte, and each posting adds its score to it, rounded up. The rows of a zone have nearly one
//! length, so the score follows from the tf. If all the lists are sparse, only the bytes of their own rows are
//! visited. A dense list is added 64 rows at a time, and then every byte is read. Either way the cost is linear
//! in the postings, however many terms there are.

use std::ops::Range;

use super::{
    candidates::Candidate,
    kernels::{Dense, Kernels, Table},
    plan::{List, Plan},
    stream::Stream,
    window::Window,
};
use crate::{bm25, encoding::ones, postings::Rows, segment::MAX_ZONE_ROWS};

/// The rows that are added up at a time. Their sums fit the first-level cache.
const STEP: usize = 2 * MAX_ZONE_ROWS;

/// A byte for each row of a step, at the row's remainder. Sparse lists alone leave them all 0 again.
#[repr(C, align(64))]
struct Sums([[u8; 64]; STEP / 64]);

impl Default for Sums {
    fn default() -> Self {
        Self([[0; 64]; _])
    }
}

impl Sums {
    #[inline(always)]
    fn of(&mut self, row: u32) -> &mut u8 {
        &mut self.0.as_flattened_mut()[row as usize % STEP]
    }

    #[inline(always)]
    fn add(&mut self, row: u32, bound: u8) {
        let sum = self.of(row);
        *sum = sum.saturating_add(bound);
    }
}

#[derive(Default)]
pub(super) struct Sweep {
    sums: Box<Sums>,
    /// Dense lists have left their sums behind.
    is_dirty: bool,
    /// The filter's, and then one for each sparse list.
    streams: Vec<Stream>,
    /// The places in each stream that the current step covers.
    places: Vec<Range<usize>>,
}

/// For each tf, at least its score on the window's scale.
#[inline(always)]
fn table<K: Kernels>(list: &List<'_>, zone: usize, window: &Window) -> Table {
    let (most, damping) = (list.zone_bound(zone), window.dampings[zone - window.zones.start]);
    let mut table = [0; 64];
    for (tf, entry) in (0..).zip(&mut table[..=usize::from(K::TOP_TF)]) {
        let score = if tf == u32::from(K::TOP_TF) { most } else { bm25::score(list.weight, tf, damping) };
        *entry = Candidate::bound_of(score * window.scale);
    }
    table
}

impl Sweep {
    /// Readies it for a segment with this many lists.
    pub fn forget(&mut self, lists: usize) {
        self.streams.resize_with(self.streams.len().max(lists + 1), Stream::default);
        self.places.resize(self.streams.len(), 0..0);
        self.streams[..=lists].iter_mut().for_each(Stream::forget);
    }

    pub fn bytes(&self) -> usize {
        size_of::<Sums>() + self.streams.iter().map(Stream::bytes).sum::<usize>()
    }

    /// Returns roughly the nanoseconds that it took.
    #[inline(always)]
    pub fn run(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        candidates: &mut Vec<Candidate>,
    ) -> usize {
        let sparse = window.strategy.added.min(plan.sparse);
        for (list, stream) in plan.lists[..sparse].iter().zip(&mut self.streams[1..]) {
            let Rows::Sparse(blocks) = &list.postings.rows else { unreachable!("sparse lists come first") };
            stream.load(kernels, list, blocks, window);
        }
        if let Some(filter) = plan.filters().next().filter(|_| window.strategy.starts_from_filter) {
            self.streams[0].load_rows(|rows| filter.list(window.rows.clone(), rows));
        }
        let streams = usize::from(!window.strategy.starts_from_filter)..sparse + 1;
        let postings: usize = self.streams[streams.clone()].iter().map(Stream::len).sum();
        if window.strategy.added > sparse {
            self.add_with_bitmaps(kernels, plan, window, candidates);
        } else {
            let essential = streams.start..window.strategy.essential + 1;
            self.add_sparse(window, streams, essential.len());
            let needs = window.needs(&window.rest(window.strategy.added)).map(|need| need.max(1));
            for stream in &self.streams[essential] {
                let (rows, bounds) = stream.padded();
                kernels.choose_rows(rows, bounds, stream.len(), &needs, window, candidates);
            }
        }
        100 * plan.lists.len() + postings + (window.strategy.added - sparse) * window.rows.len() / 32
    }

    /// Leaves each row's sum as its bound in the first essential stream that has it.
    #[inline(always)]
    fn add_sparse(&mut self, window: &Window, streams: Range<usize>, essential: usize) {
        // The last stream's own bounds are the sums of the rows that it alone has, so it need not leave any.
        let leaving = essential.min(streams.len() - 1);
        if leaving == 0 {
            return;
        }
        if std::mem::take(&mut self.is_dirty) {
            self.sums.0[..MAX_ZONE_ROWS / 64].fill([0; 64]);
        }
        let (leaving, others) = self.streams[streams].split_at_mut(leaving);
        for start in window.rows.clone().step_by(STEP) {
            let end = window.rows.end.min(start + STEP as u32);
            for (stream, places) in leaving.iter_mut().zip(&mut self.places) {
                *places = stream.advance(end, |row, bound| self.sums.add(row, bound));
            }
            for stream in others.iter_mut() {
                stream.advance(end, |row, bound| {
                    if *self.sums.of(row) != 0 {
                        std::hint::cold_path();
                        self.sums.add(row, bound);
                    }
                });
            }
            for (stream, places) in leaving.iter_mut().zip(&self.places) {
                stream.replace(places.clone(), |row| std::mem::take(self.sums.of(row)));
            }
        }
    }

    #[inline(always)]
    fn add_with_bitmaps<K: Kernels>(
        &mut self,
        kernels: K,
        plan: &Plan<'_>,
        window: &Window,
        candidates: &mut Vec<Candidate>,
    ) {
        let needs = window.needs(&window.rest(window.strategy.added));
        let lists = &plan.lists[plan.sparse..window.strategy.added];
        let mut dense = Vec::with_capacity(lists.len());
        for list in lists {
            let Rows::Dense(bitmap) = list.postings.rows else { unreachable!("dense lists come last") };
            let (tfs, posting) = (list.postings.small_tfs, bitmap.rank(window.rows.start));
            dense.push(Dense { bitmap, tfs, table: [0; _], posting });
        }
        // Each zone's sums overwrite the last one's.
        let sums = &mut self.sums.0[..MAX_ZONE_ROWS / 64];
        self.is_dirty = true;
        for (zone, need) in window.zones.clone().zip(needs) {
            let rows = plan.lengths.zone_rows(zone);
            let rows = rows.start.max(window.rows.start)..rows.end.min(window.rows.end);
            for (dense, list) in dense.iter_mut().zip(lists) {
                dense.table = table::<K>(list, zone, window);
            }
            let words = rows.len().div_ceil(64);
            kernels.sum_dense(&mut sums[..words], &mut dense, rows.start as usize / 64);
            let sums_by_row = &mut sums.as_flattened_mut()[..MAX_ZONE_ROWS];
            for stream in &mut self.streams[1..=plan.sparse] {
                stream.advance(rows.end, |row, bound| {
                    let sum = &mut sums_by_row[row.wrapping_sub(rows.start) as usize % MAX_ZONE_ROWS];
                    *sum = sum.saturating_add(bound);
                });
            }
            for (offset, sums) in
                (rows.start - window.base()..).step_by(64 * 64).zip(sums[..words].chunks(64))
            {
                choose(kernels, sums, need.max(1) as u8, offset, candidates);
            }
        }
    }
}

/// Makes candidates of those among at most 64 words of rows whose sums reach `need`. The first is at `offset`.
#[inline(always)]
fn choose(kernels: impl Kernels, sums: &[[u8; 64]], need: u8, offset: u32, candidates: &mut Vec<Candidate>) {
    let mut chosen = [0; 64];
    chosen.iter_mut().zip(sums).for_each(|(chosen, sums)| *chosen = kernels.at_least(sums, need));
    let mut occupied = (0..64).fold(0_u64, |bits, word| bits | u64::from(chosen[word] != 0) << word);
    if 2 * occupied.count_ones() as usize > sums.len() {
        // So many are likely to be finalists, which have to be in order.
        for (first, (&bits, sums)) in (offset..).step_by(64).zip(chosen.iter().zip(sums)) {
            for bit in ones(bits) {
                candidates.push(Candidate::new(first + bit, sums[bit as usize % 64]));
            }
        }
        return;
    }
    // Each round takes one row from each word that has any left, so that only the rounds' ends are unforeseen.
    while occupied != 0 {
        let (mut round, mut count) = ([Candidate::default(); 64], 0);
        for word in ones(occupied) {
            let (bits, word) = (&mut chosen[word as usize % 64], word % 64);
            let bit = bits.trailing_zeros() % 64;
            round[count % 64] = Candidate::new(offset + 64 * word + bit, sums[word as usize][bit as usize]);
            count += 1;
            *bits &= bits.wrapping_sub(1);
            occupied ^= u64::from(*bits == 0) << word;
        }
        // A copy of a fixed size needs no call.
        candidates.extend_from_slice(&round);
        candidates.truncate(candidates.len() - round.len() + count);
    }
}
