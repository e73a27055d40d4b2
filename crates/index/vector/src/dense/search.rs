//! The dense stage on one partition: by [merit](super::merit), or else exact.
//!
//! **What** a search returns follows from the query and the pinned commits. Segment layout, dead rows, the gateway's
//! hints and the collector's depth have no say.
//!
//! **How** it finds those rows is then free to depend on anything. It scans whole cells and tests the few rows
//! that score well, or gets the set of rows that pass the filter and scores only those.

use tidemark_core::SlotRange;
use tidemark_segment::Stopped;

use super::{
    DenseCollector, DenseSegment,
    finder::Finder,
    merit::{Brief, Explored, MeritSearch},
    scan::{ALL_SCORES, Exact, Scan},
    scorer::Scorer,
    table::TableView,
};
use crate::{Assignment, Codebooks, Probes, Vectors};

/// A filtered search scans about one row in this many, so a listing that costs less is made at once.
const USUAL_SCAN: usize = 24;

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
        let is_exact = !self.is_by_merit();
        let listing_cost = collector.listing_cost();
        let lists_at_once = listing_cost
            .is_some_and(|cost| if is_exact { cost < rows / 2 } else { cost * USUAL_SCAN < rows });
        let mut finder = Finder::new(segments, listing_cost.filter(|_| !is_exact));
        if lists_at_once && table.is_none() {
            finder.list_matches(collector);
        }
        if !is_exact {
            return MeritSearch::new(self, (segments, width), finder, table, collector).run();
        }
        let scan = Scan::new(Scorer::new(self.query, width), segments, collector);
        Exact { scan, finder }.scan_all(ALL_SCORES).map(|()| None)
    }

    /// Whether the search is approximate.
    pub fn is_by_merit(&self) -> bool {
        !self.exact && self.assignment.is_by_merit(self.codebooks)
    }
}
