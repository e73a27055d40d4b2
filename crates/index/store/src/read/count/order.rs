//! The order of a sorted page: by a field's values, or by the keyword stage's scores.

use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;
use tidemark_fields::{Ranks, SortKey};
use tidemark_keyword::{Ranking, Source};
use tidemark_requests::{KeywordStage, PageWanted};
use tidemark_segment::{Collector, Scored, Stopped};

use crate::{formats::KeywordFormat, segment::Segment, view::check};

/// Scores that differ only in so many last bits tie, which is by under 0.05%. That bounds the keys to some 50,000.
const IGNORED_BITS: u32 = 12;

pub(in crate::read) struct Order<'a> {
    pub page: &'a PageWanted,
    pub keyword: Option<&'a KeywordStage>,
}

impl Order<'_> {
    pub fn ranks<'s>(
        &self,
        segment: &'s Segment<KeywordFormat>,
        rows: &FixedBitSet,
        stop: &dyn Fn() -> bool,
    ) -> Result<Ranks<'s>, Stopped> {
        let PageWanted { field, is_descending, .. } = self.page;
        let Some(stage) = self.keyword.filter(|_| field == PageWanted::BEST_FIRST) else {
            return segment.format.fields.ranks(field, *is_descending, rows, &|| check(stop));
        };
        let mut all = EveryScore { of_row: vec![u32::MAX; rows.len()], stop };
        let source = Source { segment: &segment.format.text, filter: Some(rows) };
        tidemark_keyword::search(&[source], &stage.query.without_condition(), &stage.statistics, &mut all)?;
        let mut of_row = all.of_row;
        let mut distinct = BTreeSet::from([u32::MAX]);
        distinct.extend(rows.ones().map(|row| of_row[row]));
        let distinct = Vec::from_iter(distinct);
        for row in rows.ones() {
            of_row[row] = distinct.partition_point(|&other| other < of_row[row]) as u32;
        }
        Ok(Ranks { keys: distinct.into_iter().map(SortKey::of_number).collect(), of_row })
    }
}

struct EveryScore<'a> {
    /// A number that falls as the score rises.
    of_row: Vec<u32>,
    stop: &'a dyn Fn() -> bool,
}

impl Collector for EveryScore<'_> {
    fn threshold(&self) -> f32 {
        0.0
    }

    fn offer(&mut self, _: usize, rows: &[Scored]) {
        for Scored { row, score } in rows {
            self.of_row[*row as usize] = !(score.to_bits() >> IGNORED_BITS);
        }
    }

    fn check(&mut self) -> Result<(), Stopped> {
        check(self.stop)
    }
}

impl Ranking for EveryScore<'_> {
    fn places(&self) -> usize {
        self.of_row.len()
    }

    fn score_after(&self, _: usize) -> Option<f32> {
        None
    }
}
