//! The exact dense search among the keyword rows that may meet a search's conditions.
//!
//! Each row's [card](super::cards) bounds its score. The rows are then taken from the highest bound down, until the
//! bounds fall below the list's threshold. Only those are tested for the words' positions, and scored.

use std::ops::RangeInclusive;

use tidemark_core::{Commit, Index};
use tidemark_segment::Stopped;
use tidemark_vector::{CardQuery, DenseSegment, near_rank};

use super::{best::Best, cards::Deck, conditions::Conditions, unreported::drop_unreported};
use crate::{
    segment::Location,
    table::Ordinal,
    view::{Pass, Verdict, check},
};

/// About 50 µs of reading cards.
const ROWS_BETWEEN_CHECKS: usize = 2048;
/// Hopeful rows are tested and scored this many at a time.
const BATCH: usize = 48;

/// A visible keyword row that may meet the conditions.
#[derive(Clone, Copy)]
struct Hopeful {
    /// Its document's dense score is no higher.
    at_most: f32,
    ordinal: Ordinal,
    segment: u32,
    row: u32,
}

pub(super) struct Listed<'s, 'a> {
    pub query: CardQuery,
    pub deck: &'s Deck,
    pub pass: &'s Pass<'a, DenseSegment>,
    pub stop: &'a dyn Fn() -> bool,
}

impl Listed<'_, '_> {
    pub fn search(&self, conditions: &mut Conditions<'_>, best: &mut Best) -> Result<(), Stopped> {
        let segments = self.pass.reader.begun_keyword_segments().len();
        let candidates = (0..segments).map(|place| conditions.candidates(place).len()).sum();
        // The threshold forms only once the list is full.
        let bounds = match candidates > best.depth() {
            true => self.bounds(conditions, candidates)?,
            false => vec![f32::INFINITY; candidates],
        };
        // So many should fill the list, with room for the bounds' excess.
        let tests_a_match =
            conditions.at_most() / conditions.estimate_with_words().unwrap_or(usize::MAX).max(1);
        let mut rank = (3 * best.depth() * tests_a_match.max(1)).max(BATCH);
        let mut highest = f32::INFINITY;
        while highest >= best.threshold() {
            let lowest = near_rank(&bounds, rank, |&bound| bound).max(best.threshold());
            let mut hopeful = self.visible_within(lowest..=highest, &bounds, conditions);
            drop_unreported(
                &mut hopeful,
                (self.pass, best),
                |own| own.ordinal,
                |own, last| own.at_most < last.score,
            );
            hopeful.sort_unstable_by(|a, b| a.at_most.total_cmp(&b.at_most));
            for batch in hopeful.rchunks(BATCH) {
                check(self.stop)?;
                let hopeless = batch.partition_point(|row| row.at_most < best.threshold());
                self.offer(&batch[hopeless..], conditions, best)?;
                if hopeless > 0 {
                    return Ok(());
                }
            }
            if lowest == f32::NEG_INFINITY {
                break;
            }
            highest = highest.min(lowest.next_down());
            rank *= 4;
        }
        Ok(())
    }

    /// For each candidate, segment by segment: its card's bound, or its score if the card is too new for the view.
    fn bounds(&self, conditions: &mut Conditions<'_>, candidates: usize) -> Result<Vec<f32>, Stopped> {
        let mut bounds = Vec::with_capacity(candidates + BATCH);
        let mut ordinals = Vec::with_capacity(candidates.min(2 * ROWS_BETWEEN_CHECKS));
        for (place, segment) in self.pass.reader.begun_keyword_segments().iter().enumerate() {
            for rows in conditions.candidates(place).chunks(ROWS_BETWEEN_CHECKS) {
                // A loop this short overlaps as many misses as the core can have. Most of a burst of prefetches would be dropped.
                ordinals.extend(rows.iter().map(|&row| segment.ordinal(row)));
                if ordinals.len() >= ROWS_BETWEEN_CHECKS {
                    self.bound(&ordinals, &mut bounds)?;
                    ordinals.clear();
                }
            }
        }
        self.bound(&ordinals, &mut bounds).map(|()| bounds)
    }

    fn bound(&self, ordinals: &[Ordinal], bounds: &mut Vec<f32>) -> Result<(), Stopped> {
        check(self.stop)?;
        let first = bounds.len();
        let slots = Vec::from_iter(ordinals.iter().map(|&ordinal| self.deck.slot(ordinal)));
        self.query.bounds(&slots, self.pass.reader.view.at.dense.0, bounds);
        let bounds = &mut bounds[first..];
        let too_new = Vec::from_iter((0..bounds.len()).filter(|&place| bounds[place] == f32::INFINITY));
        for places in too_new.chunks(BATCH) {
            places.iter().for_each(|&place| self.pass.prefetch(ordinals[place]));
            let held = Vec::from_iter(
                places.iter().filter_map(|&place| Some((place, self.version(ordinals[place])?))),
            );
            places.iter().for_each(|&place| bounds[place] = f32::NEG_INFINITY);
            self.score(&held, |place, score| bounds[place] = score);
            check(self.stop)?;
        }
        Ok(())
    }

    /// The visible candidates whose bounds are within a range.
    fn visible_within(
        &self,
        range: RangeInclusive<f32>,
        mut bounds: &[f32],
        conditions: &mut Conditions<'_>,
    ) -> Vec<Hopeful> {
        /// Nearly always none of so many is, which SIMD tells in a few steps.
        const GROUP: usize = 16;
        let reader = self.pass.reader;
        let segments = reader.begun_keyword_segments();
        let mut hopeful = Vec::new();
        for (place, segment) in segments.iter().enumerate() {
            let rows = conditions.candidates(place);
            let (first, gone) = (hopeful.len(), reader.gone_rows(segment));
            let is_wanted = |row: u32, bound| {
                range.contains(bound) && gone.as_ref().is_none_or(|it| !it.contains(row as usize))
            };
            let own = bounds.split_off(..rows.len()).expect("each candidate has a bound");
            for (rows, bounds) in rows.chunks(GROUP).zip(own.chunks(GROUP)) {
                if bounds.iter().fold(false, |any, bound| any | (bound >= range.start())) {
                    for (&row, &at_most) in
                        rows.iter().zip(bounds).filter(|&(&row, bound)| is_wanted(row, bound))
                    {
                        hopeful.push(Hopeful {
                            at_most,
                            ordinal: Ordinal::default(),
                            segment: place as u32,
                            row,
                        });
                    }
                }
            }
            segment.prefetch_rows(&Vec::from_iter(hopeful[first..].iter().map(|own| own.row)));
        }
        hopeful.retain_mut(|own| {
            let segment = &segments[own.segment as usize];
            own.ordinal = segment.ordinal(own.row);
            segment.is_visible(own.row, reader.view.at.keyword)
        });
        hopeful
    }

    /// Takes rows in ascending order, and lists those that meet the conditions and score well enough.
    fn offer(
        &self,
        batch: &[Hopeful],
        conditions: &mut Conditions<'_>,
        best: &mut Best,
    ) -> Result<(), Stopped> {
        let rows = batch.iter().map(|own| Some(Location { segment: own.segment as usize, row: own.row }));
        // The candidates of a filter all pass it.
        let failed = if conditions.has_words() { conditions.failing_rows(rows)? } else { 0 };
        let passed = batch.iter().enumerate().rev().filter(|(bit, _)| failed >> bit & 1 == 0);
        passed.clone().for_each(|(_, row)| self.pass.prefetch(row.ordinal));
        let mut taken = Vec::with_capacity(batch.len());
        for (_, &Hopeful { at_most, ordinal, .. }) in passed {
            let Verdict::Taken(document) = self.pass.judge(ordinal) else { continue };
            if !document.is_eligible() {
                self.pass.reader.documents.table.note_if_lacking(ordinal);
            }
            let is_reported = |index| document.born[index].is_none() && !best.is_unreported(index, at_most);
            if document.is_eligible() || Index::ALL.into_iter().any(is_reported) {
                // A version that will not do for this search has no birth in `document`.
                let version =
                    document.born.dense.map(|born| (ordinal, born)).or_else(|| self.version(ordinal));
                taken.extend(version.map(|version| (document, version)));
            }
        }
        self.score(&taken, |document, score| {
            if score >= best.threshold() {
                best.keep(document, score);
            }
        });
        Ok(())
    }

    /// The version that the dense index holds at the view.
    fn version(&self, ordinal: Ordinal) -> Option<(Ordinal, Commit)> {
        let reader = self.pass.reader;
        Some((ordinal, reader.documents.table.born_at(ordinal, Index::Dense, reader.view.at.dense)?))
    }

    /// Calls `take` with each item and the score of its dense version.
    fn score<T: Copy>(&self, items: &[(T, (Ordinal, Commit))], mut take: impl FnMut(T, f32)) {
        let segments = self.pass.segments;
        let locations =
            Location::of_held(segments, &Vec::from_iter(items.iter().map(|&(_, version)| version)));
        let located = items.iter().zip(&locations).filter(|(_, location)| location.is_some());
        let rows = locations.iter().flatten().map(|own| (&segments[own.segment].format, own.row));
        located.zip(self.query.scores(rows)).for_each(|((&(item, _), _), score)| take(item, score));
    }
}
