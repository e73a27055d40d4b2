//! The dense stage on one partition. [`super::merit`] has the rule of version 6, and this has the earlier ones.
//!
//! **What** a search returns is the best eligible rows of a set, which grows by rounds of cells. Each round's
//! choices rest on two facts: the best scores among the eligible rows of the set so far, and whether those rows
//! number `candidates`. They say whether to go on, and what a row's sketch must promise for it to join the set.
//! Both follow from the query and the pinned commits. Segment layout, dead rows, the gateway's hints and the
//! collector's depth have no say. The collector may *withhold* eligible rows, which count here all the same.
//!
//! If it withholds many, the set's next best are too poor a guess. So the set serves only a **band** of scores, down to
//! a fixed rank, and a search for four times as many serves the next band. A neighbour that the first search missed
//! stays missed, or at most takes a withheld row's place, and so never displaces a hit. The bands too follow from the query and the pinned commits.
//!
//! **How** it finds those rows is then free to depend on anything. It scans whole cells and tests the few rows
//! that score well, or gets the set of rows that pass the filter and scores only those.

use std::ops::Range;

use tidemark_core::{SLOTS, SlotRange};
use tidemark_segment::{Scored, Stopped};

use super::{
    DenseCollector, DenseSegment,
    finder::Finder,
    layer::Layer,
    leaders::{Leaders, Noted, PROMISED_CANDIDATES, best_to_find, share_of, trusted_rows},
    merit::{Brief, Explored, MeritSearch},
    rounds::Rounds,
    scan::{ALL_SCORES, NO_SCORES, Scan},
    scorer::Scorer,
    substitutes::Places,
    table::TableView,
};
use crate::{Assignment, CodebookVersion, Codebooks, Probes, Vectors};

/// A filtered search scans about one row in this many, so a listing that costs less is made at once.
const USUAL_SCAN: usize = 24;

/// Each band's search is for this many times as many rows as the last.
pub(super) const BAND_GROWTH: usize = 4;
/// Past this many, following the best scores takes longer than scoring every row, so the last band is exact.
pub(super) const MOST_BANDED: usize = 10_000;

pub struct DenseSearch<'a> {
    pub query: &'a Vectors,
    /// The gateway's hints. They save work and change nothing.
    pub probes: &'a [Probes],
    pub exact: bool,
    /// Whether the search has a filter or required words, whatever they pass.
    pub has_conditions: bool,
    /// How many the whole cluster wants.
    pub candidates: u32,
    /// This partition's slots, which give its share of the candidates.
    pub slots: SlotRange,
    /// Its part in a search [by merit](Self::is_by_merit). With none, it answers as if it held all of the cluster's rows.
    pub brief: Option<&'a Brief>,
    /// As of the pinned dense commit.
    pub assignment: &'a Assignment,
    pub codebooks: &'a Codebooks,
}

impl DenseSearch<'_> {
    /// Reads the `table` in place of the segments' sketches, if [`Self::is_by_merit`].
    pub fn run(
        &self,
        segments: &[&DenseSegment],
        table: Option<TableView<'_>>,
        collector: &mut impl DenseCollector,
    ) -> Result<Option<Explored>, Stopped> {
        let Some(width) = segments.iter().find(|segment| segment.rows() > 0).map(|first| first.width())
        else {
            return Ok(None);
        };
        let rows: usize = segments.iter().map(|segment| segment.rows() as usize).sum();
        let listing_cost = collector.listing_cost();
        let lists_at_once = listing_cost
            .is_some_and(|cost| if self.exact { cost < rows / 2 } else { cost * USUAL_SCAN < rows });
        let mut finder = Finder::new(segments, listing_cost.filter(|_| !self.exact));
        if lists_at_once && table.is_none() {
            finder.list_matches(collector);
        }
        if self.is_by_merit() {
            return MeritSearch::new(self, (segments, width), finder, table, collector).run();
        }
        let mut rounds = Rounds::new(Scan::new(Scorer::new(self.query, width), segments, collector), finder);
        if self.exact { rounds.scan_all(ALL_SCORES) } else { self.approximate(&mut rounds) }.map(|()| None)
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
        let leaders = self.leaders(best, trusted, candidates);
        self.pass(rounds, if self.is_deep() { leaders } else { leaders.noting() }, ALL_SCORES)?;
        if rounds.scan.leaders.lacking() > 0 {
            return Ok(());
        }
        // An earlier codebook's search misses many rows below its share, and withholding brings those ranks into the list.
        let is_thinned = |wanted| rounds.scan.leaders.are_much_withheld(share_of(wanted, self.slots));
        let mut places = (is_thinned(best) && is_thinned(candidates)).then(Places::default);
        let withheld = rounds.scan.collector.withheld();
        let has_enough = rounds.is_full() || withheld == 0 && depth <= candidates;
        if places.is_none() && has_enough && depth + withheld <= trusted {
            return Ok(());
        }

        rounds.scan.collector.start_over();
        let (mut least_rows, mut above) = (candidates, f32::INFINITY);
        while rounds.scan.collector.threshold() < above {
            if best > MOST_BANDED {
                rounds.scan_all(f32::NEG_INFINITY..above)?;
                break;
            }
            let leaders = || self.leaders(best, trusted, least_rows);
            self.pass(rounds, leaders().tracking(trusted).noting(), NO_SCORES)?;
            let found = &rounds.scan.leaders;
            let lowest =
                if found.lacking() > 0 { f32::NEG_INFINITY } else { found.lowest(trusted).min(above) };
            // A search that lacks rows has scored them all.
            if let Some(places) = places.as_mut().filter(|_| found.lacking() == 0) {
                offer_substitutes(rounds, places, trusted, lowest..above)?;
            }
            self.pass(rounds, leaders(), lowest..above)?;
            best = BAND_GROWTH * best.max(1);
            // A search misses most among its last rows, and all the others may be withheld. So half of them go unused.
            (trusted, least_rows, above) = (trusted_rows(best / 2, self.slots), best, lowest);
        }
        // So much is withheld that only the neighbours that were missed can keep the list from being short.
        if !rounds.is_full() && depth <= candidates {
            rounds.scan.collector.start_over();
            return rounds.scan_all(ALL_SCORES);
        }
        Ok(())
    }

    /// Whether the search is approximate, and under the rule of version 6.
    pub fn is_by_merit(&self) -> bool {
        !self.exact && self.assignment.is_by_merit(self.codebooks)
    }

    fn stops_by_yield(&self) -> bool {
        let has_rules = |generation| self.codebooks.get(&generation).is_some_and(|it| it.rules().is_some());
        self.assignment.in_use().any(|used| has_rules(used.generation))
    }

    fn is_deep(&self) -> bool {
        self.codebooks.get(&self.assignment.newest()).is_some_and(|it| it.version() >= CodebookVersion::Deep)
    }

    /// For a search for the cluster's `best`, whose band ends at the rank `trusted`.
    fn leaders(&self, best: usize, trusted: usize, least_rows: usize) -> Leaders {
        let best = if self.is_deep() { best.max(best_to_find(trusted, self.slots)) } else { best };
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
        let newest = self.codebooks.get(&self.assignment.newest()).filter(|_| self.stops_by_yield());
        rounds
            .probe(self.assignment.in_use().map(|used| Layer::new(self, used)), newest.map(|it| it.version()))
    }
}

/// Scores every row, and offers those that may take the places of a band's withheld rows. The leaders must be the band's.
fn offer_substitutes(
    rounds: &mut Rounds<'_, impl DenseCollector>,
    places: &mut Places,
    trusted: usize,
    band: Range<f32>,
) -> Result<(), Stopped> {
    let found = rounds.scan.leaders.noted_in(&band);
    // That leaves room for as many missed rows as were found.
    rounds.scan.begin(Leaders::none().tracking(2 * trusted).noting(), NO_SCORES);
    rounds.scan_everything()?;
    let Scan { collector, leaders, .. } = &mut rounds.scan;
    for Noted { score, segment, row, .. } in places.fill(&found, &leaders.noted_in(&band)) {
        if collector.expect([(segment, row)].into_iter()) == 0 {
            collector.offer(segment, Scored { row, score });
        }
    }
    Ok(())
}
