//! Decides which candidates match, from their positions, and remembers it for the rest of the search.

use foldhash::HashMap;
use tidemark_segment::Stopped;
use tidemark_text::{Condition, Mark, Pattern, Query, Reach, Slot, TermId};

use super::{
    batch::{Batch, Loaded, Mask, ROWS, Row},
    part::Part,
    sieve::{Sieve, add_terms, having, is_one_link},
};
use crate::{Stop, encoding::ones};

/// A batch ends at this many words of text, which bounds its memory and the time between checks for a stop.
const BATCH_WORDS: u32 = 1 << 18;

pub(super) struct Tester<'a> {
    query: &'a Query,
    pub sieve: Sieve,
    /// The parts of the condition that a candidate is not yet known to meet.
    open: Vec<&'a Condition>,
    /// The terms and marks that those read.
    pub columns: Vec<usize>,
    batch: Batch,
    verdicts: HashMap<Row, bool>,
}

fn add_open<'a>(condition: &'a Condition, open: &mut Vec<&'a Condition>) {
    match condition {
        Condition::All(parts) => parts.iter().for_each(|part| add_open(part, open)),
        _ => open.extend(Some(condition).filter(|condition| condition.needs_positions())),
    }
}

fn add_columns(condition: &Condition, terms: &mut Vec<TermId>, marks: &mut Vec<Mark>) {
    match condition {
        Condition::Has(pattern) => {
            add_terms(pattern, terms);
            add_marks(pattern, marks);
        }
        Condition::All(parts) | Condition::Any(parts) => {
            parts.iter().for_each(|part| add_columns(part, terms, marks))
        }
        Condition::Not(inner) => add_columns(inner, terms, marks),
    }
}

fn add_marks(pattern: &Pattern, marks: &mut Vec<Mark>) {
    match pattern {
        Pattern::Phrase(_) => {}
        Pattern::Spelled(slots) => marks.extend(slots.iter().flat_map(Slot::marks)),
        Pattern::Either(parts) => parts.iter().for_each(|part| add_marks(part, marks)),
        Pattern::Chain(sides, connectors) => {
            sides.iter().for_each(|side| add_marks(side, marks));
            marks.extend(connectors.iter().filter_map(|connector| match connector.reach {
                Reach::Same(unit) => Some(Mark::from(unit)),
                Reach::Words(_) => None,
            }));
        }
    }
}

impl<'a> Tester<'a> {
    /// Nothing, if every candidate matches.
    pub fn new(query: &'a Query, condition: &'a Condition) -> Option<Self> {
        let (mut open, mut columns, mut marks) = (Vec::new(), Vec::new(), vec![Mark::Aside, Mark::Rejoined]);
        add_open(condition, &mut open);
        if open.is_empty() {
            return None;
        }
        open.iter().for_each(|part| add_columns(part, &mut columns, &mut marks));
        let batch = Batch::new(query.terms().len());
        columns.extend(marks.into_iter().map(|mark| batch.column_of(mark)));
        columns.sort_unstable();
        columns.dedup();
        Some(Self { query, sieve: Sieve::of(condition), open, columns, batch, verdicts: HashMap::default() })
    }

    pub fn reads(&self, mark: Mark) -> bool {
        self.columns.contains(&self.batch.column_of(mark))
    }

    pub fn verdict(&self, row: Row) -> Option<bool> {
        self.verdicts.get(&row).copied()
    }

    /// The rows that were found to match. It forgets every verdict.
    pub fn take_matches(&mut self) -> impl Iterator<Item = Row> {
        self.verdicts.drain().filter_map(|(row, verdict)| verdict.then_some(row))
    }

    /// Passes on the place of each row that gets through the sieve.
    pub fn sift(
        &mut self,
        parts: &[Part<'_>],
        rows: &[Row],
        stop: Stop<'_>,
        mut passes: impl FnMut(usize),
    ) -> Result<(), Stopped> {
        let mut done = 0;
        while done < rows.len() {
            let (passed, by_text) = self.sift_next(parts, &rows[done..], stop)?;
            ones(passed | by_text).for_each(|slot| passes(done + slot as usize));
            done += self.batch.rows.len();
        }
        Ok(())
    }

    /// Gives each of these candidates its verdict.
    pub fn test(&mut self, parts: &[Part<'_>], mut rows: &[Row], stop: Stop<'_>) -> Result<(), Stopped> {
        while !rows.is_empty() {
            let (passed, by_text) = self.sift_next(parts, rows, stop)?;
            let mut undecided = passed;
            if self.open.iter().all(|condition| is_one_link(condition)) {
                let rejoined = self.batch.column_of(Mark::Rejoined);
                self.batch.load(parts, &[rejoined], passed);
                // The sieve also lets a phrase begin or end inside a header. It reads asides only where they matter.
                let past_asides = passed & self.batch.loaded(self.batch.column_of(Mark::Aside));
                undecided = having(&self.batch, rejoined, passed) | past_asides;
            }
            self.batch.load(parts, &self.columns, undecided);
            for (slot, &(part, row)) in self.batch.rows.iter().enumerate() {
                let mut verdict = passed >> slot & 1 == 1;
                for condition in self.open.iter().filter(|_| undecided >> slot & 1 == 1) {
                    verdict = verdict && condition.holds(&mut Loaded { batch: &self.batch, slot }, stop)?;
                }
                if by_text >> slot & 1 == 1 {
                    let segment = parts[part as usize].segment;
                    verdict = self.query.try_matches(&segment.text(row), segment.rules(row), stop)?;
                }
                self.verdicts.insert((part, row), verdict);
            }
            rows = &rows[self.batch.rows.len()..];
        }
        Ok(())
    }

    /// Makes a batch of the first rows. Returns those that pass the sieve, and those that only their text can decide.
    fn sift_next(
        &mut self,
        parts: &[Part<'_>],
        rows: &[Row],
        stop: Stop<'_>,
    ) -> Result<(Mask, Mask), Stopped> {
        stop()?;
        let (mut count, mut words, mut by_text) = (0, 0, 0);
        while count < rows.len().min(ROWS) && words < BATCH_WORDS {
            let part = &parts[rows[count].0 as usize];
            by_text |= Mask::from(part.is_tested_by_text) << count;
            words += part.segment.length(rows[count].1);
            count += 1;
        }
        let all = self.batch.begin(&rows[..count]);
        Ok((self.sieve.sift(&mut self.batch, parts, all & !by_text, stop)?, by_text))
    }
}
