//! The dense stage on one partition.
//!
//! **What** a search returns is the best eligible rows of a set of cells. The set grows by rounds, and after
//! each the choice to go on rests on two facts: the k best scores among the eligible rows of the cells so
//! far, and whether those rows number `candidates`. Both follow from the query and the pinned commits.
//! Segment layout, dead rows, the gateway's hints and the collector's depth have no say.
//!
//! **How** it finds those cells' rows is then free to depend on anything. It scans whole cells and tests the
//! few rows that score well, or gets the set of rows that pass the filter and scores only those.

use std::{cmp::Reverse, ops::Range};

use fixedbitset::FixedBitSet;
use tidemark_core::{SLOTS, SlotRange};
use tidemark_segment::{Collector, Stopped};

use super::{
    DenseSegment,
    layer::{Layer, Listed},
    scan::{Leaders, Scan, list_rows},
};
use crate::{Codebooks, Filing, Probes, Vectors, kernel::Kernel};

/// The k-th score of fewer rows than this is too noisy a guide.
const LEAST_K: usize = 8;
/// A filtered search scans about one row in this many, so a listing that costs less is made at once.
const USUAL_SCAN: usize = 24;
/// Testing a row against a filter takes about as long as scanning this many.
const TEST_COST: usize = 24;

/// What the dense stage asks of the store, beyond collecting.
pub trait DenseCollector: Collector {
    /// Whether the row may become a candidate: in every pinned view, unsealed and passing the filter.
    fn eligible(&mut self, segment: usize, row: u32) -> bool;

    /// If there is a filter: about how many rows could be scanned in the time that [`Self::matching_rows`]
    /// takes. It affects only speed.
    fn listing_cost(&self) -> Option<usize> {
        None
    }

    /// For each segment, any set that includes its visible rows that pass the filter.
    fn matching_rows(&mut self) -> Vec<FixedBitSet>;
}

pub struct DenseSearch<'a> {
    pub query: &'a Vectors,
    /// The gateway's hints. They save work and change nothing.
    pub probes: &'a [Probes],
    pub exact: bool,
    /// How many the whole cluster wants.
    pub candidates: u32,
    /// This partition's slots, which give its share of the candidates.
    pub slots: SlotRange,
    /// As of the pinned dense commit.
    pub filing: &'a Filing,
    pub codebooks: &'a Codebooks,
}

impl DenseSearch<'_> {
    pub fn run(
        &self,
        segments: &[&DenseSegment],
        collector: &mut impl DenseCollector,
    ) -> Result<(), Stopped> {
        let mut segments: Vec<(usize, &DenseSegment)> = segments.iter().copied().enumerate().collect();
        segments.retain(|(_, segment)| segment.rows() > 0);
        // The largest raises the threshold most.
        segments.sort_by_key(|(_, segment)| Reverse(segment.rows()));
        let Some(width) = segments.first().map(|(_, segment)| segment.width()) else { return Ok(()) };
        let rows: usize = segments.iter().map(|(_, segment)| segment.rows() as usize).sum();
        let listing_cost = collector.listing_cost();

        if self.exact {
            let masks = listing_cost.filter(|&cost| cost < rows / 2).map(|_| collector.matching_rows());
            let mut scan = Scan::new(self.query, width, Leaders::none(), collector);
            return segments.iter().try_for_each(|&(place, segment)| {
                let all = 0..segment.rows();
                scan.ranges(place, segment, &[all], masks.as_ref().map(|masks| &masks[place]))
            });
        }
        let candidates = self.candidates as usize;
        let share = (candidates * usize::from(self.slots.end - self.slots.start)).div_ceil(SLOTS.into());
        Probing {
            scan: Scan::new(self.query, width, Leaders::new(share.max(LEAST_K), candidates), collector),
            layers: self
                .filing
                .reaches()
                .map(|(generation, reach)| Layer::new(self, generation, reach))
                .collect(),
            rows_before_listing: listing_cost.map(|cost| if cost * USUAL_SCAN < rows { 0 } else { cost }),
            masks: None,
            listed: Vec::new(),
            segments,
            candidates,
        }
        .run()
    }
}

struct Probing<'a, C> {
    scan: Scan<'a, C>,
    segments: Vec<(usize, &'a DenseSegment)>,
    layers: Vec<Layer<'a>>,
    candidates: usize,
    /// Under a filter, how many more rows of whole cells may be scanned before listing would have been cheaper.
    rows_before_listing: Option<usize>,
    /// The rows that may pass the filter, once they have been listed.
    masks: Option<Vec<FixedBitSet>>,
    /// For each segment that has few of those: the same in order of level, by layer.
    listed: Vec<Option<Vec<Listed>>>,
}

impl<C: DenseCollector> Probing<'_, C> {
    fn run(&mut self) -> Result<(), Stopped> {
        loop {
            while self.advance(Leaders::middle_and_last)? {}
            if self.has_enough()? || !self.advance(|_| None)? {
                return Ok(());
            }
        }
    }

    /// Scans a round of each layer that these scores call for. Says whether any did.
    fn advance(&mut self, scores: impl Fn(&Leaders) -> Option<(f32, f32)>) -> Result<bool, Stopped> {
        let mut advanced = false;
        for layer in 0..self.layers.len() {
            if let Some(levels) = self.layers[layer].next_round(scores(&self.scan.leaders)) {
                self.scan_round(layer, &levels)?;
                advanced = true;
            }
        }
        Ok(advanced)
    }

    fn scan_round(&mut self, layer: usize, levels: &Range<u16>) -> Result<(), Stopped> {
        let (generation, cells) = (self.layers[layer].generation, self.layers[layer].cells(levels));
        for order in 0..self.segments.len() {
            let (place, segment) = self.segments[order];
            if let Some(Some(listed)) = self.listed.get(order) {
                self.scan.rows(place, segment, listed[layer].rows(levels))?;
                continue;
            }
            let ranges = segment.directory.find(generation, &cells);
            let rows: usize = ranges.iter().map(ExactSizeIterator::len).sum();
            // Until there are k eligible rows there is no threshold, and every row scanned is tested too.
            let coming_tests = if self.scan.leaders.middle_and_last().is_none() { rows } else { 0 };
            let rows = rows + std::mem::take(&mut self.scan.offered) * TEST_COST;
            match self.rows_before_listing.take() {
                Some(left) if left <= rows + coming_tests * TEST_COST => self.list_matches(),
                left => self.rows_before_listing = left.map(|left| left - rows),
            }
            self.scan.ranges(place, segment, &ranges, self.masks.as_ref().map(|masks| &masks[place]))?;
        }
        Ok(())
    }

    fn list_matches(&mut self) {
        let masks = self.masks.insert(self.scan.collector.matching_rows());
        // With fewer matches than cells, it is quicker to go through the matches.
        let listed = self.segments.iter().map(|&(place, segment)| {
            let is_sparse = Kernel::best().run(
                #[inline(always)]
                || has_fewer(&masks[place], segment.directory.runs()),
            );
            is_sparse
                .then(|| self.layers.iter_mut().map(|layer| layer.list(segment, &masks[place])).collect())
        });
        self.listed = listed.collect();
    }

    /// Whether the scanned cells hold `candidates` eligible rows. Then the cluster's list cannot be short,
    /// even if no other partition has any.
    fn has_enough(&mut self) -> Result<bool, Stopped> {
        if self.scan.leaders.lacking == 0 || self.layers.iter().all(|layer| layer.scanned().start == 0) {
            return Ok(true);
        }
        // The scan counted only rows that passed its threshold, which depends on their order. Count them all.
        let (mut lacking, mut tested, mut rows) = (self.candidates, 0_usize, Vec::new());
        for layer in 0..self.layers.len() {
            let levels = self.layers[layer].scanned();
            if levels.is_empty() {
                continue;
            }
            let (generation, cells) = (self.layers[layer].generation, self.layers[layer].cells(&levels));
            for &(place, segment) in &self.segments {
                for range in segment.directory.find(generation, &cells) {
                    rows.clear();
                    list_rows(range, self.masks.as_ref().map(|masks| &masks[place]), &mut rows);
                    for &row in &rows {
                        lacking -= usize::from(self.scan.collector.eligible(place, row));
                        tested += 1;
                        if lacking == 0 {
                            return Ok(true);
                        } else if tested.is_multiple_of(1024) {
                            self.scan.collector.check()?;
                        }
                    }
                }
            }
        }
        Ok(false)
    }
}

/// The set's own count is not inlined, and so would not use the processor's instruction.
#[inline(always)]
fn has_fewer(set: &FixedBitSet, limit: usize) -> bool {
    let mut count = 0;
    for blocks in set.as_slice().chunks(256) {
        count += blocks.iter().map(|block| block.count_ones() as usize).sum::<usize>();
        if count >= limit {
            return false;
        }
    }
    true
}
