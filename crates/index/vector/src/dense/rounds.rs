//! One pass of a search, round by round, and the choice of how to find each round's rows.

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{
    DenseCollector, DenseSegment, Matching, Place,
    directory::{CellSet, STRAYS},
    layer::Layer,
    leaders::{Found, Leaders},
    lister::{Cells, Lister},
    loose::{Levelled, Picked},
    scan::Scan,
};
use crate::{CodebookVersion, Generation, cells::LEVELS};

/// Testing a row against a filter takes about as long as scanning this many.
const TEST_COST: usize = 150;

pub(super) struct Rounds<'a, C> {
    pub scan: Scan<'a, C>,
    segments: &'a [&'a DenseSegment],
    /// Under a filter, how many more rows of whole cells may be scanned before listing would have been cheaper.
    rows_before_listing: Option<usize>,
    /// By segment: every row, until those that may pass the filter have been listed.
    matching: Vec<Matching<'a>>,
    lister: Lister,
    picked: Vec<Picked>,
    /// That of the newest codebook, until the strays have been scanned, if there can be any.
    strays_due: Option<CodebookVersion>,
}

impl<'a, C: DenseCollector> Rounds<'a, C> {
    pub fn new(scan: Scan<'a, C>, segments: &'a [&'a DenseSegment], listing_cost: Option<usize>) -> Self {
        Self {
            scan,
            segments,
            rows_before_listing: listing_cost,
            matching: segments.iter().map(|_| Matching::default()).collect(),
            lister: Lister::default(),
            picked: Vec::new(),
            strays_due: None,
        }
    }

    pub fn is_full(&self) -> bool {
        self.scan.collector.threshold() > f32::NEG_INFINITY
    }

    pub fn list_matches(&mut self) {
        (self.matching, self.rows_before_listing) = (self.scan.collector.matching_rows(), None);
    }

    /// It ends with `candidates` eligible rows or all of them, so the cluster's list cannot be short even if no
    /// other partition has any.
    pub fn probe<'l>(
        &mut self,
        layers: impl Iterator<Item = Layer<'l>>,
        strays: Option<CodebookVersion>,
    ) -> Result<(), Stopped> {
        // With so few matches it would go through every cell, and skip no row.
        let loose_rows: usize = self.matching.iter().map(|matching| matching.loose.len()).sum();
        if self.is_only_loose() && loose_rows < self.scan.leaders.lacking() {
            return self.scan_everything();
        }
        self.strays_due = strays;
        let layers = &mut layers.collect::<Vec<_>>();
        loop {
            while self.advance(layers, false)? {}
            if self.scan.leaders.lacking() == 0 || !self.advance(layers, true)? {
                return self.scan_strays();
            }
        }
    }

    fn is_only_loose(&self) -> bool {
        self.matching.iter().all(Matching::is_only_loose)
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
        let Some(version) = self.strays_due.take() else { return Ok(()) };
        self.scan.has_wide_margin = version >= CodebookVersion::Lengths;
        self.scan.leaders.found = Found::AmongStrays;
        self.scan.allow_signs(true);
        self.scan.begin_round(Some(0.0), None);
        let (generation, bar) = (Place::STRAY.generation(), self.scan.bar(Some(0.0)));
        self.list_if_cheaper((generation, STRAYS));

        // Strays that have settled stay behind as dead rows until a merge, and may be most of them.
        let mut whole = Vec::with_capacity(self.segments.len());
        for (place, (segment, matching)) in self.segments.iter().zip(&self.matching).enumerate() {
            let strays = segment.strays();
            if strays.is_empty() {
                continue;
            }
            let live =
                (!matching.is_only_loose()).then(|| self.scan.collector.live_strays(place, strays.clone()));
            let live = live.flatten().filter(|rows| rows.is_empty() || matching.is_every_row());
            whole.extend(live.is_none().then_some(place));
            let loose = matching.loose.iter().map(|loose| loose.row).filter(|row| strays.contains(row));
            let rows = loose.chain(live.iter().flat_map(|rows| rows.iter().copied()));
            self.lister
                .list_loose(place, rows.map(|row| (row, bar)), &mut |blocks| self.scan.take(blocks))?;
        }
        self.scan_cells(whole.into_iter(), Cells::These(generation, &[(STRAYS, bar)]))?;
        self.finish_round()
    }

    fn scan_levels(&mut self, layer: &mut Layer<'_>, levels: &Range<u16>) -> Result<(), Stopped> {
        self.scan.leaders.found = Found::InCells(layer.generation, layer.found_after());
        let [lowest, highest] = [layer.tiers(levels).next(), Some(levels.clone())]
            .map(|tier| layer.sketched_centres_at_most(&tier?));
        self.scan.has_wide_margin = false;
        self.scan.allow_signs(layer.stops_by_yield());
        self.scan.begin_round(lowest, highest.zip(layer.ranking_step()));
        self.lister.blocks.passes_all = self.scan.is_ranking();
        let mut bars = [f32::NEG_INFINITY; LEVELS];
        for tier in layer.tiers(levels) {
            let bar = self.scan.bar(layer.sketched_centres_at_most(&tier));
            bars[tier.start.into()..tier.end.into()].fill(bar);
        }

        if !self.is_only_loose() {
            layer.find_cells(levels);
            self.list_if_cheaper((layer.generation, layer.cells(levels)));
            let tiers = layer.tiers(levels).map(|tier| (layer.cells(&tier), bars[usize::from(tier.start)]));
            let tiers = Vec::from_iter(tiers.filter(|(cells, _)| !cells.is_empty()));
            self.scan_cells(0..self.segments.len(), Cells::These(layer.generation, &tiers))?;
        }
        self.scan_loose(layer, levels, &bars)?;
        self.finish_round()
    }

    /// Takes the loose rows' entries at these levels. `bars` has that of each level.
    fn scan_loose(
        &mut self,
        layer: &mut Layer<'_>,
        levels: &Range<u16>,
        bars: &[f32; LEVELS],
    ) -> Result<(), Stopped> {
        if layer.loose.is_none() && self.matching.iter().any(|matching| !matching.loose.is_empty()) {
            let own = self.segments.iter().zip(&self.matching).enumerate();
            let levelled =
                own.filter(|(_, (_, own))| !own.loose.is_empty()).map(|(place, (segment, own))| {
                    (place, Levelled::new(segment, &own.loose, layer.generation, layer.levels()))
                });
            layer.loose = Some(levelled.collect());
        }
        let Some(levelled) = &layer.loose else { return Ok(()) };
        self.picked.clear();
        let picks = Vec::from_iter(levelled.iter().map(|&(place, ref own)| {
            let first = self.picked.len();
            own.pick(self.segments[place], &self.matching[place].loose, levels, &mut self.picked);
            (place, first..self.picked.len())
        }));
        for (place, own) in picks.into_iter().filter(|(_, own)| !own.is_empty()) {
            let entries = self.picked[own].iter().filter_map(|&Picked { row, is_second, level }| {
                let entry = if is_second { self.segments[place].second_entry(row)? } else { row };
                Some((entry, bars[usize::from(level)]))
            });
            self.lister.list_loose(place, entries, &mut |blocks| self.scan.take(blocks))?;
        }
        Ok(())
    }

    fn finish_round(&mut self) -> Result<(), Stopped> {
        self.lister.flush(&mut |blocks| self.scan.take(blocks))?;
        self.lister.blocks.passes_all = false;
        self.scan.finish()
    }

    /// Offers every row whose score is in the band.
    pub fn scan_all(&mut self, band: Range<f32>) -> Result<(), Stopped> {
        self.scan.begin(Leaders::none(), band);
        self.scan_everything()
    }

    pub fn scan_everything(&mut self) -> Result<(), Stopped> {
        self.scan_cells(0..self.segments.len(), Cells::Firsts)?;
        for (place, own) in self.matching.iter().enumerate() {
            let rows = own.loose.iter().map(|loose| (loose.row, f32::NEG_INFINITY));
            self.lister.list_loose(place, rows, &mut |blocks| self.scan.take(blocks))?;
        }
        self.finish_round()
    }

    /// Lists the matches, if scanning whole cells up to these would have cost more.
    fn list_if_cheaper(&mut self, (generation, cells): (Generation, &CellSet)) {
        let Some(left) = self.rows_before_listing else { return };
        let rows: usize = self.segments.iter().map(|it| it.directory.rows_in(generation, cells)).sum();
        // Until there are enough eligible rows, every row scanned may be tested too.
        let coming_tests = if self.scan.leaders.lacking() > 0 { rows } else { 0 };
        let rows = rows + std::mem::take(&mut self.scan.tested) * TEST_COST;
        self.rows_before_listing = Some(left.saturating_sub(rows));
        if left <= rows + coming_tests * TEST_COST {
            self.list_matches();
        }
    }

    /// Takes the matching rows of these segments in these cells, but for the loose ones.
    fn scan_cells(&mut self, places: impl Iterator<Item = usize>, cells: Cells<'_>) -> Result<(), Stopped> {
        let segments = places.map(|place| (place, self.segments[place], &self.matching[place]));
        self.lister.list(segments, cells, &mut |blocks| self.scan.take(blocks))
    }
}
