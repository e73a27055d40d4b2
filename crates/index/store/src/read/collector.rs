//! Keeps the best eligible documents of a gathering stage.
//!
//! Eligibility is tested before a row can take a place or raise the threshold, so ineligible documents never
//! shorten the list, however many of them score best.

use std::{cmp::Ordering, collections::BinaryHeap, sync::Arc};

use tidemark_core::{Commit, DocKey, Index, PerIndex, View};
use tidemark_keyword::Ranking;
use tidemark_requests::{Gather, LeftOut};
use tidemark_segment::{Collector, Scored, Stopped};

use super::{Reader, check, gone::Weeded, needs::Needs, scarce::Pass};
use crate::{formats::IndexFormat, segment::Segment, table::Ordinal};

/// A gathering stage's best documents, and those that it left out.
pub(super) type Stage = (Vec<Ranked>, Vec<LeftOut>);

/// Rows are tested this many at a time, with their cache misses overlapped.
const BATCH: usize = 32;
/// A list has room for up to this many from the start.
const USUAL_DEPTH: u32 = 128;

/// Ordered best first: by score, descending, and then by key.
#[derive(Clone, Copy)]
pub struct Ranked {
    pub score: f32,
    pub key: DocKey,
    pub ordinal: Ordinal,
    /// The birth of the unsealed version in each pinned view, if it meets the search's [`Needs`].
    pub born: PerIndex<Option<Commit>>,
}

impl Ranked {
    fn is_eligible(&self) -> bool {
        self.born.values().all(Option::is_some)
    }
}

impl Ord for Ranked {
    fn cmp(&self, other: &Self) -> Ordering {
        other.score.total_cmp(&self.score).then_with(|| self.key.cmp(&other.key))
    }
}

impl PartialOrd for Ranked {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Ranked {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Ranked {}

/// The best few, with the worst of them on top.
#[derive(Clone)]
struct Best {
    heap: BinaryHeap<Ranked>,
    capacity: usize,
}

impl Best {
    fn new(capacity: u32) -> Self {
        Self { heap: BinaryHeap::new(), capacity: capacity as usize }
    }

    fn last_if_full(&self) -> Option<&Ranked> {
        self.heap.peek().filter(|_| self.heap.len() == self.capacity)
    }

    /// Returns the one that has no place, if it was full.
    fn push(&mut self, ranked: Ranked) -> Option<Ranked> {
        if self.heap.len() < self.capacity {
            self.heap.push(ranked);
            return None;
        }
        let last = self.heap.peek_mut().filter(|last| ranked < **last);
        Some(last.map_or(ranked, |mut last| std::mem::replace(&mut last, ranked)))
    }
}

/// What a collector held at some moment.
#[derive(Clone)]
pub struct Held(f32, Best, Best, PerIndex<Best>);

pub struct StageCollector<'a, F> {
    pub(super) reader: &'a Reader<'a>,
    pub segments: &'a [Arc<Segment<F>>],
    /// The rows offered have been tested by their keyword rows, if they have any.
    pub has_conditions: bool,
    needs: Needs,
    stop: &'a dyn Fn() -> bool,
    /// A test was cut short, so the list may be wrong.
    pub is_stopped: bool,
    pub pass: Pass,
    /// How many of the dense rows offered were touched by seals after the pinned commits.
    pub sealed_since: usize,
    /// The keyword rows offered that were dead or sealed.
    pub weeded: Weeded,
    threshold: f32,
    best: Best,
    /// Those after `best` that tie with its last.
    tied: Best,
    /// By an index that lacks them.
    left_out: PerIndex<Best>,
}

impl<'a, F: IndexFormat> StageCollector<'a, F> {
    pub(super) fn new(
        reader: &'a Reader<'a>,
        segments: &'a [Arc<Segment<F>>],
        request: &Gather,
        stop: &'a dyn Fn() -> bool,
    ) -> Self {
        Self {
            reader,
            segments,
            has_conditions: false,
            needs: reader.needs(request),
            stop,
            is_stopped: false,
            pass: Pass::All,
            sealed_since: 0,
            weeded: Weeded::default(),
            threshold: if request.depth == 0 { f32::INFINITY } else { f32::NEG_INFINITY },
            best: Best {
                heap: BinaryHeap::with_capacity(request.depth.min(USUAL_DEPTH) as usize),
                ..Best::new(request.depth)
            },
            tied: Best::new(request.candidates.saturating_sub(request.depth)),
            left_out: PerIndex::from_fn(|_| Best::new(request.candidates)),
        }
    }

    pub fn depth(&self) -> usize {
        self.best.capacity
    }

    pub fn held(&self) -> Held {
        Held(self.threshold, self.best.clone(), self.tied.clone(), self.left_out.clone())
    }

    pub fn go_back_to(&mut self, held: Held) {
        Held(self.threshold, self.best, self.tied, self.left_out) = held;
    }

    /// The view as it was before any later seal.
    pub fn as_pinned(&self) -> View {
        View { at: self.reader.view.at, seals: self.reader.view.at }
    }

    /// Whether the row is of the kind that this pass is after, but for seals after the pinned commits.
    pub fn is_eligible(&mut self, segment: usize, row: u32) -> bool {
        let segment = &self.segments[segment];
        segment.is_visible(row, self.reader.view.at[F::INDEX])
            && self
                .judge(segment.ordinal(row), 0.0, self.as_pinned())
                .is_some_and(|ranked| ranked.is_eligible() || matches!(self.pass, Pass::Plentiful(_)))
    }

    /// Takes a document that this stage's view holds. Returns it if it is eligible, or would be had the
    /// other indexes received it.
    fn judge(&mut self, ordinal: Ordinal, score: f32, view: View) -> Option<Ranked> {
        let table = &self.reader.documents.table;
        let document = table.sight(ordinal, &view);
        let born = document.born;
        if F::INDEX == Index::Dense && born.values().any(Option::is_none) {
            self.sealed_since += usize::from(table.sight(ordinal, &self.as_pinned()).born != born);
        }
        born[F::INDEX]?;
        let usable = self.reader.usable(ordinal, &document, &view, self.needs);
        if !self.pass.takes(&usable) {
            return None;
        }
        // Adding zero turns -0.0 into 0.0, so that scores which compare equal also tie.
        let ranked = Ranked { score: score + 0.0, key: document.key, ordinal, born: usable };

        // With no keyword row, nobody can say that it would have passed.
        (!self.has_conditions || born.keyword.is_some()).then_some(ranked)
    }

    /// Offers a row whose life and document have been asked for. Returns whether it is eligible, later seals and all.
    pub fn offer_one(&mut self, segment: usize, Scored { row, score }: Scored) -> bool {
        let (segment, view) = (&self.segments[segment], self.reader.view);
        let is_visible = segment.is_visible(row, view.at[F::INDEX]);
        let ranked = is_visible.then(|| self.judge(segment.ordinal(row), score, view)).flatten();
        ranked.inspect(|&ranked| self.keep(ranked)).is_some_and(|ranked| ranked.is_eligible())
    }

    /// Whether a document that some indexes lack, and that scores no more than this, is sure not to be reported.
    pub fn has_no_use_for(&self, born: &PerIndex<Option<Commit>>, at_most: f32) -> bool {
        let is_past = |index| self.left_out[index].last_if_full().is_some_and(|last| at_most < last.score);
        let mut lacking = Index::ALL.into_iter().filter(|&index| born[index].is_none()).peekable();
        matches!(self.pass, Pass::All)
            && !self.needs.same_revision
            && (!self.needs.real_tokens || is_past(Index::Token))
            && lacking.peek().is_some()
            && lacking.all(is_past)
    }

    fn keep(&mut self, ranked: Ranked) {
        if ranked.is_eligible()
            && let Some(beyond) = self.best.push(ranked)
        {
            let ties = |other: &Ranked| self.best.heap.peek().is_some_and(|last| last.score == other.score);
            if !self.tied.heap.peek().is_none_or(ties) {
                self.tied.heap.clear();
            }
            if ties(&beyond) {
                self.tied.push(beyond);
            }
        }
        for index in Index::ALL.into_iter().filter(|&index| ranked.born[index].is_none()) {
            self.left_out[index].push(ranked);
        }
        self.threshold = self.last_wanted().map_or(self.threshold, |last| last.score);
    }

    /// Nothing that ranks after this can be a candidate. While there is room for ties, it has the last key of all.
    fn edge(&self) -> Option<Ranked> {
        let last = *self.best.last_if_full()?;
        let has_room = self.tied.heap.len() < self.tied.capacity;
        Some(if has_room {
            Ranked { key: DocKey([u8::MAX; _]), ..last }
        } else {
            *self.tied.heap.peek().unwrap_or(&last)
        })
    }

    /// Nothing that ranks after this can matter to the pass.
    pub fn last_wanted(&self) -> Option<Ranked> {
        let last = self.edge();
        let Pass::Plentiful(lacks_plenty) = self.pass else { return last };
        let mut filling = Index::ALL.into_iter().filter(|&index| lacks_plenty[index]);
        let last_left_out = filling
            .try_fold(None, |worst, index| Some(worst.max(Some(self.left_out[index].last_if_full()?))));
        last.into_iter().chain(last_left_out.flatten().copied()).min()
    }

    /// The candidates, and the documents left out that would be among them; both best first.
    pub fn finish(self) -> Result<(Vec<Ranked>, Vec<LeftOut>), Stopped> {
        if self.is_stopped {
            return Err(Stopped);
        }
        let last = self.edge();
        let all = self.left_out.values().flat_map(|best| &best.heap);
        let mut left_out: Vec<&Ranked> =
            all.filter(|&ranked| last.is_none_or(|last| *ranked < last)).collect();
        left_out.sort_unstable();
        left_out.dedup();
        let describe = |ranked: &Ranked| LeftOut {
            key: ranked.key,
            score: ranked.score,
            lacking: ranked.born.map(Option::is_none),
        };
        let mut candidates = self.best.heap.into_vec();
        candidates.extend(self.tied.heap);
        candidates.sort_unstable();
        Ok((candidates, left_out.into_iter().map(describe).collect()))
    }
}

impl<F: IndexFormat> Collector for StageCollector<'_, F> {
    #[inline]
    fn threshold(&self) -> f32 {
        self.threshold
    }

    fn offer(&mut self, place: usize, rows: &[Scored]) {
        let (segment, commit) = (&*self.segments[place], self.reader.view.at[F::INDEX]);
        let (table, is_weeding) = (&self.reader.documents.table, F::INDEX == Index::Keyword);
        for batch in rows.chunks(BATCH) {
            let threshold = self.threshold;
            let contenders = || batch.iter().filter(|scored| scored.score >= threshold);
            contenders().for_each(|scored| segment.prefetch_row(scored.row));

            let (mut visible, mut count) = ([(Ordinal(0), Scored { row: 0, score: 0.0 }); BATCH], 0);
            for &scored in contenders() {
                if segment.is_visible(scored.row, commit) {
                    visible[count] = (segment.ordinal(scored.row), scored);
                    table.prefetch(visible[count].0);
                    count += 1;
                } else if is_weeding && segment.born(scored.row) <= commit {
                    self.weeded.note(place, scored.row);
                }
            }

            for &(ordinal, Scored { row, score }) in &visible[..count] {
                if score < self.threshold {
                    continue;
                }
                if let Some(ranked) = self.judge(ordinal, score, self.reader.view) {
                    self.keep(ranked);
                } else if is_weeding && table.sight(ordinal, &self.as_pinned()).born.keyword.is_none() {
                    self.weeded.note(place, row);
                }
            }
        }
    }

    fn check(&mut self) -> Result<(), Stopped> {
        if self.is_stopped { Err(Stopped) } else { check(self.stop) }
    }
}

impl<F: IndexFormat> Ranking for StageCollector<'_, F> {
    fn places(&self) -> usize {
        self.best.capacity
    }

    fn score_after(&self, ahead: usize) -> Option<f32> {
        // The second of two passes starts with the first one's list, which is no sample of anything.
        if matches!(self.pass, Pass::Plentiful(_)) {
            return None;
        }
        let behind = self.best.heap.len().checked_sub(ahead + 1)?;
        let mut scores: Vec<f32> = self.best.heap.iter().map(|ranked| ranked.score).collect();
        Some(*scores.select_nth_unstable_by(behind, f32::total_cmp).1)
    }
}
