//! Finding the entries of some cells in the segments, and the choice of how to do so under a filter.

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{
    DenseCollector, DenseSegment, Matching, Place, Shortcuts,
    directory::{CellSet, STRAYS},
    layer::Layer,
    lister::{Cells, Lister},
    loose::{Levelled, Picked},
};
use crate::{Generation, cells::LEVELS, kernel::Blocks};

/// Testing a row against a filter takes about as long as scanning this many.
const TEST_COST: usize = 150;
/// A search mostly finds this many eligible rows before it ends.
const USUAL_FINDS: usize = 150;
/// The first few tests may find nothing by chance, so it is taken to have found so many more.
const FINDS_BY_CHANCE: usize = 8;

/// Some levels whose entries share a bar.
pub(super) type Tier = (Range<u16>, f32);

/// What is given the entries.
pub(super) trait Sink<'a> {
    fn collector(&mut self) -> &mut (impl DenseCollector + 'a);

    fn take(&mut self, blocks: &Blocks) -> Result<(), Stopped>;

    /// Whether it will test every row that it takes, for want of a bar.
    fn lacks_rows(&self) -> bool;

    /// How many eligible rows its tests have found.
    fn finds(&self) -> usize;

    /// How many rows the collector has been given to test since the last call.
    fn count_tests(&mut self) -> usize;
}

pub(super) struct Finder<'a> {
    segments: &'a [&'a DenseSegment],
    /// Under a filter, how many more rows of whole cells may be scanned before listing would have been cheaper.
    rows_before_listing: Option<usize>,
    /// How many listings it has had. After the first, only tests count towards another.
    listings: u8,
    /// Since the first.
    tests: usize,
    /// By segment: every row, until those that may pass the filter have been listed.
    matching: Vec<Matching<'a>>,
    /// Its buffers are large, and a search of the table seldom needs them.
    lister: Option<Lister>,
    picked: Vec<Picked>,
}

impl<'a> Finder<'a> {
    pub fn new(segments: &'a [&'a DenseSegment], listing_cost: Option<usize>) -> Self {
        Self {
            segments,
            rows_before_listing: listing_cost,
            listings: 0,
            tests: 0,
            matching: segments.iter().map(|_| Matching::default()).collect(),
            lister: None,
            picked: Vec::new(),
        }
    }

    pub fn list_matches(&mut self, collector: &mut (impl DenseCollector + 'a)) {
        self.matching = collector.matching_rows();
        self.rows_before_listing = collector.narrowing_cost();
        self.listings += 1;
    }

    /// Whether the matches are known to be fewer than this.
    pub fn has_fewer_than(&self, rows: usize) -> bool {
        self.is_only_loose() && self.matching.iter().map(|own| own.loose.len()).sum::<usize>() < rows
    }

    fn is_only_loose(&self) -> bool {
        self.matching.iter().all(Matching::is_only_loose)
    }

    pub fn strays(&mut self, bar: f32, sink: &mut impl Sink<'a>) -> Result<(), Stopped> {
        let generation = Place::STRAY.generation();
        self.list_if_cheaper((generation, STRAYS), sink);

        // Strays that have settled stay behind as dead rows until a merge, and may be most of them.
        let mut whole = Vec::with_capacity(self.segments.len());
        for (place, (segment, matching)) in self.segments.iter().zip(&self.matching).enumerate() {
            let strays = segment.strays();
            if strays.is_empty() {
                continue;
            }
            let live =
                (!matching.is_only_loose()).then(|| sink.collector().live_strays(place, strays.clone()));
            let live = live.flatten().filter(|rows| rows.is_empty() || matching.is_every_row());
            whole.extend(live.is_none().then_some(place));
            let loose = matching.loose.iter().map(|loose| loose.row).filter(|row| strays.contains(row));
            let rows = loose.chain(live.iter().flat_map(|rows| rows.iter().copied()));
            let lister = self.lister.get_or_insert_default();
            lister.list_loose(place, rows.map(|row| (row, bar)), &mut |blocks| sink.take(blocks))?;
        }
        self.in_cells(whole.into_iter(), Cells::These(generation, &[(STRAYS, bar)]), sink)?;
        self.flush(sink)
    }

    /// The entries of the layer's last round, which has these levels.
    pub fn round(
        &mut self,
        layer: &mut Layer<'_>,
        (levels, tiers): (&Range<u16>, &[Tier]),
        sink: &mut impl Sink<'a>,
    ) -> Result<(), Stopped> {
        if !self.is_only_loose() {
            layer.find_cells(levels);
            self.list_if_cheaper((layer.generation, layer.cells(levels)), sink);
            let cells = tiers.iter().map(|(tier, bar)| (layer.cells(tier), *bar));
            let cells = Vec::from_iter(cells.filter(|(cells, _)| !cells.is_empty()));
            self.in_cells(0..self.segments.len(), Cells::These(layer.generation, &cells), sink)?;
        }
        self.loose(layer, (levels, tiers), sink)?;
        self.flush(sink)
    }

    /// The entries of some cells of the layer's last round, and perhaps others of their level.
    pub fn cells(
        &mut self,
        layer: &mut Layer<'_>,
        cells: &CellSet,
        tier: &Tier,
        sink: &mut impl Sink<'a>,
    ) -> Result<(), Stopped> {
        self.list_if_cheaper((layer.generation, cells), sink);
        self.in_cells(0..self.segments.len(), Cells::These(layer.generation, &[(cells, tier.1)]), sink)?;
        self.loose(layer, (&tier.0, std::slice::from_ref(tier)), sink)?;
        self.flush(sink)
    }

    fn loose(
        &mut self,
        layer: &mut Layer<'_>,
        (levels, tiers): (&Range<u16>, &[Tier]),
        sink: &mut impl Sink<'a>,
    ) -> Result<(), Stopped> {
        layer.loose.take_if(|(listing, _)| *listing != self.listings);
        if layer.loose.is_none() && self.matching.iter().any(|matching| !matching.loose.is_empty()) {
            let own = self.segments.iter().zip(&self.matching).enumerate();
            let levelled =
                own.filter(|(_, (_, own))| !own.loose.is_empty()).map(|(place, (segment, own))| {
                    (place, Levelled::new(segment, &own.loose, layer.generation, layer.levels()))
                });
            layer.loose = Some((self.listings, levelled.collect()));
        }
        let Some((_, levelled)) = &layer.loose else { return Ok(()) };
        let mut bars = [f32::NEG_INFINITY; LEVELS];
        tiers.iter().for_each(|(tier, bar)| bars[tier.start.into()..tier.end.into()].fill(*bar));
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
            self.lister
                .get_or_insert_default()
                .list_loose(place, entries, &mut |blocks| sink.take(blocks))?;
        }
        Ok(())
    }

    /// Each row's first entry.
    pub fn everything(&mut self, sink: &mut impl Sink<'a>) -> Result<(), Stopped> {
        self.in_cells(0..self.segments.len(), Cells::Firsts, sink)?;
        for (place, own) in self.matching.iter().enumerate() {
            let rows = own.loose.iter().map(|loose| (loose.row, f32::NEG_INFINITY));
            self.lister.get_or_insert_default().list_loose(place, rows, &mut |blocks| sink.take(blocks))?;
        }
        self.flush(sink)
    }

    fn flush(&mut self, sink: &mut impl Sink<'a>) -> Result<(), Stopped> {
        self.lister.get_or_insert_default().flush(&mut |blocks| sink.take(blocks))
    }

    /// Lists the matches, if scanning whole cells up to these would have cost more.
    fn list_if_cheaper(&mut self, (generation, cells): (Generation, &CellSet), sink: &mut impl Sink<'a>) {
        let Some(left) = self.rows_before_listing else { return };
        let tests = sink.count_tests();
        let (rows, coming_tests) = if self.listings == 0 {
            let rows = self.segments.iter().map(|it| it.directory.rows_in(generation, cells)).sum();
            (rows, if sink.lacks_rows() { rows } else { 0 })
        } else {
            self.tests += tests;
            (0, self.tests * USUAL_FINDS.saturating_sub(sink.finds()) / (sink.finds() + FINDS_BY_CHANCE))
        };
        let rows = rows + tests * TEST_COST;
        self.rows_before_listing = Some(left.saturating_sub(rows));
        if left <= rows + coming_tests * TEST_COST {
            self.list_matches(sink.collector());
        }
    }

    /// The matching rows of these segments in these cells, but for the loose ones.
    fn in_cells(
        &mut self,
        places: impl Iterator<Item = usize>,
        cells: Cells<'_>,
        sink: &mut impl Sink<'a>,
    ) -> Result<(), Stopped> {
        let segments = places.map(|place| (place, self.segments[place], &self.matching[place]));
        self.lister.get_or_insert_default().list(segments, cells, &mut |blocks| sink.take(blocks))
    }
}
