//! From the table's entries that have passed to their rows.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use tidemark_segment::prefetch_all;

use super::{Records, RowId, factor};
use crate::{
    Shortcuts,
    buffer::Buffer,
    dense::merit::{Entrant, Promises, Source},
    kernel::Passed,
    ranks::{extend_passing, retain_passing},
};

/// Records are asked for this many at a time.
const BURST: usize = 128;
const USUAL_ROWS: usize = 768;

/// Finds rows among the segments that are being searched.
pub trait RowLocator {
    fn has_bounds(&self) -> bool {
        false
    }

    /// If it has bounds: adds a number for each document that the score of its visible row does not exceed.
    fn bounds(&self, _documents: &[u32], _bounds: &mut Vec<f32>) {}

    /// Whether [`Self::is_sealed`] is worth asking.
    fn knows_sealed(&self) -> bool {
        false
    }

    /// True only of a row that can't matter to the search. It is far quicker than finding the row.
    fn is_sealed(&self, _id: RowId) -> bool {
        false
    }

    /// Gives `rows` each id's place among them, its segment's place and its row there. It may skip those that are not visible.
    fn locate(&self, ids: &[RowId], rows: &mut dyn FnMut(usize, u32, u32));
}

/// One list of a cell's entries.
pub(super) struct Part<'a> {
    pub records: Records<'a>,
    pub bar: f32,
    pub round: u8,
    /// The number of its cell among those that are being read.
    pub cell: u16,
}

/// The parts that are being read. An entry that passes has its part in the place of a segment.
pub(super) struct Parts<'a> {
    pub all: Buffer<Part<'a>>,
    /// The lead and round with which each row was last found in this pass. Both entries of most good rows pass.
    found: HashMap<RowId, (f32, u8), FixedState>,
    /// How many entries have come as far as that.
    pub found_rows: usize,
    locator: &'a dyn RowLocator,
}

impl<'a> Parts<'a> {
    pub fn new(locator: &'a dyn RowLocator) -> Self {
        let found = HashMap::with_capacity_and_hasher(USUAL_ROWS, FixedState::default());
        Self { all: Buffer::default(), found, found_rows: 0, locator }
    }

    pub fn begin_pass(&mut self) {
        self.found.clear();
    }

    #[inline(always)]
    fn is_sealed(&self, own: &Passed) -> bool {
        self.locator.is_sealed(self.part(own).records.id(own.entry))
    }

    #[inline(always)]
    fn part(&self, own: &Passed) -> &Part<'a> {
        &self.all[own.segment as usize]
    }

    #[inline(always)]
    fn ask_for_records(&self, passed: &[Passed]) {
        prefetch_all(passed.iter().map(|own| self.part(own).records.address(own.entry)));
    }

    /// The lead that an entry has by its own factor. One that has been made infinite stays so.
    #[inline(always)]
    fn lead(&self, own: &Passed, promises: &Promises) -> f32 {
        let Part { records, bar, .. } = self.part(own);
        if !records.has_factors() || own.lead == f32::INFINITY {
            return own.lead;
        }
        (own.gains as i32 + promises.columns_offset()) as f32 * factor(records.factor_bits(own.entry)) - bar
    }
}

impl Source for Parts<'_> {
    fn has_bounds(&self) -> bool {
        self.locator.has_bounds()
    }

    fn tells_gone(&self) -> bool {
        true
    }

    fn bound(
        &mut self,
        passed: &[Passed],
        (gate, collector): (f32, &impl Shortcuts),
        promises: &Promises,
        bounded: &mut Vec<(f32, Passed)>,
    ) {
        let mut documents = Buffer::default();
        documents.reserve(passed.len());
        for some in passed.chunks(BURST) {
            self.ask_for_records(some);
            documents.extend(some.iter().map(|own| self.part(own).records.document(own.entry)));
        }
        let mut bounds = Buffer::default();
        self.locator.bounds(&documents, &mut bounds);
        extend_passing(
            bounded,
            bounds.iter().zip(passed).map(|(&bound, &own)| ((bound, own), bound >= gate)),
        );
        collector
            .drop_unreported(bounded, |(bound, own)| (self.part(own).records.document(own.entry), *bound));
        if self.locator.knows_sealed() {
            retain_passing(bounded, |(_, own)| !self.is_sealed(own));
        }
        for (bound, own) in bounded {
            let promise = promises.promise(self.lead(own, promises));
            // Otherwise the row's merit will be its score, so its other entry has nothing to add.
            own.lead = if promise < *bound { own.lead } else { f32::INFINITY };
            *bound = bound.min(promise);
        }
    }

    fn find_rows(&mut self, passed: &[Passed], least: f32, promises: &Promises, entrants: &mut Vec<Entrant>) {
        let mut all = Buffer::default();
        let read = |own: &Passed| {
            let (Part { records, round, .. }, lead) = (self.part(own), self.lead(own, promises));
            ((records.id(own.entry), lead, *round), lead >= least)
        };
        for some in passed.chunks(BURST) {
            self.ask_for_records(some);
            extend_passing(&mut all, some.iter().map(read));
        }
        if !self.has_bounds() && self.locator.knows_sealed() {
            retain_passing(&mut all, |&(id, ..)| !self.locator.is_sealed(id));
        }
        self.found_rows += all.len();
        // A row's earlier entry mostly leaves the later nothing to add.
        all.sort_by_key(|&(.., round)| round);
        all.retain(|&(id, lead, round)| {
            let known = self.found.entry(id).or_insert((f32::NAN, u8::MAX));
            let is_news = round < known.1 || lead > known.0;
            *known = if is_news { (lead, round) } else { *known };
            is_news
        });
        self.locator.locate(
            &Buffer::from_iter(all.iter().map(|&(id, ..)| id)),
            &mut |place, segment, row| {
                let (_, lead, round) = all[place];
                entrants.push(Entrant { segment, row, lead, round })
            },
        );
    }
}
