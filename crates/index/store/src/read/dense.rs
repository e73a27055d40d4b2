//! The dense stage, and the two ways from a filter to the dense rows that pass it.

use std::{ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Filter};
use tidemark_requests::DenseStage;
use tidemark_segment::{Collector, Scored, Stopped};
use tidemark_vector::{DenseCollector, DenseSearch, DenseSegment, Hopeful, Matching, Subset};

use super::{
    collector::{Held, StageCollector},
    gone::Weeded,
    scarce::{Pass, Scarcity},
};
use crate::Store;

/// Finding one keyword row's dense row takes about as long as scanning this many rows.
const LOOK_UP_COST: usize = 12;
/// A copy's column is tested at about this many rows in the time that one is scanned.
const SWEEP_SPEED: usize = 100;
/// Starting on a cell's part of the column costs this much more. A narrow filter has most cells swept.
const CELL_COST: usize = 1;
/// A scan tests all the rows that score well for required words. Each takes as long as scanning this many.
const TEST_COST: usize = 120;
/// About how many rows pass that test in a scan.
const USUAL_PASSES: usize = 300;
/// So few are looked up at once. A rare value is seldom asked for twice, and a copy would be swept for it.
const FEW_MATCHES: usize = 2048;
/// Some tens of microseconds of comparing keys.
const KEYS_AT_ONCE: usize = 8192;

pub fn search(
    store: &Store,
    stage: &DenseStage,
    candidates: u32,
    filter: &Filter,
    scarcity: Option<&Scarcity>,
    collector: &mut StageCollector<'_, DenseSegment>,
) -> Result<(), Stopped> {
    let (dense, at) = (&collector.reader.dense, collector.reader.view.at);
    let segments: Vec<_> = dense.snapshot.segments.iter().map(|segment| &segment.format).collect();
    let search = DenseSearch {
        query: &stage.vector,
        probes: &stage.probes,
        exact: stage.exact,
        candidates,
        slots: store.config.shape.slots,
        assignment: &dense.snapshot.assignments.at(dense.stamp.commit),
        codebooks: &dense.snapshot.assignments.codebooks,
    };
    if let Some(scarcity) = scarcity
        && let Some(rare) = scarcity.rare_rows(collector.reader, collector.segments)
    {
        collector.pass = Pass::Rare(scarcity.lacks_plenty);
        let rare = rare.iter().map(|rows| Matching::only(rows.ones().map(|row| row as u32).collect()));
        let listing = Listing { cost: 0, known: Some(rare.collect()), look_up_after: None };
        Dense::new(store, collector, Some(listing)).run(&search, &segments)?;
        collector.pass = Pass::Plentiful(scarcity.lacks_plenty);
    }
    let Some(conditions) = &mut collector.conditions else {
        return Dense::new(store, collector, None).run(&search, &segments);
    };

    let matches = conditions.at_most();
    if let Some(passes) = conditions.estimate_with_words() {
        // The copies know nothing of words, and a scan for a rare phrase would test nearly every row.
        let rows: usize = segments.iter().map(|segment| segment.rows() as usize).sum();
        let tested = rows * USUAL_PASSES / passes.max(USUAL_PASSES);
        if matches * LOOK_UP_COST < tested * TEST_COST {
            let listing = Some(Listing::by_look_up(0));
            return Dense::new(store, collector, listing).run(&search, &segments);
        }
    }
    if matches <= FEW_MATCHES {
        return Dense::new(store, collector, Some(Listing::by_look_up(0))).run(&search, &segments);
    }
    let projections = store.projector.at(at.dense);
    let (mut known, mut named, mut sweep_cost) = (Vec::new(), 0, 0);
    for segment in collector.segments {
        let projected = projections.project(segment, filter, at.keyword);
        named += projected.at_most;
        if projected.swept > 0 {
            sweep_cost += projected.swept / SWEEP_SPEED + segment.format.cells() * CELL_COST;
        }
        known.push(projected.matching);
    }
    // Rows that the copies name in vain have to be scanned, if they lie in the chosen cells.
    let listing = if sweep_cost + named.saturating_sub(matches) / 2 < matches * LOOK_UP_COST {
        Listing { cost: 0, known: Some(known), look_up_after: Some(projections.keyword_through) }
    } else {
        Listing::by_look_up(matches * LOOK_UP_COST)
    };
    Dense::new(store, collector, Some(listing)).run(&search, &segments)
}

/// How the rows that pass a search's conditions will be found, if they are asked for.
struct Listing<'p> {
    cost: usize,
    /// By dense segment.
    known: Option<Vec<Matching<'p>>>,
    /// Besides those, matching keyword rows born after this are looked up one by one.
    look_up_after: Option<Commit>,
}

impl Listing<'_> {
    fn by_look_up(cost: usize) -> Self {
        Self { cost, known: None, look_up_after: Some(Commit::ZERO) }
    }
}

struct Dense<'c, 'a> {
    store: &'c Store,
    weeded: Weeded,
    collector: &'c mut StageCollector<'a, DenseSegment>,
    listing: Option<Listing<'c>>,
    /// From an earlier pass.
    before: Held,
}

impl<'c, 'a> Dense<'c, 'a> {
    fn new(
        store: &'c Store,
        collector: &'c mut StageCollector<'a, DenseSegment>,
        listing: Option<Listing<'c>>,
    ) -> Self {
        Self { store, weeded: Weeded::default(), before: collector.held(), collector, listing }
    }

    fn run(mut self, search: &DenseSearch<'_>, segments: &[&DenseSegment]) -> Result<(), Stopped> {
        if search.query.is_zero() {
            return self.offer_lowest_keys(segments);
        }
        // What it has weeded by then is of use to others even if it is stopped.
        let outcome = search.run(segments, &mut self);
        self.weeded.leave_with_segments(self.store, self.collector);
        outcome
    }

    /// A zero vector scores 0 with every row and favours no cell. Ties go by key, so only keys need be read.
    fn offer_lowest_keys(&mut self, segments: &[&DenseSegment]) -> Result<(), Stopped> {
        let masks: Option<Vec<_>> = self.listing.is_some().then(|| {
            self.matching_rows().iter().zip(segments).map(|(rows, segment)| rows.to_set(segment)).collect()
        });
        let mut rows = Vec::new();
        for (place, segment) in self.collector.segments.iter().enumerate() {
            for (first, keys) in (0..).step_by(KEYS_AT_ONCE).zip(segment.catalog.keys().chunks(KEYS_AT_ONCE))
            {
                self.collector.check()?;
                let limit =
                    self.collector.last_wanted().map_or(u128::MAX, |last| u128::from_be_bytes(last.key.0));
                let low = (first..).zip(keys).filter(|&(_, &key)| u128::from_be_bytes(key) <= limit);
                let listed =
                    low.filter(|&(row, _)| masks.as_ref().is_none_or(|masks| masks[place][row as usize]));
                rows.clear();
                rows.extend(listed.map(|(row, _)| Scored { row, score: 0.0 }));
                self.collector.offer(place, &rows);
            }
        }
        Ok(())
    }
}

impl Collector for Dense<'_, '_> {
    #[inline]
    fn threshold(&self) -> f32 {
        self.collector.threshold()
    }

    fn offer(&mut self, segment: usize, rows: &[Scored]) {
        self.collector.offer(segment, rows);
    }

    fn check(&mut self) -> Result<(), Stopped> {
        self.collector.check()
    }
}

impl DenseCollector for Dense<'_, '_> {
    fn eligible(&mut self, segment: usize, row: u32) -> bool {
        self.collector.is_eligible(segment, row)
    }

    fn depth(&self) -> usize {
        self.collector.depth()
    }

    fn sealed_since(&self) -> usize {
        self.collector.sealed_since
    }

    fn start_over(&mut self) {
        self.collector.go_back_to(self.before.clone());
    }

    fn listing_cost(&self) -> Option<usize> {
        self.listing.as_ref().map(|listing| listing.cost)
    }

    fn live_strays(&self, segment: usize, strays: Range<u32>) -> Option<Arc<[u32]>> {
        let (segment, at) = (&self.collector.segments[segment], self.collector.reader.view.at.dense);
        segment.gone.live_strays(at, || segment.few_visible(strays, at))
    }

    fn gone(&self, segment: usize) -> Option<Arc<FixedBitSet>> {
        self.collector.segments[segment].gone.at(self.collector.reader.view.at)
    }

    fn weed(&mut self, rows: &mut Vec<Hopeful>) {
        self.weeded.weed(self.collector, rows);
    }

    fn expect(&mut self, rows: impl Iterator<Item = (usize, u32)> + Clone) -> u64 {
        let (segments, table) = (self.collector.segments, &self.collector.reader.documents.table);
        rows.clone().for_each(|(segment, row)| segments[segment].prefetch_row(row));
        let documents = rows.map(|(segment, row)| segments[segment].ordinal(row));
        documents.clone().for_each(|ordinal| table.prefetch(ordinal));
        let failed =
            self.collector.conditions.as_mut().map_or(Ok(0), |conditions| conditions.expect(documents));
        self.collector.is_stopped |= failed.is_err();
        failed.unwrap_or(0)
    }

    fn matching_rows<'m>(&mut self) -> Vec<Matching<'m>>
    where
        Self: 'm,
    {
        let Listing { known, look_up_after, .. } =
            self.listing.take().expect("only a search with conditions lists rows");
        let segments = self.collector.segments;
        let mut found = vec![Vec::new(); segments.len()];
        if let Some(after) = look_up_after {
            let conditions = self.collector.conditions.as_mut().expect("a listing has conditions");
            match conditions.dense_rows(self.store, after) {
                Ok(rows) => found = rows,
                Err(Stopped) => self.collector.is_stopped = true,
            }
        }
        let Some(mut known) = known else { return found.into_iter().map(Matching::only).collect() };
        let found = segments.iter().zip(found).map(|(segment, rows)| Subset::new(&segment.format, rows));
        known.iter_mut().zip(found).for_each(|(known, found)| known.add(found));
        known
    }
}
