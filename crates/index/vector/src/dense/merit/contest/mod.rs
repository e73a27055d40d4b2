//! From entries whose sketches pass to the rows of most merit.
//!
//! Each step is dearer than the last, and is for far fewer rows: the coarse plane, the fine plane, and the collector's tests.
//! The best go first, so that the gate rises after the fewest steps. No order changes the outcome.

mod blocks;

use std::{collections::HashMap, ops::Range, sync::Arc};

use blocks::Crowd;
use fixedbitset::FixedBitSet;
use foldhash::fast::FixedState;
use tidemark_segment::{Scored, Stopped, prefetch_all};

use super::{
    Promises,
    board::{Board, Boards},
    jury,
    survey::{Mark, Trail},
};
use crate::{
    buffer::Buffer,
    dense::{
        DenseCollector, DenseSearch, DenseSegment, Hopeful, Shortcuts,
        scan::{ALL_SCORES, MANY_INELIGIBLE, SETTLE_ROWS, Sketches},
        scorer::Scorer,
    },
    kernel::Passed,
    ranks::{extend_passing, near_rank, retain_passing},
};

/// Entries that have passed wait until there are this many, or the round ends.
const MOST_PASSED: usize = 1024;
/// The pages of so many rows are asked for at a time.
const ASKED_ROWS: usize = 128;
/// Bounds are cheap, and let rows be tested best first. So many are had before the first test.
const WITH_BOUNDS: Pace = Pace { first_times: 7, least: 256, growth: 4 };
const WITHOUT_BOUNDS: Pace = Pace { first_times: 2, least: 64, growth: 2 };
const USUAL_ROWS: usize = 384;

/// The entries of most promise go first, in growing batches, since each mostly raises the gate past some of the rest.
struct Pace {
    /// Until there is a gate, the first batch has this many times the rows that are lacking.
    first_times: usize,
    least: usize,
    growth: usize,
}

/// An entry's row.
#[derive(Clone, Copy)]
pub struct Entrant {
    pub segment: u32,
    pub row: u32,
    pub lead: f32,
    pub round: u8,
}

/// Where entries came from.
pub trait Source {
    /// Whether it can bound rows' scores far sooner than it finds the rows.
    fn has_bounds(&self) -> bool {
        false
    }

    /// Whether it gives few rows that are dead or sealed, so that looking each up in the sets of those would be a waste.
    fn tells_gone(&self) -> bool {
        false
    }

    /// If it has bounds: adds the entries whose rows may reach the gate and matter to the collector, each with the most merit that it may give.
    fn bound(
        &mut self,
        _passed: &[Passed],
        _limits: (f32, &impl Shortcuts),
        _promises: &Promises,
        _bounded: &mut Vec<(f32, Passed)>,
    ) {
    }

    /// Adds the rows of these entries. It may leave out those that are dead or have less of a lead than `least`, or that it has given
    /// with as much of a lead and as early a round.
    fn find_rows(&mut self, passed: &[Passed], least: f32, promises: &Promises, entrants: &mut Vec<Entrant>);
}

/// With the round that is being read.
struct Segments<'a>(&'a [&'a DenseSegment], u8);

impl Source for Segments<'_> {
    fn find_rows(&mut self, passed: &[Passed], _: f32, _: &Promises, entrants: &mut Vec<Entrant>) {
        passed.iter().for_each(|own| self.0[own.segment as usize].prefetch_owner(own.entry));
        entrants.extend(passed.iter().map(|&Passed { segment, entry, lead, .. }| Entrant {
            segment,
            row: self.0[segment as usize].row_of(entry),
            lead,
            round: self.1,
        }));
    }
}

/// A row that has passed the collector's filter.
#[derive(Clone, Copy)]
pub(super) struct Tested {
    pub segment: usize,
    pub scored: Scored,
    pub trail: Trail,
}

impl Tested {
    /// Its merit is its score, so the pass has offered it, if that was wanted.
    pub fn is_sound(&self) -> bool {
        self.trail.steps[1].1 == self.scored.score
    }
}

/// What a pass knows of a row that it has tested.
#[derive(Clone, Copy)]
enum Met {
    Failed,
    Passed { jury: u8, score: f32, first: (u8, f32), best: Mark },
}

impl Mark {
    #[inline]
    fn is_bettered_by(&self, merit: f32, round: u8) -> bool {
        merit > self.merit || merit == self.merit && round < self.round
    }
}

pub struct Contest<'a, C> {
    pub collector: &'a mut C,
    pub(super) boards: Boards,
    /// Whether the entries now being read have any. If not, they promise everything.
    pub has_sketches: bool,
    /// The round of the entries that come from the segments.
    pub segments_round: u8,
    pub promises: Promises,
    pub scorer: Scorer,
    segments: &'a [&'a DenseSegment],
    sketches: Option<Sketches<'a>>,
    /// By segment: rows that need no test.
    gone: Vec<Option<Arc<FixedBitSet>>>,
    /// Only rows with these scores are offered.
    scores: Range<f32>,
    met: HashMap<(u32, u32), Met, FixedState>,
    /// How many tests have found eligible rows, and others.
    outcomes: (usize, usize),
    uncounted_tests: usize,
    /// Entries of the segments.
    passed: Vec<Passed>,
    entrants: Buffer<Entrant>,
    hopeful: Buffer<Hopeful>,
    crowd: Crowd,
}

impl<'a, C: DenseCollector> Contest<'a, C> {
    pub fn new(
        search: &DenseSearch<'_>,
        (segments, width): (&'a [&'a DenseSegment], usize),
        collector: &'a mut C,
    ) -> Self {
        let scorer = Scorer::new(search.query, width);
        Self {
            gone: (0..segments.len()).map(|segment| collector.rows_to_skip(segment)).collect(),
            collector,
            boards: Boards::new(std::array::from_fn(|_| Board::absent())),
            has_sketches: true,
            segments_round: 0,
            promises: Promises::new(&scorer, search.has_conditions),
            scorer,
            segments,
            sketches: None,
            scores: ALL_SCORES,
            met: HashMap::with_capacity_and_hasher(USUAL_ROWS, FixedState::default()),
            outcomes: (0, 0),
            uncounted_tests: 0,
            passed: Vec::new(),
            entrants: Buffer::default(),
            hopeful: Buffer::default(),
            crowd: Crowd::default(),
        }
    }

    pub fn into_parts(self) -> (&'a mut C, Scorer) {
        (self.collector, self.scorer)
    }

    pub(super) fn begin(&mut self, boards: Boards, scores: Range<f32>) {
        self.boards = boards;
        self.scores = scores;
        self.met.clear();
        self.crowd = Crowd::default();
    }

    /// The pass's rows, ineligible ones too, whose scores are among those offered and which pass a test of score and trail.
    pub(super) fn rows(&self, test: impl Fn(f32, Trail) -> bool) -> Vec<Tested> {
        let rows = self.met.iter().filter_map(|(&(segment, row), met)| {
            let &Met::Passed { jury, score, first, best } = met else { return None };
            let trail = Trail { jury, steps: [first, (best.round, best.merit)] };
            let tested = Tested { segment: segment as usize, scored: Scored { row, score }, trail };
            (self.scores.contains(&score) && test(score, trail)).then_some(tested)
        });
        rows.collect()
    }

    pub(super) fn offer<'m>(&mut self, members: impl Iterator<Item = &'m Tested>) -> Result<(), Stopped> {
        for batch in Vec::from_iter(members).chunks(SETTLE_ROWS) {
            // All have passed the filter before.
            self.collector.expect(batch.iter().map(|member| (member.segment, member.scored.row)));
            batch.iter().for_each(|member| _ = self.collector.offer(member.segment, member.scored));
            self.collector.check()?;
        }
        Ok(())
    }

    /// A row of less merit does not matter.
    #[inline]
    pub fn gate(&self) -> f32 {
        self.boards.gate()
    }

    /// About how many more eligible rows it takes to have a gate.
    pub fn lacking(&self) -> usize {
        self.boards.lacking()
    }

    /// Whether most of the rows that it has tested, and many, were not eligible.
    pub fn meets_ineligible(&self) -> bool {
        self.outcomes.1 > MANY_INELIGIBLE.max(self.outcomes.0)
    }

    /// Nor does an entry with less of a lead.
    pub fn least_lead(&self) -> f32 {
        self.promises.least_lead(self.gate())
    }

    /// Deals with the segments' entries that wait.
    pub fn finish(&mut self) -> Result<(), Stopped> {
        let mut passed = std::mem::take(&mut self.passed);
        self.enter(&mut passed, &mut Segments(self.segments, self.segments_round))?;
        self.passed = passed;
        Ok(())
    }

    /// Takes all these entries, those of most promise first.
    pub fn enter(&mut self, passed: &mut Vec<Passed>, source: &mut impl Source) -> Result<(), Stopped> {
        let Pace { first_times, least, growth } =
            if source.has_bounds() { WITH_BOUNDS } else { WITHOUT_BOUNDS };
        let mut batch = (first_times * self.boards.lacking()).max(least);
        let mut best = Buffer::default();
        while 2 * passed.len() > 3 * batch {
            let pivot = near_rank(passed, batch, |own| own.lead);
            best.clear();
            extend_passing(&mut best, passed.iter().map(|&own| (own, own.lead >= pivot)));
            self.enter_all(&best, source)?;
            let least = self.least_lead();
            retain_passing(passed, |own| (least <= own.lead) & (own.lead < pivot));
            // In a crowd, choosing the best few again and again would be a waste.
            batch *= growth;
        }
        self.enter_all(passed, source)?;
        passed.clear();
        Ok(())
    }

    fn enter_all(&mut self, passed: &[Passed], source: &mut impl Source) -> Result<(), Stopped> {
        passed.chunks(2 * MOST_PASSED).try_for_each(|some| {
            self.enter_by_bounds(some, source)?;
            self.collector.check()
        })
    }

    /// Finds the rows in the order of the source's bounds, if it has any, and only while those reach the gate.
    fn enter_by_bounds(&mut self, passed: &[Passed], source: &mut impl Source) -> Result<(), Stopped> {
        if !source.has_bounds() {
            self.sift(passed, source);
            return self.settle();
        }
        let mut bounded = Buffer::default();
        source.bound(passed, (self.gate(), self.collector), &self.promises, &mut bounded);
        let mut batch = SETTLE_ROWS.max(self.boards.lacking() * 2);
        while !bounded.is_empty() {
            let first = if 2 * bounded.len() > 3 * batch { bounded.len() - batch } else { 0 };
            if first > 0 {
                bounded.select_nth_unstable_by(first, |a, b| a.0.total_cmp(&b.0));
            }
            self.sift(&Buffer::from_iter(bounded.drain(first..).map(|(_, own)| own)), source);
            self.settle()?;
            let gate = self.gate();
            retain_passing(&mut bounded, |&(merit_at_most, _)| merit_at_most >= gate);
            batch += batch / 2;
        }
        Ok(())
    }

    /// Notes the rows that could reach the gate, whatever their fine planes hold.
    fn sift(&mut self, passed: &[Passed], source: &mut impl Source) {
        let gate = self.gate();
        let Self { segments, scorer, entrants, hopeful, .. } = self;
        entrants.clear();
        source.find_rows(passed, self.promises.least_lead(gate), &self.promises, entrants);
        if !source.tells_gone() && self.gone.iter().any(Option::is_some) {
            let gone = &self.gone;
            entrants.retain(|it| {
                !gone[it.segment as usize].as_ref().is_some_and(|gone| gone.contains(it.row as usize))
            });
        }
        for some in entrants.chunks(ASKED_ROWS) {
            let row_of = |own: &Entrant| (segments[own.segment as usize], own.row);
            prefetch_all(
                some.iter()
                    .map(row_of)
                    .map(|(segment, row)| segment.scales().as_ptr().wrapping_add(row as usize)),
            );
            for &Entrant { segment, row, lead, round } in
                DenseSegment::with_rows(some.iter(), row_of, |own| &own.coarse)
            {
                let own = segments[segment as usize];
                let coarse_dot = scorer.dot(own.coarse_row(row));
                let at_most = scorer.at_most(coarse_dot, own.scale(row));
                if at_most >= gate {
                    hopeful.push(Hopeful {
                        at_most,
                        promise: self.promises.promise(lead),
                        round,
                        coarse_dot,
                        segment,
                        row,
                    });
                }
            }
        }
    }

    /// Tests the hopeful rows, best first, until the rest are below the gate.
    fn settle(&mut self) -> Result<(), Stopped> {
        let mut hopeful = std::mem::take(&mut self.hopeful);
        let merit_at_most = |row: &Hopeful| row.at_most.min(row.promise);
        let ascending = |a: &Hopeful, b: &Hopeful| merit_at_most(a).total_cmp(&merit_at_most(b));
        let mut batch_rows = SETTLE_ROWS;
        let mut is_weeded = false;
        while !hopeful.is_empty() {
            if !is_weeded && self.meets_ineligible() {
                is_weeded = true;
                self.collector.weed(&mut hopeful);
                continue;
            }
            let first = hopeful.len().saturating_sub(batch_rows.max(self.boards.lacking() * 9 / 8));
            if first > 0 {
                hopeful.select_nth_unstable_by(first, ascending);
            }
            hopeful[first..].sort_unstable_by(ascending);
            hopeful[first..].rchunks(SETTLE_ROWS).for_each(|batch| self.test(batch));
            hopeful.truncate(first);
            let gate = self.gate();
            hopeful.retain(|row| merit_at_most(row) >= gate);
            batch_rows *= 2;
        }
        self.hopeful = hopeful;
        Ok(())
    }

    /// Takes rows in ascending order.
    fn test(&mut self, batch: &[Hopeful]) {
        let gate = self.gate();
        let mut scored = [(batch[0], 0.0); SETTLE_ROWS];
        let mut count = 0;
        let wanted = batch.iter().rev().filter(|row| row.at_most.min(row.promise) >= gate);
        let row_of = |own: &Hopeful| (self.segments[own.segment as usize], own.row);
        for hopeful in DenseSegment::with_rows(wanted, row_of, |own| &own.fine) {
            let score = self.scorer.score(self.segments[hopeful.segment as usize], hopeful);
            scored[count] = (*hopeful, score);
            count += usize::from(score >= gate && self.is_news(hopeful, score));
        }
        if count == 0 {
            return;
        }
        let scored = &scored[..count];
        let failed = self.collector.expect(scored.iter().map(|(own, _)| (own.segment as usize, own.row)));
        for (bit, (hopeful, score)) in scored.iter().enumerate() {
            if failed >> bit & 1 == 1 {
                self.met.insert((hopeful.segment, hopeful.row), Met::Failed);
            } else if score.min(hopeful.promise) >= self.gate() {
                self.admit(hopeful, *score);
            }
        }
        self.uncounted_tests += count;
    }

    /// Whether an entry gives its row more merit than it has, or as much in an earlier round.
    #[inline]
    fn is_news(&self, hopeful: &Hopeful, score: f32) -> bool {
        self.met.get(&(hopeful.segment, hopeful.row)).is_none_or(|met| match met {
            Met::Failed => false,
            Met::Passed { best, .. } => best.is_bettered_by(score.min(hopeful.promise), hopeful.round),
        })
    }

    fn admit(&mut self, hopeful: &Hopeful, score: f32) {
        let &Hopeful { segment, row, promise, round, .. } = hopeful;
        let is_sound = promise >= score;
        let merit = if is_sound { score } else { promise };
        let jury = self
            .boards
            .only_jury
            .unwrap_or_else(|| jury::of_slot(self.collector.slot(segment as usize, row)));
        let mark = self.boards.mark(merit, round);
        let board = &mut self.boards.by_jury[usize::from(jury)];
        if board.rounds.is_some() || merit < board.gate() {
            return;
        }
        let met = self.met.entry((segment, row)).or_insert(Met::Failed);
        let (first, earlier) = match *met {
            Met::Passed { best, .. } if !best.is_bettered_by(merit, round) => return,
            Met::Passed { first, best, .. } => (first, Some(best)),
            Met::Failed => ((mark.round, merit), None),
        };
        let segment = segment as usize;
        let is_new = earlier.is_none_or(|earlier| earlier.merit < merit);
        let is_offered =
            is_new && is_sound && self.scores.contains(&score) && score >= self.collector.threshold();
        let is_surely_eligible = is_offered && self.collector.offer(segment, Scored { row, score });
        *met = Met::Passed { jury, score, first, best: mark };
        if !is_surely_eligible && !self.collector.counts(segment, row) {
            self.outcomes.1 += 1;
        } else {
            self.outcomes.0 += 1;
            board.raise(earlier, mark, self.boards.round);
        }
    }
}
