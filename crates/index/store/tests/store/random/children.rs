//! A child that is cut from a store at any moment answers as one that had its slots from the start.

use tidemark_requests::Inventory;

use super::*;
use crate::{history::child_of, queries::read};

impl World {
    fn check_child(&mut self, slots: SlotRange) {
        let child = caught_up(child_of(&self.store, slots), &self.history, slots);
        let native = partition_of(&self.history, slots);
        for round in 0..4 {
            if round == 2 {
                compact(&child);
            }
            let kept = |index| {
                let recent = (self.history.floor[index].0..=self.history.newest()[index].0).map(Commit);
                Vec::from_iter(recent.chain(self.history.held[index].iter().copied()))
            };
            let at = PerIndex::from_fn(kept).map(|commits| *commits.choose(&mut self.random).unwrap());
            let view = View { at, seals: self.history.newest() };
            let search = random_search(&mut self.random);
            let answers = |store: &Store| {
                let of_index = |index| {
                    let inventory = Inventory { index, at: at[index], after: None, limit: 1000 };
                    (
                        store
                            .inventory(&inventory, &|| false)
                            .unwrap()
                            .iter()
                            .map(|it| it.key)
                            .collect::<Vec<_>>(),
                        read(store, view, index, 0..self.revisions.len() as u32),
                    )
                };
                let (mut gathered, indexes) = (search.run(store, view), PerIndex::from_fn(of_index));
                // With no vector to find, a store surveys its cells only if it has yet to merge some dead rows away.
                if indexes.dense.1.iter().all(|held| held.revision.is_none()) {
                    gathered.report.iter_mut().for_each(|report| report.surveys = None);
                }
                (gathered, indexes, store.progress().documents)
            };
            assert_eq!(answers(&child), answers(&native), "{slots:?} at {view:?}");
        }
    }
}

#[test]
fn a_child_keeps_the_doubts_of_its_slots() {
    for seed in 0..6 {
        let mut world = World::new(seed, Extras::Doubts);
        for child in 0..6 {
            (0..150).for_each(|_| world.step());
            world.check_child(SlotRange::of_partition(child % 3, 3));
        }
    }
}

#[test]
fn a_child_answers_as_a_store_that_always_had_its_slots() {
    for seed in 0..20 {
        println!("seed {seed}");
        let extras = [Extras::None, Extras::Blanks, Extras::Upgraded, Extras::Restores, Extras::Turnover];
        let mut world = World::new(seed, extras[seed as usize % extras.len()]);
        for child in 0..6 {
            (0..150).for_each(|_| world.step());
            world.check_child(SlotRange::of_partition(child % 3, 3));
        }
    }
}
