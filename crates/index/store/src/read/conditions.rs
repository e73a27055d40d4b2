//! A search's filter and required words, as tests on keyword rows.

use std::cell::OnceCell;

use fixedbitset::FixedBitSet;
use tidemark_core::{Commit, Filter, Index};
use tidemark_fields::{Matcher, Sought};
use tidemark_keyword::Matches;
use tidemark_segment::{RowFilter, Stopped};

use super::{Pinned, Reader, check};
use crate::{
    Store,
    formats::KeywordFormat,
    segment::{self, Location},
    table::Ordinal,
};

/// A filter, compiled for each keyword segment.
pub struct SegmentFilters<'a> {
    matchers: Vec<Matcher<'a>>,
    rows: Vec<OnceCell<FixedBitSet>>,
}

impl<'a> SegmentFilters<'a> {
    /// Nothing, if the filter passes everything.
    pub(super) fn new(keyword: &'a Pinned<KeywordFormat>, filter: &Filter) -> Option<Self> {
        let (segments, sought) = (keyword.snapshot.segments.iter(), Sought::new(filter));
        (!filter.0.is_empty()).then(|| Self {
            matchers: segments.clone().map(|segment| segment.format.fields.matcher_of(&sought)).collect(),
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
    reader: &'a Reader<'a>,
    test: Test<'a>,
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
        Some(Self { reader, test, stop })
    }

    pub fn pass(&mut self, location: Location) -> Result<bool, Stopped> {
        match &mut self.test {
            Test::Filter(filters) => Ok(filters.matches(location)),
            Test::Words(matches) => matches.has(location.segment, location.row, &mut || check(self.stop)),
        }
    }

    /// Says that up to 64 documents are about to be tested, so that their positions can be read together.
    /// Returns a bit for each that is thereby known to fail.
    pub fn expect(&mut self, documents: impl Iterator<Item = Ordinal>) -> Result<u64, Stopped> {
        let (table, at) = (&self.reader.documents.table, self.reader.view.at.keyword);
        let held = |(place, ordinal)| Some((place, (ordinal, table.born_at(ordinal, Index::Keyword, at)?)));
        let (places, versions): (Vec<u32>, Vec<_>) = (0..).zip(documents).filter_map(held).unzip();
        let locations = segment::locate_all(&self.reader.keyword.snapshot.segments, &versions);
        let rows = locations.iter().flatten().map(|&Location { segment, row }| (segment, row));
        let mut failed = 0;
        match &mut self.test {
            Test::Filter(filters) => {
                rows.for_each(|(segment, row)| filters.matchers[segment].prefetch(row..row))
            }
            Test::Words(matches) => {
                let stop = &mut || check(self.stop);
                matches.expect(rows, stop)?;
                for (place, location) in places.into_iter().zip(locations) {
                    let Some(Location { segment, row }) = location else { continue };
                    failed |= u64::from(!matches.has(segment, row, stop)?) << place;
                }
            }
        }
        Ok(failed)
    }

    /// No more keyword rows than this pass.
    pub fn at_most(&self) -> usize {
        match &self.test {
            Test::Filter(filters) => filters.at_most(),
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

    /// For each dense segment, the rows of the documents whose keyword rows were born after `after` and pass, and
    /// perhaps others.
    pub fn dense_rows(&mut self, store: &Store, after: Commit) -> Result<Vec<Vec<u32>>, Stopped> {
        let (reader, count) = (self.reader, if after == Commit::ZERO { self.at_most() } else { 0 });
        let mut follower = store.links.follower(reader, store.config.min_projected_rows, count);
        let segments = reader.keyword.snapshot.segments.iter().enumerate();
        let begun = segments.take_while(|(_, segment)| segment.span().first <= reader.view.at.keyword);
        for (place, keyword) in begun.filter(|(_, segment)| segment.span().last > after) {
            let mut rows = match &mut self.test {
                Test::Filter(filters) => {
                    let mut rows = Vec::new();
                    filters.of_segment(place).list(0..keyword.rows(), &mut rows);
                    rows
                }
                Test::Words(matches) => matches.candidates(place).to_vec(),
            };
            if keyword.span().first <= after {
                rows.retain(|&row| keyword.born(row) > after);
            }
            follower.follow(place, &rows, self.stop)?;
        }
        Ok(follower.found)
    }
}
