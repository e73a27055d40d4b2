//! Decides a condition for one document, from the positions of its words.

use crate::{
    Condition, Connector, Mark, Pattern, TermId,
    phrase::{has_phrase, has_spelled, phrase_spans, spelled_spans},
    reach::Partners,
    spans::Spans,
};

/// One document, as a query's terms see it. Positions count words from 0, and ascend.
pub trait Places {
    fn has(&mut self, term: TermId) -> bool;

    fn positions(&mut self, term: TermId) -> &[u32];

    /// The positions of the words that have a mark.
    fn marked(&mut self, mark: Mark) -> &[u32];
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

    fn marked(&mut self, mark: Mark) -> &[u32] {
        self.places.marked(mark)
    }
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
    /// Gives up as [`Condition::holds`] does.
    pub fn is_found<E>(
        &self,
        places: &mut impl Places,
        stop: &mut dyn FnMut() -> Result<(), E>,
    ) -> Result<bool, E> {
        unless_stopped(places, stop, |places| self.occurs(places))
    }

    fn occurs(&self, places: &mut impl Places) -> bool {
        match self {
            Self::Phrase(terms) if terms.len() == 1 => places.has(terms[0]),
            Self::Phrase(terms) => has_phrase(terms, places),
            Self::Spelled(slots) => has_spelled(slots, places),
            Self::Either(patterns) => patterns.iter().any(|pattern| pattern.occurs(places)),
            Self::Chain(patterns, connectors) => follow_chain(patterns, connectors, places).is_some(),
        }
    }

    /// Where it is found. A chain is found at each place that takes part in a match of it.
    pub(crate) fn spans(&self, places: &mut impl Places) -> Spans {
        let mut all = Spans::default();
        match self {
            Self::Phrase(terms) => return Spans::new(phrase_spans(terms, places)),
            Self::Spelled(slots) => return Spans::new(spelled_spans(slots, places)),
            Self::Either(patterns) => patterns.iter().for_each(|pattern| all.add(pattern.spans(places))),
            Self::Chain(patterns, connectors) => {
                let Some(mut sides) = follow_chain(patterns, connectors, places) else { return all };
                for (left, connector) in connectors.iter().enumerate().rev() {
                    let (before, after) = sides.split_at_mut(left + 1);
                    connector.retain_linked(&mut before[left], Side::Left, &after[0], places);
                }
                sides.into_iter().for_each(|side| all.add(side));
            }
        }
        all
    }
}

/// Skips repeats, which would each add a list of places for nothing.
pub(crate) fn distinct<T: PartialEq>(items: &[T]) -> impl Iterator<Item = &T> {
    items.iter().enumerate().filter(|(at, item)| !items[..*at].contains(item)).map(|(_, item)| item)
}

/// For each pattern, its places that are linked to the chain's start; `None` if the chain breaks.
fn follow_chain(
    patterns: &[Pattern],
    connectors: &[Connector],
    places: &mut impl Places,
) -> Option<Vec<Spans>> {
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
    fn retain_linked(self, spans: &mut Spans, side: Side, others: &Spans, places: &mut impl Places) {
        if spans.is_empty() {
            return;
        }
        let partners = Partners::new(others.ends(), self.reach, places);
        spans.retain(|span| match (self.ordered, side) {
            (false, _) => partners.has_one_before(span.first) || partners.has_one_after(span.last),
            (true, Side::Left) => partners.has_one_after(span.last),
            (true, Side::Right) => partners.has_one_before(span.first),
        });
    }
}
