//! Counts statistics from the postings, for rare roots and for commits that the log does not reach.
//!
//! What is held at a commit never changes, so answers are remembered: a cursor or a hold asks the same
//! question page after page, and while one partition lags, many searches name the same old commit.

use std::{collections::VecDeque, sync::Arc};

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidemark_core::Commit;
use tidemark_segment::{Stopped, checked_apart};
use tidemark_text::Term;

use super::Totals;
use crate::{KeywordSegment, Stop, bound::count_root, word_key::WordKey};

/// Each costs a bit a row, so a byte a row in all.
const REMEMBERED_ROW_SETS: usize = 8;
/// About a megabyte; enough for thousands of open cursors. On reaching it, all are forgotten.
const REMEMBERED_ANSWERS: usize = 1 << 14;

/// The words in these rows, which are nearly all of the segment's.
pub(super) fn length_of(segment: &KeywordSegment, rows: &FixedBitSet) -> u64 {
    segment.lengths.total() - rows.zeroes().map(|row| u64::from(segment.length(row as u32))).sum::<u64>()
}

/// A segment's row sets for the commits last asked about, the latest first.
#[derive(Default)]
pub(crate) struct VisibleRows(Mutex<VecDeque<(Commit, Arc<FixedBitSet>)>>);

impl VisibleRows {
    fn at(&self, commit: Commit, compute: impl FnOnce() -> FixedBitSet) -> Arc<FixedBitSet> {
        // The lock is held while computing, so that searches which arrive together do it once.
        let mut known = self.0.lock();
        let found = known.iter().position(|(at, _)| *at == commit).and_then(|place| known.remove(place));
        let shown = found.map_or_else(|| Arc::new(compute()), |(_, shown)| shown);
        known.truncate(REMEMBERED_ROW_SETS - 1);
        known.push_front((commit, shown.clone()));
        shown
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Question {
    Documents,
    Length,
    Frequency { word: WordKey, root: bool },
}

#[derive(Default)]
pub(super) struct Recounts(Mutex<HashMap<(Commit, Question), u64>>);

/// Answers questions about one commit. It does no work until one is asked.
pub(super) struct Recount<'a, V> {
    answers: &'a Recounts,
    commit: Commit,
    segments: &'a [&'a KeywordSegment],
    visible: V,
}

impl Recounts {
    pub fn at<'a, V>(
        &'a self,
        commit: Commit,
        segments: &'a [&'a KeywordSegment],
        visible: V,
    ) -> Recount<'a, V> {
        Recount { answers: self, commit, segments, visible }
    }
}

impl<V: Fn(usize) -> FixedBitSet> Recount<'_, V> {
    pub fn totals(&self) -> Result<Totals, Stopped> {
        Ok(Totals {
            documents: self
                .remembered(Question::Documents, || self.sum(|_, shown| Ok(shown.count_ones(..) as u64)))?,
            length: self
                .remembered(Question::Length, || self.sum(|segment, shown| Ok(length_of(segment, shown))))?,
        })
    }

    pub fn frequency(&self, term: &Term, stop: Stop<'_>) -> Result<u64, Stopped> {
        // Before any rows are counted, for a caller that has time only for a look-up.
        stop()?;
        let question = Question::Frequency { word: WordKey::of(term.text.as_bytes()), root: term.root };
        self.remembered(question, || match term.root {
            true => self.of_root(term.text.as_bytes(), stop),
            false => self.sum(|segment, shown| {
                stop()?;
                Ok(segment.lists(term).map(|list| u64::from(list.count_in(shown))).sum())
            }),
        })
    }

    pub fn of_root(&self, root: &[u8], stop: Stop<'_>) -> Result<u64, Stopped> {
        self.sum(|segment, shown| stop().and_then(|()| count_root(segment, root, shown, stop)))
    }

    /// Adds up the shares of the segments, each given with its visible rows.
    fn sum(
        &self,
        mut share: impl FnMut(&KeywordSegment, &FixedBitSet) -> Result<u64, Stopped>,
    ) -> Result<u64, Stopped> {
        let shares = self.segments.iter().enumerate().map(|(place, segment)| {
            share(segment, &segment.visible_rows.at(self.commit, || (self.visible)(place)))
        });
        checked_apart(|| shares.sum())
    }

    fn remembered(
        &self,
        question: Question,
        count: impl FnOnce() -> Result<u64, Stopped>,
    ) -> Result<u64, Stopped> {
        if let Some(&answer) = self.answers.0.lock().get(&(self.commit, question)) {
            return Ok(answer);
        }
        let answer = count()?;
        let mut answers = self.answers.0.lock();
        if answers.len() >= REMEMBERED_ANSWERS {
            answers.clear();
        }
        answers.insert((self.commit, question), answer);
        Ok(answer)
    }
}
