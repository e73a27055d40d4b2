//! The dense stage on one partition.
//!
//! **What** a search returns is the best eligible rows of a set, which grows by rounds of cells. Each round's
//! choices rest on two facts: the best scores among the eligible rows of the set so far, and whether those rows
//! number `candidates`. They say whether to go on, and what a row's sketch must promise for it to join the set.
//! Both follow from the query and the pinned commits. Segment layout, dead rows, the gateway's hints and the
//! collector's depth have no say. Nor have later seals: their rows count as eligible here, and the collector
//! drops them.
//!
//! If it drops many, the set's next best are too poor a guess. So the set serves only a **band** of scores, down to
//! a fixed rank, and a search for four times as many serves the next band. A neighbour that the first search missed
//! stays missed, and so never displaces a hit. The bands too follow from the query and the pinned commits.
//!
//! **How** it finds those rows is then free to depend on anything. It scans whole cells and tests the few rows
//! that score well, or gets the set of rows that pass the filter and scores only those.

use std::{ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_core::{SLOTS, SlotRange};
use tidemark_segment::{Collector, Stopped};

use super::{
    DenseSegment, Hopeful, Matching, Place,
    directory::{CellSet, STRAYS},
    layer::Layer,
    leaders::{Found, Leaders, PROMISED_CANDIDATES, trusted_rows},
    lister::Lister,
    scan::{ALL_SCORES, Scan},
};
use crate::{Assignment, Codebooks, Generation, Probes, Vectors, kernel::Blocks};

/// A filtered search scans about one row in this many, so a listing that costs less is made at once.
const USUAL_SCAN: usize = 24;
/// Testing a row against a filter takes about as long as scanning this many.
const TEST_COST: usize = 24;

/// Each band's search is for this many times as many rows as the last.
const BAND_GROWTH: usize = 4;
/// Past this many, following the best scores takes longer than scoring every row, so the last band is exact.
const MOST_BANDED: usize = 10_000;

/// What the dense stage asks of the store, beyond collecting.
pub trait DenseCollector: Collector {
    /// Whether the row is in every pinned view, passes the filter, and was not sealed by the pinned commits.
    fn eligible(&mut self, segment: usize, row: u32) -> bool;

    /// How many rows it keeps.
    fn depth(&self) -> usize;

    /// No fewer than the eligible rows that it has been offered, and has dropped because of later seals.
    fn sealed_since(&self) -> usize;

    /// Forgets the rows that this search has offered.
    fn start_over(&mut self);

    /// Those of these rows that the pinned dense commit holds, if they are few. It affects only speed.
    fn few_visible(&self, _segment: usize, _rows: Range<u32>) -> Option<Vec<u32>> {
        None
    }

    /// Some of a segment's rows that are known to be dead or sealed at the pinned commits. It affects only speed.
    fn gone(&self, _segment: usize) -> Option<Arc<FixedBitSet>> {
        None
    }

    /// Drops rows that are not eligible, and whose offer would change nothing. A search calls it once it has met many
    /// such rows, as it is quicker than testing them one by one.
    fn weed(&mut self, _rows: &mut Vec<Hopeful>) {}

    /// Says that these rows, each with its segment, are about to be offered or tested one by one.
    fn expect(&mut self, _rows: impl Iterator<Item = (usize, u32)> + Clone) {}

    /// If there is a filter: about how many rows could be scanned in the time that [`Self::matching_rows`]
    /// takes. It affects only speed.
    fn listing_cost(&self) -> Option<usize> {
        None
    }

    /// For each segment, its rows that may pass the filter. A search asks once at most.
    fn matching_rows<'a>(&mut self) -> Vec<Matching<'a>>
    where
        Self: 'a;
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
    pub assignment: &'a Assignment,
    pub codebooks: &'a Codebooks,
}

impl DenseSearch<'_> {
    pub fn run(
        &self,
        segments: &[&DenseSegment],
        collector: &mut impl DenseCollector,
    ) -> Result<(), Stopped> {
        let Some(width) = segments.iter().find(|segment| segment.rows() > 0).map(|first| first.width())
        else {
            return Ok(());
        };
        let rows: usize = segments.iter().map(|segment| segment.rows() as usize).sum();
        let listing_cost = collector.listing_cost();
        let lists_at_once = listing_cost
            .is_some_and(|cost| if self.exact { cost < rows / 2 } else { cost * USUAL_SCAN < rows });
        let mut rounds = Rounds {
            scan: Scan::new(self.query, width, segments, collector),
            segments,
            rows_before_listing: listing_cost.filter(|_| !self.exact),
            matching: segments.iter().map(|_| Matching::default()).collect(),
            lister: Lister::default(),
            strays_are_due: false,
        };
        if lists_at_once {
            rounds.list_matches();
        }
        if self.exact { rounds.scan_all(ALL_SCORES) } else { self.approximate(&mut rounds) }
    }

    fn approximate(&self, rounds: &mut Rounds<'_, impl DenseCollector>) -> Result<(), Stopped> {
        let (candidates, depth) = (self.candidates as usize, rounds.scan.collector.depth());
        let (mut best, mut trusted) = match self.codebooks.get(&self.assignment.newest()) {
            // The reach is fitted for no fewer than were promised, so a search for fewer goes as far as that would.
            Some(newest) if newest.has_sketches() => {
                let best = candidates.max(PROMISED_CANDIDATES);
                (best, trusted_rows(best, self.slots))
            }
            _ => (candidates, trusted_rows(candidates, SlotRange { start: 0, end: SLOTS })),
        };

        // Nearly always, one pass shows that all that is wanted lies in the first band.
        self.pass(rounds, self.leaders(best, candidates), ALL_SCORES)?;
        let sealed = rounds.scan.collector.sealed_since();
        let has_enough = rounds.is_full() || sealed == 0 && depth <= candidates;
        if rounds.scan.leaders.lacking() > 0 || has_enough && depth + sealed <= trusted {
            return Ok(());
        }

        rounds.scan.collector.start_over();
        let (mut least_rows, mut above) = (candidates, f32::INFINITY);
        while rounds.scan.collector.threshold() < above {
            if best > MOST_BANDED {
                rounds.scan_all(f32::NEG_INFINITY..above)?;
                break;
            }
            let leaders = || self.leaders(best, least_rows);
            self.pass(rounds, leaders().tracking(trusted), f32::INFINITY..f32::INFINITY)?;
            let found = &rounds.scan.leaders;
            let lowest =
                if found.lacking() > 0 { f32::NEG_INFINITY } else { found.lowest(trusted).min(above) };
            self.pass(rounds, leaders(), lowest..above)?;
            best = BAND_GROWTH * best.max(1);
            // A search misses most among its last rows, and seals may leave only those. So half of them go unused.
            (trusted, least_rows, above) = (trusted_rows(best / 2, self.slots), best, lowest);
        }
        // So much is sealed that only the neighbours that were missed can keep the list from being short.
        if !rounds.is_full() && depth <= candidates {
            rounds.scan.collector.start_over();
            return rounds.scan_all(ALL_SCORES);
        }
        Ok(())
    }

    fn stops_by_yield(&self) -> bool {
        let has_rules = |generation| self.codebooks.get(&generation).is_some_and(|it| it.rules().is_some());
        self.assignment.in_use().any(|used| has_rules(used.generation))
    }

    fn leaders(&self, best: usize, least_rows: usize) -> Leaders {
        let new = if self.stops_by_yield() { Leaders::for_yield } else { Leaders::new };
        new(best, least_rows, self.slots)
    }

    /// Probes as these leaders call for, and offers the rows whose scores are in the band.
    fn pass(
        &self,
        rounds: &mut Rounds<'_, impl DenseCollector>,
        leaders: Leaders,
        band: Range<f32>,
    ) -> Result<(), Stopped> {
        rounds.scan.begin(leaders, band);
        rounds.strays_are_due = self.stops_by_yield();
        rounds.probe(&mut self.assignment.in_use().map(|used| Layer::new(self, used)).collect::<Vec<_>>())
    }
}

struct Rounds<'a, C> {
    scan: Scan<'a, C>,
    segments: &'a [&'a DenseSegment],
    /// Under a filter, how many more rows of whole cells may be scanned before listing would have been cheaper.
    rows_before_listing: Option<usize>,
    /// By segment: every row, until those that may pass the filter have been listed.
    matching: Vec<Matching<'a>>,
    lister: Lister,
    strays_are_due: bool,
}

impl<C: DenseCollector> Rounds<'_, C> {
    fn is_full(&self) -> bool {
        self.scan.collector.threshold() > f32::NEG_INFINITY
    }

    /// It ends with `candidates` eligible rows or all of them, so the cluster's list cannot be short even if no
    /// other partition has any.
    fn probe(&mut self, layers: &mut [Layer<'_>]) -> Result<(), Stopped> {
        loop {
            while self.advance(layers, false)? {}
            if self.scan.leaders.lacking() == 0 || !self.advance(layers, true)? {
                return self.scan_strays();
            }
        }
    }

    /// Scans a round of each layer that the best rows call for, or of all if `must`. Says whether any did.
    fn advance(&mut self, layers: &mut [Layer<'_>], must: bool) -> Result<bool, Stopped> {
        // Strays may be the best rows, and end the search early. They wait only for a bar to screen them by.
        if self.scan.leaders.lacking() == 0 {
            self.scan_strays()?;
        }
        let mut advanced = false;
        for layer in layers {
            if let Some(levels) = layer.next_round(&self.scan.leaders, must) {
                self.scan_levels(layer, &levels)?;
                advanced = true;
            }
        }
        Ok(advanced)
    }

    fn scan_strays(&mut self) -> Result<(), Stopped> {
        if !std::mem::take(&mut self.strays_are_due) {
            return Ok(());
        }
        let leaders = &mut self.scan.leaders;
        leaders.found = Found::default();
        let gap = (leaders.lacking() == 0).then(|| leaders.least().into());
        self.scan.screen_for(gap);
        // Strays that have settled stay behind as dead rows until a merge, and may be most of them.
        let (mut whole, mut live) = (Vec::new(), Blocks::default());
        for (place, segment) in self.segments.iter().enumerate() {
            let strays = Some(segment.strays()).filter(|strays| !strays.is_empty());
            match strays.map(|strays| self.scan.collector.few_visible(place, strays)) {
                Some(Some(rows)) if rows.is_empty() || self.matching[place].is_every_row() => {
                    let first = live.rows.len();
                    live.rows.extend(rows);
                    live.end_list(place as u32, first);
                }
                Some(_) => whole.push(place),
                None => {}
            }
        }
        self.scan.take(&live)?;
        self.scan(whole.into_iter(), Some((Place::STRAY.generation(), STRAYS)))
    }

    fn scan_levels(&mut self, layer: &mut Layer<'_>, levels: &Range<u16>) -> Result<(), Stopped> {
        self.scan.leaders.found = Found { generation: layer.generation, after_cells: layer.found_after() };
        let (cells, leaders) = (layer.cells(levels), &self.scan.leaders);
        if cells.is_empty() {
            return Ok(());
        }
        // No row is skipped until there are enough.
        let centres = layer.sketched_centres_at_most(levels).filter(|_| leaders.lacking() == 0);
        self.scan.screen_for(centres.map(|centres| f64::from(leaders.least()) - centres));
        self.scan(0..self.segments.len(), Some((layer.generation, &cells)))
    }

    fn scan_all(&mut self, band: Range<f32>) -> Result<(), Stopped> {
        self.scan.begin(Leaders::none(), band);
        self.scan(0..self.segments.len(), None)
    }

    /// Scans these cells, or all, of these segments.
    fn scan(
        &mut self,
        places: impl Iterator<Item = usize>,
        cells: Option<(Generation, &CellSet)>,
    ) -> Result<(), Stopped> {
        if let (Some(left), Some((generation, cells))) = (self.rows_before_listing, cells) {
            let rows: usize = self.segments.iter().map(|it| it.directory.rows_in(generation, cells)).sum();
            // Until there are enough eligible rows, every row scanned may be tested too.
            let coming_tests = if self.scan.leaders.lacking() > 0 { rows } else { 0 };
            let rows = rows + std::mem::take(&mut self.scan.tested) * TEST_COST;
            self.rows_before_listing = Some(left.saturating_sub(rows));
            if left <= rows + coming_tests * TEST_COST {
                self.list_matches();
            }
        }
        let segments = places.map(|place| (place, self.segments[place], &self.matching[place]));
        self.lister.list(segments, cells, |blocks| self.scan.take(blocks))?;
        self.scan.finish()
    }

    fn list_matches(&mut self) {
        (self.matching, self.rows_before_listing) = (self.scan.collector.matching_rows(), None);
        self.scan.seen = Some(Default::default());
    }
}
