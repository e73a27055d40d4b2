//! The dense stage on one partition.
//!
//! **What** a search returns is the best eligible rows of a set of cells. The set grows by rounds, and after
//! each the choice to go on rests on two facts: the k-th best score among the eligible rows of the cells so
//! far, and whether those rows number `candidates`. Both follow from the query and the pinned commits.
//! Segment layout, dead rows, the gateway's hints and the collector's depth have no say.
//!
//! **How** it finds those cells' rows is then free to depend on anything. It scans whole cells and tests the
//! few rows that score well, or lists the rows that pass the filter and scores only those.

use std::{cmp::Reverse, ops::Range};

use fixedbitset::FixedBitSet;
use tidemark_core::{SLOTS, SlotRange};
use tidemark_segment::{Collector, Stopped};

use super::{
    DenseSegment,
    layer::{Layer, Listed},
    scan::{Leaders, Scan},
};
use crate::{Codebooks, Filing, Probes, Vectors, kernel::Kernel};

/// The k-th score of fewer rows than this is too noisy a guide.
const LEAST_K: usize = 8;
/// A filter that passes less than one row in this many is listed from the start.
const NARROW_FILTER: usize = 24;
/// Listing a matching row costs about as much as scanning this many rows of a cell.
const LISTING_COST: usize = 2;

/// What the dense stage asks of the store, beyond collecting.
pub trait DenseCollector: Collector {
    /// Whether the row may become a candidate: in every pinned view, unsealed and passing the filter.
    fn eligible(&mut self, segment: usize, row: u32) -> bool;

    /// About how many rows pass the filter, if there is one. It affects only speed.
    fn matching_at_most(&self) -> Option<usize> {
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
        let matching = collector.matching_at_most();

        if self.exact {
            let listed = matching.is_some_and(|matching| matching * LISTING_COST * 2 < rows);
            return scan_all(&segments, listed, Scan::new(self.query, width, Leaders::none(), collector));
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
            rows_before_listing: matching
                .map(|matching| if matching * NARROW_FILTER < rows { 0 } else { matching * LISTING_COST }),
            listed: None,
            segments,
            candidates,
        }
        .run()
    }
}

fn scan_all(
    segments: &[(usize, &DenseSegment)],
    listed: bool,
    mut scan: Scan<'_, impl DenseCollector>,
) -> Result<(), Stopped> {
    let matching = listed.then(|| scan.collector.matching_rows());
    segments.iter().try_for_each(|&(place, segment)| match &matching {
        Some(matching) => {
            scan.rows(place, segment, &matching[place].ones().map(|row| row as u32).collect::<Vec<_>>())
        }
        None => scan.ranges(place, segment, std::slice::from_ref(&(0..segment.rows()))),
    })
}

struct Probing<'a, C> {
    scan: Scan<'a, C>,
    segments: Vec<(usize, &'a DenseSegment)>,
    layers: Vec<Layer<'a>>,
    candidates: usize,
    /// Under a filter, how many more rows of whole cells may be scanned before listing would have been cheaper.
    rows_before_listing: Option<usize>,
    /// By layer and then segment, once the filter's rows have been listed.
    listed: Option<Vec<Vec<Listed>>>,
}

impl<C: DenseCollector> Probing<'_, C> {
    fn run(&mut self) -> Result<(), Stopped> {
        loop {
            while self.advance(|leaders| leaders.kth())? {}
            if self.has_enough()? || !self.advance(|_| f32::NEG_INFINITY)? {
                return Ok(());
            }
        }
    }

    /// Scans a round of each layer that this score calls for. Says whether any did.
    fn advance(&mut self, score: impl Fn(&Leaders) -> f32) -> Result<bool, Stopped> {
        let mut advanced = false;
        for layer in 0..self.layers.len() {
            if let Some(levels) = self.layers[layer].next_round(score(&self.scan.leaders)) {
                self.scan_round(layer, &levels)?;
                advanced = true;
            }
        }
        Ok(advanced)
    }

    fn scan_round(&mut self, layer: usize, levels: &Range<u16>) -> Result<(), Stopped> {
        if self.listed.is_none() && self.rows_before_listing != Some(0) {
            let ranges = self.ranges(layer, levels);
            if let Some(left) = &mut self.rows_before_listing {
                *left = left.saturating_sub(ranges.iter().flatten().map(ExactSizeIterator::len).sum());
            }
            if self.rows_before_listing != Some(0) {
                let mut found = self.segments.iter().zip(&ranges);
                return found
                    .try_for_each(|(&(place, segment), ranges)| self.scan.ranges(place, segment, ranges));
            }
        }
        let listed = self.listed.get_or_insert_with(|| {
            let matching = self.scan.collector.matching_rows();
            let list = |layer: &mut Layer<'_>| {
                self.segments.iter().map(|&(place, segment)| layer.list(segment, &matching[place])).collect()
            };
            self.layers.iter_mut().map(list).collect()
        });
        let mut found = self.segments.iter().zip(&listed[layer]);
        found.try_for_each(|(&(place, segment), listed)| self.scan.rows(place, segment, listed.rows(levels)))
    }

    /// For each segment, the rows of the layer's cells at these levels.
    fn ranges(&mut self, layer: usize, levels: &Range<u16>) -> Vec<Vec<Range<u32>>> {
        let (generation, cells) = (self.layers[layer].generation, self.layers[layer].cells(levels));
        let mut found = vec![Vec::new(); self.segments.len()];
        Kernel::best().run(
            #[inline(always)]
            || {
                for ((_, segment), found) in self.segments.iter().zip(&mut found) {
                    segment.directory.find(generation, &cells, found);
                }
            },
        );
        found
    }

    /// Whether the scanned cells hold `candidates` eligible rows. Then the cluster's list cannot be short,
    /// even if no other partition has any.
    fn has_enough(&mut self) -> Result<bool, Stopped> {
        if self.scan.leaders.lacking == 0 || self.layers.iter().all(|layer| layer.scanned().start == 0) {
            return Ok(true);
        }
        // The scan counted only rows that passed its threshold, which depends on their order. Count them all.
        let (mut lacking, mut tested) = (self.candidates, 0_usize);
        for layer in 0..self.layers.len() {
            let levels = self.layers[layer].scanned();
            let ranges = if self.listed.is_none() { self.ranges(layer, &levels) } else { Vec::new() };
            for (order, &(place, _)) in self.segments.iter().enumerate() {
                let listed =
                    self.listed.iter().flat_map(|listed| listed[layer][order].rows(&levels)).copied();
                for row in listed.chain(ranges.get(order).into_iter().flatten().cloned().flatten()) {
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
        Ok(false)
    }
}
