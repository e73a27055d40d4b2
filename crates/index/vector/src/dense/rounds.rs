//! One pass of a search under a codebook from before version 6, or of an exact one, round by round.

use std::ops::Range;

use tidemark_segment::Stopped;

use super::{
    DenseCollector,
    finder::Finder,
    layer::Layer,
    leaders::{Found, Leaders},
    scan::Scan,
};
use crate::CodebookVersion;

pub(super) struct Rounds<'a, C> {
    pub scan: Scan<'a, C>,
    finder: Finder<'a>,
    /// That of the newest codebook, until the strays have been scanned, if there can be any.
    strays_due: Option<CodebookVersion>,
}

impl<'a, C: DenseCollector> Rounds<'a, C> {
    pub fn new(scan: Scan<'a, C>, finder: Finder<'a>) -> Self {
        Self { scan, finder, strays_due: None }
    }

    pub fn is_full(&self) -> bool {
        self.scan.collector.threshold() > f32::NEG_INFINITY
    }

    /// It ends with `candidates` eligible rows or all of them, so the cluster's list cannot be short even if no
    /// other partition has any.
    pub fn probe<'l>(
        &mut self,
        layers: impl Iterator<Item = Layer<'l>>,
        strays: Option<CodebookVersion>,
    ) -> Result<(), Stopped> {
        // With so few matches it would go through every cell, and skip no row.
        if self.finder.has_fewer_than(self.scan.leaders.lacking()) {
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
        self.finder.strays(self.scan.bar(Some(0.0)), &mut self.scan)?;
        self.scan.finish()
    }

    fn scan_levels(&mut self, layer: &mut Layer<'_>, levels: &Range<u16>) -> Result<(), Stopped> {
        self.scan.leaders.found = Found::InCells(layer.generation, layer.found_after());
        let [lowest, highest] = [layer.tiers(levels).next(), Some(levels.clone())]
            .map(|tier| layer.sketched_centres_at_most(&tier?));
        self.scan.has_wide_margin = false;
        self.scan.allow_signs(layer.stops_by_yield());
        self.scan.begin_round(lowest, highest.zip(layer.ranking_step()));
        let tiers = Vec::from_iter(
            layer
                .tiers(levels)
                .map(|tier| (tier.clone(), self.scan.bar(layer.sketched_centres_at_most(&tier)))),
        );
        self.finder.round(layer, (levels, &tiers), &mut self.scan)?;
        self.scan.finish()
    }

    /// Offers every row whose score is in the band.
    pub fn scan_all(&mut self, band: Range<f32>) -> Result<(), Stopped> {
        self.scan.begin(Leaders::none(), band);
        self.scan_everything()
    }

    pub fn scan_everything(&mut self) -> Result<(), Stopped> {
        self.finder.everything(&mut self.scan)?;
        self.scan.finish()
    }
}
