//! What the logs show of their own missing parts.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_core::Timestamp;
use tidemark_gateway::audit::EventNumber;

#[derive(Default)]
pub struct Gaps {
    numbers: Vec<EventNumber>,
    /// Each run's lowest event, with its time.
    firsts: BTreeMap<u64, (EventNumber, Option<Timestamp>)>,
    /// Each run's highest event that another gateway has heard of, with its time.
    heard: BTreeMap<u64, (EventNumber, Timestamp)>,
    /// The names of the joints between two files, as the earlier ones end and as the later ones begin.
    pub left: BTreeSet<String>,
    pub continued: BTreeSet<String>,
}

impl Gaps {
    pub fn note(&mut self, number: EventNumber, time: Option<Timestamp>) {
        self.numbers.push(number);
        let first = self.firsts.entry(number.run).or_insert((number, time));
        *first = (number, time).min(*first);
    }

    pub fn note_heard(&mut self, number: EventNumber, time: Timestamp) {
        let last = self.heard.entry(number.run).or_insert((number, time));
        *last = (number, time).max(*last);
    }

    /// A cluster that has lost seals still has those up to `seals_through`, so it needs no earlier events.
    pub fn named(mut self, seals_through: Option<Timestamp>) -> Vec<String> {
        let is_needed = |time: Option<_>| seals_through.is_some_and(|whole| time.is_none_or(|it| it > whole));
        let firsts = self.firsts.values().filter(|&&(first, time)| first.number > 1 && is_needed(time));
        let mut named = Vec::from_iter(firsts.map(|(first, _)| format!("before event {first}")));
        self.numbers.sort_unstable();
        let is_gap =
            |pair: &&[EventNumber]| pair[0].run == pair[1].run && pair[1].number - pair[0].number > 1;
        let within = self.numbers.windows(2).filter(is_gap);
        named.extend(within.map(|pair| format!("between events {} and {}", pair[0], pair[1])));
        let unseen = self
            .heard
            .values()
            .filter(|(last, time)| Some(*time) > seals_through && self.numbers.binary_search(last).is_err());
        named.extend(
            unseen.map(|(last, time)| {
                format!("up to event {last} at {time}, of which another gateway had heard")
            }),
        );
        let lasts = self.left.difference(&self.continued);
        named.extend(lasts.map(|joint| format!("after the file that ends with {joint}")));
        named
    }
}
