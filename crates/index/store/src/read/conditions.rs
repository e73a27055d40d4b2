//! A search's filter and required words, as tests on keyword rows.

use std::cell::OnceCell;

use fixedbitset::{Block, FixedBitSet};
use tidemark_core::Filter;
use tidemark_fields::Matcher;
use tidemark_keyword::Binding;
use tidemark_segment::{RowFilter, Stopped};
use tidemark_text::Query;

use super::{Pinned, check};
use crate::{formats::KeywordFormat, segment::Location};

/// A filter, compiled for each keyword segment.
pub struct SegmentFilters<'a> {
    matchers: Vec<Matcher<'a>>,
    rows: Vec<OnceCell<FixedBitSet>>,
}

impl<'a> SegmentFilters<'a> {
    /// Nothing, if the filter passes everything.
    pub(super) fn new(keyword: &'a Pinned<KeywordFormat>, filter: &Filter) -> Option<Self> {
        let segments = keyword.snapshot.segments.iter();
        (!filter.0.is_empty()).then(|| Self {
            matchers: segments.clone().map(|segment| segment.format.fields.matcher(filter)).collect(),
            rows: segments.map(|_| OnceCell::new()).collect(),
        })
    }

    pub fn at_most(&self) -> usize {
        self.matchers.iter().map(Matcher::at_most).sum()
    }

    pub fn of_segment(&self, segment: usize) -> &dyn RowFilter {
        &self.matchers[segment]
    }

    /// A segment's matching rows, dead ones too.
    pub fn rows(&self, segment: usize) -> &FixedBitSet {
        self.rows[segment].get_or_init(|| self.matchers[segment].rows())
    }

    fn matches(&self, Location { segment, row }: Location) -> bool {
        match self.rows[segment].get() {
            Some(rows) => rows.contains(row as usize),
            None => self.matchers[segment].matches(row),
        }
    }
}

/// What a dense candidate's keyword row must pass. The keyword stage enforces the same as it scores.
pub struct Conditions<'a> {
    keyword: &'a Pinned<KeywordFormat>,
    filters: Option<&'a SegmentFilters<'a>>,
    binding_query: Option<&'a Query>,
    /// Made for each segment when it is first needed.
    bindings: Vec<Option<Binding<'a>>>,
    stop: &'a dyn Fn() -> bool,
}

impl<'a> Conditions<'a> {
    /// Nothing, if every row passes.
    pub(super) fn new(
        keyword: &'a Pinned<KeywordFormat>,
        filters: Option<&'a SegmentFilters<'a>>,
        query: Option<&'a Query>,
        stop: &'a dyn Fn() -> bool,
    ) -> Option<Self> {
        let binding_query = query.filter(|query| query.binds());
        (filters.is_some() || binding_query.is_some()).then(|| {
            let bindings = keyword.snapshot.segments.iter().map(|_| None).collect();
            Self { keyword, filters, binding_query, bindings, stop }
        })
    }

    pub fn pass(&mut self, location: Location) -> Result<bool, Stopped> {
        if self.filters.is_some_and(|filters| !filters.matches(location)) {
            return Ok(false);
        }
        let stop = self.stop;
        let binding = self.binding(location.segment)?;
        binding.map_or(Ok(true), |binding| binding.matches(location.row, &mut || check(stop)))
    }

    fn binding(&mut self, segment: usize) -> Result<Option<&mut Binding<'a>>, Stopped> {
        if let (Some(query), None) = (self.binding_query, &self.bindings[segment]) {
            let text = &self.keyword.snapshot.segments[segment].format.text;
            self.bindings[segment] = Some(Binding::new(text, query, &mut || check(self.stop))?);
        }
        Ok(self.bindings[segment].as_mut())
    }

    /// No more keyword rows than this pass.
    pub fn at_most(&mut self) -> Result<usize, Stopped> {
        match (self.filters, self.binding_query) {
            (Some(filters), None) => Ok(filters.at_most()),
            _ => (0..self.bindings.len()).map(|segment| Ok(self.superset(segment)?.count_ones(..))).sum(),
        }
    }

    pub fn check(&self) -> Result<(), Stopped> {
        check(self.stop)
    }

    pub fn has_required_words(&self) -> bool {
        self.binding_query.is_some()
    }

    /// About how many rows pass, of `at_most`, going by an even sample. Few that have a phrase's words have it.
    pub fn estimate(&mut self, at_most: usize) -> Result<usize, Stopped> {
        const SAMPLES: usize = 128;
        // A block gives one sample at most.
        let stride = (at_most / SAMPLES).max(Block::BITS as usize);
        let (mut credit, mut passed) = (0, 0);
        for segment in 0..self.bindings.len() {
            for (place, block) in self.superset(segment)?.as_slice().iter().enumerate() {
                credit += block.count_ones() as usize;
                if credit >= stride {
                    credit -= stride;
                    let row = place as u32 * Block::BITS + block.trailing_zeros();
                    passed += usize::from(self.pass(Location { segment, row })?);
                }
            }
        }
        Ok(passed * stride)
    }

    /// All rows of one keyword segment that pass, and perhaps others.
    pub fn superset(&mut self, segment: usize) -> Result<FixedBitSet, Stopped> {
        let filtered = self.filters.map(|filters| filters.rows(segment));
        Ok(match (filtered, self.binding(segment)?.map(|binding| binding.candidates())) {
            (Some(filtered), Some(bound)) => filtered & bound,
            (filtered, bound) => filtered.or(bound).expect("there is a condition").clone(),
        })
    }
}
