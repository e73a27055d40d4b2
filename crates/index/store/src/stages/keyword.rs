//! The keyword stage.

use std::{cell::Cell, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_core::DocKey;
use tidemark_keyword::{Matches, Ranking, Source};
use tidemark_requests::KeywordStage;
use tidemark_segment::{Collector, Scored, Stopped};
use tidemark_vector::retain_passing;

use super::{
    best::{Best, Ranked},
    conditions::SegmentFilters,
    unreported::drop_unreported,
};
use crate::{
    Store,
    formats::KeywordFormat,
    table::Ordinal,
    view::{Pass, Reader, Remaining, Verdict, check},
};

/// Rows are tested this many at a time, with their cache misses overlapped.
const BATCH: usize = 32;
/// So many rows that come together are thinned before any is judged.
const LEAST_THINNED: usize = 16;
/// Ties are settled by their rows' own keys if the rows that come together are one in this many. Where memory is short, those keys are
/// on the disk, and a page of them must then serve several ties.
const CLOSE_ONE_IN: usize = 64;

thread_local! {
    static JUDGED: Cell<u64> = const { Cell::new(0) };
}

impl Store {
    /// How many keyword rows this thread's searches have looked up in the table. No answer depends on that.
    pub fn keyword_rows_judged() -> u64 {
        JUDGED.get()
    }
}

/// The segments that may have rows at the view, each with the filter, or with `rows` in its place.
fn sources<'a>(
    reader: &'a Reader<'_>,
    filters: Option<&'a SegmentFilters<'_>>,
    rows: Option<&'a [FixedBitSet]>,
) -> Vec<Source<'a>> {
    let begun = reader.begun_keyword_segments().iter();
    let sources = begun.enumerate().map(|(place, segment)| Source {
        segment: &segment.format.text,
        filter: rows.map(|rows| &rows[place] as _).or(filters.map(|filters| filters.of_segment(place))),
    });
    sources.collect()
}

/// If the query has a condition or a very short root, the rows that match and pass the filter. Both stages may use them.
pub(super) fn matches<'a>(
    reader: &'a Reader<'_>,
    stage: &'a KeywordStage,
    filters: Option<&'a SegmentFilters<'_>>,
    depth: u32,
    stop: &dyn Fn() -> bool,
) -> Result<Option<Matches<'a>>, Stopped> {
    let (query, statistics) = (&stage.query, &stage.statistics);
    if query.condition().is_none() && !query.terms().iter().any(|term| term.root) {
        return Ok(None);
    }
    let sources = sources(reader, filters, None);
    let find = || Matches::new(&sources, query, statistics, depth as usize, &mut || check(stop));
    Matches::suits(&sources, query, statistics).then(find).transpose()
}

pub(super) fn search(
    stage: &KeywordStage,
    filters: Option<&SegmentFilters<'_>>,
    matches: Option<&mut Matches<'_>>,
    mut collector: KeywordCollector<'_, '_>,
) -> Result<(), Stopped> {
    let pass = &*collector.pass;
    let mut rows = pass.rows().map(<[_]>::to_vec);
    if let Some((rows, filters)) = rows.as_mut().zip(filters) {
        rows.iter_mut().enumerate().for_each(|(place, rows)| *rows &= filters.rows(place));
    }
    if let Some(matches) = matches {
        return matches.rank(rows.as_deref(), &mut collector);
    }
    let mut sources = sources(pass.reader, filters, rows.as_deref());
    let remaining = (sources.iter().enumerate())
        .map(|(place, source)| Some(Remaining { filter: source.filter, gone: pass.rows_to_skip(place)? }));
    let remaining = Vec::from_iter(remaining);
    for (source, remaining) in sources.iter_mut().zip(&remaining) {
        source.filter = remaining.as_ref().map(|remaining| remaining as _).or(source.filter);
    }
    tidemark_keyword::search(&sources, &stage.query, &stage.statistics, &mut collector)
}

/// Takes scored rows to the pass for a verdict, and on to the lists.
pub(super) struct KeywordCollector<'c, 'a> {
    pub pass: &'c mut Pass<'a, KeywordFormat>,
    pub best: &'c mut Best,
    pub stop: &'a dyn Fn() -> bool,
}

impl KeywordCollector<'_, '_> {
    fn judge_all(&mut self, segment: usize, rows: &[Scored]) {
        for batch in rows.chunks(BATCH) {
            let threshold = self.best.threshold();
            let contenders = || batch.iter().filter(|scored| scored.score >= threshold);
            contenders().for_each(|scored| self.pass.segments[segment].prefetch_row(scored.row));

            let mut visible = [(Ordinal(0), Scored { row: 0, score: 0.0 }); BATCH];
            let mut count = 0;
            for &scored in contenders() {
                if let Some(ordinal) = self.pass.visible(segment, scored.row) {
                    self.pass.prefetch(ordinal);
                    visible[count] = (ordinal, scored);
                    count += 1;
                } else {
                    self.pass.note_invisible(segment, scored.row);
                }
            }

            JUDGED.set(JUDGED.get() + count as u64);
            for &(ordinal, Scored { row, score }) in &visible[..count] {
                if score < self.best.threshold() {
                    continue;
                }
                match self.pass.judge(ordinal) {
                    Verdict::Taken(document) => {
                        // Any search meets a few such documents, and only a crowd is worth noting.
                        if !document.is_eligible()
                            && self.best.last_left_out(document.born.map(Option::is_none)).is_some()
                        {
                            self.pass.reader.documents.table.note_if_lacking(ordinal);
                        }
                        self.best.keep(document, score);
                    }
                    Verdict::Sealed => self.pass.note_sealed(segment, row),
                    Verdict::Passed => {}
                }
            }
        }
    }
}

impl Collector for KeywordCollector<'_, '_> {
    #[inline]
    fn threshold(&self) -> f32 {
        self.best.threshold()
    }

    fn offer(&mut self, segment: usize, rows: &[Scored]) {
        if rows.len() < LEAST_THINNED {
            return self.judge_all(segment, rows);
        }
        let mut rows = rows.to_vec();
        self.thin(segment, &mut rows);
        self.judge_all(segment, &rows);
    }

    fn check(&mut self) -> Result<(), Stopped> {
        check(self.stop)
    }
}

impl Ranking for KeywordCollector<'_, '_> {
    fn places(&self) -> usize {
        self.best.depth()
    }

    fn score_after(&self, ahead: usize) -> Option<f32> {
        self.best.score_after(ahead)
    }

    fn rows_to_skip(&self, source: usize) -> Option<Arc<FixedBitSet>> {
        self.pass.rows_to_skip(source)
    }

    /// Of 100,000 copies, whether they tie or another index lacks them, this leaves about 800 to be judged.
    fn thin(&self, source: usize, rows: &mut Vec<Scored>) {
        let (Some(first), Some(last)) = (rows.first(), rows.last()) else { return };
        let segment = &self.pass.segments[source];
        let are_close =
            rows.len() >= LEAST_THINNED && first.row.abs_diff(last.row) as usize <= CLOSE_ONE_IN * rows.len();
        let number = |key: DocKey| u128::from_be_bytes(key.0);
        let comes_after = |own: &Scored, other: &Ranked| {
            own.score < other.score
                || own.score == other.score
                    && are_close
                    && number(segment.catalog.key(own.row)) > number(other.document.key)
        };
        let has_ties = |last: &Ranked| rows.iter().fold(false, |any, own| any | (own.score == last.score));
        if let Some(last) = self.best.last_wanted().filter(|last| are_close && has_ties(last)) {
            retain_passing(rows, |own| !comes_after(own, &last));
        }
        drop_unreported(rows, (self.pass, self.best), |own| segment.ordinal(own.row), comes_after);
    }
}
