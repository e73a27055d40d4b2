//! Decides a condition for one document, from the positions of its words.

use crate::{Condition, Connector, Pattern, Reach, TermId, Unit};

/// One document, as a query's terms see it. Positions count words from 0, and ascend.
pub trait Places {
    fn has(&mut self, term: TermId) -> bool;

    fn positions(&mut self, term: TermId) -> &[u32];

    /// The position of the first word of each sentence or paragraph but the first.
    fn starts(&mut self, unit: Unit) -> &[u32];
}

/// A pass over fewer positions takes microseconds, and is not worth a look at the clock.
const LONG_LIST: usize = 4096;

/// Places that run dry once the search is told to stop, so that one huge document cannot keep it going.
pub(crate) struct Stoppable<'a, P, E> {
    places: &'a mut P,
    stop: &'a mut dyn FnMut() -> Result<(), E>,
    outcome: Result<(), E>,
}

/// Whatever `work` makes of places that have run dry is wrong, so it never gets out of here.
pub(crate) fn unless_stopped<P: Places, T, E>(
    places: &mut P,
    stop: &mut dyn FnMut() -> Result<(), E>,
    work: impl FnOnce(&mut Stoppable<'_, P, E>) -> T,
) -> Result<T, E> {
    let mut stoppable = Stoppable { places, stop, outcome: Ok(()) };
    let found = work(&mut stoppable);
    stoppable.outcome.map(|()| found)
}

impl<P: Places, E> Places for Stoppable<'_, P, E> {
    fn has(&mut self, term: TermId) -> bool {
        self.places.has(term)
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        if self.outcome.is_err() {
            return &[];
        }
        let positions = self.places.positions(term);
        if positions.len() >= LONG_LIST {
            self.outcome = (self.stop)();
        }
        positions
    }

    fn starts(&mut self, unit: Unit) -> &[u32] {
        self.places.starts(unit)
    }
}

/// The positions of the first and last word of a place where a pattern is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub first: u32,
    pub last: u32,
}

impl Condition {
    /// Gives up with the first error from `stop`, which it asks between passes over a long document.
    pub fn holds<E>(
        &self,
        places: &mut impl Places,
        stop: &mut dyn FnMut() -> Result<(), E>,
    ) -> Result<bool, E> {
        unless_stopped(places, stop, |places| self.is_met(places))
    }

    fn is_met(&self, places: &mut impl Places) -> bool {
        match self {
            Self::Has(pattern) => pattern.occurs(places),
            Self::All(parts) => parts.iter().all(|part| part.is_met(places)),
            Self::Any(parts) => parts.iter().any(|part| part.is_met(places)),
            Self::Not(inner) => !inner.is_met(places),
        }
    }
}

impl Pattern {
    fn occurs(&self, places: &mut impl Places) -> bool {
        match self {
            Self::Phrase(terms) if terms.len() == 1 => places.has(terms[0]),
            Self::Phrase(terms) => !phrase_spans(terms, places).is_empty(),
            Self::Either(patterns) => patterns.iter().any(|pattern| pattern.occurs(places)),
            Self::Chain(patterns, connectors) => follow_chain(patterns, connectors, places).is_some(),
        }
    }

    /// Where it is found, in order. A chain is found at each place that takes part in a match of it.
    pub(crate) fn spans(&self, places: &mut impl Places) -> Vec<Span> {
        let mut spans: Vec<Span> = match self {
            Self::Phrase(terms) => return phrase_spans(terms, places),
            Self::Either(patterns) => patterns.iter().flat_map(|pattern| pattern.spans(places)).collect(),
            Self::Chain(patterns, connectors) => {
                let Some(mut sides) = follow_chain(patterns, connectors, places) else { return Vec::new() };
                for (left, connector) in connectors.iter().enumerate().rev() {
                    let (before, after) = sides.split_at_mut(left + 1);
                    connector.retain_linked(&mut before[left], Side::Left, &after[0], places);
                }
                sides.concat()
            }
        };
        spans.sort();
        spans.dedup();
        spans
    }
}

/// Skips repeats, which would each add a list of places for nothing.
pub(crate) fn distinct<T: PartialEq>(items: &[T]) -> impl Iterator<Item = &T> {
    items.iter().enumerate().filter(|(at, item)| !items[..*at].contains(item)).map(|(_, item)| item)
}

/// Drops leading items. A phrase passes each list once, so it takes time linear in the positions.
fn skip_while<T>(items: &mut &[T], skipped: impl Fn(&T) -> bool) {
    *items = &items[items.iter().take_while(|item| skipped(item)).count()..];
}

fn phrase_spans(terms: &[TermId], places: &mut impl Places) -> Vec<Span> {
    let mut spans: Vec<Span> =
        places.positions(terms[0]).iter().map(|&first| Span { first, last: first }).collect();
    for &term in &terms[1..] {
        if spans.is_empty() {
            break;
        }
        let mut positions = places.positions(term);
        spans.retain_mut(|span| {
            span.last += 1;
            skip_while(&mut positions, |&position| position < span.last);
            positions.first() == Some(&span.last)
        });
    }
    spans
}

/// For each pattern, its places that are linked to the chain's start; `None` if the chain breaks.
fn follow_chain(
    patterns: &[Pattern],
    connectors: &[Connector],
    places: &mut impl Places,
) -> Option<Vec<Vec<Span>>> {
    let mut sides = vec![patterns[0].spans(places)];
    for (left, connector) in connectors.iter().enumerate() {
        let mut right = patterns[left + 1].spans(places);
        connector.retain_linked(&mut right, Side::Right, &sides[left], places);
        if right.is_empty() {
            return None;
        }
        sides.push(right);
    }
    Some(sides)
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Left,
    Right,
}

impl Connector {
    /// Keeps those `spans`, on one side of the connector, that have a partner among the other side's.
    ///
    /// If any partner before or after a span is in reach, the nearest one is, so only that one is tried.
    fn retain_linked(self, spans: &mut Vec<Span>, side: Side, others: &[Span], places: &mut impl Places) {
        let starts = match self.reach {
            Reach::Words(_) => &[],
            Reach::Same(unit) => places.starts(unit),
        };
        let in_reach = |earlier: u32, later: u32| match self.reach {
            Reach::Words(words) => later - earlier <= words,
            Reach::Same(_) => {
                starts.get(starts.partition_point(|&start| start <= earlier)).is_none_or(|&next| next > later)
            }
        };
        let mut lasts: Vec<u32> = others.iter().map(|other| other.last).collect();
        lasts.sort();
        spans.retain(|span| {
            let before = lasts[..lasts.partition_point(|&last| last < span.first)].last();
            let after = others.get(others.partition_point(|other| other.first <= span.last));
            let follows = before.is_some_and(|&last| in_reach(last, span.first));
            let precedes = after.is_some_and(|other| in_reach(span.last, other.first));
            match (self.ordered, side) {
                (false, _) => follows || precedes,
                (true, Side::Left) => precedes,
                (true, Side::Right) => follows,
            }
        });
    }
}
