//! A quick test on positions that every matching row passes, and few others. Of most that pass, it is sure.

use tidemark_segment::Stopped;
use tidemark_text::{Condition, Connector, Mark, Marks, Pattern, Slot, TermId};

use super::{
    batch::{Batch, Mask},
    glance::Pair,
    part::Part,
    route::Route,
};
use crate::Stop;

/// A citation's word is linked to this many after it, so that its rarer words can be tried first.
const LINKED_WORDS: usize = 3;
/// A longer phrase has rare neighbours enough, and links only those.
const MOST_WIDELY_LINKED: usize = 64;

pub(super) enum Sieve {
    Term(TermId),
    Route(Route),
    /// The row has this mark somewhere.
    Marked(Mark),
    /// A row that passes this may still not match.
    Necessary(Box<Sieve>),
    All(Vec<Sieve>),
    Any(Vec<Sieve>),
    Not(Box<Sieve>),
}

/// Some of a batch's rows.
#[derive(Clone, Copy)]
pub(super) struct Sifted {
    /// No others match.
    pub passed: Mask,
    /// Those of them that do.
    pub sure: Mask,
}

/// Each place in a phrase with each that it is linked to.
fn pairs(length: usize) -> impl Iterator<Item = (usize, usize)> {
    let linked = if length <= MOST_WIDELY_LINKED { LINKED_WORDS } else { 1 };
    (0..length).flat_map(move |left| (left + 1..length).take(linked).map(move |right| (left, right)))
}

/// Adds every term that a pattern names.
pub(super) fn add_terms(pattern: &Pattern, terms: &mut Vec<TermId>) {
    match pattern {
        Pattern::Phrase(own) => terms.extend(own),
        Pattern::Spelled(slots) => terms.extend(slots.iter().flat_map(|slot| &slot.spellings).flatten()),
        Pattern::Either(parts) | Pattern::Chain(parts, _) => {
            parts.iter().for_each(|part| add_terms(part, terms))
        }
    }
}

fn distinct(mut terms: Vec<TermId>) -> Vec<TermId> {
    terms.sort_unstable();
    terms.dedup();
    terms
}

impl Sieve {
    pub fn of(condition: &Condition) -> Self {
        match condition {
            Condition::Has(pattern) => Self::of_pattern(pattern),
            Condition::All(parts) => Self::All(parts.iter().map(Self::of).collect()),
            Condition::Any(parts) => Self::Any(parts.iter().map(Self::of).collect()),
            Condition::Not(inner) => Self::Not(Box::new(Self::of(inner))),
        }
    }

    fn of_pattern(pattern: &Pattern) -> Self {
        match pattern {
            Pattern::Phrase(terms) if terms.len() == 1 => Self::Term(terms[0]),
            Pattern::Phrase(terms) => Self::Route(Route::of_phrase(terms)),
            Pattern::Spelled(slots) => Self::of_slots(slots, true),
            Pattern::Either(parts) => Self::Any(Self::of_forms(parts).collect()),
            Pattern::Chain(sides, connectors) => Self::of_chain(sides, connectors),
        }
    }

    /// One for each form of a pattern. The first is the usual one.
    pub fn of_forms(forms: &[Pattern]) -> impl Iterator<Item = Self> {
        forms.iter().enumerate().map(|(place, form)| match form {
            Pattern::Spelled(slots) => Self::of_slots(slots, place == 0),
            _ => Self::of_pattern(form),
        })
    }

    fn of_slots(slots: &[Slot], is_usual: bool) -> Self {
        let ends = |slot: &Slot, end: fn(&[TermId]) -> Option<&TermId>| {
            distinct(slot.spellings.iter().filter_map(|terms| end(terms)).copied().collect())
        };
        // Where a citation's numbers are close, the reporter nearly always stands between them, in whichever spelling.
        // But what tells its rarer orders is their other words, such as `title`.
        let is_fixed = |&place: &usize| slots[place].spellings.len() == 1 && !slots[place].may_be_empty();
        let fixed = Vec::from_iter((0..slots.len()).filter(is_fixed));
        let pairs = if is_usual && fixed.len() > 1 && slots.iter().any(|slot| slot.is_page) {
            Vec::from_iter(fixed.windows(2).map(|pair| (pair[0], pair[1])))
        } else {
            Vec::from_iter(pairs(slots.len()))
        };
        let link = |(left, right): (usize, usize)| {
            let between = &slots[left + 1..right];
            let longest = |slot: &Slot| slot.spellings.iter().map(Vec::len).max().unwrap_or(0);
            let (left, right) = (ends(&slots[left], <[_]>::last), ends(&slots[right], <[_]>::first));
            let route = Self::Route(Route::within_phrase(left, right, between.iter().map(longest).sum()));
            // A list between them may hold any number of words.
            let lists = between.iter().filter_map(|slot| slot.list).map(|list| Self::Marked(list.marks()[0]));
            Self::Any([route].into_iter().chain(lists).collect())
        };
        let filled = pairs
            .into_iter()
            .filter(|&(left, right)| !slots[left].may_be_empty() && !slots[right].may_be_empty())
            .filter(|&(left, right)| slots[left + 1..=right].iter().all(|slot| slot.leaps_to.is_none()));
        let demands = slots.iter().filter(|slot| slot.spellings.len() == 1).flat_map(|slot| &slot.demands);
        let marks = demands.fold(Marks::NONE, |all, demand| all | demand.has).iter().map(Self::Marked);
        Self::Necessary(Box::new(Self::All(marks.chain(filled.map(link)).collect())))
    }

    /// A route can't pass through a side of several words, since its two partners are measured from different ends.
    fn of_chain(sides: &[Pattern], connectors: &[Connector]) -> Self {
        let terms = |side| {
            let mut terms = Vec::new();
            add_terms(side, &mut terms);
            distinct(terms)
        };
        let route = |first: usize, last: usize| {
            Self::Route(Route::of_chain(
                sides[first..=last].iter().map(terms).collect(),
                &connectors[first..last],
            ))
        };
        let last = sides.len() - 1;
        if !sides.iter().any(Pattern::needs_positions) {
            return route(0, last);
        }
        let is_end = |&side: &usize| side == 0 || side == last || sides[side].needs_positions();
        let ends = Vec::from_iter((0..=last).filter(is_end));
        let routes = ends.windows(2).map(|pair| route(pair[0], pair[1]));
        let inner = sides.iter().filter(|side| side.needs_positions()).map(Self::of_pattern);
        Self::Necessary(Box::new(Self::All(routes.chain(inner).collect())))
    }

    /// Puts first what the fewest rows pass. Returns a figure that is lower the fewer do.
    pub fn plan(&mut self, postings: &impl Fn(TermId) -> usize) -> f32 {
        match self {
            Self::Route(route) => route.plan(postings),
            Self::Marked(_) => 0.0,
            Self::Term(_) => f32::INFINITY,
            Self::Necessary(inner) => inner.plan(postings),
            Self::Not(inner) => {
                inner.plan(postings);
                f32::INFINITY
            }
            Self::All(parts) => strictest_first(parts, |part| part.plan(postings)),
            Self::Any(parts) => parts.iter_mut().map(|part| part.plan(postings)).sum(),
        }
    }

    /// Two words that are close in every row that passes.
    pub fn pair(&self, is_word: &impl Fn(TermId) -> bool) -> Option<Pair> {
        match self {
            Self::Route(route) => route.pair(is_word),
            Self::All(parts) => parts.iter().find_map(|part| part.pair(is_word)),
            Self::Necessary(inner) => inner.pair(is_word),
            Self::Any(parts) if parts.len() == 1 => parts[0].pair(is_word),
            Self::Any(_) | Self::Not(_) | Self::Term(_) | Self::Marked(_) => None,
        }
    }

    pub fn sift(
        &self,
        batch: &mut Batch,
        parts: &[Part<'_>],
        rows: Mask,
        stop: Stop<'_>,
    ) -> Result<Sifted, Stopped> {
        let mut having = |column| {
            batch.load(parts, &[column], rows);
            let found = batch.having(column, rows);
            Ok(Sifted { passed: found, sure: found })
        };
        match self {
            _ if rows == 0 => Ok(Sifted { passed: 0, sure: 0 }),
            Self::Term(term) => having(*term),
            Self::Marked(mark) => {
                let column = batch.column_of(*mark);
                Self::Term(column).sift(batch, parts, rows, stop)
            }
            Self::Route(route) => route.sift(batch, parts, rows, stop),
            Self::Necessary(inner) => Ok(Sifted { sure: 0, ..inner.sift(batch, parts, rows, stop)? }),
            Self::All(all) => all.iter().try_fold(Sifted { passed: rows, sure: rows }, |so_far, part| {
                let own = part.sift(batch, parts, so_far.passed, stop)?;
                Ok(Sifted { passed: own.passed, sure: so_far.sure & own.sure })
            }),
            Self::Any(any) => any.iter().try_fold(Sifted { passed: 0, sure: 0 }, |so_far, part| {
                let own = part.sift(batch, parts, rows & !so_far.passed, stop)?;
                Ok(Sifted { passed: so_far.passed | own.passed, sure: so_far.sure | own.sure })
            }),
            Self::Not(inner) => {
                let opposite = inner.sift(batch, parts, rows, stop)?;
                Ok(Sifted { passed: rows & !opposite.sure, sure: rows & !opposite.passed })
            }
        }
    }
}

/// Sorts by the figures that `plan` gives, and returns the lowest.
pub(super) fn strictest_first<T>(parts: &mut Vec<T>, mut plan: impl FnMut(&mut T) -> f32) -> f32 {
    let mut planned = Vec::from_iter(parts.drain(..).map(|mut part| (plan(&mut part), part)));
    planned.sort_by(|a, b| a.0.total_cmp(&b.0));
    let lowest = planned.first().map_or(f32::INFINITY, |first| first.0);
    parts.extend(planned.into_iter().map(|(_, part)| part));
    lowest
}
