//! Spreads each partition's replicas over as many zones as there are. Shards that name no zone count as one.
//!
//! Only a partition whose replicas are all ready takes part. It gains a zone from a spare if it can, else from a
//! surplus replica, and else by trading one of its replicas for another partition's. Each step makes the spread
//! wider or more even, so the steps come to an end.

use std::collections::BTreeMap;

use super::shards::{Duty, Layout, Partition, Replica};

/// Copying takes a replica out of service. So at most one partition in this many, or two, do it for a zone's sake.
const COPYING_ONE_IN: usize = 4;

/// How many of a partition's replicas each zone has.
struct Spread<'a>(BTreeMap<&'a Option<String>, usize>);

impl<'a> Spread<'a> {
    fn of(partition: &'a Partition) -> Self {
        let mut counts = BTreeMap::new();
        partition.staying.iter().for_each(|replica| *counts.entry(&replica.zone).or_default() += 1);
        Self(counts)
    }

    fn zones(&self) -> usize {
        self.0.len()
    }

    fn lacks(&self, replica: &Replica) -> bool {
        !self.0.contains_key(&replica.zone)
    }

    fn has_twice(&self, replica: &Replica) -> bool {
        self.0.get(&replica.zone).is_some_and(|count| *count > 1)
    }
}

/// A partition's number, and a place among its replicas.
type Seat = (usize, usize);

enum Step {
    UseSpare(usize),
    Take(Seat),
    /// Gives up the replica at this place in return.
    Trade(usize, Seat),
}

impl Layout<'_> {
    pub(super) fn spread_over_zones(&mut self, spares: &mut Vec<Replica>) {
        let is_copying = |partition: &&Partition| partition.staying.iter().any(|it| it.is_up && !it.is_ready);
        let most_copying = (self.partitions.len() / COPYING_ONE_IN).max(2);
        if self.partitions.iter().filter(is_copying).count() >= most_copying {
            return;
        }
        let spreads = Vec::from_iter(self.partitions.iter().map(Spread::of));
        let is_whole = |partition: &Partition| match partition.duty {
            Duty::Serving => partition.is_whole(self.wanted),
            Duty::Filling => partition.is_whole(self.roster.settings.copies_needed()),
            Duty::Retiring => false,
        };
        let mut whole = Vec::from_iter((0..spreads.len()).filter(|&it| is_whole(&self.partitions[it])));
        whole.sort_by_key(|&number| spreads[number].zones());
        let step_for = |&number: &usize| Some((number, self.step_for(number, &whole, &spreads, spares)?));
        let Some((number, step)) = whole.iter().find_map(step_for) else { return };
        let gained = match step {
            Step::UseSpare(place) => spares.remove(place),
            Step::Take((donor, place)) => self.partitions[donor].staying.remove(place),
            Step::Trade(given, (donor, place)) => {
                let given = self.partitions[number].staying.remove(given);
                self.assign(donor, given);
                self.partitions[donor].staying.remove(place)
            }
        };
        self.assign(number, gained);
    }

    /// A step that gives the partition another zone.
    fn step_for(
        &self,
        number: usize,
        whole: &[usize],
        spreads: &[Spread],
        spares: &[Replica],
    ) -> Option<Step> {
        let (partition, spread) = (&self.partitions[number], &spreads[number]);
        if spread.zones() == partition.staying.len() {
            return None;
        }
        if spread.zones() < self.wanted
            && let Some(place) =
                spares.iter().position(|spare| spread.lacks(spare) && self.has_room(spare, number, 0))
        {
            return Some(Step::UseSpare(place));
        }
        let mut trades = Vec::new();
        for &other in whole {
            let (donor, theirs) = (&self.partitions[other], &spreads[other]);
            for (place, offered) in donor.staying.iter().enumerate().filter(|(_, it)| spread.lacks(it)) {
                let can_give = theirs.has_twice(offered) || theirs.zones() > spread.zones() + 1;
                let is_surplus = donor.staying.len() > partition.staying.len();
                if can_give && is_surplus && self.can_donate(other, offered, number) {
                    return Some(Step::Take((other, place)));
                }
                let is_fair = |given: &Replica| spread.has_twice(given) && (can_give || theirs.lacks(given));
                // Each keeps its old copy until the other's new one is whole.
                let fits =
                    |given: &Replica| self.has_room(given, other, 0) && self.has_room(offered, number, 0);
                let given = partition
                    .staying
                    .iter()
                    .rposition(|given| is_fair(given) && fits(given))
                    .filter(|_| donor.staying.len() > 1);
                // Only a kept copy then stands for the donor's second zone, which is worth it only for a second of one's own.
                let is_risky = !donor.keeps_zones_without(offered);
                let given = given.filter(|_| !is_risky || spread.zones() == 1);
                trades.extend(given.map(|given| (is_risky, Step::Trade(given, (other, place)))));
            }
        }
        trades.into_iter().min_by_key(|(is_risky, _)| *is_risky).map(|(_, trade)| trade)
    }
}
