//! The exact dense search among the keyword rows that may meet a search's conditions.
//!
//! Each row's [card](super::cards) bounds its score. The rows are then taken from the highest bound down, until the
//! bounds fall below the list's threshold. Only those are tested for the words' positions, and scored.

use tidemark_core::{Commit, Index};
use tidemark_segment::Stopped;
use tidemark_vector::{Card, CardQuery, DenseSegment};

use super::{best::Best, cards::Deck, conditions::Conditions};
use crate::{
    segment::Location,
    table::Ordinal,
    view::{Pass, Verdict, check},
};

/// Rows' lives, and then their cards, are asked for this many at a time, and one such burst before they are read.
const BURST: usize = 2 * Card::BATCH;
/// About 50 µs of reading cards.
const ROWS_BETWEEN_CHECKS: usize = 8192;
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
        let mut hopeful = self.visible_candidates(conditions)?;
        // The threshold forms only once the list is full.
        if hopeful.len() > best.depth() {
            self.bound(&mut hopeful)?;
        }
        // So many should fill the list, with room for the bounds' excess.
        let tests_a_match =
            conditions.at_most() / conditions.estimate_with_words().unwrap_or(usize::MAX).max(1);
        let mut count = (2 * best.depth() * tests_a_match.max(1)).max(BATCH);
        let ascending = |a: &Hopeful, b: &Hopeful| a.at_most.total_cmp(&b.at_most);
        while !hopeful.is_empty() {
            let first = hopeful.len().saturating_sub(count);
            hopeful.select_nth_unstable_by(first, ascending);
            hopeful[first..].sort_unstable_by(ascending);
            for batch in hopeful[first..].rchunks(BATCH) {
                check(self.stop)?;
                let hopeless = batch.partition_point(|row| row.at_most < best.threshold());
                self.offer(&batch[hopeless..], conditions, best)?;
                if hopeless > 0 {
                    return Ok(());
                }
            }
            hopeful.truncate(first);
            hopeful.retain(|row| row.at_most >= best.threshold());
            count *= 4;
        }
        Ok(())
    }

    fn visible_candidates(&self, conditions: &mut Conditions<'_>) -> Result<Vec<Hopeful>, Stopped> {
        let reader = self.pass.reader;
        let mut hopeful = Vec::new();
        for (place, segment) in reader.begun_keyword_segments().iter().enumerate() {
            let rows = conditions.candidates(place);
            hopeful.reserve(rows.len());
            let mut ahead = rows.chunks(BURST);
            let mut ask_ahead = || segment.prefetch_rows(ahead.next().unwrap_or_default());
            ask_ahead();
            for (burst, rows) in (1_usize..).zip(rows.chunks(BURST)) {
                if (burst * BURST).is_multiple_of(ROWS_BETWEEN_CHECKS) {
                    check(self.stop)?;
                }
                ask_ahead();
                for &row in rows.iter().filter(|&&row| segment.is_visible(row, reader.view.at.keyword)) {
                    let ordinal = segment.ordinal(row);
                    hopeful.push(Hopeful { at_most: f32::INFINITY, ordinal, segment: place as u32, row });
                }
            }
        }
        Ok(hopeful)
    }

    /// Gives each row its card's bound, or its score if the card is too new for the view.
    fn bound(&self, hopeful: &mut [Hopeful]) -> Result<(), Stopped> {
        let commit = self.pass.reader.view.at.dense;
        let mut cards = [Card::default(); Card::BATCH];
        let mut bounds = [0.0; Card::BATCH];
        let mut too_new = Vec::new();
        self.deck.prefetch_all(hopeful.iter().take(BURST).map(|row| row.ordinal));
        for first in (0..hopeful.len()).step_by(Card::BATCH) {
            if first % ROWS_BETWEEN_CHECKS == 0 {
                check(self.stop)?;
            }
            if first % BURST == 0 {
                self.deck.prefetch_all(hopeful.iter().skip(first + BURST).take(BURST).map(|row| row.ordinal));
            }
            let places = first..hopeful.len().min(first + Card::BATCH);
            for (place, card) in places.clone().zip(&mut cards) {
                let from;
                (*card, from) = self.deck.read(hopeful[place].ordinal);
                if from > commit {
                    too_new.push(place);
                }
            }
            self.query.bounds(&cards[..places.len()], &mut bounds);
            hopeful[places].iter_mut().zip(bounds).for_each(|(row, bound)| row.at_most = bound);
        }
        too_new.chunks(BATCH).try_for_each(|places| {
            self.bound_by_scores(hopeful, places);
            check(self.stop)
        })
    }

    fn bound_by_scores(&self, hopeful: &mut [Hopeful], places: &[usize]) {
        places.iter().for_each(|&place| self.pass.prefetch(hopeful[place].ordinal));
        let mut held = Vec::with_capacity(places.len());
        for &place in places {
            hopeful[place].at_most = f32::NEG_INFINITY;
            held.extend(self.version(hopeful[place].ordinal).map(|version| (place, version)));
        }
        self.score(&held, |place, score| hopeful[place].at_most = score);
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
