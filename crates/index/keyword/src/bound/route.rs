//! Follows a phrase or a chain of connectors through the positions of a batch of rows.
//!
//! A route has *sides*, each of which is some terms. Each *step* keeps those positions of one side that have a
//! [partner](super::partners) among what is left of another. A row fails as soon as a side has none left, so most rows
//! have the positions of only two sides read. For example, `a /5 b /s c` keeps the `b`s near an `a`, and then those
//! of them in a sentence with a `c`.

use tidemark_segment::Stopped;
use tidemark_text::{Connector, MAX_PHRASE_STEP, Mark, Reach, TermId, Unit};

use super::{
    batch::{Batch, Mask, ROWS, slots},
    glance::Pair,
    part::Part,
    partners::{FAR, LANES, Layout, Sought},
    sieve::Sifted,
};
use crate::{Stop, encoding::ones, wide::wide};

/// A step compares every position with every partner. A row that would take more comparisons of [`LANES`] than this
/// is left to the exact test, whose time is linear.
const MOST_COMPARISONS: usize = 1 << 16;
/// The most positions from one word of a phrase to the next: to the end of its second half if it is broken, and on.
const MOST_STEP: u32 = 2 * MAX_PHRASE_STEP + 2;
/// A row that has a word more often than this is unlikely to be dropped at a glance.
const MOST_ROUGH: usize = 8;
/// A step that makes more comparisons than this is followed by a look at the clock.
const LONG_STEP: usize = 1 << 15;

pub(super) struct Route {
    sides: Vec<Vec<TermId>>,
    shape: Shape,
    steps: Vec<Step>,
}

enum Shape {
    /// The sides stand side by side.
    Phrase,
    /// Two sides of a phrase, with fewer than this many words between them.
    WithinPhrase(u32),
    /// A connector between each two sides.
    Chain(Vec<Connector>),
}

#[derive(Clone, Copy)]
struct Step {
    kept: usize,
    partners: usize,
    sought: Sought,
}

/// What the steps so far have left of the sides, in each row of a batch.
#[derive(Default)]
pub(super) struct Remains {
    sides: Vec<Thinned>,
    /// One row's positions of the side that is being thinned.
    own: Vec<u32>,
    /// Out of use, and kept for their memory.
    spare: Vec<Thinned>,
}

struct Thinned {
    side: usize,
    /// For each row that has passed, its first position's place, and how many it has.
    ranges: [(u32, u32); ROWS],
    positions: Vec<u32>,
}

impl Default for Thinned {
    fn default() -> Self {
        Self { side: 0, ranges: [(0, 0); ROWS], positions: Vec::new() }
    }
}

/// About how many words a reach spans.
fn usual_words(reach: Reach) -> usize {
    match reach {
        Reach::Words(words) => words as usize,
        Reach::Same(Unit::Sentence) => 15,
        Reach::Same(Unit::Paragraph) => 80,
    }
}

impl Route {
    /// There must be at least two terms.
    pub fn of_phrase(terms: &[TermId]) -> Self {
        Self::new(terms.iter().map(|&term| vec![term]).collect(), Shape::Phrase)
    }

    /// In a phrase, `right` follows `left` with at most `between` words between them.
    pub fn within_phrase(left: Vec<TermId>, right: Vec<TermId>, between: usize) -> Self {
        Self::new(vec![left, right], Shape::WithinPhrase(between as u32 + 1))
    }

    /// A side between two connectors must stand for single words.
    pub fn of_chain(sides: Vec<Vec<TermId>>, connectors: &[Connector]) -> Self {
        Self::new(sides, Shape::Chain(connectors.to_vec()))
    }

    fn new(sides: Vec<Vec<TermId>>, shape: Shape) -> Self {
        let mut route = Self { sides, shape, steps: Vec::new() };
        route.plan(&|_| 1);
        route
    }

    /// Orders the steps so that few rows pass the first. Returns a figure that is lower the fewer do.
    pub fn plan(&mut self, postings: &impl Fn(TermId) -> usize) -> f32 {
        let sizes =
            self.sides.iter().map(|side| side.iter().map(|&term| postings(term)).sum::<usize>() as f32);
        let sizes = Vec::from_iter(sizes);
        // The candidates have every side, so what tells them apart is how often they have the commoner one.
        let looseness = |step: &Step| {
            let width = usual_words(step.sought.reach) + 1 - step.sought.least as usize;
            (width * (usize::from(step.sought.before) + usize::from(step.sought.after))) as f32
                * (sizes[step.kept] + sizes[step.partners])
        };
        self.steps = match &self.shape {
            Shape::Phrase => around_the_rarest(&sizes),
            &Shape::WithinPhrase(words) => {
                from_both_ends(&[Connector { reach: Reach::Words(words), ordered: true }], &sizes, looseness)
            }
            Shape::Chain(connectors) => from_both_ends(connectors, &sizes, looseness),
        };
        looseness(&self.steps[0])
    }

    /// The first step that measures words between two single terms, neither of them a root.
    pub fn pair(&self, is_word: &impl Fn(TermId) -> bool) -> Option<Pair> {
        self.steps.iter().find_map(|step| {
            let Sought { reach: Reach::Words(most), least, before, after } = step.sought else { return None };
            let (&[own], &[partner]) = (&self.sides[step.kept][..], &self.sides[step.partners][..]) else {
                return None;
            };
            (is_word(own) && is_word(partner)).then_some(Pair { own, partner, least, most, before, after })
        })
    }

    /// Every row that has the phrase or chain passes. Sure are those where no mark had a say.
    pub fn sift(
        &self,
        batch: &mut Batch,
        parts: &[Part<'_>],
        mut rows: Mask,
        stop: Stop<'_>,
    ) -> Result<Sifted, Stopped> {
        let mut remains = std::mem::take(&mut batch.remains);
        remains.spare.append(&mut remains.sides);
        let mut doubted = 0;
        if let (Shape::Phrase | Shape::WithinPhrase(_), Reach::Words(words)) =
            (&self.shape, self.steps[0].sought.reach)
        {
            rows = self.roughly(&self.steps[0], words * MOST_STEP, batch, parts, rows);
        }
        for (number, step) in self.steps.iter().enumerate() {
            if rows == 0 {
                break;
            }
            let sides = [step.kept, step.partners].map(|side| &self.sides[side][..]);
            Layouts::load(batch, parts, sides, rows, step);
            let is_last = number + 1 == self.steps.len();
            let (sifted, comparisons) = wide(
                #[inline(always)]
                || self.take(step, is_last, batch, rows, &mut remains),
            );
            rows = sifted.passed;
            doubted |= !sifted.sure;
            if comparisons > LONG_STEP {
                stop()?;
            }
        }
        batch.remains = remains;
        Ok(Sifted { passed: rows, sure: rows & !doubted })
    }

    /// Drops rows where a phrase's step would find no partner however many asides stood between, before those are read.
    fn roughly(&self, step: &Step, most_gap: u32, batch: &mut Batch, parts: &[Part<'_>], rows: Mask) -> Mask {
        let [kept, partners] = [step.kept, step.partners].map(|side| &self.sides[side][..]);
        let resumed = batch.column_of(Mark::Resumed);
        batch.load(parts, &[kept, partners, &[resumed]].concat(), rows);
        let with_footnotes = batch.having(resumed, rows);
        let Sought { least, after, .. } = step.sought;
        let may_pass = |slot: usize| {
            let spread = if with_footnotes >> slot & 1 == 1 { FAR } else { most_gap - least };
            let has_partner = |&own: &u32| {
                let earliest = if after { own + least } else { own.wrapping_sub(least + spread) };
                let is_near = |partner: &u32| partner.wrapping_sub(earliest) <= spread;
                partners.iter().any(|&term| batch.positions(term, slot).iter().any(is_near))
            };
            kept.iter()
                .map(|&term| batch.positions(term, slot))
                .any(|own| own.len() > MOST_ROUGH || own.iter().any(has_partner))
        };
        slots(rows).fold(0, |passed, slot| passed | Mask::from(may_pass(slot)) << slot)
    }

    /// Also returns how many comparisons it made.
    #[inline(always)]
    fn take(
        &self,
        step: &Step,
        is_last: bool,
        batch: &Batch,
        rows: Mask,
        remains: &mut Remains,
    ) -> (Sifted, usize) {
        let Remains { sides, own, spare } = remains;
        let [kept, partners] =
            [step.kept, step.partners].map(|side| match sides.iter().find(|it| it.side == side) {
                Some(thinned) => Source::Thinned(thinned),
                None => Source::Terms(&self.sides[side]),
            });
        let layouts = Layouts::new(batch, rows, step);
        let mut left = spare.pop().unwrap_or_default();
        left.side = step.kept;
        left.positions.clear();
        let mut sifted = Sifted { passed: 0, sure: 0 };
        let mut all_comparisons = 0;
        for slot in slots(rows) {
            let mut count = 0;
            for list in 0..kept.lists() {
                let (positions, length) = kept.list(batch, list, slot);
                if own.len() < count + length + LANES {
                    own.resize(count + length + LANES, 0);
                }
                own[count..][..LANES].copy_from_slice(&positions[..LANES]);
                if length > LANES {
                    own[count..][..length].copy_from_slice(&positions[..length]);
                }
                count += length;
            }
            let partners = || {
                (0..partners.lists()).map(
                    #[inline(always)]
                    |list| {
                        let (positions, length) = partners.list(batch, list, slot);
                        &positions[..length]
                    },
                )
            };
            let layout = layouts.of(slot);
            let comparisons =
                count.div_ceil(LANES) * (partners().map(<[_]>::len).sum::<usize>() + layout.steps());
            let mut is_plain = comparisons <= MOST_COMPARISONS;
            if is_plain {
                all_comparisons += comparisons;
                let all = std::mem::take(&mut count);
                for first in (0..all).step_by(LANES) {
                    let lanes = *own[first..].first_chunk().expect("it is padded");
                    let found =
                        step.sought.find(&lanes, LANES.min(all - first), partners(), &layout, is_last);
                    if is_last && found.plainly != 0 {
                        (count, is_plain) = (1, true);
                        break;
                    }
                    is_plain &= found.plainly == found.possibly;
                    for lane in ones(found.possibly.into()) {
                        own[count] = lanes[lane as usize % LANES];
                        count += 1;
                    }
                }
            }
            sifted.passed |= Mask::from(count > 0) << slot;
            sifted.sure |= Mask::from(count > 0 && is_plain) << slot;
            if !is_last && count > 0 {
                left.ranges[slot % ROWS] = (left.positions.len() as u32, count as u32);
                left.positions.extend_from_slice(&own[..count]);
            }
        }
        left.positions.extend([0; LANES]);
        spare.extend(sides.extract_if(.., |earlier| earlier.side == step.kept));
        sides.push(left);
        (sifted, all_comparisons)
    }
}

/// Where a side's positions are.
#[derive(Clone, Copy)]
enum Source<'r> {
    Terms(&'r [TermId]),
    Thinned(&'r Thinned),
}

impl<'r> Source<'r> {
    #[inline(always)]
    fn lists(self) -> usize {
        if let Self::Terms(terms) = self { terms.len() } else { 1 }
    }

    /// Some of a row's positions, which run on for [`LANES`] more, and how many they are.
    #[inline(always)]
    fn list(self, batch: &'r Batch, list: usize, slot: usize) -> (&'r [u32], usize) {
        match self {
            Self::Terms(terms) => batch.positions_running_on(terms[list], slot),
            Self::Thinned(Thinned { ranges, positions, .. }) => {
                let (first, count) = ranges[slot % ROWS];
                (&positions[first as usize..], count as usize)
            }
        }
    }
}

/// The marks that a step has loaded.
struct Layouts<'b> {
    batch: &'b Batch,
    /// The column of the units' starts, if the reach is one of those.
    starts: Option<usize>,
    /// The rows whose asides matter.
    with_asides: Mask,
    with_rejoined: Mask,
    with_footnotes: Mask,
}

impl<'b> Layouts<'b> {
    fn load(batch: &mut Batch, parts: &[Part<'_>], sides: [&[TermId]; 2], rows: Mask, step: &Step) {
        let marks: &[Mark] = match step.sought.reach {
            Reach::Words(_) => &[Mark::Resumed, Mark::Rejoined, Mark::Aside],
            Reach::Same(unit) => &[Mark::Resumed, Mark::Rejoined, unit.into()],
        };
        let columns =
            sides.into_iter().flatten().copied().chain(marks.iter().map(|&mark| batch.column_of(mark)));
        batch.load_each(parts, &Vec::from_iter(columns.map(|column| (column, rows))));
        let with = |mark, other| (batch.column_of(mark), batch.having(batch.column_of(other), rows));
        batch.load_each(parts, &[with(Mark::Footnotes, Mark::Resumed), with(Mark::Aside, Mark::Rejoined)]);
    }

    #[inline(always)]
    fn new(batch: &'b Batch, rows: Mask, step: &Step) -> Self {
        let having = |mark, rows| batch.having(batch.column_of(mark), rows);
        let with_rejoined = having(Mark::Rejoined, rows);
        let (starts, may_have_asides) = match step.sought.reach {
            Reach::Words(_) => (None, rows),
            Reach::Same(unit) => (Some(batch.column_of(unit.into())), with_rejoined),
        };
        let with_asides = having(Mark::Aside, may_have_asides);
        Self { batch, starts, with_asides, with_rejoined, with_footnotes: having(Mark::Resumed, rows) }
    }

    #[inline(always)]
    fn of(&self, slot: usize) -> Layout<'b> {
        let marked = |mark, rows: Mask| {
            if rows >> slot & 1 == 1 { self.batch.positions(self.batch.column_of(mark), slot) } else { &[] }
        };
        Layout {
            starts: self.starts.map_or(&[], |starts| self.batch.positions(starts, slot)),
            asides: marked(Mark::Aside, self.with_asides),
            rejoined: marked(Mark::Rejoined, self.with_rejoined),
            footnotes: marked(Mark::Footnotes, self.with_footnotes),
            resumed: marked(Mark::Resumed, self.with_footnotes),
        }
    }
}

/// Keeps the positions of a phrase's rarest word that have each other word at its distance, the rarer ones first.
fn around_the_rarest(sizes: &[f32]) -> Vec<Step> {
    let mut order = Vec::from_iter(0..sizes.len());
    order.sort_by(|&a, &b| sizes[a].total_cmp(&sizes[b]));
    let kept = order[0];
    let step = |&partners: &usize| {
        let distance = kept.abs_diff(partners) as u32;
        let sought = Sought {
            reach: Reach::Words(distance),
            least: distance,
            before: partners < kept,
            after: partners > kept,
        };
        Step { kept, partners, sought }
    };
    order[1..].iter().map(step).collect()
}

/// Takes a chain's connectors from its ends inwards. Whatever is left of a side is then linked to that end.
fn from_both_ends(connectors: &[Connector], sizes: &[f32], looseness: impl Fn(&Step) -> f32) -> Vec<Step> {
    let step = |kept: usize, partners: usize| {
        let Connector { reach, ordered } = connectors[kept.min(partners)];
        let sought = Sought {
            reach,
            least: 1,
            before: !ordered || partners < kept,
            after: !ordered || partners > kept,
        };
        Step { kept, partners, sought }
    };
    let keeping_the_rarer = |left: usize| {
        if sizes[left] <= sizes[left + 1] { step(left, left + 1) } else { step(left + 1, left) }
    };
    let mut steps = Vec::new();
    let mut left = 0;
    let mut right = connectors.len();
    while right - left > 1 {
        let [from_left, from_right] = [step(left + 1, left), step(right - 1, right)];
        if looseness(&from_left) <= looseness(&from_right) {
            steps.push(from_left);
            left += 1;
        } else {
            steps.push(from_right);
            right -= 1;
        }
    }
    steps.push(keeping_the_rarer(left));
    // A strict connector in the middle is worth taking twice.
    let strictest =
        (0..connectors.len()).map(keeping_the_rarer).min_by(|a, b| looseness(a).total_cmp(&looseness(b)));
    if let Some(strictest) = strictest.filter(|it| 2.0 * looseness(it) < looseness(&steps[0])) {
        steps.insert(0, strictest);
    }
    steps
}
