//! Reads where a word stands in a few rows.

use tidemark_segment::Stopped;
use tidemark_text::{Mark, Term};

use crate::{
    KeywordSegment, Stop,
    postings::{Decoded, Postings, Rows},
    segment::WordHash,
};

/// What so many words read fits in the second-level cache.
const WORDS_AT_ONCE: usize = 512;
const POSITIONS_BETWEEN_CHECKS: usize = 1 << 18;

/// Reads the positions of one term, or of one mark, row by row.
pub struct Probe<'a> {
    lists: Vec<(Postings<'a>, Decoded)>,
    /// The row that `positions` belongs to.
    row: Option<u32>,
    positions: Vec<u32>,
}

impl<'a> Probe<'a> {
    pub fn of_term(segment: &'a KeywordSegment, term: &Term) -> Self {
        Self::new(segment.lists(term))
    }

    pub(crate) fn of_mark(segment: &'a KeywordSegment, mark: Mark) -> Self {
        Self::new(segment.marked(mark).into_iter())
    }

    pub(crate) fn new(lists: impl Iterator<Item = Postings<'a>>) -> Self {
        Self {
            lists: lists.map(|list| (list, Decoded::default())).collect(),
            row: None,
            positions: Vec::new(),
        }
    }

    pub fn has(&mut self, row: u32) -> bool {
        self.lists.iter_mut().any(|(list, decoded)| list.find(row, decoded).is_some())
    }

    /// They ascend.
    pub fn positions(&mut self, row: u32) -> &[u32] {
        if self.row.replace(row) != Some(row) {
            self.positions.clear();
            for (list, decoded) in &mut self.lists {
                if let Some(posting) = list.find(row, decoded) {
                    list.append_positions(posting, &mut self.positions);
                }
            }
            if self.lists.len() > 1 {
                self.positions.sort();
            }
        }
        &self.positions
    }

    /// Reads the positions of many words, each in one row, and hands them to `visit` in order, with the caller's tags.
    ///
    /// Finding a word's positions takes five reads that wait for one another. Each is made for all the words before
    /// the next, so their cache misses overlap. Neighbours with one word and segment share a look-up.
    pub fn all_at_once<T>(
        sought: &[Sought<'_, T>],
        stop: Stop<'_>,
        mut visit: impl FnMut(&T, &[u32]),
    ) -> Result<(), Stopped> {
        let mut positions = Vec::new();
        for sought in sought.chunks(WORDS_AT_ONCE) {
            let lists = lists_of(sought);
            let found = postings_of(&lists);
            found.iter().flatten().for_each(|&(list, posting)| list.prefetch_positions(posting));
            let mut unchecked = POSITIONS_BETWEEN_CHECKS;
            for ((.., tag), found) in sought.iter().zip(found) {
                if unchecked >= POSITIONS_BETWEEN_CHECKS {
                    stop()?;
                    unchecked = 0;
                }
                positions.clear();
                if let Some((list, posting)) = found {
                    list.append_positions(posting, &mut positions);
                }
                unchecked += positions.len();
                visit(tag, &positions);
            }
        }
        Ok(())
    }
}

/// A word, a row of a segment, and a tag.
type Sought<'a, T> = (&'a str, &'a KeywordSegment, u32, T);
/// Neighbours with one word and segment, and their list.
type Run<'a, T> = (&'a [Sought<'a, T>], Option<Postings<'a>>);

fn lists_of<'a, T>(sought: &'a [Sought<'a, T>]) -> Vec<Run<'a, T>> {
    let runs = sought.chunk_by(|a, b| std::ptr::eq(a.1, b.1) && a.0 == b.0);
    let runs = Vec::from_iter(runs.map(|run| (run, run[0].1, WordHash::of(run[0].0.as_bytes()))));
    runs.iter().for_each(|&(_, segment, hash)| segment.dictionary.prefetch_slot(hash));
    runs.iter().for_each(|&(_, segment, hash)| segment.dictionary.prefetch_entry(hash));
    let lists = runs.into_iter().map(|(run, segment, hash)| {
        (run, segment.dictionary.find(run[0].0.as_bytes(), hash).map(|entry| segment.postings(entry)))
    });
    lists.collect()
}

/// For each row of each run, its list and its posting there.
fn postings_of<'l, 'a, T>(runs: &'l [Run<'a, T>]) -> Vec<Option<(&'l Postings<'a>, usize)>> {
    let listed = || runs.iter().filter_map(|(run, list)| Some((run.iter().map(|it| it.2), list.as_ref()?)));
    for (rows, list) in listed() {
        match &list.rows {
            Rows::Dense(_) => rows.for_each(|row| list.prefetch_row(row)),
            Rows::Sparse(blocks) => blocks.prefetch_table(),
        }
    }
    for (rows, list) in listed() {
        if let Rows::Sparse(blocks) = &list.rows {
            rows.for_each(|row| blocks.prefetch_block(blocks.covering(row, 0)));
        }
    }
    let mut found = Vec::with_capacity(runs.iter().map(|(run, _)| run.len()).sum());
    let mut decoded = Decoded::default();
    for (run, list) in runs {
        decoded.forget();
        found.extend(
            run.iter().map(|it| list.as_ref().and_then(|list| Some((list, list.find(it.2, &mut decoded)?)))),
        );
    }
    found.iter().flatten().for_each(|&(list, posting)| list.prefetch_counts(posting));
    found
}
