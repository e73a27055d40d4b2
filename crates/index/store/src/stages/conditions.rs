//! A search's filter and required words, as tests on keyword rows.

use std::cell::OnceCell;

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Filter};
use tidemark_fields::{Matcher, Sought};
use tidemark_keyword::Matches;
use tidemark_segment::{RowFilter, Stopped};
use tidemark_vector::LooseRow;

use crate::{
    formats::KeywordFormat,
    segment::Location,
    table::Ordinal,
    view::{Pinned, Reader, check},
};

/// A filter, compiled for each keyword segment.
pub struct SegmentFilters<'a> {
    matchers: Vec<Matcher<'a>>,
    rows: Vec<OnceCell<FixedBitSet>>,
    listed: Vec<OnceCell<Vec<u32>>>,
}

impl<'a> SegmentFilters<'a> {
    /// Nothing, if the filter passes everything.
    pub(super) fn new(
        keyword: &'a Pinned<KeywordFormat>,
        filter: &Filter,
        stop: &dyn Fn() -> bool,
    ) -> Result<Option<Self>, Stopped> {
        if filter.0.is_empty() {
            return Ok(None);
        }
        let (segments, sought) = (keyword.snapshot.segments.iter(), Sought::new(filter, stop));
        Ok(Some(Self {
            matchers: segments
                .clone()
                .map(|it| it.format.fields.matcher_of(&sought))
                .collect::<Result<_, _>>()?,
            rows: segments.clone().map(|_| OnceCell::new()).collect(),
            listed: segments.map(|_| OnceCell::new()).collect(),
        }))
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
        self.matchers[segment].matches(row)
    }
}

/// What a dense candidate's keyword row must pass. The keyword stage enforces the same as it scores.
pub struct Conditions<'a> {
    reader: &'a Reader<'a>,
    test: Test<'a>,
    /// By keyword segment, if there is a filter.
    pub matchers: &'a [Matcher<'a>],
    stop: &'a dyn Fn() -> bool,
}

enum Test<'a> {
    Filter(&'a SegmentFilters<'a>),
    /// As the keyword stage left them. They pass the filter too.
    Words(Box<Matches<'a>>),
}

impl<'a> Conditions<'a> {
    /// Nothing, if every row passes.
    pub(super) fn new(
        reader: &'a Reader<'a>,
        filters: Option<&'a SegmentFilters<'a>>,
        required: Option<Matches<'a>>,
        stop: &'a dyn Fn() -> bool,
    ) -> Option<Self> {
        let test = required.map(|matches| Test::Words(Box::new(matches))).or(filters.map(Test::Filter))?;
        Some(Self { reader, test, matchers: filters.map_or(&[], |filters| &filters.matchers), stop })
    }

    pub fn has_words(&self) -> bool {
        matches!(self.test, Test::Words(_))
    }

    /// Tests the keyword rows of up to 64 versions together, and returns a bit for each that fails.
    pub fn failing(&mut self, versions: &[(Ordinal, Commit)]) -> Result<u64, Stopped> {
        let locations = Location::of_held(&self.reader.keyword.snapshot.segments, versions);
        self.failing_rows(locations.into_iter())
    }

    /// The same for keyword rows. One that is missing fails.
    pub fn failing_rows(
        &mut self,
        locations: impl Iterator<Item = Option<Location>> + Clone,
    ) -> Result<u64, Stopped> {
        let rows = locations.clone().flatten().map(|Location { segment, row }| (segment, row));
        let stop = &mut || check(self.stop);
        match &mut self.test {
            Test::Filter(filters) => rows.for_each(|(segment, row)| filters.matchers[segment].prefetch(row)),
            Test::Words(matches) => matches.expect(rows, stop)?,
        }
        let mut failed = 0;
        for (place, location) in locations.enumerate() {
            let passes = match (location, &mut self.test) {
                (None, _) => false,
                (Some(location), Test::Filter(filters)) => filters.matches(location),
                (Some(Location { segment, row }), Test::Words(matches)) => matches.has(segment, row, stop)?,
            };
            failed |= u64::from(!passes) << place;
        }
        Ok(failed)
    }

    /// A keyword segment's [groups](RowFilter::groups), if they are known.
    pub fn groups(&self, segment: usize) -> Option<&'a FixedBitSet> {
        match self.test {
            Test::Filter(filters) => filters.of_segment(segment).groups(),
            Test::Words(_) => None,
        }
    }

    /// About the share of the keyword rows that pass.
    pub fn share(&self) -> f32 {
        let rows = self.reader.keyword.snapshot.segments.iter().map(|segment| segment.rows() as f32);
        let passing = match &self.test {
            Test::Filter(filters) => {
                rows.clone().zip(&filters.matchers).map(|(rows, own)| rows * own.share()).sum()
            }
            Test::Words(matches) => matches.estimate() as f32,
        };
        passing / rows.sum::<f32>().max(1.0)
    }

    /// No more keyword rows than this pass.
    pub fn at_most(&self) -> usize {
        match &self.test {
            Test::Filter(filters) => filters.at_most(),
            Test::Words(matches) => matches.candidate_count(),
        }
    }

    /// About how many [`Self::candidates`] there are, if a filter's conditions have nothing to do with one another.
    pub fn likely_candidates(&self) -> usize {
        match &self.test {
            Test::Filter(filters) => {
                let segments = filters.matchers.iter().zip(self.reader.keyword.snapshot.segments.iter());
                segments.map(|(matcher, segment)| (matcher.share() * segment.rows() as f32) as usize).sum()
            }
            Test::Words(matches) => matches.candidate_count(),
        }
    }

    /// If there are required words, about how many rows pass. Few that have a phrase's words have the phrase.
    pub fn estimate_with_words(&self) -> Option<usize> {
        match &self.test {
            Test::Filter(_) => None,
            Test::Words(matches) => Some(matches.estimate()),
        }
    }

    /// A keyword segment's rows that pass the filter, dead ones too. With required words, those that may have the words.
    pub fn candidates(&mut self, segment: usize) -> &[u32] {
        match &mut self.test {
            Test::Filter(filters) => filters.listed[segment].get_or_init(|| {
                let mut listed = Vec::new();
                let rows = self.reader.keyword.snapshot.segments[segment].rows();
                filters.of_segment(segment).list(0..rows, &mut listed);
                listed
            }),
            Test::Words(matches) => matches.candidates(segment),
        }
    }

    /// For each dense segment, the rows of the documents whose keyword rows were born after `after` and pass the filter.
    /// With required words, they include those that have the words.
    pub fn dense_rows(&mut self, after: Commit) -> Result<Vec<Vec<LooseRow>>, Stopped> {
        let Self { reader, stop, .. } = *self;
        let mut follower = reader.store.links.follower(reader, reader.store.config.min_projected_rows);
        let begun = reader.begun_keyword_segments().iter().enumerate();
        for (place, keyword) in begun.filter(|(_, segment)| segment.span().last > after) {
            let rows = self.candidates(place);
            if keyword.span().first <= after {
                let later = Vec::from_iter(rows.iter().copied().filter(|&row| keyword.born(row) > after));
                follower.follow(place, &later, stop)?;
            } else {
                follower.follow(place, rows, stop)?;
            }
        }
        Ok(follower.finish())
    }
}
